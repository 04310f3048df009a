#include "qos/admission/volume_admission.h"

#include <gmock/gmock.h>

#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::uint64_t kWindowBytes = 64 * kKiB;
constexpr VolumeAdmission::Write kSmallWrite{.data_bytes = kBlockSize,
                                             .cost_bytes = 2 * kBlockSize};

class VolumeAdmissionTest : public testing::Test {
 protected:
  VolumeAdmissionTest() {
    admission->set_rate(/*paid_iops=*/100, /*limit_iops=*/0);
    admission->set_window(/*is_local_copy=*/true, kWindowBytes);
  }

  Future<ReadWindow::Permit> start_read() {
    return admission->acquire_read_permit(kWindowBytes, loop.get_time());
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  std::optional<VolumeAdmission> admission{std::in_place, loop};
};

TEST_F(VolumeAdmissionTest, FullDirtyBudgetDoesNotSubjectPaidTrafficToTheWindow) {
  const TimePoint now = loop.get_time();
  admission->record_write_arrival(kBlockSize, now);
  const DirtyUsage full_usage{.budget_bytes = kMiB, .cost_bytes = 2 * kMiB};
  EXPECT_EQ(admission->try_admit_write(kSmallWrite, full_usage, 0, now).value().reason,
            VolumeAdmission::Reason::kDirtyBudget);
  EXPECT_EQ(admission->get_activity(/*is_local_copy=*/true), proto::ACTIVITY_PAID);
  for (int index = 0; index < 8; ++index) {
    EXPECT_FALSE(admission->try_admit_write(kSmallWrite, {.budget_bytes = kMiB}, kMiB, now));
  }
}

TEST_F(VolumeAdmissionTest, ExcessReadWaitsForEarlierOneAndForTheShardsTurn) {
  EXPECT_EQ(admission->record_read_arrival(kBlockSize, loop.get_time()), 0);
  EXPECT_EQ(admission->record_read_arrival(32 * kMiB, loop.get_time()), kWindowBytes);
  Future<ReadWindow::Permit> first = start_read();
  Future<ReadWindow::Permit> cancelled = start_read();
  const Future<ReadWindow::Permit> last = start_read();
  ASSERT_TRUE(first.is_ready());
  cancelled = {};
  simulator.run_for(1ms);
  first = {};
  run_ready_coroutines();
  EXPECT_FALSE(last.is_ready());
  simulator.run_for(10us);
  EXPECT_TRUE(last.is_ready());
  proto::VolumeReport report;
  admission->fill_report(report);
  EXPECT_THAT(report.throttle_reasons(), ElementsAre("fair_share"));
}

TEST_F(VolumeAdmissionTest, ExcessRemoteReadsHaveALargerWindow) {
  admission->record_read_arrival(32 * kMiB, loop.get_time());
  std::vector<ReadWindow::Permit> permits;
  Future<ReadWindow::Permit> read = start_read();
  for (; read.is_ready() && permits.size() < 100; simulator.run_for(10us)) {
    permits.push_back(read.take_value());
    permits.back().mark_remote();
    read = start_read();
  }
  // Each read is four paid I/Os.
  EXPECT_EQ(permits.size(), 7);
  permits.pop_back();
  simulator.run_for(10us);
  EXPECT_TRUE(read.is_ready());
}

TEST_F(VolumeAdmissionTest, StalledReadsLeaveThePaidRateAndMayOutliveTheVolume) {
  admission->record_read_arrival(32 * kMiB, loop.get_time());
  std::vector<Future<ReadWindow::Permit>> reads(100);
  std::ranges::generate(reads, [this] { return start_read(); });
  simulator.run_for(2s);
  // Each read is four paid I/Os.
  EXPECT_THAT(std::ranges::count_if(reads, [](const auto& read) { return read.is_ready(); }),
              testing::AllOf(testing::Ge(50), testing::Le(55)));
  admission.reset();
}

}  // namespace
}  // namespace twinblk
