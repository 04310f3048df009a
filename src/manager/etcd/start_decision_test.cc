#include "manager/etcd/start_decision.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

// One letter for each waiting member, in name order: Wait, Bootstrap or Start.
std::string decide_all(const MemberCensus& census, bool is_election_overdue = false) {
  std::string decisions;
  for (const auto& entry : census.waiting_members) {
    decisions += "WBS"[static_cast<int>(decide_start(entry.first, census, is_election_overdue))];
  }
  return decisions;
}

TEST(StartDecisionTest, BootstrapNeedsEveryMemberToBeEmpty) {
  EXPECT_EQ(decide_all({{{"a", {}}}, 0, 1}), "B");
  EXPECT_EQ(decide_all({{{"a", {}}, {"b", {1, 3}}, {"c", {}}}, 0, 3}), "BBB");
  EXPECT_EQ(decide_all({{{"a", {}}, {"b", {}}}, 0, 3}), "WW");
  EXPECT_EQ(decide_all({{{"a", {}}, {"b", {}}}, 1, 3}, true), "WW");
  EXPECT_EQ(decide_all({{{"a", {}}, {"b", {}}, {"c", {2, 9}}}, 0, 3}, true), "WWS");
}

TEST(StartDecisionTest, NoMemberStartsWhileAnotherIsAbsent) {
  EXPECT_EQ(decide_all({{{"a", {2, 9}}, {"b", {2, 9}}}, 0, 3}, true), "WW");
  EXPECT_EQ(decide_all({{{"a", {2, 9}}}, 1, 3}, true), "W");
}

TEST(StartDecisionTest, OutdatedMembersNeverFormQuorum) {
  EXPECT_EQ(decide_all({{{"a", {2, 9}}, {"b", {2, 9}}, {"c", {2, 9}}}, 0, 3}), "SSS");
  EXPECT_EQ(decide_all({{{"a", {2, 9}}, {"b", {2, 9}}, {"c", {3, 8}}}, 0, 3}), "SWS");
  EXPECT_EQ(decide_all({{{"a", {2, 9}}, {"b", {2, 9}}}, 1, 3}), "SW");
  EXPECT_EQ(decide_all({{{"a", {2, 8}}, {"b", {2, 9}}}, 1, 3}), "WS");
}

TEST(StartDecisionTest, MemberWaitsForElectionOfRunningMajority) {
  EXPECT_EQ(decide_all({{{"a", {2, 9}}}, 2, 3}), "W");
  EXPECT_EQ(decide_all({{{"a", {2, 9}}}, 2, 3}, true), "S");
}

}  // namespace
}  // namespace twinblk
