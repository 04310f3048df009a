#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "backend/api/root_register.h"
#include "backend/api/stripe_store.h"
#include "backend/volume/stripe_volume.h"

namespace twinblk::stripe {

struct CheckOptions {
  bool reads_data = true;  // Reads every live block, and verifies it against the map.
  // The last holder completed collect_before_release(), so no pending stripe is legitimate.
  bool is_released = false;
  // With it, a repeated attempt pins its root, so that a busy volume's check ends.
  EventLoop* loop = nullptr;
};

struct StripeTotals {
  std::uint64_t stripe_count = 0;
  std::uint64_t unit_count = 0;
  std::uint64_t raw_bytes = 0;
};

struct CheckReport {
  CommitState state;  // Of the root that was checked.
  bool is_tombstone = false;
  MapDigest map_digest;
  VolumeUsage usage;  // live_bytes is exact, except for deletions and reverts since the checkpoint.
  std::uint32_t snapshot_count = 0;  // With the hidden ones.
  std::uint32_t reference_count = 0;
  std::uint64_t commit_record_count = 0;      // To replay.
  std::uint64_t undersized_stripe_count = 0;  // With fewer than 256 pages.

  // Units of the stripes that the root needs. Repair restores them unless the stripe is lost.
  std::uint64_t missing_unit_count = 0;
  std::uint64_t damaged_unit_count = 0;
  std::uint64_t unreachable_unit_count = 0;
  std::uint64_t lost_stripe_count = 0;         // Needed pages are unreadable.
  std::uint64_t unavailable_stripe_count = 0;  // Not checked, because drives are unreachable.
  std::uint64_t lost_block_count = 0;          // Without the blocks of lost map pages.
  std::uint64_t lost_map_page_count = 0;
  // Disagreements between the map, the summaries, the live bitmaps and the deletion evidence.
  std::uint64_t inconsistency_count = 0;

  // Stored stripes that the root does not need.
  StripeTotals garbage;  // Anchored evidence excludes them, so their servers will delete them.
  StripeTotals pending;  // They await a commit, or the next anchored checkpoint.
  StripeTotals leaked;   // Nothing will delete them.
  std::uint64_t unreachable_drive_count = 0;  // Their stripes may be missing from these totals.

  std::vector<std::string> problems;  // Describes the first 100.

  // Every block is readable and correct, and nothing has leaked.
  bool is_consistent() const {
    return lost_stripe_count + unavailable_stripe_count + lost_block_count + lost_map_page_count +
               inconsistency_count + leaked.stripe_count ==
           0;
  }
  bool is_fully_redundant() const {
    return missing_unit_count + damaged_unit_count + unreachable_unit_count == 0;
  }
};

// Verifies a volume with its own replay. It writes and fences nothing, and works beside a running
// writer. It fails if the root, the checkpoint or a commit record is unreadable; other damage is in
// the report. The references outlive the Future.
Future<Result<CheckReport>> check_volume(StripeStore& store, RootRegister& root_register,
                                         CheckOptions options = {});

}  // namespace twinblk::stripe
