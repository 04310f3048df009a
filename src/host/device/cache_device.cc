#include "host/device/cache_device.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/probe.h"

namespace twinblk {
namespace {

// The limit covers the peaks of the last kPeakCount intervals, because raising it again may make
// appends wait for evictions.
constexpr Duration kShrinkInterval = std::chrono::seconds(5);
constexpr std::size_t kPeakCount = 6;
constexpr Duration kSaveTimeout = std::chrono::seconds(20);
constexpr std::uint64_t kSmallestLogBytes = 8 * kMiB;
// The boundary moves in steps of this fraction of the device.
constexpr std::uint64_t kStepDivisor = 16;

std::uint64_t get_step_bytes(std::uint64_t size_bytes) {
  return size_bytes / kStepDivisor / kBlockSize * kBlockSize;
}

// The limit rises before appends have to wait for it.
std::uint64_t add_margin(std::uint64_t cost_bytes) { return cost_bytes + cost_bytes / 4; }

std::uint64_t get_max_limit(std::uint64_t size_bytes) { return 12 * get_step_bytes(size_bytes); }

std::uint64_t get_min_limit(std::uint64_t size_bytes) {
  return std::min(std::max(4 * get_step_bytes(size_bytes), kSmallestLogBytes),
                  get_max_limit(size_bytes));
}

}  // namespace

Future<std::unique_ptr<CacheDevice>> CacheDevice::open_device(
    EventLoop& loop, Device& device, const std::function<void()>& on_recovery,
    std::uint64_t incarnation) {
  const WriteLogOptions options{.initial_limit_bytes = get_min_limit(device.get_size_bytes()),
                                .writer_id = incarnation};
  auto startup_device = std::make_unique<StartupDevice>(loop, device, on_recovery);
  Result<std::unique_ptr<WriteLog>> log = co_await open_write_log(loop, *startup_device, options);
  if (!startup_device->get_failure().is_ok()) {
    log = startup_device->get_failure();
  }
  if (!log.is_ok()) {
    spdlog::error("running without the cache device: {}", log.get_status());
  }
  auto cache_device =
      std::make_unique<CacheDevice>(loop, std::move(startup_device), std::move(log));
  if (cache_device->log_.is_ok()) {
    co_await cache_device->load_read_cache();
    cache_device->task_ = cache_device->move_boundary_continuously();
  }
  cache_device->device_->finish_startup();
  co_return std::move(cache_device);
}

CacheDevice::CacheDevice(EventLoop& loop, std::unique_ptr<StartupDevice> device,
                         Result<std::unique_ptr<WriteLog>> log)
    : loop_(loop),
      device_(std::move(device)),
      size_bytes_(device_->get_size_bytes()),
      log_(std::move(log)),
      read_cache_device_(loop, *device_),
      read_cache_(create_read_cache(loop, read_cache_device_, get_min_limit(size_bytes_))) {
  if (log_.is_ok()) {
    set_limit(std::max(get_min_limit(size_bytes_), (*log_)->get_used_end()));
    peak_cost_bytes_ = (*log_)->get_total_cost_bytes();
  }
}

Future<> CacheDevice::load_read_cache() {
  const Status status = co_await read_cache_->load_index(*device_, (*log_)->get_format_id());
  if (!status.is_ok()) {
    spdlog::warn("the saved read cache is not fully loaded: {}", status);
  }
  // The saved cache may reach below the log's limit, and must leave before either is used.
  co_await read_cache_->set_start_offset(limit_bytes_);
}

Future<> CacheDevice::save_read_cache() {
  task_ = {};
  if (log_.is_ok()) {
    Future<Status> save = read_cache_->save_index(*device_, (*log_)->get_format_id());
    const Status status = co_await limit_duration(loop_, kSaveTimeout, std::move(save));
    if (!status.is_ok()) {
      spdlog::warn("the next start will have an empty read cache: {}", status);
    }
  }
}

Result<WriteLog*> CacheDevice::get_log() const {
  RETURN_IF_ERROR(log_);
  return log_->get();
}

std::uint64_t CacheDevice::get_dirty_limit_bytes() const {
  return log_.is_ok() ? (*log_)->get_guaranteed_cost_bytes(get_max_limit(size_bytes_)) * 9 / 10 : 0;
}

std::uint64_t CacheDevice::compute_limit(std::uint64_t cost_bytes) const {
  const std::uint64_t max_limit = get_max_limit(size_bytes_);
  std::uint64_t limit = get_min_limit(size_bytes_);
  while (limit < max_limit && (*log_)->get_guaranteed_cost_bytes(limit) < add_margin(cost_bytes)) {
    limit += get_step_bytes(size_bytes_);
  }
  return std::min(limit, max_limit);
}

void CacheDevice::set_limit(std::uint64_t limit_bytes) {
  limit_bytes_ = limit_bytes;
  guaranteed_cost_bytes_ = (*log_)->get_guaranteed_cost_bytes(limit_bytes);
  (*log_)->set_space_limit(limit_bytes);
}

Future<> CacheDevice::reserve_space(std::uint64_t cost_bytes) {
  const std::uint64_t total_bytes = (*log_)->get_total_cost_bytes() + cost_bytes;
  peak_cost_bytes_ = std::max(peak_cost_bytes_, total_bytes);
  if (add_margin(total_bytes) > guaranteed_cost_bytes_ &&
      limit_bytes_ < get_max_limit(size_bytes_)) {
    growth_requested_.notify_all();
    if (total_bytes > guaranteed_cost_bytes_) {
      return limit_raised_.wait();
    }
  }
  return Future<>::make_ready();
}

Future<> CacheDevice::move_boundary_continuously() {
  WriteLog& log = **log_;
  std::array<std::uint64_t, kPeakCount> peaks{};
  while (true) {
    if (const std::uint64_t limit = compute_limit(peak_cost_bytes_); limit > limit_bytes_) {
      COUNT_PROBE("host.log_limit_raised");
      co_await read_cache_->set_start_offset(std::max(limit, log.get_used_end()));
      set_limit(limit);
      limit_raised_.notify_all();
      continue;
    }
    Future<> requested = growth_requested_.wait();
    Future<> timer = loop_.sleep_for(kShrinkInterval);
    co_await wait_for_any(requested, timer);
    if (!requested.is_ready()) {
      std::shift_right(peaks.begin(), peaks.end(), 1);
      peaks.front() = std::exchange(peak_cost_bytes_, log.get_total_cost_bytes());
      set_limit(std::min(limit_bytes_, compute_limit(std::ranges::max(peaks))));
      co_await read_cache_->set_start_offset(std::max(limit_bytes_, log.get_used_end()));
    }
  }
}

}  // namespace twinblk
