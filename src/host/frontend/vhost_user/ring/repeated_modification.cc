#include "host/frontend/vhost_user/ring/repeated_modification.h"

#include <algorithm>

namespace twinblk::vhost_user {
namespace {

Future<Status> wait_for_parts(std::vector<Future<Status>> parts) {
  Status status;
  for (Future<Status>& part : parts) {
    const Status part_status = co_await part;
    status = status.is_ok() ? part_status : status;
  }
  co_return status;
}

}  // namespace

std::vector<std::uint64_t> RepeatedModification::list_partial_blocks() const {
  std::vector<std::uint64_t> blocks;
  for (const ByteRange& part : overwrites_.list_remaining_parts(range_, counter_)) {
    for (const std::uint64_t offset : {part.offset, part.offset + part.size_bytes}) {
      if (offset % kBlockSize != 0 && offset != range_.offset &&
          offset != range_.offset + range_.size_bytes) {
        blocks.push_back(offset / kBlockSize);
      }
    }
  }
  return blocks;
}

bool RepeatedModification::is_prepared() const {
  return !overwrites_.has_pending_overwrite(range_, counter_) &&
         std::ranges::all_of(list_partial_blocks(),
                             [this](std::uint64_t block) { return is_applied_.contains(block); });
}

Future<> RepeatedModification::wait_for_overwrites(ByteRange range) {
  while (overwrites_.has_pending_overwrite(range, counter_)) {
    co_await overwrites_.wait_for_change();
  }
}

Future<> RepeatedModification::prepare_submission() {
  co_await wait_for_overwrites(range_);
  const std::vector<std::uint64_t> blocks = list_partial_blocks();
  for (const std::uint64_t block : blocks) {
    if (!is_applied_.contains(block)) {
      const ByteRange range = limit_to_blocks(range_, {block, 1});
      const Result<BufferList> contents = co_await volume_.read(range);
      // The read may have returned the data of an overwrite that is not recorded yet.
      co_await wait_for_overwrites(range);
      is_applied_[block] = contents.is_ok() && has_own_data(range, concatenate_buffers(*contents));
    }
  }
}

bool RepeatedModification::has_own_data(ByteRange range, const Buffer& contents) const {
  const Buffer expected = data_.is_empty()
                              ? Buffer::allocate_zeroed(range.size_bytes)
                              : data_.get_slice(range.offset - range_.offset, range.size_bytes);
  return std::ranges::all_of(
      overwrites_.list_remaining_parts(range, counter_), [&](ByteRange part) {
        const std::uint64_t offset = part.offset - range.offset;
        return std::ranges::equal(contents.get_bytes().subspan(offset, part.size_bytes),
                                  expected.get_bytes().subspan(offset, part.size_bytes));
      });
}

// No block has two parts, so the write stays atomic for each block.
std::vector<ByteRange> RepeatedModification::list_written_parts() const {
  const auto is_applied = [this](std::uint64_t block) {
    const auto entry = is_applied_.find(block);
    return entry != is_applied_.end() && entry->second;
  };
  std::vector<ByteRange> parts;
  std::uint64_t next_block = 0;
  for (const ByteRange& remaining : overwrites_.list_remaining_parts(range_, counter_)) {
    const BlockRange blocks = get_covering_blocks(remaining);
    const std::uint64_t first =
        std::max(next_block, blocks.first + (is_applied(blocks.first) ? 1 : 0));
    const std::uint64_t end = blocks.get_end() - (is_applied(blocks.get_end() - 1) ? 1 : 0);
    if (first < end) {
      parts.push_back(limit_to_blocks(range_, {first, end - first}));
      next_block = end;
    }
  }
  return parts;
}

Future<Status> RepeatedModification::submit_parts(SubmitterId submitter_id) const {
  std::vector<Future<Status>> results;
  for (const ByteRange& part : list_written_parts()) {
    Buffer data =
        data_.is_empty() ? data_ : data_.get_slice(part.offset - range_.offset, part.size_bytes);
    results.push_back(overwrites_.track_modification(
        part, volume_.modify_range(part, std::move(data), submitter_id), counter_));
  }
  return wait_for_parts(std::move(results));
}

}  // namespace twinblk::vhost_user
