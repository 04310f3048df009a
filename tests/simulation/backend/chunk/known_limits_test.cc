// Open bugs of the backend, as expected failures.

#include "backend_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

class KnownLimitsTest : public BackendFixture {
 protected:
  // Returns a block that ends in the CRC32C of its other bytes, as release 0.1.0 checksummed it.
  static Extent make_self_checksummed_extent(std::byte value) {
    Buffer block = Buffer::allocate(kBlockSize);
    const std::span<std::byte> body = block.get_mutable_bytes().first(kBlockSize - 4);
    std::ranges::fill(body, value);
    const std::uint32_t checksum = compute_crc32c(body);
    std::memcpy(body.data() + body.size(), &checksum, sizeof(checksum));
    return {{0, 1}, BlockData::from_bytes(block, BlockChecksumType::kCrc32c)};
  }

  // Restarts the node with `new_block` wherever its device has `old_block`.
  void replace_stored_block(std::size_t node_index, const Buffer& old_block,
                            const Buffer& new_block) {
    SimulatedDevice::Snapshot contents = get_device(node_index).take_snapshot();
    int replaced_count = 0;
    for (auto& [index, block] : contents) {
      if (std::ranges::equal(block.get_bytes(), old_block.get_bytes())) {
        block = new_block;
        ++replaced_count;
      }
    }
    ASSERT_EQ(replaced_count, 1);
    restart_with_contents(node_index, contents);
  }
};

// journal/bugs/stale-block-with-old-checksum.md
TEST_F(KnownLimitsTest, LostWriteOfFirstReleaseIsDetected) {
  start_three_nodes();
  const Extent old_extent = make_self_checksummed_extent(std::byte{7});
  const Extent new_extent = make_self_checksummed_extent(std::byte{8});
  ASSERT_TRUE(get_simulator().run_until_ready(volume_->write({new_extent})).is_ok());
  replace_stored_block(0, new_extent.data.bytes, old_extent.data.bytes);
  ASSERT_TRUE(cluster_->wait_until_healthy());
  const Result<Buffer> block = cluster_->read_replica(get_endpoint(get_node(0)), kVolumeId, {0, 1});
  const bool is_stale = block.is_ok() && block->get_bytes().front() == std::byte{7};
  expect_at_most("stale_read_count", is_stale ? 1 : 0, 0, ExpectedFailure{.regression_limit = 1});
}

// journal/bugs/k13-slow-disk-during-rebuild.md
TEST_F(KnownLimitsTest, SlowDeviceDuringRebuildDelaysWritesOnlyUntilItsEviction) {
  constexpr BlockRange kRange{0, 512 * kChunkBlockCount};
  start_cluster({.device_size_bytes = 64 * kMiB});
  write_blocks(kRange, 7);
  get_device(3).get_options().service_time = 10ms;
  cluster_->stop_node(get_node(0));
  get_node(0).record.set_is_draining(true);
  get_simulator().run_for(1s);
  get_device(1).get_options() = {.min_latency = 20s, .max_latency = 20s};
  const Duration start_time = get_simulator().get_elapsed_time();
  ASSERT_TRUE(get_simulator().run_until_ready(start_scattered_write(16, 8)).is_ok());
  const std::chrono::duration<double> delay = get_simulator().get_elapsed_time() - start_time;
  expect_at_most("write_delay_s", delay.count(), 4, ExpectedFailure{.regression_limit = 15});
}

// journal/bugs/catch-up-suspends-slow-devices.md
TEST_F(KnownLimitsTest, CatchUpBetweenEquallySlowDevicesSuspendsNoNode) {
  constexpr std::uint64_t kBlockCount = 4 * kMiB / kBlockSize;  // Of a chunk.
  start_cluster({.node_count = 6, .device_size_bytes = kGiB, .placement = {.group_count = 16}});
  write_blocks({0, 32 * kBlockCount}, 7);
  for (std::size_t index = 0; index < 6; ++index) {
    get_device(index).get_options().service_time = 8ms;
  }
  std::vector<Extent> extents(32);
  for (std::uint64_t chunk = 0; chunk < extents.size(); ++chunk) {
    extents[chunk] = make_extent({chunk * kBlockCount, 1}, 8);
  }
  const auto& suspension_count = get_probe_counter("placement.slow_shard_suspended");
  const std::uint64_t initial_count = suspension_count;
  for (int count = 0; count < 40; ++count) {
    if (count == 10) {
      ASSERT_EQ(suspension_count, initial_count);
      cluster_->add_node();
    }
    ASSERT_TRUE(get_simulator().run_until_ready(volume_->write(extents)).is_ok());
    get_simulator().run_for(20ms);
  }
  expect_at_most("suspension_count", static_cast<double>(suspension_count - initial_count), 0,
                 ExpectedFailure{.regression_limit = 30, .is_deterministic = false});
}

}  // namespace
}  // namespace twinblk::testing
