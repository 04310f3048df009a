#pragma once

// Each restore of the metadata begins a generation (I22).

#include <cstdint>

namespace twinblk {

inline constexpr int kGenerationShift = 40;
inline constexpr std::uint64_t kGenerationLimit = 1024;  // No generation reaches it.
// Each generation allocates ids from its own part of the counter's range.
inline constexpr int kIdGenerationShift = 30;

// A generation's revisions, epochs and map versions start at this value.
constexpr std::uint64_t get_generation_base(std::uint64_t generation) {
  return generation << kGenerationShift;
}

constexpr std::uint64_t get_map_generation(std::uint64_t map_version) {
  return map_version >> kGenerationShift;
}

constexpr std::uint64_t get_id_generation(std::uint64_t volume_id) {
  return (volume_id >> kIdGenerationShift) % kGenerationLimit;
}

// Zero for a value that no generation has reached, such as the epoch of a tombstone.
constexpr std::uint64_t get_epoch_generation(std::uint64_t epoch) {
  return (epoch >> kGenerationShift) < kGenerationLimit ? epoch >> kGenerationShift : 0;
}

constexpr std::uint64_t get_revision_generation(std::int64_t revision) {
  return static_cast<std::uint64_t>(revision) >> kGenerationShift;
}

}  // namespace twinblk
