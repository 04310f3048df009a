#include "backend/chunk/node/chunk_store.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>

#include "backend/chunk/node/chunk_reader.h"
#include "base/probe.h"
#include "support/simulator/simulated_device.h"

namespace twinblk::storage {
namespace {

using namespace std::chrono_literals;

// A table spans two pages, so a crash can keep either one.
constexpr Geometry kGeometry{.chunk_block_count = 256, .group_count = 1};
constexpr std::uint32_t kChunkCount = 5;

// Crashes a store during random updates. No other replica hides what it loses.
class CrashRun {
 public:
  CrashRun(std::uint64_t seed, bool is_protected) : is_protected_(is_protected), simulator_(seed) {
    Superblock superblock = *simulator_.run_until_ready(open_device(loop_, device_));
    superblock.map_id = 1;
    superblock.geometry = kGeometry;
    CHECK(simulator_.run_until_ready(format_store(device_, superblock, {0})).is_ok());
  }

  void run_crashes() {
    for (int crash = 0; crash < 12 && !testing::Test::HasFailure(); ++crash) {
      open_store();
      verify_blocks();
      if (is_protected_ && random_.generate_bool(0.3)) {
        fill_journal_half_as_version_2();
        open_store();
      }
      Future<> writer = write_continuously();
      simulator_.run_for(random_.generate_duration(0ms, random_.generate_bool(0.3) ? 60ms : 3ms));
      writer = {};
      store_ = nullptr;
      device_.crash(random_.generate_bool(0.3) ? CrashMode::kProcessKill : CrashMode::kPowerLoss);
    }
  }

 private:
  using BlockId = std::pair<std::uint32_t, std::uint32_t>;  // The chunk and block indexes.

  static ChunkKey get_key(std::uint32_t chunk_index) { return {0, VolumeId{1}, chunk_index}; }

  void open_store() {
    const Superblock superblock = *simulator_.run_until_ready(open_device(loop_, device_));
    const std::uint64_t cache_bytes = kBlockSize << random_.generate_below(7);
    auto metadata = simulator_.run_until_ready(load_store(device_, superblock, cache_bytes));
    store_ = std::make_unique<ChunkStore>(loop_, device_, *std::move(metadata),
                                          [](std::uint32_t) { FAIL() << "a table is damaged"; });
    ASSERT_TRUE(simulator_.run_until_ready(store_->wait_for_earlier_updates()).is_ok());
    ASSERT_TRUE(store_->get_index().is_complete(0));
    ASSERT_GE(store_->get_sequence(), std::exchange(opened_sequence_, store_->get_sequence()));
  }

  // Closes the store, and appends empty entries through the first half's overwrite buffer.
  void fill_journal_half_as_version_2() {
    simulator_.run_for(1s);
    DeviceLayout layout = store_->get_index().get_layout();
    store_ = nullptr;
    const std::uint64_t half_bytes = layout.journal_half_bytes;
    layout.journal_half_bytes = half_bytes * 3 / 2;
    const JournalPosition position =
        simulator_.run_until_ready(open_device(loop_, device_))->replay_position;
    MetadataJournal journal(device_, layout, position);
    ASSERT_TRUE(simulator_.run_until_ready(journal.replay_entries()).is_ok());
    while (position.half_index == 0 && journal.get_used_bytes() < half_bytes) {
      ASSERT_TRUE(simulator_.run_until_ready(journal.append_entry({})).is_ok());
    }
  }

  // The contents of a block are its batch number; zero stands for a zero block.
  ChunkUpdate generate_update() {
    const auto chunk_index = static_cast<std::uint32_t>(random_.generate_below(kChunkCount));
    ChunkUpdate update{ChunkUpdate::Kind::kMerge, get_key(chunk_index)};
    update.is_protected = is_protected_;
    BlockRun run{0, kGeometry.chunk_block_count, {1, ++batch_number_}};
    if (random_.generate_bool(0.05)) {
      update.contents.zero_version = run.version;
    } else {
      run.first_block = static_cast<std::uint32_t>(random_.generate_between(196, 208));
      run.block_count =
          static_cast<std::uint32_t>(random_.generate_between(1, is_protected_ ? 24 : 6));
      if (random_.generate_bool(0.7)) {
        Buffer bytes = Buffer::allocate(run.block_count * kBlockSize);
        std::fill_n(reinterpret_cast<std::uint64_t*>(bytes.get_mutable_bytes().data()),
                    bytes.get_size() / sizeof(batch_number_), batch_number_);
        run.kind = BlockRun::Kind::kData;
        run.data = BlockData::from_bytes(bytes);
      }
      update.contents.runs.push_back(run);
    }
    for (std::uint32_t index = run.first_block; index < run.get_end_block(); ++index) {
      pending_[{chunk_index, index}].push_back(run.kind == BlockRun::Kind::kData ? batch_number_
                                                                                 : 0);
    }
    return update;
  }

  Future<> write_continuously() {
    while (true) {
      std::vector<ChunkUpdate> updates(random_.generate_between(1, 4));
      std::ranges::generate(updates, [this] { return generate_update(); });
      Future<Status> commit = store_->commit_updates(std::move(updates));
      const Status status = co_await commit;
      CHECK(status.is_ok(), "{}", status);
      for (const auto& [block_id, contents] : std::exchange(pending_, {})) {
        expected_[block_id] = contents.back();
      }
    }
  }

  // A block of the interrupted updates may be old or new, or bad unless they are protected. All
  // others must be intact.
  void verify_blocks() {
    constexpr std::uint64_t kBadContents = ~std::uint64_t{0};
    for (std::uint32_t chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
      const ChunkReadResult result = *simulator_.run_until_ready(
          read_chunk(*store_, {get_key(chunk_index), 0, kGeometry.chunk_block_count}));
      std::vector<std::uint64_t> actual(kGeometry.chunk_block_count);
      for (const BlockRun& run : result.contents.runs) {
        for (std::uint32_t offset = 0; offset < run.block_count; ++offset) {
          std::uint64_t& contents = actual[run.first_block + offset];
          contents = run.kind == BlockRun::Kind::kBad ? kBadContents : 0;
          if (run.kind == BlockRun::Kind::kData) {
            std::memcpy(&contents, &run.data.bytes.get_bytes()[offset * kBlockSize],
                        sizeof(contents));
          }
        }
      }
      for (std::uint32_t index = 0; index < actual.size(); ++index) {
        const auto pending = pending_.find({chunk_index, index});
        std::uint64_t& expected = expected_[{chunk_index, index}];
        if (pending != pending_.end() && ((actual[index] == kBadContents && !is_protected_) ||
                                          std::ranges::count(pending->second, actual[index]) > 0)) {
          expected = actual[index];
        }
        ASSERT_EQ(actual[index], expected) << "chunk_index=" << chunk_index << " block=" << index;
      }
    }
    pending_.clear();
  }

  bool is_protected_;
  std::uint64_t opened_sequence_ = 0;
  Simulator simulator_;
  RandomSource& random_ = simulator_.get_random();
  SimulatedEventLoop loop_{simulator_};
  SimulatedDevice device_{loop_, 16 * kMiB};
  std::unique_ptr<ChunkStore> store_;
  std::uint64_t batch_number_ = 0;
  std::map<BlockId, std::uint64_t> expected_;
  std::map<BlockId, std::vector<std::uint64_t>> pending_;
};

TEST(ChunkStoreTest, CrashDamagesOnlyBlocksOfUnfinishedUpdates) {
  spdlog::set_level(spdlog::level::err);
  for (std::uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    CrashRun(seed, /*is_protected=*/false).run_crashes();
  }
  EXPECT_GT(get_probe_counter("storage.replayed_unfinished_checkpoint"), 0U);
  EXPECT_GT(get_probe_counter("storage.torn_journal_entry"), 0U);
  EXPECT_GT(get_probe_counter("storage.bad_block_found"), 0U);
}

TEST(ChunkStoreTest, CrashDamagesNoBlockOfProtectedUpdates) {
  for (std::uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    CrashRun(seed, /*is_protected=*/true).run_crashes();
  }
  EXPECT_GT(get_probe_counter("storage.block_restored_from_buffer"), 0U);
}

TEST(DeviceLayoutTest, RegionsFitAndMetadataIsSmall) {
  for (const std::uint64_t size_bytes : {8 * kMiB, kGiB + kBlockSize, 90 * kTiB}) {
    const DeviceLayout layout = *DeviceLayout::compute(size_bytes, {1024, 16384});
    EXPECT_LE(layout.slots_offset + layout.slot_capacity * layout.slot_bytes, size_bytes);
    EXPECT_LE(layout.slots_offset, 3 * kMiB + size_bytes / 30);
  }
  EXPECT_FALSE(DeviceLayout::compute(8 * kMiB, {4096, 1}).is_ok());
}

}  // namespace
}  // namespace twinblk::storage
