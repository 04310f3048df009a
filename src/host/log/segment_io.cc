#include "host/log/segment_io.h"

#include <algorithm>

#include "base/probe.h"
#include "host/log/format/batch_header.h"
#include "host/log/segment_table.h"
#include "io/loop/sliced_checksums.h"

namespace twinblk::log_internal {
namespace {

constexpr std::uint64_t kScanChunkPages = 256;
constexpr std::uint64_t kMaxUnreadablePages = 16;
constexpr int kPageReadAttemptCount = 3;

Future<Result<Buffer>> read_pages(Device& device, std::uint64_t page, std::uint64_t page_count) {
  return device.read(page * kBlockSize, page_count * kBlockSize);
}

// Returns the block checksums of `slot`, or nothing if its batch header does not provide them.
BlockChecksums extract_checksums(const Result<Buffer>& header_page, const SegmentIdentity& segment,
                                 const RecordSlot& slot) {
  if (!header_page.is_ok()) {
    return {};
  }
  const Result<BatchHeader> header =
      decode_batch_header(header_page->get_bytes(), segment, slot.page - slot.header_distance);
  const std::size_t offset = slot.header_distance - 1U;
  if (!header.is_ok() || offset + slot.block_count > header->page_checksums.size()) {
    return {};
  }
  const auto checksums = std::span(header->page_checksums).subspan(offset, slot.block_count);
  if (compute_digest(checksums) != slot.digest) {
    return {};
  }
  return {checksums.begin(), checksums.end()};
}

Future<Result<BlockData>> read_whole_record(EventLoop& loop, Device& device, RecordSlot slot) {
  Result<Buffer> bytes = co_await read_pages(device, slot.page, slot.block_count);
  CO_RETURN_IF_ERROR(bytes);
  std::optional<BlockData> data = co_await verify_digest_in_slices(loop, std::move(*bytes), slot);
  if (!data) {
    co_return make_error(ErrorCode::kCorruption, "page={} does not have digest={:#010x}", slot.page,
                         slot.digest);
  }
  co_return *std::move(data);
}

// Reads a chunk one page at a time, with zeroes in place of each unreadable page.
Future<Result<Buffer>> salvage_pages(Device& device, std::uint64_t first_page,
                                     std::uint64_t page_count,
                                     std::set<std::uint64_t>& unreadable_pages,
                                     std::uint64_t max_unreadable_count) {
  BufferList pages;
  for (std::uint64_t page = first_page; page < first_page + page_count; ++page) {
    Result<Buffer> bytes = co_await read_pages(device, page, 1);
    for (int attempt = 1; attempt < kPageReadAttemptCount && !bytes.is_ok(); ++attempt) {
      bytes = co_await read_pages(device, page, 1);
    }
    if (bytes.is_ok()) {
      pages.push_back(*bytes);
    } else if (unreadable_pages.size() < max_unreadable_count) {
      unreadable_pages.insert(page);
      COUNT_PROBE("log.unreadable_page_skipped");
      append_zeroes(pages, kBlockSize);
    } else {
      co_return bytes;
    }
  }
  co_return concatenate_buffers(pages);
}

Future<std::optional<BlockData>> verify_large_record(EventLoop& loop, Buffer bytes,
                                                     RecordSlot slot) {
  BlockData data = co_await compute_checksums_in_slices(loop, bytes);
  if (compute_digest(data.checksums) == slot.digest) {
    data.key_id = slot.key_id;
    co_return std::move(data);
  }
  co_return verify_digest(bytes, slot);
}

Future<Result<BlockData>> read_record_part(EventLoop& loop, Device& device, SegmentIdentity segment,
                                           RecordSlot slot, BlockRange range) {
  const std::uint64_t offset = range.first - slot.first_block;
  const bool has_block_checksums = slot.header_distance > 0;
  Status error;
  if (!has_block_checksums || slot.block_count <= kMaxWholeReadBlocks) {
    const Result<BlockData> data = co_await read_whole_record(loop, device, slot);
    if (data.is_ok()) {
      co_return data->get_slice(offset, range.count);
    }
    if (!has_block_checksums) {
      co_return data.get_status();
    }
    error = data.get_status();
  }
  Future<Result<Buffer>> header_read = read_pages(device, slot.page - slot.header_distance, 1);
  const Result<Buffer> bytes = co_await read_pages(device, slot.page + offset, range.count);
  const Result<Buffer> header_page = co_await header_read;
  CO_RETURN_IF_ERROR(bytes);
  const BlockChecksums checksums = extract_checksums(header_page, segment, slot);
  if (!checksums.empty()) {
    const RecordSlot part{
        .digest = compute_digest(std::span(checksums).subspan(offset, range.count)),
        .key_id = slot.key_id};
    std::optional<BlockData> data = co_await verify_digest_in_slices(loop, *bytes, part);
    if (!data) {
      co_return make_error(ErrorCode::kCorruption, "a block from page={} on fails its checksum",
                           slot.page + offset);
    }
    co_return *std::move(data);
  }
  COUNT_PROBE("log.read_without_batch_header");
  if (error.is_ok()) {
    const Result<BlockData> data = co_await read_whole_record(loop, device, slot);
    if (data.is_ok()) {
      co_return data->get_slice(offset, range.count);
    }
    error = data.get_status();
  }
  // The blocks may prove intact once the header is readable.
  co_return header_page.is_ok() ? error : header_page.get_status();
}

}  // namespace

Future<std::optional<BlockData>> verify_digest_in_slices(EventLoop& loop, Buffer bytes,
                                                         RecordSlot slot) {
  return bytes.get_size() > kSliceBlockCount * kBlockSize
             ? verify_large_record(loop, std::move(bytes), slot)
             : Future<std::optional<BlockData>>::make_ready(verify_digest(bytes, slot));
}

Future<Result<BlockData>> read_record_data(EventLoop& loop, Device& device, SegmentIdentity segment,
                                           RecordSlot slot, BlockRange range) {
  if (slot.type == EntryType::kLost) {
    return Future<Result<BlockData>>::make_ready(make_error(
        ErrorCode::kCorruption, "the data was unreadable when it was relocated or replayed"));
  }
  return range.count == slot.block_count ? read_whole_record(loop, device, slot)
                                         : read_record_part(loop, device, segment, slot, range);
}

Future<Result<BlockData>> read_unverified_record(Device& device, SegmentIdentity segment,
                                                 RecordSlot slot, bool zeroes_unreadable_pages) {
  const Result<Buffer> header_page =
      co_await read_pages(device, slot.page - slot.header_distance, 1);
  CO_RETURN_IF_ERROR(header_page);
  BlockData data{.key_id = slot.key_id};
  if (slot.header_distance > 0) {
    data.checksums = extract_checksums(header_page, segment, slot);
  }
  if (data.checksums.empty()) {
    co_return make_error(ErrorCode::kCorruption, "the blocks from page={} on have no checksums",
                         slot.page);
  }
  std::set<std::uint64_t> unreadable_pages;
  const Result<Buffer> bytes =
      co_await salvage_pages(device, slot.page, slot.block_count, unreadable_pages,
                             zeroes_unreadable_pages ? kMaxRecordDataBlocks : 0);
  CO_RETURN_IF_ERROR(bytes);
  data.bytes = *bytes;
  co_return std::move(data);
}

Future<Result<EntryList>> read_summary(Device& device, SegmentIdentity segment) {
  const Result<Buffer> last_page = co_await read_pages(device, segment.end_page - 1, 1);
  CO_RETURN_IF_ERROR(last_page);
  const std::uint64_t page_count =
      peek_frame_page_count(last_page->get_bytes(), FrameType::kSummary);
  BufferList pages;
  pages.push_back(*last_page);
  if (page_count > 1 && page_count < segment.end_page - segment.first_page) {
    const Result<Buffer> other_pages =
        co_await read_pages(device, segment.end_page - page_count, page_count - 1);
    CO_RETURN_IF_ERROR(other_pages);
    pages.push_back(*other_pages);
  }
  const Buffer frame = concatenate_buffers(pages);
  co_return decode_summary(frame.get_bytes(), segment);
}

Future<Status> write_summary(Device& device, const SegmentIdentity& segment, BufferList pages) {
  const std::uint64_t offset = segment.end_page * kBlockSize - get_total_size(pages);
  return device.write(offset, std::move(pages), Durability::kSynced);
}

Future<Result<SegmentFindings>> scan_segment(Device& device, SegmentIdentity segment) {
  std::vector<Future<Result<Buffer>>> reads;
  for (std::uint64_t page = segment.first_page; page < segment.end_page; page += kScanChunkPages) {
    reads.push_back(read_pages(device, page, std::min(kScanChunkPages, segment.end_page - page)));
  }
  SegmentImage image{segment};
  for (Future<Result<Buffer>>& read : reads) {
    Result<Buffer> chunk = co_await read;
    if (!chunk.is_ok()) {
      const std::uint64_t page = segment.first_page + image.chunks.size() * kScanChunkPages;
      const std::uint64_t page_count = std::min(kScanChunkPages, segment.end_page - page);
      chunk = co_await salvage_pages(device, page, page_count, image.unreadable_pages,
                                     kMaxUnreadablePages);
      CO_RETURN_IF_ERROR(chunk);
    }
    image.chunks.push_back(*chunk);
  }
  co_return classify_segment(image);
}

}  // namespace twinblk::log_internal
