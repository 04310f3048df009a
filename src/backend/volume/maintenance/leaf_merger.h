#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "backend/volume/stripe_batch.h"

namespace twinblk::stripe {

// Background reads take at most this long, so that unreachable drives do not stop commits.
inline constexpr Duration kBackgroundReadTimeout = std::chrono::seconds(60);

struct MergedLeaves {
  std::vector<PageReference> leaves;
  std::vector<std::uint64_t> changed_keys;  // Of the leaves that were removed or added.
  std::vector<Location> replaced_pages;
  Overlay deferred;
};

// Merges `context.map.frozen` into the leaves of `context.map.tree`. It drops the entries that are
// replaced or that no state of `catalog` needs, and removes their pages from the live bitmaps. It
// appends the new leaves to `batch`, together with copies of those in `sparse_stripes`. A leaf that
// is unreadable stays, and its changes are deferred.
Future<MergedLeaves> merge_leaves(VolumeContext& context, StripeBatch& batch,
                                  const proto::SnapshotCatalog& catalog,
                                  const absl::flat_hash_set<Ordinal>& sparse_stripes);

}  // namespace twinblk::stripe
