#pragma once

#include <cstdint>
#include <memory>

#include "base/virtual_clock.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// Zero means unlimited. Reads and writes share the limits; a sync counts as one operation.
struct ThrottleLimits {
  std::uint64_t operations_per_second = 0;
  std::uint64_t bytes_per_second = 0;

  bool is_limited() const { return operations_per_second != 0 || bytes_per_second != 0; }
};

// Models a slower device. Operations start on the wrapped device at once, and complete no earlier
// than a first-in, first-out server with these limits would complete them.
class ThrottledDevice final : public Device {
 public:
  ThrottledDevice(EventLoop& loop, std::unique_ptr<Device> device, ThrottleLimits limits)
      : loop_(loop), device_(std::move(device)), limits_(limits) {}

  // Applies to later operations.
  void set_limits(ThrottleLimits limits) { limits_ = limits; }

  std::uint64_t get_size_bytes() const override { return device_->get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override;
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override;
  Future<Status> discard(std::uint64_t offset, std::uint64_t size_bytes) override {
    return device_->discard(offset, size_bytes);
  }
  Future<Status> sync() override;
  std::optional<BackingSpace> get_backing_space() const override {
    return device_->get_backing_space();
  }
  bool has_atomic_sectors() const override { return device_->has_atomic_sectors(); }

 private:
  TimePoint reserve_service_time(std::uint64_t size_bytes);

  EventLoop& loop_;
  std::unique_ptr<Device> device_;
  ThrottleLimits limits_;
  VirtualClock clock_;
};

}  // namespace twinblk
