#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "proto/metadata.pb.h"

namespace twinblk {

// Identifies the guests that can reach the sockets in `socket_directory`, which must exist. Neither
// the cache device nor the state directory is part of it, because guests outlive the loss of both.
proto::MachineIdentity read_machine_identity(const std::filesystem::path& socket_directory);

// Returns hashes of the network adapters' permanent addresses, which a clone of the system disk
// lacks. A container may see none.
std::vector<std::uint64_t> read_hardware_ids();

// Adds `boot_id` to the file boot-ids in `state_directory`, and returns the other ones in it. They
// tell a reboot from a clone if there is no hardware id. Any thread may call it.
std::vector<std::uint64_t> record_boot_id(const std::filesystem::path& state_directory,
                                          std::uint64_t boot_id);

}  // namespace twinblk
