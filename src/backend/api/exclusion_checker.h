#pragma once

#include <map>
#include <vector>

#include "backend/api/types.h"
#include "base/future.h"

namespace twinblk::stripe {

// Tells garbage from loss (B7), for one thread. It outlives its Futures.
class ExclusionChecker {
 public:
  virtual ~ExclusionChecker() = default;

  // Returns those of `stripe_ids`, in order, that a tombstone or an anchored checkpoint excludes,
  // which they then are for good. The others may be needed, committed or not, and so may all
  // stripes of a volume whose evidence is unreachable. It takes a bounded time for each volume.
  virtual Future<std::vector<StripeId>> find_excluded_stripes(std::vector<StripeId> stripe_ids) = 0;

  // Maps a stripe to false if its volume's current root does not need it: it was deleted, or its
  // write is not committed. A later root may need it, so this allows no deletion. It is true if the
  // root needs it, is lost or has a corrupt map. A stripe whose evidence is unreachable has no
  // entry.
  virtual Future<std::map<StripeId, bool>> check_references(std::vector<StripeId> stripe_ids) = 0;
};

}  // namespace twinblk::stripe
