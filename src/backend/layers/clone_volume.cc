#include "backend/layers/clone_volume.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "backend/api/extents.h"
#include "base/block_ranges.h"
#include "base/paid_io.h"
#include "base/probe.h"

namespace twinblk {

CloneVolume::CloneVolume(std::unique_ptr<BackendVolume> object,
                         std::unique_ptr<BackendVolume> image, std::uint64_t image_size_bytes,
                         EventLoop* loop)
    : object_(std::move(object)),
      image_(std::move(image)),
      image_range_{0, divide_rounding_up(image_size_bytes, kBlockSize)},
      loop_(loop) {}

bool CloneVolume::is_known_unwritten(std::uint64_t block) const {
  if (block >= image_range_.count) {
    return false;
  }
  const Region& region = regions_.at(block / kRegionBlockCount);
  return region.is_loaded && (!region.bits || !region.bits->test(block % kRegionBlockCount));
}

void CloneVolume::mark_blocks(BlockRange range, bool may_be_written) {
  const std::uint64_t end = std::min(range.get_end(), image_range_.count);
  for (std::uint64_t block = range.first; block < end;) {
    auto& bits = regions_[block / kRegionBlockCount].bits;
    if (!bits) {
      bits = std::make_unique<std::bitset<kRegionBlockCount>>();
    }
    if (may_be_written && block % kRegionBlockCount == 0 && end - block >= kRegionBlockCount) {
      bits->set();
      block += kRegionBlockCount;
      continue;
    }
    do {
      bits->set(block++ % kRegionBlockCount, may_be_written);
    } while (block < end && block % kRegionBlockCount != 0);
  }
}

bool CloneVolume::start_loads(BlockRange range) {
  bool are_loaded = true;
  for (std::uint64_t index = range.first / kRegionBlockCount;
       index * kRegionBlockCount < std::min(range.get_end(), image_range_.count); ++index) {
    Region& region = regions_[index];
    if (!region.is_loaded && !region.load.is_pending()) {
      region.load = load_region(index);
    }
    are_loaded &= region.is_loaded;
  }
  return are_loaded || are_loads_throttled_;
}

Future<> CloneVolume::load_region(std::uint64_t region_index) {
  const BlockRange range =
      image_range_.intersect({region_index * kRegionBlockCount, kRegionBlockCount});
  const Semaphore::Permit permit = co_await active_loads_.acquire();
  const Result<WrittenRanges> result = co_await object_->find_written_ranges(range);
  const WrittenRanges written = result.is_ok() ? *result : WrittenRanges{.allocated = {range}};
  for (const std::vector<BlockRange>* parts : {&written.allocated, &written.zeroed}) {
    for (const BlockRange& part : *parts) {
      mark_blocks(part, true);
    }
  }
  regions_[region_index].is_loaded = true;
  are_loads_throttled_ = written.is_throttled;
  region_loaded_.notify_all();
}

Future<CloneVolume::ReadResult> CloneVolume::read_after_loads(BlockRange range) {
  while (!start_loads(range)) {
    co_await region_loaded_.wait();
  }
  co_return co_await read(range);
}

Future<CloneVolume::ReadResult> CloneVolume::read(BlockRange range) {
  if (!start_loads(range)) {
    return read_after_loads(range);
  }
  ExtentReads reads;
  std::uint64_t io_count = 0;
  for (std::uint64_t first = range.first; first < range.get_end();) {
    const bool is_unwritten = is_known_unwritten(first);
    BlockRange run{first, 1};
    while (run.get_end() < range.get_end() && is_known_unwritten(run.get_end()) == is_unwritten) {
      ++run.count;
    }
    reads.push_back(is_unwritten ? read_image(run) : read_through_object(run));
    io_count += count_paid_ios(run.get_size_bytes());
    first = run.get_end();
  }
  split_io_count_ += io_count - std::min(io_count, count_paid_ios(range.get_size_bytes()));
  if (split_io_count_ >= kSplitIosPerReport) {
    object_->record_split_reads(std::exchange(split_io_count_, 0));
  }
  return reads.size() == 1 ? std::move(reads.front()) : collect_extents(std::move(reads), {});
}

Future<CloneVolume::ReadResult> CloneVolume::read_image(BlockRange range) {
  ReadResult extents = co_await image_->read(range);
  // The parent may be gone, and a discard after its removal leaves a block unwritten.
  if (image_range_.count == 0) {
    COUNT_PROBE("image.read_repeated_after_flatten");
    extents = co_await object_->read(range);
  }
  co_return std::move(extents);
}

Future<CloneVolume::ReadResult> CloneVolume::read_through_object(BlockRange range) {
  // The object's answer may be from before a drop_image() that precedes its arrival.
  const BlockRange image_range = image_range_;
  const std::uint64_t initial_write_count = completed_write_count_;
  ReadResult stored = co_await object_->read(range);
  CO_RETURN_IF_ERROR(stored);
  std::vector<Extent> extents;
  ExtentReads reads;
  for (Extent& extent : *stored) {
    if (extent.is_unwritten && extent.range.first < image_range.count) {
      COUNT_PROBE("image.unwritten_block_found_by_read");
      const BlockRange inherited = extent.range.intersect(image_range);
      reads.push_back(read_image(inherited));
      if (started_write_count_ == initial_write_count) {
        mark_blocks(inherited, false);
      }
      extent.range = {inherited.get_end(), extent.range.count - inherited.count};
    }
    if (extent.range.count > 0) {
      extents.push_back(std::move(extent));
    }
  }
  Future<ReadResult> result = collect_extents(std::move(reads), std::move(extents));
  co_return co_await result;
}

Future<Status> CloneVolume::write(std::vector<Extent> extents) {
  constexpr std::size_t kExtentsPerSlice = 32;
  // From here on, no read clears a bit.
  ++started_write_count_;
  for (std::size_t index = 0; index < extents.size(); ++index) {
    mark_blocks(extents[index].range, true);
    if (loop_ != nullptr && index % kExtentsPerSlice == kExtentsPerSlice - 1) {
      co_await loop_->yield_to_requests();
    }
  }
  Future<Status> write = object_->write(std::move(extents));
  const Status status = co_await write;
  ++completed_write_count_;
  co_return status;
}

Future<Result<std::vector<BlockRange>>> CloneVolume::find_allocated_ranges(BlockRange range) {
  if (range.first >= image_range_.count) {
    co_return co_await object_->find_allocated_ranges(range);
  }
  Future<Result<WrittenRanges>> object_query = object_->find_written_ranges(range);
  const auto inherited = co_await image_->find_allocated_ranges(range.intersect(image_range_));
  if (image_range_.count == 0) {
    co_return co_await object_->find_allocated_ranges(range);
  }
  CO_RETURN_IF_ERROR(inherited);
  Result<WrittenRanges> written = co_await object_query;
  CO_RETURN_IF_ERROR(written);
  std::ranges::copy(subtract_ranges(*inherited, written->zeroed),
                    std::back_inserter(written->allocated));
  co_return merge_ranges(std::move(written->allocated));
}

void CloneVolume::set_rate(const VolumeRate& rate) {
  object_->set_rate(rate);
  image_->set_rate(rate);
}

}  // namespace twinblk
