#include "backend/volume/deletion_evidence.h"

#include <algorithm>

#include "backend/volume/format/stripe_reader.h"

namespace twinblk::stripe {

bool DeletionEvidence::excludes_stripe(const StripeId& id) const {
  return id.volume_id == volume_id &&
         (is_tombstone || (watermark && watermark->covers_stripe(id) &&
                           !std::ranges::binary_search(live_stripes, id)));
}

Future<Result<DeletionEvidence>> load_deletion_evidence(StripeStore& store, proto::Root root) {
  CO_RETURN_IF_ERROR(validate_root(root));
  DeletionEvidence evidence{VolumeId{root.volume_id()}, root.is_tombstone()};
  if (root.is_tombstone() || !root.has_anchored_checkpoint()) {
    co_return std::move(evidence);
  }
  const StripePointer pointer = decode_stripe_pointer(root.anchored_checkpoint());
  if (pointer.id.volume_id != evidence.volume_id) {
    co_return make_error(ErrorCode::kCorruption, "volume_id={}: the root names foreign stripe={}",
                         evidence.volume_id, pointer.id);
  }
  const Result<LoadedCheckpoint> loaded =
      co_await read_checkpoint(store, pointer, Traffic::kBackground);
  CO_RETURN_IF_ERROR(loaded);
  evidence.watermark = loaded->checkpoint.watermark;
  for (const StripeDescriptor& stripe : loaded->checkpoint.live_stripes) {
    evidence.live_stripes.push_back(stripe.stored.pointer.id);
  }
  std::ranges::sort(evidence.live_stripes);
  co_return std::move(evidence);
}

}  // namespace twinblk::stripe
