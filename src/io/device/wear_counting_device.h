#pragma once

#include <cstdint>
#include <utility>

#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

struct DeviceWear {
  std::uint64_t endurance_bytes = 0;  // What the device may be written in its life.
  std::uint64_t written_bytes = 0;
  std::uint64_t write_count = 0;
  Duration duration{};  // In which the writes were counted.
  std::uint64_t read_bytes = 0;
  std::uint64_t read_count = 0;
};

// Counts the reads and writes of `device`, which outlives it.
class WearCountingDevice final : public Device {
 public:
  WearCountingDevice(EventLoop& loop, Device& device, std::uint64_t endurance_bytes)
      : loop_(loop),
        device_(device),
        start_time_(loop.get_time()),
        wear_{.endurance_bytes = endurance_bytes} {}

  DeviceWear get_wear() const {
    DeviceWear wear = wear_;
    wear.duration = loop_.get_time() - start_time_;
    return wear;
  }

  std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override {
    wear_.read_bytes += size_bytes;
    ++wear_.read_count;
    return device_.read(offset, size_bytes);
  }
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override {
    wear_.written_bytes += get_total_size(data);
    ++wear_.write_count;
    return device_.write(offset, std::move(data), durability);
  }
  Future<Status> sync() override { return device_.sync(); }
  bool has_atomic_sectors() const override { return device_.has_atomic_sectors(); }

 private:
  EventLoop& loop_;
  Device& device_;
  TimePoint start_time_;
  DeviceWear wear_;
};

}  // namespace twinblk
