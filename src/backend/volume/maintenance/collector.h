#pragma once

#include <cstdint>

#include "backend/volume/maintenance/victim_selection.h"

namespace twinblk::stripe {

enum class CollectionResult : std::uint8_t {
  kFreedSpace,
  kNoGain,   // It wrote as much as it freed, or the volume has failed.
  kNoSpace,  // It has changed nothing, and has deleted its copies (B8).
};

// Copies the live blocks of `victims`, and commits the copies. It keeps the victims that have
// unreadable blocks. While the garbage far exceeds its allowance, it limits destage. The caller
// removes that limit when collection cannot continue.
Future<CollectionResult> collect_stripes(VolumeContext& context, Victims victims);

}  // namespace twinblk::stripe
