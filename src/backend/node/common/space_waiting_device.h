#pragma once

#include <cstdint>
#include <optional>

#include "qos/device_scheduler.h"

namespace twinblk::storage {

// Repeats a write that fails with kNoSpace until the file system has space. It waits outside the
// scheduler, so reads continue. Destroying a Future ends the repetition.
class SpaceWaitingDevice final : public Device {
 public:
  SpaceWaitingDevice(EventLoop& loop, qos::DeviceScheduler& scheduler)
      : loop_(loop), scheduler_(scheduler) {}

  std::uint64_t get_size_bytes() const override { return scheduler_.get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override {
    return scheduler_.read(offset, size_bytes);
  }
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override {
    return repeat_write(std::nullopt, offset, std::move(data), durability);
  }
  Future<Status> sync() override { return scheduler_.sync(); }
  Future<Status> write_by(TimePoint deadline, std::uint64_t offset, BufferList data) {
    return repeat_write(deadline, offset, std::move(data), Durability::kVolatile);
  }
  // Fails with kNoSpace instead of waiting.
  Future<Status> try_synced_write(std::uint64_t offset, Buffer data) {
    return scheduler_.write(offset, {std::move(data)}, Durability::kSynced);
  }

  bool is_waiting() const { return loop_.get_time() < wait_expiry_; }

 private:
  Future<Status> repeat_write(std::optional<TimePoint> deadline, std::uint64_t offset,
                              BufferList data, Durability durability);

  EventLoop& loop_;
  qos::DeviceScheduler& scheduler_;
  TimePoint wait_expiry_ = TimePoint::min();
};

}  // namespace twinblk::storage
