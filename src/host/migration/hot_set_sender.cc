#include "host/migration/hot_set_sender.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kGroupBlockCount = 32;
// About 50 MB of memory, and a hot set of 4 to 128 GiB.
constexpr std::size_t kMaxGroupCount = 1 << 20;
constexpr std::size_t kMaxQueuedBlockCount = 1 << 16;
// Each of the queue and the pass through the cache contributes about this many to a batch.
constexpr std::size_t kBatchBlockCount = 128;
constexpr std::size_t kBlocksPerSlice = 4;
// Also gives the fill of a block that the guest missed time to complete.
constexpr Duration kQueueInterval = std::chrono::milliseconds(10);

std::uint32_t get_bit(std::uint64_t block) { return 1U << (block % kGroupBlockCount); }

}  // namespace

HotSetSender::HotSetSender(EventLoop& loop, VolumeContents& contents, HotSet hot_set,
                           std::uint64_t image_block_count)
    : loop_(loop),
      contents_(contents),
      hot_set_(hot_set),
      image_block_count_(image_block_count),
      task_(prepare_continuously()) {}

HotSetSender::GroupState* HotSetSender::find_or_add_group(std::uint64_t block) {
  const std::uint64_t key = block / kGroupBlockCount;
  return groups_.size() < kMaxGroupCount || groups_.contains(key) ? &groups_[key] : nullptr;
}

void HotSetSender::enqueue_block(std::uint64_t block, GroupState& group) {
  if (((group.queued | group.sent) & get_bit(block)) == 0 && queue_.size() < kMaxQueuedBlockCount) {
    group.queued |= get_bit(block);
    queue_.push_back(block);
    block_queued_.notify_all();
  }
}

void HotSetSender::record_read(BlockRange range) {
  // A longer read is part of a scan.
  range.count = std::min(range.count, kMaxRecordDataBlocks);
  for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
    GroupState* group = find_or_add_group(block);
    if (group == nullptr) {
      continue;
    }
    if (block >= image_block_count_ || hot_set_.contains_block(block)) {
      enqueue_block(block, *group);
    } else if ((group->named & get_bit(block)) == 0 &&
               image_blocks_.size() < kMaxQueuedBlockCount) {
      group->named |= get_bit(block);
      image_blocks_.push_back(block);
    }
  }
}

void HotSetSender::record_write(BlockRange range) {
  for (Batch* batch : {&reading_, &ready_}) {
    batch->erase(batch->lower_bound(range.first), batch->lower_bound(range.get_end()));
  }
  // Only zeroes are longer, and those are not cached.
  range.count = std::min(range.count, kMaxRecordDataBlocks);
  for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
    const auto group = groups_.find(block / kGroupBlockCount);
    if (group != groups_.end() && (group->second.sent & get_bit(block)) != 0) {
      COUNT_PROBE("migration.hot_block_overwritten");
      group->second.sent &= ~get_bit(block);
      enqueue_block(block, group->second);
    }
  }
  if (ready_.empty()) {
    ready_drained_.notify_all();
  }
}

void HotSetSender::add_image_blocks(proto::PullChangesResponse& response) {
  response.mutable_image_blocks()->Add(image_blocks_.begin(), image_blocks_.end());
  image_blocks_.clear();
}

void HotSetSender::add_blocks(Message<proto::PullChangesResponse>& response,
                              std::uint64_t max_bytes) {
  for (std::uint64_t size_bytes = 0; !ready_.empty() && size_bytes < max_bytes;
       size_bytes += kBlockSize) {
    auto& [block, entry] = *ready_.begin();
    if (entry.data.key_id != 0) {
      response.body.mutable_hot_key_ids()->Resize(response.body.hot_blocks_size(), 0);
      response.body.add_hot_key_ids(entry.data.key_id);
    }
    response.body.add_hot_blocks(block);
    response.body.add_hot_checksums(entry.data.checksums.front());
    response.body.add_frequent_flags(entry.is_frequent);
    response.payload.push_back(std::move(entry.data.bytes));
    ready_.erase(ready_.begin());
  }
  if (ready_.empty()) {
    ready_drained_.notify_all();
  }
}

void HotSetSender::select_block(HotBlock candidate) {
  GroupState* group = find_or_add_group(candidate.block);
  if (group != nullptr && (group->sent & get_bit(candidate.block)) == 0) {
    group->sent |= get_bit(candidate.block);
    reading_[candidate.block].is_frequent = candidate.is_frequent;
  }
}

Future<> HotSetSender::prepare_continuously() {
  while (true) {
    const bool was_finished = cursor_.is_finished || groups_.size() >= kMaxGroupCount;
    if (!was_finished) {
      const std::vector<HotBlock> blocks = co_await hot_set_.list_blocks(cursor_, kBatchBlockCount);
      for (const HotBlock& block : blocks) {
        select_block(block);
      }
    } else if (queue_.size() < kBatchBlockCount) {
      while (is_complete_ && queue_.empty()) {
        co_await block_queued_.wait();
      }
      co_await loop_.sleep_for(kQueueInterval);
    }
    for (std::size_t count = 0; count < kBatchBlockCount && !queue_.empty(); ++count) {
      const std::uint64_t block = queue_.front();
      queue_.pop_front();
      groups_[block / kGroupBlockCount].queued &= ~get_bit(block);
      select_block({block, /*is_frequent=*/false});
    }
    co_await read_selected_blocks();
    while (!ready_.empty()) {
      co_await ready_drained_.wait();
    }
    is_complete_ = was_finished;
    std::swap(ready_, reading_);
  }
}

// A write removes its blocks from the batch, so each entry that remains was not overwritten since
// its read began.
Future<> HotSetSender::read_selected_blocks() {
  std::vector<std::pair<std::uint64_t, Future<Result<BlockData>>>> reads;
  for (const auto& entry : reading_) {
    reads.emplace_back(entry.first, Future<Result<BlockData>>());
  }
  for (std::size_t index = 0; index < reads.size(); ++index) {
    if (index % kBlocksPerSlice == 0) {
      co_await loop_.yield_to_requests();
    }
    reads[index].second = read_committed_block(reads[index].first);
  }
  for (auto& [block, read] : reads) {
    Result<BlockData> data = co_await read;
    const auto entry = reading_.find(block);
    if (entry == reading_.end()) {
      continue;
    }
    if (data.is_ok() && !data->bytes.is_empty()) {
      entry->second.data = *std::move(data);
    } else {
      reading_.erase(entry);
      groups_[block / kGroupBlockCount].sent &= ~get_bit(block);
    }
  }
}

// The cache follows the backend, so its copy of a dirty block is outdated. Zeroes have no data.
Future<Result<BlockData>> HotSetSender::read_committed_block(std::uint64_t block) {
  const DirtyExtents dirty = contents_.get_index().find_extents({block, 1});
  if (dirty.empty() || !hot_set_.contains_block(block)) {
    co_return co_await hot_set_.read_block(block);
  }
  Result<Extent> extent = co_await contents_.read_dirty_extent(dirty.front());
  CO_RETURN_IF_ERROR(extent);
  co_return std::move(extent->data);
}

}  // namespace twinblk
