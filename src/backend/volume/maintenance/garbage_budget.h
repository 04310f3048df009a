#pragma once

#include <cstdint>

#include "backend/volume/map/stripe_table.h"

namespace twinblk::stripe {

// Dead pages for each live page of an idle volume. A cluster that allows no more is nearly full.
inline constexpr double kIdleGarbageAllowance = 0.1;

// How much garbage one volume may keep, and how much it has. Collection copies about 1 / (2a)
// blocks for each overwritten one at the allowance a. For a given total of garbage, the copies of
// all volumes are fewest if each allowance follows the square root of the volume's writes for a
// stored block (journal/decisions/garbage-allowance.md). It performs no I/O.
class GarbageBudget {
 public:
  // `totals` outlives it. `stripe_page_count` is that of a full stripe.
  GarbageBudget(const StripeTable::Totals& totals, std::uint32_t stripe_page_count)
      : totals_(totals), stripe_page_count_(stripe_page_count) {}

  // `total_block_count` is what the guest has written since the volume was opened.
  void record_writes(std::uint64_t total_block_count, TimePoint now);
  // A checkpoint that began with `start_live_count` live pages has completed. The commits that it
  // does not cover have added `unmerged_count`.
  void record_checkpoint(std::uint64_t start_live_count, std::uint64_t unmerged_count,
                         double max_allowance);

  // Dead pages for each live page. `max_allowance` is StorePolicy::garbage_allowance.
  double get_allowance(double max_allowance) const;
  // Only a checkpoint finds the overwritten pages. This assumes that the blocks since the last one
  // overwrite as many as those before it, so that collection follows the writes evenly.
  double estimate_live_page_count() const;

 private:
  const StripeTable::Totals& totals_;
  const double stripe_page_count_;
  double recent_block_count_ = 0;  // Written ones. It decays exponentially.
  std::uint64_t total_block_count_ = 0;
  TimePoint write_time_;
  bool has_checkpoint_ = false;
  double merged_live_count_ = 0;  // Exact, as of the commits that the last checkpoint covers.
  double overwrite_fraction_ = 0;
};

}  // namespace twinblk::stripe
