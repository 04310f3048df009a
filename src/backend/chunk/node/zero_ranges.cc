#include "backend/chunk/node/zero_ranges.h"

#include <algorithm>
#include <boost/icl/interval_map.hpp>
#include <optional>

namespace twinblk::storage {
namespace {

using VersionMap =
    boost::icl::interval_map<std::uint32_t, BlockVersion, boost::icl::partial_absorber, std::less,
                             boost::icl::inplace_max>;

void raise_versions(VersionMap& versions, const ZeroRange& range) {
  versions.add(std::pair(VersionMap::interval_type::right_open(range.first_chunk, range.end_chunk),
                         range.version));
}

// Adds the changes after which the ranges hold the higher of their own versions and `ranges`.
void overlay_ranges(const ChunkIndex& index, const ChunkKey& key,
                    const std::vector<ZeroRange>& ranges, ZeroRangeChanges& changes) {
  VersionMap versions;
  absl::btree_map<std::uint32_t, ZeroRange> replaced_ranges;  // By end_chunk.
  for (const ZeroRange& range : ranges) {
    raise_versions(versions, range);
    // Adjacent ranges are included, because those of an equal version join.
    std::optional<ZeroRange> stored =
        index.find_next_range(key.with_chunk(std::max(range.first_chunk, 1U) - 1));
    for (; stored && stored->first_chunk <= range.end_chunk;
         stored = index.find_next_range(key.with_chunk(stored->end_chunk))) {
      raise_versions(versions, *stored);
      replaced_ranges.emplace(stored->end_chunk, *stored);
    }
  }
  for (const auto& [interval, version] : versions) {
    const ZeroRange range{boost::icl::first(interval), boost::icl::last_next(interval), version};
    const auto stored = replaced_ranges.find(range.end_chunk);
    if (stored != replaced_ranges.end() && stored->second == range) {
      replaced_ranges.erase(stored);
    } else {
      changes.added_ranges.push_back(range);
    }
  }
  for (const auto& [end_chunk, range] : replaced_ranges) {
    changes.erased_keys.push_back(key.with_range(range));
  }
}

// Visits segments in ascending order. A segment is a chunk record, or a part of a zero range that
// has none. Consecutive segments that may be joined form a run, which becomes one range.
class CompactionPlanner {
 public:
  CompactionPlanner(const ChunkIndex& index, const ChunkKey& key, const Compaction& compaction)
      : index_(index),
        key_(key),
        compaction_(compaction),
        is_exact_(compaction.started_version == BlockVersion()) {}

  ZeroRangeChanges plan_changes() {
    for (const std::uint32_t seed : compaction_.seed_chunks) {
      if (const std::uint32_t start = find_previous_start(seed); start > position_) {
        finish_run();
        position_ = start;
      }
      // The last segment visited is the seed's successor.
      while (last_start_ <= seed && visit_next_segment()) {
      }
    }
    finish_run();
    overlay_ranges(index_, key_, ranges_, changes_);
    return std::move(changes_);
  }

 private:
  // Returns a chunk of the last segment that starts before `chunk_index`.
  std::uint32_t find_previous_start(std::uint32_t chunk_index) const {
    const ChunkRecord* record = index_.find_previous_chunk(key_.with_chunk(chunk_index));
    const std::optional<ZeroRange> range = index_.find_previous_range(key_.with_chunk(chunk_index));
    if (record == nullptr) {
      return range ? range->first_chunk : chunk_index;
    }
    const std::uint32_t record_chunk = record->chunk_index.value();
    return range && std::min(range->end_chunk, chunk_index) > record_chunk + 1
               ? std::max(range->first_chunk, record_chunk + 1)
               : record_chunk;
  }

  bool visit_next_segment() {
    const ChunkRecord* record = index_.find_next_chunk(key_.with_chunk(position_));
    const std::optional<ZeroRange> range = index_.find_next_range(key_.with_chunk(position_));
    if (record == nullptr && !range) {
      return false;
    }
    const std::uint32_t record_chunk = record != nullptr ? record->chunk_index.value() : kNoIndex;
    ZeroRange segment;
    if (range && std::max(range->first_chunk, position_) < record_chunk) {
      segment = {std::max(range->first_chunk, position_), std::min(range->end_chunk, record_chunk),
                 range->version};
      record = nullptr;
    } else {
      segment = {record_chunk, record_chunk + 1, record->max_version.decode()};
    }
    last_start_ = segment.first_chunk;
    position_ = segment.end_chunk;
    if ((record != nullptr && !is_replaceable(*record)) ||
        (!is_exact_ && segment.version > compaction_.started_version)) {
      finish_run();
      return true;
    }
    if (segment_count_ == 0 || !can_join(segment)) {
      finish_run();
      run_ = segment;
    }
    run_.end_chunk = segment.end_chunk;
    run_.version = std::max(run_.version, segment.version);
    ++segment_count_;
    if (record != nullptr) {
      run_keys_.push_back(record->get_key());
      frees_table_ |= record->has_table();
    }
    return true;
  }

  bool is_replaceable(const ChunkRecord& record) const {
    const BlockVersion zero_version = record.zero_version.decode();
    if (record.has_slot() || record.max_version.decode() == BlockVersion()) {
      return false;
    }
    if (is_exact_) {
      return zero_version == record.max_version.decode();
    }
    // In a clone, the unwritten blocks of a partly zeroed chunk show the image.
    return zero_version != BlockVersion() ||
           record.chunk_index.value() >= compaction_.image_chunk_count;
  }

  // The chunks between the run and `segment` are unwritten, or belong to other groups.
  bool can_join(const ZeroRange& segment) const {
    if (is_exact_ && segment.version != run_.version) {
      return false;
    }
    const std::uint32_t end_chunk =
        std::min(segment.first_chunk, is_exact_ ? kNoIndex : compaction_.image_chunk_count);
    for (std::uint32_t chunk_index = run_.end_chunk; chunk_index < end_chunk; ++chunk_index) {
      if (index_.get_geometry().get_group_index(key_.volume_id, chunk_index) == key_.group_index) {
        return false;
      }
    }
    return true;
  }

  void finish_run() {
    if (segment_count_ > 1 || frees_table_) {
      ranges_.push_back(run_);
      changes_.erased_keys.insert(changes_.erased_keys.end(), run_keys_.begin(), run_keys_.end());
    }
    run_keys_.clear();
    segment_count_ = 0;
    frees_table_ = false;
  }

  const ChunkIndex& index_;
  ChunkKey key_;
  const Compaction& compaction_;
  bool is_exact_;
  std::uint32_t position_ = 0;    // The end of the last segment.
  std::uint32_t last_start_ = 0;  // Its start.
  ZeroRange run_;
  std::size_t segment_count_ = 0;
  bool frees_table_ = false;
  std::vector<ChunkKey> run_keys_;
  std::vector<ZeroRange> ranges_;
  ZeroRangeChanges changes_;
};

bool is_redundant(const ChunkRecord& record, BlockVersion version) {
  return !record.has_slot() && record.max_version.decode() <= version;
}

}  // namespace

ZeroRangeChanges plan_compaction(const ChunkIndex& index, const ChunkKey& key,
                                 const Compaction& compaction) {
  return CompactionPlanner(index, key, compaction).plan_changes();
}

bool needs_zero_version(const ChunkRecord& record, BlockVersion version) {
  return record.zero_version.decode() < version && !is_redundant(record, version);
}

ZeroRange clip_to_batch(const ChunkIndex& index, const ChunkKey& key, ZeroRange range) {
  std::size_t count = 0;
  for (const ChunkRecord* record = index.find_next_chunk(key.with_chunk(range.first_chunk));
       record != nullptr && record->chunk_index.value() < range.end_chunk;
       record = index.find_next_chunk(key.with_chunk(record->chunk_index.value() + 1))) {
    if (count++ == kMaxZeroBatchSize) {
      range.end_chunk = record->chunk_index.value();
    }
  }
  count = 0;
  for (auto stored = index.find_next_range(key.with_chunk(range.first_chunk));
       stored && stored->first_chunk < range.end_chunk;
       stored = index.find_next_range(key.with_chunk(stored->end_chunk))) {
    if (count++ == kMaxZeroBatchSize) {
      range.end_chunk = stored->first_chunk;
    }
  }
  return range;
}

Result<ZeroRangeChanges> plan_range_merge(const ChunkIndex& index, const ChunkKey& key,
                                          ZeroRange range) {
  ZeroRangeChanges changes;
  bool has_conflict = clip_to_batch(index, key, range) != range;
  for (const ChunkRecord* record = index.find_next_chunk(key.with_chunk(range.first_chunk));
       !has_conflict && record != nullptr && record->chunk_index.value() < range.end_chunk;
       record = index.find_next_chunk(key.with_chunk(record->chunk_index.value() + 1))) {
    has_conflict = needs_zero_version(*record, range.version);
    if (is_redundant(*record, range.version)) {
      changes.erased_keys.push_back(record->get_key());
    }
  }
  if (has_conflict) {
    return make_error(ErrorCode::kConflict,
                      "volume_id={} has new records between first_chunk={} and end_chunk={}",
                      key.volume_id, range.first_chunk, range.end_chunk);
  }
  overlay_ranges(index, key, {range}, changes);
  return changes;
}

}  // namespace twinblk::storage
