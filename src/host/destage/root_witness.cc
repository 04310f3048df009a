#include "host/destage/root_witness.h"

#include "base/probe.h"

namespace twinblk {
namespace {

// A commit costs a synced write on each root replica, and one on each log for its anchor.
constexpr Duration kCommitInterval = std::chrono::milliseconds(100);

}  // namespace

Future<> RootWitness::store_commits(EventLoop& loop, CommittingVolume& volume) {
  for (Sequence stored_sequence{};;) {
    while (stored_sequence == sequence_) {
      co_await changed_.wait();
    }
    stored_sequence = sequence_;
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
