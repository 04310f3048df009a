#pragma once

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Loads the checkpoint of `context.commits.get_root()` and replays its commit records, which sets
// `context.map.tree`, and then loads the live bitmaps. A lost index page fails only the reads of
// its leaves. It repeats failed attempts, since a drive may return with its contents, and completes
// when it has succeeded or the volume has failed.
Future<> load_map(VolumeContext& context);

// Fails the volume once a lost index page is readable again, so that the next holder loads it.
Future<> watch_lost_index_pages(VolumeContext& context);

// Makes one attempt to load what a snapshot needs: neither the live bitmaps nor the commits of the
// open generation. It succeeds with a damaged map if the snapshot's reads are still exact or fail.
Future<Status> load_snapshot_map(VolumeContext& context, std::uint64_t snapshot_id);

// Returns whether load_map() fails for `root`, which is still the volume's, because of a loss.
Future<Result<bool>> check_map_is_lost(EventLoop& loop, StripeStore& store,
                                       RootRegister& root_register, VolumeOptions options,
                                       proto::Root root);

}  // namespace twinblk::stripe
