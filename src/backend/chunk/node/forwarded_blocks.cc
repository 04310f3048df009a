#include "backend/chunk/node/forwarded_blocks.h"

#include "backend/chunk/placement/placement_map.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

constexpr Duration kRetentionTime = 2 * kFetchTimeout;
constexpr std::uint64_t kMaxRetainedBytes = 128 * kMiB;

}  // namespace

void ForwardedBlocks::add_extent(const proto::WriteBlocksRequest& request,
                                 std::uint64_t first_block, Buffer bytes,
                                 std::uint32_t fetch_count) {
  const Key key{request.volume_id(), request.epoch(), request.batch_number(), first_block};
  if (size_bytes_ + bytes.get_size() > kMaxRetainedBytes || entries_.contains(key)) {
    return;
  }
  size_bytes_ += bytes.get_size();
  entries_[key] = {std::move(bytes), fetch_count};
  expirations_.emplace_back(loop_.get_time() + kRetentionTime, key);
  if (!expiry_task_.is_pending()) {
    expiry_task_ = erase_expired_extents();
  }
  extent_added_.notify_all();
}

void ForwardedBlocks::erase_extent(const Key& key) {
  if (const auto entry = entries_.find(key); entry != entries_.end()) {
    size_bytes_ -= entry->second.bytes.get_size();
    entries_.erase(entry);
  }
}

Future<> ForwardedBlocks::erase_expired_extents() {
  while (!expirations_.empty()) {
    co_await loop_.sleep_for(kFetchTimeout);
    const TimePoint now = loop_.get_time();
    for (; !expirations_.empty() && expirations_.front().first <= now; expirations_.pop_front()) {
      erase_extent(expirations_.front().second);
    }
  }
}

Future<Result<Message<proto::FetchBlocksResponse>>> ForwardedBlocks::fetch_blocks(
    proto::FetchBlocksRequest request) {
  Message<proto::FetchBlocksResponse> response;
  std::uint64_t size_bytes = 0;
  Future<> timer;
  for (const std::uint64_t first_block : request.first_blocks()) {
    const Key key{request.volume_id(), request.epoch(), request.batch_number(), first_block};
    while (!entries_.contains(key)) {
      if (timer.is_ready()) {
        co_return make_error(ErrorCode::kUnavailable,
                             "volume_id={} batch_number={} first_block={} has not arrived",
                             request.volume_id(), request.batch_number(), first_block);
      }
      if (!timer.is_pending()) {
        timer = loop_.sleep_for(kFetchTimeout);
      }
      Future<> addition = extent_added_.wait();
      co_await wait_for_any(addition, timer);
    }
    Entry& entry = entries_[key];
    size_bytes += entry.bytes.get_size();
    if (size_bytes > placement::kMaxMessageBlockCount * kBlockSize) {
      co_return make_error(ErrorCode::kInvalidArgument, "the fetch exceeds block_count={}",
                           placement::kMaxMessageBlockCount);
    }
    response.payload.push_back(entry.bytes);
    if (--entry.fetch_count == 0) {
      erase_extent(key);
    }
  }
  COUNT_PROBE("storage.blocks_forwarded");
  co_return response;
}

}  // namespace twinblk::storage
