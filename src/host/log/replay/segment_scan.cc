#include "host/log/replay/segment_scan.h"

#include <algorithm>

#include "host/log/format/batch_header.h"

namespace twinblk::log_internal {
namespace {

// Follows the chain of groups. Batches complete in any order, so a torn one says nothing about
// another.
class SegmentClassifier {
 public:
  explicit SegmentClassifier(const SegmentImage& image) : image_(image) {}

  SegmentFindings classify_groups() {
    const SegmentIdentity& segment = image_.identity;
    Fingerprint prior = segment.first_fingerprint;
    for (std::uint64_t page = segment.first_page; page < segment.end_page;) {
      const Buffer bytes = get_pages(page, 1);
      if (peek_frame_page_count(bytes.get_bytes(), FrameType::kBatchHeader) == 1) {
        if (const auto header = decode_batch_header(bytes.get_bytes(), segment, page);
            header.is_ok()) {
          classify_group(*header, page);
          // The next group may be the interrupted part of the same batch.
          prior = torn_marks_.contains(header->high_water_mark) ? kNoFingerprint
                                                                : header->next_header_fingerprint;
          page += header->page_count;
          continue;
        }
      }
      if (ByteReader(bytes.get_bytes()).read_uint64() == kIncompleteBatchWord) {
        torn_marks_.insert(
            ByteReader(bytes.get_bytes().subspan(kFrameHeaderSize - 8)).read_uint64());
      } else if (prior != kNoFingerprint && can_hold_group(page)) {
        findings_.has_corrupt_header |= !has_unwritten_sector(page, std::span(&prior, 1));
      }
      prior = kNoFingerprint;
      ++page;
    }
    return std::move(findings_);
  }

 private:
  // The writer starts no group in the space that the summary may need.
  bool can_hold_group(std::uint64_t page) const {
    return page + 1 + get_summary_page_count(entry_count_ + 1) <= image_.identity.end_page;
  }

  Buffer get_pages(std::uint64_t page, std::uint64_t page_count) const {
    return concatenate_buffers(slice_buffers(
        image_.chunks, (page - image_.identity.first_page) * kBlockSize, page_count * kBlockSize));
  }

  bool has_unwritten_sector(std::uint64_t first_page, std::span<const Fingerprint> priors) const {
    for (std::size_t index = 0; index < priors.size(); ++index) {
      const std::uint64_t page = first_page + index / kPageSectorCount;
      const Buffer sector =
          get_pages(page, 1).get_slice(index % kPageSectorCount * kLogSectorSize, kLogSectorSize);
      if (!image_.unreadable_pages.contains(page) &&
          compute_fingerprint(sector.get_bytes()) == priors[index]) {
        return true;
      }
    }
    return false;
  }

  void classify_group(const BatchHeader& header, std::uint64_t page) {
    EntryList& contents = findings_.contents;
    contents.high_water_mark = std::max(contents.high_water_mark, header.high_water_mark);
    entry_count_ += header.entries.size();
    std::vector<LogEntry> bad_entries;
    for (const LogEntry& entry : header.entries) {
      const Buffer bytes = get_pages(entry.slot.page, entry.slot.get_data_page_count());
      const bool is_intact = bytes.is_empty() || verify_digest(bytes, entry.slot);
      (is_intact ? contents.entries : bad_entries).push_back(entry);
    }
    if (header.has_entries && bad_entries.empty()) {
      return;
    }
    // Version 1 has no fingerprints, and only a commit mark shows that a record was not torn.
    const bool is_torn = torn_marks_.contains(header.high_water_mark) ||
                         header.prior_fingerprints.empty() ||
                         has_unwritten_sector(page, header.prior_fingerprints);
    findings_.has_corrupt_header |= !header.has_entries && !is_torn;
    std::ranges::copy(bad_entries, std::back_inserter(is_torn ? findings_.torn_entries
                                                              : findings_.corrupt_entries));
  }

  const SegmentImage& image_;
  SegmentFindings findings_;
  std::uint64_t entry_count_ = 0;
  std::set<std::uint64_t> torn_marks_;  // Of the batches that start with kIncompleteBatchWord.
};

}  // namespace

SegmentFindings classify_segment(const SegmentImage& image) {
  return SegmentClassifier(image).classify_groups();
}

}  // namespace twinblk::log_internal
