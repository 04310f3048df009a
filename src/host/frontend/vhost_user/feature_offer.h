#pragma once

// QEMU reads the features once when it creates a device. It offers only those to its guest, and
// refuses to load the state of a guest that has negotiated another one.

#include <cstdint>
#include <string_view>

namespace twinblk::vhost_user {

struct FrontendTraits {
  bool is_restore_unsafe = false;  // It has a dirty log, but lacks kProtocolStatus.
  bool can_load_guest = true;      // From a migration or a file.
};

std::uint64_t select_offered_features(FrontendTraits traits);

// `command_line` has the format of /proc/PID/cmdline. False only for a QEMU that boots its guest.
bool can_command_load_guest(std::string_view command_line);
// The same for the peer of `socket`. True if its process is hidden.
bool can_peer_load_guest(int socket);

}  // namespace twinblk::vhost_user
