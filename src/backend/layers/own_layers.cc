#include "backend/layers/own_layers.h"

#include <utility>

#include "backend/layers/lower_layer.h"
#include "base/probe.h"

namespace twinblk::stripe {

OwnLayers::OwnLayers(StripeVolume& volume, conversion::LegacyClient& legacy_client)
    : volume_(volume), payer_{VolumeId{volume.get_root().volume_id()}} {
  if (volume.get_root().has_legacy_layer()) {
    legacy_layer_ = legacy_client.open_legacy_layer(volume.get_root().legacy_layer());
  }
}

template <typename Value>
Future<Result<Value>> OwnLayers::query_both_layers(
    Future<Result<Value>> (StripeVolume::*query)(BlockRange), BlockRange range) {
  while (true) {
    const RootVersion version = get_root_version(volume_.get_root());
    const LowerLayer layer{legacy_layer_, volume_.get_root().legacy_layer().block_count()};
    Future<Result<Value>> upper_query = (volume_.*query)(range);
    Result<Value> value = co_await upper_query;
    CO_RETURN_IF_ERROR(value);
    // A discard after the layer's removal leaves a block unwritten.
    if (!volume_.get_root().has_legacy_layer()) {
      co_return co_await (volume_.*query)(range);
    }
    Future<Result<Value>> lower_query = add_lower_layer(*std::move(value), range, layer, payer_);
    value = co_await lower_query;
    // Flattening frees a legacy block only after the commit that has copied it.
    if (value.get_status().get_code() != ErrorCode::kNotFound ||
        version == get_root_version(volume_.get_root())) {
      co_return std::move(value);
    }
    COUNT_PROBE("layers.freed_legacy_block_read_again");
  }
}

Future<Result<std::vector<Extent>>> OwnLayers::read(BlockRange range) {
  return volume_.get_root().has_legacy_layer() ? query_both_layers(&StripeVolume::read, range)
                                               : volume_.read(range);
}

Future<Result<WrittenRanges>> OwnLayers::find_written_ranges(BlockRange range) {
  return volume_.get_root().has_legacy_layer()
             ? query_both_layers(&StripeVolume::find_written_ranges, range)
             : volume_.find_written_ranges(range);
}

}  // namespace twinblk::stripe
