#pragma once

// Each restore of the metadata begins a generation (I22).

#include <cstdint>

namespace twinblk {

inline constexpr int kGenerationShift = 40;

// A generation's revisions, epochs and map versions start at this value.
constexpr std::uint64_t get_generation_base(std::uint64_t generation) {
  return generation << kGenerationShift;
}

constexpr std::uint64_t get_map_generation(std::uint64_t map_version) {
  return map_version >> kGenerationShift;
}

constexpr std::uint64_t get_revision_generation(std::int64_t revision) {
  return static_cast<std::uint64_t>(revision) >> kGenerationShift;
}

}  // namespace twinblk
