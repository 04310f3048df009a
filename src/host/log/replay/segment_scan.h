#pragma once

#include <set>
#include <vector>

#include "host/log/format/log_format.h"

namespace twinblk::log_internal {

// The contents of a whole segment. An unreadable page is replaced with zeroes.
struct SegmentImage {
  SegmentIdentity identity;
  BufferList chunks;
  std::set<std::uint64_t> unreadable_pages;
};

// What replay finds in a segment. Only a scan sets the members other than `contents`.
struct SegmentFindings {
  EntryList contents;
  // Records with bad data. The group of a torn one has a sector that still holds its earlier
  // contents, so it was never acknowledged. A corrupt one may have been.
  std::vector<LogEntry> torn_entries;
  std::vector<LogEntry> corrupt_entries;
  bool has_corrupt_header = false;  // Unknown records may have been acknowledged.
};

// Performs no I/O.
SegmentFindings classify_segment(const SegmentImage& image);

}  // namespace twinblk::log_internal
