// The hosts' polls, and the `status` of a fleet that is large enough for summaries.

#include <gmock/gmock.h>

#include "base/probe.h"
#include "manager/status/shard_summaries.h"
#include "manager/store/records.h"
#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"
#include "support/cluster/simulated_journal_file.h"

namespace twinblk {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class HostPollTest : public ScriptedFixture {
 protected:
  // No host is notified.
  void store_record(const proto::VolumeRecord& record) {
    Transaction transaction;
    add_conditional_write(transaction, make_volume_key(record.id()), record);
    transaction.comparisons.clear();
    ASSERT_TRUE(cluster->get_metadata_server().commit(transaction).is_ok());
  }
};

TEST_F(HostPollTest, IdleShardsOmitTheirRevisionsAndStillLearnOfAChange) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  simulator->run_for(3s);
  const std::uint64_t poll_count = get_probe_counter("host.sync_without_comparison");
  simulator->run_for(5s);
  EXPECT_GE(get_probe_counter("host.sync_without_comparison"), poll_count + 4 * options.host_count);

  proto::VolumeRecord record = read_record();
  set_attachment(record, "");
  store_record(record);
  EXPECT_TRUE(simulator->run_until([this] { return guests[owner->name] == nullptr; }, 1100ms));
}

class ShardSummaryTest : public HostPollTest {
 protected:
  void SetUp() override {
    options.host_count = ShardSummaries::kMinNodeCount;
    start_cluster();
    ASSERT_OK(write_block(*owner, 0, 1));
    simulator->run_for(2s);
    ASSERT_THAT(query_status().problems(), IsEmpty());
  }

  admin::v1::ClusterStatus query_status() {
    return *run_operation(
        cluster->call_manager(&Manager::get_status, admin::v1::GetStatusRequest(), kTimeout));
  }

  // Expects that `status` does not call the owner, which it could not do without a delay.
  void expect_summary_of_owner() {
    cluster->get_fabric().set_extra_latency(owner->name, 50ms);
    const Duration start_time = simulator->get_elapsed_time();
    const admin::v1::ClusterStatus status = query_status();
    EXPECT_LT(simulator->get_elapsed_time() - start_time, 50ms);
    cluster->get_fabric().set_extra_latency(owner->name, 0ms);
    EXPECT_EQ(status.health(), "ok");
    EXPECT_EQ(status.attached_volume_count(), 1);
    EXPECT_EQ(status.dirty_bytes(), kBlockSize);
    EXPECT_EQ(std::ranges::find(status.nodes(), owner->name, &admin::v1::Node::name)
                  ->attached_paid_iops(),
              read_record().paid_iops());
  }
};

TEST_F(ShardSummaryTest, SummaryCountsOnlyWhileItIsRecent) {
  expect_summary_of_owner();
  SimulatedNode& spare_host = find_spare_host();
  cluster->set_paused(spare_host, true);
  simulator->run_for(ShardSummaries::kMaxAge);
  EXPECT_THAT(query_status().problems(), Contains(HasSubstr(spare_host.name + " is down")));
  cluster->set_paused(spare_host, false);

  // The managers receive the last summaries of a host long after it has ended.
  simulator->run_for(3s);
  const std::vector<SimulatedNode*> managers = cluster->list_nodes(NodeType::kManager);
  for (SimulatedNode* manager : managers) {
    cluster->set_paused(*manager, true);
  }
  simulator->run_for(1100ms);
  cluster->crash_node(spare_host, CrashMode::kPowerLoss);
  simulator->run_for(ShardSummaries::kMaxAge);
  for (SimulatedNode* manager : managers) {
    cluster->set_paused(*manager, false);
  }
  EXPECT_THAT(query_status().problems(), Contains(HasSubstr(spare_host.name + " is down")));
}

TEST_F(ShardSummaryTest, SummaryHidesNoProblemOfARecord) {
  using Record = proto::VolumeRecord;
  const std::vector<std::function<void(Record&)>> changes{
      [](Record& record) { record.set_refusal("refused"); },
      [](Record& record) { record.add_lost_ranges()->set_block_count(1); },
      [](Record& record) { record.add_damaged_snapshot_names("damaged"); },
      [](Record& record) { record.add_damaged_image_names("damaged"); },
      [](Record& record) { record.mutable_attachment()->set_host("host9"); },
      [](Record& record) { record.mutable_lease()->set_incarnation(2); },
      [](Record& record) { record.mutable_fragments(0)->mutable_copies(1)->set_incarnation(2); },
      [](Record& record) {
        record.mutable_fragments(0)->mutable_copies(1)->set_device_generation(9);
      },
      [](Record& record) {
        record.mutable_fragments(0)->mutable_copies(1)->set_witness_device_generation(9);
      }};
  const Record original = read_record();
  // The hosts learn of none of the changes, so their summaries stay the same.
  for (std::size_t index = 0; index < changes.size(); ++index) {
    Record record = original;
    changes[index](record);
    store_record(record);
    EXPECT_THAT(query_status().problems(), Contains(HasSubstr(kVolumeName))) << index;
    store_record(original);
  }
  expect_summary_of_owner();

  // Its summary lacks this volume.
  Record other = original;
  other.set_id(original.id() + 1);
  other.set_name("other");
  store_record(other);
  EXPECT_THAT(query_status().problems(), Contains(HasSubstr("volume other")));
}

TEST_F(ShardSummaryTest, ProblemThatOnlyTheHostKnowsIsReported) {
  mirror->journals[0] = SimulatedJournalFile::kUnwritableContents;
  store_record(read_record());
  simulator->run_for(3s);
  EXPECT_THAT(query_status().warnings(), Contains(HasSubstr(mirror->name + " cannot write")));
}

}  // namespace
}  // namespace twinblk
