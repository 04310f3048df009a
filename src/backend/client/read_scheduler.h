#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "backend/api/backend.h"
#include "base/synchronization.h"
#include "base/virtual_clock.h"
#include "io/loop/event_loop.h"

namespace twinblk::stripe {

// Limits the guest reads that one thread starts between two polls, and divides them among its
// volumes by their paid rates, with start-time fair queueing. The thread handles all responses
// after each poll, so a volume's backlog waits here, and not in the sockets and the ready queue
// that all volumes share. It does not limit the reads that wait for drives, which have deadlines
// there (journal/decisions/read-misses.md).
class ReadScheduler {
 public:
  // The cost that may start between two polls, in calls.
  static constexpr std::int64_t kBatchCost = 32;

  explicit ReadScheduler(EventLoop& loop) : loop_(loop), dispatcher_(dispatch_reads()) {}

  // Completes when a read of about `cost` calls may start. It is ready unless the payer has already
  // had its share of a full batch.
  Future<> wait_for_turn(const ReadPayer& payer, std::int64_t cost);

 private:
  struct Waiter {
    std::int64_t cost = 0;
    Promise<void> promise;
  };

  Future<> dispatch_reads();

  EventLoop& loop_;
  std::int64_t credit_ = kBatchCost;  // It is positive only while nothing waits.
  TimePoint virtual_time_;            // The start of the latest read that has waited.
  absl::flat_hash_map<VolumeId, VirtualClock> clocks_;  // Of the payers since the last credit.
  absl::btree_multimap<TimePoint, Waiter> waiters_;     // By virtual start time.
  Condition credit_exhausted_;
  Future<> dispatcher_;
};

}  // namespace twinblk::stripe
