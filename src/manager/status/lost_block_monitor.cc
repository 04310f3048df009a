#include "manager/status/lost_block_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/block_ranges.h"
#include "manager/images/clone_creation.h"
#include "manager/images/parent_chain.h"
#include "manager/images/snapshot_access.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/block_scan.h"
#include "metadata/lease/lost_ranges.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {
namespace {

using Ranges = std::vector<BlockRange>;
using Names = google::protobuf::RepeatedPtrField<std::string>;

constexpr Duration kPollInterval = std::chrono::seconds(2);
constexpr Duration kRetryInterval = std::chrono::minutes(1);
constexpr std::size_t kMaxConcurrentScanCount = 4;
constexpr int kMaxRecordedNameCount = 8;

bool has_had_lost_blocks(const proto::VolumeRecord& volume) {
  return volume.has_had_lost_blocks() || !volume.lost_ranges().empty();
}

bool is_damaged_or_clone(const proto::VolumeRecord& volume) {
  return has_had_lost_blocks(volume) || volume.has_parent();
}

// A snapshot or an image.
struct NamedState {
  std::string name;
  std::uint64_t snapshot_id = 0;
  std::uint64_t size_bytes = 0;
};

class LostBlockMonitor {
 public:
  explicit LostBlockMonitor(ManagerContext& context) : context_(context) {}

  Future<> examine_volumes_periodically() {
    while (true) {
      co_await context_.loop.sleep_for(kPollInterval);
      if (!context_.store.check_state().is_ok()) {
        continue;
      }
      previous_scans_ = std::exchange(scans_, {});
      std::vector<proto::VolumeRecord> updates = list_updates();
      previous_scans_.clear();
      for (const proto::VolumeRecord& record : updates) {
        const std::string key = make_volume_key(record.id());
        const Result<proto::VolumeRecord> stored =
            co_await context_.records.write_record(key, record);
        spdlog::debug("volume={}: storing its lost blocks: {}", record.name(), stored.get_status());
      }
    }
  }

 private:
  // The commit number is that of a volume's current state, and zero for a snapshot.
  using ScanKey = std::pair<SnapshotAddress, std::uint64_t>;

  std::vector<proto::VolumeRecord> list_updates() {
    std::vector<proto::VolumeRecord> updates;
    if (context_.cache.get_work_set(has_had_lost_blocks).empty()) {
      return updates;
    }
    for (const auto& [volume_id, candidate] : context_.cache.get_work_set(is_damaged_or_clone)) {
      const proto::VolumeRecord& volume = *candidate;
      if (is_unverified(volume) || volume.root_commit_number() == 0 ||
          volume.parent().is_incomplete() || !may_have_lost_blocks(volume)) {
        continue;
      }
      proto::VolumeRecord record = volume;
      *record.mutable_damaged_snapshot_names() =
          list_damaged_names(volume, list_snapshots(volume), volume.damaged_snapshot_names());
      *record.mutable_damaged_image_names() =
          list_damaged_names(volume, list_images(volume), volume.damaged_image_names());
      add_inherited_ranges(record);
      if (record.SerializeAsString() != volume.SerializeAsString()) {
        record.set_has_had_lost_blocks(true);
        updates.push_back(std::move(record));
      }
    }
    return updates;
  }

  bool may_have_lost_blocks(const proto::VolumeRecord& volume) const {
    return has_had_lost_blocks(volume) ||
           std::ranges::any_of(list_ancestor_ids(context_.cache, volume), [&](std::uint64_t id) {
             const proto::VolumeRecord* ancestor = context_.cache.find_volume(id);
             return ancestor != nullptr && has_had_lost_blocks(*ancestor);
           });
  }

  // Omits those that the root may still lack.
  std::vector<NamedState> list_snapshots(const proto::VolumeRecord& volume) const {
    std::vector<NamedState> states;
    for (const proto::SnapshotRecord& snapshot :
         list_cached_records<proto::SnapshotRecord>(context_, make_snapshot_key(volume.id(), ""))) {
      if (snapshot.state() == proto::SnapshotRecord::READY && !is_hidden(volume) &&
          std::ranges::count(volume.pending_snapshots(), snapshot.id(),
                             &proto::PendingSnapshot::id) == 0) {
        states.push_back({snapshot.name(), snapshot.id(), snapshot.size_bytes()});
      }
    }
    return states;
  }

  std::vector<NamedState> list_images(const proto::VolumeRecord& volume) const {
    std::vector<NamedState> states;
    for (const auto& [name, record] : context_.cache.get_image_table().get_images()) {
      if (record.source_volume_id() == volume.id() && record.is_complete()) {
        states.push_back({record.image().name(), record.image().id(), record.image().size_bytes()});
      }
    }
    return states;
  }

  // A state keeps its entry of `recorded_names` until its scan has completed.
  Names list_damaged_names(const proto::VolumeRecord& volume, const std::vector<NamedState>& states,
                           const Names& recorded_names) {
    Names names;
    for (const NamedState& state : states) {
      const Ranges* lost =
          find_lost_ranges({{VolumeId{volume.id()}, volume.root_group_id(), state.snapshot_id}, 0},
                           divide_rounding_up(state.size_bytes, kBlockSize));
      if (names.size() < kMaxRecordedNameCount &&
          (lost != nullptr ? !lost->empty() : std::ranges::count(recorded_names, state.name) > 0)) {
        *names.Add() = state.name;
      }
    }
    return names;
  }

  // The next lease holder keeps the ranges current. A salvage replaces its parent's lost blocks.
  void add_inherited_ranges(proto::VolumeRecord& clone) {
    const proto::ParentSnapshot& parent = clone.parent();
    if (!clone.has_parent() || is_hidden(clone) || !clone.lease().host().empty() ||
        !clone.lost_ranges().empty() ||
        parent.snapshot_id() == make_salvage_snapshot_id(clone.id())) {
      return;
    }
    const Ranges* lost =
        find_lost_ranges({decode_snapshot_address(parent), 0}, parent.block_count());
    if (lost != nullptr && !lost->empty()) {
      const SnapshotAddress address{VolumeId{clone.id()}, clone.root_group_id(), kRemainingStateId};
      lost = find_lost_ranges({address, clone.root_commit_number()}, parent.block_count());
    }
    if (lost != nullptr) {
      *clone.mutable_lost_ranges() = encode_lost_ranges(*lost);
    }
  }

  // Returns null until the scan has completed. A scan ends in the first round that omits this call.
  const Ranges* find_lost_ranges(const ScanKey& key, std::uint64_t block_count) {
    if (!scans_.contains(key)) {
      auto previous = previous_scans_.extract(key);
      scans_[key] = previous ? std::move(previous.mapped()) : repeat_scan(key.first, block_count);
    }
    Future<Ranges>& scan = scans_.at(key);
    return scan.is_ready() ? &scan.get_value() : nullptr;
  }

  Future<Ranges> repeat_scan(SnapshotAddress address, std::uint64_t block_count) {
    for (Backoff backoff(kPollInterval, kRetryInterval);;) {
      Result<Ranges> ranges = co_await scan_map(address, block_count);
      if (ranges.is_ok()) {
        co_return *std::move(ranges);
      }
      spdlog::debug("volume_id={}: cannot list the lost blocks of snapshot_id={:x}: {}",
                    address.volume_id, address.snapshot_id, ranges.get_status());
      co_await context_.loop.sleep_for(backoff.take_delay());
    }
  }

  Future<Result<Ranges>> scan_map(SnapshotAddress address, std::uint64_t block_count) {
    const Semaphore::Permit permit = co_await scan_permits_.acquire();
    const std::unique_ptr<LayeredVolume> layers = open_snapshot(context_, address);
    const BlockRange range{0, block_count};
    Ranges lost;
    for (std::uint64_t first = 0; first < block_count; first += kScanRegionBlockCount) {
      const BlockRange region = range.intersect({first, kScanRegionBlockCount});
      const Result<WrittenRanges> written = co_await layers->find_written_ranges(region);
      CO_RETURN_IF_ERROR(written);
      std::ranges::copy(written->lost, std::back_inserter(lost));
    }
    co_return decode_lost_ranges(encode_lost_ranges(merge_ranges(std::move(lost))));
  }

  ManagerContext& context_;
  Semaphore scan_permits_{kMaxConcurrentScanCount};
  std::map<ScanKey, Future<Ranges>> scans_;
  std::map<ScanKey, Future<Ranges>> previous_scans_;  // Empty between rounds.
};

}  // namespace

Future<> monitor_lost_blocks(ManagerContext& context) {
  LostBlockMonitor monitor(context);
  co_await monitor.examine_volumes_periodically();
}

}  // namespace twinblk
