#include "host/read_cache/read_cache.h"

#include <utility>

#include "host/read_cache/cache_state.h"
#include "host/read_cache/cached_volume.h"
#include "host/read_cache/saved_cache.h"

namespace twinblk {
namespace {

// Kept blocks that no view has adopted by then belong to a volume that is now elsewhere.
constexpr Duration kAdoptionTimeout = std::chrono::minutes(10);

class DeviceReadCache final : public ReadCache {
 public:
  DeviceReadCache(EventLoop& loop, Device& device, std::uint64_t min_start_offset)
      : state_(loop, device, min_start_offset) {}

  std::unique_ptr<CacheView> wrap_volume(std::unique_ptr<BackendVolume> backend,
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

  Future<Status> save_index(Device& device, std::uint64_t format_id) override {
    expiry_ = {};
    return save_cache_index(state_, device, format_id);
  }

  Future<Status> load_index(Device& device, std::uint64_t format_id) override {
    const Status status = co_await load_cache_index(state_, device, format_id);
    expiry_ = drop_kept_blocks_later();
    co_return status;
  }

 private:
  Future<> drop_kept_blocks_later() {
    co_await state_.loop.sleep_for(kAdoptionTimeout);
    for (const auto& [tenant_id, kept] : std::exchange(state_.kept_tenants, {})) {
      start_tenant_removal(state_, tenant_id, kept.volume_range);
    }
  }

  CacheState state_;
  Future<> expiry_;
};

}  // namespace

std::unique_ptr<ReadCache> create_read_cache(EventLoop& loop, Device& device,
                                             std::uint64_t min_start_offset) {
  return std::make_unique<DeviceReadCache>(loop, device, min_start_offset);
}

}  // namespace twinblk
