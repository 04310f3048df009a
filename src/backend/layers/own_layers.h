#pragma once

#include <memory>
#include <vector>

#include "backend/conversion/legacy_client.h"
#include "backend/volume/stripe_volume.h"

namespace twinblk::stripe {

// A lease holder's reads of its volume's map and, while the root has one, of its legacy layer. The
// parent's blocks are unwritten. The arguments outlive it.
class OwnLayers {
 public:
  OwnLayers(StripeVolume& volume, conversion::LegacyClient& legacy_client);

  Future<Result<std::vector<Extent>>> read(BlockRange range);
  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range);
  void set_rate(const VolumeRate& rate) {
    payer_ = {payer_.volume_id, rate.paid_iops, rate.weight};
  }

 private:
  template <typename Value>
  Future<Result<Value>> query_both_layers(Future<Result<Value>> (StripeVolume::*query)(BlockRange),
                                          BlockRange range);

  StripeVolume& volume_;
  ReadPayer payer_;
  std::shared_ptr<BackendVolume> legacy_layer_;
};

}  // namespace twinblk::stripe
