// etcd and every state directory are rolled back together, while the devices keep their contents.

#include "journal_loss_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

class JointMetadataRollbackTest : public JournalLossFixture {
 protected:
  void copy_metadata() {
    simulator.run_for(3s);
    etcd_contents = cluster->get_metadata_server().read_prefix("");
    for (SimulatedNode* node : cluster->list_nodes()) {
      absent_journals[node->name] = node->journals;
    }
  }

  void roll_back_metadata() {
    restart_cluster([this] {
      SimulatedMetadataServer& etcd = cluster->get_metadata_server();
      etcd.set_available(false);
      etcd.replace_contents(etcd_contents);
      etcd.set_available(true);
      exchange_journals();
    });
    simulator.run_for(30s);
  }

  bool is_restore_needed() {
    return simulator.run_until_ready(cluster->get_status())->is_restore_needed();
  }

  KeyValueList etcd_contents;
};

TEST_F(JointMetadataRollbackTest, LogOfALaterAttachmentShowsIt) {
  start_cluster();
  create_volume("other");
  apply_command(&Manager::destage_volume, "source");
  apply_command(&Manager::detach_volume, "source");
  copy_metadata();
  attach_volume("source", "host2");
  write_blocks("source", {0, 8}, 2);
  roll_back_metadata();
  ASSERT_TRUE(is_restore_needed());
  EXPECT_EQ(restore_backup(), 2);
  EXPECT_FALSE(is_restore_needed());
  EXPECT_THAT(simulator.run_until_ready(cluster->get_status())->warnings(), testing::IsEmpty());
}

TEST_F(JointMetadataRollbackTest, RootOfALaterVolumeShowsIt) {
  start_cluster();
  copy_metadata();
  const std::uint64_t lost_id = create_volume("lost");
  roll_back_metadata();
  ASSERT_TRUE(is_restore_needed());
  EXPECT_EQ(restore_backup(), 1);
  EXPECT_GT(create_volume("new"), lost_id);
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  EXPECT_EQ(apply_command(&Manager::show_volume, "lost").id(), lost_id);
  attach_volume("source", "host0");
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
}

TEST_F(JointMetadataRollbackTest, RolledBackReplicasLiftNothing) {
  start_cluster();
  copy_metadata();
  create_volume("lost");
  roll_back_metadata();
  ASSERT_EQ(restore_backup(), 1);
  EXPECT_EQ(restore_backup(), 1);
  restore_request.set_abandon_refusals(true);
  EXPECT_EQ(restore_backup(), 1);
}

TEST_F(JointMetadataRollbackTest, DevicesShowItAlthoughEtcdIsEmpty) {
  start_cluster();
  create_volume("other");
  copy_metadata();
  create_volume("lost");
  etcd_contents = make_empty_etcd();
  roll_back_metadata();
  ASSERT_TRUE(is_restore_needed());
  expect_at_least("refused_volume_count", restore_backup(), 2,
                  ExpectedFailure{.regression_limit = 0});
}

TEST_F(JointMetadataRollbackTest, NewerButOutdatedStateDirectoriesLiftNothing) {
  start_cluster();
  copy_metadata();
  create_volume("other");
  simulator.run_for(3s);
  std::map<std::string, std::vector<std::string>> newer_journals;
  for (SimulatedNode* node : cluster->list_nodes()) {
    newer_journals[node->name] = node->journals;
  }
  create_volume("lost");
  roll_back_metadata();
  ASSERT_EQ(restore_backup(), 1);
  absent_journals = newer_journals;
  restart_cluster([this] { exchange_journals(); });
  expect_at_least("refused_volume_count", restore_backup(), 1,
                  ExpectedFailure{.regression_limit = 0});
}

TEST_F(JointMetadataRollbackTest, DestagedWriteOfALaterAttachmentRefusesTheVolume) {
  start_cluster();
  apply_command(&Manager::destage_volume, "source");
  apply_command(&Manager::detach_volume, "source");
  copy_metadata();
  attach_volume("source", "host2");
  write_blocks("source", {0, 8}, 2);
  apply_command(&Manager::destage_volume, "source");
  apply_command(&Manager::detach_volume, "source");
  simulator.run_for(10s);
  roll_back_metadata();
  EXPECT_EQ(try_attach_volume("source", "host0").get_code(), ErrorCode::kRefused);
}

TEST_F(JointMetadataRollbackTest, GrownVolumeIsRefusedUntilItHasItsSizeAgain) {
  start_cluster();
  copy_metadata();
  auto growth = make_request<admin::v1::UpdateVolumeRequest>("source");
  growth.set_size_bytes(32 * kMiB);
  require_success(run_command(&Manager::update_volume, growth).get_status());
  const BlockRange added_range{16 * kMiB / kBlockSize, 8};
  write_blocks("source", added_range, 2);
  apply_command(&Manager::destage_volume, "source");
  roll_back_metadata();
  ASSERT_THAT(apply_command(&Manager::show_volume, "source").problem(),
              testing::HasSubstr("volume update source --size 33554432"));

  require_success(run_command(&Manager::update_volume, growth).get_status());
  simulator.run_for(10s);
  attach_volume("source", "host0");
  EXPECT_EQ(read_blocks("source", added_range), 2);
}

TEST_F(JointMetadataRollbackTest, CommandThatChangedNoDeviceIsKept) {
  start_cluster();
  copy_metadata();
  auto request = make_request<admin::v1::UpdateVolumeRequest>("source");
  request.set_paid_iops(2000);
  require_success(run_command(&Manager::update_volume, request).get_status());
  roll_back_metadata();
  const bool is_undone =
      !is_restore_needed() && apply_command(&Manager::show_volume, "source").paid_iops() != 2000;
  expect_at_most("undone_command_count", is_undone ? 1 : 0, 0,
                 ExpectedFailure{.regression_limit = 1});
}

}  // namespace
}  // namespace twinblk
