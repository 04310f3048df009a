#pragma once

// Tombstones as ranges of volume ids. docs/reference/formats/stripe-roots.md has the records.

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "backend/api/server_context.h"
#include "backend/root/volume_claims.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk::stripe {

// Returns the first durable range that ends at or above `volume_id`.
std::optional<DeletedRange> find_deleted_range(const DriveStore& drive, std::uint64_t volume_id);
bool is_volume_deleted(const DriveStore& drive, std::uint64_t volume_id);

// Erases those of another server's `slots` that have a tombstone's fence, unless a drive of the
// shard has their volumes' ranges or a manager confirms the deletions.
Future<> erase_unconfirmed_tombstones(ServerContext& context,
                                      google::protobuf::RepeatedPtrField<proto::RootSlot>& slots);
Future<bool> confirm_deletion(ServerContext& context, std::uint64_t volume_id);

// The slot that a replica has after commit_tombstone().
proto::RootSlot make_tombstone_slot(std::uint64_t volume_id);

// Keeps the ranges of a server shard's drives. Every drive learns the tombstones of all root groups
// from random other drives. Volume ids are consecutive, so the ranges join, and their number
// follows the volumes that exist instead of those that ever existed.
class DeletedVolumes {
 public:
  // It registers its method. `context` outlives it, and it outlives its Futures.
  explicit DeletedVolumes(ServerContext& context);

  static constexpr std::size_t kMaxReplacedCount = 64;
  // Atomically replaces the records of up to kMaxReplacedCount deleted volumes, given by volume id
  // and key, with ranges. That needs no free space.
  Future<Status> replace_records(DriveStore& drive, std::map<std::uint64_t, std::string> keys);
  // Adds the ranges that `source_id` had before the call. Those that no manager confirms now follow
  // by the random exchanges.
  Future<Status> copy_ranges(DriveStore& drive, DriveId source_id);
  ServerContext& get_context() const { return context_; }
  // Completes when some drive has a new range.
  Future<> wait_for_change() { return changed_.wait(); }

 private:
  using Ranges = std::vector<DeletedRange>;

  struct Listing {
    Ranges ranges;
    bool has_more = false;
    Ranges recent_ranges;
  };

  struct DriveEntry {
    Semaphore mutex{1};  // An update builds on the durable ranges.
    Future<Status> exchange;
  };

  Result<Message<proto::ListDeletedVolumesResponse>> list_ranges(
      const proto::ListDeletedVolumesRequest& request) const;
  Future<Result<Listing>> fetch_ranges(DriveId drive_id, std::uint64_t after_volume_id,
                                       CallOptions options);
  // `updates` join the first write. Destroying the result does not cancel it, since that would
  // release the drive's mutex during a write.
  Future<Status> add_ranges(DriveStore& drive, Ranges ranges, DriveStore::RecordUpdates updates);
  Future<> write_ranges(DriveStore& drive, Ranges ranges, DriveStore::RecordUpdates updates,
                        Promise<Status> result);
  void add_recent_range(DeletedRange range);
  Future<> exchange_ranges();

  ServerContext& context_;
  std::map<DriveId, DriveEntry> drives_;
  std::deque<std::pair<DeletedRange, TimePoint>> recent_ranges_;  // With their expiry.
  Condition changed_;
  TaskSet writes_;
  Future<> exchanges_;
};

}  // namespace twinblk::stripe
