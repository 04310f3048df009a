#include "cache/read_cache.h"

#include <utility>

#include "cache/cache_state.h"
#include "cache/cached_volume.h"

namespace twinblk {
namespace {

class DeviceReadCache final : public ReadCache {
 public:
  DeviceReadCache(EventLoop& loop, Device& device, std::uint64_t min_start_offset)
      : state_(loop, device, min_start_offset) {}

  std::unique_ptr<BackendVolume> wrap_volume(std::unique_ptr<BackendVolume> backend,
                                             std::uint64_t volume_size_bytes,
                                             ReadStatistics& statistics) override {
    return std::make_unique<CachedVolume>(state_, std::move(backend), volume_size_bytes,
                                          statistics);
  }

  Future<> set_start_offset(std::uint64_t offset) override {
    while (!state_.index.move_start_offset(offset)) {
      co_await state_.loop.yield_to_requests();
    }
    co_await state_.store.release_slots(divide_rounding_up(offset, kBlockSize));
  }

  std::uint64_t get_index_size_bytes() const override { return state_.index.get_size_bytes(); }

 private:
  CacheState state_;
};

}  // namespace

std::unique_ptr<ReadCache> create_read_cache(EventLoop& loop, Device& device,
                                             std::uint64_t min_start_offset) {
  return std::make_unique<DeviceReadCache>(loop, device, min_start_offset);
}

}  // namespace twinblk
