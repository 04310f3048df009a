#include "manager/placement/unit_group_planner.h"

#include <gtest/gtest.h>

#include "manager/placement/test_fleet.h"

namespace twinblk::stripe::testing {
namespace {

using Member = proto::GroupMember;

// Index 0 moves from server 0 to server 3, and index 1 has to leave server 1.
class ReplacementTest : public ::testing::Test {
 protected:
  ReplacementTest() {
    CHECK(fleet_.commit_plans_until_settled());
    group_.set_id(1);
    group_.set_version(1);
    group_.set_kind(proto::StripeGroup::UNITS);
    group_.set_data_count(1);
    group_.set_parity_count(2);
    for (std::uint32_t index = 0; index < 3; ++index) {
      Member& member = *group_.add_members();
      member.set_drive_id(get_drive_id(index, 0));
      member.set_unit_index(index);
      member.set_state(Member::IN_SYNC);
    }
    replace_member(group_, get_drive_id(0, 0), get_drive_id(3, 0));
    fleet_.get_servers()[1].is_draining = true;
  }

  std::uint64_t get_drive_id(std::size_t server_index, std::size_t drive_index) {
    return fleet_.get_servers()[server_index].drives[drive_index].status.id();
  }

  // Returns the first of `candidate_ids` that the planner takes, or zero.
  std::uint64_t plan_replacement(const std::vector<std::uint64_t>& candidate_ids) {
    const FleetView view = fleet_.make_view();
    std::uint64_t chosen_id = 0;
    const auto choose_drive = [&](const DriveView&, DriveFilter filter) -> const DriveView* {
      for (const std::uint64_t drive_id : candidate_ids) {
        if (filter(view.get_drive(drive_id))) {
          chosen_id = drive_id;
          return &view.get_drive(drive_id);
        }
      }
      return nullptr;
    };
    std::ignore = plan_unit_group(group_, {.view = view, .choose_drive = choose_drive});
    return chosen_id;
  }

  TestFleet fleet_{5, 5, /*drives_per_server=*/2};
  proto::StripeGroup group_;
};

TEST_F(ReplacementTest, ServerWithAnOutgoingMemberIsTheLastChoiceForAnotherIndex) {
  EXPECT_EQ(plan_replacement({get_drive_id(0, 1), get_drive_id(4, 0)}), get_drive_id(4, 0));
  EXPECT_EQ(plan_replacement({get_drive_id(0, 1)}), get_drive_id(0, 1));
}

TEST_F(ReplacementTest, ServerWithAVanishedMemberGetsAnotherIndexOnlyFromARemovedOne) {
  const std::uint64_t sibling_id = get_drive_id(0, 1);
  auto& drives = fleet_.get_servers()[0].drives;
  drives.erase(drives.begin());
  EXPECT_EQ(plan_replacement({sibling_id}), 0U);
  fleet_.get_servers()[1].is_removed = true;
  EXPECT_EQ(plan_replacement({sibling_id}), sibling_id);
}

}  // namespace
}  // namespace twinblk::stripe::testing
