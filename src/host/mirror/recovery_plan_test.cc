#include "host/mirror/recovery_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <initializer_list>

namespace twinblk {
namespace {

using std::chrono::milliseconds;
using testing::HasSubstr;

constexpr std::uint64_t kEpoch = 5;
constexpr std::uint64_t kSameProcess = 100;
constexpr std::uint64_t kRestartedProcess = 200;

class RecoveryPlanTest : public testing::Test {
 protected:
  RecoveryPlanTest() : fragment_(*record_.add_fragments()) {
    fragment_.set_epoch(kEpoch);
    fragment_.set_first_sequence(1);
    for (const char* host : {"owner", "mirror"}) {
      proto::Copy& copy = *fragment_.add_copies();
      copy.set_host(host);
      copy.set_incarnation(kSameProcess);
    }
    *fragment_.mutable_owner() = fragment_.copies(0);
  }

  proto::CopyReport& add_report(const std::string& host, std::uint64_t incarnation,
                                std::initializer_list<std::pair<int, int>> ranges) {
    proto::CopyReport& report = reports_[host].body;
    report.set_incarnation(incarnation);
    report.set_lease_remaining_ns(static_cast<std::uint64_t>(Duration(milliseconds(700)).count()));
    auto& contents = *report.add_fragments();
    contents.set_epoch(kEpoch);
    for (const auto& [first, last] : ranges) {
      auto& range = *contents.add_ranges();
      range.set_first(static_cast<std::uint64_t>(first));
      range.set_last(static_cast<std::uint64_t>(last));
    }
    return report;
  }

  Result<RecoveryPlan> create_plan() const { return plan_recovery(record_, reports_); }

  proto::VolumeRecord record_;
  proto::Fragment& fragment_;
  CopyReports reports_;
};

TEST_F(RecoveryPlanTest, LiveMirrorAloneSealsAtFirstGapAfterLeaseExpiry) {
  add_report("mirror", kSameProcess, {{1, 9}, {11, 12}});
  EXPECT_EQ(create_plan()->last_sequence, Sequence{9});
  EXPECT_EQ(create_plan()->earliest_seal_time, TimePoint(milliseconds(700)));
}

TEST_F(RecoveryPlanTest, CorruptLastRecordIsDroppedOnlyIfACopyProvesItAbsent) {
  add_report("owner", kRestartedProcess, {{1, 9}}).mutable_fragments(0)->add_damaged(9);
  proto::CopyReport& mirror = add_report("mirror", kRestartedProcess, {{1, 8}});
  EXPECT_EQ(create_plan()->last_sequence, Sequence{8});
  mirror.add_incomplete_incarnations(kSameProcess);
  EXPECT_EQ(create_plan().get_status().get_code(), ErrorCode::kRefused);
  mirror.mutable_fragments(0)->mutable_ranges(0)->set_last(9);
  mirror.mutable_fragments(0)->add_damaged(9);
  EXPECT_EQ(create_plan()->last_sequence, Sequence{9});
}

TEST_F(RecoveryPlanTest, CorruptHeadersRefuseOnlyIfBothAreOfTheFragmentsProcesses) {
  add_report("owner", kRestartedProcess, {{1, 9}}).add_incomplete_incarnations(kSameProcess);
  proto::CopyReport& mirror = add_report("mirror", kRestartedProcess, {{1, 9}});
  mirror.add_incomplete_incarnations(kSameProcess - 1);
  EXPECT_EQ(create_plan()->last_sequence, Sequence{9});
  mirror.add_incomplete_incarnations(kSameProcess);
  EXPECT_EQ(create_plan().get_status().get_code(), ErrorCode::kRefused);
}

TEST_F(RecoveryPlanTest, AnswerFromOwnerEndsLeaseAtOnce) {
  add_report("owner", kRestartedProcess, {{1, 3}});
  add_report("mirror", kSameProcess, {{1, 9}});
  EXPECT_EQ(create_plan()->last_sequence, Sequence{9});
  EXPECT_EQ(create_plan()->earliest_seal_time, TimePoint());
}

TEST_F(RecoveryPlanTest, ReplacementOfOwnerMachineDoesNotEndLease) {
  add_report("owner", kRestartedProcess, {}).set_device_generation(1);
  add_report("mirror", kSameProcess, {{1, 9}});
  EXPECT_EQ(create_plan()->earliest_seal_time, TimePoint(milliseconds(700)));
}

TEST_F(RecoveryPlanTest, RestartedCopyAloneIsRefusedUntilRiskIsAccepted) {
  add_report("owner", kRestartedProcess, {{1, 9}});
  EXPECT_EQ(create_plan().get_status().get_code(), ErrorCode::kRefused);
  EXPECT_THAT(create_plan().get_status().get_message(), HasSubstr("mirror does not answer"));
  fragment_.set_is_rollback_risk_accepted(true);
  EXPECT_EQ(create_plan()->last_sequence, Sequence{9});
}

TEST_F(RecoveryPlanTest, RemovedHostIsNotBelievedAlone) {
  add_report("owner", kRestartedProcess, {{1, 2}});
  fragment_.set_is_rollback_risk_accepted(true);
  fragment_.mutable_copies(0)->set_is_abandoned(true);
  EXPECT_EQ(create_plan().get_status().get_code(), ErrorCode::kRefused);
}

TEST_F(RecoveryPlanTest, TwoRestartedCopiesFillEachOthersGaps) {
  add_report("owner", kRestartedProcess, {{1, 3}, {5, 9}});
  add_report("mirror", kRestartedProcess, {{1, 6}, {11, 11}});
  EXPECT_EQ(create_plan()->last_sequence, Sequence{9});
}

TEST_F(RecoveryPlanTest, RolledBackDeviceIsNotSecondWitness) {
  add_report("owner", kRestartedProcess, {{1, 9}});
  add_report("mirror", kRestartedProcess, {{1, 2}}).set_device_generation(1);
  EXPECT_THAT(create_plan().get_status().get_message(), HasSubstr("mirror has an empty or old"));
}

TEST_F(RecoveryPlanTest, PrefixStartsAtHighestTrimPoint) {
  add_report("owner", kRestartedProcess, {{3, 8}}).set_trim_sequence(2);
  add_report("mirror", kSameProcess, {{7, 9}}).set_trim_sequence(6);
  add_report("not-a-copy", kRestartedProcess, {}).set_trim_sequence(50);
  EXPECT_EQ(create_plan()->trim_sequence, Sequence{6});
  EXPECT_EQ(create_plan()->last_sequence, Sequence{9});
}

TEST_F(RecoveryPlanTest, RestartedCopyAloneCountsOnlyAtObservedEnd) {
  fragment_.set_observed_last_sequence(9);
  for (const int last : {8, 9, 10}) {
    reports_.clear();
    add_report("owner", kRestartedProcess, {{1, last}});
    ASSERT_EQ(create_plan().is_ok(), last == 9);
    EXPECT_TRUE(last != 9 || create_plan()->may_be_rolled_back);
  }
}

TEST_F(RecoveryPlanTest, TrimPointOfSealedFragmentCountsIfItOpenedAfterLastDrop) {
  fragment_.set_is_sealed(true);
  add_report("mirror", kSameProcess, {}).set_trim_sequence(6);
  proto::Fragment& shortened = *record_.add_fragments();
  shortened.set_drop_epoch(kEpoch - 1);
  record_.mutable_fragments()->SwapElements(0, 1);
  EXPECT_EQ(find_highest_trim_sequence(record_, reports_), Sequence{6});
  shortened.set_drop_epoch(kEpoch + 1);
  EXPECT_EQ(find_highest_trim_sequence(record_, reports_), Sequence{0});
  fragment_.set_is_rollback_risk_accepted(true);
  EXPECT_EQ(find_highest_trim_sequence(record_, reports_), Sequence{6});
}

TEST_F(RecoveryPlanTest, DamagedRecordIsNotEndOfLog) {
  add_report("mirror", kSameProcess, {{1, 9}}).mutable_fragments(0)->add_damaged(4);
  EXPECT_EQ(create_plan().get_status().get_code(), ErrorCode::kRefused);
  add_report("owner", kRestartedProcess, {{1, 9}});
  EXPECT_EQ(create_plan()->last_sequence, Sequence{9});
}

TEST_F(RecoveryPlanTest, SealedFragmentNeedsEveryRecordAndIgnoresLongerTail) {
  fragment_.set_is_sealed(true);
  fragment_.set_last_sequence(6);
  add_report("owner", kRestartedProcess, {{1, 5}});
  EXPECT_EQ(create_plan().get_status().get_code(), ErrorCode::kRefused);
  add_report("mirror", kRestartedProcess, {{1, 9}});
  EXPECT_EQ(create_plan()->last_sequence, Sequence{6});
}

}  // namespace
}  // namespace twinblk
