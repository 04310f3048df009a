// I22: a rollback across a branch with two terms that only the hosts know.

#include "manager/store/records.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/replica/metadata_replica.h"
#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

class HostBranchRestoreTest : public RestoreTest {
 protected:
  // volume1 is detached in the copy of etcd. The hosts are paused afterwards.
  void roll_back_after(absl::FunctionRef<void()> run_commands, int restart_count = 1) {
    stop_replica_nodes();
    add_revisions(50);
    restart_managers(restart_count);
    run_commands();
    roll_back_etcd();
  }

  void stop_replica_nodes() {
    ASSERT_OK(change_attachment(1, ""));
    get_volumes()[0]->set_enabled(false);
    get_volumes()[1]->set_enabled(false);
    simulator.run_for(3s);
    for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
      cluster.crash_node(*node, CrashMode::kProcessKill);
    }
    take_backups();
  }

  void restart_managers(int count) {
    for (; count > 0; --count) {
      crash_nodes(NodeType::kManager);
      start_nodes(NodeType::kManager);
      simulator.run_for(100ms);
    }
    simulator.run_for(3s);
  }

  void roll_back_etcd() {
    simulator.run_for(2s);
    set_hosts_paused(true);
    replace_etcd(etcd_snapshot, {NodeType::kManager, NodeType::kStorage});
    simulator.run_for(3s);
  }

  void add_revisions(int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_OK(get_status(cluster.get_metadata_server().commit({.mutations = {{"filler", "1"}}})));
    }
  }

  void set_hosts_paused(bool is_paused) {
    for (SimulatedNode* node : cluster.list_nodes(NodeType::kHost)) {
      cluster.set_paused(*node, is_paused);
    }
  }

  void resume_and_restore() {
    set_hosts_paused(false);
    ASSERT_OK(get_status(restore_backup()));
  }

  bool has_journaled_update(const std::string& host, std::uint64_t paid_iops) {
    for (std::string_view contents : cluster.get_node(host).journals) {
      for (proto::JournalUpdate update; take_file_frame(contents, update).is_ok();) {
        for (const proto::MetadataEntry& entry : update.recent_entries()) {
          proto::VolumeRecord record;
          if (record.ParseFromString(entry.value()) &&
              entry.key() == make_volume_key(record.id()) && record.paid_iops() == paid_iops) {
            return true;
          }
        }
      }
    }
    return false;
  }

  bool is_update_undone(int later_revision_count, int restart_count = 1) {
    roll_back_after([this] { update_without_replicas(0, 1234); }, restart_count);
    EXPECT_TRUE(has_journaled_update("host0", 1234)) << "no branch conflicts with paid_iops=4321";
    EXPECT_TRUE(change_paid_iops(0, 4321).is_ok());
    add_revisions(later_revision_count);
    simulator.run_for(2s);  // The replica nodes fetch them.
    resume_and_restore();
    return show_volume("volume0")->state() != "refused" &&
           show_volume("volume0")->paid_iops() != 4321;
  }
};

TEST_F(HostBranchRestoreTest, DeletedVolumeStaysDeleted) {
  roll_back_after([this] { attach_without_replicas(1, "host1"); });
  ASSERT_OK(delete_volume("volume1"));
  resume_and_restore();
  EXPECT_EQ(show_volume("volume1").get_status().get_code(), ErrorCode::kNotFound);
}

TEST_F(HostBranchRestoreTest, VolumeWhoseIdBothBranchesAllocatedIsRefused) {
  roll_back_after([this] {
    create_unconfirmed_volume("first");
    std::map<SimulatedDevice*, SimulatedDevice::Snapshot> drives;
    for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
      for (const std::unique_ptr<SimulatedDevice>& device : node->devices) {
        drives[device.get()] = device->take_snapshot();
      }
    }
    VolumeWorkload first(cluster, "first", {});
    run_with_temporary_replicas(
        [&] { ASSERT_OK(run_step("attach", first.change_attachment("host1", kProgressTimeout))); });
    // Its root would show the rollback before the id is allocated again.
    for (auto& [device, contents] : drives) {
      device->restore_snapshot(std::move(contents));
    }
  });
  create_spare_volume("second");
  resume_and_restore();
  EXPECT_EQ(show_volume("second")->state(), "refused");
}

TEST_F(HostBranchRestoreTest, UpdateOnTheLongerBranchIsNotUndone) {
  EXPECT_FALSE(is_update_undone(100));
}

TEST_F(HostBranchRestoreTest, UpdateOnTheShorterBranchIsNotUndone) {
  EXPECT_FALSE(is_update_undone(0));
}

TEST_F(HostBranchRestoreTest, UpdateIsNotUndoneByABranchWithMoreTermsThanAJournalKeeps) {
  EXPECT_FALSE(is_update_undone(0, 130));
}

TEST_F(HostBranchRestoreTest, UpdatesOfDifferentVolumesOnBothBranchesRemain) {
  stop_replica_nodes();
  update_without_replicas(0, 1234);
  add_revisions(50);
  restart_managers(1);
  roll_back_etcd();
  ASSERT_OK(change_paid_iops(1, 4321));
  resume_and_restore();
  EXPECT_EQ(show_volume("volume0")->paid_iops(), 1234);
  EXPECT_EQ(show_volume("volume1")->paid_iops(), 4321);
  EXPECT_NE(show_volume("volume0")->state(), "refused");
}

TEST_F(HostBranchRestoreTest, AttachmentRemainsIfTheOtherBranchHasNoCommand) {
  roll_back_after([this] { attach_without_replicas(1, "host2"); });
  resume_and_restore();
  EXPECT_EQ(show_volume("volume1")->attached_host(), "host2");
}

TEST_F(HostBranchRestoreTest, VolumeThatHostsAttachedOnTwoBranchesAfterTheReplicasIsRefused) {
  ASSERT_OK(change_attachment(0, ""));
  stop_replica_nodes();
  for (const auto& names : {std::pair("host0", "host1"), std::pair("host2", "host3")}) {
    set_hosts_paused(true);
    replace_etcd(etcd_snapshot, {NodeType::kManager});
    cluster.set_paused(cluster.get_node(names.first), false);
    cluster.set_paused(cluster.get_node(names.second), false);
    admin::v1::AttachVolumeRequest request;
    request.set_name("volume1");
    request.set_host(names.first);
    run_with_temporary_replicas(
        [&] { ASSERT_OK(get_status(call_manager(&Manager::attach_volume, request))); });
  }
  start_nodes(NodeType::kStorage);
  resume_and_restore();
  EXPECT_EQ(show_volume("volume1")->state(), "refused");
}

TEST_F(HostBranchRestoreTest, AttachmentThatOnlyHostsKnowOutlastsARollback) {
  stop_replica_nodes();
  attach_without_replicas(1, "host2");
  get_volumes()[1]->set_enabled(true);
  roll_back_etcd();
  resume_and_restore();
  EXPECT_EQ(show_volume("volume1")->attached_host(), "host2");
  ASSERT_OK(verify_data());
}

TEST_F(HostBranchRestoreTest, AttachmentThatOnlyHostsKnowDoesNotUndoALaterDetach) {
  stop_replica_nodes();
  attach_without_replicas(1, "host2");
  roll_back_etcd();
  ASSERT_OK(change_attachment(1, ""));
  resume_and_restore();
  EXPECT_EQ(show_volume("volume1")->attached_host(), "");
}

TEST_F(HostBranchRestoreTest, AttachmentThatOnlyHostsKnowDoesNotUndoALaterAbort) {
  stop_replica_nodes();
  attach_without_replicas(1, "host2");
  roll_back_etcd();
  admin::v1::AbortMigrationRequest request;
  request.set_name("volume1");
  ASSERT_OK(get_status(call_manager(&Manager::abort_migration, request)));
  resume_and_restore();
  EXPECT_EQ(show_volume("volume1")->attached_host(), "");
}

// volume0 is forced away from host0, which then reaches a rolled-back etcd and a spare mirror.
class FencedHostRestoreTest : public HostBranchRestoreTest {
 protected:
  void fence_host() {
    cluster.get_fabric().set_isolated("host0", true);
    cluster.set_paused(spare_, true);
    ASSERT_OK(change_attachment(0, "host3"));
  }

  bool is_fenced_write_acknowledged() {
    cluster.get_fabric().reset_connections("host0");
    cluster.get_fabric().set_isolated("host0", false);
    cluster.set_paused(cluster.get_node("host0"), false);
    cluster.set_paused(spare_, false);
    get_volumes()[0]->set_enabled(true);
    simulator.run_for(10s);
    const Status status = get_volumes()[0]->get_history().check_history();
    return status.get_message().starts_with("a fenced session acknowledged");
  }

 private:
  SimulatedNode& find_spare_host() {
    const auto record = parse_record<proto::VolumeRecord>(
        cluster.get_metadata_server().read_key(make_volume_key(show_volume("volume0")->id())));
    return cluster.get_node(has_copy_on_host(*record, "host1") ? "host2" : "host1");
  }

  SimulatedNode& spare_ = find_spare_host();
};

// After the rollback, only the replica node that was down during the fence runs.
TEST_F(FencedHostRestoreTest, FencedHostAcknowledgesNoWriteWhileNoWitnessRuns) {
  stop_replica_nodes();
  for (const char* name : {"storage0", "storage2", "storage3"}) {
    cluster.start_node(cluster.get_node(name));
  }
  fence_host();
  crash_nodes(NodeType::kStorage);
  set_hosts_paused(true);
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  cluster.start_node(cluster.get_node("storage1"));
  simulator.run_for(3s);
  EXPECT_FALSE(is_fenced_write_acknowledged());
}

class LateWitnessTest : public FencedHostRestoreTest, public testing::WithParamInterface<int> {};

// The parameter shifts etcd's return against the polls of storage0, the only running witness.
TEST_P(LateWitnessTest, FencedHostAcknowledgesNoWriteBeforeAReplicaNodePolls) {
  get_volumes()[0]->set_enabled(false);
  get_volumes()[1]->set_enabled(false);
  simulator.run_for(30s);
  take_backups();
  fence_host();
  set_hosts_paused(true);
  for (const char* name : {"storage1", "storage2", "storage3"}) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
  }
  simulator.run_for(2s + GetParam() * 1ms);
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  EXPECT_FALSE(is_fenced_write_acknowledged());
  start_nodes(NodeType::kStorage);
  resume_and_restore();
  EXPECT_EQ(show_volume("volume0")->attached_host(), "host3");
  ASSERT_OK(get_volumes()[0]->get_history().check_history());
}

INSTANTIATE_TEST_SUITE_P(DelayMs, LateWitnessTest, testing::Range(0, 1000, 200));

// The managers' watches lag, so host1's position precedes the record that it has received.
TEST_F(HostBranchRestoreTest, RecordThatAHostTakesToARolledBackEtcdIsNoChangeThere) {
  for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
    volume->set_enabled(false);
  }
  simulator.run_for(30s);
  take_backups();
  SimulatedMetadataServer& server = cluster.get_metadata_server();
  server.get_options().max_watch_lag = 200ms;
  admin::v1::UpdateVolumeRequest request;
  request.set_name("volume1");
  request.set_paid_iops(4321);
  auto update = cluster.call_manager(&Manager::update_volume, request, 5s);
  simulator.run_for(20ms);
  set_hosts_paused(true);
  ASSERT_OK(get_status(simulator.run_until_ready(update)));
  server.get_options().max_watch_lag = 1ms;
  freeze_replicas(true);
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  set_hosts_paused(false);
  simulator.run_for(3s);
  ASSERT_OK(get_status(show_volume("volume1")));  // No host is a witness.
  freeze_replicas(false);

  EXPECT_THAT(restore_backup()->refused_volumes(), testing::IsEmpty());
  EXPECT_EQ(show_volume("volume1")->paid_iops(), 4321);
}

}  // namespace
}  // namespace twinblk
