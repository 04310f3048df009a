#pragma once

#include <map>
#include <set>
#include <vector>

#include "backend/volume/format/stripe_reader.h"

namespace twinblk::stripe {

// The checkpoint and the commit records of one root, and the stripes that it needs.
struct Catalog {
  proto::Root root;
  Checkpoint checkpoint;
  std::vector<CommitRecord> records;            // Oldest first.
  std::map<Ordinal, StripeDescriptor> stripes;  // The live ones, after all records.
  std::vector<StoredStripe> record_stripes;     // Without ordinals.
  std::set<StripeId> needed_ids;                // Of all these.
  proto::SnapshotCatalog snapshots;             // After all records.
};

// It shares only the decoders and the snapshot catalog's rules with the writer's replay.
Future<Result<Catalog>> load_catalog(StripeStore& store, proto::Root root);

}  // namespace twinblk::stripe
