#include "host/read_cache/cache_set.h"

#include <algorithm>
#include <cwchar>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/types.h"

namespace twinblk {
namespace {

constexpr std::uint8_t kMaxReadCount = 3;
constexpr std::uint8_t kPromotionReadCount = 2;

std::uint16_t compute_fingerprint(CacheSet::Key key) {
  const std::uint64_t product =
      (std::uint64_t{key.tag} * kLineBlockCount + key.line_offset) * 0x9E3779B97F4A7C15;
  return static_cast<std::uint16_t>(((product ^ (product >> 32)) * 0xD6E8FEB86659FD93) >> 48);
}

}  // namespace

std::uint64_t CacheSet::get_heap_size_bytes() const {
  return get_allocated_way_count() * kEntrySizeBytes + (ghosts_ ? sizeof(GhostLists) : 0);
}

void CacheSet::prefetch_keys() const {
  prefetch_bytes(words_.get(), get_allocated_way_count() * sizeof(std::uint32_t));
  prefetch_bytes(states_.get(), get_allocated_way_count() * sizeof(State));
}

void CacheSet::prefetch_ghosts() const {
  prefetch_bytes(ghosts_.get(), ghosts_ ? sizeof(GhostLists) : 0);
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

bool CacheSet::record_hit(std::uint32_t way) {
  State& state = states_[way];
  if (state.read_count < kMaxReadCount) {
    ++state.read_count;
  }
  return state.queue == Queue::kProbation && state.read_count == kPromotionReadCount;
}

// The blocks of streams must leave first.
bool CacheSet::can_extend_run_to(std::uint32_t way) const {
  return stream_count_ == 0 && states_[way].read_count < kPromotionReadCount &&
         words_[way] != words_[way - 1];
}

std::uint32_t CacheSet::get_remaining_pass_count(std::uint32_t way) const {
  const State state = states_[way];
  if (state.queue == Queue::kMain) {
    return state.read_count;
  }
  // A promoted entry has the shortest reuse distance of the set.
  return state.read_count < kPromotionReadCount ? 0 : kMaxReadCount;
}

// A scan that reverses meets its own latest blocks, which is no sign of reuse. An ascending stream
// leaves them with one read, and a descending one with none.
void CacheSet::record_descending_hit(std::uint32_t way) {
  State& state = states_[way];
  if (state.queue != Queue::kStream || state.read_count >= kPromotionReadCount) {
    record_hit(way);
  } else if (state.read_count == 0) {
    state.read_count = kPromotionReadCount;
  }
}

std::uint32_t CacheSet::insert_entry(Key key, std::uint32_t checksum, Queue queue,
                                     bool is_referenced, std::uint32_t preferred_way) {
  CHECK(entry_count_ < kMaxWayCount);
  if (entry_count_ == get_allocated_way_count()) {
    double_capacity();
  }
  const std::uint32_t way = preferred_way < get_allocated_way_count() && words_[preferred_way] == 0
                                ? preferred_way
                                : find_tag(0, 0);
  words_[way] = key.tag;
  set_checksum(way, checksum);
  State& state = states_[way];
  state.line_offset = key.line_offset % kLineBlockCount;
  state.read_count = is_referenced;
  state.queue = Queue::kProbation;
  ++entry_count_;
  set_queue(way, queue);
  return way;
}

void CacheSet::remove_entry(std::uint32_t way) {
  set_queue(way, Queue::kProbation);
  words_[way] = 0;
  --entry_count_;
}

void CacheSet::swap_ways(std::uint32_t way, std::uint32_t other_way) {
  std::uint32_t* const checksums = words_.get() + get_allocated_way_count();
  std::swap(words_[way], words_[other_way]);
  std::swap(checksums[way], checksums[other_way]);
  std::swap(states_[way], states_[other_way]);
}

CacheSet::Entry CacheSet::get_entry(std::uint32_t way) const {
  const State state = states_[way];
  return {way, words_[way], get_checksum(way),
          static_cast<std::uint8_t>(state.line_offset | state.read_count << 4 |
                                    to_integer(state.queue) << 6)};
}

bool CacheSet::restore_entry(const Entry& entry) {
  while (entry.way >= get_allocated_way_count()) {
    double_capacity();
  }
  const auto queue = static_cast<Queue>(entry.state >> 6);
  if (words_[entry.way] != 0 || queue > Queue::kMain) {
    return false;
  }
  words_[entry.way] = entry.tag;
  set_checksum(entry.way, entry.checksum);
  State& state = states_[entry.way];
  state.line_offset = entry.state % kLineBlockCount;
  state.read_count = entry.state >> 4 & kMaxReadCount;
  state.queue = Queue::kProbation;
  ++entry_count_;
  set_queue(entry.way, queue);
  return true;
}

std::optional<std::uint32_t> CacheSet::choose_stream_victim(Targets targets,
                                                            PromotionCallback on_promotion) {
  while (stream_count_ > targets.stream_count) {
    const State state = states_[find_oldest_way(Queue::kStream)];
    if (state.read_count == 0 && stream_count_ <= targets.unread_stream_count) {
      break;
    }
    const std::uint32_t way = advance_hand(Queue::kStream);
    if (state.read_count < kPromotionReadCount) {
      return way;
    }
    promote_entry(way, on_promotion);
  }
  return std::nullopt;
}

std::optional<std::uint32_t> CacheSet::choose_victim(
    Targets targets, absl::FunctionRef<bool(std::uint32_t)> is_protected,
    PromotionCallback on_promotion) {
  if (const std::optional<std::uint32_t> way = choose_stream_victim(targets, on_promotion)) {
    return way;
  }
  // The number of consecutive protected entries that the main hand has passed.
  std::uint32_t protected_count = 0;
  while (get_probation_count() > 0 || protected_count < main_count_) {
    const bool has_main_candidate = protected_count < main_count_;
    const bool use_probation =
        get_probation_count() > targets.probation_count || !has_main_candidate;
    const std::uint32_t way = advance_hand(use_probation ? Queue::kProbation : Queue::kMain);
    State& state = states_[way];
    const bool is_retained = is_protected(words_[way]);
    if (state.read_count < (use_probation ? kPromotionReadCount : 1) && !is_retained) {
      return way;
    }
    if (use_probation) {
      promote_entry(way, on_promotion);
      protected_count = is_retained && !has_main_candidate ? main_count_ : 0;
    } else if (is_retained) {
      ++protected_count;
    } else {
      --state.read_count;
      protected_count = 0;
    }
  }
  return choose_stream_victim({}, on_promotion);
}

std::optional<GhostLists::List> CacheSet::take_ghost(Key key) {
  return ghosts_ ? ghosts_->take_ghost(compute_fingerprint(key)) : std::nullopt;
}

void CacheSet::promote_entry(std::uint32_t way, PromotionCallback on_promotion) {
  const Queue previous_queue = get_queue(way);
  set_queue(way, Queue::kMain);
  on_promotion(way, previous_queue);
  states_[way].read_count = states_[way].read_count > kPromotionReadCount;
}

void CacheSet::set_queue(std::uint32_t way, Queue queue) {
  State& state = states_[way];
  if (state.queue == Queue::kStream) {
    --stream_count_;
  } else if (state.queue == Queue::kMain) {
    --main_count_;
  }
  state.queue = queue;
  if (queue == Queue::kStream) {
    ++stream_count_;
  } else if (queue == Queue::kMain) {
    ++main_count_;
  }
}

void CacheSet::double_capacity() {
  const std::size_t old_count = get_allocated_way_count();
  line_capacity_ = std::max(1U, 2U * line_capacity_) % 32;
  const std::size_t new_count = get_allocated_way_count();
  auto words = std::make_unique<std::uint32_t[]>(2 * new_count);
  auto states = std::make_unique<State[]>(new_count);
  std::copy_n(words_.get(), old_count, words.get());
  std::copy_n(words_.get() + old_count, old_count, words.get() + new_count);
  std::copy_n(states_.get(), old_count, states.get());
  words_ = std::move(words);
  states_ = std::move(states);
}

std::uint32_t CacheSet::find_oldest_way(Queue queue) {
  const std::uint32_t way_mask = get_allocated_way_count() - 1;
  std::uint32_t way = hands_[to_integer(queue)] & way_mask;
  while (states_[way].queue != queue || words_[way] == 0) {
    way = (way + 1) & way_mask;
  }
  hands_[to_integer(queue)] = static_cast<std::uint8_t>(way);
  return way;
}

std::uint32_t CacheSet::advance_hand(Queue queue) {
  const std::uint32_t way = find_oldest_way(queue);
  ++hands_[to_integer(queue)];
  return way;
}

void CacheSet::record_ghost(std::uint32_t way) {
  // A block that was never read gives no evidence of reuse when it is read later.
  const bool is_main = states_[way].queue == Queue::kMain;
  if (!is_main && states_[way].read_count == 0) {
    return;
  }
  add_ghost(get_key(way), is_main ? GhostLists::List::kMain : GhostLists::List::kProbation);
}

void CacheSet::add_ghost(Key key, GhostLists::List list) {
  if (!ghosts_) {
    ghosts_ = std::make_unique<GhostLists>();
  }
  ghosts_->add_ghost(compute_fingerprint(key), list);
}

}  // namespace twinblk
