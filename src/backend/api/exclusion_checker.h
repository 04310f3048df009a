#pragma once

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

  // The same for the stripes that their volume's current root does not need: deleted ones, and
  // writes that are not committed. A later root may need them, so this allows no deletion.
  virtual Future<std::vector<StripeId>> find_unreferenced_stripes(
      std::vector<StripeId> stripe_ids) = 0;
};

}  // namespace twinblk::stripe
