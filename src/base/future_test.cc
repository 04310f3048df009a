#include "base/future.h"

#include <gtest/gtest.h>

#include <memory>

#include "base/status.h"
#include "base/synchronization.h"
#include "base/task_set.h"

namespace twinblk {
namespace {

Future<Result<int>> add_one(Future<Result<int>> input) {
  const Result<int> value = co_await input;
  CO_RETURN_IF_ERROR(value);
  co_return *value + 1;
}

Future<> hold_reference(Future<> input, [[maybe_unused]] std::shared_ptr<int> reference) {
  co_await input;
}

Future<bool> is_first_ready(Future<> first, Future<> second) {
  co_await wait_for_any(first, second);
  co_return first.is_ready();
}

TEST(FutureTest, WaiterResumesFromRunQueueAndNotInline) {
  Promise<Result<int>> promise;
  Future<Result<int>> result = add_one(add_one(promise.get_future()));
  promise.set_value(40);
  EXPECT_FALSE(result.is_ready());
  run_ready_coroutines();
  EXPECT_EQ(*result.take_value(), 42);
}

TEST(FutureTest, ErrorPropagatesWithoutSuspension) {
  Future<Result<int>> result =
      add_one(Future<Result<int>>::make_ready(make_error(ErrorCode::kFenced, "epoch=1")));
  EXPECT_EQ(result.take_value().get_status().get_code(), ErrorCode::kFenced);
}

TEST(FutureTest, DestructionCancelsScheduledCoroutine) {
  const auto reference = std::make_shared<int>();
  Promise<void> promise;
  Future<> result = hold_reference(promise.get_future(), reference);
  promise.set_value();
  result = {};
  EXPECT_EQ(reference.use_count(), 1);
  EXPECT_FALSE(run_ready_coroutines());
}

TEST(FutureTest, WaitForAnyResumesOnSecondFuture) {
  Promise<void> first;
  Promise<void> second;
  Future<bool> result = is_first_ready(first.get_future(), second.get_future());
  second.set_value();
  run_ready_coroutines();
  EXPECT_FALSE(result.take_value());
  EXPECT_FALSE(first.has_future());
}

TEST(TaskSetTest, ReleasesCompletedTasksAndCancelsTheRest) {
  const auto reference = std::make_shared<int>();
  Condition condition;
  TaskSet tasks;
  tasks.add_task(hold_reference(condition.wait(), reference));
  tasks.add_task(hold_reference({}, reference));
  condition.notify_all();
  run_ready_coroutines();
  EXPECT_EQ(reference.use_count(), 2);
  tasks.cancel_all();
  EXPECT_EQ(reference.use_count(), 1);
}

TEST(SemaphoreTest, GrantsInOrderAndSkipsCancelledRequests) {
  Semaphore semaphore(2);
  auto first = semaphore.acquire(1);
  auto cancelled = semaphore.acquire(2);
  auto last = semaphore.acquire(1);
  EXPECT_TRUE(first.is_ready());
  EXPECT_FALSE(last.is_ready());
  cancelled = {};
  first = {};
  EXPECT_TRUE(last.is_ready());
}

}  // namespace
}  // namespace twinblk
