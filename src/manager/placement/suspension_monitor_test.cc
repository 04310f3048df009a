#include "manager/placement/suspension_monitor.h"

#include <gtest/gtest.h>

#include "manager/placement/comparison_tracker.h"
#include "manager/placement/test_fleet.h"

namespace twinblk::stripe::testing {
namespace {

using namespace std::chrono_literals;

// 48 servers in 16 racks.
class SuspensionMonitorTest : public ::testing::Test {
 protected:
  SuspensionMonitorTest() {
    fleet_.commit_plan();
    count_suspensions_after_poll();
  }

  void report_drive(const std::string& host, std::size_t server_index = 0) {
    monitor_.record_slow_report(DriveId{servers_[server_index].drives[0].status.id()}, host, now_);
  }

  void set_first_server_silent(bool is_silent) {
    ServerPoll& server = fleet_.get_servers()[0];
    server = servers_[0];
    if (is_silent) {
      server.error = Status(ErrorCode::kTimeout, "no response");
      server.answers_witness = false;
      server.drives.clear();
    }
  }

  void set_first_latency(Duration latency) {
    fleet_.get_servers()[0].drives[0].status.set_operation_time_us(
        static_cast<std::uint64_t>(latency / 1us));
  }

  int count_suspensions_after_poll(Duration interval = 250ms) {
    now_ += interval;
    FleetView view = fleet_.make_view();
    for (DriveView& drive : view.get_drives()) {
      drive.record = records_.try_emplace(drive.get_id(), drive.record).first->second;
    }
    monitor_.update_drives(view, now_, now_);
    int count = 0;
    for (const DriveView& drive : view.get_drives()) {
      records_[drive.get_id()] = drive.record;
      count += drive.record.is_suspended() ? 1 : 0;
    }
    return count;
  }

  TestFleet fleet_{48, 16};
  const std::vector<ServerPoll> servers_ = fleet_.get_servers();
  SuspensionMonitor monitor_{{}};
  std::map<DriveId, proto::Drive> records_;
  TimePoint now_;
};

TEST_F(SuspensionMonitorTest, OneSlowRackIsSuspended) {
  for (const std::size_t index : {0U, 16U, 32U}) {
    report_drive("host0", index);
    report_drive("host1", index);
  }
  EXPECT_EQ(count_suspensions_after_poll(), 3);
}

TEST_F(SuspensionMonitorTest, WidespreadSlownessSuspendsNoDrive) {
  for (std::size_t index = 0; index < 16; ++index) {
    report_drive("host0", index);
    report_drive("host1", index);
  }
  EXPECT_EQ(count_suspensions_after_poll(), 0);
}

TEST_F(SuspensionMonitorTest, LastingReportsOfHostsThatEachLackOneLinkSuspendOneRackAtATime) {
  int suspended_count = 0;
  for (int poll = 0; poll < 12; ++poll) {
    for (std::size_t index = 0; index < 4; ++index) {
      report_drive(fmt::format("host{}", index), index);
    }
    suspended_count = std::max(suspended_count, count_suspensions_after_poll());
  }
  EXPECT_EQ(suspended_count, 1);
}

TEST_F(SuspensionMonitorTest, LastingReportsOfOneHostAboutManyRacksSuspendNothing) {
  for (int poll = 0; poll < 20; ++poll) {
    for (std::size_t index = 0; index < 4; ++index) {
      report_drive("host0", index);
    }
    EXPECT_EQ(count_suspensions_after_poll(), 0);
  }
}

TEST_F(SuspensionMonitorTest, IsolatedReportsOfOneHostSuspendNothing) {
  for (int count = 0; count < 10; ++count) {
    report_drive("host0");
    report_drive("host0");
    EXPECT_EQ(count_suspensions_after_poll(2s), 0);
  }
}

TEST_F(SuspensionMonitorTest, LatenessOfAServerThatAnswersSuspendsOnlyASlowDrive) {
  const auto count_suspensions_after_reports = [this] {
    for (const char* host : {"host0", "host1"}) {
      monitor_.record_slow_report(DriveId{servers_[0].drives[0].status.id()}, host, now_,
                                  /*is_only_late=*/true);
    }
    return count_suspensions_after_poll();
  };
  for (int poll = 0; poll < 20; ++poll) {
    EXPECT_EQ(count_suspensions_after_reports(), 0);
  }
  set_first_latency(60ms);
  EXPECT_EQ(count_suspensions_after_reports(), 1);
}

TEST_F(SuspensionMonitorTest, PersistentReportsOfOneHostSuspendTheDrive) {
  for (const int expected_count : {0, 0, 1}) {
    report_drive("host0");
    EXPECT_EQ(count_suspensions_after_poll(), expected_count);
  }
}

TEST_F(SuspensionMonitorTest, OneReportAndOneFailedPollSuspendTheDrive) {
  report_drive("host0");
  set_first_server_silent(true);
  EXPECT_EQ(count_suspensions_after_poll(), 1);
}

TEST_F(SuspensionMonitorTest, ReportsAboutAnEndedSilenceDoNotSuspendTheDriveAgain) {
  set_first_server_silent(true);
  for (const int expected_count : {0, 1, 1}) {
    EXPECT_EQ(count_suspensions_after_poll(1s), expected_count);
  }
  set_first_server_silent(false);
  EXPECT_EQ(count_suspensions_after_poll(2s), 0);
  for (const int expected_count : {0, 0, 1}) {
    report_drive("host0");
    report_drive("host1");
    EXPECT_EQ(count_suspensions_after_poll(), expected_count);
  }
}

TEST_F(SuspensionMonitorTest, OneReportAndAHighLatencySuspendTheDrive) {
  report_drive("host0");
  set_first_latency(600ms);
  EXPECT_EQ(count_suspensions_after_poll(), 1);
}

TEST_F(SuspensionMonitorTest, HighLatencyAloneSuspendsTheDriveOnlyIfItLasts) {
  for (int index = 0; index < 21; ++index) {
    set_first_latency(index % 4 == 3 ? 1ms : 600ms);
    EXPECT_EQ(count_suspensions_after_poll(), 0);
  }
  EXPECT_EQ(count_suspensions_after_poll(3s), 1);
}

TEST_F(SuspensionMonitorTest, ElevatedLatencySuspendsTheDriveAfter2Seconds) {
  for (int index = 0; index < 10; ++index) {
    set_first_latency(100ms + index * 1ms);
    EXPECT_EQ(count_suspensions_after_poll(), index == 9 ? 1 : 0);
  }
}

TEST_F(SuspensionMonitorTest, RepeatedLatencyOfAnIdleDriveSuspendsNothing) {
  set_first_latency(100ms);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(count_suspensions_after_poll(), 0);
  }
}

TEST_F(SuspensionMonitorTest, ReadmittedDriveRelapsesOnlyWithANewLatency) {
  for (int index = 0; index < 10; ++index) {
    set_first_latency(100ms + index * 1ms);
    ASSERT_EQ(count_suspensions_after_poll(), index == 9 ? 1 : 0);
  }
  count_suspensions_after_poll();
  ASSERT_EQ(count_suspensions_after_poll(2s), 0);
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(count_suspensions_after_poll(), 0);
  }
  set_first_latency(30ms);
  EXPECT_EQ(count_suspensions_after_poll(), 1);
}

TEST_F(SuspensionMonitorTest, DriveThatWasOnlyAbsentDoesNotRelapse) {
  set_first_server_silent(true);
  for (int index = 0; index < 10; ++index) {
    ASSERT_LE(count_suspensions_after_poll(), 1);
  }
  ASSERT_EQ(count_suspensions_after_poll(), 1);
  set_first_server_silent(false);
  ASSERT_EQ(count_suspensions_after_poll(2s), 0);
  set_first_latency(30ms);
  EXPECT_EQ(count_suspensions_after_poll(), 0);
}

TEST_F(SuspensionMonitorTest, LatencyOfASaturatedDriveSuspendsItOnlyIfItsCapacityIsLow) {
  for (ServerPoll& server : fleet_.get_servers()) {
    server.drives[0].status.set_is_saturated(true);
    server.drives[0].status.set_capacity_iops(1000);
  }
  for (int index = 0; index < 30; ++index) {
    fleet_.get_servers()[0].drives[0].status.set_capacity_iops(index < 20 ? 900 : 300);
    set_first_latency(100ms + index * 1ms);
    EXPECT_EQ(count_suspensions_after_poll(), index == 29 ? 1 : 0);
  }
}

TEST_F(SuspensionMonitorTest, WidespreadElevatedLatencySuspendsNothing) {
  for (std::uint64_t latency_us = 100'000; latency_us < 100'020; ++latency_us) {
    for (std::size_t index = 0; index < 16; ++index) {
      fleet_.get_servers()[index].drives[0].status.set_operation_time_us(latency_us);
    }
    EXPECT_EQ(count_suspensions_after_poll(), 0);
  }
}

TEST(ComparisonTrackerTest, LastingDifferenceCountsUntilSlowMembersHaveComparedTwice) {
  TestFleet fleet(3, 3);
  fleet.commit_plan();
  fleet.get_servers()[0].drives[0].status.set_comparison_interval_ms(6000);
  ComparisonTracker tracker;
  std::uint64_t written_digest = 0;
  const auto count_uncompared_groups = [&](Duration time, std::uint64_t difference) {
    written_digest += 100;
    fleet.report_groups([&](const proto::GroupMember& member, proto::GroupStatus& status) {
      status.set_unit_digest(written_digest + (member.unit_index() == 1 ? difference : 0));
    });
    return tracker.record_poll(fleet.get_table(), fleet.make_view(), TimePoint() + time)
        .uncompared_count;
  };
  EXPECT_EQ(count_uncompared_groups(0s, 1), 0U);
  EXPECT_EQ(count_uncompared_groups(2s, 2), 0U);
  EXPECT_EQ(count_uncompared_groups(4s, 2), 1U);
  EXPECT_EQ(count_uncompared_groups(14s, 2), 1U);
  EXPECT_EQ(count_uncompared_groups(15s, 2), 0U);
}

}  // namespace
}  // namespace twinblk::stripe::testing
