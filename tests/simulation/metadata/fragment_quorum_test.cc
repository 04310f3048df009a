// I1: a fragment is used only once a write quorum of the metadata replicas has it.

#include <gmock/gmock.h>

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"
#include "support/cluster/simulated_journal_file.h"

namespace twinblk {
namespace {

using FragmentQuorumTest = ScriptedFixture;

TEST_F(FragmentQuorumTest, WithoutAQuorumTheFragmentIsSealedAndWritesWait) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  set_storage_paused(true);
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  Future<Status> write = get_guest(*owner).write_blocks({1, 1}, 2);
  simulator->run_for(20s);
  EXPECT_FALSE(write.is_ready());
  EXPECT_EQ(find_open_fragment(read_record()), nullptr);
  EXPECT_EQ(read_record().refusal(), "");
  admin::v1::ShowVolumeRequest request;
  request.set_name(kVolumeName);
  EXPECT_THAT(run_operation(cluster->call_manager(&Manager::show_volume, request, 10s))->problem(),
              testing::HasSubstr("write quorum of the metadata replicas"));

  set_storage_paused(false);
  ASSERT_OK(run_operation(std::move(write), 5s));
  EXPECT_EQ(read_block(*owner, 0), 1);
}

TEST_F(FragmentQuorumTest, ReplicasThatAnswerButCannotSyncConfirmNoFragment) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
    node->journals = {std::string(SimulatedJournalFile::kUnwritableContents)};
    cluster->start_node(*node);
  }
  simulator->run_for(1s);
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  const Future<Status> write = get_guest(*owner).write_blocks({1, 1}, 2);
  simulator->run_for(20s);
  EXPECT_FALSE(write.is_ready());
}

TEST_F(FragmentQuorumTest, ForcedAttachWithoutAnyReplicaServesNothing) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  const SimulatedNode& new_owner = find_spare_host();
  set_storage_paused(true);
  cluster->get_fabric().set_isolated(owner->name, true);
  EXPECT_FALSE(run_operation(attach_volume(new_owner)).is_ok());
  ASSERT_EQ(read_record().attachment().host(), new_owner.name);
  EXPECT_FALSE(run_operation(get_guest(new_owner).write_blocks({1, 1}, 2), 20s).is_ok());
}

// The parameter is a rack whose storage nodes are silent. rack0 has half of the replicas.
class SilentReplicaRackTest : public ScriptedFixture,
                              public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    options.host_count = 6;
    start_cluster();
    ASSERT_OK(write_block(*owner, 0, 1));
    simulator->run_for(3s);
    for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      cluster->set_paused(*node, node->rack == GetParam());
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Racks, SilentReplicaRackTest,
                         testing::Values("none", "rack0", "rack1", "rack2"));

// Any wait for a silent replica would add at least 300 ms.
TEST_P(SilentReplicaRackTest, MirrorIsReplacedWithoutDelay) {
  cluster->crash_node(*mirror, CrashMode::kProcessKill);
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({1, 1}, 2), 150ms));
}

// The command itself waits up to a second for silent replicas, but the guest does not.
TEST_P(SilentReplicaRackTest, VolumeMovesWithoutDelay) {
  const SimulatedNode& new_owner = find_spare_host();
  const Future<Status> attach = attach_volume(new_owner);
  ASSERT_TRUE(simulator->run_until(
      [&] {
        const proto::VolumeRecord record = read_record();
        const proto::Fragment* open = find_open_fragment(record);
        return open != nullptr && open->owner().host() == new_owner.name;
      },
      kTimeout));
  ASSERT_OK(run_operation(get_guest(new_owner).write_blocks({1, 1}, 2), 100ms));
}

}  // namespace
}  // namespace twinblk
