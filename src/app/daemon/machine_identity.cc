#include "app/daemon/machine_identity.h"

#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <fstream>
#include <iterator>
#include <mutex>
#include <string>

#include "io/whole_file.h"

namespace twinblk {
namespace {

// Empty if the file is missing, as /etc/machine-id is in many containers.
std::string read_identifier(const std::filesystem::path& path) {
  std::string identifier;
  std::ifstream(path) >> identifier;
  return identifier;
}

// The result is stored in etcd, so the function must never change. It is never zero.
std::uint64_t hash_identifier(const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  ::SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  std::uint64_t hash = 0;
  for (std::size_t index = 0; index < sizeof(hash); ++index) {
    hash = (hash << 8) | digest.at(index);
  }
  return hash | 1;
}

}  // namespace

proto::MachineIdentity read_machine_identity(const std::filesystem::path& socket_directory) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::canonical(socket_directory, error);
  const std::string directory = error ? socket_directory : resolved;
  proto::MachineIdentity machine;
  machine.set_machine_id(hash_identifier(read_identifier("/etc/machine-id") + " " + directory));
  machine.set_boot_id(hash_identifier(read_identifier("/proc/sys/kernel/random/boot_id")));
  return machine;
}

std::vector<std::uint64_t> read_hardware_ids() {
  constexpr std::size_t kMaxIdCount = 16;
  std::vector<std::uint64_t> hardware_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/sys/class/net", error), end; entry != end;
       entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    // A bond changes its members' addresses. Type 0 is NET_ADDR_PERM.
    const std::string address = read_identifier(
        path / (read_identifier(path / "addr_assign_type") == "0" ? "address"
                                                                  : "bonding_slave/perm_hwaddr"));
    // The USB adapter of a management controller can have one address in all machines of a model.
    const std::filesystem::path bus =
        std::filesystem::read_symlink(path / "device/subsystem", error);
    if (!address.empty() && !error && bus.filename() != "usb") {
      hardware_ids.push_back(hash_identifier(address));
    }
  }
  std::ranges::sort(hardware_ids);
  hardware_ids.resize(std::min(hardware_ids.size(), kMaxIdCount));
  return hardware_ids;
}

std::vector<std::uint64_t> record_boot_id(const std::filesystem::path& state_directory,
                                          std::uint64_t boot_id) {
  constexpr std::size_t kMaxBootCount = 64;
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const std::filesystem::path path = state_directory / "boot-ids";
  std::ifstream file(path);
  std::vector<std::uint64_t> boot_ids(std::istream_iterator<std::uint64_t>(file), {});
  if (std::erase(boot_ids, boot_id) == 0) {
    boot_ids.resize(std::min(boot_ids.size(), kMaxBootCount));
    const Status status =
        replace_file(path, fmt::format("{} {}\n", boot_id, fmt::join(boot_ids, " ")));
    if (!status.is_ok()) {
      spdlog::warn("the next reboot may change the socket paths: {}", status);
    }
  }
  return boot_ids;
}

}  // namespace twinblk
