#include "io/device/throttled_device.h"

#include <algorithm>
#include <chrono>

namespace twinblk {
namespace {

Duration compute_service_time(std::uint64_t unit_count, std::uint64_t units_per_second) {
  if (units_per_second == 0) {
    return Duration::zero();
  }
  return std::chrono::round<Duration>(std::chrono::duration<double>(
      static_cast<double>(unit_count) / static_cast<double>(units_per_second)));
}

template <typename T>
Future<T> await_timer_and_operation(Future<> timer, Future<T> operation) {
  co_await timer;
  co_return co_await operation;
}

template <typename T>
Future<T> delay_completion(EventLoop& loop, TimePoint earliest, Future<T> operation) {
  if (earliest <= loop.get_time()) {
    return operation;
  }
  return await_timer_and_operation(loop.sleep_until(earliest), std::move(operation));
}

}  // namespace

TimePoint ThrottledDevice::reserve_service_time(std::uint64_t size_bytes) {
  clock_.charge_cost(std::max(compute_service_time(1, limits_.operations_per_second),
                              compute_service_time(size_bytes, limits_.bytes_per_second)),
                     loop_.get_time());
  return clock_.get_time();
}

Future<Result<Buffer>> ThrottledDevice::read(std::uint64_t offset, std::uint64_t size_bytes) {
  const TimePoint earliest = reserve_service_time(size_bytes);
  return delay_completion(loop_, earliest, device_->read(offset, size_bytes));
}

Future<Status> ThrottledDevice::write(std::uint64_t offset, BufferList data,
                                      Durability durability) {
  const TimePoint earliest = reserve_service_time(get_total_size(data));
  return delay_completion(loop_, earliest, device_->write(offset, std::move(data), durability));
}

Future<Status> ThrottledDevice::sync() {
  const TimePoint earliest = reserve_service_time(0);
  return delay_completion(loop_, earliest, device_->sync());
}

}  // namespace twinblk
