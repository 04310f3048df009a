#include "app/daemon/threads/ring_channel.h"

#include <gtest/gtest.h>

#include <future>

#include "app/daemon/threads/worker_thread.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

Future<bool> hold_reference([[maybe_unused]] std::shared_ptr<int> reference) {
  Future<bool> never;
  co_return co_await never;
}

// The parameter is the poll duration of both loops.
class RingChannelTest : public testing::TestWithParam<Duration> {
 protected:
  std::unique_ptr<UringEventLoop> create_loop() {
    return *UringEventLoop::create({.max_poll_duration = GetParam()});
  }

  std::unique_ptr<UringEventLoop> loop_ = create_loop();
  std::unique_ptr<LoopThread> worker_ =
      *LoopThread::start_thread({.name = "worker", .poll_duration = GetParam()});
  std::unique_ptr<CallChannel> channel_ = create_ring_channel(*loop_, worker_->get_loop());
};

TEST_P(RingChannelTest, CancellationPrecedesLaterCalls) {
  const auto reference = std::make_shared<int>();
  const auto get_use_count = [&] {
    return loop_->run_until_ready(
        channel_->call<long>([&] { return Future<long>::make_ready(reference.use_count()); }));
  };
  Future<bool> pending = channel_->call<bool>([&] { return hold_reference(reference); });
  EXPECT_EQ(get_use_count(), 2);
  pending = {};
  EXPECT_EQ(get_use_count(), 1);
}

TEST_P(RingChannelTest, CallsBeyondRingCapacityRunInOrder) {
  constexpr int kCallCount = 5000;
  std::promise<void> all_sent;
  channel_->post([sent = all_sent.get_future().share()] { sent.wait(); });
  int next_number = 0;
  std::vector<Future<int>> calls;
  calls.reserve(kCallCount);
  for (int index = 0; index < kCallCount; ++index) {
    calls.push_back(channel_->call<int>([&] { return Future<int>::make_ready(next_number++); }));
  }
  all_sent.set_value();
  for (int index = 0; index < kCallCount; ++index) {
    ASSERT_EQ(loop_->run_until_ready(std::move(calls[static_cast<std::size_t>(index)])), index);
  }
}

TEST_P(RingChannelTest, DestructionRunsPostedFunctions) {
  constexpr int kPostCount = 5000;
  int run_count = 0;
  for (int index = 0; index < kPostCount; ++index) {
    channel_->post([&] { ++run_count; });
  }
  channel_.reset();
  EXPECT_EQ(run_count, kPostCount);
}

TEST_P(RingChannelTest, NoWakeupIsLostAmongSeveralCallers) {
  constexpr int kCallerCount = 3;
  constexpr int kCallCount = 3000;
  int total_count = 0;
  const auto make_calls = [&] {
    const std::unique_ptr<UringEventLoop> loop = create_loop();
    const auto channel = create_ring_channel(*loop, worker_->get_loop());
    for (int index = 0; index < kCallCount; ++index) {
      Future<Result<int>> call = channel->call<Result<int>>(
          [&] { return Future<Result<int>>::make_ready(++total_count); });
      ASSERT_TRUE(loop->run_until_ready(limit_duration(*loop, 30s, std::move(call))).is_ok());
    }
  };
  {
    std::array<std::jthread, kCallerCount> callers;
    std::ranges::generate(callers, [&] { return std::jthread(make_calls); });
  }
  EXPECT_EQ(total_count, kCallerCount * kCallCount);
}

INSTANTIATE_TEST_SUITE_P(PollDurations, RingChannelTest, testing::Values(0us, 500us));

}  // namespace
}  // namespace twinblk
