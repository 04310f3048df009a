#pragma once

#include "io/device.h"
#include "io/event_loop.h"

namespace twinblk {

// A device as a process sees it that must not hang while it opens it. Until finish_startup(), a
// device that completes none of its pending operations for 30 s fails permanently with kIoError.
// Those operations may still take effect, as after a crash.
class StartupDevice final : public Device {
 public:
  StartupDevice(EventLoop& loop, Device& device) : loop_(loop), device_(device) {}

  void finish_startup() { is_starting_ = false; }
  const Status& get_failure() const { return failure_; }

  std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override;
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override;
  Future<Status> sync() override;

 private:
  template <typename Function>
  auto start_operation(Function start) -> decltype(start());
  template <typename T>
  Future<T> wait_for_operation(Future<T> operation);

  EventLoop& loop_;
  Device& device_;
  bool is_starting_ = true;
  std::uint64_t completed_count_ = 0;
  Status failure_;
};

}  // namespace twinblk
