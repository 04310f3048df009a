#include "app/daemon/threads/worker_thread.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

Future<bool> hold_forever([[maybe_unused]] std::shared_ptr<int> reference) {
  Future<bool> never;
  co_return co_await never;
}

TEST(WorkerThreadTest, CallRunsOnOtherThreadAndCancellationPrecedesLaterCalls) {
  const std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create();
  const std::unique_ptr<WorkerThread> worker = *WorkerThread::start_thread(*loop, "worker");
  const auto thread_id = loop->run_until_ready(worker->call<std::thread::id>(
      [] { return Future<std::thread::id>::make_ready(std::this_thread::get_id()); }));
  EXPECT_NE(thread_id, std::this_thread::get_id());

  const auto reference = std::make_shared<int>();
  const auto get_use_count = [&] {
    return loop->run_until_ready(
        worker->call<long>([&] { return Future<long>::make_ready(reference.use_count()); }));
  };
  Future<bool> pending = worker->call<bool>([&] { return hold_forever(reference); });
  EXPECT_EQ(get_use_count(), 2);
  pending = {};
  EXPECT_EQ(get_use_count(), 1);
}

}  // namespace
}  // namespace twinblk
