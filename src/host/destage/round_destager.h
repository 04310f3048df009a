#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "host/destage/destager.h"
#include "host/destage/round_planner.h"

namespace twinblk {

// Destages to the chunk backend, oldest first, in rounds. With a backlog it prepares further rounds
// meanwhile, and writes each as soon as it has no block in common with one in flight. Records are
// marked as destaged in order (journal/decisions/destage-pipeline.md).
//
// While the backend is full, the rounds are repeated and later discards are written ahead of it.
class RoundDestager final : public Destager {
 public:
  RoundDestager(LeaseScope& scope, VolumeContents& contents, VolumeStatistics& statistics,
                Callbacks callbacks);

 private:
  struct Round {
    LogPosition start;
    LogPosition end;
    std::vector<BlockRange> ranges;
    Future<Status> write;
  };

  Future<> destage_continuously();
  std::uint64_t get_max_round_io_count() const;
  Sequence find_due_sequence();
  std::uint64_t get_max_round_cost_bytes() const;
  // True if the records after `start` through `target` fill a round that is worth pipelining.
  bool has_full_round(Sequence start, Sequence target) const;
  LogPosition get_destaged_position() const {
    return {index_.get_destaged_sequence(), destaged_block_count_};
  }
  // Completes when no round is in flight. It starts none after an error.
  Future<Status> run_rounds(Sequence target);
  Future<Status> start_round(Sequence target, std::deque<Round>& rounds);
  Future<Status> complete_oldest_round(std::deque<Round>& rounds);
  Future<> write_discards_early();

  RoundPlanner planner_;
  std::uint64_t destaged_block_count_ = 0;  // See LogPosition.
  Sequence due_sequence_{};
  std::uint64_t planned_io_count_ = 0;  // Of the rounds since the latest throttled one began.
  // The committed sequence at recent times, which gives the age of the records.
  std::deque<std::pair<TimePoint, Sequence>> checkpoints_;
  Sequence early_discard_sequence_{};  // write_discards_early() has passed this record.
  Future<> task_;
};

}  // namespace twinblk
