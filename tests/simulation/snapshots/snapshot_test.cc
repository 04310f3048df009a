// Scripted schedules for B9 and B10.

#include "base/probe.h"
#include "manager/binding_request.h"
#include "manager/snapshots/snapshot_records.h"
#include "simulation/snapshots/snapshot_operator.h"
#include "support/cluster/restore_fixture.h"
#include "support/cluster/simulated_migration.h"
#include "support/cluster/volume_records.h"

// Runs a command of the SnapshotOperator.
#define ASSERT_STEP(call) ASSERT_OK(scenario->run_step(#call, snapshots->call))

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::HasSubstr;

constexpr ByteRange kFirstBlock{0, kBlockSize};
constexpr ByteRange kEightBlocks{0, 8 * kBlockSize};

// Busy volumes 0 and 1 are attached to host0 and host1, and have a backlog.
class SnapshotTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    options.cluster.destage_delay = 20s;
    options.volumes.assign(volume_count, {.size_bytes = 128 * kKiB, .max_think_time = 500ms});
    start_scenario();
    snapshots.emplace(*scenario);
  }

  void TearDown() override {
    ScenarioFixture::TearDown();
    if (!HasFatalFailure()) {
      ASSERT_STEP(check_volumes());
      ASSERT_STEP(verify_and_delete_all());
      ASSERT_OK(scenario->check_histories());
      ASSERT_OK(scenario->check_volumes());
    }
  }

  void set_think_time(Duration max_think_time) {
    for (const std::unique_ptr<VolumeWorkload>& workload : scenario->get_volumes()) {
      workload->get_options().max_think_time = max_think_time;
      workload->start_burst();
    }
  }

  // Returns how long the command took, while the guests wrote without a pause.
  Duration create_under_load(const std::vector<std::string>& names) {
    set_think_time(1ms);
    const Duration start_time = simulator->get_elapsed_time();
    const Status status = scenario->run_step("create", snapshots->create_snapshots(names));
    EXPECT_TRUE(status.is_ok()) << status.get_message();
    set_think_time(500ms);
    return simulator->get_elapsed_time() - start_time;
  }

  void set_backend_reachable(bool is_reachable) {
    for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      for (const SimulatedNode* storage : cluster->list_nodes(NodeType::kStorage)) {
        cluster->get_fabric().set_partitioned(host->name, storage->name, !is_reachable);
      }
    }
  }

  // From the managers, so it delays no write.
  void set_second_host_reachable(bool is_reachable) {
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->get_fabric().set_partitioned(manager->name, "host1", !is_reachable);
    }
  }

  template <typename Request>
  Request bind_request(Request request) {
    *request.mutable_binding() = *call_once(&Manager::bind_command, make_binding_request(request));
    return request;
  }

  template <typename Request, typename Response>
  Result<Response> call_once(SimulatedCluster::AdminMethod<Request, Response> method,
                             const Request& request, Duration timeout = 5s) {
    return simulator->run_until_ready(cluster->call_manager(method, request, timeout));
  }

  static api::CreateSnapshotsRequest make_request(const std::vector<std::string>& names) {
    api::CreateSnapshotsRequest request;
    request.mutable_names()->Add(names.begin(), names.end());
    return request;
  }

  std::size_t count_keys(std::string_view prefix) {
    return cluster->get_metadata_server().read_prefix(std::string(prefix)).entries.size();
  }

  // Block 0 of the volume "own" has one value in own@s1, and another in own@s2.
  void create_two_versions() {
    ASSERT_STEP(create_volume("own", 64 * kKiB));
    ASSERT_STEP(modify_volume("own", {kEightBlocks}, /*is_discard=*/false));
    ASSERT_STEP(create_snapshots({"own@s1"}));
    ASSERT_STEP(modify_volume("own", {kFirstBlock}, /*is_discard=*/false));
    ASSERT_STEP(create_snapshots({"own@s2"}));
  }

  void wait_for_collection() {
    ASSERT_OK(scenario->run_until("removals",
                                  [&] { return count_keys(kSnapshotRemovalKeyPrefix) == 0; }));
    simulator->run_for(10s);
  }

  std::size_t volume_count = 2;
  const std::vector<std::string> group{"volume0@s", "volume1@s"};
  std::optional<SnapshotOperator> snapshots;
};

// The backlog then delays no write and starts no destage, so no root has a new snapshot.
class LargeBudgetTest : public SnapshotTest {
 protected:
  LargeBudgetTest() {
    options.cluster.cache_size_bytes = 128 * kMiB;
    options.cluster.storage_size_bytes = kGiB;
  }
};

TEST_F(LargeBudgetTest, CreationWaitsForNoDestageAndDelaysNoWrite) {
  volume->get_options().write_fraction = 1;
  volume->get_options().unaligned_fraction = 0;
  simulator->run_for(100ms);
  set_backend_reachable(false);
  volume->reset_statistics();
  set_think_time(1ms);
  simulator->run_for(30ms);
  const Duration usual_latency = volume->get_statistics().writes.max_latency;
  volume->reset_statistics();
  EXPECT_LT(create_under_load({"volume0@s"}), 200ms);
  EXPECT_GT(volume->get_statistics().writes.success_count, 10);
  EXPECT_LT(volume->get_statistics().writes.max_latency, usual_latency + 2ms);
  volume->get_options().write_fraction = 0.5;
  EXPECT_GT(show_volume().dirty_bytes(), 0);
  set_backend_reachable(true);
}

TEST_F(SnapshotTest, DetachedVolumeWithABacklogNeedsNoHost) {
  // The log may be empty, and a seal then removes the fragment.
  do {
    cluster->set_units_reachable(*owner, true);
    ASSERT_TRUE(wait_for_volume([](const auto& shown) { return shown.dirty_bytes() > 0; }));
    cluster->set_units_reachable(*owner, false);
    simulator->run_for(200ms);  // For a destage that has written its units.
  } while (show_volume().dirty_bytes() == 0);
  Future<Status> detachment = volume->change_attachment("", 10s);
  ASSERT_OK(scenario->run_until("seal", [&] {
    const proto::VolumeRecord record = read_volume_records(*cluster).at(0);
    return !record.fragments().empty() && record.fragments(0).is_sealed();
  }));
  set_backend_reachable(false);
  cluster->set_units_reachable(*owner, true);
  ASSERT_OK(scenario->run_step("detach", std::move(detachment)));
  simulator->run_for(100ms);
  EXPECT_GT(show_volume().dirty_bytes(), 0);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  EXPECT_LT(create_under_load({"volume0@s"}), 200ms);
  set_backend_reachable(true);
}

TEST_F(LargeBudgetTest, SnapshotSurvivesTheLossOfTheOwner) {
  create_under_load(group);
  cluster->wipe_node(*owner);
  cluster->start_node(*owner);
  ASSERT_OK(scenario->wait_for_requests(*volume));
  ASSERT_STEP(verify_snapshots(group));
}

TEST_F(LargeBudgetTest, SnapshotSurvivesTheLossOfTheMirror) {
  create_under_load(group);
  cluster->wipe_node(*mirror);
  cluster->start_node(*mirror);
  ASSERT_STEP(verify_snapshots(group));
}

TEST_F(LargeBudgetTest, SnapshotSurvivesAMigration) {
  SimulatedMigration migration(*volume, "host2");
  ASSERT_OK(scenario->run_step("prepare", migration.prepare_destination(10s)));
  create_under_load({"volume0@s"});
  volume->set_writing("host0", false);
  volume->set_writing("host2", true);
  ASSERT_TRUE(
      wait_for_volume([](const auto& shown) { return shown.migration_phase() == "completed"; }));
  ASSERT_OK(scenario->run_step("settle", migration.settle_migration(10s)));
  EXPECT_EQ(volume->get_attached_host(), "host2");
}

TEST_F(SnapshotTest, VolumeReturnsFromADestinationThatTookASnapshot) {
  SimulatedMigration migration(*volume, "host2");
  ASSERT_OK(scenario->run_step("prepare", migration.prepare_destination(10s)));
  volume->set_writing("host0", false);
  simulator->run_for(100ms);
  volume->start_ring("host2");
  ASSERT_TRUE(
      wait_for_volume([](const auto& shown) { return shown.migration_phase() == "moved"; }));
  EXPECT_LT(create_under_load({"volume0@s"}), 200ms);
  ASSERT_STEP(verify_snapshots({"volume0@s"}));
  ASSERT_OK(scenario->run_step("abort", migration.settle_migration(10s)));
  EXPECT_EQ(volume->get_attached_host(), "host0");
}

TEST_F(SnapshotTest, GroupIsConsistentAlthoughOneHostIsAskedLate) {
  for (int index = 0; index < 5; ++index) {
    const std::vector<std::string> names{fmt::format("volume0@s{}", index),
                                         fmt::format("volume1@s{}", index)};
    set_think_time(1ms);
    Future<Status> creation = snapshots->create_snapshots(names);
    ASSERT_OK(
        scenario->run_until("attempt", [&] { return count_keys(kSnapshotRemovalKeyPrefix) > 0; }));
    set_second_host_reachable(false);
    // The longer delay outlasts the pause of host0.
    simulator->run_for(index % 2 == 0 ? 8ms : 30ms);
    set_second_host_reachable(true);
    ASSERT_OK(scenario->run_step("create", std::move(creation)));
    set_think_time(500ms);
    ASSERT_STEP(verify_snapshots(names));
  }
}

TEST_F(SnapshotTest, FailedAttemptsPauseWritesBrieflyAndLeaveNothing) {
  volume->get_options().unaligned_fraction = 0;
  set_think_time(5ms);
  const std::uint64_t expiry_count = get_probe_counter("host.snapshot_pause_expired");
  auto creation = cluster->call_manager(&Manager::create_snapshots, make_request(group), 3s);
  ASSERT_OK(
      scenario->run_until("attempt", [&] { return count_keys(kSnapshotRemovalKeyPrefix) > 0; }));
  set_second_host_reachable(false);
  volume->reset_statistics();
  simulator->run_for(50ms);
  set_think_time(500ms);
  EXPECT_GT(get_probe_counter("host.snapshot_pause_expired"), expiry_count);
  EXPECT_GT(volume->get_statistics().writes.max_latency, 5ms);
  EXPECT_LT(volume->get_statistics().writes.max_latency, 20ms);
  const Status status = simulator->run_until_ready(std::move(creation)).get_status();
  EXPECT_THAT(std::string(status.get_message()),
              HasSubstr("host1 has not taken snapshot volume1@s"));
  // The abandoned request reaches host1 only after the deletion of its snapshot has begun.
  simulator->run_for(2s);
  set_second_host_reachable(true);
}

TEST_F(SnapshotTest, AttemptOfADeadManagerIsDeletedAndNotReused) {
  set_think_time(1ms);
  const std::uint64_t pause_count = get_probe_counter("host.snapshot_cut");
  auto creation = cluster->call_manager(&Manager::create_snapshots, make_request(group), 3s);
  ASSERT_OK(scenario->run_until(
      "cut", [&] { return get_probe_counter("host.snapshot_cut") > pause_count; }));
  set_think_time(500ms);
  RestoreOperator nodes(*scenario);
  nodes.crash_nodes(NodeType::kManager);
  nodes.start_nodes(NodeType::kManager);
  ASSERT_STEP(verify_listing());
  EXPECT_EQ(count_keys(kSnapshotRemovalKeyPrefix), 2);
  simulator->run_for(3s);
  create_under_load(group);
  ASSERT_STEP(verify_snapshots(group));
}

TEST_F(LargeBudgetTest, CutThatANewHolderHasPassedIsNotUsed) {
  const std::uint64_t cut_count = get_probe_counter("host.snapshot_cut");
  const std::uint64_t change_count = get_probe_counter("manager.snapshot_lease_changed");
  // The hosts then use manager1, and the command uses manager0.
  cluster->set_paused(cluster->get_node("manager0"), true);
  simulator->run_for(3s);
  cluster->set_paused(cluster->get_node("manager0"), false);
  simulator->run_for(1s);
  cluster->set_paused(cluster->get_node("manager1"), true);
  Future<Status> creation = snapshots->create_snapshots({"volume0@s"});
  ASSERT_OK(scenario->run_until(
      "cut", [&] { return get_probe_counter("host.snapshot_cut") > cut_count; }));
  cluster->set_paused(cluster->get_node("manager0"), true);
  cluster->set_paused(cluster->get_node("manager1"), false);
  // If the idle backend client of host2 waited for manager0, the cut's call would time out.
  cluster->get_fabric().set_refusing_connections("manager0", true);
  cluster->get_fabric().reset_connections("host2", "manager0");
  volume->start_burst();
  simulator->run_for(20ms);
  ASSERT_OK(scenario->run_step("attach", volume->change_attachment("host2", 10s)));
  ASSERT_OK(scenario->run_step("destage", volume->destage_volume(10s)));
  cluster->get_fabric().set_refusing_connections("manager0", false);
  cluster->set_paused(cluster->get_node("manager0"), false);
  ASSERT_OK(scenario->run_step("create", std::move(creation)));
  EXPECT_GT(get_probe_counter("manager.snapshot_lease_changed"), change_count);
}

TEST_F(SnapshotTest, RepeatedCreationKeepsTheInstantAndRejectsAPartialGroup) {
  create_under_load(group);
  create_under_load({"volume0@other"});
  EXPECT_TRUE(call_once(&Manager::create_snapshots, make_request(group))->was_present());
  for (const char* name : {"volume1@other", "volume1@s"}) {
    const auto response =
        call_once(&Manager::create_snapshots, make_request({"volume0@other", name}));
    EXPECT_EQ(response.get_status().get_code(), ErrorCode::kAlreadyExists);
  }
  ASSERT_STEP(verify_snapshots(group));
}

TEST_F(SnapshotTest, LateCallsDoNotUndoLaterCommands) {
  const api::CreateSnapshotsRequest creation = bind_request(make_request({"volume0@s"}));
  ASSERT_OK(get_status(call_once(&Manager::create_snapshots, creation)));
  api::AttachSnapshotRequest attachment;
  attachment.set_name("volume0@s");
  attachment.set_host("host2");
  attachment = bind_request(attachment);
  ASSERT_OK(get_status(call_once(&Manager::attach_snapshot, attachment)));
  ASSERT_STEP(detach_snapshot("volume0@s", "host2"));
  EXPECT_EQ(call_once(&Manager::attach_snapshot, attachment).get_status().get_code(),
            ErrorCode::kFenced);

  api::DeleteSnapshotRequest deletion;
  deletion.set_name("volume0@s");
  deletion = bind_request(deletion);
  EXPECT_TRUE(call_once(&Manager::delete_snapshot, deletion)->was_present());
  EXPECT_EQ(call_once(&Manager::create_snapshots, creation).get_status().get_code(),
            ErrorCode::kFenced);
  ASSERT_STEP(verify_listing());
  ASSERT_STEP(create_snapshots({"volume0@s"}));
  ASSERT_OK(get_status(call_once(&Manager::delete_snapshot, deletion)));
  ASSERT_STEP(verify_listing());
}

TEST_F(SnapshotTest, RecordOfAnIdleVolumeListsFewPendingSnapshots) {
  ASSERT_STEP(create_volume("own", 64 * kKiB));
  for (int index = 0; index < 100; ++index) {
    ASSERT_STEP(create_snapshots({fmt::format("own@s{}", index)}));
  }
  simulator->run_for(3s);
  EXPECT_LT(read_volume_records(*cluster).back().pending_snapshots_size(), 32);
}

TEST_F(SnapshotTest, ExportOutlastsTheDeletionOfItsSnapshotAndVolumeAndARestart) {
  ASSERT_NO_FATAL_FAILURE(create_two_versions());
  const Buffer expected = snapshots->get_snapshots().at("own@s2").contents;
  const auto path = simulator->run_until_ready(snapshots->attach_snapshot("own@s2", "host3"));
  ASSERT_OK(get_status(path));
  ASSERT_STEP(modify_volume("own", {kEightBlocks}, /*is_discard=*/true));
  ASSERT_STEP(delete_snapshot("own@s2"));
  ASSERT_STEP(delete_volume("own"));
  ASSERT_NO_FATAL_FAILURE(wait_for_collection());
  cluster->crash_node(cluster->get_node("host3"), CrashMode::kProcessKill);
  cluster->start_node(cluster->get_node("host3"));
  const Result<Buffer> contents = simulator->run_until_ready(snapshots->read_export(*path));
  ASSERT_OK(get_status(contents));
  EXPECT_TRUE(std::ranges::equal(contents->get_bytes(), expected.get_bytes()));
  ASSERT_STEP(detach_snapshot("own@s2", "host3"));
  EXPECT_FALSE(cluster->get_sockets().start_client(*path, {}));
}

TEST_F(SnapshotTest, DiffAcrossARevertHasExactlyTheRevertedBlock) {
  ASSERT_NO_FATAL_FAILURE(create_two_versions());
  ASSERT_STEP(revert_volume("own@s1"));
  ASSERT_STEP(create_snapshots({"own@s3"}));
  ASSERT_STEP(verify_diff("own@s3", "own@s2"));
  api::DiffSnapshotRequest request;
  request.set_name("own@s3");
  request.set_since("s2");
  Result<api::DiffSnapshotResponse> diff = call_once(&Manager::diff_snapshot, request);
  EXPECT_NE(diff->snapshot_id(), diff->since_id());
  diff->clear_snapshot_id();
  diff->clear_since_id();
  EXPECT_EQ(diff->ShortDebugString(), "extents { size_bytes: 4096 }");
  request.set_since("s1");
  EXPECT_EQ(call_once(&Manager::diff_snapshot, request)->extents_size(), 0);
}

TEST_F(SnapshotTest, RevertsGoBothWaysAndOutlastTheirTarget) {
  ASSERT_NO_FATAL_FAILURE(create_two_versions());
  ASSERT_STEP(revert_volume("own@s1"));
  ASSERT_STEP(revert_volume("own@s2"));
  ASSERT_STEP(verify_volume("own"));
  ASSERT_STEP(revert_volume("own@s1"));
  ASSERT_STEP(delete_snapshot("own@s1"));
  ASSERT_NO_FATAL_FAILURE(wait_for_collection());
  ASSERT_STEP(verify_volume("own"));
}

TEST_F(SnapshotTest, FlatteningKeepsTheParentsBlocksForSnapshotsAndTheirClones) {
  ASSERT_NO_FATAL_FAILURE(create_two_versions());
  ASSERT_STEP(create_clone("child", "own@s2"));
  ASSERT_STEP(create_snapshots({"child@s"}));
  ASSERT_STEP(modify_volume("child", {kFirstBlock}, /*is_discard=*/false));
  ASSERT_STEP(create_clone("grandchild", "child@s"));
  ASSERT_STEP(create_snapshots({"grandchild@s"}));
  // This reader has loaded the root of "child" from before the flattening.
  const auto path = simulator->run_until_ready(snapshots->attach_snapshot("grandchild@s", "host3"));
  const Buffer expected = *simulator->run_until_ready(snapshots->read_export(*path));
  ASSERT_STEP(flatten_volume("child"));
  ASSERT_STEP(delete_volume("own"));
  ASSERT_NO_FATAL_FAILURE(wait_for_collection());
  const Result<Buffer> contents = simulator->run_until_ready(snapshots->read_export(*path));
  ASSERT_OK(get_status(contents));
  EXPECT_TRUE(std::ranges::equal(contents->get_bytes(), expected.get_bytes()));
  ASSERT_STEP(detach_snapshot("grandchild@s", "host3"));
}

class SnapshotRestoreTest : public SnapshotTest {
 protected:
  // The backup has a snapshot that is deleted, and lacks one that no root has yet.
  void SetUp() override {
    SnapshotTest::SetUp();
    restorer.emplace(*scenario);
    ASSERT_STEP(create_snapshots({"volume0@deleted"}));
    restorer->take_backups();
    ASSERT_STEP(delete_snapshot("volume0@deleted"));
    simulator->run_for(2s);
    create_under_load(group);
  }

  std::optional<RestoreOperator> restorer;
};

TEST_F(SnapshotRestoreTest, OldBackupNeitherLosesNorRevivesASnapshot) {
  restorer->replace_etcd(restorer->etcd_snapshot, kAllTypes);
  simulator->run_for(5s);
  ASSERT_THAT(restorer->restore_backup()->refused_volumes(), testing::IsEmpty());
  ASSERT_STEP(verify_listing());
  ASSERT_STEP(verify_snapshots(group));
}

// The fixture then requires that no root keeps a snapshot that has no record.
TEST_F(SnapshotRestoreTest, UnconfirmedSnapshotsThatARestoreLosesLeaveTheRoots) {
  const auto set_replicas_reachable = [&](bool is_reachable) {
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      for (const SimulatedNode* storage : cluster->list_nodes(NodeType::kStorage)) {
        cluster->get_fabric().set_partitioned(manager->name, storage->name, !is_reachable);
      }
    }
  };
  VolumeWorkload& detached = *scenario->get_volumes()[1];
  ASSERT_OK(scenario->run_step("detach", detached.change_attachment("", 10s)));
  simulator->run_for(2s);
  const std::array requests{bind_request(make_request({"volume0@unconfirmed"})),
                            bind_request(make_request({"volume1@unconfirmed"}))};
  set_replicas_reachable(false);
  for (const api::CreateSnapshotsRequest& request : requests) {
    ASSERT_FALSE(call_once(&Manager::create_snapshots, request, 500ms).is_ok());
  }
  restorer->replace_etcd(make_empty_etcd(), {NodeType::kManager});
  set_replicas_reachable(true);
  ASSERT_THAT(restorer->restore_backup()->refused_volumes(), testing::IsEmpty());
  ASSERT_OK(scenario->run_step("attach", detached.change_attachment("host1", 10s)));
}

TEST_F(SnapshotRestoreTest, LiftedRefusalNeitherLosesNorRevivesASnapshot) {
  std::map<std::string, std::string> absent_journals;
  const auto exchange_journals = [&] {
    restorer->crash_nodes(NodeType::kStorage);
    for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      std::swap(node->journals[0], absent_journals[node->name]);
    }
  };
  exchange_journals();
  restorer->replace_etcd(make_empty_etcd(), {NodeType::kStorage});
  // The refusals end the exports.
  for (const std::unique_ptr<VolumeWorkload>& workload : scenario->get_volumes()) {
    ASSERT_FALSE(simulator->run_until_ready(workload->change_attachment("", 1s)).is_ok());
  }
  ASSERT_EQ(restorer->restore_backup()->refused_volumes_size(), 2);
  api::DeleteSnapshotRequest deletion;
  deletion.set_name("volume0@s");
  EXPECT_EQ(restorer->call_manager(&Manager::delete_snapshot, deletion).get_status().get_code(),
            ErrorCode::kRefused);
  simulator->run_for(5s);
  exchange_journals();
  restorer->start_nodes(NodeType::kStorage);
  simulator->run_for(5s);
  ASSERT_THAT(restorer->restore_backup()->refused_volumes(), testing::IsEmpty());
  ASSERT_STEP(verify_listing());
  ASSERT_STEP(verify_snapshots(group));
}

class LargestGroupTest : public SnapshotTest {
 protected:
  LargestGroupTest() { volume_count = 32; }
};

TEST_F(LargestGroupTest, NoWriteWaitsOverTwentyMilliseconds) {
  std::vector<std::string> names;
  for (const std::unique_ptr<VolumeWorkload>& workload : scenario->get_volumes()) {
    names.push_back(workload->get_name() + "@s");
    workload->reset_statistics();
  }
  EXPECT_LT(create_under_load(names), 200ms);
  for (const std::unique_ptr<VolumeWorkload>& workload : scenario->get_volumes()) {
    EXPECT_LT(workload->get_statistics().writes.max_latency, 20ms);
    workload->set_enabled(false);
  }
  ASSERT_STEP(verify_snapshots(names));
  names.emplace_back("volume32@s");
  EXPECT_EQ(call_once(&Manager::create_snapshots, make_request(names)).get_status().get_code(),
            ErrorCode::kInvalidArgument);
}

// These prove that the checks can fail.
class SnapshotCheckerTest : public SnapshotTest {
 protected:
  void TearDown() override {}

  std::string get_error(Future<Status> step) {
    return std::string(scenario->run_step("check", std::move(step)).get_message());
  }
};

TEST_F(SnapshotCheckerTest, RejectsAGroupOfTwoInstants) {
  create_under_load({group[0]});
  create_under_load({group[1]});
  ASSERT_STEP(verify_snapshots(group));
  EXPECT_THAT(std::string(scenario->check_histories().get_message()), HasSubstr("no exact cut"));
}

TEST_F(SnapshotCheckerTest, RejectsOtherContentsAnIncompleteDiffAndALeakedSnapshot) {
  ASSERT_NO_FATAL_FAILURE(create_two_versions());
  snapshots->get_snapshots().at("own@s1").contents = Buffer::allocate_zeroed(64 * kKiB);
  EXPECT_THAT(get_error(snapshots->verify_snapshots({"own@s1"})), HasSubstr("differs"));
  EXPECT_THAT(get_error(snapshots->verify_diff("own@s2", "own@s1")), HasSubstr("differs"));
  SimulatedMetadataServer& etcd = cluster->get_metadata_server();
  for (const KeyValue& entry : etcd.read_prefix("snapshot").entries) {
    ASSERT_OK(get_status(etcd.commit({.mutations = {{entry.key, std::nullopt}}})));
  }
  EXPECT_THAT(get_error(snapshots->verify_listing()), HasSubstr("the model has 2"));
  EXPECT_THAT(get_error(snapshots->check_volumes()), HasSubstr("snapshot_count: 2"));
}

}  // namespace
}  // namespace twinblk
