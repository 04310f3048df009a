#pragma once

#include <vector>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "io/loop/event_loop.h"
#include "metadata/metadata_store.h"

namespace twinblk {

// Lets concurrent callers share MetadataStore::commit_barrier(). Each gets the result of a barrier
// that began after its call. A few barriers overlap, evenly spaced, so a caller waits for only a
// fraction of the one that is running.
class SharedBarrier {
 public:
  static constexpr int kMaxRunningCount = 4;

  SharedBarrier(EventLoop& loop, MetadataStore& store) : loop_(loop), store_(store) {}

  Future<Result<Revision>> request_barrier();

 private:
  using Callers = std::vector<Promise<Result<Revision>>>;

  Future<> start_barriers();
  Future<> run_barrier(Callers callers);

  EventLoop& loop_;
  MetadataStore& store_;
  Callers waiting_callers_;
  int running_count_ = 0;
  TimePoint start_time_;  // Of the latest barrier.
  Duration duration_{};   // Of the latest one that succeeded.
  Condition barrier_ended_;
  TaskSet barriers_;
  Future<> start_task_;
};

}  // namespace twinblk
