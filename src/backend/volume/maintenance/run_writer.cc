#include "backend/volume/maintenance/run_writer.h"

#include <utility>

namespace twinblk::stripe {

Future<Overlay> defer_frozen_entries(VolumeContext& context) {
  Overlay deferred;
  co_await deferred.copy_from(context.loop, context.map.tree->deferred);
  std::vector<Location> replaced_locations;
  for (BlockRange remainder = kAllBlocks; remainder.count > 0;) {
    for (const MapEntry& entry : context.map.frozen.list_next_slice(remainder)) {
      deferred.assign_entry(entry, &replaced_locations);
    }
    for (const Location location : replaced_locations) {
      context.stripes.remove_live_page(location);
    }
    replaced_locations.clear();
    co_await context.loop.yield_to_requests();
  }
  co_return std::move(deferred);
}

Future<> write_run(EventLoop& loop, const Overlay& entries, StripeBatch& batch,
                   std::vector<PageReference>& run_pages) {
  constexpr std::size_t kMaxPageEntryCount = kBlockSize / sizeof(std::uint32_t);
  std::vector<MapEntry> pending;
  for (BlockRange remainder = kAllBlocks; remainder.count > 0 || !pending.empty();) {
    if (remainder.count > 0 && pending.size() < kMaxPageEntryCount) {
      const std::vector<MapEntry> slice = entries.list_next_slice(remainder);
      pending.insert(pending.end(), slice.begin(), slice.end());
      continue;
    }
    EncodedLeaf encoded = encode_run_page(pending);
    pending.erase(pending.begin(),
                  pending.begin() + static_cast<std::ptrdiff_t>(encoded.entry_count));
    run_pages.push_back(batch.append_map_page(run_pages.size(), std::move(encoded.page)));
    co_await batch.wait_for_capacity();
    co_await loop.yield_to_requests();
  }
}

}  // namespace twinblk::stripe
