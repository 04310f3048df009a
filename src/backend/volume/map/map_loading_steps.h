#pragma once

// The steps that the loads of an intact and of a damaged map share. The arguments outlive the
// Futures.

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// True for the error of a read that no unreachable drive could have served.
inline bool is_loss(const Status& status) {
  return status.get_code() == ErrorCode::kCorruption || status.get_code() == ErrorCode::kNotFound;
}

struct RecordChain {
  std::vector<LoadedCommitRecord> records;  // Consecutive, and oldest first.
  Status status;                            // An error if older records are missing.
};

// Reads the records after `checkpoint_number`, from the root's last one down to the first error.
Future<RecordChain> read_record_chain(VolumeContext& context, std::uint64_t checkpoint_number);

// Receives the entries of one of a record's stripes that took effect, or the error of a lost
// summary, and at last the record's zero entries.
using EntryVisitor =
    std::function<void(const LoadedCommitRecord&, const Result<std::vector<MapEntry>>&)>;
// Visits `records` in order. It stops at an error that is no loss.
Future<Status> visit_record_entries(VolumeContext& context,
                                    std::span<const LoadedCommitRecord> records,
                                    EntryVisitor visit_entries);

// A relocation changes no contents, and the former location fails its reads once it is deleted.
inline bool is_relocation(const CommitRecord& record) { return !record.removed_stripes.empty(); }

struct ReplayedEntries {
  Overlay overlay;
  Status status;  // The first error. The overlay lacks the entries of each unreadable summary.
  Generation first_incomplete_generation = kMaxGeneration;  // The lowest of such a record.
};

// Applies `records` on top of `base`.
Future<ReplayedEntries> replay_records(VolumeContext& context,
                                       std::span<const LoadedCommitRecord> records, Overlay base);

// Reads map pages in bounded batches, and passes each result to `visit_page` in order. It stops at
// the first error that `visit_page` returns.
Future<Status> visit_map_pages(
    VolumeContext& context, const StripeTable& stripes, std::span<const PageReference> pages,
    Traffic traffic, std::function<Status(std::size_t index, const Result<Buffer>&)> visit_page);

// A lost index page is an error unless `lost_page_generation` is set. That is the open generation
// at the checkpoint, or a higher one. A lost page of a run is always an error, since any block may
// then be stale.
Future<Result<std::shared_ptr<MapTree>>> read_tree(VolumeContext& context,
                                                   const Checkpoint& checkpoint,
                                                   std::optional<Generation> lost_page_generation);

// Returns an upper bound for the generations in the checkpoint that `records` follow.
Generation find_checkpoint_generation(const proto::Root& root,
                                      std::span<const LoadedCommitRecord> records);

}  // namespace twinblk::stripe
