#include "qos/device_scheduler.h"

#include <functional>

namespace twinblk::qos {

TimePoint DeviceScheduler::advance_time() {
  const TimePoint now = loop_.get_time();
  price_.advance_time(now, {.waiting_read_cost = static_cast<double>(waiting_read_cost_),
                            .uncommitted_write_cost = static_cast<double>(uncommitted_cost_),
                            .has_operation = active_count_ > 0,
                            .is_saturated = !waiters_.empty() || uncommitted_cost_ > 0});
  return now;
}

const PriceController& DeviceScheduler::update_price() {
  advance_time();
  return price_;
}

TimePoint DeviceScheduler::admit_request(std::uint64_t cost, RequestTag tag) {
  const TimePoint now = advance_time();
  price_.record_request(static_cast<double>(cost), tag);
  return now + tag.slack;
}

void DeviceScheduler::set_uncommitted_cost(std::uint64_t cost) {
  advance_time();
  uncommitted_cost_ = cost;
}

Future<bool> DeviceScheduler::wait_for_start(TimePoint deadline, Operation operation) {
  const TimePoint now = advance_time();
  Future<bool> start =
      waiters_.emplace_back(Waiter{deadline, ++arrival_count_, operation}).start.get_future();
  std::ranges::push_heap(waiters_, std::greater());
  waiting_read_cost_ += operation.is_write ? 0 : operation.cost;
  start_waiters(now);
  return start;
}

void DeviceScheduler::start_waiters(TimePoint now) {
  while (!waiters_.empty() && depth_.may_start(waiters_.front().operation, now)) {
    std::ranges::pop_heap(waiters_, std::greater());
    Waiter& waiter = waiters_.back();
    waiting_read_cost_ -= waiter.operation.is_write ? 0 : waiter.operation.cost;
    ++active_count_;
    waiter.start.set_value(depth_.record_start(waiter.operation, now));
    waiters_.pop_back();
  }
}

void DeviceScheduler::record_completion(std::uint64_t cost) {
  --active_count_;
  completed_cost_ += cost;
  price_.record_completion(static_cast<double>(cost));
}

template <typename T, typename Function>
Future<> DeviceScheduler::run_operation(TimePoint deadline, Operation operation,
                                        Function start_operation, Promise<T> result) {
  const bool was_unloaded = co_await wait_for_start(deadline, operation);
  const TimePoint start_time = loop_.get_time();
  Future<T> completion = start_operation();
  co_await wait_for_any(completion);
  const TimePoint now = advance_time();
  record_completion(operation.cost);
  if (!waiters_.empty() && !next_poll_.is_pending()) {
    next_poll_ = loop_.yield();
    depth_.start_completion_batch();
  }
  depth_.record_completion(operation, was_unloaded, now - start_time, !waiters_.empty());
  start_waiters(now);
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

Future<> DeviceScheduler::await_sync(Future<Status> sync, std::uint64_t cost,
                                     Promise<Status> result) {
  const TimePoint start_time = advance_time();
  ++active_count_;
  co_await wait_for_any(sync);
  price_.record_sync_latency(advance_time() - start_time);
  record_completion(cost);
  result.set_value(sync.take_value());
}

Future<Status> DeviceScheduler::track_sync(Future<Status> sync, std::uint64_t cost) {
  Promise<Status> promise;
  Future<Status> result = promise.get_future();
  operations_.add_task(await_sync(std::move(sync), cost, std::move(promise)));
  return result;
}

Future<Result<Buffer>> DeviceScheduler::read(std::uint64_t offset, std::uint64_t size_bytes) {
  return read_by(loop_.get_time(), offset, size_bytes);
}

Future<Status> DeviceScheduler::write(std::uint64_t offset, BufferList data,
                                      Durability durability) {
  if (durability == Durability::kVolatile) {
    return write_by(loop_.get_time() + kWriteDelay, offset, std::move(data));
  }
  const std::uint64_t cost = count_paid_ios(get_total_size(data));
  return track_sync(device_.write(offset, std::move(data), durability), cost);
}

Future<Status> DeviceScheduler::sync() { return track_sync(device_.sync(), 1); }

}  // namespace twinblk::qos
