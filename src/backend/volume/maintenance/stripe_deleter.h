#pragma once

#include <memory>

#include "backend/volume/stripe_batch.h"

namespace twinblk::stripe {

// These run until the volume fails, and act only on anchored commits (B7).

// Deletes the retired stripes that no read uses.
Future<> delete_retired_stripes(VolumeContext& context);

// Names the newest anchored checkpoint in the root, and retires the older ones. The servers then
// delete by it, so it first waits for the reads that began before that checkpoint.
Future<> publish_anchored_checkpoints(VolumeContext& context);

// True if neither has work left, even once every commit is anchored.
bool is_deletion_complete(const VolumeContext& context);

// Retires the stripes of a batch that no commit will add. No overlay refers to them any more.
Future<> delete_uncommitted_stripes(VolumeContext& context, std::unique_ptr<StripeBatch> batch);

}  // namespace twinblk::stripe
