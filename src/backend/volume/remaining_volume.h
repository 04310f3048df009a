#pragma once

#include <memory>
#include <optional>

#include "backend/api/backend.h"
#include "backend/volume/format/map_format.h"
#include "backend/volume/stripe_volume.h"

namespace twinblk::stripe {

struct RemainingVolumeOptions {
  VolumeId volume_id{};
  std::shared_ptr<MapMemory> memory;
  std::optional<proto::Root> root;  // Absent if it is lost.
  Sequence trim_sequence{};  // Of the log. Without the root, it shows that a last commit is lost.
  std::uint64_t snapshot_id = 0;  // Zero for the volume itself.
  // Those that the snapshot sees. If empty, the remaining catalog supplies them.
  GenerationSet generations;
  // It loads the entries of as many consecutive blocks as fit, so read it in ascending order.
  std::uint64_t max_entry_bytes = 256 * kMiB;
};

struct RemainingVolume {
  std::unique_ptr<BackendVolume> volume;
  bool has_stripes = false;
};

// Opens, for a salvage, the own layer of a volume whose root or map may be lost. It also uses the
// stripes that no pointer leads to, and never follows a later root.
//
// WrittenRanges::lost also has the *unverified* blocks, allocated or not. A lost commit may have
// written, discarded or reverted any block, so only those that a later commit wrote are verified.
// The same holds for the blocks of a lost leaf. An operation fails with kConflict if a later
// checkpoint may have deleted a leaf instead.
Future<Result<RemainingVolume>> open_remaining_volume(EventLoop& loop,
                                                      std::unique_ptr<StripeStore> store,
                                                      std::unique_ptr<RootRegister> root_register,
                                                      RemainingVolumeOptions options);

}  // namespace twinblk::stripe
