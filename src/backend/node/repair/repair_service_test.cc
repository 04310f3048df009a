#include "backend/node/repair/repair_service.h"

#include "backend/client/test_cluster.h"
#include "base/probe.h"

namespace twinblk::stripe::testing {
namespace {

using Member = proto::GroupMember;
constexpr ErasureCode kReplicas{1, 2};
constexpr ErasureCode kWideCode{8, 3};

class RepairTest : public MemoryClusterTest, private ExclusionChecker {
 protected:
  using MemoryClusterTest::MemoryClusterTest;

  struct Service {
    ServerContext context;
    std::unique_ptr<ServerService> repair;
  };

  std::shared_ptr<void> start_service(Node& node) override {
    auto service = std::make_shared<Service>(Service{{node.loop,
                                                      node.server->rpc_client,
                                                      node.server->rpc_server,
                                                      groups_,
                                                      {{node.drive.get_drive_id(), &node.drive}}}});
    service->repair = start_repair_service(service->context, *this);
    return service;
  }
  Future<std::vector<StripeId>> find_excluded_stripes(std::vector<StripeId> ids) override {
    std::erase_if(ids, [this](const StripeId& id) { return !excluded_ids_.contains(id); });
    return Future<std::vector<StripeId>>::make_ready(std::move(ids));
  }
  Future<std::map<StripeId, bool>> check_references(std::vector<StripeId> ids) override {
    std::map<StripeId, bool> references;
    for (const StripeId& id : ids) {
      if (!are_roots_unreachable_) {
        references[id] = !unreferenced_ids_.contains(id);
      }
    }
    if (!ids.empty() && after_reference_check_) {
      after_reference_check_();
    }
    return Future<std::map<StripeId, bool>>::make_ready(std::move(references));
  }
  bool wait_until_loss_is_reported(std::size_t node, Duration timeout) {
    return simulator_.run_until([&] { return get_status(node).lost_unit_count() > 0; }, timeout);
  }
  proto::GroupStatus get_status(std::size_t node, GroupId id = GroupId{1}) {
    proto::DriveStatus status;
    status.set_id(node + 1);
    static_cast<Service*>(nodes_[node].service.get())->repair->describe_drive(status);
    const auto group =
        std::ranges::find(status.groups(), to_integer(id), &proto::GroupStatus::group_id);
    return group == status.groups().end() ? proto::GroupStatus() : *group;
  }
  bool is_caught_up(std::size_t node, GroupId id = GroupId{1}) {
    const proto::GroupStatus status = get_status(node, id);
    return status.is_caught_up() && status.version() == groups_.groups.at(id).version();
  }
  bool wait_until_caught_up(std::size_t node, Duration timeout = 10s) {
    return simulator_.run_until([&] { return is_caught_up(node); }, timeout);
  }
  std::vector<WrittenStripe> write_stripes(std::size_t count, std::uint32_t page_count = 40) {
    std::vector<WrittenStripe> stripes(count);
    std::ranges::generate(stripes, [&] { return write_stripe(page_count); });
    return stripes;
  }
  static std::map<StripeId, BlockChecksums> hash_units(const MemoryDrive& drive) {
    std::map<StripeId, BlockChecksums> hashes;
    for (const auto& [id, unit] : drive.units) {
      hashes[id] = BlockData::from_bytes(unit.data.bytes).checksums;
    }
    return hashes;
  }

  std::set<StripeId> excluded_ids_;
  std::set<StripeId> unreferenced_ids_;
  bool are_roots_unreachable_ = false;
  std::function<void()> after_reference_check_;
};

class RepairCodeTest : public RepairTest, public ::testing::WithParamInterface<ErasureCode> {
 protected:
  void SetUp() override {
    start_nodes(spare_node_ + 1, GetParam().data_count == 8 ? 6 : 3);
    add_group(GetParam());
    ASSERT_TRUE(wait_until_caught_up(0));
  }

  std::size_t spare_node_ = GetParam().get_unit_count();
};

INSTANTIATE_TEST_SUITE_P(Codes, RepairCodeTest,
                         ::testing::Values(kReplicas, ErasureCode{3, 3}, kWideCode),
                         [](const auto& code) { return std::to_string(code.param.data_count); });

TEST_P(RepairCodeTest, SkippedMemberIsNotCaughtUpUntilItHasItsUnits) {
  isolate_node(1);
  write_stripes(12);
  simulator_.run_for(10s);
  fabric_.heal_partitions();
  ASSERT_TRUE(wait_until_caught_up(1));
  EXPECT_EQ(nodes_[1].drive.units.size(), 12U);
}

TEST_P(RepairCodeTest, RolledBackMemberGetsIdenticalUnitsFromVerifiedSources) {
  const auto stripes = write_stripes(12);
  const auto expected = hash_units(nodes_[0].drive);
  const auto expected_source = hash_units(nodes_[1].drive);
  stop_node(0);
  nodes_[0].drive.units.clear();
  for (const WrittenStripe& stripe : stripes) {
    nodes_[1].drive.corrupt_page(stripe.pointer.id, 0);
  }
  start_node(0);
  ASSERT_TRUE(wait_until_caught_up(0));
  EXPECT_EQ(hash_units(nodes_[0].drive), expected);
  EXPECT_EQ(nodes_[0].drive.stored_ids.back().second, SpaceClass::kRepair);
  for (const WrittenStripe& stripe : stripes) {
    ASSERT_TRUE(simulator_.run_until_ready(store_->verify_stripe(stripe.pointer)).is_ok());
  }
  EXPECT_FALSE(is_caught_up(1));
  ASSERT_TRUE(wait_until_caught_up(1));
  EXPECT_EQ(hash_units(nodes_[1].drive), expected_source);
}

TEST_P(RepairCodeTest, ReplacementCopiesFromTheOutgoingMemberWhichErasesOnlyWhenReleased) {
  write_stripes(12);
  const auto expected = hash_units(nodes_[0].drive);
  replace_member(GroupId{1}, 0, spare_node_);
  ASSERT_TRUE(wait_until_caught_up(spare_node_));
  EXPECT_EQ(hash_units(nodes_[spare_node_].drive), expected);
  EXPECT_EQ(nodes_[0].drive.read_count, 12U);
  EXPECT_EQ(count_reads(), 24U) << "one copy and one verification for each unit";
  set_member_state(GroupId{1}, spare_node_, Member::IN_SYNC);
  simulator_.run_for(5s);
  EXPECT_EQ(nodes_[0].drive.units.size(), 12U);
  set_member_state(GroupId{1}, 0, Member::RELEASED);
  simulator_.run_for(2s);
  EXPECT_TRUE(nodes_[0].drive.units.empty());
}

TEST_P(RepairCodeTest, DeadMemberIsRebuiltOnItsReplacement) {
  write_stripes(12);
  stop_node(2);
  replace_member(GroupId{1}, 2, spare_node_);
  ASSERT_TRUE(wait_until_caught_up(spare_node_));
  EXPECT_EQ(hash_units(nodes_[spare_node_].drive), hash_units(nodes_[2].drive));
}

TEST_P(RepairCodeTest, UndecodableRowLeavesADamagedUnitWithTheOtherRowsUntilASourceReturns) {
  const WrittenStripe stripe = write_stripe(40);
  const StripeId id = stripe.pointer.id;
  const BlockChecksums expected = hash_units(nodes_[1].drive).at(id);
  for (std::size_t node = 1; node <= GetParam().parity_count; ++node) {
    stop_node(node);
  }
  nodes_[0].drive.corrupt_page(id, 0);
  replace_member(GroupId{1}, 1, spare_node_);
  EXPECT_FALSE(wait_until_caught_up(spare_node_));
  const MemoryDrive& spare = nodes_[spare_node_].drive;
  ASSERT_TRUE(spare.find_unit(id).value_or(UnitDescriptor()).is_damaged);
  EXPECT_EQ(get_status(spare_node_).lost_unit_count(), 1U);
  const BlockChecksums partial = hash_units(spare).at(id);
  EXPECT_TRUE(std::equal(partial.begin() + 1, partial.end(), expected.begin() + 1));

  const std::uint64_t read_count = count_reads();
  simulator_.run_for(60s);
  EXPECT_EQ(count_reads(), read_count) << "the same sources are not decoded again";

  start_node(2);
  ASSERT_TRUE(wait_until_caught_up(spare_node_));
  EXPECT_EQ(hash_units(spare).at(id), expected);
}

TEST_P(RepairCodeTest, SourcesWithDifferentCorruptRowsAreRepairedWithTheirReplacement) {
  const WrittenStripe stripe = write_stripe(40);
  const StripeId id = stripe.pointer.id;
  std::vector<BlockChecksums> expected;
  for (std::size_t node = 0; node <= 2; ++node) {
    expected.push_back(hash_units(nodes_[node].drive).at(id));
  }
  // Each of rows 0 and 1 keeps data_count right pages and a wrong one.
  for (std::size_t node = 2; node <= GetParam().parity_count; ++node) {
    stop_node(node);
  }
  nodes_[0].drive.corrupt_page(id, 0);
  nodes_[1].drive.corrupt_page(id, 1);
  replace_member(GroupId{1}, 2, spare_node_);
  ASSERT_TRUE(wait_until_caught_up(spare_node_, 60s));
  simulator_.run_for(60s);
  EXPECT_EQ(hash_units(nodes_[0].drive).at(id), expected[0]);
  EXPECT_EQ(hash_units(nodes_[1].drive).at(id), expected[1]);
  EXPECT_EQ(hash_units(nodes_[spare_node_].drive).at(id), expected[2]);
}

TEST_F(RepairTest, RightPageIsFoundAlthoughTwoReplicasHaveTheSameWrongOne) {
  start_nodes(3, 3);
  add_group(kReplicas);
  const WrittenStripe stripe = write_stripe(40);
  const StripeId id = stripe.pointer.id;
  const auto expected = hash_units(nodes_[0].drive);
  for (const std::uint32_t row : {3U, 17U, 30U}) {
    nodes_[0].drive.corrupt_page(id, row);
    nodes_[1].drive.corrupt_page(id, row + 1);
    nodes_[2].drive.corrupt_page(id, row + 1);
  }
  std::ignore = simulator_.run_until_ready(store_->verify_stripe(stripe.pointer));
  simulator_.run_for(60s);
  for (std::size_t node = 0; node < 3; ++node) {
    EXPECT_EQ(hash_units(nodes_[node].drive), expected) << "node=" << node;
  }
}

TEST_P(RepairCodeTest, WritesAndDeletionsCauseNoAlarmAndIdleMembersListNothing) {
  nodes_[1].drive.latency = 20ms;
  for (int index = 0; index < 200; ++index) {
    const WrittenStripe stripe = write_stripe(32);
    if (index % 2 == 0) {
      simulator_.run_until_ready(store_->delete_stripes({stripe.pointer}));
    }
    ASSERT_TRUE(is_caught_up(1));
  }
  EXPECT_EQ(count_reads(), 0U);
  simulator_.run_for(2s);
  const std::uint64_t listing_count = get_probe_counter("repair.group_listed");
  simulator_.run_for(10s);
  EXPECT_EQ(get_probe_counter("repair.group_listed"), listing_count);
}

// A stripe is in transit to node 1 for a third of the time.
class BusyGroupTest : public RepairTest {
 protected:
  void SetUp() override {
    start_nodes(11, 6);
    add_group(kWideCode);
    first_id_ = write_stripe(32).pointer.id;
    simulator_.run_for(2s);
    nodes_[1].drive.latency = 5ms;
  }

  void write_next_stripe() {
    write_stripe(32);
    simulator_.run_for(1ms * static_cast<int>(loop_.generate_random() % 20));
  }

  StripeId first_id_;
};

TEST_F(BusyGroupTest, StripesInTransitRarelyCauseAListing) {
  const std::uint64_t listing_count = get_probe_counter("repair.group_listed");
  const Duration end_time = simulator_.get_elapsed_time() + 10s;
  while (simulator_.get_elapsed_time() < end_time) {
    write_next_stripe();
  }
  EXPECT_LE(get_probe_counter("repair.group_listed") - listing_count, 2U);
}

// ComparisonTracker relies on that limit.
TEST_F(BusyGroupTest, MissingUnitIsReportedAfterTwoRounds) {
  for (int count = 0; count < 10; ++count) {
    nodes_[0].drive.erase_unit(first_id_);
    const Duration deadline = simulator_.get_elapsed_time() + 1200ms;
    while (is_caught_up(0) && !nodes_[0].drive.find_unit(first_id_)) {
      ASSERT_LT(simulator_.get_elapsed_time(), deadline);
      write_next_stripe();
    }
    ASSERT_TRUE(wait_until_caught_up(0));
    simulator_.run_for(1ms * static_cast<int>(loop_.generate_random() % 500));
  }
}

// Counterexample 11. Node 1 remembers the deletion, and node 2 has only the sweep's evidence.
TEST_P(RepairCodeTest, UnitThatMissedItsDeletionIsNeitherReportedNorCopied) {
  const WrittenStripe stripe = write_stripe(40);
  stop_node(0);
  simulator_.run_until_ready(store_->delete_stripes({stripe.pointer}));
  start_node(0);
  simulator_.run_for(3s);
  EXPECT_EQ(count_units(stripe.pointer.id), 1U);
  excluded_ids_.insert(stripe.pointer.id);
  stop_node(2);
  start_node(2);
  simulator_.run_for(3s);
  EXPECT_EQ(count_units(stripe.pointer.id), 1U);
  EXPECT_TRUE(is_caught_up(1) && is_caught_up(2));
}

TEST_F(RepairTest, StripeThatIsDeletedDuringItsRebuildDoesNotReturn) {
  start_nodes(3, 3);
  add_group(kReplicas);
  const WrittenStripe stripe = write_stripe(4);
  nodes_[0].drive.units.clear();
  nodes_[0].drive.latency = 1s;
  ASSERT_TRUE(simulator_.run_until([&] { return count_reads() > 0; }));
  simulator_.run_for(100ms);
  simulator_.run_until_ready(store_->delete_stripes({stripe.pointer}));
  simulator_.run_for(3s);
  EXPECT_EQ(count_units(stripe.pointer.id), 0U);
}

// Counterexample 6: the host is cut off from the managers.
TEST_F(RepairTest, WriteUnderAnOldVersionDoesNotCompleteAfterTheReplacementHasListed) {
  start_nodes(4, 3);
  replace_member(add_group(kReplicas), 0, 3);
  ASSERT_TRUE(wait_until_caught_up(3));
  Future<WrittenStripe> write = start_write(4);
  EXPECT_FALSE(completes_within(write, 3s));
  host_groups_.groups = groups_.groups;
  EXPECT_TRUE(completes_within(write, 1s));
}

// Counterexample 19: no root lists the stripe, and the third member lacks it.
TEST_F(RepairTest, UnitIsDecodedIfOneOutgoingMemberLacksItAndAnotherIsSilent) {
  start_nodes(8, 3);
  add_group({3, 3});
  write_stripes(1);
  nodes_[0].drive.units.clear();
  nodes_[6].loop.pause();
  replace_member(GroupId{1}, 0, 6);
  replace_member(GroupId{1}, 6, 7);
  EXPECT_TRUE(wait_until_caught_up(7, 20s));
}

TEST_F(RepairTest, ReplacementWaitsWhileSilentMembersMayHoldAllUnitsOfAStripe) {
  start_nodes(4, 3);
  add_group(kReplicas);
  stop_node(2);
  const WrittenStripe stripe = write_stripe(4);
  stop_node(0);
  stop_node(1);
  start_node(2);
  replace_member(GroupId{1}, 0, 3);
  EXPECT_FALSE(wait_until_caught_up(3, 20s));
  start_node(0);
  ASSERT_TRUE(wait_until_caught_up(3));
  EXPECT_TRUE(nodes_[3].drive.find_unit(stripe.pointer.id));
}

TEST_F(RepairTest, LeastRedundantUnitsAreRebuiltFirstAndLostOnesAreReported) {
  start_nodes(11, 6);
  add_group(kWideCode);
  const auto stripes = write_stripes(30);
  stop_node(0);
  nodes_[0].drive.units.clear();
  nodes_[0].drive.stored_ids.clear();
  for (std::size_t node = 1; node <= 3; ++node) {
    nodes_[node].drive.is_full = true;
    nodes_[node].drive.erase_unit(stripes[10].pointer.id);
  }
  nodes_[1].drive.erase_unit(stripes[20].pointer.id);
  nodes_[2].drive.erase_unit(stripes[20].pointer.id);
  start_node(0);
  EXPECT_FALSE(wait_until_caught_up(0));
  const auto& order = nodes_[0].drive.stored_ids;
  ASSERT_EQ(order.size(), 29U);
  EXPECT_LT(std::ranges::find(order, std::pair(stripes[20].pointer.id, SpaceClass::kRepair)) -
                order.begin(),
            8)
      << "eight units are rebuilt at a time";
  EXPECT_EQ(get_status(0).missing_unit_count(), 1U);
  EXPECT_EQ(get_status(0).lost_unit_count(), 1U);
  excluded_ids_.insert(stripes[10].pointer.id);
  EXPECT_TRUE(wait_until_caught_up(0));
}

TEST_F(RepairTest, RemainderOfUnreferencedStripeIsKeptButNotReported) {
  start_nodes(11, 6);
  add_group(kWideCode);
  const StripeId id = write_stripe(40).pointer.id;
  unreferenced_ids_.insert(id);
  stop_node(0);
  for (std::size_t node = 0; node < 8; ++node) {
    nodes_[node].drive.erase_unit(id);
  }
  start_node(0);
  EXPECT_TRUE(wait_until_caught_up(0));
  simulator_.run_for(100s);
  EXPECT_TRUE(is_caught_up(0) && is_caught_up(1));
  EXPECT_EQ(count_units(id), 3U);

  stop_node(1);
  stop_node(2);
  simulator_.run_for(5s);
  EXPECT_FALSE(is_caught_up(0)) << "members in two racks are silent";
  start_node(1);
  start_node(2);
  EXPECT_TRUE(wait_until_caught_up(0));

  unreferenced_ids_.clear();
  simulator_.run_for(40s);
  EXPECT_EQ(get_status(0).lost_unit_count(), 1U);
}

// Node 0 returns with a long rebuild, and first lists a stripe that has only three units.
class IncompleteListingTest : public RepairTest {
 protected:
  void SetUp() override {
    start_nodes(11, 6);
    add_group(kWideCode);
    id_ = write_stripes(200).back().pointer.id;
    stop_node(0);
    nodes_[0].drive.units.clear();
    nodes_[0].drive.latency = 250ms;
    for (std::size_t node = 1; node <= 7; ++node) {
      withheld_units_[node] = nodes_[node].drive.units.at(id_);
      nodes_[node].drive.erase_unit(id_);
    }
  }

  StripeId id_;
  std::map<std::size_t, decltype(MemoryDrive::units)::mapped_type> withheld_units_;
};

TEST_F(IncompleteListingTest, StripeThatIsCommittedAfterTheListingIsNotLost) {
  after_reference_check_ = [this] {
    for (const auto& [node, unit] : withheld_units_) {
      nodes_[node].drive.units[id_] = unit;
    }
  };
  start_node(0);
  EXPECT_FALSE(wait_until_loss_is_reported(0, 20s));
  EXPECT_EQ(count_units(id_), 11U);
}

// The stripe may have been deleted between that check and the next listing.
TEST_F(IncompleteListingTest, OneCheckOfItsRootProvesNoLoss) {
  after_reference_check_ = [this] { are_roots_unreachable_ = true; };
  start_node(0);
  EXPECT_FALSE(wait_until_loss_is_reported(0, 20s));
}

TEST_F(IncompleteListingTest, StripeIsLostOnlyOnceItsRootAnswers) {
  are_roots_unreachable_ = true;
  start_node(0);
  EXPECT_FALSE(wait_until_loss_is_reported(0, 100s));
  EXPECT_EQ(get_status(0).missing_unit_count(), 1U);
  are_roots_unreachable_ = false;
  ASSERT_TRUE(wait_until_loss_is_reported(0, 32s));
  are_roots_unreachable_ = true;
  simulator_.run_for(100s);
  EXPECT_EQ(get_status(0).lost_unit_count(), 1U);
}

TEST_F(IncompleteListingTest, LossIsReportedDuringTheRebuild) {
  start_node(0);
  EXPECT_TRUE(wait_until_loss_is_reported(0, 3s));
  EXPECT_GT(get_status(0).missing_unit_count(), 1U);
}

TEST_F(RepairTest, RestartedReplacementVerifiesItsUnitsBeforeItIsCaughtUp) {
  start_nodes(4, 3);
  add_group(kReplicas);
  const StripeId id = write_stripe(4).pointer.id;
  replace_member(GroupId{1}, 0, 3);
  ASSERT_TRUE(wait_until_caught_up(3));
  stop_node(3);
  nodes_[3].drive.corrupt_page(id, 1);
  start_node(3);
  ASSERT_TRUE(wait_until_caught_up(3));
  EXPECT_EQ(hash_units(nodes_[3].drive), hash_units(nodes_[0].drive));
}

class RandomRepairTest : public RepairTest, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  RandomRepairTest() : RepairTest(GetParam()) {}

  std::size_t draw_index(std::size_t count) { return loop_.generate_random() % count; }
};

// One rack at a time is isolated, stopped, slow, rolled back or corrupted.
TEST_P(RandomRepairTest, EveryStripeStaysReadableAndRegainsAllUnits) {
  start_nodes(12, 6);
  add_group(kWideCode);
  add_group(kWideCode, 1);
  add_group(kReplicas, 0);
  add_group(kReplicas, 3);
  std::vector<WrittenStripe> stripes = write_stripes(3);
  for (int round = 0; round < 8; ++round) {
    const std::size_t rack = draw_index(6);
    for (const std::size_t node : {rack, rack + 6}) {
      MemoryDrive& drive = nodes_[node].drive;
      const std::vector<std::function<void()>> faults{
          [&] { isolate_node(node); }, [&] { stop_node(node); }, [&] { drive.latency = 700ms; },
          [&] { stop_node(node), drive.units.clear(); },
          [&] {
            for (const auto& [id, unit] : drive.units) {
              drive.corrupt_page(id, 0);
            }
          }};
      faults[draw_index(faults.size())]();
    }
    for (int index = 0; index < 6; ++index) {
      stripes.push_back(write_stripe(static_cast<std::uint32_t>(1 + draw_index(64))));
      ASSERT_EQ(read_stripe(stripes[draw_index(stripes.size())]), ErrorCode::kOk);
      simulator_.run_for(1ms * static_cast<int>(draw_index(800)));
    }
    std::swap(stripes[draw_index(stripes.size())], stripes.back());
    simulator_.run_until_ready(store_->delete_stripes({stripes.back().pointer}));
    excluded_ids_.insert(stripes.back().pointer.id);
    stripes.pop_back();
    fabric_.heal_partitions();
    for (const std::size_t node : {rack, rack + 6}) {
      nodes_[node].drive.latency = 100us;
      if (nodes_[node].server == nullptr) {
        start_node(node);
      }
    }
    for (const WrittenStripe& stripe : stripes) {
      ASSERT_TRUE(simulator_.run_until_ready(store_->verify_stripe(stripe.pointer)).is_ok());
    }
    simulator_.run_for(6s);
    for (const WrittenStripe& stripe : stripes) {
      ASSERT_EQ(count_units(stripe.pointer.id), stripe.code.get_unit_count()) << "round=" << round;
    }
  }
}

std::uint64_t get_seed_count() {
  const char* count = std::getenv("TWINBLK_SEED_COUNT");
  return count != nullptr ? std::stoull(count) : 4;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRepairTest,
                         ::testing::Range<std::uint64_t>(1, 1 + get_seed_count()));

}  // namespace
}  // namespace twinblk::stripe::testing
