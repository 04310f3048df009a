#include "cache/cache_set.h"

#include <algorithm>
#include <cwchar>

#include "base/check.h"

namespace twinblk {
namespace {

constexpr std::uint8_t kMaxFrequency = 3;

// Even and nonzero. A collision affects only the replacement order.
std::uint16_t compute_fingerprint(CacheSet::Key key) {
  const std::uint64_t product =
      (std::uint64_t{key.tag} * kLineBlockCount + key.line_offset) * 0x9E3779B97F4A7C15;
  return std::max<std::uint16_t>(static_cast<std::uint16_t>(product >> 48) & 0xFFFE, 2);
}

}  // namespace

std::uint64_t CacheSet::get_heap_size_bytes() const {
  return get_allocated_way_count() * kEntrySizeBytes +
         (ghosts_ ? kGhostCount * sizeof(std::uint16_t) : 0);
}

std::uint32_t CacheSet::find_tag(std::uint32_t tag, std::uint32_t first_way) const {
  const std::uint32_t way_count = get_allocated_way_count();
  if (first_way >= way_count) {
    return way_count;
  }
  // wmemchr is the C library's vectorized search for a 32-bit value.
  static_assert(sizeof(wchar_t) == sizeof(tag));
  const auto* tags = reinterpret_cast<const wchar_t*>(words_.get());
  const wchar_t* match =
      std::wmemchr(tags + first_way, static_cast<wchar_t>(tag), way_count - first_way);
  return match == nullptr ? way_count : static_cast<std::uint32_t>(match - tags);
}

void CacheSet::record_hit(std::uint32_t way) {
  State& state = states_[way];
  if (state.is_sequential) {
    state.is_sequential = false;
  } else if (state.frequency < kMaxFrequency) {
    ++state.frequency;
  }
}

std::uint32_t CacheSet::insert_entry(Key key, std::uint32_t checksum, Queue queue,
                                     bool is_sequential) {
  CHECK(entry_count_ < kMaxWayCount);
  if (entry_count_ == get_allocated_way_count()) {
    double_capacity();
  }
  const std::uint32_t way = find_tag(0, 0);
  words_[way] = key.tag;
  set_checksum(way, checksum);
  State& state = states_[way];
  state.line_offset = key.line_offset % kLineBlockCount;
  state.frequency = 0;
  state.is_main = queue == Queue::kMain;
  state.is_sequential = is_sequential;
  ++entry_count_;
  main_count_ += state.is_main;
  return way;
}

void CacheSet::remove_entry(std::uint32_t way) {
  words_[way] = 0;
  --entry_count_;
  main_count_ -= states_[way].is_main;
}

std::optional<std::uint32_t> CacheSet::choose_victim(
    std::uint32_t probation_target, absl::FunctionRef<bool(std::uint32_t)> is_protected) {
  // The number of consecutive protected entries that the main hand has passed.
  std::uint32_t protected_count = 0;
  while (true) {
    const std::uint32_t probation_count = entry_count_ - main_count_;
    const bool has_main_candidate = protected_count < main_count_;
    if (probation_count == 0 && !has_main_candidate) {
      return std::nullopt;
    }
    const bool use_probation = probation_count > probation_target || !has_main_candidate;
    const std::uint32_t way = advance_hand(use_probation ? Queue::kProbation : Queue::kMain);
    State& state = states_[way];
    const bool is_retained = !state.is_sequential && is_protected(words_[way]);
    if (state.frequency == 0 && !is_retained) {
      return way;
    }
    if (use_probation) {
      state.is_main = true;
      state.frequency = 0;
      ++main_count_;
      protected_count = is_retained && !has_main_candidate ? main_count_ : 0;
    } else if (is_retained) {
      ++protected_count;
    } else {
      --state.frequency;
      protected_count = 0;
    }
  }
}

std::optional<CacheSet::Queue> CacheSet::take_ghost(Key key) {
  if (!ghosts_) {
    return std::nullopt;
  }
  const std::uint16_t fingerprint = compute_fingerprint(key);
  for (std::uint32_t index = 0; index < kGhostCount; ++index) {
    if ((ghosts_[index] & 0xFFFE) == fingerprint) {
      const Queue queue = (ghosts_[index] & 1) != 0 ? Queue::kMain : Queue::kProbation;
      ghosts_[index] = 0;
      return queue;
    }
  }
  return std::nullopt;
}

void CacheSet::double_capacity() {
  const std::size_t old_count = get_allocated_way_count();
  line_capacity_ = static_cast<std::uint8_t>(std::max(1, 2 * line_capacity_));
  const std::size_t new_count = get_allocated_way_count();
  auto words = std::make_unique<std::uint32_t[]>(2 * new_count);
  auto states = std::make_unique<State[]>(new_count);
  std::copy_n(words_.get(), old_count, words.get());
  std::copy_n(words_.get() + old_count, old_count, words.get() + new_count);
  std::copy_n(states_.get(), old_count, states.get());
  words_ = std::move(words);
  states_ = std::move(states);
}

std::uint32_t CacheSet::advance_hand(Queue queue) {
  const bool is_main = queue == Queue::kMain;
  std::uint8_t& hand = is_main ? main_hand_ : probation_hand_;
  const std::uint32_t way_mask = get_allocated_way_count() - 1;
  while (true) {
    const std::uint32_t way = hand++ & way_mask;
    if (static_cast<bool>(states_[way].is_main) == is_main && words_[way] != 0) {
      return way;
    }
  }
}

std::optional<CacheSet::Queue> CacheSet::record_ghost(std::uint32_t way) {
  if (states_[way].is_sequential) {
    return std::nullopt;
  }
  if (!ghosts_) {
    ghosts_ = std::make_unique<std::uint16_t[]>(kGhostCount);
  }
  ghosts_[ghost_cursor_] = compute_fingerprint(get_key(way)) | states_[way].is_main;
  ghost_cursor_ = static_cast<std::uint8_t>((ghost_cursor_ + 1) % kGhostCount);
  return states_[way].is_main ? Queue::kMain : Queue::kProbation;
}

}  // namespace twinblk
