#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "base/types.h"

namespace twinblk {

// Returns the next value of a `limit` that falls to `target` no faster than `usage` does.
std::uint64_t shrink_limit(std::uint64_t limit, std::uint64_t usage, std::uint64_t target);

// Divides one shard's log among the volumes that write to it, in proportion to their paid rates.
// The shard's own volumes share one pool and the volumes that it mirrors another.
//
// A volume that holds more than its share, after a move or the arrival of a neighbour, keeps a
// larger budget that falls only as destage frees its records
// (journal/decisions/budget-after-moves.md).
class BudgetAllocator {
 public:
  struct Claim {
    std::uint64_t paid_iops = 0;
    bool is_local = false;
    TimePoint expiry;
    std::uint64_t dirty_bytes = 0;  // Includes the volume's records that this log lacks.
  };
  struct Grant {
    std::uint64_t budget_bytes = 0;
    std::uint64_t absent_bytes = 0;  // The part that only records on other hosts may use.
  };

  // No budget lets the whole log grow beyond `total_limit_bytes`.
  BudgetAllocator(std::uint64_t pool_bytes, std::uint64_t total_limit_bytes)
      : pool_bytes_(pool_bytes), total_limit_bytes_(total_limit_bytes) {}

  // Records the claim and returns the volume's budget, given what it and all volumes occupy now.
  Grant grant_budget(VolumeId volume_id, Claim claim, std::uint64_t volume_cost_bytes,
                     std::uint64_t total_cost_bytes);
  void remove_expired_claims(TimePoint now);

  std::uint64_t get_mirrored_iops() const { return mirrored_iops_; }

 private:
  struct Entry {
    Claim claim;
    std::uint64_t allowance_bytes = UINT64_MAX;  // The latest budget, before the log's limit.
  };

  std::uint64_t& get_pool_iops(const Claim& claim) {
    return claim.is_local ? local_iops_ : mirrored_iops_;
  }

  std::uint64_t pool_bytes_;
  std::uint64_t total_limit_bytes_;
  std::uint64_t local_iops_ = 0;
  std::uint64_t mirrored_iops_ = 0;
  std::map<VolumeId, Entry> claims_;
};

}  // namespace twinblk
