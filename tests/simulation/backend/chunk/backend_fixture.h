#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>

#include "backend/chunk/node/disk_format.h"
#include "backend_cluster.h"
#include "base/probe.h"
#include "proto/storage.pb.h"
#include "support/stamped_blocks.h"

namespace twinblk::testing {

// A cluster with one host and one open volume. Its methods run the simulator.
class BackendFixture : public ::testing::Test {
 protected:
  static constexpr VolumeId kVolumeId{1};
  static constexpr std::uint64_t kChunkBlockCount = 16;

  void start_cluster(const BackendClusterOptions& options) {
    cluster_.emplace(options);
    ASSERT_TRUE(cluster_->wait_until_healthy(std::chrono::seconds(2)));
    host_ = cluster_->create_host("host0");
    volume_ = open_volume(*host_, Epoch{1});
  }

  // Every chunk is on all three nodes.
  void start_three_nodes() { start_cluster({.node_count = 3}); }

  Simulator& get_simulator() { return cluster_->get_simulator(); }
  TestStorageNode& get_node(std::size_t index) { return cluster_->get_nodes()[index]; }
  SimulatedDevice& get_device(std::size_t index) { return *get_node(index).devices.front(); }

  std::uint32_t count_groups(std::size_t node_index) {
    return cluster_->get_managers().front().process->controller->count_groups_on_node(
        get_node(node_index).record.name());
  }

  std::uint64_t get_allocated_bytes(std::size_t node_index) {
    return cluster_->get_shard_status(get_node(node_index))->allocated_bytes();
  }

  void set_file_system_sizes(std::optional<std::uint64_t> size_bytes) {
    for (std::size_t index = 0; index < cluster_->get_nodes().size(); ++index) {
      get_device(index).get_options().file_system_bytes = size_bytes;
    }
  }

  void restart_all_nodes() {
    for (TestStorageNode& node : cluster_->get_nodes()) {
      if (node.process) {
        cluster_->stop_node(node);
        cluster_->start_node(node);
      }
    }
  }

  std::unique_ptr<BackendVolume> open_volume(TestHost& host, Epoch epoch) {
    return get_simulator().run_until_ready(host.backend->open_volume(kVolumeId, epoch));
  }

  Future<Status> start_write(BlockRange range, std::uint64_t stamp) {
    return volume_->write({make_extent(range, stamp)});
  }

  // Writes the first block of each chunk.
  Future<Status> start_scattered_write(std::uint64_t chunk_count, std::uint64_t stamp) {
    std::vector<Extent> extents(chunk_count);
    for (std::uint64_t chunk = 0; chunk < chunk_count; ++chunk) {
      extents[chunk] = make_extent({chunk * kChunkBlockCount, 1}, stamp);
    }
    return volume_->write(std::move(extents));
  }

  void write_blocks(BlockRange range, std::uint64_t stamp) {
    const Status status = get_simulator().run_until_ready(start_write(range, stamp));
    ASSERT_TRUE(status.is_ok()) << status.get_message();
  }

  Stamps read_blocks(BlockRange range) {
    return decode_stamps(*get_simulator().run_until_ready(volume_->read(range)));
  }

  // Sends one extent to one replica, as a delayed message would.
  Status send_write(std::size_t node_index, std::uint64_t map_version, std::uint64_t batch_number,
                    const Extent& extent) {
    proto::WriteBlocksRequest request;
    request.set_map_version(map_version);
    request.set_volume_id(to_integer(kVolumeId));
    request.set_epoch(1);
    request.set_batch_number(batch_number);
    request.add_first_blocks(extent.range.first);
    request.add_block_counts(static_cast<std::uint32_t>(extent.range.count));
    request.add_has_data(!extent.is_zero());
    request.mutable_checksums()->Add(extent.data.checksums.begin(), extent.data.checksums.end());
    return cluster_
        ->call_shard<proto::EmptyResponse>(get_endpoint(get_node(node_index)), "host", request,
                                           {extent.data.bytes})
        .get_status();
  }

  // Returns no stamps if the node refuses.
  Stamps read_replica(std::size_t node_index, BlockRange range) {
    const Result<Buffer> bytes =
        cluster_->read_replica(get_endpoint(get_node(node_index)), kVolumeId, range);
    return bytes.is_ok() ? decode_stamps(*bytes) : Stamps();
  }

  template <typename T>
  bool completes_within(Future<T>& future, Duration timeout) {
    return get_simulator().run_until([&] { return future.is_ready(); }, timeout);
  }

  // Returns the device offsets of the blocks that hold `stamp`.
  std::vector<std::uint64_t> find_stamp(std::size_t node_index, std::uint64_t stamp) {
    std::vector<std::uint64_t> offsets;
    const std::uint64_t first_slot_block = get_layout(node_index).slots_offset / kBlockSize;
    for (const std::uint64_t index : get_device(node_index).get_written_blocks()) {
      const Buffer block = get_device(node_index).get_contents(index * kBlockSize, kBlockSize);
      if (index >= first_slot_block && decode_stamps(block).front() == stamp) {
        offsets.push_back(index * kBlockSize);
      }
    }
    return offsets;
  }

  storage::DeviceLayout get_layout(std::size_t node_index = 0) {
    return *storage::DeviceLayout::compute(get_device(node_index).get_size_bytes(),
                                           placement::get_geometry(cluster_->get_map()));
  }

  void corrupt_stamp(std::size_t node_index, std::uint64_t stamp) {
    const std::vector<std::uint64_t> offsets = find_stamp(node_index, stamp);
    ASSERT_EQ(offsets.size(), 1U);
    get_device(node_index).corrupt_bytes(offsets.front());
  }

  void restart_with_contents(std::size_t node_index, const SimulatedDevice::Snapshot& contents) {
    cluster_->stop_node(get_node(node_index));
    get_device(node_index).restore_snapshot(contents);
    cluster_->start_node(get_node(node_index));
  }

  std::optional<BackendCluster> cluster_;
  std::unique_ptr<TestHost> host_;
  std::unique_ptr<BackendVolume> volume_;
};

}  // namespace twinblk::testing
