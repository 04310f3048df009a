#pragma once

#include <algorithm>

#include "backend/api/committing_volume.h"
#include "base/synchronization.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// I9. Stores the committed sequence in the volume's root, where a recovery after a rollback of both
// copies and the witness host finds it. No write waits for it.
class RootWitness {
 public:
  // The root gets `sequence` within a second.
  void record_commit(Sequence sequence) {
    committed_sequence_ = sequence;
    committed_.notify_all();
  }
  // The root gets `sequence` at once, but at most ten times a second.
  void record_unwitnessed_commit(Sequence sequence) {
    due_sequence_ = std::max(due_sequence_, sequence);
    became_due_.notify_all();
  }

  // Ends with the commits of `volume`, which has acquired its root. `root` follows those commits.
  // Both outlive the Future.
  Future<> store_commits(EventLoop& loop, CommittingVolume& volume, const RootState& root);

 private:
  Future<> detect_overdue_commits(EventLoop& loop, const RootState& root);

  Sequence committed_sequence_{};
  Sequence due_sequence_{};
  Condition committed_;
  Condition became_due_;
};

}  // namespace twinblk
