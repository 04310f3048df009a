#pragma once

// Writes commit records. The arguments outlive the Futures.

#include <vector>

#include "backend/volume/stripe_batch.h"

namespace twinblk::stripe {

// Makes `context.map.sealed`, whose blocks are in `batch`, the volume's state at
// `destaged_sequence`. It waits for the batch's writes. validate_changes() accepts `changes` until
// it completes.
Future<Result<CommitState>> commit_guest_blocks(VolumeContext& context, StripeBatch& batch,
                                                Sequence destaged_sequence,
                                                Sequence acknowledged_sequence,
                                                std::uint64_t size_bytes,
                                                const proto::RootChanges& changes);

// These require a loaded map.
Status validate_changes(const VolumeContext& context, const proto::RootChanges& changes);
Future<Result<CommitState>> commit_root_changes(VolumeContext& context,
                                                const proto::RootChanges& changes);

// Commits those of `relocations` whose entries no commit has changed since the last checkpoint
// (B6), and removes `removed_stripes`, which then have no live block. It waits for the batch's
// writes. After an error that has not failed the volume, nothing is committed.
Future<Status> commit_relocations(VolumeContext& context, StripeBatch& batch,
                                  const Overlay& relocations, std::vector<Ordinal> removed_stripes);

CommitState get_commit_state(const proto::Root& root);

}  // namespace twinblk::stripe
