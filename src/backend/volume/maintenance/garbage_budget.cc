#include "backend/volume/maintenance/garbage_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace twinblk::stripe {
namespace {

// A volume that writes its live size in this time has the cluster's whole allowance, and one that
// takes five days has a fifth of it.
constexpr std::chrono::duration<double> kWriteTimeConstant = std::chrono::minutes(288);
// The estimate omits this much after each checkpoint, or a small volume would need a round for each
// commit.
constexpr double kIgnoredStripeCount = 4;
// A volume of fewer stripes consists mostly of undersized ones. With the whole allowance only their
// count would start its rounds, and near that limit its commits are delayed.
constexpr double kSmallVolumeStripeCount = 16;
constexpr double kSmallVolumeShare = 0.5;

}  // namespace

void GarbageBudget::record_writes(std::uint64_t total_block_count, TimePoint now) {
  recent_block_count_ *= std::exp((std::exchange(write_time_, now) - now) / kWriteTimeConstant);
  recent_block_count_ +=
      static_cast<double>(total_block_count - std::exchange(total_block_count_, total_block_count));
}

void GarbageBudget::record_checkpoint(std::uint64_t start_live_count, std::uint64_t unmerged_count,
                                      double max_allowance) {
  const double live_count = static_cast<double>(totals_.live_page_count -
                                                std::min(unmerged_count, totals_.live_page_count));
  const auto start_count = static_cast<double>(start_live_count);
  if (!std::exchange(has_checkpoint_, true)) {
    // Nothing stores the writes under earlier leases, but the garbage shows what they were allowed.
    // Without this, a restart or a move would make a busy volume rewrite most of its data.
    const double dead_count = static_cast<double>(totals_.data_unit_page_count) -
                              static_cast<double>(totals_.live_page_count);
    const double share = std::min(dead_count / std::max(max_allowance * live_count, 1.0), 1.0);
    recent_block_count_ += share * share * live_count;
  } else if (start_count > merged_live_count_) {
    overwrite_fraction_ =
        std::clamp((start_count - live_count) / (start_count - merged_live_count_), 0.0, 1.0);
  }
  merged_live_count_ = live_count;
}

double GarbageBudget::get_allowance(double max_allowance) const {
  const double share = std::sqrt(recent_block_count_ / std::max(estimate_live_page_count(), 1.0));
  const bool is_small = estimate_live_page_count() < kSmallVolumeStripeCount * stripe_page_count_;
  const double max_share = is_small ? kSmallVolumeShare : 1;
  return std::min(max_allowance,
                  std::max(kIdleGarbageAllowance, std::min(share, max_share) * max_allowance));
}

double GarbageBudget::estimate_live_page_count() const {
  const auto live_count = static_cast<double>(totals_.live_page_count);
  return live_count - overwrite_fraction_ * std::max(live_count - merged_live_count_ -
                                                         kIgnoredStripeCount * stripe_page_count_,
                                                     0.0);
}

}  // namespace twinblk::stripe
