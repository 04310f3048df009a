#pragma once

// The etcd keys that several components know; see docs/reference/formats/metadata.md.

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace twinblk {

inline constexpr std::string_view kVolumeKeyPrefix = "volumes/";
inline constexpr std::string_view kNodeKeyPrefix = "nodes/";
inline constexpr std::string_view kNameKeyPrefix = "names/";
inline constexpr std::string_view kSnapshotKeyPrefix = "snapshots/";
// Precedes each key of a restore's plan that is stored before it is applied.
inline constexpr std::string_view kStagedKeyPrefix = "refusal/staged/";

inline std::string make_volume_key(std::uint64_t volume_id) {
  return fmt::format("{}{:016x}", kVolumeKeyPrefix, volume_id);
}

inline std::string make_node_key(std::string_view node_name) {
  return fmt::format("{}{}", kNodeKeyPrefix, node_name);
}

}  // namespace twinblk
