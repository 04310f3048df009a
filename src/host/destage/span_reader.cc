#include "host/destage/span_reader.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/paid_io.h"
#include "base/work_counters.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

// Guest requests run between slices, which take about 10 microseconds.
constexpr std::size_t kExtentsPerSlice = 32;
constexpr std::size_t kListedExtentsPerSlice = 256;
constexpr std::size_t kCopiedExtentsPerSlice = 2048;
constexpr std::uint64_t kRecordsPerBucket = 512;
// A part of a record takes two device reads, so the record is read whole if a batch needs this
// part.
constexpr std::uint64_t kWholeRecordDivisor = 8;
// One slice verifies a batch. The limits also bound the reads that a log write can queue behind.
constexpr std::size_t kMaxBatchExtents = 16;
constexpr std::uint64_t kMaxBatchBytes = 128 * kKiB;
constexpr std::size_t kMaxBatchesInFlight = 8;

struct SpanEntry {
  std::uint32_t first_block = 0;
  Sequence sequence{};
};

}  // namespace

Future<> SpanReader::index_records(Sequence start, Sequence end) {
  IntervalMap<SpanEntry> entries;
  for (Sequence sequence = start; sequence < end;) {
    ++sequence;
    assign_range(entries, contents_.get_index().get_header(sequence).range,
                 SpanEntry{.sequence = sequence});
    if (to_integer(sequence) % kExtentsPerSlice == 0) {
      co_await scope_.context.loop.yield_to_requests();
    }
  }
  extents_.reserve(entries.size());
  // A run of adjacent extents is in the bucket of its first one.
  std::vector<std::vector<DirtyExtent>> buckets(divide_rounding_up(end - start, kRecordsPerBucket));
  std::vector<DirtyExtent>* bucket = nullptr;
  while (!entries.empty()) {
    auto entry = entries.begin();
    for (std::size_t count = 0; count < kListedExtentsPerSlice && entry != entries.end();
         ++count, ++entry) {
      const auto [first_block, sequence] = entry->second;
      if (bucket == nullptr || bucket->back().range.get_end() != first_block) {
        bucket = &buckets[(sequence - start - 1) / kRecordsPerBucket];
      }
      bucket->push_back({{first_block, entry->first - first_block + 1ULL}, sequence});
      block_count_ += count_data_blocks(bucket->back());
    }
    entries.erase(entries.begin(), entry);
    if (!entries.empty()) {
      co_await scope_.context.loop.yield_to_requests();
    }
  }
  for (std::vector<DirtyExtent>& extents : buckets) {
    for (const DirtyExtent& extent : std::exchange(extents, {})) {
      extents_.push_back(extent);
      if (extents_.size() % kCopiedExtentsPerSlice == 0) {
        co_await scope_.context.loop.yield_to_requests();
      }
    }
  }
}

std::uint64_t SpanReader::count_data_blocks(const DirtyExtent& extent) const {
  return extent.range.count == 1 || contents_.get_index().get_header(extent.sequence).is_zero
             ? 1
             : extent.range.count;
}

Future<Result<std::vector<Extent>>> SpanReader::read_round(std::uint64_t max_io_count) {
  const std::size_t first_index = taken_count_;
  for (std::uint64_t block_count = 0, io_count = 0; taken_count_ < extents_.size() &&
                                                    block_count < kMaxRoundBlockCount &&
                                                    io_count < max_io_count;) {
    const std::uint64_t count = count_data_blocks(extents_[taken_count_++]);
    block_count += count;
    io_count += count_paid_ios(count * kBlockSize);
  }
  const std::span extents = std::span(extents_).subspan(first_index, taken_count_ - first_index);
  std::ranges::sort(extents, {}, [](const DirtyExtent& extent) { return extent.range.first; });
  Result<std::vector<Extent>> round = co_await read_extents(extents);
  if (is_log_damage(round.get_status()) && follows_damage_) {
    std::vector<DirtyExtent> failed_blocks;
    round = co_await read_damaged_extents(extents, failed_blocks);
    if (is_log_damage(round.get_status())) {
      if (!expired_blocks_.empty()) {
        co_await find_later_damage(failed_blocks);
      }
      unreadable_extents_ = std::move(failed_blocks);
    }
  }
  if (!round.is_ok()) {
    taken_count_ = first_index;
  }
  co_return std::move(round);
}

// The copies may be damaged in different blocks of one record.
Future<Result<std::vector<Extent>>> SpanReader::read_damaged_extents(
    std::span<const DirtyExtent> extents, std::vector<DirtyExtent>& failed_blocks) {
  std::vector<Extent> round;
  Status damage;
  for (const DirtyExtent& extent : extents) {
    Result<std::vector<Extent>> whole = co_await read_extents(std::span(&extent, 1));
    if (!is_log_damage(whole.get_status())) {
      CO_RETURN_IF_ERROR(whole);
      round.push_back(std::move(whole->front()));
      continue;
    }
    for (std::uint64_t block = extent.range.first; block < extent.range.get_end(); ++block) {
      const DirtyExtent part{{block, 1}, extent.sequence};
      Result<Extent> data = co_await read_backlog_extent(part);
      const ErrorCode code = data.get_status().get_code();
      const auto expired = expired_blocks_.find({part.sequence, block});
      if (data.is_ok()) {
        round.push_back(*std::move(data));
      } else if (!is_log_damage(data.get_status())) {
        unreadable_extents_ = {part};
        co_return data.get_status();
      } else if (expired != expired_blocks_.end() &&
                 (code == ErrorCode::kCorruption || code == expired->second)) {
        round.push_back({.range = part.range, .is_lost = true});
      } else {
        failed_blocks.push_back(part);
        damage = data.get_status();
      }
    }
  }
  CO_RETURN_IF_ERROR(damage);
  co_return std::move(round);
}

Future<> SpanReader::find_later_damage(std::vector<DirtyExtent>& failed_blocks) {
  for (auto rest = std::span<const DirtyExtent>(extents_).subspan(taken_count_); !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kMaxBatchExtents));
    rest = rest.subspan(batch.size());
    Result<std::vector<Extent>> extents = co_await read_extents(batch);
    if (is_log_damage(extents.get_status())) {
      extents = co_await read_damaged_extents(batch, failed_blocks);
    }
    if (!extents.is_ok() && !is_log_damage(extents.get_status())) {
      co_return;
    }
  }
}

Future<Result<std::vector<Extent>>> SpanReader::read_extents(std::span<const DirtyExtent> extents) {
  std::vector<Extent> round(extents.size());
  std::vector<LogSource> log_sources;
  for (std::size_t index = 0; index < round.size(); ++index) {
    if (index % kExtentsPerSlice == 0) {
      co_await scope_.context.loop.yield_to_requests();
    }
    const DirtyExtent& extent = extents[index];
    if (contents_.is_in_memory(extent.sequence)) {
      round[index] = contents_.get_recent_extent(extent);
    } else {
      round[index].range = extent.range;
      log_sources.push_back({extent, &round[index]});
    }
  }
  const Status status = co_await read_log_sources(std::move(log_sources));
  CO_RETURN_IF_ERROR(status);
  co_return std::move(round);
}

Future<Status> SpanReader::read_log_sources(std::vector<LogSource> sources) {
  // Neighbouring records then share a read of the log.
  std::ranges::sort(sources, {}, [](const LogSource& source) { return source.extent.sequence; });
  std::deque<Future<Status>> batches;
  for (std::span<const LogSource> rest = sources; !rest.empty() || !batches.empty();) {
    if (rest.empty() || batches.size() == kMaxBatchesInFlight) {
      const Status status = co_await batches.front();
      CO_RETURN_IF_ERROR(status);
      batches.pop_front();
      continue;
    }
    co_await scope_.context.loop.yield_to_requests();
    std::size_t count = 0;
    std::uint64_t size_bytes = 0;
    for (; count < std::min(rest.size(), kMaxBatchExtents) && size_bytes < kMaxBatchBytes;
         ++count) {
      size_bytes += rest[count].extent.range.get_size_bytes();
    }
    add_work_count(WorkKind::kDestagedLogBlocks, size_bytes / kBlockSize);
    batches.push_back(read_batch(rest.first(count)));
    rest = rest.subspan(count);
  }
  co_return Status();
}

Future<Status> SpanReader::read_batch(std::span<const LogSource> batch) {
  // A failover makes many volumes of a host destage a sealed fragment at once.
  const proto::Fragment* fragment =
      find_fragment(scope_.metadata.get_record(), batch.front().extent.sequence);
  const bool is_backlog = fragment != nullptr && fragment->is_sealed();
  if (!is_backlog) {
    co_await read_local_records(batch);
  }
  std::vector<std::pair<LogSource, Future<Result<Extent>>>> reads;
  for (const LogSource& source : batch) {
    if (source.output->data.bytes.is_empty()) {
      reads.emplace_back(source, is_backlog ? read_backlog_extent(source.extent)
                                            : contents_.read_dirty_extent(source.extent));
    }
  }
  for (auto& [source, read] : reads) {
    Result<Extent> extent = co_await read;
    if (!extent.is_ok()) {
      unreadable_extents_ = {source.extent};
      co_return extent.get_status();
    }
    *source.output = std::move(*extent);
  }
  co_return Status();
}

Future<Result<Extent>> SpanReader::read_backlog_extent(DirtyExtent extent) {
  Result<BlockData> data =
      co_await scope_.log_reader.read_blocks_in_background(extent.sequence, extent.range);
  CO_RETURN_IF_ERROR(data);
  co_return Extent{extent.range, std::move(*data)};
}

// Fills the sources that are much of a record, as far as the local copy delivers them in time.
Future<> SpanReader::read_local_records(std::span<const LogSource> batch) {
  std::vector<RecordKey> keys;
  std::vector<std::span<const LogSource>> record_sources;
  std::uint64_t paid_io_count = 0;
  while (!batch.empty()) {
    const Sequence sequence = batch.front().extent.sequence;
    std::size_t source_count = 0;
    std::uint64_t block_count = 0;
    while (source_count < batch.size() && batch[source_count].extent.sequence == sequence) {
      block_count += batch[source_count++].extent.range.count;
    }
    const BlockRange range = contents_.get_index().get_header(sequence).range;
    if (const std::optional<RecordKey> key = scope_.log_reader.find_local_key(sequence);
        key && block_count * kWholeRecordDivisor >= range.count) {
      keys.push_back(*key);
      record_sources.push_back(batch.first(source_count));
      paid_io_count += count_paid_ios(range.get_size_bytes());
    }
    batch = batch.subspan(source_count);
  }
  std::vector<BlockData> records =
      co_await scope_.log_reader.read_local_records(std::move(keys), paid_io_count);
  for (std::size_t index = 0; index < records.size(); ++index) {
    BlockData& data = records[index];
    for (const auto& [extent, output] : record_sources[index]) {
      if (data.checksums.size() > extent.range.count) {
        const BlockRange range = contents_.get_index().get_header(extent.sequence).range;
        output->data = data.get_slice(extent.range.first - range.first, extent.range.count);
      } else {
        output->data = std::exchange(data, {});
      }
    }
  }
}

}  // namespace twinblk
