// What a restart copies, by the counters that the operator sees.

#include "manager/placement/table_store.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

constexpr Duration kDowntime = 5s;

// With a parameter of false the host crashes, which shows that the counter can rise.
class RemirrorAfterStopTest : public ScriptedFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::uint64_t kDirtyBlockCount = 128;

  // No host can destage, so the backlog outlasts the restart.
  void SetUp() override {
    start_cluster();
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, kDirtyBlockCount}, 1)));
    set_backend_reachable_from_hosts(false);
  }

  void stop_host(SimulatedNode& node) {
    if (GetParam()) {
      simulator->run_until_ready(cluster->stop_host(node, /*is_announced=*/true));
    } else {
      cluster->crash_node(node, CrashMode::kProcessKill);
    }
  }

  std::uint64_t get_remirrored_bytes() {
    admin::v1::ShowVolumeRequest request;
    request.set_name(kVolumeName);
    const auto volume = run_operation(cluster->call_manager(&Manager::show_volume, request, 10s));
    EXPECT_TRUE(volume->has_statistics());
    return volume->remirrored_bytes();
  }

  void expect_remirror_only_after_crash(SimulatedNode& node) {
    stop_host(node);
    simulator->run_for(kDowntime);
    const std::uint64_t expected_bytes = GetParam() ? 0 : kDirtyBlockCount * kBlockSize;
    EXPECT_EQ(get_remirrored_bytes(), expected_bytes);
    cluster->start_node(node);
    simulator->run_for(30s);
    EXPECT_LE(get_remirrored_bytes(), expected_bytes);
    // A new lease needs the root, but the block still comes from the log.
    set_units_reachable_from_hosts(false);
    set_backend_reachable_from_hosts(true);
    EXPECT_EQ(read_block(*owner, 0), 1);
  }
};

TEST_P(RemirrorAfterStopTest, MirrorIsCopiedAgainOnlyAfterCrash) {
  expect_remirror_only_after_crash(*mirror);
}

TEST_P(RemirrorAfterStopTest, OwnerIsCopiedAgainOnlyAfterCrash) {
  expect_remirror_only_after_crash(*owner);
}

TEST_P(RemirrorAfterStopTest, HostThatDoesNotReturnIsReplaced) {
  stop_host(*mirror);
  simulator->run_for(20s);
  EXPECT_EQ(get_remirrored_bytes(), kDirtyBlockCount * kBlockSize);
}

INSTANTIATE_TEST_SUITE_P(IsPlanned, RemirrorAfterStopTest, testing::Bool());

using RollingRestartTest = ScenarioFixture;

TEST_F(RollingRestartTest, GuestSeesNoErrorAndOnlyChangedBlocksAreCopied) {
  options.volumes = {{.size_bytes = 8 * kMiB}};
  start_scenario();
  simulator->run_for(60s);
  volume->get_options().max_think_time = 500ms;
  volume->reset_statistics();
  for (const NodeType type : {NodeType::kManager, NodeType::kStorage, NodeType::kHost}) {
    for (SimulatedNode* node : cluster->list_nodes(type)) {
      if (type == NodeType::kHost) {
        simulator->run_until_ready(cluster->stop_host(*node, /*is_announced=*/true));
      } else {
        cluster->crash_node(*node, CrashMode::kProcessKill);
      }
      simulator->run_for(kDowntime);
      cluster->start_node(*node);
      ASSERT_OK(simulator->run_until_ready(cluster->wait_for_health("ok", 30s)));
      EXPECT_EQ(show_volume().remirrored_bytes(), 0U) << node->name;
    }
  }
  const auto status = simulator->run_until_ready(cluster->get_status());
  std::uint64_t copied_bytes = 0;
  for (const admin::v1::Node& node : status->nodes()) {
    EXPECT_LE(node.copied_bytes(), node.allocated_bytes() / 4) << node.name();
    copied_bytes += node.copied_bytes();
  }
  EXPECT_GT(copied_bytes, 0U);
  expect_latencies_below(2s, 2s);
}

class StorageStopTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    ScenarioFixture::SetUp();
    options.cluster.storage_count = 16;
    options.cluster.storage_rack_count = 16;
    start_scenario();
    simulator->run_for(5s);
    volume->get_options().max_think_time = 500ms;
    volume->reset_statistics();
  }

  void stop_storage_node(const std::string& name, bool is_announced) {
    simulator->run_until_ready(cluster->stop_host(cluster->get_node(name), is_announced));
  }

  // A group that lacks two of its three replicas waits for one of them, and rebuilds neither.
  std::string find_node_without_replicas_of_first_node() {
    const auto read_entries = [this](std::string_view prefix) {
      return cluster->get_metadata_server().read_prefix(std::string(prefix)).entries;
    };
    std::map<std::uint64_t, std::string> node_names;
    std::set<std::string> candidates;
    for (const KeyValue& entry : read_entries(stripe::kDriveKeyPrefix)) {
      proto::Drive drive;
      CHECK(drive.ParseFromString(*entry.value));
      candidates.insert(node_names[drive.id()] = drive.node_name());
    }
    for (const KeyValue& entry : read_entries(stripe::kGroupKeyPrefix)) {
      proto::StripeGroup group;
      CHECK(group.ParseFromString(*entry.value));
      std::set<std::string> names;
      for (const proto::GroupMember& member : group.members()) {
        names.insert(node_names.at(member.drive_id()));
      }
      if (group.data_count() == 1 && names.contains("storage0")) {
        std::erase_if(candidates, [&](const std::string& name) { return names.contains(name); });
      }
    }
    CHECK(!candidates.empty(), "every node shares a replicated group with storage0");
    return *candidates.begin();
  }

  std::size_t count_groups_on_first_node() {
    admin::v1::ListDrivesRequest request;
    request.set_node_name("storage0");
    const auto drives =
        simulator->run_until_ready(cluster->call_manager(&Manager::list_drives, request, 10s));
    return drives->drives().empty() ? 0 : drives->drives(0).group_count();
  }
};

TEST_F(StorageStopTest, RebootStartsNoRebuildAndStallsNoGuestForASecond) {
  const std::size_t group_count = count_groups_on_first_node();
  stop_storage_node("storage0", /*is_announced=*/true);
  simulator->run_for(60s);
  EXPECT_EQ(count_groups_on_first_node(), group_count);
  cluster->start_node(cluster->get_node("storage0"));
  ASSERT_OK(simulator->run_until_ready(cluster->wait_for_health("ok", 30s)));
  EXPECT_EQ(count_groups_on_first_node(), group_count);
  expect_latencies_below(1s, 1s);
}

TEST_F(StorageStopTest, UnannouncedStopStartsARebuild) {
  stop_storage_node("storage0", /*is_announced=*/false);
  simulator->run_for(40s);
  EXPECT_EQ(count_groups_on_first_node(), 0U);
}

TEST_F(StorageStopTest, SecondAbsentNodeEndsTheDeferral) {
  const std::string second_name = find_node_without_replicas_of_first_node();
  stop_storage_node("storage0", /*is_announced=*/true);
  simulator->run_for(5s);
  stop_storage_node(second_name, /*is_announced=*/false);
  simulator->run_for(40s);
  EXPECT_EQ(count_groups_on_first_node(), 0U);
}

}  // namespace
}  // namespace twinblk
