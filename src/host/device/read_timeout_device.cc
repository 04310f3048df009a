#include "host/device/read_timeout_device.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr Duration kReadTimeout = std::chrono::milliseconds(100);
constexpr Duration kBypassDuration = std::chrono::seconds(1);
constexpr Duration kHangTimeout = std::chrono::seconds(10);

}  // namespace

Status ReadTimeoutDevice::get_hang_status() const {
  if (start_times_.empty() || loop_.get_time() < *start_times_.begin() + kHangTimeout) {
    return {};
  }
  return make_error(ErrorCode::kTimeout, "a request of the read cache has waited for duration_s={}",
                    (loop_.get_time() - *start_times_.begin()) / std::chrono::seconds(1));
}

Future<Result<Buffer>> ReadTimeoutDevice::read(std::uint64_t offset, std::uint64_t size_bytes) {
  Future<Result<Buffer>> result = read_within_limit(offset, size_bytes);
  return result.is_ready() ? std::move(result) : wait_for_read(std::move(result));
}

Future<Status> ReadTimeoutDevice::write(std::uint64_t offset, BufferList data,
                                        Durability durability) {
  const auto start_time = start_times_.insert(start_times_.end(), loop_.get_time());
  const absl::Cleanup erase_start_time = [&] { start_times_.erase(start_time); };
  co_return co_await device_.write(offset, std::move(data), durability);
}

Future<Result<Buffer>> ReadTimeoutDevice::read_within_limit(std::uint64_t offset,
                                                            std::uint64_t size_bytes) {
  Semaphore::Permit permit;
  if (!is_bypassed()) {
    permit = co_await in_flight_bytes_.acquire(size_bytes);
  }
  if (is_bypassed()) {
    co_return Status(ErrorCode::kTimeout, "the cache device is slow");
  }
  Future<Result<Buffer>> read = device_.read(offset, size_bytes);
  if (read.is_ready()) {
    co_return read.take_value();
  }
  Promise<Result<Buffer>> promise;
  Future<Result<Buffer>> result = promise.get_future();
  reads_.add_task(complete_read(std::move(read), std::move(permit), std::move(promise)));
  co_return co_await result;
}

Future<> ReadTimeoutDevice::complete_read(Future<Result<Buffer>> read, Semaphore::Permit permit,
                                          Promise<Result<Buffer>> result) {
  const Semaphore::Permit held_permit = std::move(permit);
  const auto start_time = start_times_.insert(start_times_.end(), loop_.get_time());
  Result<Buffer> bytes = co_await read;
  start_times_.erase(start_time);
  result.set_value(std::move(bytes));
}

Future<Result<Buffer>> ReadTimeoutDevice::wait_for_read(Future<Result<Buffer>> read) {
  Result<Buffer> result = co_await limit_duration(loop_, kReadTimeout, std::move(read));
  if (result.get_status().get_code() == ErrorCode::kTimeout) {
    COUNT_PROBE("host.slow_cache_device_bypassed");
    bypass_end_time_ = loop_.get_time() + kBypassDuration;
  }
  co_return result;
}

}  // namespace twinblk
