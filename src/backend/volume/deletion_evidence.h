#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "backend/api/stripe_store.h"
#include "proto/stripe_root.pb.h"

namespace twinblk::stripe {

// Covers every other writer through `epoch`, and `writer_id` below `counter`. No commit after its
// checkpoint adds a stripe that it covers (B7).
struct Watermark {
  Epoch epoch{};
  WriterId writer_id{};
  std::uint64_t counter = 0;

  bool covers_stripe(const StripeId& id) const {
    return id.epoch <= epoch &&
           (id.epoch != epoch || id.writer_id != writer_id || id.counter < counter);
  }
};

// Positive evidence that stripes of one volume are garbage (B7). It stays true for good. The
// default value excludes nothing.
struct DeletionEvidence {
  VolumeId volume_id{};
  bool is_tombstone = false;
  std::optional<Watermark> watermark;
  std::vector<StripeId> live_stripes;  // Sorted.

  // True if no root will need the stripe again.
  bool excludes_stripe(const StripeId& id) const;
};

// Reads the anchored checkpoint of `root`. A tombstone, or a root without one, needs no read. The
// result depends only on is_tombstone and anchored_checkpoint, so callers may cache it by those.
// After an error, reload the root: a newer checkpoint may have replaced that one.
Future<Result<DeletionEvidence>> load_deletion_evidence(StripeStore& store, proto::Root root);

}  // namespace twinblk::stripe
