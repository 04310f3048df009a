#pragma once

#include <absl/cleanup/cleanup.h>

#include <cstdint>
#include <optional>

#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk::storage {

// Measures for how long a device has completed none of its outstanding reads, or writes.
class MonitoredDevice final : public Device {
 public:
  MonitoredDevice(EventLoop& loop, Device& device) : loop_(loop), device_(device) {}

  std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override {
    const TimePoint start_time = loop_.get_time();
    if (read_count_++ == 0) {
      progress_time_ = start_time;
    }
    const absl::Cleanup end_read = [this] { --read_count_; };
    Result<Buffer> bytes = co_await device_.read(offset, size_bytes);
    progress_time_ = loop_.get_time();
    last_read_latency_ = progress_time_ - start_time;
    co_return bytes;
  }
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override {
    if (write_count_++ == 0) {
      write_progress_time_ = loop_.get_time();
    }
    const absl::Cleanup end_write = [this] { --write_count_; };
    Status status = co_await device_.write(offset, std::move(data), durability);
    write_progress_time_ = loop_.get_time();
    co_return status;
  }
  Future<Status> sync() override { return device_.sync(); }
  std::optional<BackingSpace> get_backing_space() const override {
    return device_.get_backing_space();
  }

  Duration get_read_stall() const {
    return read_count_ == 0 ? Duration::zero() : loop_.get_time() - progress_time_;
  }
  Duration get_write_stall() const {
    return write_count_ == 0 ? Duration::zero() : loop_.get_time() - write_progress_time_;
  }
  Duration get_last_read_latency() const { return last_read_latency_; }

 private:
  EventLoop& loop_;
  Device& device_;
  std::uint64_t read_count_ = 0;
  TimePoint progress_time_;
  std::uint64_t write_count_ = 0;
  TimePoint write_progress_time_;
  Duration last_read_latency_{};
};

}  // namespace twinblk::storage
