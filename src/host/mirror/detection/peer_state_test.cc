#include "host/mirror/detection/peer_state.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

class PeerStateTest : public testing::Test {
 protected:
  void wait_for_response(Duration duration) {
    const TimePoint start_time = now_;
    while (now_ < start_time + duration) {
      now_ += kPeerPollInterval;
      state_.record_wait(start_time, now_);
    }
  }

  TimePoint now_ = TimePoint(1h);
  PeerState state_;
};

TEST_F(PeerStateTest, HeartbeatHasAStableEncoding) {
  proto::HeartbeatResponse heartbeat;
  ASSERT_TRUE(heartbeat.ParseFromString("\x0a\x06\x08\x07\x10\x09\x20\x02\x10\x01\x18\x05"));
  EXPECT_TRUE(heartbeat.has_pending_appends());
  EXPECT_EQ(heartbeat.completed_append_count(), 5U);
  state_.record_heartbeat(heartbeat, now_);
  EXPECT_EQ(state_.get_scheduling_delay(), 7us);
  EXPECT_EQ(state_.get_write_latency(), 9us);
  EXPECT_EQ(state_.find_overtaken_write_count(), 2U);
}

TEST_F(PeerStateTest, PauseOfTheObserverIsNoSilence) {
  wait_for_response(80ms);
  state_.confirm_silence();
  now_ += 10s;
  wait_for_response(20ms);
  EXPECT_FALSE(state_.is_silent(now_));
  wait_for_response(40ms);
  EXPECT_TRUE(state_.is_silent(now_));
}

TEST_F(PeerStateTest, UnconfirmedSilenceIsAFailureOnlyAfterThreeSeconds) {
  wait_for_response(2900ms);
  EXPECT_FALSE(state_.is_silent(now_));
  wait_for_response(100ms);
  EXPECT_TRUE(state_.is_silent(now_));
}

TEST_F(PeerStateTest, OnlyARepeatedRoundTripOutsideAFailureExtendsTheTimeout) {
  for (const auto& [is_failure, expected_timeout] :
       {std::pair{true, 130ms}, {true, 130ms}, {false, 130ms}, {false, 400ms}}) {
    const PeerState::RoundTrip round_trip = state_.start_round_trip(now_);
    wait_for_response(200ms);
    if (is_failure) {
      state_.confirm_silence();
    }
    state_.record_round_trip(round_trip, now_);
    EXPECT_EQ(state_.get_silence_timeout(now_), expected_timeout);
  }
  EXPECT_EQ(state_.get_silence_timeout(now_ + 3s), 130ms);
}

TEST_F(PeerStateTest, OneShortDelayOfManyRecordsIsNoLag) {
  for (int volume_count = 0; volume_count < 30; ++volume_count) {
    state_.record_commit(90ms, 90ms, now_);
  }
  EXPECT_FALSE(state_.is_lagging());
  state_.record_commit(90ms, 90ms, now_ + 200ms);
  EXPECT_TRUE(state_.is_lagging());
}

TEST_F(PeerStateTest, ReportsOfAPeerExtendTheTimeoutOnlyUpToItsLimit) {
  proto::CopyLoad load;
  load.set_scheduling_delay_us(UINT32_MAX);
  load.set_write_latency_us(UINT32_MAX);
  load.set_backlog_age_us(UINT32_MAX);
  state_.record_load(load, now_);
  EXPECT_EQ(state_.get_silence_timeout(now_), 3500ms);
}

}  // namespace
}  // namespace twinblk
