#pragma once

#include <cstdint>
#include <vector>

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Dead pages for each live page of an idle volume. A cluster that allows no more is nearly full.
inline constexpr double kIdleGarbageAllowance = 0.1;

struct CollectionOptions {
  double garbage_allowance = 0;
  std::uint64_t max_block_count = 0;  // To relocate.
};

struct Victims {
  std::vector<Ordinal> ordinals;
  GroupId target_group_id{};  // Zero if the store chooses the groups of the copies.
};

double get_raw_bytes_per_page(ErasureCode code);

// The garbage that a busy volume may have while its collection waits for CPU time. It exceeds the
// policy's allowance only for a volume within its paid rate, in a cluster with free space.
double get_deferred_allowance(const VolumeContext& context, const StorePolicy& policy);

// The raw bytes of garbage above `allowance`, which may be negative.
double get_excess_bytes(const VolumeContext& context, const StorePolicy& policy, double allowance);

// Replay reads the summaries of the stripes that were added since the checkpoint.
bool is_collectable(const VolumeContext& context, const LiveStripe& stripe, TimePoint now);

// Returns the stripes to collect next, oldest data first. Their live blocks need fewer raw bytes
// than they do. If the copies need a drive's reserve, that is true on that drive too (B8). It is
// empty if garbage and undersized stripes are within their limits.
Future<Victims> choose_victims(VolumeContext& context, CollectionOptions options);

}  // namespace twinblk::stripe
