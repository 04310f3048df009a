#include "backend/volume/map/block_versions.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <utility>

namespace twinblk::stripe {
namespace {

using EntryPointers = absl::InlinedVector<const MapEntry*, 8>;

// Both point into one array.
bool has_precedence(const MapEntry* first, const MapEntry* second) {
  return first->generation != second->generation ? first->generation > second->generation
                                                 : first < second;
}

EntryPointers sort_by_block(std::span<const MapEntry> entries) {
  EntryPointers sorted(entries.size());
  std::ranges::transform(entries, sorted.begin(), [](const MapEntry& entry) { return &entry; });
  // The input is usually one overlay's entries and then the leaves'.
  auto* const middle = std::ranges::is_sorted_until(sorted, {}, &MapEntry::first_block);
  if (middle == sorted.end()) {
    return sorted;
  }
  if (!std::ranges::is_sorted(middle, sorted.end(), {}, &MapEntry::first_block)) {
    std::ranges::sort(middle, sorted.end(), {}, &MapEntry::first_block);
  }
  EntryPointers merged(sorted.size());
  std::ranges::merge(sorted.begin(), middle, middle, sorted.end(), merged.begin(), {},
                     &MapEntry::first_block, &MapEntry::first_block);
  return merged;
}

}  // namespace

void visit_segments(std::span<const MapEntry> entries, SegmentVisitor visit_segment) {
  const EntryPointers sorted = sort_by_block(entries);
  std::vector<const MapEntry*> active;
  std::vector<const MapEntry*> versions;
  std::uint32_t block = 0;
  for (std::size_t next = 0; next < sorted.size() || !active.empty();) {
    if (active.empty()) {
      if (next + 1 == sorted.size() || sorted[next + 1]->first_block >= sorted[next]->get_end()) {
        visit_segment(sorted[next]->get_range(), Versions(&sorted[next], 1));
        ++next;
        continue;
      }
      block = sorted[next]->first_block;
    }
    for (; next < sorted.size() && sorted[next]->first_block == block; ++next) {
      active.insert(std::ranges::upper_bound(active, sorted[next], has_precedence), sorted[next]);
    }
    std::uint32_t end = next < sorted.size() ? sorted[next]->first_block : UINT32_MAX;
    versions.clear();
    for (const MapEntry* entry : active) {
      end = std::min(end, entry->get_end());
      if (versions.empty() || versions.back()->generation != entry->generation) {
        versions.push_back(entry);
      }
    }
    visit_segment({block, end - block}, versions);
    block = end;
    std::erase_if(active, [end](const MapEntry* entry) { return entry->get_end() == end; });
  }
}

const MapEntry* find_visible_version(Versions versions, const GenerationSet& generations) {
  const auto found = std::ranges::find_if(versions, [&generations](const MapEntry* entry) {
    return has_generation(generations, entry->generation);
  });
  return found == versions.end() ? nullptr : *found;
}

std::vector<MapEntry> list_visible_entries(std::span<const MapEntry> entries,
                                           const GenerationSet& generations) {
  std::vector<MapEntry> visible;
  visible.reserve(entries.size());
  visit_segments(entries, [&](BlockRange segment, Versions versions) {
    if (const MapEntry* entry = find_visible_version(versions, generations)) {
      visible.push_back(entry->clip_to_range(segment));
    }
  });
  return visible;
}

LeafSummary summarize_leaf_page(std::span<const MapEntry> page_entries,
                                std::span<const MapEntry> leaf_entries,
                                const GenerationSet& volume_generations) {
  LeafSummary summary{.max_generation = kBaseGeneration, .generation_mask = 0};
  std::uint32_t visible_end = 0;         // Of the last entry that the volume sees.
  std::optional<Generation> generation;  // Of the previous entry.
  bool is_volume_generation = false;
  for (const MapEntry& entry : std::span(leaf_entries.data(), &page_entries.back() + 1)) {
    if (std::exchange(generation, entry.generation) != entry.generation) {
      is_volume_generation = has_generation(volume_generations, entry.generation);
    }
    const bool is_visible = entry.first_block >= visible_end && is_volume_generation;
    visible_end = is_visible ? entry.get_end() : visible_end;
    if (&entry >= page_entries.data()) {
      summary.max_generation = std::max(summary.max_generation, entry.generation);
      summary.generation_mask |= LeafSummary::get_generation_bit(entry.generation);
      if (entry.has_data() && !is_visible) {
        ++summary.snapshot_block_count;
      }
    }
  }
  return summary;
}

GenerationTree::GenerationTree(const proto::SnapshotCatalog& catalog)
    : last_generations_{kMaxGeneration} {
  for (const auto& snapshot : catalog.snapshots()) {
    last_generations_.push_back(snapshot.generation());
  }
  for (const auto& range : catalog.hidden_ranges()) {
    last_generations_.push_back(range.target_generation());
    last_generations_.push_back(range.next_generation() - 1);
  }
  std::ranges::sort(last_generations_);
  last_generations_.erase(std::ranges::unique(last_generations_).begin(), last_generations_.end());

  const std::size_t node_count = last_generations_.size();
  std::vector<std::size_t> parents(node_count);
  for (std::size_t node = 1; node < node_count; ++node) {
    parents[node] = node - 1;
  }
  for (const auto& range : catalog.hidden_ranges()) {
    parents[find_node(range.next_generation())] = find_node(range.target_generation());
  }
  node_states_.resize(node_count);
  node_states_.back().count = catalog.is_volume_deleted() ? 0 : 1;
  for (const auto& snapshot : catalog.snapshots()) {
    node_states_[find_node(snapshot.generation())].count = 1;
  }
  // Each interval starts as an offset within its parent's.
  for (std::size_t node = node_count - 1; node > 0; --node) {
    node_states_[node].first = node_states_[parents[node]].count;
    node_states_[parents[node]].count += node_states_[node].count;
  }
  for (std::size_t node = 1; node < node_count; ++node) {
    node_states_[node].first += node_states_[parents[node]].first;
  }
}

std::size_t GenerationTree::find_node(Generation generation) const {
  return static_cast<std::size_t>(std::ranges::lower_bound(last_generations_, generation) -
                                  last_generations_.begin());
}

GenerationTree::Candidate* GenerationTree::find_candidate(std::size_t count, std::uint32_t state) {
  while (count > 0) {
    if (Candidate& candidate = candidates_[--count]; candidate.states.has_state(state)) {
      return &candidate;
    }
  }
  return nullptr;
}

std::uint32_t GenerationTree::count_readers(Versions versions) {
  candidates_.clear();
  std::uint32_t reader_count = 0;
  for (auto version = versions.rbegin(); version != versions.rend(); ++version) {
    const StateInterval states = node_states_[find_node((*version)->generation)];
    if (states.count == 0) {
      continue;
    }
    if (Candidate* overwritten = find_candidate(candidates_.size(), states.first)) {
      overwritten->reader_count -= states.count;
    } else {
      reader_count += states.count;
    }
    candidates_.push_back({*version, states, states.count});
  }
  return reader_count;
}

Versions GenerationTree::select_needed_versions(Versions versions) {
  if (versions.size() == 1 && versions.front()->has_data()) {
    return node_states_[find_node(versions.front()->generation)].count > 0 ? versions : Versions();
  }
  count_readers(versions);
  std::size_t count = 0;
  for (const Candidate& candidate : candidates_) {
    if (candidate.reader_count == 0) {
      continue;
    }
    // An entry without data is redundant if its readers would see the same state below it.
    const Candidate* lower = find_candidate(count, candidate.states.first);
    if (candidate.entry->location != (lower ? lower->entry->location : Location::kUnwritten)) {
      candidates_[count++] = candidate;
    }
  }
  needed_.clear();
  while (count > 0) {
    needed_.push_back(candidates_[--count].entry);
  }
  return needed_;
}

bool GenerationTree::has_state_without_version(Versions versions) {
  return count_readers(versions) < node_states_.front().count;
}

}  // namespace twinblk::stripe
