#include <algorithm>
#include <span>

#include "backend/volume/format/stripe_reader.h"
#include "backend/volume/map/block_versions.h"
#include "backend/volume/map/overlay.h"
#include "backend/volume/snapshot_reader.h"
#include "backend/volume/volume_checker.h"
#include "fuzz_targets.h"
#include "support/fake_storage/fake_storage.h"
#include "support/simulator/simulator.h"

namespace twinblk {
namespace stripe {
namespace {

constexpr VolumeId kVolumeId{1};
constexpr std::uint64_t kBlockCount = 40;

enum class Structure : std::uint8_t {
  kLeaf,
  kIndexPage,
  kBitmapPage,
  kFooter,
  kTail,
  kCommitRecord,
  kCheckpoint,
  kRunPage,
};

std::string create_input(Structure structure, std::span<const std::byte> bytes) {
  return static_cast<char>(structure) +
         std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

// The first byte selects the decoder. What it accepts must survive encoding and decoding.
bool decode_structure(std::string_view input) {
  if (input.empty()) {
    return false;
  }
  const std::span<const std::byte> bytes = std::as_bytes(std::span(input)).subspan(1);
  switch (static_cast<Structure>(input[0])) {
    case Structure::kLeaf: {
      constexpr BlockRange kFilter{3, 4};
      const Result<std::vector<MapEntry>> filtered = decode_leaf(bytes, kFilter);
      const Result<std::vector<MapEntry>> entries = decode_leaf(bytes);
      if (entries.is_ok()) {
        const EncodedLeaf leaf = encode_leaf(*entries, kBlockSize);
        CHECK(std::ranges::equal(*decode_leaf(leaf.page.get_bytes()),
                                 std::span(*entries).first(leaf.entry_count)));
        const std::vector<MapEntry> visible = list_visible_entries(*entries, {kAllGenerations});
        CHECK(std::ranges::is_sorted(visible, {}, &MapEntry::first_block));
        std::vector<MapEntry> clipped;
        for (const MapEntry& entry : *entries) {
          if (entry.get_range().overlaps(kFilter)) {
            clipped.push_back(entry.clip_to_range(kFilter));
          }
        }
        CHECK(*filtered == clipped);
      }
      return entries.is_ok();
    }
    case Structure::kIndexPage:
      return decode_index_page(bytes).is_ok();
    case Structure::kBitmapPage: {
      const Result<std::vector<LiveBitmap>> bitmaps = decode_bitmap_page(bytes);
      CHECK(!bitmaps.is_ok() ||
            *decode_bitmap_page(encode_bitmap_page(*bitmaps).get_bytes()) == *bitmaps);
      return bitmaps.is_ok();
    }
    case Structure::kFooter: {
      Bytes page(kBlockSize);
      std::ranges::copy_backward(bytes.last(std::min(bytes.size(), page.size())), page.end());
      return decode_tail_footer(page).is_ok();
    }
    case Structure::kTail:
      return decode_tail_payload(bytes, kVolumeId).is_ok();
    case Structure::kCommitRecord: {
      const Result<CommitRecord> record = decode_commit_record(bytes, kVolumeId);
      CHECK(!record.is_ok() ||
            decode_commit_record(encode_commit_record(*record), kVolumeId).is_ok());
      return record.is_ok();
    }
    case Structure::kCheckpoint: {
      const Result<Checkpoint> checkpoint = decode_checkpoint(bytes, kVolumeId);
      CHECK(!checkpoint.is_ok() ||
            decode_checkpoint(encode_checkpoint(*checkpoint), kVolumeId).is_ok());
      return checkpoint.is_ok();
    }
    case Structure::kRunPage: {
      const Result<std::vector<MapEntry>> entries = decode_run_page(bytes);
      if (entries.is_ok()) {
        const EncodedLeaf run = encode_run_page(*entries);
        CHECK(std::ranges::equal(*decode_run_page(run.page.get_bytes()),
                                 std::span(*entries).first(run.entry_count)));
        Overlay overlay;
        for (const MapEntry& entry : *entries) {
          overlay.assign_entry(entry);
        }
        CHECK(overlay.list_entries(kAllBlocks).size() == overlay.count_entries());
      }
      return entries.is_ok();
    }
  }
  return false;
}

// A holder of a volume on fake storage.
struct VolumeDriver {
  VolumeDriver(const FakeStorage& initial_storage, Epoch epoch) : storage(initial_storage) {
    options.epoch = epoch;
  }

  void open_volume() {
    volume = *simulator.run_until_ready(open_stripe_volume(loop, store, root, options));
  }

  // Overwrites every `stride`th block, and discards the last one. A damaged volume may not finish.
  void write_blocks(std::uint64_t stride, const proto::RootChanges& changes) {
    std::vector<Extent> extents;
    for (std::uint64_t block = 0; block < kBlockCount; block += stride) {
      extents.push_back({{block, 1}, BlockData::from_bytes(Buffer::allocate_zeroed(kBlockSize))});
    }
    extents.push_back({{kBlockCount, 1}});
    const Future<Status> stage = volume->stage_extents({}, std::move(extents));
    const Future<Result<CommitState>> commit = volume->commit_extents({}, {}, changes);
    simulator.run_for(std::chrono::milliseconds(200));
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  FakeStorage storage;
  FakeStripeStore store{loop, storage};
  FakeRootRegister root{loop, storage};
  VolumeOptions options{
      .volume_id = kVolumeId, .memory = create_map_memory(kMiB), .stripe_data_page_count = 8};
  std::unique_ptr<StripeVolume> volume;
};

// Adds a referenced snapshot, and reverts to snapshot 1 if `is_reverted`.
proto::RootChanges create_changes(std::uint64_t snapshot_id, bool is_reverted) {
  proto::RootChanges changes;
  changes.add_added_snapshot_ids(snapshot_id);
  proto::SnapshotReference& reference = *changes.add_added_references();
  reference.set_snapshot_id(snapshot_id);
  reference.set_kind(proto::SnapshotReference::IMAGE);
  if (is_reverted) {
    changes.mutable_revert()->set_snapshot_id(1);
    changes.mutable_revert()->set_request_id(snapshot_id);
    changes.add_deleted_snapshot_ids(snapshot_id);
  }
  return changes;
}

// It has a checkpoint with snapshots and every kind of map page, and one commit record.
const FakeStorage& get_initial_storage() {
  static const FakeStorage storage = [] {
    VolumeDriver driver(FakeStorage(kVolumeId), Epoch{1});
    driver.storage.policy.garbage_allowance = 100;
    driver.storage.root->mutable_parent()->set_block_count(2 * kBlockCount);
    driver.open_volume();
    driver.write_blocks(1, {});
    driver.write_blocks(4, create_changes(1, /*is_reverted=*/false));
    for (const std::uint64_t stride : {2U, 3U}) {
      driver.write_blocks(stride, create_changes(stride, /*is_reverted=*/stride == 3));
    }
    driver.write_blocks(20, {});
    // The next holder's first checkpoint has a run.
    driver.volume.reset();
    driver.options.epoch = Epoch{2};
    driver.options.min_merged_block_count = UINT64_MAX;
    driver.open_volume();
    driver.simulator.run_for(std::chrono::milliseconds(200));
    driver.write_blocks(5, create_changes(5, /*is_reverted=*/false));
    driver.storage.policy.garbage_allowance = 0.1;
    return driver.storage;
  }();
  return storage;
}

// Opens, checks, reads, writes and collects a volume whose checkpoint or last record is `input`.
// Returns true if the record passes its decoder, and so reaches the replay.
bool use_volume_with_record(std::string_view input) {
  if (input.empty() || input.size() > kRecordBytesPerPage) {
    return false;
  }
  const std::span<const std::byte> bytes = std::as_bytes(std::span(input)).subspan(1);
  VolumeDriver driver(get_initial_storage(), Epoch{3});
  Simulator& simulator = driver.simulator;
  const StoredStripe stripe = *simulator.run_until_ready(driver.store.write_stripe(
      {kVolumeId}, {*encode_tail({.record = {bytes.begin(), bytes.end()}}, 1)}, {}));
  if (static_cast<Structure>(input[0]) == Structure::kCheckpoint) {
    set_checkpoint(*driver.storage.root, stripe);
  } else {
    set_last_commit(*driver.storage.root, stripe);
  }
  static_cast<void>(simulator.run_until_ready(check_volume(driver.store, driver.root)));
  driver.open_volume();
  static_cast<void>(simulator.run_until_ready(driver.volume->read({0, 2 * kBlockCount})));
  const auto reader = simulator.run_until_ready(open_snapshot_reader(
      driver.loop, driver.store, driver.root, {kVolumeId, 5, driver.options.memory}));
  if (reader.is_ok()) {
    static_cast<void>(simulator.run_until_ready((*reader)->read({0, 2 * kBlockCount})));
    static_cast<void>(simulator.run_until_ready((*reader)->find_changed_ranges(2, kAllBlocks)));
  }
  driver.write_blocks(1, create_changes(6, /*is_reverted=*/true));
  return decode_structure(input);
}

std::vector<std::string> create_record_inputs() {
  VolumeDriver driver(get_initial_storage(), Epoch{3});
  const auto read_record = [&driver](const std::optional<StoredStripe>& stripe) {
    return driver.simulator.run_until_ready(read_tail(driver.store, stripe->pointer, {}))->record;
  };
  const proto::Root& root = *driver.storage.root;
  CHECK(root.has_checkpoint() && root.has_last_commit());
  CommitRecord revert = *decode_commit_record(read_record(get_last_commit(root)), kVolumeId);
  revert.changes = create_changes(5, /*is_reverted=*/true);
  return {create_input(Structure::kCommitRecord, encode_commit_record(revert)),
          create_input(Structure::kCheckpoint, read_record(get_checkpoint(root))),
          create_input(Structure::kCommitRecord, read_record(get_last_commit(root)))};
}

std::vector<std::string> create_structure_inputs() {
  std::vector<std::string> inputs = create_record_inputs();
  const auto add_input = [&inputs](Structure structure, std::span<const std::byte> bytes) {
    if (std::string input = create_input(structure, bytes); decode_structure(input)) {
      inputs.push_back(std::move(input));
    }
  };
  for (const auto& [id, stripe] : get_initial_storage().stripes) {
    for (const BlockData& page : stripe.pages) {
      const std::span<const std::byte> bytes = page.bytes.get_bytes();
      if (const Result<TailFooter> footer = decode_tail_footer(bytes); footer.is_ok()) {
        add_input(Structure::kFooter, bytes.last(24));
        add_input(Structure::kTail, bytes.first(footer->payload_size));
      } else {
        add_input(Structure::kLeaf, bytes.first(900));
        add_input(Structure::kIndexPage, bytes.first(24));
        add_input(Structure::kBitmapPage, bytes.first(1400));
        add_input(Structure::kRunPage, bytes.first(900));
      }
    }
  }
  for (char structure = 0; structure <= static_cast<char>(Structure::kRunPage); ++structure) {
    CHECK(std::ranges::any_of(inputs, [=](const auto& input) { return input[0] == structure; }));
  }
  return inputs;
}

}  // namespace
}  // namespace stripe

FuzzTarget create_stripe_format_target() {
  static const std::vector<std::string> inputs = stripe::create_structure_inputs();
  return {"stripe_format", stripe::decode_structure, inputs, 100000};
}

FuzzTarget create_stripe_replay_target() {
  static const std::vector<std::string> inputs = stripe::create_record_inputs();
  return {"stripe_replay", stripe::use_volume_with_record, inputs, 10000};
}

}  // namespace twinblk
