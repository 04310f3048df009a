// BackendVolume::find_latest_commit(), by which a recovery detects a rollback of both logs (I9).

#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

// The storage nodes cache fewer block tables than the volume has chunks.
class LatestCommitTest : public BackendFixture {
 protected:
  static constexpr std::uint64_t kChunkCount = 32;

  void SetUp() override {
    start_cluster({.node_count = 3, .storage = {.table_cache_bytes = kBlockSize}});
    volume_->set_rate({.paid_iops = 1000, .committed_sequence = Sequence{7}});
    for (std::uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      write_blocks({chunk * kChunkBlockCount, 1}, 1);
    }
    get_simulator().run_for(1s);
  }

  Future<CommitEvidence> start_query() {
    return volume_->find_latest_commit({{0, kChunkCount * kChunkBlockCount}});
  }
};

TEST_F(LatestCommitTest, QueryReadsNoDevice) {
  for (const TestStorageNode& node : cluster_->get_nodes()) {
    node.devices.front()->get_options().service_time = 100ms;
  }
  Future<CommitEvidence> query = start_query();
  ASSERT_TRUE(completes_within(query, 50ms));
  EXPECT_EQ(query.get_value().sequence, Sequence{7});
}

TEST_F(LatestCommitTest, QueryWaitsForGroupsWithoutDevices) {
  std::vector<SimulatedDevice::Snapshot> other_contents(cluster_->get_nodes().size());
  const auto exchange_devices = [&] {
    auto contents = other_contents.begin();
    for (TestStorageNode& node : cluster_->get_nodes()) {
      cluster_->stop_node(node);
      SimulatedDevice& device = *node.devices.front();
      device.restore_snapshot(std::exchange(*contents++, device.take_snapshot()));
    }
    for (TestStorageNode& node : cluster_->get_nodes()) {
      cluster_->start_node(node);
    }
  };
  exchange_devices();
  Future<CommitEvidence> query = start_query();
  ASSERT_FALSE(completes_within(query, 10s));
  exchange_devices();
  ASSERT_TRUE(completes_within(query, 10s));
  EXPECT_EQ(query.get_value().sequence, Sequence{7});
}

}  // namespace
}  // namespace twinblk::testing
