#include <gtest/gtest.h>

#include "backend/root/root_client.h"
#include "backend/volume/stripe_volume.h"
#include "stripe_cluster.h"

namespace twinblk::stripe::testing {
namespace {

constexpr VolumeId kVolumeId{5};

// Roots, checkpoints and units on real servers.
class ClusterSweepTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_healthy());
    client_ = cluster_.create_client("manager9", "manager");
    host_ = cluster_.create_client("host0");
    group_id_ = *cluster_.get_controller().choose_root_group();
    root_register_ =
        create_root_register(host_->loop, host_->rpc_client, *host_->groups, kVolumeId, group_id_);
    ASSERT_TRUE(run(root_register_->create_root()).is_ok());
  }

  template <typename T>
  T run(Future<T> future) {
    return cluster_.get_simulator().run_until_ready(future);
  }
  static BlockData make_block(char value) {
    const std::string bytes(kBlockSize, value);
    return BlockData::from_bytes(Buffer::copy_from(std::as_bytes(std::span(bytes))));
  }
  StripeId write_uncommitted_stripe(std::uint64_t epoch) {
    const StripeId id{kVolumeId, Epoch{epoch}, WriterId{3}, 1};
    const auto store = host_->stripes.open_store(kVolumeId, Epoch{epoch});
    EXPECT_TRUE(run(store->write_stripe(id, {make_block('x')}, {})).is_ok());
    return id;
  }
  std::set<StripeId> list_stripes_after_sweep() {
    cluster_.get_simulator().run_for(std::chrono::seconds(20));
    const auto store = client_->stripes.open_store(kVolumeId, Epoch{0});
    const StripeListing listing = *run(store->list_stripes());
    EXPECT_EQ(listing.unreachable_drive_count, 0U);
    std::set<StripeId> ids;
    for (const ListedStripe& stripe : listing.stripes) {
      ids.insert(stripe.id);
    }
    return ids;
  }
  static Future<> anchor_commits(StripeVolume& volume) {
    for (RootVersion version = volume.get_commit_state().version;;) {
      volume.record_anchor(version);
      const CommitState state = co_await volume.wait_for_commit(version);
      version = state.version;
    }
  }

  StripeCluster cluster_;
  std::unique_ptr<TestClient> client_;
  std::unique_ptr<TestClient> host_;
  GroupId group_id_{};
  std::unique_ptr<RootRegister> root_register_;
};

TEST_F(ClusterSweepTest, CheckpointDeletesOnlyStripesOfEarlierWriters) {
  const StripeId orphan_id = write_uncommitted_stripe(1);
  const auto store = host_->stripes.open_store(kVolumeId, Epoch{2});
  const VolumeOptions options{kVolumeId, Epoch{2}, {}, create_map_memory(64 * kMiB)};
  const auto volume = *run(open_stripe_volume(host_->loop, *store, *root_register_, options));
  const Future<> anchoring = anchor_commits(*volume);
  ASSERT_TRUE(run(volume->stage_extents(Sequence{1}, {Extent{{0, 1}, make_block('a')}})).is_ok());
  ASSERT_TRUE(run(volume->commit_extents(Sequence{1}, Sequence{1})).is_ok());
  ASSERT_TRUE(run(volume->collect_before_release()).is_ok());
  const StripeId successor_id = write_uncommitted_stripe(3);

  const std::set<StripeId> ids = list_stripes_after_sweep();
  EXPECT_FALSE(ids.contains(orphan_id));
  EXPECT_TRUE(ids.contains(successor_id));
  EXPECT_EQ(ids.size(), volume->get_usage().stripe_count + 1);
}

TEST_F(ClusterSweepTest, ServerThatMissedTombstoneFreesItsUnits) {
  write_uncommitted_stripe(1);
  EXPECT_EQ(list_stripes_after_sweep().size(), 1U);
  // It is the only server in its rack, so it has a unit of every stripe.
  TestServer& server = cluster_.get_servers()[1];
  cluster_.stop_server(server);
  ASSERT_TRUE(run(commit_tombstone(client_->loop, client_->rpc_client, *client_->groups, kVolumeId,
                                   group_id_))
                  .is_ok());
  cluster_.get_simulator().run_for(std::chrono::seconds(10));
  cluster_.start_server(server);
  EXPECT_TRUE(list_stripes_after_sweep().empty());
  EXPECT_TRUE(cluster_.wait_until_healthy());
}

}  // namespace
}  // namespace twinblk::stripe::testing
