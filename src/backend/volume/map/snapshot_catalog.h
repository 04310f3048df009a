#pragma once

// The rules of a volume's snapshot catalog. Commits and their replay share them.

#include <cstdint>
#include <vector>

#include "backend/volume/format/map_format.h"
#include "proto/snapshot.pb.h"
#include "proto/stripe_root.pb.h"

namespace twinblk::stripe {

// The generation of the entries that the root's next commit adds.
inline Generation get_open_generation(const proto::Root& root) {
  return kFirstGeneration + root.closed_generation_count();
}
inline bool closes_generation(const proto::RootChanges& changes) {
  return !changes.added_snapshot_ids().empty() || changes.has_revert();
}
// No lower layer has a block from this index on.
std::uint64_t get_lower_block_count(const proto::Root& root);

// Returns null if there is none. The snapshot may be hidden.
const proto::SnapshotCatalog::Snapshot* find_snapshot(const proto::SnapshotCatalog& catalog,
                                                      std::uint64_t snapshot_id);

// Applies the changes of a commit at `sequence` whose open generation is `generation`. After an
// error, `catalog` is unspecified.
Status apply_catalog_changes(const proto::RootChanges& changes, Sequence sequence,
                             Generation generation, proto::SnapshotCatalog& catalog);
// The same for a root, which has its new sequence, and that root's catalog.
Status apply_root_changes(const proto::RootChanges& changes, proto::Root& root,
                          proto::SnapshotCatalog& catalog);

// These return the generations that a state sees. A deleted volume sees none.
GenerationSet list_snapshot_generations(const proto::SnapshotCatalog& catalog,
                                        const proto::SnapshotCatalog::Snapshot& snapshot);
GenerationSet list_volume_generations(const proto::SnapshotCatalog& catalog);
// Returns the generations that are in exactly one of the sets.
GenerationSet list_differing_generations(const GenerationSet& first, const GenerationSet& second);
// If `next` no longer needs an entry that `previous` did, or the volume sees another entry, then
// that block has an entry of one of the returned generations.
GenerationSet list_affected_generations(const proto::SnapshotCatalog& previous,
                                        const proto::SnapshotCatalog& next);

}  // namespace twinblk::stripe
