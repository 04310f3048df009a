#pragma once

#include <cstdint>
#include <vector>

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

struct CollectionOptions {
  double garbage_allowance = 0;
  std::uint64_t max_block_count = 0;  // To relocate.
};

struct Victims {
  std::vector<Ordinal> ordinals;
  GroupId target_group_id{};  // Zero if the store chooses the groups of the copies.
};

double get_raw_bytes_per_page(ErasureCode code);

// Replay reads the summaries of the stripes that were added since the checkpoint.
bool is_collectable(const VolumeContext& context, const LiveStripe& stripe, TimePoint now);

// Returns the stripes to collect next, oldest data first. Their live blocks need fewer raw bytes
// than they do. If the copies need a drive's reserve, that is true on that drive too (B8). It is
// empty if garbage and undersized stripes are within their limits.
Future<Victims> choose_victims(VolumeContext& context, CollectionOptions options);

}  // namespace twinblk::stripe
