#include "support/checkers/history/linearizability.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>

#include "base/types.h"

namespace twinblk {
namespace {

using BlockState = absl::InlinedVector<ContentRun, 3>;  // Sorted runs that cover the block.

bool have_overlap(const ContentRun& left, const ContentRun& right) {
  return left.begin < right.end && right.begin < left.end;
}

BlockState apply_write(const BlockState& state, const ContentRun& write) {
  BlockState result;
  for (const ContentRun& run : state) {
    if (run.begin < write.begin) {
      result.push_back({run.begin, std::min(run.end, write.begin), run.content_id});
    }
  }
  result.push_back(write);
  for (const ContentRun& run : state) {
    if (run.end > write.end) {
      result.push_back({std::max(run.begin, write.end), run.end, run.content_id});
    }
  }
  return result;
}

bool matches_state(const BlockOperation& read, const BlockState& state) {
  return std::ranges::all_of(read.runs, [&state](const ContentRun& observed) {
    return std::ranges::none_of(state, [&observed](const ContentRun& run) {
      return have_overlap(run, observed) && run.content_id != observed.content_id;
    });
  });
}

// A depth-first search with memoization (Wing and Gong; Lowe). Unique contents keep it nearly
// linear: a write is never placed where it destroys data that a remaining read observed.
class OrderSearch {
 public:
  explicit OrderSearch(std::vector<BlockOperation> operations)
      : operations_(std::move(operations)) {
    for (std::size_t index = 0; index < operations_.size(); ++index) {
      for (const ContentRun& run : operations_[index].runs) {
        if (!operations_[index].is_write && run.content_id != kZeroContentId) {
          observations_[run.content_id].push_back({index, run});
        }
      }
    }
    for (std::size_t index = 0; index < operations_.size(); ++index) {
      BlockOperation& operation = operations_[index];
      // Whether an optional write of unique data matters is known from the reads.
      if (operation.is_optional && operation.runs[0].content_id != kZeroContentId) {
        operation.is_optional = false;
        if (!observations_.contains(operation.runs[0].content_id)) {
          continue;
        }
      }
      remaining_.insert(index);
    }
  }

  std::optional<LinearizabilityFailure> find_order() {
    const std::size_t max_step_count = 2'000'000 + 100 * operations_.size();
    push_frame({{0, kBlockSize, kZeroContentId}});
    for (std::size_t step_count = 0; !remaining_.empty(); ++step_count) {
      if (stack_.empty() || step_count == max_step_count) {
        return LinearizabilityFailure{blocking_request_index_, !stack_.empty()};
      }
      advance_top_frame();
    }
    return std::nullopt;
  }

 private:
  struct Observation {
    std::size_t read_index;
    ContentRun run;
  };
  struct Move {
    std::size_t index;
    bool has_effect;
  };
  struct Frame {
    BlockState state;
    absl::InlinedVector<Move, 2> moves;
    std::size_t tried_move_count = 0;
  };

  void toggle_operation(std::size_t index) {
    if (remaining_.erase(index) == 0) {
      remaining_.insert(index);
    }
    placed_set_hash_ ^= mix_bits(index + 1);
  }

  void advance_top_frame() {
    Frame& frame = stack_.back();
    if (frame.tried_move_count > 0) {
      toggle_operation(frame.moves[frame.tried_move_count - 1].index);
    }
    if (frame.tried_move_count == frame.moves.size()) {
      stack_.pop_back();
      return;
    }
    const Move move = frame.moves[frame.tried_move_count++];
    toggle_operation(move.index);
    BlockState state =
        move.has_effect ? apply_write(frame.state, operations_[move.index].runs[0]) : frame.state;
    std::uint64_t hash = placed_set_hash_;
    for (const ContentRun& run : state) {
      hash = mix_bits(mix_bits(hash + run.end) + run.content_id);
    }
    if (visited_hashes_.insert(hash).second) {
      push_frame(std::move(state));
    }
  }

  // Returns the operations that may come next in real-time order, earliest deadline first.
  std::vector<std::size_t> list_candidates() const {
    std::vector<std::size_t> candidates;
    std::uint64_t min_deadline = std::numeric_limits<std::uint64_t>::max();
    for (const std::size_t index : remaining_) {
      if (operations_[index].start_time > min_deadline) {
        break;
      }
      min_deadline = std::min(min_deadline, operations_[index].deadline);
      candidates.push_back(index);
    }
    std::ranges::sort(candidates, {}, [this](std::size_t index) {
      return std::pair(operations_[index].deadline, index);
    });
    return candidates;
  }

  void push_frame(BlockState state) {
    const std::vector<std::size_t> candidates = list_candidates();
    if (stack_.size() >= max_depth_ && !candidates.empty()) {
      max_depth_ = stack_.size();
      blocking_request_index_ = operations_[candidates.front()].request_index;
    }
    Frame& frame = stack_.emplace_back(Frame{.state = std::move(state)});
    // Placing a read as early as possible never excludes an order.
    for (const std::size_t index : candidates) {
      if (!operations_[index].is_write && matches_state(operations_[index], frame.state)) {
        frame.moves = {{index, false}};
        return;
      }
    }
    for (const std::size_t index : candidates) {
      const BlockOperation& write = operations_[index];
      if (!write.is_write || has_ordered_predecessor(index, candidates)) {
        continue;
      }
      if (!destroys_observed_data(write.runs[0], frame.state)) {
        frame.moves.push_back({index, true});
      }
      if (write.is_optional) {
        frame.moves.push_back({index, false});
      }
    }
  }

  bool has_ordered_predecessor(std::size_t index,
                               const std::vector<std::size_t>& candidates) const {
    const BlockOperation& write = operations_[index];
    return write.ordering_group != 0 &&
           std::ranges::any_of(candidates, [&](std::size_t other_index) {
             const BlockOperation& other = operations_[other_index];
             return other_index < index && other.is_write &&
                    other.ordering_group == write.ordering_group &&
                    have_overlap(other.runs[0], write.runs[0]);
           });
  }

  bool destroys_observed_data(const ContentRun& write, const BlockState& state) const {
    return std::ranges::any_of(state, [&](const ContentRun& run) {
      const auto entry = observations_.find(run.content_id);
      return entry != observations_.end() && have_overlap(run, write) &&
             std::ranges::any_of(entry->second, [&](const Observation& observation) {
               return have_overlap(observation.run, write) &&
                      remaining_.contains(observation.read_index);
             });
    });
  }

  std::vector<BlockOperation> operations_;
  absl::flat_hash_map<ContentId, std::vector<Observation>> observations_;
  absl::btree_set<std::size_t> remaining_;
  absl::flat_hash_set<std::uint64_t> visited_hashes_;
  std::vector<Frame> stack_;
  std::uint64_t placed_set_hash_ = 0;
  std::size_t max_depth_ = 0;
  std::size_t blocking_request_index_ = 0;
};

}  // namespace

std::optional<LinearizabilityFailure> check_linearizability(
    std::vector<BlockOperation> operations) {
  return OrderSearch(std::move(operations)).find_order();
}

}  // namespace twinblk
