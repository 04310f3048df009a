#include "backend/client/read_scheduler.h"

#include <gtest/gtest.h>

#include "support/simulator/simulator.h"

namespace twinblk::stripe {
namespace {

constexpr std::int64_t kBatchCost = ReadScheduler::kBatchCost;
constexpr ReadPayer kScanner{VolumeId{1}, 20'000};
constexpr ReadPayer kTenant{VolumeId{2}, 5'000};

class ReadSchedulerTest : public testing::Test {
 protected:
  using Turns = std::vector<Future<>>;

  Turns request_turns(const ReadPayer& payer, std::int64_t count, std::int64_t cost = 1) {
    Turns turns;
    while (std::ssize(turns) < count) {
      turns.push_back(scheduler_.wait_for_turn(payer, cost));
    }
    return turns;
  }
  static std::int64_t count_ready(const Turns& turns) {
    return std::ranges::count_if(turns, &Future<>::is_ready);
  }
  void run_until_ready(const Future<>& turn) {
    ASSERT_TRUE(simulator_.run_until([&turn] { return turn.is_ready(); }, std::chrono::seconds(1)));
  }

  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  ReadScheduler scheduler_{loop_};
};

TEST_F(ReadSchedulerTest, BacklogStartsInOrderOneBatchAfterEachPoll) {
  const Turns turns = request_turns(kScanner, 10 * kBatchCost);
  for (std::int64_t count = kBatchCost + 1; count < 9 * kBatchCost; count += kBatchCost) {
    ASSERT_EQ(count_ready(turns), count);
    run_until_ready(turns[static_cast<std::size_t>(count)]);
  }
}

TEST_F(ReadSchedulerTest, ReadOfAnotherVolumePassesBacklogWithoutWaiting) {
  const Turns scan = request_turns(kScanner, 100 * kBatchCost);
  for (std::size_t index = 10; index < 100; index += 10) {
    run_until_ready(scan[index * kBatchCost]);
    EXPECT_TRUE(scheduler_.wait_for_turn(kTenant, 1).is_ready());
  }
}

TEST_F(ReadSchedulerTest, TwoBacklogsShareCostByPaidRates) {
  const Turns scan = request_turns(kScanner, 4000, /*cost=*/2);
  const Turns tenant = request_turns(kTenant, 4000);
  run_until_ready(tenant[1000]);
  EXPECT_NEAR(static_cast<double>(count_ready(scan)), 2000, 2 * kBatchCost);
}

TEST_F(ReadSchedulerTest, CancelledReadsTakeNoPartOfBatch) {
  request_turns(kScanner, 10 * kBatchCost);
  const Turns turns = request_turns(kScanner, kBatchCost);
  EXPECT_EQ(count_ready(turns), 0);
  simulator_.run_until_ready(loop_.yield());
  simulator_.run_until_ready(loop_.yield());
  EXPECT_EQ(count_ready(turns), kBatchCost);
}

TEST_F(ReadSchedulerTest, ReadAboveBatchCostStarts) {
  const Turns turns = request_turns(kScanner, 5, 10 * kBatchCost);
  run_until_ready(turns.back());
}

}  // namespace
}  // namespace twinblk::stripe
