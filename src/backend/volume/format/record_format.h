#pragma once

// A stripe's tail, and the records that tails hold. docs/reference/formats/stripe.md specifies
// them.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "backend/api/stripe_store.h"
#include "backend/volume/deletion_evidence.h"
#include "backend/volume/format/map_format.h"
#include "proto/snapshot.pb.h"
#include "proto/stripe_root.pb.h"

namespace twinblk::stripe {

struct StripeDescriptor {
  Ordinal ordinal{};
  StoredStripe stored;
  std::uint32_t data_page_count = 0;  // Zero for a stripe of map pages.
  Ordinal origin{};          // The mean ordinal at which its blocks were first written: their age.
  std::uint32_t key_id = 0;  // Of all its blocks.

  bool has_data() const { return data_page_count > 0; }
  std::uint64_t get_raw_bytes() const {
    return stored.code.get_raw_bytes(stored.pointer.page_count);
  }
};

// Follows the data pages of every stripe that does not hold map pages.
struct StripeTail {
  std::vector<MapEntry> summary;           // Of each data page, in order.
  std::vector<StoredStripe> record_parts;  // Their tails hold the start of `record`.
  Bytes record;                            // A commit record, a checkpoint, a part, or empty.
  std::uint32_t key_id = 0;                // Of the data pages.
};

struct AddedStripe {
  StripeDescriptor descriptor;
  PageBitmap applied_pages;  // The blocks that took effect (B6).
};

// Its entries are disjoint, so their order does not matter.
struct CommitRecord {
  std::uint64_t number = 0;                 // Records are numbered from 1, without gaps.
  std::optional<StoredStripe> predecessor;  // It may be absent if a checkpoint includes that.
  std::vector<AddedStripe> added_stripes;
  PageBitmap own_applied_pages;  // Of the stripe that ends in this record.
  std::vector<Ordinal> removed_stripes;
  std::vector<MapEntry> zero_entries;
  // The open generation before the commit, which all its entries have. It is kBaseGeneration for
  // relocated and flattened blocks, whose entries keep their own.
  Generation generation = kBaseGeneration;
  Sequence sequence{};  // Of the snapshots that it adds.
  proto::RootChanges changes;
};

struct Checkpoint {
  std::uint64_t record_number = 0;  // It includes the commit records through this one.
  Watermark watermark;
  std::vector<StripeDescriptor> live_stripes;  // Sorted by ordinal.
  std::vector<PageReference> index_pages;
  std::vector<PageReference> bitmap_pages;
  // Changes to leaves that were unreadable. They take precedence over the leaves.
  std::vector<MapEntry> deferred_entries;
  proto::SnapshotCatalog catalog;
  // The changes since the last merge of the leaves, oldest first. They take precedence likewise,
  // and exclude deferred entries.
  std::vector<PageReference> run_pages;
};

// The end of a tail's last page.
struct TailFooter {
  std::size_t payload_size = 0;
  BlockChecksums checksums;  // Of the tail's other pages.
};

// A tail with this much record, and nothing else, fits in a stripe.
inline constexpr std::size_t kRecordBytesPerPage = 3968;

// Returns nothing if the tail would exceed `max_page_count`.
std::optional<BlockData> encode_tail(const StripeTail& tail, std::uint32_t max_page_count);
Bytes encode_commit_record(const CommitRecord& record);
Bytes encode_checkpoint(const Checkpoint& checkpoint);

// These fail with kCorruption or kUnsupported.
Result<TailFooter> decode_tail_footer(std::span<const std::byte> last_page);
Result<StripeTail> decode_tail_payload(std::span<const std::byte> payload, VolumeId volume_id);
Result<CommitRecord> decode_commit_record(std::span<const std::byte> bytes, VolumeId volume_id);
Result<Checkpoint> decode_checkpoint(std::span<const std::byte> bytes, VolumeId volume_id);

// Fails if this program cannot interpret `root`.
Status validate_root(const proto::Root& root);
// These require validate_root().
std::optional<StoredStripe> get_last_commit(const proto::Root& root);
std::optional<StoredStripe> get_checkpoint(const proto::Root& root);
void set_last_commit(proto::Root& root, const StoredStripe& stripe);
void set_checkpoint(proto::Root& root, const StoredStripe& stripe);

}  // namespace twinblk::stripe
