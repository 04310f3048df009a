#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "backend/volume/volume_context.h"
#include "base/task_set.h"

namespace twinblk::stripe {

// The pages of a stripe that is not written yet. Reads find it in unwritten_stripes.
class StripeBuffer {
 public:
  explicit StripeBuffer(VolumeContext& context);
  StripeBuffer(const StripeBuffer&) = delete;
  StripeBuffer& operator=(const StripeBuffer&) = delete;
  ~StripeBuffer();

  // Returns the new summary entries.
  std::span<const MapEntry> append_blocks(std::uint64_t first_block, Generation generation,
                                          BlockData data);
  BlockData get_page(std::uint32_t page) const;

  Ordinal get_ordinal() const { return ordinal_; }
  std::uint32_t get_page_count() const { return narrow_to_32_bits(summary_.size()); }
  const std::vector<MapEntry>& get_summary() const { return summary_; }
  const std::vector<BlockData>& get_pieces() const { return pieces_; }
  std::uint32_t get_key_id() const { return pieces_.front().key_id; }

 private:
  VolumeContext& context_;
  Ordinal ordinal_;
  std::vector<MapEntry> summary_;
  std::vector<BlockData> pieces_;
  std::vector<std::uint32_t> first_pages_;  // Of each piece.
};

// Packs pages into the stripes of one commit, and writes each stripe once it is full. Writes are
// repeated under new ids until they succeed or the volume fails. Until the batch is destroyed, no
// watermark covers its stripes (B7). Relocated blocks do not wait for space, since the space that
// they hold may be what another volume's collection waits for (B8).
class StripeBatch {
 public:
  enum class Contents : std::uint8_t { kGuestBlocks, kBaseBlocks, kRelocatedBlocks, kMapPages };

  StripeBatch(VolumeContext& context, Contents contents);
  StripeBatch(const StripeBatch&) = delete;
  StripeBatch& operator=(const StripeBatch&) = delete;

  // Selects the key of the next blocks. A stripe has one key, so each key has its own open stripe.
  void select_key(std::uint32_t key_id);
  // The most blocks that append_blocks() accepts.
  std::uint32_t get_free_page_count() const;
  // Assigns the blocks' entries in `changes`.
  void append_blocks(std::uint64_t first_block, Generation generation, BlockData data,
                     Overlay& changes);
  PageReference append_map_page(std::uint64_t first_key, Buffer page);
  // Sets the age of the stripes that are closed from now on.
  void set_origin(Ordinal origin) { origin_ = origin; }
  // See StripeWriteOptions::group_id.
  void set_group(GroupId group_id) { group_id_ = group_id; }

  // Completes when few enough stripes are being written that another may be filled.
  Future<> wait_for_capacity();
  // Completes when every closed stripe is written, or the volume has failed.
  Future<> wait_for_writes();

  // The first error of a closed stripe. The batch cannot be committed after one.
  const Status& get_status() const { return status_; }
  // Deletes the written stripes, which no commit has added or will add.
  Future<> delete_written_stripes();
  bool fails_without_space() const { return contents_ == Contents::kRelocatedBlocks; }

  bool has_open_stripe() const { return open_stripe_ != nullptr; }
  Ordinal get_open_ordinal() const { return open_stripe_->get_ordinal(); }
  bool has_stripes_of_other_keys() const { return !other_open_stripes_.empty(); }
  // Starts to write the open stripe of each key.
  void close_stripe();
  // Makes one attempt to write the open stripe with `record` at its end. After an error the stripe
  // is still open.
  Future<Result<StripeDescriptor>> write_with_record(Bytes record);

  // Sorted by ordinal.
  const std::vector<StripeDescriptor>& get_written_stripes() const { return written_stripes_; }

 private:
  StripeBuffer& get_open_stripe();
  void close_stripe_if_full();
  StripeDescriptor record_write(const StripeBuffer& buffer, const StoredStripe& stored,
                                Ordinal origin);
  Future<> write_buffer(std::unique_ptr<StripeBuffer> buffer, Ordinal origin);

  VolumeContext& context_;
  Contents contents_;
  const CommitLog::OpenBatch open_batch_;
  Ordinal origin_{kMaxOrdinal};
  GroupId group_id_{};
  Status status_;
  std::unique_ptr<StripeBuffer> open_stripe_;
  std::uint32_t key_id_ = 0;
  std::map<std::uint32_t, std::unique_ptr<StripeBuffer>> other_open_stripes_;  // By key id.
  std::vector<StripeDescriptor> written_stripes_;
  std::size_t write_count_ = 0;  // In progress.
  Condition write_completed_;
  TaskSet writes_;
};

// Writes a commit record or a checkpoint in stripes of its own. The last one leads to the others.
Future<Result<std::vector<StoredStripe>>> write_record(VolumeContext& context, Bytes record,
                                                       Traffic traffic,
                                                       bool fails_without_space = false);

}  // namespace twinblk::stripe
