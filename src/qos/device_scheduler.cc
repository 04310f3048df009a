#include "qos/device_scheduler.h"

#include <functional>

namespace twinblk::qos {

TimePoint DeviceScheduler::advance_time() {
  const TimePoint now = loop_.get_time();
  price_.advance_time(now,
                      {.waiting_read_cost = static_cast<double>(waiting_read_cost_),
                       .uncommitted_write_cost = static_cast<double>(uncommitted_cost_),
                       .has_operation = active_count_ > 0 || directions_[0].quota.is_busy(now) ||
                                        directions_[1].quota.is_busy(now),
                       .is_saturated = has_waiter() || uncommitted_cost_ > 0});
  return now;
}

const PriceController& DeviceScheduler::update_price() {
  advance_time();
  return price_;
}

Congestion DeviceScheduler::make_congestion(TimePoint arrival_time) {
  const TimePoint now = advance_time();
  Congestion congestion = price_.get_congestion();
  congestion.residence = now - arrival_time;
  return congestion;
}

TimePoint DeviceScheduler::admit_request(std::uint64_t cost, RequestTag tag) {
  const TimePoint now = advance_time();
  price_.record_request(static_cast<double>(cost), tag);
  record_overhead(tag.is_overhead ? cost : 0);
  depth_.record_latency_budget(tag.latency_budget, now);
  return now + tag.slack;
}

void DeviceScheduler::set_uncommitted_cost(std::uint64_t cost) {
  advance_time();
  uncommitted_cost_ = cost;
}

Future<bool> DeviceScheduler::wait_for_start(TimePoint deadline, Operation operation) {
  const TimePoint now = advance_time();
  std::vector<Waiter>& waiters = get_direction(operation.is_write).waiters;
  Future<bool> start =
      waiters.emplace_back(Waiter{deadline, ++arrival_count_, operation}).start.get_future();
  std::ranges::push_heap(waiters, std::greater());
  waiting_read_cost_ += operation.is_write ? 0 : operation.cost;
  dispatch_waiters(now);
  return start;
}

DeviceScheduler::Direction* DeviceScheduler::find_ready_direction(TimePoint now) {
  Direction* best = nullptr;
  for (Direction& direction : directions_) {
    if (direction.is_ready(now) &&
        (best == nullptr || best->waiters.front() > direction.waiters.front())) {
      best = &direction;
    }
  }
  return best;
}

DeviceScheduler::Direction* DeviceScheduler::find_startable_direction(TimePoint now) {
  Direction* best = find_ready_direction(now);
  if (best == nullptr || depth_.may_start(best->waiters.front().operation, now)) {
    return best;
  }
  // Operations that wait for the other direction's quota must not block this one.
  for (Direction& direction : directions_) {
    if (direction.is_ready(now) && direction.quota.has_short_queue()) {
      return &direction;
    }
  }
  return nullptr;
}

TimePoint DeviceScheduler::start_waiters(TimePoint now) {
  while (Direction* direction = find_startable_direction(now)) {
    std::vector<Waiter>& waiters = direction->waiters;
    std::ranges::pop_heap(waiters, std::greater());
    Waiter& waiter = waiters.back();
    direction->quota.record_start(
        waiter.operation.cost,
        price_.get_congestion().reservation_divisor > kOversubscribedReservationDivisor, now);
    waiting_read_cost_ -= waiter.operation.is_write ? 0 : waiter.operation.cost;
    ++active_count_;
    waiter.start.set_value(depth_.record_start(waiter.operation, now));
    waiters.pop_back();
  }
  TimePoint time = TimePoint::max();
  for (const Direction& direction : directions_) {
    if (!direction.waiters.empty() && direction.quota.get_start_time() > now) {
      time = std::min(time, direction.quota.get_start_time());
    }
  }
  return time;
}

void DeviceScheduler::dispatch_waiters(TimePoint now) {
  const TimePoint time = start_waiters(now);
  if (time != TimePoint::max() && (!quota_timer_.is_pending() || time < quota_timer_time_)) {
    quota_timer_ = start_waiters_later(time);
  }
}

Future<> DeviceScheduler::start_waiters_later(TimePoint time) {
  while (time != TimePoint::max()) {
    quota_timer_time_ = time;
    co_await loop_.sleep_until(time);
    time = start_waiters(advance_time());
  }
}

Future<> DeviceScheduler::record_poll_times() {
  while (active_count_ > 0) {
    // A timer that fires late shows only that the thread ran when it was set.
    const TimePoint time = loop_.get_time() + kPollInterval;
    co_await loop_.sleep_until(time);
    for (Direction& direction : directions_) {
      direction.quota.set_poll_time(time + kPollInterval);
    }
  }
}

void DeviceScheduler::record_completion(std::uint64_t cost) {
  --active_count_;
  completed_cost_ += cost;
  price_.record_completion(static_cast<double>(cost));
  constexpr double kRecentSeconds = 16;  // Several rounds of collection.
  recent_cost_ += was_recently_congested() ? static_cast<double>(cost) : 0;
  if (recent_cost_ > kRecentSeconds * price_.get_capacity_iops()) {
    recent_cost_ /= 2;
    recent_overhead_ /= 2;
  }
}

void DeviceScheduler::record_overhead(std::uint64_t cost) {
  recent_overhead_ += was_recently_congested() ? static_cast<double>(cost) : 0;
}

double DeviceScheduler::get_net_capacity_iops() const {
  constexpr double kMinSampleCost = 1024;
  constexpr double kMaxOverheadFraction = 0.9;
  const double fraction = recent_overhead_ / std::max(recent_cost_, kMinSampleCost);
  return price_.get_capacity_iops() * (1 - std::min(fraction, kMaxOverheadFraction));
}

void DeviceScheduler::record_service_time(std::uint64_t cost, TimePoint start_time, TimePoint now) {
  congestion_time_ = price_.get_congestion().price > 0 ? now : congestion_time_;
  const Duration duration = now - std::max(start_time, std::exchange(completion_time_, now));
  const auto operation_cost = static_cast<double>(cost);
  seconds_per_cost_ = std::lerp(seconds_per_cost_, to_seconds(duration) / operation_cost,
                                std::clamp(operation_cost / 32, 1.0 / 16, 0.5));
}

std::uint64_t DeviceScheduler::get_slice_cost() const {
  constexpr double kSliceSeconds = 0.001;
  const double seconds_per_cost = std::max(seconds_per_cost_, kSliceSeconds / kMaxSliceCost);
  return static_cast<std::uint64_t>(std::max(kSliceSeconds / seconds_per_cost, 1.0));
}

bool DeviceScheduler::should_divide(std::uint64_t cost) const {
  return cost > get_slice_cost() * (price_.get_congestion().price > 0 ? 2 : kMaxIdleSliceCount);
}

template <typename T, typename Function>
Future<> DeviceScheduler::run_operation(TimePoint deadline, Operation operation,
                                        Function start_operation, Promise<T> result) {
  const bool was_unloaded = co_await wait_for_start(deadline, operation);
  const TimePoint start_time = loop_.get_time();
  Future<T> completion = start_operation();
  if (!poll_timer_.is_pending()) {
    poll_timer_ = record_poll_times();
  }
  co_await wait_for_any(completion);
  const TimePoint now = advance_time();
  record_completion(operation.cost);
  record_service_time(operation.cost, start_time, now);
  const Duration margin = (now - start_time) / 4;
  const bool is_sync_pending =
      sync_start_time_ <= start_time + margin && sync_end_time_ >= now - margin;
  get_direction(operation.is_write)
      .quota.record_completion(operation.cost, start_time, is_sync_pending, now);
  const bool is_depth_limited = find_ready_direction(now) != nullptr;
  if (is_depth_limited && !next_poll_.is_pending()) {
    next_poll_ = loop_.yield();
    depth_.start_completion_batch();
  }
  depth_.record_completion(operation, was_unloaded, now - start_time, is_depth_limited);
  dispatch_waiters(now);
  result.set_value(completion.take_value());
}

// The scheduler owns the operation, because destroying a Device's Future must not cancel it.
template <typename T, typename Function>
Future<T> DeviceScheduler::schedule_operation(TimePoint deadline, Operation operation,
                                              Function start_operation) {
  Promise<T> promise;
  Future<T> result = promise.get_future();
  operations_.add_task(
      run_operation(deadline, operation, std::move(start_operation), std::move(promise)));
  return result;
}

Future<Result<Buffer>> DeviceScheduler::read_by(TimePoint deadline, std::uint64_t offset,
                                                std::uint64_t size_bytes) {
  return schedule_operation<Result<Buffer>>(
      deadline, {false, count_paid_ios(size_bytes)},
      [this, offset, size_bytes] { return device_.read(offset, size_bytes); });
}

Future<Status> DeviceScheduler::write_by(TimePoint deadline, std::uint64_t offset,
                                         BufferList data) {
  const Operation operation{true, count_paid_ios(get_total_size(data))};
  return schedule_operation<Status>(
      deadline, operation, [this, offset, data = std::move(data)]() mutable {
        return device_.write(offset, std::move(data), Durability::kVolatile);
      });
}

Future<> DeviceScheduler::await_sync(Future<Status> sync, std::uint64_t written_cost,
                                     Promise<Status> result) {
  const TimePoint start_time = advance_time();
  ++active_count_;
  QuotaPacer& quota = get_direction(true).quota;
  // A quota also counts the flush that follows a synced write.
  quota.record_start(written_cost + 1, false, start_time);
  sync_start_time_ = start_time;
  sync_end_time_ = TimePoint::max();
  co_await wait_for_any(sync);
  sync_end_time_ = advance_time();
  quota.record_completion(written_cost + 1, start_time, true, sync_end_time_);
  const std::uint64_t cost = std::max<std::uint64_t>(written_cost, 1);
  record_completion(cost);
  record_overhead(cost);
  result.set_value(sync.take_value());
}

Future<Status> DeviceScheduler::track_sync(Future<Status> sync, std::uint64_t written_cost) {
  Promise<Status> promise;
  Future<Status> result = promise.get_future();
  operations_.add_task(await_sync(std::move(sync), written_cost, std::move(promise)));
  return result;
}

Future<Result<Buffer>> DeviceScheduler::read(std::uint64_t offset, std::uint64_t size_bytes) {
  record_overhead(count_paid_ios(size_bytes));
  return read_by(loop_.get_time(), offset, size_bytes);
}

Future<Status> DeviceScheduler::write(std::uint64_t offset, BufferList data,
                                      Durability durability) {
  const std::uint64_t cost = count_paid_ios(get_total_size(data));
  if (durability == Durability::kVolatile) {
    record_overhead(cost);
    return write_by(loop_.get_time() + kWriteDelay, offset, std::move(data));
  }
  return track_sync(device_.write(offset, std::move(data), durability), cost);
}

Future<Status> DeviceScheduler::sync() { return track_sync(device_.sync(), 0); }

}  // namespace twinblk::qos
