#include "backend/chunk/client/completed_writes.h"

#include <gtest/gtest.h>

namespace twinblk::backend {
namespace {

using namespace std::chrono_literals;

class CompletedWritesTest : public testing::Test {
 protected:
  using SessionIds = std::array<std::uint64_t, 3>;

  // Completes one write to a new block in each millisecond. Block N belongs to volume N % 3.
  void add_writes(SessionIds session_ids, Duration duration, Duration poll_age = 100ms) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms, ++next_block_) {
      CompletedWrites::Write write{Epoch{1}, 1, now_};
      for (std::size_t position = 0; position < session_ids.size(); ++position) {
        proto::WriteBlocksResponse response;
        response.set_session_id(session_ids.at(position));
        response.set_poll_age_ms(static_cast<std::uint64_t>(poll_age / 1ms));
        write.session_indexes.at(position) = writes_.record_response(response, now_);
      }
      writes_.add_write(VolumeId{next_block_ % 3}, {next_block_, 1}, write);
    }
  }

  bool has_write(std::uint64_t block) const {
    proto::ReadBlocksRequest request;
    request.set_volume_id(block % 3);
    request.set_first_block(block);
    request.set_block_count(1);
    writes_.add_completed_runs({1024, 1}, request);
    return !request.completed_runs().empty();
  }

  CompletedWrites writes_{50'000};
  TimePoint now_;
  std::uint64_t next_block_ = 0;
};

TEST_F(CompletedWritesTest, WritesExpireOnceAllButOneReplicaHaveStoredMarks) {
  add_writes({1, 2, 3}, 20s);
  add_writes({1, 2, 4}, 20s);
  EXPECT_FALSE(has_write(19'999));
  EXPECT_TRUE(has_write(28'100));
  EXPECT_LT(writes_.get_write_count(), 15'000U);
}

TEST_F(CompletedWritesTest, LastWritesBeforeAJointRestartAreKept) {
  add_writes({1, 2, 3}, 20s);
  add_writes({1, 4, 5}, 60s);
  EXPECT_FALSE(has_write(7'000));
  EXPECT_TRUE(has_write(9'000));
}

TEST_F(CompletedWritesTest, WritesAreKeptUpToTheLimitWhileNoManagerPolls) {
  add_writes({1, 2, 3}, 40s, /*poll_age=*/1h);
  EXPECT_EQ(writes_.get_write_count(), 40'000U);
  add_writes({1, 2, 3}, 40s, /*poll_age=*/1h);
  EXPECT_LT(writes_.get_write_count(), 51'000U);
  EXPECT_TRUE(has_write(79'100));
}

}  // namespace
}  // namespace twinblk::backend
