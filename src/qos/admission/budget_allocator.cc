#include "qos/admission/budget_allocator.h"

#include <algorithm>

namespace twinblk {
namespace {

// Keeps the sums of rates far from overflow, whatever a peer sends.
constexpr std::uint64_t kMaxPaidIops = 1ULL << 32;
constexpr std::uint64_t kMaxDirtyBytes = 1ULL << 56;
// A shrinking budget stays 80% full. WritePacer then admits slightly less than destage frees.
constexpr std::uint64_t kHeadroomDivisor = 4;

std::uint64_t compute_share(std::uint64_t size_bytes, std::uint64_t iops, std::uint64_t sum_iops) {
  return static_cast<std::uint64_t>(static_cast<double>(size_bytes) * static_cast<double>(iops) /
                                    static_cast<double>(sum_iops));
}

}  // namespace

std::uint64_t shrink_limit(std::uint64_t limit, std::uint64_t usage, std::uint64_t target) {
  return std::max(target, std::min(limit, usage + usage / kHeadroomDivisor));
}

BudgetAllocator::Grant BudgetAllocator::grant_budget(VolumeId volume_id, Claim claim,
                                                     std::uint64_t volume_cost_bytes,
                                                     std::uint64_t total_cost_bytes) {
  claim.paid_iops = std::clamp<std::uint64_t>(claim.paid_iops, 1, kMaxPaidIops);
  Entry& entry = claims_[volume_id];
  get_pool_iops(entry.claim) -= entry.claim.paid_iops;
  get_pool_iops(claim) += claim.paid_iops;
  entry.claim = claim;
  const std::uint64_t dirty_bytes = std::min(claim.dirty_bytes, kMaxDirtyBytes);
  entry.allowance_bytes =
      shrink_limit(entry.allowance_bytes, dirty_bytes,
                   compute_share(pool_bytes_, claim.paid_iops, get_pool_iops(claim)));

  // Sealed fragments and volumes whose share has shrunk occupy space outside the current shares.
  const std::uint64_t free_bytes =
      total_limit_bytes_ - std::min(total_limit_bytes_, total_cost_bytes);
  const std::uint64_t headroom_bytes =
      compute_share(free_bytes, claim.paid_iops, local_iops_ + mirrored_iops_);
  const std::uint64_t budget_bytes =
      std::min(entry.allowance_bytes, std::max(volume_cost_bytes, dirty_bytes) + headroom_bytes);
  return {budget_bytes, budget_bytes - std::min(budget_bytes, volume_cost_bytes + headroom_bytes)};
}

void BudgetAllocator::remove_expired_claims(TimePoint now) {
  for (auto entry = claims_.begin(); entry != claims_.end();) {
    if (entry->second.claim.expiry > now) {
      ++entry;
      continue;
    }
    get_pool_iops(entry->second.claim) -= entry->second.claim.paid_iops;
    entry = claims_.erase(entry);
  }
}

}  // namespace twinblk
