#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "backend/volume/deletion_evidence.h"
#include "backend/volume/format/map_format.h"
#include "backend/volume/volume_checker.h"
#include "base/probe.h"
#include "support/fake_storage/fake_storage.h"
#include "support/simulator/simulator.h"

namespace twinblk::stripe {

inline constexpr VolumeId kVolumeId{7};
// Other values identify the contents of a block.
inline constexpr std::uint64_t kUnwrittenValue = 0;
inline constexpr std::uint64_t kZeroedValue = 1;

// Each block starts with `value` and its own index.
inline Extent create_extent(BlockRange range, std::uint64_t value) {
  Buffer bytes = Buffer::allocate_zeroed(range.get_size_bytes());
  for (std::uint64_t index = 0; index < range.count; ++index) {
    const std::array header = {value, range.first + index};
    std::memcpy(&bytes.get_mutable_bytes()[index * kBlockSize], header.data(), sizeof(header));
  }
  return {range, BlockData::from_bytes(std::move(bytes))};
}

// Verifies that `extents` cover `range`, and returns the value of each block.
inline std::vector<std::uint64_t> decode_values(const std::vector<Extent>& extents,
                                                BlockRange range) {
  std::vector<std::uint64_t> values;
  for (const Extent& extent : extents) {
    CHECK(extent.range.first == range.first + values.size() && extent.range.count > 0);
    for (std::uint64_t index = 0; index < extent.range.count; ++index) {
      std::array header = {extent.is_unwritten ? kUnwrittenValue : kZeroedValue,
                           extent.range.first + index};
      if (!extent.is_zero()) {
        const BlockData block = extent.data.get_slice(index, 1);
        CHECK(compute_block_checksum(block.bytes.get_bytes()) == block.checksums[0]);
        std::memcpy(header.data(), block.bytes.get_bytes().data(), sizeof(header));
      }
      CHECK(header[1] == extent.range.first + index);
      values.push_back(header[0]);
    }
  }
  CHECK(values.size() == range.count);
  return values;
}

inline std::uint64_t get_probe_count(const std::string& event) {
  return get_probe_counter("stripe_volume." + event).load();
}

// One lease holder. Destroying it is a crash.
struct Holder {
  Holder(EventLoop& loop, FakeStorage& storage) : store(loop, storage), root(loop, storage) {}

  FakeStripeStore store;
  FakeRootRegister root;
  std::unique_ptr<StripeVolume> volume;
  Future<> anchoring;
};

// A volume on fake storage. The functions run the simulator until their operation is complete.
class VolumeFixture {
 public:
  explicit VolumeFixture(std::uint64_t seed = 1) : simulator(seed) {
    spdlog::set_level(spdlog::level::err);
    options.stripe_data_page_count = 64;
    storage.policy.min_coded_page_count = 8;
  }

  template <typename T>
  T run_operation(Future<T> operation) {
    return simulator.run_until_ready(operation, std::chrono::hours(1));
  }

  // Chooses sizes, delays and fault rates for a model test, and returns the blocks to use.
  BlockRange randomize_configuration() {
    using std::chrono::milliseconds;
    RandomSource& random = simulator.get_random();
    constexpr std::array<std::uint32_t, 5> kStripeSizes = {1, 8, 16, 64, 256};
    options.stripe_data_page_count = random.choose_element(kStripeSizes);
    const std::uint64_t max_block_count =
        std::min<std::uint64_t>(2500, 40 * options.stripe_data_page_count + 150);
    BlockRange blocks{.count = random.generate_between(max_block_count / 4, max_block_count)};
    blocks.first = random.generate_bool(0.5) ? 0 : kMaxVolumeSizeBytes / kBlockSize - 2500;
    if (!random.generate_bool(0.5)) {
      set_parent(blocks.first + random.generate_below(blocks.count));
    }
    options.memory = create_map_memory(random.generate_bool(0.3) ? 20 * kKiB : kGiB);
    options.idle_interval = milliseconds(random.generate_between(50, 5000));
    anchor_delay = random.generate_duration(milliseconds(1), milliseconds(50));
    storage.max_delay = random.generate_duration(milliseconds(0), milliseconds(10));
    storage.write_failure_probability = random.generate_bool(0.5) ? 0.1 : 0;
    storage.delete_failure_probability = random.generate_bool(0.5) ? 0.2 : 0;
    constexpr std::array<std::uint64_t, 4> kMergedBlockCounts = {0, 300, 2000, 100'000};
    options.min_merged_block_count = random.choose_element(kMergedBlockCounts);
    options.cheap_leaf_count = 0;
    return blocks;
  }

  // Returns a random part of `blocks`, often near their start.
  BlockRange generate_skewed_range(BlockRange blocks, std::uint64_t max_count) {
    RandomSource& random = simulator.get_random();
    const std::uint64_t offset =
        random.generate_below(random.generate_bool(0.3) ? blocks.count / 16 : blocks.count);
    return {blocks.first + offset,
            random.generate_between(1, std::min(max_count, blocks.count - offset))};
  }

  // Returns the previous holder, which is now fenced.
  std::unique_ptr<Holder> open_volume() {
    auto next = std::make_unique<Holder>(loop, storage);
    options.epoch = Epoch{to_integer(options.epoch) + 1};
    options.requirement.anchor = anchor;
    next->volume = *run_operation(open_stripe_volume(loop, next->store, next->root, options));
    next->anchoring = anchor_commits(*next->volume);
    return std::exchange(holder, std::move(next));
  }
  void crash_and_reopen() {
    holder.reset();
    open_volume();
  }
  // Call it while there is no holder.
  void set_parent(std::uint64_t block_count) {
    storage.root->mutable_parent()->set_block_count(block_count);
    set_required_features(*storage.root);
  }
  StripeVolume& get_volume() const { return *holder->volume; }

  void stage_extents(std::vector<Extent> extents) {
    const Status status =
        run_operation(get_volume().stage_extents(sequence + 1, std::move(extents)));
    CHECK(status.is_ok(), "{}", status);
  }
  void stage_blocks(BlockRange range, std::uint64_t value) {
    stage_extents({create_extent(range, value)});
  }
  void stage_zeroes(BlockRange range) { stage_extents({Extent{range}}); }
  Future<Result<CommitState>> start_commit(proto::RootChanges changes = {}) {
    ++sequence;
    return get_volume().commit_extents(sequence, sequence, std::move(changes));
  }
  CommitState commit_extents() { return *run_operation(start_commit()); }
  void write_blocks(BlockRange range, std::uint64_t value) {
    stage_blocks(range, value);
    commit_extents();
  }
  std::vector<std::uint64_t> read_values(BlockRange range) {
    return decode_values(*run_operation(get_volume().read(range)), range);
  }
  std::uint64_t read_value(std::uint64_t block) { return read_values({block, 1})[0]; }
  void finish_background_work() { simulator.run_for(std::chrono::seconds(10)); }
  void release_volume() { CHECK(run_operation(get_volume().collect_before_release()).is_ok()); }
  // The usage is exact only without runs, and a nearly full cluster ends them.
  void release_without_runs() {
    release_volume();
    verify_volume();
    storage.policy.garbage_allowance = 0.1;
    release_volume();
  }

  Result<CheckReport> run_checker(CheckOptions check_options = {}) {
    return run_operation(check_volume(observer.store, observer.root, check_options));
  }
  // Requires a consistent volume, whose replayed map equals the holder's.
  CheckReport verify_volume(CheckOptions check_options = {}) {
    while (true) {
      const MapDigest digest = *run_operation(get_volume().compute_map_digest());
      CheckReport report = *run_checker(check_options);
      EXPECT_TRUE(report.is_consistent()) << testing::PrintToString(report.problems);
      if (report.map_digest.version == digest.version) {
        EXPECT_EQ(report.map_digest.value, digest.value);
        return report;
      }
    }
  }

  // Deletes what the storage servers would.
  void sweep_stripes() {
    const Result<DeletionEvidence> evidence =
        run_operation(load_deletion_evidence(observer.store, *storage.root));
    for (auto next = storage.stripes.begin(); evidence.is_ok() && next != storage.stripes.end();) {
      if (const StripeId id = (next++)->first; evidence->excludes_stripe(id)) {
        storage.erase_stripe(id);
      }
    }
  }

  // Returns the stripe and the page that hold this version of a block.
  std::pair<FakeStripe*, std::uint32_t> find_block(std::uint64_t block, std::uint64_t value) {
    const std::uint32_t checksum = create_extent({block, 1}, value).data.checksums[0];
    for (auto& [id, stripe] : storage.stripes) {
      for (std::uint32_t page = 0; page < stripe.pages.size(); ++page) {
        if (stripe.pages[page].checksums[0] == checksum) {
          return {&stripe, page};
        }
      }
    }
    return {nullptr, 0};
  }

  // Returns the stripe and the page of the newest leaf with block 0.
  std::pair<FakeStripe*, std::uint32_t> find_first_leaf() {
    for (auto next = storage.stripes.rbegin(); next != storage.stripes.rend(); ++next) {
      FakeStripe& stripe = next->second;
      for (std::uint32_t page = 0; page < stripe.pages.size(); ++page) {
        const auto entries = decode_leaf(stripe.pages[page].bytes.get_bytes());
        if (entries.is_ok() && entries->size() > 100 && entries->front().first_block == 0) {
          return {&stripe, page};
        }
      }
    }
    return {nullptr, 0};
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  FakeStorage storage{kVolumeId};
  Holder observer{loop, storage};
  VolumeOptions options{.volume_id = kVolumeId, .memory = create_map_memory(kGiB)};
  Sequence sequence{};
  RootVersion anchor;
  bool is_anchoring = true;
  Duration anchor_delay = std::chrono::milliseconds(1);
  std::unique_ptr<Holder> holder;

 private:
  Future<> anchor_commits(StripeVolume& volume) {
    for (RootVersion version; volume.get_failure().is_ok();) {
      version = (co_await volume.wait_for_commit(version)).version;
      do {
        co_await loop.sleep_for(anchor_delay);
      } while (!is_anchoring);
      anchor = merge_anchors(anchor, version);
      volume.record_anchor(version);
    }
  }
};

class VolumeTest : public testing::Test, public VolumeFixture {};

}  // namespace twinblk::stripe
