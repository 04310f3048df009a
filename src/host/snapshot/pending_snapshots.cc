#include "host/snapshot/pending_snapshots.h"

#include <algorithm>

namespace twinblk {

bool PendingSnapshots::add_cut(std::uint64_t snapshot_id, Sequence sequence) {
  if (snapshot_id == 0 || finished_ids_.contains(snapshot_id) ||
      std::ranges::count(cuts_, snapshot_id, &proto::PendingSnapshot::id) != 0) {
    return false;
  }
  proto::PendingSnapshot& cut = cuts_.emplace_back();
  cut.set_id(snapshot_id);
  cut.set_sequence(to_integer(sequence));
  return true;
}

std::vector<const proto::PendingSnapshot*> PendingSnapshots::list_unfinished() const {
  std::vector<const proto::PendingSnapshot*> snapshots;
  for (const proto::PendingSnapshot& snapshot : record_.pending_snapshots()) {
    if (!finished_ids_.contains(snapshot.id())) {
      snapshots.push_back(&snapshot);
    }
  }
  for (const proto::PendingSnapshot& cut : cuts_) {
    snapshots.push_back(&cut);
  }
  return snapshots;
}

std::optional<Sequence> PendingSnapshots::find_next_cut(Sequence destaged_sequence) const {
  std::optional<Sequence> next;
  for (const proto::PendingSnapshot* snapshot : list_unfinished()) {
    if (const Sequence sequence{snapshot->sequence()}; sequence >= destaged_sequence) {
      next = std::min(next.value_or(sequence), sequence);
    }
  }
  return next;
}

std::vector<std::uint64_t> PendingSnapshots::list_snapshot_ids(Sequence sequence) const {
  std::vector<std::uint64_t> ids;
  for (const proto::PendingSnapshot* snapshot : list_unfinished()) {
    if (Sequence{snapshot->sequence()} == sequence) {
      ids.push_back(snapshot->id());
    }
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

void PendingSnapshots::mark_finished(std::uint64_t snapshot_id) {
  // Twice what a volume's record can list, so an id outlasts its entry there.
  constexpr std::size_t kMaxFinishedCount = 8192;
  std::erase_if(cuts_, [&](const proto::PendingSnapshot& cut) { return cut.id() == snapshot_id; });
  if (finished_ids_.insert(snapshot_id).second) {
    finish_order_.push_back(snapshot_id);
  }
  if (finish_order_.size() > kMaxFinishedCount) {
    finished_ids_.erase(finish_order_.front());
    finish_order_.pop_front();
  }
}

}  // namespace twinblk
