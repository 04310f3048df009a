#pragma once

// The etcd keys that hosts and storage nodes know too; see docs/reference/formats/metadata.md.

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace twinblk {

inline constexpr std::string_view kVolumeKeyPrefix = "volumes/";
inline constexpr std::string_view kNodeKeyPrefix = "nodes/";

inline std::string make_volume_key(std::uint64_t volume_id) {
  return fmt::format("{}{:016x}", kVolumeKeyPrefix, volume_id);
}

inline std::string make_node_key(std::string_view node_name) {
  return fmt::format("{}{}", kNodeKeyPrefix, node_name);
}

}  // namespace twinblk
