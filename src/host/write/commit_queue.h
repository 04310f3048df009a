#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/synchronization.h"
#include "crypto/cipher.h"
#include "host/frontend/block_volume.h"
#include "host/log/format/record.h"
#include "host/mirror/fragment_writer.h"
#include "host/monitoring/request_monitor.h"
#include "host/snapshot/write_pause.h"
#include "qos/admission/volume_admission.h"

namespace twinblk {

// The records of one attachment that are ordered but not yet committed. It outlives fragments and
// leases: each new FragmentWriter receives them again, in the same order, without the blocks that a
// later one overwrites.
class CommitQueue {
 public:
  struct Entry {
    RecordHeader header;
    BlockData data;
    Promise<Status> completion;
    RequestTimer timer;         // Set if the record is a whole request.
    bool is_tail_copy = false;  // From append_pending_tails(). Only one writer receives it.
    bool is_abandoned = false;  // Its connection has closed, or has received an error for it.
    SubmitterId submitter_id = SubmitterId::kNone;
  };

  using Entries = std::deque<Entry, PoolAllocator<Entry>>;

  explicit CommitQueue(VolumeAdmission& admission) : admission_(admission) {}

  void push_record(Entry entry, const StageTicket& ticket, TimePoint now);
  // See FragmentWriter.
  Future<StageTicket> stage_data(const BlockData& data) {
    return writer_ != nullptr ? writer_->stage_data(data) : Future<StageTicket>::make_ready();
  }
  // Removes the oldest record, which the writer has committed.
  // The writes that it has superseded complete through `pause`.
  Entry pop_record(WritePause& pause);
  void set_writer(FragmentWriter& writer, TimePoint now);
  void remove_writer();
  const FragmentWriter* get_writer() const { return writer_; }
  // Reports the error to every waiting guest. The records stay, and may still commit.
  void fail_completions(const Status& error);
  void abandon_records(SubmitterId submitter_id);
  // Requires that there is no writer. A submitter that has a write which depends on a dropped
  // record gets errors for all of its records.
  void drop_abandoned_records();

  // True until the records that were sent again have committed. Recovery may have kept their first
  // versions, so a read in between could see a block go back to an earlier write.
  bool is_resending() const { return resent_count_ > 0; }
  // The contents that the newest record gives the block, if any record covers it.
  std::optional<BlockData> find_block(std::uint64_t block) const;
  // False if that record may be dropped while a new one of the submitter is not.
  bool may_merge_block(std::uint64_t block, SubmitterId submitter_id) const;
  const Entries& get_entries() const { return entries_; }
  std::size_t get_record_count() const { return entries_.size(); }
  std::uint64_t get_cost_bytes() const { return cost_bytes_; }
  std::uint64_t get_data_bytes() const { return cost_bytes_ - entries_.size() * kBlockSize; }
  VolumeAdmission& get_admission() { return admission_; }
  // Of new records; null for plaintext. It is set before a lease admits writes, and never changes.
  const std::shared_ptr<BlockCipher>& get_cipher() const { return cipher_; }
  void set_cipher(std::shared_ptr<BlockCipher> cipher) { cipher_ = std::move(cipher); }

  // Signals that more writes may be admitted.
  void notify_progress() { progress_.notify_all(); }
  Future<> wait_for_progress() { return progress_.wait(); }

  // The admitted pieces that will be pushed later. They count towards kMaxUncommittedRecords.
  void set_blocked_record_count(std::size_t record_count) { blocked_record_count_ = record_count; }
  // Requires that there is no writer. set_writer() calls it.
  void remove_superseded_blocks();

 private:
  const Entry* find_newest_record(std::uint64_t block) const;

  VolumeAdmission& admission_;
  std::shared_ptr<BlockCipher> cipher_;
  Entries entries_;
  // Without data. They complete when all records that were sent again have committed.
  std::vector<Entry> superseded_;
  std::uint64_t cost_bytes_ = 0;
  std::size_t resent_count_ = 0;
  std::size_t blocked_record_count_ = 0;
  FragmentWriter* writer_ = nullptr;
  Condition progress_;
};

}  // namespace twinblk
