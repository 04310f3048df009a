#include "host/device/read_timeout_device.h"

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr Duration kReadTimeout = std::chrono::milliseconds(100);
constexpr Duration kBypassDuration = std::chrono::seconds(1);

}  // namespace

Future<Result<Buffer>> ReadTimeoutDevice::read(std::uint64_t offset, std::uint64_t size_bytes) {
  PendingRead pending;
  Future<> timeout;
  Future<Semaphore::Permit> permit;
  if (!is_bypassed()) {
    permit = in_flight_bytes_.acquire(size_bytes);
  }
  if (permit.is_pending()) {
    timeout = start_timeout(pending);
    co_await wait_for_any(permit, timeout);
  }
  if (permit.is_ready() && !is_bypassed()) {
    Future<Result<Buffer>> result = device_.read(offset, size_bytes);
    if (!result.is_ready() && !pending.is_linked()) {
      timeout = start_timeout(pending);
    }
    co_await wait_for_any(result, timeout);
    if (result.is_ready()) {
      co_return result.take_value();
    }
  }
  co_return Status(ErrorCode::kTimeout, "the cache device is slow");
}

Future<> ReadTimeoutDevice::start_timeout(PendingRead& read) {
  read.deadline = loop_.get_time() + kReadTimeout;
  pending_reads_.push_back(read);
  Future<> timeout = read.timeout.get_future();
  if (!expiry_.is_pending()) {
    expiry_ = expire_reads();
  }
  return timeout;
}

Future<> ReadTimeoutDevice::expire_reads() {
  while (!pending_reads_.empty()) {
    PendingRead& oldest = pending_reads_.front();
    const TimePoint now = loop_.get_time();
    if (now < oldest.deadline) {
      co_await loop_.sleep_until(oldest.deadline);
      continue;
    }
    COUNT_PROBE("host.slow_cache_device_bypassed");
    bypass_end_time_ = now + kBypassDuration;
    oldest.unlink();
    oldest.timeout.set_value();
  }
}

}  // namespace twinblk
