#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace twinblk {

// The fingerprints of the blocks that one set evicted most recently, in two ordered lists that
// share kCapacity elements. A collision affects only the replacement order.
class GhostLists {
 public:
  enum class List : std::uint8_t { kProbation, kMain };

  static constexpr std::uint32_t kCapacity = 223;
  static constexpr std::uint32_t kMainTargetCount = 64;

  std::uint32_t get_count(List list) const {
    return list == List::kMain ? main_count_ : probation_count_;
  }

  // If the lists are full, drops the oldest ghost of the main list while that list has at least
  // kMainTargetCount ghosts, and otherwise the oldest of the probation list.
  void add_ghost(std::uint16_t fingerprint, List list);
  // Removes the ghost and returns the list that it was in.
  std::optional<List> take_ghost(std::uint16_t fingerprint);

 private:
  // The probation list, then the main list, each starting with its newest ghost.
  std::array<std::uint16_t, kCapacity> fingerprints_{};
  std::uint8_t probation_count_ = 0;
  std::uint8_t main_count_ = 0;
};

}  // namespace twinblk
