#include "app/bench/load_thread.h"

#include <poll.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "io/cpu_affinity.h"

namespace twinblk {
namespace {

// Bounds the delay in noticing a timeout, the end of the load or a stop request.
constexpr Duration kMaxSleepDuration = std::chrono::milliseconds(10);
// A slice of a polling thread takes about a microsecond. A sleeping thread favors throughput.
constexpr std::uint64_t kPollingSliceBlockCount = 2;
constexpr std::uint64_t kSleepingSliceBlockCount = 64;

Status add_volume_name(const VolumeDriver& driver, Status status) {
  return status.is_ok()
             ? status
             : make_error(status.get_code(), "volume {}: {}", driver.get_volume().name, status);
}

// Returns false if no driver has data to generate or verify.
bool run_most_urgent_slice(const LoadThread& thread, std::uint64_t max_block_count) {
  VolumeDriver& driver =
      **std::ranges::min_element(thread.drivers, {}, &VolumeDriver::get_slice_deadline);
  if (driver.get_slice_deadline() == TimePoint::max()) {
    return false;
  }
  driver.run_slice(max_block_count);
  return true;
}

// Waits for the descriptors until `wakeup_time`, which is less than a second away.
Status process_events(const LoadThread& thread, std::vector<pollfd>& descriptors,
                      TimePoint wakeup_time) {
  const timespec timeout{.tv_nsec =
                             std::max(wakeup_time - get_current_time(), Duration(0)).count()};
  if (ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr) < 0 && errno != EINTR) {
    return make_error(ErrorCode::kInternal, "ppoll failed: {}",
                      std::generic_category().message(errno));
  }
  for (std::size_t index = 0; index < descriptors.size(); ++index) {
    if (descriptors[index].revents != 0) {
      VolumeDriver& driver = *thread.drivers[index];
      RETURN_IF_ERROR(add_volume_name(driver, driver.process_events(descriptors[index])));
    }
  }
  return {};
}

}  // namespace

Status run_load_thread(LoadThread& thread, bool is_polling, const std::atomic<bool>& should_stop) {
  // The default slack would delay every arrival by up to 50 microseconds.
  prctl(PR_SET_TIMERSLACK, 1);
  if (thread.cpu) {
    RETURN_IF_ERROR(set_thread_cpus({&*thread.cpu, 1}));
  }
  std::vector<pollfd> descriptors(thread.drivers.size());
  while (!should_stop.load(std::memory_order_relaxed)) {
    const TimePoint now = get_current_time();
    TimePoint wakeup_time = now + kMaxSleepDuration;
    std::uint64_t completed_bytes = 0;
    bool is_complete = true;
    bool should_poll = false;
    for (std::size_t index = 0; index < descriptors.size(); ++index) {
      VolumeDriver& driver = *thread.drivers[index];
      RETURN_IF_ERROR(add_volume_name(driver, driver.send_due_request(now)));
      wakeup_time = std::min(wakeup_time, driver.get_next_send_time());
      completed_bytes += driver.get_completed_bytes();
      is_complete &= driver.is_phase_complete();
      const bool is_watched = !is_polling || driver.may_have_events();
      descriptors[index] = is_watched ? driver.get_poll_descriptor() : pollfd{.fd = -1};
      should_poll |= is_watched;
    }
    thread.completed_bytes.store(completed_bytes, std::memory_order_relaxed);
    if (is_complete) {
      break;
    }
    if (!is_polling && run_most_urgent_slice(thread, kSleepingSliceBlockCount)) {
      wakeup_time = now;
    }
    if (should_poll) {
      RETURN_IF_ERROR(process_events(thread, descriptors, is_polling ? now : wakeup_time));
    }
    if (is_polling && wakeup_time > now) {
      run_most_urgent_slice(thread, kPollingSliceBlockCount);
    }
  }
  return {};
}

}  // namespace twinblk
