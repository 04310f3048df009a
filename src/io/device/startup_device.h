#pragma once

#include <functional>
#include <utility>

#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// A device as a process sees it that must not hang while it opens it. Until finish_startup(), a
// device that completes none of its pending operations for 30 s fails permanently with kIoError.
// Those operations may still take effect, as after a crash.
class StartupDevice final : public Device {
 public:
  // `on_recovery`, if any, is called when an operation that timed out succeeds after all.
  StartupDevice(EventLoop& loop, Device& device, std::function<void()> on_recovery = {})
      : loop_(loop), device_(device), on_recovery_(std::move(on_recovery)) {}

  void finish_startup() { is_starting_ = false; }
  const Status& get_failure() const { return failure_; }

  std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override;
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override;
  Future<Status> sync() override;
  bool has_atomic_sectors() const override { return device_.has_atomic_sectors(); }

 private:
  template <typename Function>
  auto start_operation(Function start) -> decltype(start());
  template <typename T>
  Future<T> wait_for_operation(Future<T> operation);
  template <typename T>
  Future<> wait_for_recovery(Future<T> operation);

  EventLoop& loop_;
  Device& device_;
  std::function<void()> on_recovery_;
  bool is_starting_ = true;
  std::uint64_t completed_count_ = 0;
  Status failure_;
  Future<> recovery_;
};

}  // namespace twinblk
