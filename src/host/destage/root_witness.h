#pragma once

#include <algorithm>

#include "backend/api/committing_volume.h"
#include "base/synchronization.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// I9. Stores the commits that no witness host has received in the volume's root, where a recovery
// after a rollback of both copies finds them. No write waits for it.
class RootWitness {
 public:
  void record_commit(Sequence sequence) {
    sequence_ = std::max(sequence_, sequence);
    changed_.notify_all();
  }

  // Ends with the commits of `volume`, which has acquired its root and outlives the Future.
  Future<> store_commits(EventLoop& loop, CommittingVolume& volume);

 private:
  Sequence sequence_{};
  Condition changed_;
};

}  // namespace twinblk
