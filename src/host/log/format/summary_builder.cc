#include "host/log/format/summary_builder.h"

#include <algorithm>
#include <cstring>

namespace twinblk::log_internal {

SummaryBuilder::SummaryBuilder()
    : pages_{Buffer::allocate(kBlockSize)},
      free_bytes_(pages_.front().get_mutable_bytes().subspan(kFrameHeaderSize)) {}

void SummaryBuilder::add_entry(const EncodedEntry& entry) {
  ++entry_count_;
  if (free_bytes_.size() >= kEntrySize) [[likely]] {
    std::memcpy(free_bytes_.data(), entry.data(), kEntrySize);
    free_bytes_ = free_bytes_.subspan(kEntrySize);
    return;
  }
  const std::span<const std::byte> bytes = std::as_bytes(std::span(entry));
  const std::span<const std::byte> rest = bytes.subspan(free_bytes_.size());
  std::ranges::copy(bytes.first(free_bytes_.size()), free_bytes_.begin());
  const std::span<std::byte> page =
      pages_.emplace_back(Buffer::allocate(kBlockSize)).get_mutable_bytes();
  std::ranges::copy(rest, page.begin());
  free_bytes_ = page.subspan(rest.size());
}

void SummaryBuilder::set_header(const SegmentIdentity& segment, std::uint64_t high_water_mark) {
  std::ranges::fill(free_bytes_, std::byte{0});
  store_frame_header({FrameType::kSummary, segment.format_id, segment.generation,
                      segment.end_page - 1, high_water_mark},
                     entry_count_ * kEntrySize, pages_.front().get_mutable_bytes());
}

bool SummaryBuilder::extend_checksum(std::size_t page_count) {
  std::size_t& index = checksummed_page_count_;
  for (; page_count > 0 && index < pages_.size(); --page_count, ++index) {
    const std::size_t end = kBlockSize - (index + 1 == pages_.size() ? free_bytes_.size() : 0);
    checksum_ = compute_crc32c(
        pages_[index].get_bytes().first(end).subspan(index == 0 ? kFrameChecksumSize : 0),
        checksum_);
  }
  return index < pages_.size();
}

BufferList SummaryBuilder::take_pages() {
  extend_checksum(pages_.size());
  store_frame_checksum(checksum_, pages_.front().get_mutable_bytes());
  std::rotate(pages_.begin(), pages_.begin() + 1, pages_.end());
  return std::move(pages_);
}

}  // namespace twinblk::log_internal
