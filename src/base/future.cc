#include "base/future.h"

namespace twinblk {
namespace {

thread_local internal::IntrusiveList<internal::Waiter> ready_waiters;

}  // namespace

void internal::schedule_waiter(Waiter& waiter) {
  if (!waiter.is_linked()) {
    ready_waiters.push_back(waiter);
  }
}

bool run_ready_coroutines() {
  const bool has_work = !ready_waiters.empty();
  while (!ready_waiters.empty()) {
    const std::coroutine_handle<> coroutine = ready_waiters.front().coroutine;
    ready_waiters.pop_front();
    coroutine.resume();
  }
  return has_work;
}

}  // namespace twinblk
