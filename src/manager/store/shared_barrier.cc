#include "manager/store/shared_barrier.h"

#include <utility>

namespace twinblk {

Future<Result<Revision>> SharedBarrier::request_barrier() {
  Future<Result<Revision>> result = waiting_callers_.emplace_back().get_future();
  if (!start_task_.is_pending()) {
    start_task_ = start_barriers();
  }
  return result;
}

Future<> SharedBarrier::start_barriers() {
  while (!waiting_callers_.empty()) {
    const Duration delay = start_time_ + duration_ / kMaxRunningCount - loop_.get_time();
    if (running_count_ == kMaxRunningCount) {
      co_await barrier_ended_.wait();
    } else if (running_count_ > 0 && delay > Duration::zero()) {
      co_await wait_at_most(loop_, delay, barrier_ended_.wait());
    } else {
      barriers_.add_task(run_barrier(std::exchange(waiting_callers_, {})));
    }
  }
}

Future<> SharedBarrier::run_barrier(Callers callers) {
  const TimePoint start_time = start_time_ = loop_.get_time();
  ++running_count_;
  const Result<Revision> revision = co_await store_.commit_barrier();
  --running_count_;
  if (revision.is_ok()) {
    duration_ = loop_.get_time() - start_time;
  }
  for (Promise<Result<Revision>>& caller : callers) {
    caller.set_value(revision);
  }
  barrier_ended_.notify_all();
}

}  // namespace twinblk
