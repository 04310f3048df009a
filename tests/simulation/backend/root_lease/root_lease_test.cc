// Commits to the root of a volume that has no working lease holder.

#include "manager/volumes/root_leases.h"
#include "simulation/backend/root_lease/root_lease_fixture.h"

namespace twinblk {
namespace {

class RootLeaseTest : public RootLeaseFixture {
 protected:
  // Only the snapshot needs the first MiB that was written.
  void start_with_detached_snapshot() {
    start_cluster();
    create_snapshot("source@old");
    write_blocks("source", {0, 256}, 2);
    detach_and_release("source");
  }
};

TEST_F(RootLeaseTest, DetachedVolumeIsCollectedOnceAfterTheDeletionOfItsSnapshot) {
  start_with_detached_snapshot();
  EXPECT_GT(check_volume("source").stored_bytes(), 2 * kMiB);
  const proto::VolumeRecord before = read_record("source");
  const std::uint64_t grant_count = get_probe_counter("manager.root_lease_granted");
  apply_command(&Manager::delete_snapshot, "source@old");
  simulator.run_for(20s);

  EXPECT_EQ(get_probe_counter("manager.root_lease_granted"), grant_count + 1);
  const admin::v1::VolumeCheck check = check_volume("source");
  EXPECT_LT(check.stored_bytes(), 1200 * kKiB);
  const proto::VolumeRecord after = read_record("source");
  EXPECT_EQ(after.lease().host(), "");
  EXPECT_EQ(after.root_commit_number(), check.commit_number()) << "B5: the anchor is in etcd";
  EXPECT_EQ(after.last_fragment_epoch(), before.last_fragment_epoch());
  EXPECT_EQ(check.destaged_sequence(), before.trim_sequence());
}

TEST_F(RootLeaseTest, CollectionSurvivesTheLossOfItsHostAndOfEveryManager) {
  start_with_detached_snapshot();
  apply_command(&Manager::delete_snapshot, "source@old");
  ASSERT_TRUE(wait_until([&] { return !read_record("source").lease().host().empty(); }, 1ms));
  cluster->crash_node(find_holder("source"), CrashMode::kPowerLoss);
  restart_managers();
  wait_for_release("source");
  EXPECT_LT(check_volume("source").stored_bytes(), 1200 * kKiB);
}

TEST_F(RootLeaseTest, HolderThatCannotReachTheStorageNodesIsReplaced) {
  start_with_detached_snapshot();
  create_image("first");
  for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->get_fabric().set_partitioned(find_holder("source").name, node->name, true);
  }
  const auto image = run_command(&Manager::create_image, make_image_request("second", "source"));
  EXPECT_EQ(image.get_status().get_message(), "ok");
}

TEST_F(RootLeaseTest, AttachDoesNotWaitForAPausedHolderAndFencesIt) {
  start_with_detached_snapshot();
  create_image("image");
  SimulatedNode& holder = find_holder("source");
  cluster->set_paused(holder, true);
  const Duration start_time = simulator.get_elapsed_time();
  attach_volume("source", find_running_host());
  EXPECT_LT(simulator.get_elapsed_time() - start_time, 1s);

  write_blocks("source", {0, 8}, 3);
  apply_command(&Manager::destage_volume, "source");
  const std::uint64_t lease_epoch = read_record("source").lease().epoch();
  cluster->set_paused(holder, false);
  simulator.run_for(10s);
  EXPECT_EQ(read_record("source").lease().epoch(), lease_epoch);
  EXPECT_EQ(read_blocks("source", {0, 8}), 3);
  check_volume("source");
}

// Records are on two unreachable hosts. If a root lease took the next sequence or reverted, one of
// them would be skipped when they return, or they would be destaged over the revert.
TEST_F(RootLeaseTest, SequencesStayUnchangedUntilTheLogReturns) {
  start_cluster();
  create_snapshot("source@old");
  create_snapshot("source@unused");
  apply_command(&Manager::destage_volume, "source");
  const std::uint64_t destaged_sequence = check_volume("source").destaged_sequence();
  for (std::uint64_t block = 0; block < 20; ++block) {
    write_blocks("source", {block, 1}, 2);
  }
  const std::vector<SimulatedNode*> hosts = lose_both_copies("source");

  attach_new_clone("clone", "source@old", find_running_host());
  apply_command(&Manager::delete_snapshot, "source@unused");
  EXPECT_EQ(read_blocks("clone", {0, 64}), 1);
  std::ignore =
      run_command(&Manager::detach_volume, make_request<admin::v1::DetachVolumeRequest>("source"));
  EXPECT_EQ(revert_volume("source", "old").get_code(), ErrorCode::kRefused);
  EXPECT_EQ(check_volume("source").destaged_sequence(), destaged_sequence);
  EXPECT_TRUE(SimulatedCluster::is_running(find_holder("source")));

  for (SimulatedNode* host : hosts) {
    cluster->start_node(*host);
  }
  const Duration start_time = simulator.get_elapsed_time();
  ASSERT_TRUE(wait_until([&] { return read_record("source").fragments().empty(); }));
  EXPECT_LT(simulator.get_elapsed_time() - start_time, 8s);
  attach_volume("source", "host0");
  EXPECT_EQ(read_blocks("source", {0, 20}), 2);
  EXPECT_EQ(read_blocks("clone", {0, 64}), 1);
}

TEST_F(RootLeaseTest, WorkingHolderThatOneManagerCannotReachKeepsItsLease) {
  start_cluster();
  create_image("image");
  const proto::VolumeRecord record = read_record("source");
  for (const proto::Copy& copy : record.fragments().rbegin()->copies()) {
    cluster->get_fabric().set_link_blocked("manager0", copy.host(), true);
  }
  const auto call = cluster->get_manager(cluster->get_node("manager0"))
                        .create_volume(make_clone_request("clone", "image"), 30s);
  simulator.run_for(31s);
  EXPECT_EQ(read_record("source").lease().epoch(), record.lease().epoch());
}

TEST_F(RootLeaseTest, ConcurrentClonesShareOneLeaseAndFewCommits) {
  constexpr std::size_t kCloneCount = 40;
  start_with_detached_snapshot();
  const std::uint64_t commit_count = get_probe_counter("host.root_changes_committed");
  const std::uint64_t grant_count = get_probe_counter("manager.root_lease_granted");
  std::vector<Future<Result<admin::v1::Volume>>> calls;
  calls.reserve(kCloneCount);
  for (std::size_t index = 0; index < kCloneCount; ++index) {
    calls.push_back(cluster->call_manager_with_retries(
        &Manager::create_volume, make_clone_request(fmt::format("clone{}", index), "source@old"),
        kTimeout));
  }
  for (auto& call : calls) {
    ASSERT_OK(get_status(simulator.run_until_ready(std::move(call))));
  }
  EXPECT_EQ(get_probe_counter("manager.root_lease_granted"), grant_count + 1);
  EXPECT_LT(get_probe_counter("host.root_changes_committed"), commit_count + kCloneCount * 3 / 4);
}

TEST_F(RootLeaseTest, CopiesAreSpreadOverTheHostsWithBoundedConcurrency) {
  start_cluster({0, 16});
  create_image("image");
  std::vector<Future<Result<admin::v1::Volume>>> calls;
  for (int index = 0; index < 24; ++index) {
    const std::string name = fmt::format("clone{}", index);
    ASSERT_OK(get_status(run_command(&Manager::create_volume, make_clone_request(name, "image"))));
    calls.push_back(cluster->call_manager_with_retries(
        &Manager::flatten_volume, make_request<admin::v1::FlattenVolumeRequest>(name), kTimeout));
  }
  std::map<std::string, std::size_t> max_lease_counts;
  ASSERT_TRUE(wait_until([&] {
    std::map<std::string, std::size_t> lease_counts;
    for (const proto::VolumeRecord& record : read_volume_records(*cluster)) {
      if (const std::string& host = record.lease().host(); host != record.attachment().host()) {
        max_lease_counts[host] = std::max(max_lease_counts[host], ++lease_counts[host]);
      }
    }
    return std::ranges::all_of(
        calls, [](auto& call) { return call.is_ready() && call.get_value().is_ok(); });
  }));
  EXPECT_EQ(max_lease_counts.size(), options.host_count);
  EXPECT_THAT(max_lease_counts,
              testing::Each(testing::Pair(testing::_, testing::Le(kMaxLeaseCountForFlattening))));
}

TEST_F(RootLeaseTest, B10HiddenVolumeStoresOnlyWhatItsCloneNeedsAndFreesItsName) {
  start_cluster();
  create_snapshot("source@used");
  attach_new_clone("clone", "source@used");
  write_blocks("source", {0, 256}, 2);
  create_snapshot("source@unused");
  write_blocks("source", {0, 256}, 3);
  delete_volume("source");
  wait_for_release("source");

  EXPECT_TRUE(is_hidden(read_record("source")));
  EXPECT_TRUE(wait_until([&] { return get_allocated_bytes() < 4 * kMiB; }, 1s));
  EXPECT_EQ(simulator.run_until_ready(cluster->get_status())->volume_count(), 1);
  EXPECT_EQ(try_attach_volume("source", "host0").get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(read_blocks("clone", {0, 256}), 1);

  create_snapshot("clone@middle");
  attach_new_clone("source", "clone@middle", "host2");
  delete_volume("clone");
  simulator.run_for(10s);
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
  delete_volume("source");
  expect_nothing_leaked();
}

TEST_F(RootLeaseTest, B10HiddenVolumeWithADestroyedRootIsFreedWithItsLastUser) {
  start_cluster();
  create_image("image");
  attach_new_clone("clone", "image");
  detach_and_release("clone");
  delete_volume("source");
  admin::v1::AbandonStorageRequest request;
  request.set_accept_data_loss(true);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    request.add_node_names(node->name);
    cluster->wipe_node(*node);
    cluster->start_node(*node);
  }
  simulator.run_for(5s);
  ASSERT_OK(get_status(run_command(&Manager::abandon_storage, request)));

  delete_volume("clone");
  simulator.run_for(30s);
  EXPECT_TRUE(is_hidden(read_record("source")));
  apply_command(&Manager::delete_image, "image");
  expect_nothing_leaked();
}

TEST_F(RootLeaseTest, B10DeletionOfAChainResumesAfterCrashesAtEveryStep) {
  start_cluster();
  create_snapshot("source@first");
  attach_new_clone("middle", "source@first");
  create_snapshot("middle@second");
  attach_new_clone("leaf", "middle@second");
  for (const char* name : {"source", "middle", "leaf"}) {
    delete_volume(name);
  }
  // Each crash follows the next change of a record.
  const auto encode_state = [this] {
    std::string state;
    for (const proto::VolumeRecord& record : read_volume_records(*cluster)) {
      state += fmt::format("{} {} {},", record.id(), static_cast<int>(record.deletion_phase()),
                           record.needs_root_lease());
    }
    return state;
  };
  for (std::string state = encode_state(); !state.empty(); state = encode_state()) {
    ASSERT_TRUE(wait_until([&] { return encode_state() != state; }, 2ms)) << state;
    for (SimulatedNode* node : cluster->list_nodes()) {
      if (node->type != NodeType::kStorage) {
        cluster->crash_node(*node, CrashMode::kProcessKill);
        cluster->start_node(*node);
      }
    }
  }
  expect_nothing_leaked();
}

}  // namespace
}  // namespace twinblk
