#pragma once

#include <algorithm>
#include <cstdint>

namespace twinblk {

// Limits the blocks that one volume's destage writes to the cache, to two for each block that
// the volume reads. Each is a third copy of a guest's write on the cache devices, and is wasted if
// it is overwritten before it is read. journal/decisions/read-cache-writes.md has the trade-off.
class UpdateBudget {
 public:
  void record_reads(std::uint64_t block_count) {
    debt_ -= std::min(debt_, kWritesPerRead * block_count);
  }
  void record_write() { ++debt_; }

  // `entry_count` is the number of the volume's cached blocks. A burst may update each of them
  // once.
  bool can_update(std::uint64_t entry_count) const { return debt_ < get_limit(entry_count); }
  // A block that is not resident is less likely to be read, so admission ends first.
  bool can_admit(std::uint64_t entry_count) const { return debt_ < get_limit(entry_count) / 2; }

 private:
  static constexpr std::uint64_t kWritesPerRead = 2;
  static constexpr std::uint64_t kMinBurstBlockCount = 1024;

  static std::uint64_t get_limit(std::uint64_t entry_count) {
    return std::max(kMinBurstBlockCount, entry_count);
  }

  std::uint64_t debt_ = 0;  // Written blocks that no read has paid for.
};

}  // namespace twinblk
