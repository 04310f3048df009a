#include "backend/volume/deletion_queue.h"

#include <algorithm>
#include <utility>

namespace twinblk::stripe {

DeletionQueue::ReadGuard::~ReadGuard() {
  if (--count_->second == 0) {
    if (count_->first < queue_.read_generation_) {
      queue_.changed_.notify_all();
    }
    queue_.read_counts_.erase(count_);
  }
}

void DeletionQueue::record_anchor(RootVersion version) {
  if (version > anchor_) {
    anchor_ = version;
    changed_.notify_all();
  }
}

bool DeletionQueue::has_passed(const Barrier& barrier) const {
  return anchor_.satisfies_anchor(barrier.version) &&
         (read_counts_.empty() || read_counts_.begin()->first >= barrier.min_read_generation);
}

void DeletionQueue::add_stripes(RetiredStripes retired) {
  if (!retired.stripes.empty()) {
    retired_.push_back(std::move(retired));
  }
  changed_.notify_all();
}

const DeletionQueue::RetiredStripes* DeletionQueue::find_deletable_stripes() const {
  return !retired_.empty() && has_passed(retired_.front().barrier) ? &retired_.front() : nullptr;
}

const DeletionQueue::CommittedCheckpoint* DeletionQueue::find_anchored_checkpoint() const {
  const auto count = static_cast<std::size_t>(std::ranges::count_if(
      checkpoints_, [this](const Barrier& barrier) { return has_passed(barrier); },
      &CommittedCheckpoint::barrier));
  return count > 0 ? &checkpoints_[count - 1] : nullptr;
}

void DeletionQueue::retire_checkpoints_before(StripePointer pointer, RootVersion version) {
  for (; checkpoints_.front().pointer != pointer; checkpoints_.pop_front()) {
    RetiredStripes retired{create_barrier(version)};
    for (const StoredStripe& stripe : checkpoints_.front().stripes) {
      retired.stripes.push_back({.stored = stripe});
    }
    add_stripes(std::move(retired));
  }
}

std::span<const StoredStripe> DeletionQueue::get_last_checkpoint_stripes() const {
  return checkpoints_.empty() ? std::span<const StoredStripe>() : checkpoints_.back().stripes;
}

bool DeletionQueue::is_drained(StripePointer anchored_pointer) const {
  return retired_.empty() && checkpoints_.size() == 1 &&
         checkpoints_.front().pointer == anchored_pointer;
}

}  // namespace twinblk::stripe
