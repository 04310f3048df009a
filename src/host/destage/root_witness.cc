#include "host/destage/root_witness.h"

#include <utility>

#include "base/probe.h"

namespace twinblk {
namespace {

// A commit costs a synced write on each root replica, and one on each log for its anchor.
constexpr Duration kCommitInterval = std::chrono::milliseconds(100);
// A witnessed commit is overdue at the second check after it.
constexpr Duration kCheckInterval = std::chrono::milliseconds(500);

}  // namespace

// Each destage stores the committed sequence too, so a volume that destages often needs no other
// commit.
Future<> RootWitness::detect_overdue_commits(EventLoop& loop, const RootState& root) {
  const auto is_missing = [&](Sequence sequence) {
    return sequence > std::max(due_sequence_, root.acknowledged_sequence);
  };
  for (Sequence checked_sequence{};;) {
    while (!is_missing(committed_sequence_)) {
      co_await committed_.wait();
    }
    co_await loop.sleep_for(kCheckInterval);
    if (is_missing(std::exchange(checked_sequence, committed_sequence_))) {
      record_unwitnessed_commit(committed_sequence_);
    }
  }
}

Future<> RootWitness::store_commits(EventLoop& loop, CommittingVolume& volume,
                                    const RootState& root) {
  const Future<> detection = detect_overdue_commits(loop, root);
  for (Sequence stored_sequence{};;) {
    while (stored_sequence == due_sequence_) {
      co_await became_due_.wait();
    }
    stored_sequence = due_sequence_;
    const Status status =
        co_await volume.commit_acknowledged_sequence(stored_sequence, /*may_lower=*/false);
    if (!status.is_ok()) {
      co_return;
    }
    COUNT_PROBE("host.commit_stored_in_root");
    co_await loop.sleep_for(kCommitInterval);
  }
}

}  // namespace twinblk
