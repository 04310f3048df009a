#pragma once

#include <vector>

#include "backend/volume/stripe_batch.h"

namespace twinblk::stripe {

// Returns the tree's deferred entries with `context.map.frozen` on top, and removes the pages of
// those that it replaces from the live bitmaps.
Future<Overlay> defer_frozen_entries(VolumeContext& context);

// Appends the pages of a run with `entries` to `batch`, and their references to `run_pages`.
Future<> write_run(EventLoop& loop, const Overlay& entries, StripeBatch& batch,
                   std::vector<PageReference>& run_pages);

}  // namespace twinblk::stripe
