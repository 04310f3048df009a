// An operator gives up the lift of a refusal whose state directories are lost.

#include "journal_loss_fixture.h"
#include "manager/store/metadata_history.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

class AbandonedRefusalTest : public JournalLossFixture {
 protected:
  bool is_generation_unverified() {
    const KeyValue entry = cluster->get_metadata_server().read_key(kGenerationKey);
    return parse_record<proto::GenerationRecord>(entry)->is_unverified();
  }
};

TEST_F(AbandonedRefusalTest, GenerationIsVerifiedAndRefusedVolumeCanStillBeSalvaged) {
  start_cluster();
  apply_command(&Manager::destage_volume, "source");
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  EXPECT_EQ(restore_backup(), 1);
  ASSERT_TRUE(is_generation_unverified());

  restore_request.set_abandon_refusals(true);
  EXPECT_EQ(restore_backup(), 1);
  EXPECT_FALSE(is_generation_unverified());
  auto salvage = make_request<admin::v1::SalvageVolumeRequest>("source");
  salvage.set_target_name("copy");
  ASSERT_OK(get_status(run_command(&Manager::salvage_volume, salvage)));
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {0, 256}), 1);
}

TEST_F(AbandonedRefusalTest, RefusalThatCanBeLiftedIsLifted) {
  start_cluster();
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  restore_request.set_abandon_refusals(true);
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  attach_volume("source", "host1");
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
}

TEST_F(AbandonedRefusalTest, RestoreDoesNotAbandonItsOwnRefusal) {
  start_cluster();
  take_backup();
  restart_cluster([this] {
    erase_etcd();
    exchange_journals();
  });
  restore_request.set_abandon_refusals(true);
  EXPECT_EQ(run_command(&Manager::restore_metadata, restore_request).get_status().get_code(),
            ErrorCode::kFailedPrecondition);
  restore_request.clear_abandon_refusals();
  EXPECT_EQ(restore_backup(), 1);
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
}

TEST_F(AbandonedRefusalTest, DeletedParentOfAnAbandonedCloneIsFreed) {
  start_cluster();
  create_snapshot("source@s");
  take_backup();
  attach_new_clone("clone", "source@s");
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  restore_request.set_abandon_refusals(true);
  restore_backup();
  apply_command(&Manager::delete_volume, "source");
  expect_nothing_leaked();
}

// Such a backup has no range of ids, so the restore skips none.
TEST_F(AbandonedRefusalTest, VolumeIsFreedIfTheBackupPrecedesEveryVolume) {
  spdlog::set_level(spdlog::level::off);
  cluster.emplace(simulator, options,
                  [this](const std::string& /*host*/, const std::string& name, EventLoop& loop,
                         BlockVolume& volume) {
                    return std::make_unique<ScriptedGuest>(loop, volume, guests[name]);
                  });
  ASSERT_OK(simulator.run_until_ready(cluster->wait_for_health("ok", kTimeout)));
  take_backup();
  create_volume("unlisted");
  attach_volume("unlisted", "host0");
  write_blocks("unlisted", {0, 256}, 1);
  apply_command(&Manager::destage_volume, "unlisted");
  restart_cluster([this] {
    erase_etcd();
    exchange_journals();
  });
  restore_backup();
  restore_request.set_abandon_refusals(true);
  restore_backup();
  // The limit fails if this volume's space stays allocated too.
  create_volume("later");
  attach_volume("later", "host0");
  write_blocks("later", {0, 256}, 2);
  apply_command(&Manager::destage_volume, "later");
  delete_volume("later");
  simulator.run_for(120s);
  expect_at_most("allocated_mib", static_cast<double>(get_allocated_bytes()) / kMiB, 0,
                 ExpectedFailure{.regression_limit = 4});
}

}  // namespace
}  // namespace twinblk
