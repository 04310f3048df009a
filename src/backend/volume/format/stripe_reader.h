#pragma once

// Reads and decodes parts of stripes. `store` outlives the Futures.

#include <vector>

#include "backend/volume/format/record_format.h"

namespace twinblk::stripe {

struct RunRequest {
  StripePointer stripe;  // Without pages if the map names a stripe that is not live.
  PageRun run;
};

// Returns a result for each request, in order. Adjacent runs are read together, and separately if
// that fails. The requests that are incomplete when `timeout` is ready fail with kTimeout.
Future<std::vector<Result<Buffer>>> read_runs(StripeStore& store, std::vector<RunRequest> requests,
                                              Traffic traffic, Future<> timeout = {});

Future<Result<StripeTail>> read_tail(StripeStore& store, StripePointer stripe, Traffic traffic);

// Fails with kCorruption unless the summary matches `stripe`.
Future<Result<std::vector<MapEntry>>> read_summary(StripeStore& store, StripeDescriptor stripe,
                                                   Traffic traffic);

struct LoadedCommitRecord {
  CommitRecord record;  // Its added_stripes include its own stripe, if that has data.
  std::vector<StoredStripe> record_stripes;  // Those that hold only the record or a part of it.
};
Future<Result<LoadedCommitRecord>> read_commit_record(StripeStore& store, StoredStripe stripe,
                                                      Traffic traffic);

struct LoadedCheckpoint {
  Checkpoint checkpoint;
  std::vector<StoredStripe> record_parts;
};
Future<Result<LoadedCheckpoint>> read_checkpoint(StripeStore& store, StripePointer stripe,
                                                 Traffic traffic);

}  // namespace twinblk::stripe
