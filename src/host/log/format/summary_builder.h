#pragma once

#include <cstdint>
#include <span>

#include "host/log/format/log_format.h"

namespace twinblk::log_internal {

// Encodes a segment's summary as its entries are added, so that sealing only checksums it.
class SummaryBuilder {
 public:
  SummaryBuilder();

  std::uint64_t get_entry_count() const { return entry_count_; }
  void add_entry(const EncodedEntry& entry);

  // Call these in order, after the last entry.
  void set_header(const SegmentIdentity& segment, std::uint64_t high_water_mark);
  // Covers at most `page_count` more pages. Returns true if pages remain.
  bool extend_checksum(std::size_t page_count);
  // Returns the last pages of the segment. The frame's first page is moved to the end, where a
  // reader can find it without knowing the size.
  BufferList take_pages();

 private:
  BufferList pages_;
  std::span<std::byte> free_bytes_;  // Of the last page.
  std::uint64_t entry_count_ = 0;
  std::size_t checksummed_page_count_ = 0;
  std::uint32_t checksum_ = 0;
};

}  // namespace twinblk::log_internal
