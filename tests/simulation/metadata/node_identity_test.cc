// I25: processes that share a node's name, and cache devices that disappear and return.

#include <gmock/gmock.h>

#include "manager/nodes/device_history.h"
#include "manager/store/records.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class NodeIdentityTest : public ScriptedFixture {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_OK(write_block(*owner, 0, 1));
  }

  proto::NodeRecord read_node(const SimulatedNode& node) {
    return *parse_record<proto::NodeRecord>(
        cluster->get_metadata_server().read_key(make_node_key(node.configured_name)));
  }

  bool is_registered(const SimulatedNode& machine) {
    return read_node(machine).shards(0).address().starts_with(machine.name + ":");
  }

  bool wait_until(absl::FunctionRef<bool()> predicate) {
    return simulator->run_until(predicate, kTimeout);
  }

  SimulatedNode& add_clone(const SimulatedNode& original) {
    SimulatedNode& clone = cluster->add_duplicate(original);
    clone.devices[0]->restore_snapshot(original.devices[0]->take_snapshot());
    clone.journals = original.journals;
    return clone;
  }

  void start_once_with_empty_device(SimulatedNode& host) {
    SimulatedNode& spare = cluster->add_duplicate(host);
    SimulatedCluster::swap_devices(host, spare);
    const std::uint64_t format_id = read_node(host).shards(0).format_id();
    cluster->start_node(host);
    ASSERT_TRUE(wait_until([&] { return read_node(host).shards(0).format_id() != format_id; }));
    cluster->crash_node(host, CrashMode::kProcessKill);
    SimulatedCluster::swap_devices(host, spare);
  }

  void set_managers_reachable(const SimulatedNode& node, bool is_reachable) {
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->get_fabric().set_partitioned(node.name, manager->name, !is_reachable);
    }
  }
};

TEST_F(NodeIdentityTest, DuplicateInAnotherRackIsRejected) {
  SimulatedNode& duplicate = cluster->add_duplicate(*owner);
  duplicate.rack = "another-rack";
  cluster->start_node(duplicate);
  EXPECT_TRUE(wait_until([&] { return duplicate.is_rejected; }));
  EXPECT_TRUE(is_registered(*owner));
}

TEST_F(NodeIdentityTest, LogCountsAgainAfterManyStartsWithEmptyDevices) {
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  for (int count = 0; count < 3 * kMaxUnlistedDeviceCount; ++count) {
    ASSERT_NO_FATAL_FAILURE(start_once_with_empty_device(*owner));
    ASSERT_NO_FATAL_FAILURE(start_once_with_empty_device(*mirror));
  }
  EXPECT_EQ(read_node(*owner).shards(0).former_devices_size(), kMaxUnlistedDeviceCount + 1);

  cluster->start_node(*owner);
  cluster->start_node(*mirror);
  ASSERT_TRUE(wait_until([&] { return guests[owner->name] != nullptr; }));
  EXPECT_EQ(read_block(*owner, 0), 1);
  ASSERT_OK(wait_for_full_health());
}

TEST_F(NodeIdentityTest, LogCountsAgainAfterStartsWithAnOldImage) {
  SimulatedNode& image = add_clone(*mirror);
  ASSERT_OK(write_block(*owner, 0, 2));
  simulator->run_for(12s);  // The managers record the mark.
  const std::uint64_t generation = read_node(*mirror).shards(0).device_generation();
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  for (int count = 0; count < 2; ++count) {
    const std::uint64_t incarnation = read_node(image).incarnation();
    cluster->start_node(image);
    ASSERT_TRUE(wait_until([&] { return read_node(image).incarnation() != incarnation; }));
    simulator->run_for(1s);
    EXPECT_EQ(read_node(*mirror).shards(0).device_generation(), generation + 1);
    cluster->crash_node(image, CrashMode::kPowerLoss);
  }

  cluster->start_node(*owner);
  cluster->start_node(*mirror);
  EXPECT_EQ(read_block(*owner, 0), 2);
  EXPECT_EQ(read_node(*mirror).shards(0).device_generation(), generation);
}

TEST_F(NodeIdentityTest, ManagerWithOutdatedCacheDoesNotUseSupersededStorageProcess) {
  SimulatedNode& original = cluster->get_node("storage0");
  SimulatedNode& replacement = add_clone(original);
  cluster->get_metadata_server().get_options().max_watch_lag = 20s;
  cluster->set_paused(original, true);
  cluster->start_node(replacement);
  const auto is_in_map = [&] {
    const KeyValueList drives = cluster->get_metadata_server().read_prefix("placement/drives/");
    return std::ranges::any_of(drives.entries, [&](const KeyValue& entry) {
      return entry.value->find(replacement.name + ":") != std::string::npos;
    });
  };
  ASSERT_TRUE(wait_until(is_in_map));
  cluster->set_paused(original, false);
  EXPECT_FALSE(simulator->run_until([&] { return !is_in_map(); }, 5s));
}

TEST_F(NodeIdentityTest, ProcessThatAnswersIsNotDisplaced) {
  for (const SimulatedNode* node : {owner, mirror, &cluster->get_node("storage0")}) {
    const Revision revision = read_node(*node).revision();
    for (SimulatedNode* duplicate : {&add_clone(*node), &cluster->add_duplicate(*node)}) {
      cluster->start_node(*duplicate);
      ASSERT_TRUE(wait_until([&] { return duplicate->is_rejected; })) << duplicate->name;
    }
    // A rejected process does not wait for the name to become free.
    cluster->set_paused(cluster->get_node(node->name), true);
    simulator->run_for(5s);
    cluster->set_paused(cluster->get_node(node->name), false);
    ASSERT_OK(wait_for_full_health());
    EXPECT_EQ(read_node(*node).revision(), revision);
    EXPECT_FALSE(node->is_rejected);
  }
  EXPECT_EQ(read_block(*owner, 0), 1);
}

TEST_F(NodeIdentityTest, SupersededStorageProcessStops) {
  SimulatedNode& original = cluster->get_node("storage0");
  ASSERT_OK(run_operation(destage_volume()));
  cluster->set_paused(original, true);
  SimulatedNode& replacement = cluster->add_duplicate(original);
  cluster->start_node(replacement);
  ASSERT_TRUE(wait_until([&] { return is_registered(replacement); }));
  cluster->set_paused(original, false);

  EXPECT_TRUE(wait_until([&] { return original.is_rejected; }));
  ASSERT_OK(wait_for_full_health());
  EXPECT_TRUE(is_registered(replacement));
  EXPECT_EQ(read_backend_block(0), 1);
}

TEST_F(NodeIdentityTest, SupersededHostNeverRegainsTheLease) {
  ScriptedGuest& old_guest = get_guest(*owner);
  cluster->set_paused(*owner, true);
  SimulatedNode& replacement = cluster->add_duplicate(*owner);
  cluster->start_node(replacement);
  ASSERT_TRUE(wait_until([&] { return guests[owner->name] != &old_guest; }));
  ASSERT_OK(write_block(*owner, 0, 2));
  const std::uint64_t lease_epoch = read_record().lease().epoch();

  Future<Status> old_write = old_guest.write_blocks({0, 1}, 3);
  cluster->set_paused(*owner, false);
  EXPECT_TRUE(wait_until([&] { return owner->is_rejected; }));
  simulator->run_for(10s);
  EXPECT_FALSE(old_write.is_ready() && old_write.get_value().is_ok());
  EXPECT_EQ(read_record().lease().epoch(), lease_epoch);
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(0), 2);
}

// The original runs and renews its lease until the clone fences the mirror.
TEST_F(NodeIdentityTest, CloneWaitsForTheLeaseOfTheOriginal) {
  ScriptedGuest& old_guest = get_guest(*owner);
  set_managers_reachable(*owner, false);
  cluster->start_node(add_clone(*owner));
  ASSERT_TRUE(wait_until([&] {
    return read_record().lease().incarnation() == read_node(*owner).incarnation() &&
           guests[owner->name] != &old_guest;
  }));
  // The original does not learn of the fence.
  cluster->get_fabric().set_isolated(owner->name, true);
  ASSERT_OK(write_block(*owner, 0, 2));
  const Result<int> value = run_operation(old_guest.read_block(0), 5s);
  EXPECT_FALSE(value.is_ok()) << *value;
}

TEST_F(NodeIdentityTest, DetachDoesNotCompleteWhileSupersededOwnerCanWrite) {
  ScriptedGuest& old_guest = get_guest(*owner);
  SimulatedNode& replacement = cluster->add_duplicate(*owner);
  for (const SimulatedNode* host : {owner, mirror}) {
    set_managers_reachable(*host, false);
    cluster->get_fabric().set_partitioned(host->name, replacement.name, true);
  }
  cluster->start_node(replacement);
  ASSERT_TRUE(wait_until([&] { return is_registered(replacement); }));
  simulator->run_for(15s);

  EXPECT_EQ(run_operation(detach_volume()).get_code(), ErrorCode::kRefused);
  ASSERT_OK(run_operation(old_guest.write_blocks({0, 1}, 2)));
}

TEST_F(NodeIdentityTest, PlannedStopOfSupersededHostEnds) {
  cluster->set_paused(*owner, true);
  SimulatedNode& replacement = cluster->add_duplicate(*owner);
  cluster->start_node(replacement);
  ASSERT_TRUE(wait_until([&] { return is_registered(replacement); }));
  cluster->set_paused(*owner, false);
  const Future<> stop = cluster->stop_host(*owner, /*is_announced=*/true);

  EXPECT_TRUE(simulator->run_until([&] { return stop.is_ready(); }, 1s));
  EXPECT_EQ(read_block(*owner, 0), 1);
}

TEST_F(NodeIdentityTest, ManagerRefusesSupersededCallerAndCopy) {
  const proto::Fragment fragment = *read_record().fragments().rbegin();
  SimulatedNode& spare = find_spare_host();
  proto::Copy old_process;
  old_process.set_host(spare.name);
  old_process.set_incarnation(read_node(spare).incarnation());
  cluster->crash_node(spare, CrashMode::kProcessKill);
  cluster->start_node(spare);
  ASSERT_TRUE(
      wait_until([&] { return read_node(spare).incarnation() != old_process.incarnation(); }));

  SimulatedNetwork network(cluster->get_fabric(), cluster->get_operator_loop(),
                           {owner->name, "host"});
  RpcClient rpc_client(cluster->get_operator_loop(), network);
  ManagerClient client(cluster->get_operator_loop(), rpc_client, cluster->get_manager_endpoints());
  proto::UpdateLeaseRequest request;
  const auto send_request = [&] {
    return run_operation(client.call<proto::VolumeView>(request, kTimeout)).get_status();
  };
  request.set_volume_id(read_record().id());
  *request.mutable_caller() = fragment.owner();
  request.set_lease_epoch(read_record().lease().epoch());
  request.mutable_replace_copies()->set_expected_revision(read_record().revision());
  *request.mutable_replace_copies()->add_copies() = fragment.owner();
  *request.mutable_replace_copies()->add_copies() = old_process;
  EXPECT_THAT(send_request().get_message(), testing::HasSubstr("has restarted since"));

  request.mutable_acquire()->set_expected_epoch(read_record().epoch());
  request.mutable_caller()->set_incarnation(fragment.owner().incarnation() + 1);
  EXPECT_EQ(send_request().get_code(), ErrorCode::kFenced);
}

TEST_F(NodeIdentityTest, RestartWaitsForNoProbeAndNoLease) {
  cluster->crash_node(*owner, CrashMode::kProcessKill);
  const Duration start_time = simulator->get_elapsed_time();
  cluster->start_node(*owner);
  ASSERT_TRUE(wait_until([&] { return guests[owner->name] != nullptr; }));
  ASSERT_OK(write_block(*owner, 0, 2));
  EXPECT_LT((simulator->get_elapsed_time() - start_time) / 1ms, 200);
}

}  // namespace
}  // namespace twinblk
