#pragma once

// Decides which of a block's entries a state sees. A state is the volume or one of its snapshots.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "backend/volume/format/map_format.h"
#include "proto/snapshot.pb.h"

namespace twinblk::stripe {

// The entries of a block: one for each generation, highest first.
using Versions = std::span<const MapEntry* const>;
using SegmentVisitor = absl::FunctionRef<void(BlockRange, Versions)>;

// Divides the blocks of `entries` into segments whose blocks have the same entries, and visits them
// in order. An entry replaces those of its generation that follow it in `entries`.
void visit_segments(std::span<const MapEntry> entries, SegmentVisitor visit_segment);

// Returns the entry that a state with `generations` sees, or null.
const MapEntry* find_visible_version(Versions versions, const GenerationSet& generations);
// The same for each block of `entries`. The result is sorted and disjoint.
std::vector<MapEntry> list_visible_entries(std::span<const MapEntry> entries,
                                           const GenerationSet& generations);

// Describes one page of a leaf. `page_entries` is a nonempty subspan of `leaf_entries`.
LeafSummary summarize_leaf_page(std::span<const MapEntry> page_entries,
                                std::span<const MapEntry> leaf_entries,
                                const GenerationSet& volume_generations);

// Answers for all states of a catalog at once, in time that does not grow with their number.
// Reverts make the generations a tree. The states are numbered in its depth-first order, so those
// that see a generation are an interval.
class GenerationTree {
 public:
  explicit GenerationTree(const proto::SnapshotCatalog& catalog);

  // Returns the entries without which some state would read something else. The result is valid
  // until the next call.
  Versions select_needed_versions(Versions versions);
  // True if some state sees none of `versions`.
  bool has_state_without_version(Versions versions);

 private:
  struct StateInterval {
    std::uint32_t first = 0;
    std::uint32_t count = 0;

    bool has_state(std::uint32_t state) const { return state - first < count; }
  };
  struct Candidate {
    const MapEntry* entry = nullptr;
    StateInterval states;            // They see its generation.
    std::uint32_t reader_count = 0;  // Those of them that see no higher entry.
  };

  std::size_t find_node(Generation generation) const;
  // Sets `candidates_`, lowest first, and returns the number of states that see one of them.
  std::uint32_t count_readers(Versions versions);
  // Returns the last of the first `count` candidates that `state` sees, or null.
  Candidate* find_candidate(std::size_t count, std::uint32_t state);

  // A node is a range of generations that the same states see.
  std::vector<Generation> last_generations_;
  std::vector<StateInterval> node_states_;
  std::vector<Candidate> candidates_;
  std::vector<const MapEntry*> needed_;
};

}  // namespace twinblk::stripe
