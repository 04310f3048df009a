#include "host/frontend/vhost_user/feature_offer.h"

#include "host/frontend/vhost_user/holder/frontend_record.h"
#include "io/whole_file.h"

namespace twinblk::vhost_user {

std::uint64_t select_offered_features(FrontendTraits traits) {
  std::uint64_t features = kFeatures;
  if (traits.is_restore_unsafe) {
    // Nothing could block the restore of a guest whose dirty log was lost. Without the first
    // feature, QEMU saves no guest. Without the second, it loads none that another QEMU has saved.
    // A driver then assumes the same block size.
    features &= ~(kFeatureLogAll | make_bit(VIRTIO_BLK_F_BLK_SIZE));
  }
  if (!traits.can_load_guest) {
    // QEMU 11.1 loads no guest that has negotiated it.
    features &= ~make_bit(VIRTIO_BLK_F_SIZE_MAX);
  }
  return features;
}

bool can_command_load_guest(std::string_view command_line) {
  const std::filesystem::path program(command_line.substr(0, command_line.find('\0')));
  const bool is_qemu =
      program.filename().native().starts_with("qemu-") || program.filename() == "kvm";
  return !is_qemu || command_line.find("-incoming") != std::string_view::npos ||
         command_line.find("-loadvm") != std::string_view::npos;
}

bool can_peer_load_guest(int socket) {
  const Result<std::string> command_line =
      read_whole_file(fmt::format("/proc/{}/cmdline", identify_frontend(socket).pid));
  return !command_line.is_ok() || can_command_load_guest(*command_line);
}

}  // namespace twinblk::vhost_user
