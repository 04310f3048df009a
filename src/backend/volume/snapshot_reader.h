#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "backend/volume/stripe_volume.h"

namespace twinblk::stripe {

struct SnapshotReaderOptions {
  VolumeId volume_id{};
  std::uint64_t snapshot_id = 0;
  std::shared_ptr<MapMemory> memory;
};

// Any host's reader of one snapshot's own layer, used by one thread. It fences and writes nothing,
// and reloads the root when a stripe is gone (B7). It outlives its Futures, of which several may be
// outstanding, and abandoning one is harmless. If the lease holder deletes stripes faster than it
// reads them, it pins a root, so an operation completes however fast the volume is overwritten.
//
// An operation fails with kNotFound only if the current root lacks the snapshot or is a tombstone.
// That is kUnavailable while an absent replica may have a root with it. Lost data is kCorruption.
class SnapshotReader {
 public:
  virtual ~SnapshotReader() = default;

  // The blocks of lower layers are reported as unwritten. `payer_store`, another store of the same
  // volume that outlives the Future, serves the call's blocks and leaves if it is not null.
  virtual Future<Result<std::vector<Extent>>> read(BlockRange range,
                                                   StripeStore* payer_store = nullptr) = 0;
  virtual Future<Result<WrittenRanges>> find_written_ranges(BlockRange range,
                                                            StripeStore* payer_store = nullptr) = 0;
  // Returns the sorted parts of `range` where this snapshot and another of the same volume, older
  // or newer, see different entries.
  virtual Future<Result<std::vector<BlockRange>>> find_changed_ranges(
      std::uint64_t other_snapshot_id, BlockRange range) = 0;

  // Loads a root that is at least as new as every commit that completed before the call.
  virtual Future<Status> reload_root() = 0;
  // The same, except that any newer root suffices, so it does not wait for a silent replica.
  virtual Future<Status> load_newer_root() = 0;
  // Any operation may replace the root, and flattening removes its lower layers. So a read's
  // unwritten blocks belong to the lower layers of the root from before that read began.
  virtual const proto::Root& get_root() const = 0;
  virtual const proto::SnapshotCatalog& get_catalog() const = 0;
};

// Completes once the map is loaded. The references outlive the result.
Future<Result<std::unique_ptr<SnapshotReader>>> open_snapshot_reader(EventLoop& loop,
                                                                     StripeStore& store,
                                                                     RootRegister& root_register,
                                                                     SnapshotReaderOptions options);

}  // namespace twinblk::stripe
