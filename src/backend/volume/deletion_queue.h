#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "backend/api/root_register.h"
#include "backend/volume/format/record_format.h"
#include "base/synchronization.h"

namespace twinblk::stripe {

// Decides when the stripes and checkpoints that a volume no longer needs may be deleted: once the
// commit that dropped them is anchored, and the reads that began before it are complete (B7). It
// performs no I/O.
class DeletionQueue {
 public:
  // Delays the deletion of the stripes that the map refers to at its construction.
  class ReadGuard {
   public:
    explicit ReadGuard(DeletionQueue& queue)
        : queue_(queue), count_(queue.read_counts_.try_emplace(queue.read_generation_).first) {
      ++count_->second;
    }
    ReadGuard(const ReadGuard&) = delete;
    ReadGuard& operator=(const ReadGuard&) = delete;
    ~ReadGuard();

   private:
    DeletionQueue& queue_;
    std::map<std::uint64_t, std::uint32_t>::iterator count_;
  };

  // What must precede a deletion.
  struct Barrier {
    RootVersion version;                    // It must be anchored.
    std::uint64_t min_read_generation = 0;  // Earlier reads must be complete.
  };

  struct RetiredStripes {
    Barrier barrier;
    std::vector<StripeDescriptor> stripes;
  };

  struct CommittedCheckpoint {
    Barrier barrier;  // For the stripes that it excludes.
    StripePointer pointer;
    std::vector<StoredStripe> stripes;  // Including the one at `pointer`.
  };

  // `changed` is notified when a barrier may have been passed.
  explicit DeletionQueue(Condition& changed) : changed_(changed) {}

  void record_anchor(RootVersion version);
  // Reads that begin from now on do not delay the result.
  Barrier create_barrier(RootVersion version) { return {version, ++read_generation_}; }
  bool has_passed(const Barrier& barrier) const;

  void add_stripes(RetiredStripes retired);
  // Returns the oldest entry if it may be deleted, or null. It stays until remove_first_stripes().
  const RetiredStripes* find_deletable_stripes() const;
  void remove_first_stripes() { retired_.pop_front(); }

  void add_checkpoint(CommittedCheckpoint checkpoint) {
    checkpoints_.push_back(std::move(checkpoint));
  }
  // Returns the newest checkpoint by which the servers may delete, or null. It stays until retired.
  const CommittedCheckpoint* find_anchored_checkpoint() const;
  // The root with `version` names the checkpoint at `pointer` as anchored.
  void retire_checkpoints_before(StripePointer pointer, RootVersion version);
  std::span<const StoredStripe> get_last_checkpoint_stripes() const;

  // True if only the checkpoint at `anchored_pointer` remains.
  bool is_drained(StripePointer anchored_pointer) const;

 private:
  Condition& changed_;
  RootVersion anchor_;
  std::deque<RetiredStripes> retired_;
  std::deque<CommittedCheckpoint> checkpoints_;  // From the anchored one on.
  std::uint64_t read_generation_ = 0;
  std::map<std::uint64_t, std::uint32_t> read_counts_;  // Of reads in progress, by generation.
};

}  // namespace twinblk::stripe
