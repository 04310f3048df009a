#include "root_model.h"

#include <gtest/gtest.h>

#include <iostream>
#include <ostream>

namespace twinblk::root_model {
namespace {

constexpr Fault evict_replicas(std::uint8_t mask) { return {FaultKind::kEviction, mask}; }
constexpr Fault restart_replicas(std::uint8_t mask) { return {FaultKind::kRestart, mask}; }
constexpr Fault roll_back_replicas(std::uint8_t mask) { return {FaultKind::kOldDisk, mask}; }

constexpr Fault kJoinSpare{FaultKind::kJoin, 8};
constexpr std::uint8_t kAny = 0;
constexpr const char* kLostCommit = "a completed commit is lost";
constexpr const char* kLostAnchor = "an anchored commit is lost";
constexpr const char* kDeletedStripe = "a live stripe is deleted";
constexpr const char* kStaleReplica = "a healthy group has a stale replica";
constexpr const char* kUseAfterDeletion = "a holder uses a deleted volume";
constexpr const char* kSharedEpoch = "two writers have used one epoch";

struct Scenario {
  const char* name;
  Bounds bounds;
  // Each of these must cause the violation when it alone is dropped.
  std::vector<std::pair<Rule, const char*>> needed_rules;
};

std::ostream& operator<<(std::ostream& stream, const Scenario& scenario) {
  return stream << scenario.name;
}

std::vector<Scenario> list_scenarios() {
  const std::vector<Fault> old_disks_in_turn{roll_back_replicas(1), roll_back_replicas(2),
                                             roll_back_replicas(4)};
  return {
      {"Duplicates",
       {.first_holder_commit_count = 2, .has_deletions = true, .delays_requests = true},
       {{Rule::kRefuseLowerRoots, "a volume is refused although a current replica exists"},
        {Rule::kWatermarkEndsAtOwnEpoch, kDeletedStripe}}},
      {"DelayedMessagesAroundOldDisk",
       {.faults = {roll_back_replicas(kAny)},
        .has_deletions = true,
        .delays_requests = true,
        .delays_catch_up = true}},
      {"DelayedMessagesAroundRejoin",
       {.faults = {evict_replicas(kAny)}, .delays_requests = true, .delays_catch_up = true}},
      {"OlderVersionAroundJoinAndOldDisk",
       {.faults = {kJoinSpare, roll_back_replicas(1)},
        .racks = {0, 1, 2, 0},
        .is_sequential = true,
        .delays_requests = true,
        .commits_under_older_versions = true}},
      {"OlderVersionAroundRejoin",
       {.faults = {evict_replicas(kAny)},
        .delays_requests = true,
        .commits_under_older_versions = true}},
      {"OldDiskAndEviction",
       {.faults = {roll_back_replicas(1), evict_replicas(2)}},
       {{Rule::kFenceEveryInSyncReplica, kLostCommit}}},
      {"RejoinAndOldDisk",
       {.faults = {evict_replicas(1), evict_replicas(2), roll_back_replicas(4)}},
       {{Rule::kFenceJoiningReplicas, kLostCommit}, {Rule::kWriteToJoiningReplicas, kLostCommit}}},
      {"RootLeaseBetweenHolders",
       {.epochs = {1, 2, 3}, .faults = {evict_replicas(kAny)}},
       {{Rule::kWriteBackBeforeUse, kLostCommit}}},
      {"OldDisksInTurn",
       {.faults = old_disks_in_turn},
       {{Rule::kCountAcknowledgementsInOneVersion, kLostCommit},
        {Rule::kNewVersionAfterRestart, kLostCommit},
        {Rule::kCatchUpCarriesFence, kLostCommit}}},
      {"TwoOldDisksAtOnce",
       {.faults = {roll_back_replicas(3), roll_back_replicas(4)}},
       {{Rule::kMergeEveryUnverifiedReplica, kLostCommit}}},
      {"ReissuedEpoch",
       {.epochs = {1, 2, 2}, .first_holder_commit_count = 0, .faults = old_disks_in_turn},
       {{Rule::kOneWriterForEachEpoch, kSharedEpoch},
        {Rule::kMergeCancelsRivalFences, kSharedEpoch}}},
      {"LossOfAllReplicasUnderRunningHolder",
       {.first_holder_commit_count = 2,
        .faults = {roll_back_replicas(7)},
        .allows_loss_of_all_replicas = true},
       {{Rule::kRequirePredecessor, "a commit builds on an erased root"}}},
      {"LossOfAllReplicas",
       {.faults = {roll_back_replicas(7)},
        .has_deletions = true,
        .allows_loss_of_all_replicas = true},
       {{Rule::kCheckAnchor, kLostAnchor},
        {Rule::kAnchorBeforeDeletion, kDeletedStripe},
        {Rule::kNewHolderFencesAnchor, kLostAnchor}}},
      {"ReplacementInTheRackOfAMember",
       {.faults = {kJoinSpare, evict_replicas(2), roll_back_replicas(9)},
        .racks = {0, 1, 2, 0},
        .is_sequential = true}},
      {"ReturnAfterJointRollback",
       {.epochs = {1},
        .faults = {evict_replicas(4), roll_back_replicas(3)},
        .has_merges = true,
        .allows_loss_of_all_replicas = true},
       {{Rule::kHealthNeedsMerges, kStaleReplica}}},
      {"TombstoneAndOldDisksInTurn",
       {.first_holder_commit_count = 0, .faults = old_disks_in_turn, .has_tombstone = true},
       {{Rule::kCatchUpCarriesFence, kUseAfterDeletion},
        {Rule::kCountAcknowledgementsInOneVersion, kUseAfterDeletion}}},
  };
}

void expect_safe(const Bounds& bounds) {
  const SearchResult result = search_states(bounds);
  EXPECT_EQ(result.violation, "") << result.trace;
  EXPECT_GT(result.finished_state_count, 0U);
  std::cout << "state_count=" << result.state_count << '\n';
}

void expect_violation(Bounds bounds, Rule dropped_rule, const char* expected_violation) {
  bounds.dropped_rule = dropped_rule;
  const SearchResult result = search_states(bounds);
  EXPECT_EQ(result.violation, expected_violation) << "rule " << static_cast<int>(dropped_rule);
}

class RootModelTest : public testing::TestWithParam<Scenario> {};

TEST_P(RootModelTest, IsSafeOnlyWithEveryRule) {
  expect_safe(GetParam().bounds);
  for (const auto& [rule, expected_violation] : GetParam().needed_rules) {
    expect_violation(GetParam().bounds, rule, expected_violation);
  }
}

INSTANTIATE_TEST_SUITE_P(Scenarios, RootModelTest, testing::ValuesIn(list_scenarios()),
                         testing::PrintToStringParamName());

// With these two rules the bounds have no safe counterpart of a similar size.
TEST(RootModelRuleTest, SourceThatAcceptsOlderVersionsLosesCommit) {
  expect_violation({.faults = {roll_back_replicas(1), roll_back_replicas(2), roll_back_replicas(4)},
                    .delays_requests = true},
                   Rule::kSourceRefusesOlderVersions, kLostCommit);
}

TEST(RootModelRuleTest, SingleInSyncReplicaLosesCommit) {
  expect_violation({.faults = {evict_replicas(3), roll_back_replicas(4)}},
                   Rule::kKeepTwoReplicasInSync, kLostCommit);
}

// With the rule, the second eviction waits.
TEST(RootModelRuleTest, TwoInSyncReplicasInOneRackLoseCommit) {
  expect_violation(
      {.faults = {evict_replicas(2), kJoinSpare, evict_replicas(4), roll_back_replicas(9)},
       .racks = {0, 1, 2, 0},
       .is_sequential = true},
      Rule::kCountRacks, kLostCommit);
}

// It takes about 30 s.
TEST(RootModelRuleTest, DISABLED_LargerBoundsAreSafe) {
  const std::vector<Fault> faults{evict_replicas(kAny), restart_replicas(kAny),
                                  roll_back_replicas(kAny)};
  for (const Fault first : faults) {
    expect_safe({.epochs = {1, 2, 2}, .faults = {first}, .delays_requests = true});
    expect_safe(
        {.epochs = {1, 2, 3}, .faults = {first}, .has_deletions = true, .delays_requests = true});
    for (const Fault second : faults) {
      expect_safe({.faults = {first, second}, .delays_requests = true, .delays_catch_up = true});
      for (const Fault third : faults) {
        expect_safe({.faults = {first, second, third}});
      }
    }
  }
}

}  // namespace
}  // namespace twinblk::root_model
