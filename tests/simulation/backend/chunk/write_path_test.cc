// How a host's writes reach the replicas: combining, forwarding and overload.

#include "backend_fixture.h"
#include "proto/storage.pb.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// Counts the executions of a probe since its construction.
class ProbeCount {
 public:
  explicit ProbeCount(const std::string& name)
      : counter_(get_probe_counter(name)), initial_count_(counter_) {}
  std::uint64_t get_count() const { return counter_ - initial_count_; }

 private:
  std::atomic<std::uint64_t>& counter_;
  std::uint64_t initial_count_;
};

// Blocks that no device operation can merge.
std::vector<Extent> make_scattered_extents(std::uint64_t block_count, std::uint64_t stamp) {
  const BlockData data = make_extent({0, 1}, stamp).data;
  std::vector<Extent> extents;
  extents.reserve(block_count);
  for (std::uint64_t index = 0; index < block_count; ++index) {
    extents.push_back({{2 * index, 1}, data});
  }
  return extents;
}

class WritePathTest : public BackendFixture {
 protected:
  static constexpr BlockRange kForwardedRange{0, 4 * kChunkBlockCount};

  // Spaces the batches, so that the volume has no backlog.
  void write_after_pause(BlockRange range, std::uint64_t stamp) {
    get_simulator().run_for(100ms);
    write_blocks(range, stamp);
  }

  void expect_on_all_replicas(BlockRange range, std::uint64_t stamp) {
    for (std::size_t index = 0; index < 3; ++index) {
      EXPECT_THAT(find_stamp(index, stamp), SizeIs(range.count)) << "node_index=" << index;
    }
  }

  std::vector<std::unique_ptr<BackendVolume>> open_volumes(TestHost& host, std::uint64_t count) {
    std::vector<std::unique_ptr<BackendVolume>> volumes;
    while (volumes.size() < count) {
      volumes.push_back(get_simulator().run_until_ready(
          host.backend->open_volume(VolumeId{++last_volume_id_}, Epoch{1})));
    }
    return volumes;
  }

  proto::WriteBlocksRequest make_request(std::uint64_t batch_number, const Extent& extent) {
    proto::WriteBlocksRequest request;
    request.set_map_version(cluster_->get_map().version());
    request.set_volume_id(to_integer(kVolumeId));
    request.set_epoch(1);
    request.set_batch_number(batch_number);
    request.add_first_blocks(extent.range.first);
    request.add_block_counts(static_cast<std::uint32_t>(extent.range.count));
    request.add_has_data(true);
    request.mutable_checksums()->Add(extent.data.checksums.begin(), extent.data.checksums.end());
    return request;
  }

  Future<Result<Message<proto::WriteBlocksResponse>>> send_request(
      std::size_t node_index, const proto::WriteBlocksRequest& request, BufferList payload) {
    return host_->rpc_client.call<proto::WriteBlocksResponse>(
        get_endpoint(get_node(node_index)), request, {.timeout = 1min}, std::move(payload));
  }

  // Keeps the first node's commit loop busy for at least 5 s with a write of another volume.
  void occupy_first_node() {
    get_device(0).get_options().min_latency = get_device(0).get_options().max_latency = 2s;
    const Extent extent = make_extent({0, 1}, 99);
    proto::WriteBlocksRequest request = make_request(1, extent);
    request.set_volume_id(++last_volume_id_);
    other_write_ = send_request(0, request, {extent.data.bytes});
    get_simulator().run_for(10ms);
    get_device(0).get_options().min_latency = get_device(0).get_options().max_latency = 1500ms;
  }

  std::uint64_t last_volume_id_ = to_integer(kVolumeId);
  Future<Result<Message<proto::WriteBlocksResponse>>> other_write_;
};

TEST_F(WritePathTest, HostSendsLargeWriteOnce) {
  start_three_nodes();
  NodeBandwidth& link = cluster_->get_fabric().bandwidths["host0"] = {.bytes_per_second = 1e9};
  write_after_pause(kForwardedRange, 7);
  EXPECT_LT(link.service_time / 1ns, 1.05 * static_cast<double>(kForwardedRange.get_size_bytes()));
  expect_on_all_replicas(kForwardedRange, 7);
}

TEST_F(WritePathTest, ConcurrentWritesOfVolumeShareDeviceLatency) {
  start_three_nodes();
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options().min_latency = get_device(index).get_options().max_latency =
        20ms;
  }
  const auto start_time = get_simulator().get_elapsed_time();
  write_blocks({0, 1}, 1);
  const Duration single_duration = get_simulator().get_elapsed_time() - start_time;
  std::vector<Future<Status>> writes;
  for (std::uint64_t block = 1; block <= 8; ++block) {
    writes.push_back(start_write({block, 1}, 2));
  }
  get_simulator().run_for(5 * single_duration / 2);
  for (Future<Status>& write : writes) {
    ASSERT_TRUE(write.is_ready());
    EXPECT_TRUE(write.get_value().is_ok());
  }
  expect_on_all_replicas({1, 8}, 2);
}

// With one version for both writes of block 0, a replica would ignore the discard.
TEST_F(WritePathTest, WriteOverCompletedPartOfBatchGetsNewVersion) {
  start_three_nodes();
  Future<Status> first = start_write({0, 1}, 1);
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options().min_latency = get_device(index).get_options().max_latency =
        20ms;
  }
  get_simulator().run_for(10ms);
  Future<Status> second = start_write({1, 1}, 2);
  ASSERT_TRUE(completes_within(first, 1s));
  ASSERT_FALSE(second.is_ready());
  Future<Status> discard = volume_->write({Extent{.range = {0, 1}}});
  ASSERT_TRUE(completes_within(discard, 1s));
  EXPECT_THAT(read_blocks({0, 2}), ElementsAre(0, 2));
}

TEST_F(WritePathTest, HostSendsDirectlyWhileReplicasCannotReachEachOther) {
  start_three_nodes();
  const std::uint64_t map_version = cluster_->get_map().version();
  for (std::size_t index = 0; index < 3; ++index) {
    cluster_->get_fabric().set_partitioned(get_node(index).record.name(),
                                           get_node((index + 1) % 3).record.name(), true);
  }
  const ProbeCount failed_fetches("storage.fetch_failed");
  for (std::uint64_t stamp = 1; stamp <= 30; ++stamp) {
    get_simulator().run_for(100ms);
    Future<Status> write = start_write(kForwardedRange, stamp);
    ASSERT_TRUE(completes_within(write, 300ms));
    ASSERT_TRUE(write.get_value().is_ok());
    expect_on_all_replicas(kForwardedRange, stamp);
  }
  // Once for each ordered pair of nodes.
  EXPECT_EQ(failed_fetches.get_count(), 6U);
  EXPECT_EQ(cluster_->get_map().version(), map_version);
}

TEST_F(WritePathTest, ForwardingResumesSoonAfterBriefFailure) {
  start_three_nodes();
  const auto write_repeatedly = [&](int count) {
    const ProbeCount forwards("storage.blocks_forwarded");
    for (int index = 0; index < count; ++index) {
      write_after_pause(kForwardedRange, 1);
    }
    return forwards.get_count();
  };
  const auto set_partitioned = [&](bool is_partitioned) {
    for (std::size_t index = 0; index < 3; ++index) {
      cluster_->get_fabric().set_partitioned(
          get_node(index).record.name(), get_node((index + 1) % 3).record.name(), is_partitioned);
    }
  };
  ASSERT_EQ(write_repeatedly(20), 40U);
  set_partitioned(true);
  ASSERT_EQ(write_repeatedly(1), 0U);
  set_partitioned(false);
  get_simulator().run_for(2s);
  EXPECT_EQ(write_repeatedly(20), 40U);
}

TEST_F(WritePathTest, OnlyPeriodicWriteWaitsForSendTimeRightAfterPreviousOne) {
  start_cluster({.node_count = 30});
  const auto time_next_write = [&] {
    write_blocks({0, 1}, 1);
    const auto start_time = get_simulator().get_elapsed_time();
    write_blocks({0, 1}, 2);
    return get_simulator().get_elapsed_time() - start_time;
  };
  EXPECT_LT(time_next_write(), 20ms);
  volume_->set_rate({.paid_iops = 1000, .weight = 1000, .is_destage_periodic = true});
  EXPECT_GE(time_next_write(), 45ms);
}

TEST_F(WritePathTest, SlowSourceDeviceDoesNotDelayOtherReplicas) {
  start_three_nodes();
  const ProbeCount forwards("storage.blocks_forwarded");
  get_device(0).get_options().min_latency = get_device(0).get_options().max_latency = 100ms;
  for (std::uint64_t stamp = 1; stamp <= 10; ++stamp) {
    get_simulator().run_for(100ms);
    Future<Status> write = start_write(kForwardedRange, stamp);
    get_simulator().run_for(20ms);
    EXPECT_THAT(find_stamp(1, stamp), SizeIs(kForwardedRange.count));
    EXPECT_THAT(find_stamp(2, stamp), SizeIs(kForwardedRange.count));
    EXPECT_FALSE(write.is_ready());
    ASSERT_TRUE(completes_within(write, 5s));
  }
  EXPECT_EQ(forwards.get_count(), 20U);
}

TEST_F(WritePathTest, FetchedDataThatFailsHostChecksumIsNotStored) {
  start_three_nodes();
  const Extent source_extent = make_extent({3, 1}, 7);
  proto::WriteBlocksRequest source_request = make_request(1, source_extent);
  source_request.add_fetch_counts(1);
  ASSERT_TRUE(get_simulator()
                  .run_until_ready(send_request(0, source_request, {source_extent.data.bytes}))
                  .is_ok());
  const proto::PlacementMap map = cluster_->get_map();
  const std::uint32_t source_id =
      std::ranges::find(map.shards(), get_node(0).record.name(), &proto::PlacementShard::node_name)
          ->id();
  proto::WriteBlocksRequest request = make_request(1, make_extent({3, 1}, 8));
  request.mutable_fetched_checksums()->Swap(request.mutable_checksums());
  request.add_sources(source_id + 1);
  const ProbeCount forwards("storage.blocks_forwarded");
  const auto response = get_simulator().run_until_ready(send_request(1, request, {}));
  ASSERT_TRUE(response.is_ok());
  EXPECT_EQ(forwards.get_count(), 1U);
  EXPECT_THAT(response->body.failed_source_ids(), ElementsAre(source_id));
  EXPECT_THAT(read_replica(1, {3, 1}), ElementsAre(0));

  request.set_sources(0, 1000);
  EXPECT_EQ(get_simulator().run_until_ready(send_request(1, request, {})).get_status().get_code(),
            ErrorCode::kUnavailable);
}

TEST_F(WritePathTest, VolumesShareCommitRounds) {
  constexpr std::uint64_t kNodeCount = 24;
  start_cluster(
      {.node_count = kNodeCount, .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 64}});
  const auto volumes = open_volumes(*host_, 16);
  const auto count_syncs = [&] {
    std::uint64_t count = 0;
    for (std::size_t index = 0; index < kNodeCount; ++index) {
      count += get_device(index).get_counters().sync_count;
    }
    return count;
  };
  const auto write_volumes_in_turn = [&] {
    std::vector<Future<Status>> writes;
    for (const auto& volume : volumes) {
      std::vector<Extent> extents;
      extents.reserve(4);
      for (std::uint64_t index = 0; index < 4; ++index) {
        extents.push_back(make_extent({index * kChunkBlockCount, 1}, 1));
      }
      writes.push_back(volume->write(std::move(extents)));
      get_simulator().run_for(1ms);
    }
    get_simulator().run_for(100ms);
    EXPECT_THAT(writes, Each(::testing::Property(&Future<Status>::is_ready, true)));
  };
  write_volumes_in_turn();
  const std::uint64_t initial_count = count_syncs();
  write_volumes_in_turn();
  // One round for each volume and node would be about 160.
  EXPECT_LE(count_syncs() - initial_count, 2 * kNodeCount);
}

TEST_F(WritePathTest, BacklogOfManyVolumesDrainsAtDeviceSpeed) {
  constexpr std::uint64_t kVolumesPerHost = 8;
  constexpr std::uint64_t kHostCount = 3;
  constexpr std::uint64_t kBlockCount = 200;
  constexpr Duration kServiceTime = 20ms;
  start_cluster({.node_count = 3,
                 .device_size_bytes = 256 * kMiB,
                 .placement = {.chunk_size_bytes = kMiB, .group_count = 8}});
  std::vector<std::unique_ptr<TestHost>> hosts;
  std::vector<std::unique_ptr<BackendVolume>> volumes;
  while (hosts.size() < kHostCount) {
    hosts.push_back(cluster_->create_host(fmt::format("host{}", hosts.size() + 1)));
    std::ranges::move(open_volumes(*hosts.back(), kVolumesPerHost), std::back_inserter(volumes));
  }
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options().service_time = kServiceTime;
  }
  const ProbeCount retries("backend.write_retried");
  std::vector<Future<Status>> writes;
  writes.reserve(volumes.size());
  for (const auto& volume : volumes) {
    writes.push_back(volume->write(make_scattered_extents(kBlockCount, 1)));
  }
  // Three times the hosts' timeout.
  const Duration device_time = kHostCount * kVolumesPerHost * kBlockCount * kServiceTime;
  EXPECT_TRUE(get_simulator().run_until(
      [&] { return std::ranges::all_of(writes, &Future<Status>::is_ready); },
      device_time * 12 / 10));
  for (Future<Status>& write : writes) {
    EXPECT_TRUE(write.is_ready() && write.get_value().is_ok());
  }
  EXPECT_EQ(retries.get_count(), 0U);
}

TEST_F(WritePathTest, RepeatedWriteInQueueIsExecutedOnce) {
  start_three_nodes();
  occupy_first_node();
  const ProbeCount merges("storage.repeated_write_merged");
  const Extent extent = make_extent({3, 1}, 7);
  const proto::WriteBlocksRequest request = make_request(1, extent);
  auto first = send_request(0, request, {extent.data.bytes});
  auto second = send_request(0, request, {extent.data.bytes});
  ASSERT_TRUE(completes_within(first, 10ms));
  EXPECT_EQ(first.get_value().get_status().get_code(), ErrorCode::kUnavailable);
  EXPECT_FALSE(second.is_ready());
  ASSERT_TRUE(completes_within(second, 30s));
  EXPECT_TRUE(second.get_value().is_ok());
  EXPECT_EQ(merges.get_count(), 1U);
  EXPECT_THAT(find_stamp(0, 7), SizeIs(1));
}

TEST_F(WritePathTest, SupersededWriteInQueueIsNotExecuted) {
  start_three_nodes();
  occupy_first_node();
  const Extent old_extent = make_extent({3, 1}, 7);
  const Extent new_extent = make_extent({5, 1}, 8);
  auto old_write = send_request(0, make_request(1, old_extent), {old_extent.data.bytes});
  auto new_write = send_request(0, make_request(2, new_extent), {new_extent.data.bytes});
  ASSERT_TRUE(completes_within(new_write, 30s));
  EXPECT_TRUE(new_write.get_value().is_ok());
  EXPECT_EQ(old_write.get_value().get_status().get_code(), ErrorCode::kUnavailable);
  EXPECT_THAT(find_stamp(0, 7), IsEmpty());
  EXPECT_THAT(find_stamp(0, 8), SizeIs(1));
}

TEST_F(WritePathTest, ExpiredWriteInQueueIsNotExecuted) {
  start_three_nodes();
  occupy_first_node();
  const Extent extent = make_extent({3, 1}, 7);
  proto::WriteBlocksRequest request = make_request(1, extent);
  request.set_timeout_ms(100);
  auto write = send_request(0, request, {extent.data.bytes});
  get_simulator().run_for(30s);
  EXPECT_TRUE(other_write_.get_value().is_ok());
  EXPECT_EQ(write.get_value().get_status().get_code(), ErrorCode::kUnavailable);
  EXPECT_THAT(find_stamp(0, 7), IsEmpty());
}

}  // namespace
}  // namespace twinblk::testing
