#include "backend/chunk/node/bad_block_reporter.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "backend/chunk/node/chunk_reader.h"
#include "base/probe.h"
#include "support/simulator/simulated_device.h"

namespace twinblk::storage {
namespace {

using namespace std::chrono_literals;

constexpr ChunkKey kKey{0, VolumeId{1}, 0};

class BadBlockReporterTest : public ::testing::Test {
 protected:
  BadBlockReporterTest() {
    spdlog::set_level(spdlog::level::err);
    Superblock superblock = *simulator.run_until_ready(open_device(loop, device));
    superblock.map_id = 1;
    superblock.geometry = {.chunk_block_count = 16, .group_count = 1};
    CHECK(simulator.run_until_ready(format_store(device, superblock, {0})).is_ok());
    restart_store();
    CHECK(simulator.run_until_ready(start_write(1)).is_ok());
  }

  void restart_store() {
    store = nullptr;
    device.crash(CrashMode::kProcessKill);
    const Superblock superblock = *simulator.run_until_ready(open_device(loop, device));
    auto metadata = simulator.run_until_ready(load_store(device, superblock, kMiB));
    store = std::make_unique<ChunkStore>(loop, device, *std::move(metadata), [](std::uint32_t) {});
  }

  // Fills the chunk's first block with `batch_number`.
  Future<Status> start_write(std::uint8_t batch_number) {
    Buffer bytes = Buffer::allocate(kBlockSize);
    std::ranges::fill(bytes.get_mutable_bytes(), std::byte{batch_number});
    ChunkUpdate update{ChunkUpdate::Kind::kMerge, kKey};
    update.contents.runs.push_back(
        {0, 1, {1, batch_number}, BlockRun::Kind::kData, BlockData::from_bytes(bytes)});
    return store->commit_update(std::move(update));
  }

  std::uint64_t get_block_offset() const {
    const ChunkIndex& index = store->get_index();
    return index.get_layout().slots_offset +
           index.find_record(kKey)->slot_index.value() * index.get_layout().slot_bytes;
  }

  void interrupt_write(std::uint8_t batch_number) {
    {
      const Future<Status> write = start_write(batch_number);
      ASSERT_TRUE(simulator.run_until([&] {
        return device.get_contents(get_block_offset(), 1).get_bytes()[0] == std::byte{batch_number};
      }));
    }
    restart_store();
  }

  void expect_bad_block() {
    EXPECT_TRUE(simulator.run_until_ready(read_chunk(*store, {kKey, 0, 1}))->has_bad_blocks());
    simulator.run_for(1s);
    EXPECT_TRUE(store->get_index().get_repair_keys().contains(kKey));
  }

  std::uint64_t get_corruption_count() const { return counter - initial_count; }

  const std::atomic<std::uint64_t>& counter = get_probe_counter("storage.corruption_found");
  const std::uint64_t initial_count = counter;
  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedDevice device{loop, 16 * kMiB};
  std::unique_ptr<ChunkStore> store;
};

TEST_F(BadBlockReporterTest, InterruptedWriteThatIsRepeatedIsNotCorruption) {
  interrupt_write(2);
  expect_bad_block();
  // A repair from a replica that has not received the write comes first.
  ASSERT_TRUE(simulator.run_until_ready(start_write(1)).is_ok());
  simulator.run_for(1min);
  ASSERT_TRUE(simulator.run_until_ready(start_write(2)).is_ok());
  simulator.run_for(BadBlockReporter::kReplayPeriod);
  EXPECT_EQ(get_corruption_count(), 0U);
  EXPECT_GT(get_probe_counter("storage.interrupted_write_repeated"), 0U);
}

TEST_F(BadBlockReporterTest, CorruptionFoundAfterRestartIsCountedEvenIfRepaired) {
  device.corrupt_bytes(get_block_offset());
  restart_store();
  expect_bad_block();
  ASSERT_TRUE(simulator.run_until_ready(start_write(1)).is_ok());
  simulator.run_for(BadBlockReporter::kReplayPeriod);
  EXPECT_EQ(get_corruption_count(), 1U);
}

TEST_F(BadBlockReporterTest, CorruptionAfterReplayPeriodIsCountedAtOnceAndOnce) {
  restart_store();
  simulator.run_for(BadBlockReporter::kReplayPeriod);
  device.corrupt_bytes(get_block_offset());
  expect_bad_block();
  expect_bad_block();
  EXPECT_EQ(get_corruption_count(), 1U);
}

TEST_F(BadBlockReporterTest, CorruptionInStoreThatStartedEmptyIsCountedAtOnce) {
  device.corrupt_bytes(get_block_offset());
  expect_bad_block();
  EXPECT_EQ(get_corruption_count(), 1U);
}

TEST_F(BadBlockReporterTest, ReadErrorAfterRestartIsCountedAtOnce) {
  restart_store();
  const TableReference table = simulator.run_until_ready(store->load_table(kKey));
  device.get_options().read_error_probability = 1;
  expect_bad_block();
  EXPECT_EQ(get_corruption_count(), 1U);
}

}  // namespace
}  // namespace twinblk::storage
