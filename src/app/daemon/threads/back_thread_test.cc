#include "app/daemon/threads/back_thread.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "base/back_thread_count.h"
#include "proto/security.pb.h"

namespace twinblk {
namespace {

constexpr std::uint32_t kThreadCount = 3;

// Each read returns one extent whose first block is the index of the thread that has served it.
template <typename Volume>
class ThreadIndexVolume : public Volume {
 public:
  explicit ThreadIndexVolume(std::uint64_t thread_index) : thread_index_(thread_index) {}

  Future<Result<std::vector<Extent>>> read(BlockRange /*range*/) override {
    return Future<Result<std::vector<Extent>>>::make_ready(
        std::vector<Extent>{{.range = {thread_index_, 1}}});
  }
  Future<Status> write(std::vector<Extent> /*extents*/) override { return {}; }
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange /*range*/) override {
    return {};
  }
  void set_rate(const VolumeRate& /*rate*/) override {}
  Future<BackendThrottling> wait_for_throttling() override { return {}; }

 private:
  std::uint64_t thread_index_;
};

class FakeSnapshot final : public ThreadIndexVolume<LayeredVolume> {
 public:
  FakeSnapshot(std::uint64_t thread_index, Status access_status)
      : ThreadIndexVolume(thread_index), access_status_(std::move(access_status)) {}

  Future<Status> renew_access() override { return Future<Status>::make_ready(access_status_); }
  Future<Result<std::vector<BlockRange>>> find_changed_ranges(std::uint64_t /*other_snapshot_id*/,
                                                              BlockRange /*range*/) override {
    return {};
  }

 private:
  Status access_status_;
};

class FakeVolume final : public ThreadIndexVolume<CommittingVolume> {
 public:
  using ThreadIndexVolume::ThreadIndexVolume;

  Future<Result<RootState>> acquire_root(RootVersion /*anchor*/, Sequence /*trim*/) override {
    return {};
  }
  void begin_commit(Sequence /*sequence*/) override {}
  Future<Status> discard_writes() override { return {}; }
  Future<Result<RootState>> commit_writes(Sequence /*sequence*/,
                                          proto::RootChanges /*changes*/) override {
    return {};
  }
  Future<Result<ChangedRoot>> commit_changes(proto::RootChanges /*changes*/) override { return {}; }
  Future<Status> commit_acknowledged_sequence(Sequence /*sequence*/, bool /*may_lower*/) override {
    return {};
  }
  Future<Result<RootState>> commit_revert(std::uint64_t /*snapshot_id*/) override { return {}; }
  Future<Result<std::vector<BlockRange>>> find_inherited_ranges(BlockRange /*range*/) override {
    return {};
  }
  Future<Result<RootState>> commit_base_extents(std::vector<Extent> /*extents*/) override {
    return {};
  }
  void encrypt_plaintext_stripes(const VolumeKey& /*key*/) override {}
  Future<std::optional<std::uint64_t>> count_plaintext_bytes() override { return {}; }
  Future<Result<RootState>> wait_for_change(RootState /*known*/) override { return {}; }
  void record_anchor(RootVersion /*version*/) override {}
  Future<Status> collect_before_release() override { return {}; }
};

// It denies access to the snapshot whose id is its thread's index.
class FakeBackend final : public HostBackend {
 public:
  explicit FakeBackend(std::uint64_t thread_index) : thread_index_(thread_index) {}
  ~FakeBackend() override { EXPECT_EQ(std::this_thread::get_id(), thread_id_); }

  void store_capability(const proto::SignedCapability& /*capability*/) override {}
  std::unique_ptr<CommittingVolume> open_stripe_volume(VolumeId /*volume_id*/, Epoch /*epoch*/,
                                                       std::uint64_t /*root_group_id*/,
                                                       ThreadHint /*hint*/) override {
    EXPECT_EQ(std::this_thread::get_id(), thread_id_);
    return std::make_unique<FakeVolume>(thread_index_);
  }
  std::unique_ptr<LayeredVolume> open_snapshot(SnapshotAddress snapshot) override {
    return std::make_unique<FakeSnapshot>(thread_index_,
                                          snapshot.snapshot_id == thread_index_
                                              ? Status(ErrorCode::kPermissionDenied, "denied")
                                              : Status());
  }
  std::unique_ptr<BackendVolume> open_legacy_layer(const proto::LegacyLayer& /*layer*/) override {
    return std::make_unique<FakeVolume>(thread_index_);
  }

 private:
  std::uint64_t thread_index_;
  std::thread::id thread_id_ = std::this_thread::get_id();
};

// Use it on one thread.
struct Shard {
  explicit Shard(BackThreads& threads, std::uint32_t index = 0)
      : backend(threads.connect_shard(*loop, {index, &own_backend})) {}

  std::unique_ptr<CommittingVolume> open_volume(std::uint64_t id, std::uint64_t paid_iops,
                                                bool has_parent = false) const {
    return backend->open_stripe_volume(VolumeId{id}, Epoch{1}, 1, {paid_iops, has_parent});
  }
  std::uint64_t find_thread(BackendVolume& volume, std::uint64_t payer_id = 0) const {
    return loop->run_until_ready(volume.read_for_payer({0, 1}, {VolumeId{payer_id}}))
        ->at(0)
        .range.first;
  }

  std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create({.max_poll_duration = {}});
  FakeBackend own_backend{kThreadCount};
  std::unique_ptr<HostBackend> backend;
};

class BackThreadsTest : public testing::Test {
 protected:
  void SetUp() override {
    for (std::uint32_t index = 0; index < kThreadCount; ++index) {
      const auto create_backend =
          [index](UringEventLoop& /*loop*/) -> Result<std::shared_ptr<HostBackend>> {
        return std::make_shared<FakeBackend>(index);
      };
      ASSERT_TRUE(threads_.start_thread({.name = "back"}, create_backend).is_ok());
    }
  }

  BackThreads threads_{kThreadCount};
};

TEST(BackThreadCountTest, SpareCoresRaiseCountUpToHalfOfShards) {
  EXPECT_EQ(count_back_threads(1, 64), 1);
  EXPECT_EQ(count_back_threads(3, 2), 1);
  EXPECT_EQ(count_back_threads(3, 4), 1);
  EXPECT_EQ(count_back_threads(3, 5), 2);
  EXPECT_EQ(count_back_threads(8, 8), 2);
  EXPECT_EQ(count_back_threads(8, 11), 3);
  EXPECT_EQ(count_back_threads(8, 64), 4);
}

TEST_F(BackThreadsTest, VolumesOfOneShardUseAllThreadsByCurrentRates) {
  const Shard shard(threads_);
  const auto first = shard.open_volume(1, 1'000);
  auto second = shard.open_volume(2, 2'000);
  const auto third = shard.open_volume(3, 3'000);
  EXPECT_EQ(shard.find_thread(*first), 0);
  EXPECT_EQ(shard.find_thread(*second), 1);
  EXPECT_EQ(shard.find_thread(*third), 2);
  first->set_rate({.paid_iops = 9'000});
  EXPECT_EQ(shard.find_thread(*shard.open_volume(4, 500)), 1);
  second = shard.open_volume(5, 5'000);
  EXPECT_EQ(shard.find_thread(*shard.open_volume(6, 500)), 2);
}

TEST_F(BackThreadsTest, ImageIsReadOnThreadOfPayingCloneOfAnotherShard) {
  const Shard clone_shard(threads_);
  const auto first = clone_shard.open_volume(1, 1'000);
  const auto second = clone_shard.open_volume(2, 1'000);
  const std::jthread image_thread([this] {
    const Shard shard(threads_);
    const auto image = shard.backend->open_snapshot({.snapshot_id = 100});
    EXPECT_EQ(shard.find_thread(*image, /*payer_id=*/1), 0);
    EXPECT_EQ(shard.find_thread(*image, /*payer_id=*/2), 1);
    EXPECT_EQ(shard.find_thread(*image, /*payer_id=*/77), kThreadCount - 1);
  });
}

TEST_F(BackThreadsTest, ShardServesItsVolumeBesideFullThreadsUnlessItIsAClone) {
  const Shard busy_shard(threads_, 0);
  std::vector<std::unique_ptr<CommittingVolume>> volumes;
  for (std::uint64_t id = 1; id <= kThreadCount; ++id) {
    volumes.push_back(busy_shard.open_volume(id, 70'000));
  }
  const std::jthread other_thread([this] {
    const Shard shard(threads_, 1);
    EXPECT_EQ(shard.find_thread(*shard.open_volume(10, 500)), kThreadCount);
    EXPECT_EQ(shard.find_thread(*shard.open_volume(11, 500, /*has_parent=*/true)), 0);
  });
}

TEST_F(BackThreadsTest, RenewalOfAccessFailsIfItFailsOnAnyThread) {
  const Shard shard(threads_);
  for (std::uint64_t id = 0; id <= kThreadCount; ++id) {
    const auto image = shard.backend->open_snapshot({.snapshot_id = id});
    EXPECT_EQ(shard.loop->run_until_ready(image->renew_access()).is_ok(), id == kThreadCount);
  }
}

TEST_F(BackThreadsTest, ConcurrentShardsLeaveNoLoadBehind) {
  constexpr std::uint64_t kShardCount = 4;
  std::latch start(kShardCount);
  std::vector<std::jthread> shard_threads;
  shard_threads.reserve(kShardCount);
  for (std::uint64_t index = 0; index < kShardCount; ++index) {
    shard_threads.emplace_back([&, index] {
      const Shard shard(threads_);
      const auto image = shard.backend->open_snapshot({.snapshot_id = 100});
      start.arrive_and_wait();
      for (std::uint64_t count = 1; count <= 100; ++count) {
        const std::uint64_t id = count * kShardCount + index;
        const auto volume = shard.open_volume(id, count);
        volume->set_rate({.paid_iops = 2 * count});
        EXPECT_EQ(shard.find_thread(*image, id), shard.find_thread(*volume));
      }
    });
  }
  shard_threads.clear();
  const Shard shard(threads_);
  std::vector<std::unique_ptr<CommittingVolume>> volumes;
  for (std::uint64_t index = 0; index < kThreadCount; ++index) {
    EXPECT_EQ(shard.find_thread(*volumes.emplace_back(shard.open_volume(index + 1, 0))), index);
  }
}

}  // namespace
}  // namespace twinblk
