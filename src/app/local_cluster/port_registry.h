#pragma once

#include <cstdint>
#include <filesystem>

#include "app/local_cluster/files.h"

namespace twinblk {

// True if nothing listens on this loopback port.
bool is_port_free(std::uint16_t port);

// Keeps the ports of one user's clusters distinct, even while they are stopped. A reservation is a
// symbolic link from the port number to an owner file, and ends when that file is deleted. An open
// registry excludes other processes; create the owner file before destroying it.
class PortRegistry {
 public:
  static Result<PortRegistry> open(const std::filesystem::path& directory, TimePoint deadline);

  // Reserves `count` consecutive free ports outside the ephemeral range, and returns the first.
  Result<std::uint16_t> allocate_ports(std::uint64_t count, const std::filesystem::path& owner);
  // Restores a reservation that a reboot has erased. Has no effect if the port is reserved.
  void reserve_port(std::uint16_t port, const std::filesystem::path& owner);

 private:
  PortRegistry(std::filesystem::path directory, FileDescriptor lock)
      : directory_(std::move(directory)), lock_(std::move(lock)) {}

  std::filesystem::path directory_;
  FileDescriptor lock_;
};

}  // namespace twinblk
