#pragma once

// The references with which images and clones keep a snapshot (B10). docs/design/snapshots.md has
// the order of the steps.

#include "manager/operation.h"
#include "proto/image.pb.h"
#include "proto/snapshot.pb.h"

namespace twinblk {

proto::SnapshotReference make_image_reference(const proto::ImageRecord& record);
proto::SnapshotReference make_clone_reference(const proto::VolumeRecord& clone);

// Takes a snapshot that has no name, and so lasts only while it is referenced.
proto::RootChanges make_hidden_snapshot_changes(const proto::SnapshotReference& reference);

// Adds what makes the managers remove the reference of an image whose record is deleted or
// replaced.
void add_image_release(proto::ImageRecord record, Transaction& transaction);

// Removes the references of released images, and completes the clones whose command was
// interrupted, whichever manager began them. `services` outlives the result.
Future<> maintain_references(AdminServices& services);

}  // namespace twinblk
