#include "host/destage/round_contents.h"

#include <deque>
#include <utility>

#include "base/paid_io.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

constexpr std::size_t kExtentsPerSlice = 64;
// One slice verifies a batch. The limits also bound the reads that a log write can queue behind.
constexpr std::size_t kMaxBatchExtents = 16;
constexpr std::uint64_t kMaxBatchBytes = 128 * kKiB;
constexpr std::size_t kMaxBatchesInFlight = 8;

}  // namespace

void RoundContents::add_extent(const DirtyExtent& extent) {
  assign_range(owners_, extent.range, Owner{.source_index = narrow_to_32_bits(sources_.size())});
  if (contents_.is_in_memory(extent.sequence)) {
    sources_.push_back(contents_.get_recent_extent(extent));
  } else {
    log_sources_.push_back({sources_.size(), extent});
    sources_.push_back({.range = extent.range});
  }
}

Future<Result<std::vector<Extent>>> RoundContents::read_extents() {
  const Status status = co_await read_log_sources();
  CO_RETURN_IF_ERROR(status);
  std::vector<Extent> extents;
  extents.reserve(owners_.size());
  for (const auto& [last_block, owner] : owners_) {
    const BlockRange range{owner.first_block, last_block - owner.first_block + 1ULL};
    Extent& source = sources_[owner.source_index];
    if (range == source.range || source.is_zero()) {
      extents.push_back({range, std::move(source.data)});
    } else {
      extents.push_back(
          {range, source.data.get_slice(range.first - source.range.first, range.count)});
    }
    if (extents.size() % kExtentsPerSlice == 0) {
      co_await scope_.context.loop.yield_to_requests();
    }
  }
  co_return std::move(extents);
}

Future<Status> RoundContents::read_log_sources() {
  std::deque<Future<Status>> batches;
  for (std::span<const LogSource> rest = log_sources_; !rest.empty() || !batches.empty();) {
    if (rest.empty() || batches.size() == kMaxBatchesInFlight) {
      const Status status = co_await batches.front();
      CO_RETURN_IF_ERROR(status);
      batches.pop_front();
      continue;
    }
    co_await scope_.context.loop.yield_to_requests();
    std::size_t count = 0;
    for (std::uint64_t size_bytes = 0;
         count < std::min(rest.size(), kMaxBatchExtents) && size_bytes < kMaxBatchBytes; ++count) {
      size_bytes += rest[count].extent.range.get_size_bytes();
    }
    batches.push_back(read_batch(rest.first(count)));
    rest = rest.subspan(count);
  }
  co_return Status();
}

Future<Status> RoundContents::read_batch(std::span<const LogSource> batch) {
  // A failover makes many volumes of a host destage a sealed fragment at once.
  const proto::Fragment* fragment =
      find_fragment(scope_.metadata.get_record(), batch.front().extent.sequence);
  const bool is_backlog = fragment != nullptr && fragment->is_sealed();
  if (!is_backlog) {
    co_await read_local_records(batch);
  }
  std::vector<std::pair<std::size_t, Future<Result<Extent>>>> reads;
  for (const LogSource& source : batch) {
    if (sources_[source.source_index].data.bytes.is_empty()) {
      reads.emplace_back(source.source_index, is_backlog
                                                  ? read_backlog_extent(source.extent)
                                                  : contents_.read_dirty_extent(source.extent));
    }
  }
  for (auto& [source_index, read] : reads) {
    Result<Extent> extent = co_await read;
    CO_RETURN_IF_ERROR(extent);
    sources_[source_index] = std::move(*extent);
  }
  co_return Status();
}

Future<Result<Extent>> RoundContents::read_backlog_extent(DirtyExtent extent) {
  Result<BlockData> data =
      co_await scope_.log_reader.read_blocks_in_background(extent.sequence, extent.range);
  CO_RETURN_IF_ERROR(data);
  co_return Extent{extent.range, std::move(*data)};
}

// Fills the sources that are whole records, as far as the local copy delivers them in time.
Future<> RoundContents::read_local_records(std::span<const LogSource> batch) {
  std::vector<RecordKey> keys;
  std::vector<std::size_t> source_indexes;
  std::uint64_t paid_io_count = 0;
  for (const auto& [source_index, extent] : batch) {
    const std::optional<RecordKey> key = scope_.log_reader.find_local_key(extent.sequence);
    if (key && contents_.get_index().get_header(extent.sequence).range == extent.range) {
      keys.push_back(*key);
      source_indexes.push_back(source_index);
      paid_io_count += count_paid_ios(extent.range.get_size_bytes());
    }
  }
  std::vector<BlockData> records =
      co_await scope_.log_reader.read_local_records(std::move(keys), paid_io_count);
  for (std::size_t index = 0; index < records.size(); ++index) {
    sources_[source_indexes[index]].data = std::move(records[index]);
  }
}

}  // namespace twinblk
