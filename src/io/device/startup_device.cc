#include "io/device/startup_device.h"

namespace twinblk {
namespace {

constexpr int kStallTimeoutSeconds = 30;

}  // namespace

template <typename T>
Future<> StartupDevice::wait_for_recovery(Future<T> operation) {
  const T result = co_await operation;
  if (result.is_ok() && on_recovery_) {
    on_recovery_();
  }
}

template <typename T>
Future<T> StartupDevice::wait_for_operation(Future<T> operation) {
  // A pause of the process counts as one second.
  for (int stalled_seconds = 0; !operation.is_ready() && stalled_seconds < kStallTimeoutSeconds;) {
    const std::uint64_t old_completed_count = completed_count_;
    Future<> timer = loop_.sleep_for(std::chrono::seconds(1));
    co_await wait_for_any(operation, timer);
    stalled_seconds = completed_count_ == old_completed_count ? stalled_seconds + 1 : 0;
  }
  if (!operation.is_ready()) {
    failure_ = make_error(ErrorCode::kIoError, "the device completed no operation for timeout_s={}",
                          kStallTimeoutSeconds);
    recovery_ = wait_for_recovery(std::move(operation));
    co_return failure_;
  }
  ++completed_count_;
  co_return operation.take_value();
}

template <typename Function>
auto StartupDevice::start_operation(Function start) -> decltype(start()) {
  if (!failure_.is_ok()) {
    return decltype(start())::make_ready(failure_);
  }
  return is_starting_ ? wait_for_operation(start()) : start();
}

Future<Result<Buffer>> StartupDevice::read(std::uint64_t offset, std::uint64_t size_bytes) {
  return start_operation([&] { return device_.read(offset, size_bytes); });
}

Future<Status> StartupDevice::write(std::uint64_t offset, BufferList data, Durability durability) {
  return start_operation([&] { return device_.write(offset, std::move(data), durability); });
}

Future<Status> StartupDevice::sync() {
  return start_operation([&] { return device_.sync(); });
}

}  // namespace twinblk
