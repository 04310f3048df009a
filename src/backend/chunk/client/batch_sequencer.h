#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/synchronization.h"
#include "base/types.h"

namespace twinblk::backend {

// A batch number is a committed sequence, followed by a counter with this many bits.
inline constexpr unsigned kBatchCounterBits = 20;

// Assigns the batch numbers of one volume's writes. A replica takes every batch below one that it
// has seen for completed or abandoned, so only one batch is in flight. A write that begins
// meanwhile becomes another part of that batch if it has no block in common with any earlier part:
// the replicas cannot tell this from one large write (journal/decisions/destage-pipeline.md). It
// must outlive its parts.
class BatchSequencer {
 public:
  // One write that is in flight.
  class Part {
   public:
    explicit Part(BatchSequencer& sequencer) : sequencer_(&sequencer) { ++sequencer.part_count_; }
    Part(Part&& other) noexcept : sequencer_(std::exchange(other.sequencer_, nullptr)) {}
    Part& operator=(Part&&) = delete;
    ~Part();

    std::uint64_t get_batch_number() const { return sequencer_->batch_number_; }

   private:
    BatchSequencer* sequencer_;
  };

  // `ranges` is sorted and disjoint. Calls complete in order.
  Future<Part> start_part(std::vector<BlockRange> ranges);
  bool has_part_in_flight() const { return part_count_ > 0; }
  void set_committed_sequence(Sequence sequence);
  // Fails if the counter is about to carry, which would claim a record that does not exist.
  Status validate_counter() const;

 private:
  std::uint64_t batch_number_ = 0;
  std::uint64_t min_batch_number_ = 0;
  std::vector<BlockRange> batch_ranges_;  // Of all parts, including the completed ones.
  std::uint64_t part_count_ = 0;
  Condition batch_ended_;
  Semaphore start_order_{1};
};

}  // namespace twinblk::backend
