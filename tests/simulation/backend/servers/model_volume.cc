#include "model_volume.h"

#include <fmt/ranges.h>

namespace twinblk::stripe::testing {

using namespace std::chrono_literals;
using twinblk::testing::decode_stamps;
using twinblk::testing::make_blocks;

ModelVolume::ModelVolume(StripeCluster& cluster, VolumeId volume_id, std::uint64_t block_count)
    : cluster_(cluster),
      random_(cluster.get_simulator().get_random()),
      record_(create_test_volume(cluster, volume_id)),
      blocks_(block_count),
      last_stamp_(to_integer(volume_id) * 1'000'000'000) {
  record_.stripe_data_page_count = 32;
}

void ModelVolume::move_lease(TestClient& host, bool keeps_previous_write) {
  if (!holders_.empty() && holders_.back()->is_current) {
    holders_.back()->is_current = false;
    holders_.back()->readers.clear();
    if (!keeps_previous_write) {
      holders_.pop_back();
    }
  }
  Holder& holder = *holders_.emplace_back(std::make_unique<Holder>(Holder{&host}));
  holder.writer = run_holder(holder);
}

bool ModelVolume::release_host(const TestClient& host) {
  const bool is_holder = holders_.back()->host == &host;
  std::erase_if(holders_, [&](const auto& holder) { return holder->host == &host; });
  return is_holder;
}

void ModelVolume::record_result(const Status& status) {
  if (violation_.is_ok() && !status.is_ok()) {
    violation_ = make_error(ErrorCode::kInternal, "time_ms={} volume_id={}: {}",
                            cluster_.get_simulator().get_elapsed_time() / 1ms, record_.id, status);
  }
}

BlockRange ModelVolume::generate_range() {
  const std::uint64_t first = random_.generate_below(blocks_.size());
  const std::uint64_t max_count = random_.generate_bool(0.2) ? 48 : 3;
  return {first, random_.generate_between(1, std::min(max_count, blocks_.size() - first))};
}

void ModelVolume::dirty_random_ranges() {
  for (std::uint64_t count = random_.generate_between(1, 4); count > 0; --count) {
    const BlockRange range = generate_range();
    const bool is_zero = random_.generate_bool(range.count > 8 ? 0.6 : 0.15);
    for (std::uint64_t index = range.first; index < range.get_end(); ++index) {
      dirty_blocks_[index] = is_zero ? 0 : ++last_stamp_;
    }
  }
}

// Selects all or some of the dirty blocks.
std::vector<Extent> ModelVolume::start_batch(std::map<std::uint64_t, std::uint64_t>& batch) {
  const double probability = random_.generate_bool(0.7) ? 1 : 0.5;
  std::vector<std::pair<std::uint64_t, Stamps>> runs;
  for (const auto& [index, stamp] : dirty_blocks_) {
    if (!random_.generate_bool(probability)) {
      continue;
    }
    batch[index] = stamp;
    blocks_[index].history.push_back(stamp);
    if (runs.empty() || runs.back().first + runs.back().second.size() != index ||
        (runs.back().second.back() == 0) != (stamp == 0)) {
      runs.emplace_back(index, Stamps());
    }
    runs.back().second.push_back(stamp);
  }
  std::vector<Extent> extents;
  extents.reserve(runs.size());
  for (const auto& [first, stamps] : runs) {
    extents.push_back({{first, stamps.size()}, stamps[0] == 0 ? BlockData() : make_blocks(stamps)});
  }
  return extents;
}

// A holder whose uncommitted stripe is gone takes a new lease.
Future<> ModelVolume::run_holder(Holder& holder) {
  while (holder.is_current && violation_.is_ok()) {
    holder.readers.clear();
    holder.lease = std::make_unique<TestHolder>(*holder.host, record_);
    const Status status = co_await write_under_lease(holder);
    if (holder.is_current && status.get_code() != ErrorCode::kFenced) {
      record_result(status);
    }
  }
}

Future<Status> ModelVolume::write_under_lease(Holder& holder) {
  Status status = co_await holder.lease->acquire_root();
  CO_RETURN_IF_ERROR(status);
  while (holder.is_current && holder.readers.size() < 2) {
    holder.readers.push_back(run_reader(holder));
  }
  while (holder.is_current) {
    if (is_writing_) {
      dirty_random_ranges();
    }
    std::map<std::uint64_t, std::uint64_t> batch;
    Future<Status> write = holder.lease->commit_extents(start_batch(batch));
    status = co_await write;
    if (!holder.is_current || !status.is_ok()) {
      co_return status;
    }
    for (const auto& [index, stamp] : batch) {
      blocks_[index].completed_index = blocks_[index].history.size() - 1;
      dirty_blocks_.erase(index);
    }
    const Duration max_delay = random_.generate_bool(0.7) ? 2ms : 300ms;
    co_await holder.host->loop.sleep_for(random_.generate_duration(0ms, max_delay));
  }
  co_return Status();
}

Future<> ModelVolume::run_reader(Holder& holder) {
  while (true) {
    const BlockRange range = generate_range();
    std::vector<std::size_t> first_indexes;
    for (std::uint64_t index = range.first; index < range.get_end(); ++index) {
      first_indexes.push_back(blocks_[index].completed_index);
    }
    if (random_.generate_bool(0.1)) {
      const Result<WrittenRanges> ranges =
          co_await holder.lease->get_volume().find_written_ranges(range);
      record_result(check_allocation(range, first_indexes, ranges));
    } else {
      const Result<std::vector<Extent>> extents = co_await holder.lease->get_volume().read(range);
      record_result(check_read(range, first_indexes, extents));
      ++completed_read_count_;
    }
    const Duration max_delay = random_.generate_bool(0.7) ? 2ms : 200ms;
    co_await holder.host->loop.sleep_for(random_.generate_duration(0ms, max_delay));
  }
}

Status ModelVolume::check_block(std::uint64_t block_index, std::size_t first_index,
                                std::uint64_t stamp) const {
  const auto allowed_stamps = std::span(blocks_[block_index].history).subspan(first_index);
  if (std::ranges::count(allowed_stamps, stamp) == 0) {
    return make_error(ErrorCode::kInternal, "block={} has stamp={}, expected one of {}",
                      block_index, stamp, fmt::join(allowed_stamps, ","));
  }
  return {};
}

Status ModelVolume::check_read(BlockRange range, const std::vector<std::size_t>& first_indexes,
                               const Result<std::vector<Extent>>& result) const {
  RETURN_IF_ERROR(result);
  const Stamps stamps = decode_stamps(*result);
  if (stamps.size() != range.count || result->front().range.first != range.first) {
    return make_error(ErrorCode::kInternal, "the extents do not cover block={}", range.first);
  }
  for (std::uint64_t offset = 0; offset < range.count; ++offset) {
    RETURN_IF_ERROR(check_block(range.first + offset, first_indexes[offset], stamps[offset]));
  }
  return {};
}

Status ModelVolume::check_allocation(BlockRange range,
                                     const std::vector<std::size_t>& first_indexes,
                                     const Result<WrittenRanges>& result) const {
  RETURN_IF_ERROR(result);
  for (std::uint64_t offset = 0; offset < range.count; ++offset) {
    const BlockRange block{range.first + offset, 1};
    if (std::ranges::none_of(result->allocated,
                             [&](BlockRange part) { return part.overlaps(block); })) {
      RETURN_IF_ERROR(check_block(block.first, first_indexes[offset], 0));
    }
  }
  return {};
}

Status ModelVolume::verify_volume() {
  const BlockRange range{0, blocks_.size()};
  std::vector<std::size_t> first_indexes(blocks_.size());
  std::ranges::transform(blocks_, first_indexes.begin(), &Block::completed_index);
  const auto extents =
      cluster_.get_simulator().run_until_ready(holders_.back()->lease->get_volume().read(range));
  RETURN_IF_ERROR(extents);
  RETURN_IF_ERROR(check_read(range, first_indexes, extents));
  return check_test_volume(cluster_, record_);
}

}  // namespace twinblk::stripe::testing
