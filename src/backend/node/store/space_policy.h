#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "backend/api/types.h"

namespace twinblk::stripe {

// The free pages of a drive and the pages that it has when it is empty.
struct DriveSpace {
  std::uint64_t free_count = 0;
  std::uint64_t total_count = 0;
};

// Divides a drive's free pages among the space classes (B8). Every class first uses the pages above
// both reserves, and then only its own reserve. Freed pages refill the reserve of kReserved first.
// Repair also leaves a margin of those pages, for the dirty data that hosts have already admitted.
class SpacePolicy {
 public:
  // The drive's record with get_used_repair_count() in decimal, if that was ever above zero.
  static constexpr std::string_view kRecordKey = "space/used_repair_pages";

  explicit SpacePolicy(std::uint64_t used_repair_count = 0)
      : used_repair_count_(used_repair_count) {}

  // The pages of its reserve that repair had used at the latest write.
  std::uint64_t get_used_repair_count() const { return used_repair_count_; }

  // It holds several of the largest units even on a small drive.
  static std::uint64_t count_commit_reserve(std::uint64_t total_count) {
    return std::max(total_count / 128, std::min(total_count / 8, 32 * kMiB / kBlockSize));
  }
  static std::uint64_t count_repair_reserve(std::uint64_t total_count) {
    return std::max(total_count / 32, std::min(total_count / 16, 32 * kMiB / kBlockSize));
  }

  // A host admits 1 MiB for a volume however small its share is, so a small drive leaves more.
  static std::uint64_t count_destage_margin(std::uint64_t total_count) {
    return std::max(count_repair_reserve(total_count),
                    std::min(total_count / 8, 2 * kMiB / kBlockSize));
  }

  // The pages that a write of `space_class` may use.
  std::uint64_t count_usable_pages(SpaceClass space_class, DriveSpace space) const {
    const std::uint64_t repair_count =
        count_repair_reserve(space.total_count) - count_used_repair_pages(space);
    const std::uint64_t unreserved_count =
        subtract_count(space.free_count, count_commit_reserve(space.total_count) + repair_count);
    switch (space_class) {
      case SpaceClass::kReserved:
        return subtract_count(space.free_count, repair_count);
      case SpaceClass::kRepair:
        return count_shared_pages(space) + std::min(space.free_count, repair_count);
      case SpaceClass::kDestage:
        break;
    }
    return unreserved_count;
  }

  // Returns false if the write does not fit. `space` is that before the write.
  bool admit_write(SpaceClass space_class, std::uint64_t page_count, DriveSpace space) {
    used_repair_count_ = count_used_repair_pages(space);
    // A commit's record comes after its other stripes, so those must leave space for it.
    const std::uint64_t record_count =
        space_class == SpaceClass::kReserved && page_count > kMaxRecordPageCount
            ? count_commit_reserve(space.total_count) / 16
            : 0;
    if (page_count + record_count > count_usable_pages(space_class, space)) {
      return false;
    }
    if (space_class == SpaceClass::kRepair) {
      used_repair_count_ += subtract_count(page_count, count_shared_pages(space));
    }
    return true;
  }

 private:
  static constexpr std::uint64_t kMaxRecordPageCount = 16;

  static std::uint64_t subtract_count(std::uint64_t count, std::uint64_t subtrahend) {
    return count - std::min(count, subtrahend);
  }

  static std::uint64_t count_reserves(DriveSpace space) {
    return count_commit_reserve(space.total_count) + count_repair_reserve(space.total_count);
  }

  // The pages above both reserves and the margin.
  static std::uint64_t count_shared_pages(DriveSpace space) {
    return subtract_count(space.free_count,
                          count_reserves(space) + count_destage_margin(space.total_count));
  }

  std::uint64_t count_used_repair_pages(DriveSpace space) const {
    const std::uint64_t unfilled_count = subtract_count(
        count_reserves(space) + count_destage_margin(space.total_count), space.free_count);
    return std::min({used_repair_count_, unfilled_count, count_repair_reserve(space.total_count)});
  }

  std::uint64_t used_repair_count_;
};

}  // namespace twinblk::stripe
