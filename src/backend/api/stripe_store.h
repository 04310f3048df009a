#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "backend/api/types.h"
#include "base/checksum.h"
#include "base/future.h"
#include "base/status.h"

namespace twinblk::stripe {

// Consecutive pages of a stripe, with the compute_block_checksum() that each must have (B1).
struct PageRun {
  std::uint32_t first_page = 0;
  BlockChecksums checksums;
};

// Who waits for a request. All of them are paced with the volume that causes them (B12).
enum class Traffic : std::uint8_t {
  kGuestRead,  // Blocks and map pages that a guest waits for.
  kDestage,
  kBackground,  // Collection, checkpoints and checks.
};

struct StripeWriteOptions {
  SpaceClass space_class = SpaceClass::kDestage;
  Traffic traffic = Traffic::kDestage;
  // The write fails with kNoSpace instead of waiting for space, so that its caller can release the
  // space that it holds (B8).
  bool fails_without_space = false;
  // If it is not zero, a stripe that is large enough for this group's code uses no other group.
  GroupId group_id{};
};

struct StoredStripe {
  StripePointer pointer;
  ErasureCode code;
};

// What a writer needs to know to size its stripes and to decide on collection.
struct StorePolicy {
  ErasureCode usual_code;                  // Of a full stripe that is written now.
  std::uint32_t min_coded_page_count = 0;  // Smaller stripes are replicated.
  double garbage_allowance = 0.5;          // Dead pages for each live page of the busiest volumes.
  bool lacks_space = false;   // Each group of usual_code has a member without space for a stripe.
  bool is_full = false;       // The hosts admit only discards.
  bool is_exhausted = false;  // Half of the space that remained then is used as well.
};

// A group that collection can write to, if necessary into the reserves of its drives.
struct RelocationTarget {
  GroupId group_id{};
  ErasureCode code;
  // For each member that would need its reserve: all groups of that drive.
  std::vector<std::set<GroupId>> full_member_groups;
};

enum class UnitState : std::uint8_t { kIntact, kMissing, kDamaged, kUnreachable };

struct StripeHealth {
  ErasureCode code;
  std::vector<UnitState> units;    // By unit index.
  bool has_dropped_drive = false;  // A former member is down, and may have a unit.
};

struct ListedStripe {
  StripeId id;
  GroupId group_id{};
  std::uint32_t unit_count = 0;  // That the drives store.
  std::uint64_t raw_bytes = 0;
  std::uint32_t page_count = 0;
};

struct StripeListing {
  std::vector<ListedStripe> stripes;  // Sorted by id.
  std::uint32_t unreachable_drive_count = 0;
};

// One volume's immutable stripes, used by one thread. It outlives its Futures, and destroying a
// Future abandons the operation.
class StripeStore {
 public:
  virtual ~StripeStore() = default;

  // Chooses a group and completes once the stripe survives the loss of any one more rack (B2).
  // `pages` has from 1 to kMaxStripePageCount pages. It waits while no group qualifies.
  //
  // It makes one attempt. After an error the caller never uses `id` again and never commits it,
  // and may repeat the write at once under a new id, unless the error is kFenced, or kCorruption
  // for a page that does not match its checksum.
  virtual Future<Result<StoredStripe>> write_stripe(StripeId id, std::vector<BlockData> pages,
                                                    StripeWriteOptions options) = 0;

  // Returns the verified pages of each of the sorted, disjoint `runs`. It decodes those whose unit
  // is slow, missing or damaged, and waits while unreachable drives may hold what it needs. Fails
  // with kNotFound if every member answers and none has a unit, and otherwise with kCorruption.
  virtual Future<Result<std::vector<Buffer>>> read_pages(StripePointer stripe,
                                                         std::vector<PageRun> runs,
                                                         Traffic traffic) = 0;

  // Completes when a read next waits although drives have denied that they store its stripe, which
  // is usually one that was deleted.
  virtual Future<> wait_for_missing_unit() { return {}; }
  // It increases while reads make progress.
  virtual std::uint64_t get_completed_read_count() const { return 0; }

  // Completes once drives have stated, after the call, that they store enough units to decode the
  // stripe. It waits while unreachable drives may store them, and otherwise fails with kNotFound.
  // It costs no device operation. Only a store of real drives supports it.
  virtual Future<Status> confirm_stripe(StripePointer /*stripe*/) {
    return Future<Status>::make_ready(Status(ErrorCode::kUnsupported, "the store has no drives"));
  }

  // The caller has positive evidence (B7). It makes one attempt; a drive that misses it deletes
  // its units by a later checkpoint.
  virtual Future<> delete_stripes(std::vector<StripePointer> stripes) = 0;

  // While destage waits for collection or a checkpoint, their traffic does not yield to it.
  virtual void set_destage_waiting(bool /*is_waiting*/) {}

  virtual StorePolicy get_policy() const = 0;
  // Describes `group_id` for a write of `page_count` pages or, if it is zero, the best group of the
  // policy's code. Returns nothing if the group accepts no stripe now.
  virtual std::optional<RelocationTarget> find_relocation_target(
      GroupId /*group_id*/, std::uint32_t /*page_count*/) const {
    return std::nullopt;
  }

  // For the checker. Neither waits for unreachable drives.
  virtual Future<Result<StripeHealth>> verify_stripe(StripePointer stripe) = 0;
  virtual Future<Result<StripeListing>> list_stripes() = 0;

  // For a salvage. Derives the pointer of a stripe that nothing names from the checksums that the
  // drives store. Fails with kCorruption if too few units remain, and with kUnavailable if
  // unreachable drives may have enough.
  virtual Future<Result<StoredStripe>> recover_pointer(ListedStripe /*stripe*/) {
    return Future<Result<StoredStripe>>::make_ready(
        Status(ErrorCode::kUnsupported, "the store recovers no pointers"));
  }
};

}  // namespace twinblk::stripe
