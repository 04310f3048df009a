// I22: a refusal that commit bdb7162 has stored is lifted after an upgrade.

#include "manager/store/metadata_history.h"
#include "metadata/replica/metadata_replica.h"
#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

std::string remove_refusals(const std::string& encoded_generation) {
  proto::GenerationRecord generation;
  CHECK(generation.ParseFromString(encoded_generation));
  generation.clear_refusals();
  return generation.SerializeAsString();
}

std::string convert_to_legacy_journal(std::string_view contents) {
  std::string converted;
  for (proto::JournalUpdate update; take_file_frame(contents, update).is_ok();) {
    update.mutable_position()->clear_refusals();
    if (!update.former_contents().empty()) {
      *update.mutable_legacy_former_report() = update.former_contents(0).report();
      *update.mutable_legacy_former_replica() = update.former_contents(0).replica();
      update.clear_former_contents();
    }
    if (update.has_replica_changes()) {
      update.mutable_replica_changes()->mutable_position()->clear_refusals();
      for (proto::MetadataEntry& entry : *update.mutable_replica_changes()->mutable_entries()) {
        if (entry.key() == kGenerationKey) {
          entry.set_value(remove_refusals(entry.value()));
        }
      }
    }
    append_file_frame(converted, update);
  }
  return converted;
}

// The parameter says whether the journals were replaced after the refusal.
class LegacyRefusalRestoreTest : public RestoreTest, public testing::WithParamInterface<bool> {};

TEST_P(LegacyRefusalRestoreTest, IsLiftedAfterAnUpgrade) {
  crash_nodes(NodeType::kStorage);
  replace_etcd(make_empty_etcd(), {});
  // The refusals end the exports.
  for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
    ASSERT_FALSE(simulator.run_until_ready(volume->change_attachment("", 1s)).is_ok());
  }
  const auto restart_present_nodes = [this] {
    crash_nodes(NodeType::kStorage);
    cluster.start_node(cluster.get_node("storage0"));
    cluster.start_node(cluster.get_node("storage1"));
    simulator.run_for(5s);
  };
  restart_present_nodes();
  ASSERT_EQ(restore_backup({"storage2", "storage3"})->refused_volumes_size(), 2);
  simulator.run_for(5s);
  if (GetParam()) {
    restart_present_nodes();
  }

  std::ranges::for_each(kAllTypes, std::bind_front(&RestoreOperator::crash_nodes, this));
  for (SimulatedNode* node : cluster.list_nodes()) {
    std::ranges::transform(node->journals, node->journals.begin(), convert_to_legacy_journal);
  }
  for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    erase_drive_positions(*node);
  }
  KeyValueList contents = cluster.get_metadata_server().read_prefix("");
  KeyValue& generation = *std::ranges::find(contents.entries, kGenerationKey, &KeyValue::key);
  generation.value = remove_refusals(generation.value.value_or(""));
  replace_etcd(contents, kAllTypes);
  simulator.run_for(5s);

  // The first restore may have to wait until the returning devices are merged.
  ASSERT_OK(get_status(restore_backup()));
  simulator.run_for(20s);
  ASSERT_EQ(restore_backup()->refused_volumes_size(), 0);
  ASSERT_OK(verify_data());
}

INSTANTIATE_TEST_SUITE_P(Journals, LegacyRefusalRestoreTest, testing::Bool());

}  // namespace
}  // namespace twinblk
