#pragma once

// Finds the parts of a damaged map that no pointer leads to, in the drives' listings. The arguments
// outlive the Futures.

#include <optional>
#include <vector>

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Returns the newest checkpoint that the drives store, if there is one.
Future<Result<std::optional<Checkpoint>>> search_checkpoint(StripeStore& store);

// Returns what follows `checkpoint`, oldest first: the commit records that the drives store, and
// then `known_records`. A record without a number stands for a data stripe whose own record is
// missing. Stripes above `last_id` are uncommitted; without it, those above the last record are,
// unless the records end before `destaged_sequence`.
Future<Result<std::vector<LoadedCommitRecord>>> search_records(
    StripeStore& store, const Checkpoint& checkpoint, std::vector<LoadedCommitRecord> known_records,
    std::optional<StripeId> last_id, Sequence destaged_sequence);

// Returns the consecutive records after `checkpoint` that are proven to precede the lost record
// `lost_id`, oldest first. `known_records` follow that one.
Future<Result<std::vector<LoadedCommitRecord>>> search_preceding_records(
    StripeStore& store, const Checkpoint& checkpoint, std::vector<LoadedCommitRecord> known_records,
    StripeId lost_id);

}  // namespace twinblk::stripe
