// I22: what the drives store outlasts a restore that knows only an old backup.

#include "journal_loss_fixture.h"
#include "metadata/lease/witness_host.h"
#include "metadata/record_keys.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using JournalLossTest = JournalLossFixture;

TEST_F(JournalLossTest, RestoreDoesNotRepeatAGenerationThatOnlyTheDrivesShow) {
  start_cluster();
  apply_command(&Manager::detach_volume, "source");
  take_backup();
  restart_cluster([this] { erase_etcd(); });
  ASSERT_EQ(restore_backup(), 0);
  // It never has a lease or a log, so its root is the only trace of the generation.
  const std::uint64_t earlier_id = create_volume("earlier");

  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  EXPECT_EQ(generation, 2);
  ASSERT_GT(create_volume("later"), earlier_id);
  apply_command(&Manager::delete_volume, "later");
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  attach_volume("earlier", "host1");
  EXPECT_EQ(read_blocks("earlier", {0, 256}), 0);
}

TEST_F(JournalLossTest, SalvageIncludesTheBlocksBeyondTheSizeInTheBackup) {
  constexpr BlockRange kLastRange{3 * kGiB / kBlockSize, 8};
  start_cluster();
  take_backup();
  auto update = make_request<api::UpdateVolumeRequest>("source");
  update.set_size_bytes(kLastRange.get_end() * kBlockSize);
  ASSERT_OK(get_status(run_command(&Manager::update_volume, update)));
  write_blocks("source", {5000, 8}, 2);
  write_blocks("source", kLastRange, 3);
  apply_command(&Manager::destage_volume, "source");

  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  auto salvage = make_request<api::SalvageVolumeRequest>("source");
  salvage.set_target_name("copy");
  const Result<api::Volume> copy = run_command(&Manager::salvage_volume, salvage);
  ASSERT_OK(get_status(copy));
  ASSERT_EQ(copy->size_bytes(), update.size_bytes());
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {0, 256}), 1);
  EXPECT_EQ(read_blocks("copy", {5000, 8}), 2);
  EXPECT_EQ(read_blocks("copy", kLastRange), 3);
}

class UnlistedAncestorTest : public JournalLossFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsRootRolledBack, UnlistedAncestorTest, testing::Bool());

TEST_P(UnlistedAncestorTest, SalvagedCopyHasTheInheritedBlocks) {
  start_cluster();
  create_image("base");
  attach_new_clone("template", "base");
  write_blocks("template", {128, 128}, 2);
  create_image("golden", "template");
  attach_new_clone("vm", "golden");
  // As if only the journal of the clone's host had survived.
  const std::uint64_t vm_id = apply_command(&Manager::show_volume, "vm").id();
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  Transaction erasure;
  auto ids =
      *parse_record<proto::ClusterRecord>(cluster->get_metadata_server().read_key("cluster"));
  ids.set_first_volume_id(vm_id);
  add_conditional_write(erasure, "cluster", ids);
  erasure.comparisons.clear();
  for (proto::VolumeRecord& record : read_volume_records(*cluster)) {
    if (record.id() != vm_id) {
      erasure.mutations.push_back({make_volume_key(record.id()), std::nullopt});
      erasure.mutations.push_back({make_name_key(record.name()), std::nullopt});
    } else if (GetParam()) {
      // The salvage then copies every block.
      record.set_root_commit_number(record.root_commit_number() + 100);
      erasure.mutations.push_back({make_volume_key(vm_id), record.SerializeAsString()});
    }
  }
  ASSERT_OK(get_status(cluster->get_metadata_server().commit(erasure)));

  auto salvage = make_request<api::SalvageVolumeRequest>("vm");
  salvage.set_target_name("copy");
  ASSERT_OK(get_status(run_command(&Manager::salvage_volume, salvage)));
  const KeyValue name = cluster->get_metadata_server().read_key("names/copy");
  EXPECT_EQ(parse_record<proto::NameRecord>(name)->salvage().is_full_copy(), GetParam());
  attach_volume("copy", "host2");
  EXPECT_EQ(read_blocks("copy", {0, 128}), 1);
  EXPECT_EQ(read_blocks("copy", {128, 128}), 2);
}

TEST_F(JournalLossTest, ImageThatARefusalMarksIncompleteIsNotReplaced) {
  start_cluster();
  create_image("golden");
  delete_volume("source");
  create_volume("other");
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  create_volume("source");
  const auto image = run_command(&Manager::create_image, make_image_request("golden", "source"));
  EXPECT_EQ(image.get_status().get_code(), ErrorCode::kAlreadyExists);
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  attach_new_clone("clone", "golden");
  EXPECT_EQ(read_blocks("clone", {0, 256}), 1);
}

TEST_F(JournalLossTest, HostWithTheLogOfAnUnlistedVolumeIsNeitherDrainedNorRemoved) {
  start_cluster();
  apply_command(&Manager::detach_volume, "source");
  take_backup();
  create_volume("later");
  attach_volume("later", "host1");
  write_blocks("later", {0, 8}, 2);
  cluster->set_units_reachable(cluster->get_node("host1"), false);
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  apply_command(&Manager::delete_volume, "source");

  const auto drain =
      run_command(&Manager::drain_node, make_request<api::DrainNodeRequest>("host1"));
  EXPECT_THAT(drain.get_status().get_message(), testing::HasSubstr("unlisted volumes"));
  const auto removal =
      run_command(&Manager::remove_node, make_request<api::RemoveNodeRequest>("host1"));
  EXPECT_EQ(removal.get_status().get_code(), ErrorCode::kFailedPrecondition);

  cluster->crash_node(cluster->get_node("host1"), CrashMode::kProcessKill);
  const auto silent_drain =
      run_command(&Manager::drain_node, make_request<api::DrainNodeRequest>("host1"));
  EXPECT_THAT(silent_drain.get_status().get_message(), testing::HasSubstr("does not answer"));
  auto request = make_request<api::RemoveNodeRequest>("host1");
  EXPECT_EQ(run_command(&Manager::remove_node, request).get_status().get_code(),
            ErrorCode::kFailedPrecondition);
  request.set_accept_rollback_risk(true);
  ASSERT_OK(get_status(run_command(&Manager::remove_node, request)));
}

// The parameter is true if the backup lists the volume.
class RefusedWitnessTest : public JournalLossFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster();
    apply_command(&Manager::detach_volume, "source");
    take_backup();
    const std::uint64_t volume_id = create_volume("later");
    if (GetParam()) {
      take_backup();
    }
    attach_volume("later", "host1");
    cluster->set_units_reachable(cluster->get_node("host1"), false);
    write_blocks("later", {0, 8}, 2);
    const KeyValue entry = cluster->get_metadata_server().read_key(make_volume_key(volume_id));
    witness = get_witness_host(*find_open_fragment(*parse_record<proto::VolumeRecord>(entry)));
  }

  void expect_witness_in_use() {
    const auto drain =
        run_command(&Manager::drain_node, make_request<api::DrainNodeRequest>(witness));
    EXPECT_THAT(drain.get_status().get_message(), testing::HasSubstr("its log may have"));
    const auto removal =
        run_command(&Manager::remove_node, make_request<api::RemoveNodeRequest>(witness));
    EXPECT_EQ(removal.get_status().get_code(), ErrorCode::kFailedPrecondition);
  }

  std::string witness;
};
INSTANTIATE_TEST_SUITE_P(IsListed, RefusedWitnessTest, testing::Bool());

TEST_P(RefusedWitnessTest, WitnessIsNeitherDrainedNorRemovedUntilTheLift) {
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  expect_witness_in_use();
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  cluster->set_units_reachable(cluster->get_node("host1"), true);
  ASSERT_OK(
      get_status(run_command(&Manager::drain_node, make_request<api::DrainNodeRequest>(witness))));
}

TEST_P(RefusedWitnessTest, HostWithAnUnreadableDeviceDoesNotCountAsEmpty) {
  cluster->get_node(witness).devices.front()->get_options().read_error_probability = 1;
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  expect_witness_in_use();
}

// The witness has no commit mark, so nothing shows its role during the refusal.
TEST_F(JournalLossTest, LiftedVolumeDoesNotWaitForADrainedWitness) {
  start_cluster();
  std::uint64_t volume_id = apply_command(&Manager::show_volume, "source").id();
  const auto find_witness = [&] {
    const auto record = parse_record<proto::VolumeRecord>(
        cluster->get_metadata_server().read_key(make_volume_key(volume_id)));
    const proto::Fragment* open = find_open_fragment(*record);
    return open != nullptr ? get_witness_host(*open) : std::string();
  };
  // That host has a commit mark of the source, so it becomes the owner and not the witness.
  const std::string source_witness = find_witness();
  apply_command(&Manager::detach_volume, "source");
  take_backup();
  volume_id = create_volume("idle");
  attach_volume("idle", source_witness);
  const std::string witness = find_witness();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  ASSERT_OK(
      get_status(run_command(&Manager::drain_node, make_request<api::DrainNodeRequest>(witness))));
  for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->get_fabric().set_partitioned(witness, host->name, host->name != witness);
  }
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  simulator.run_for(10s);
  EXPECT_NE(find_witness(), witness);
  EXPECT_EQ(read_blocks("idle", {0, 8}), 0);
}

TEST_F(JournalLossTest, NewHostIsDrainedDuringARefusal) {
  start_cluster();
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  const std::string name = cluster->add_node(NodeType::kHost, "rack9").name;
  simulator.run_for(3s);
  ASSERT_OK(
      get_status(run_command(&Manager::drain_node, make_request<api::DrainNodeRequest>(name))));
}

}  // namespace
}  // namespace twinblk
