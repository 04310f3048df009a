#include "host/read_cache/ghost_lists.h"

#include <algorithm>

namespace twinblk {

void GhostLists::add_ghost(std::uint16_t fingerprint, List list) {
  auto* const first = fingerprints_.begin();
  if (probation_count_ + main_count_ == kCapacity) {
    if (main_count_ >= kMainTargetCount) {
      --main_count_;
    } else {
      std::shift_left(first + --probation_count_, fingerprints_.end(), 1);
    }
  }
  auto* const position = first + (list == List::kMain ? probation_count_ : 0);
  ++(list == List::kMain ? main_count_ : probation_count_);
  std::shift_right(position, first + probation_count_ + main_count_, 1);
  *position = fingerprint;
}

std::optional<GhostLists::List> GhostLists::take_ghost(std::uint16_t fingerprint) {
  auto* const end = fingerprints_.begin() + probation_count_ + main_count_;
  auto* const position = std::find(fingerprints_.begin(), end, fingerprint);
  if (position == end) {
    return std::nullopt;
  }
  std::shift_left(position, end, 1);
  const bool is_main = position >= fingerprints_.begin() + probation_count_;
  --(is_main ? main_count_ : probation_count_);
  return is_main ? List::kMain : List::kProbation;
}

}  // namespace twinblk
