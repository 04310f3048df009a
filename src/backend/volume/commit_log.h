#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "backend/api/root_register.h"
#include "backend/volume/format/stripe_reader.h"
#include "base/synchronization.h"

namespace twinblk::stripe {

// What the next holder would replay for one commit record.
struct ReplayedRecord {
  std::uint64_t number = 0;
  std::uint64_t entry_count = 0;  // Data pages and zero ranges.
  std::uint64_t zeroed_block_count = 0;
  std::vector<StoredStripe> record_stripes;  // They hold no data.
  bool may_remove_state = false;  // Of a snapshot, or the volume's by a revert or its deletion.
};

// A volume's root, the commit records since its checkpoint, and the names of the stripes that later
// commits will add.
class CommitLog {
 public:
  // While it exists, no watermark covers a stripe that was named after its construction (B7).
  class OpenBatch {
   public:
    explicit OpenBatch(CommitLog& log)
        : log_(log), first_counter_(log.open_batch_counters_.insert(log.next_counter_)) {}
    OpenBatch(const OpenBatch&) = delete;
    OpenBatch& operator=(const OpenBatch&) = delete;
    ~OpenBatch() { log_.open_batch_counters_.erase(first_counter_); }

   private:
    CommitLog& log_;
    std::multiset<std::uint64_t>::iterator first_counter_;
  };

  // The references outlive it. `changed` is notified of each new root, and of the failure.
  CommitLog(VolumeId volume_id, StripeStore& store, RootRegister& root_register, Condition& changed,
            proto::Root root);

  // Ends all commits and deletions.
  void record_failure(Status status);
  const Status& get_failure() const { return failure_; }

  const proto::Root& get_root() const { return root_; }
  RootVersion get_version() const { return get_root_version(root_); }

  // Excludes other commits.
  Future<Semaphore::Permit> acquire_mutex() { return mutex_.acquire(); }
  // Commits `next_root`, a modified copy of the root. The caller holds the mutex. `new_stripes` and
  // `record_stripes` are all that `next_root` leads to, and no earlier root did (B5).
  Future<Status> publish_root(proto::Root next_root,
                              std::span<const StripeDescriptor> new_stripes = {},
                              std::span<const StoredStripe> record_stripes = {});
  // Fails with kFenced if one of those stripes is gone. A new lease then writes it again.
  Future<Status> confirm_added_stripes();

  // These enclose the commit of a record and its application to the map and the stripe table.
  void begin_record() { applied_version_ = get_version(); }
  void add_record(const LoadedCommitRecord& loaded);
  // True while the root has a record that those do not reflect yet.
  bool is_applying_record() const { return applied_version_ && *applied_version_ != get_version(); }

  // Forgets the records through `record_number`, which a checkpoint includes, and returns their own
  // stripes.
  std::vector<StoredStripe> record_checkpoint(std::uint64_t record_number);
  std::uint64_t get_checkpoint_record_number() const { return checkpoint_record_number_; }
  std::uint64_t get_record_number() const { return checkpoint_record_number_ + records_.size(); }
  const std::deque<ReplayedRecord>& get_records() const { return records_; }
  std::uint64_t count_replayed_entries() const;

  // Each attempt to write a stripe needs a new id (B1).
  StripeId allocate_stripe_id();
  Ordinal allocate_ordinal() { return Ordinal{next_ordinal_++}; }
  std::uint64_t get_next_ordinal() const { return next_ordinal_; }

  void record_failed_write() { has_uncovered_stripes_ = true; }
  // Stripes of earlier writers or of failed attempts may exist that no watermark covers.
  bool has_uncovered_stripes() const { return has_uncovered_stripes_; }
  // Returns the watermark for a checkpoint of the present state, and counts its stripes as covered.
  Watermark take_watermark();

 private:
  const VolumeId volume_id_;
  StripeStore& store_;
  RootRegister& root_register_;
  Condition& changed_;
  Status failure_;
  Semaphore mutex_{1};
  proto::Root root_;
  std::vector<StripePointer> added_stripes_;  // By the latest call of publish_root().
  std::optional<RootVersion> applied_version_;

  std::uint64_t checkpoint_record_number_ = 0;
  std::deque<ReplayedRecord> records_;

  std::uint64_t next_counter_ = 0;
  std::uint64_t next_ordinal_;
  // For each uncommitted batch, a counter that none of its stripes is below.
  std::multiset<std::uint64_t> open_batch_counters_;
  bool has_uncovered_stripes_ = true;
};

}  // namespace twinblk::stripe
