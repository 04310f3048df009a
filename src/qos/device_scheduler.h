#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"
#include "qos/depth_controller.h"
#include "qos/price_controller.h"
#include "qos/quota_pacer.h"

namespace twinblk::qos {

// Starts a device's operations in deadline order, keeps the queue inside the device short, and
// derives the shard's congestion signal from the backlog. All of the device's traffic must pass
// through it. Its callers bound the queue. Destruction drops the operations that have not started.
//
// The methods of Device are for metadata. Syncs and synced writes, which end a commit, never wait.
class DeviceScheduler final : public Device {
 public:
  // A write may wait this much longer than a read with the same tag, since no guest waits for it.
  static constexpr Duration kWriteDelay = kMaxSlack;

  DeviceScheduler(EventLoop& loop, Device& device) : loop_(loop), device_(device) {}

  std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override;
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override;
  Future<Status> sync() override;

  Future<Result<Buffer>> read_by(TimePoint deadline, std::uint64_t offset,
                                 std::uint64_t size_bytes);
  Future<Status> write_by(TimePoint deadline, std::uint64_t offset, BufferList data);

  // Accounts for a request of `cost` paid I/Os, and returns the deadline of its operations.
  TimePoint admit_request(std::uint64_t cost, RequestTag tag);
  // The paid I/Os that were admitted for writing and are not yet durable.
  void set_uncommitted_cost(std::uint64_t cost);

  // The price is current as of this call.
  const PriceController& update_price();
  // For the response to a request.
  Congestion make_congestion(TimePoint arrival_time);
  // Counts operations that serve no paid I/O. The methods of Device count their own.
  void record_overhead(std::uint64_t cost);
  // The measured capacity without the recent share of those operations.
  double get_net_capacity_iops() const;
  // The paid I/Os that the device has completed, metadata included. A sync counts as one.
  std::uint64_t get_completed_cost() const { return completed_cost_; }
  // The paid I/Os that the device serves in so short a time that a read may wait for them.
  std::uint64_t get_slice_cost() const;
  // True if one operation of `cost` paid I/Os would delay the requests of volumes for too long.
  bool should_divide(std::uint64_t cost) const;

 private:
  static constexpr Duration kPollInterval = std::chrono::milliseconds(1);

  using Operation = DepthController::Operation;
  struct Waiter {
    TimePoint deadline;
    std::uint64_t arrival_number;
    Operation operation;
    Promise<bool> start;  // With the result of DepthController::record_start().

    bool operator>(const Waiter& other) const {
      return std::pair(deadline, arrival_number) > std::pair(other.deadline, other.arrival_number);
    }
  };

  // Reads or writes. A device may have a quota for each.
  struct Direction {
    std::vector<Waiter> waiters;  // A min-heap.
    QuotaPacer quota;

    bool is_ready(TimePoint now) const { return !waiters.empty() && quota.get_start_time() <= now; }
  };

  Direction& get_direction(bool is_write) { return directions_[is_write ? 1 : 0]; }
  bool has_waiter() const {
    return !directions_[0].waiters.empty() || !directions_[1].waiters.empty();
  }
  // Returns the direction with the earliest deadline among those within their quota, or null.
  Direction* find_ready_direction(TimePoint now);
  Direction* find_startable_direction(TimePoint now);
  TimePoint advance_time();
  bool was_recently_congested() const {
    return price_.get_time() < congestion_time_ + std::chrono::seconds(2);
  }
  template <typename T, typename Function>
  Future<T> schedule_operation(TimePoint deadline, Operation operation, Function start_operation);
  template <typename T, typename Function>
  Future<> run_operation(TimePoint deadline, Operation operation, Function start_operation,
                         Promise<T> result);
  Future<bool> wait_for_start(TimePoint deadline, Operation operation);
  // Returns when a quota next lets a waiter start, or TimePoint::max().
  TimePoint start_waiters(TimePoint now);
  void dispatch_waiters(TimePoint now);
  Future<> start_waiters_later(TimePoint time);
  Future<> record_poll_times();
  Future<> await_sync(Future<Status> sync, std::uint64_t written_cost, Promise<Status> result);
  Future<Status> track_sync(Future<Status> sync, std::uint64_t written_cost);
  void record_completion(std::uint64_t cost);
  void record_service_time(std::uint64_t cost, TimePoint start_time, TimePoint now);

  EventLoop& loop_;
  Device& device_;
  DepthController depth_;
  PriceController price_;
  std::array<Direction, 2> directions_;
  // Of the latest sync. The end is TimePoint::max() while it runs.
  TimePoint sync_start_time_;
  TimePoint sync_end_time_;
  std::uint64_t arrival_count_ = 0;
  std::uint64_t active_count_ = 0;
  std::uint64_t waiting_read_cost_ = 0;
  std::uint64_t uncommitted_cost_ = 0;
  std::uint64_t completed_cost_ = 0;
  // Both decay together. They exclude idle periods, in which the scrub would dominate.
  double recent_cost_ = 0;
  double recent_overhead_ = 0;
  double seconds_per_cost_ = 0;  // The mean of the latest operations, without syncs.
  TimePoint completion_time_;
  TimePoint congestion_time_ = TimePoint::min();  // Of the latest completion under a price.
  Future<> next_poll_;
  TimePoint quota_timer_time_;
  Future<> quota_timer_;
  Future<> poll_timer_;
  TaskSet operations_;
};

}  // namespace twinblk::qos
