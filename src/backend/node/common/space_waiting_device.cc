#include "backend/node/common/space_waiting_device.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace twinblk::storage {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kWaitReportDuration = std::chrono::seconds(1);

}  // namespace

Future<Status> SpaceWaitingDevice::repeat_write(std::optional<TimePoint> deadline,
                                                std::uint64_t offset, BufferList data,
                                                Durability durability) {
  while (true) {
    scheduler_.record_overhead(deadline ? count_paid_ios(get_total_size(data)) : 0);
    Future<Status> attempt = deadline ? scheduler_.write_by(*deadline, offset, data)
                                      : scheduler_.write(offset, data, durability);
    Status status = co_await attempt;
    if (status.get_code() != ErrorCode::kNoSpace) {
      co_return status;
    }
    COUNT_PROBE("storage.write_waited_for_file_system");
    if (!is_waiting()) {
      spdlog::warn("writes wait for space in the file system: {}", status);
    }
    wait_expiry_ = loop_.get_time() + kWaitReportDuration;
    co_await loop_.sleep_for(kRetryInterval);
  }
}

}  // namespace twinblk::storage
