#pragma once

#include <cstdint>
#include <set>

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Rewrites the stripes that a volume has in closed groups, so that a drain can finish. It is a step
// of the maintenance task. Unlike collection it may take more space than it frees.
class GroupEvacuator {
 public:
  explicit GroupEvacuator(VolumeContext& context) : context_(context) {}

  // Relocates about `max_block_count` blocks, or writes a checkpoint. Returns false if there is
  // nothing to do.
  Future<bool> run_step(std::uint64_t max_block_count);

 private:
  bool is_closed(const StoredStripe& stripe) const;
  bool has_closed_record_stripe() const;

  VolumeContext& context_;
  bool has_relocated_ = false;  // Since its last checkpoint.
  // As of its last checkpoint. Another one would keep the same unreadable map pages.
  std::set<GroupId> checkpoint_groups_;
  std::uint64_t checkpoint_record_number_ = 0;
  TimePoint checkpoint_retry_time_;
};

}  // namespace twinblk::stripe
