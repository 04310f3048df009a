#pragma once

// dmClock with credit: the alternative to the price controller. Hosts do not pace. Each request
// reports the service that its volume had elsewhere, and each shard keeps two clocks per volume.
// Unlike in mClock, floor service does not advance the weight clock, which adds the two shares.

#include <cstdint>
#include <deque>
#include <map>

#include "base/synchronization.h"
#include "qos/device_scheduler.h"

namespace twinblk::qos {

// Replaces the price controller. Off, because it missed more floors; see
// journal/rate-controller.md. Turn it on only to repeat that comparison.
inline constexpr bool kIsDmClockEnabled = false;

// Service in paid I/Os. A write counts once towards the floor, and on each replica as spare
// service.
struct ServiceCounts {
  double floor_cost = 0;
  double spare_cost = 0;
};

// A host's record of one volume's service.
class ServiceTracker {
 public:
  // Sets the service on other shards since the previous request to this one.
  template <typename Request>
  void tag_request(std::uint32_t shard_id, double paid_iops, double weight, Request& request) {
    ServiceCounts& known = known_.try_emplace(shard_id, total_).first->second;
    auto& tag = *request.mutable_dmclock();
    tag.set_paid_iops(paid_iops);
    tag.set_weight(weight);
    tag.set_floor_cost(total_.floor_cost - known.floor_cost);
    tag.set_spare_cost(total_.spare_cost - known.spare_cost);
    known = total_;
  }

  void record_service(std::uint32_t shard_id, double floor_cost, double spare_cost) {
    for (ServiceCounts* counts : {&total_, &known_[shard_id]}) {
      counts->floor_cost += floor_cost;
      counts->spare_cost += spare_cost;
    }
  }

 private:
  ServiceCounts total_;
  std::map<std::uint32_t, ServiceCounts> known_;
};

// A shard's queue in front of its DeviceScheduler.
class DmClockQueue {
 public:
  struct Request {
    std::uint64_t volume_id = 0;
    bool is_write = false;
    double cost = 0;
    double paid_iops = 1;
    double weight = 1;
    ServiceCounts remote_service;
  };
  struct Grant {
    ServiceCounts service;
    RequestTag tag;
  };

  DmClockQueue(EventLoop& loop, DeviceScheduler& scheduler)
      : loop_(loop), scheduler_(scheduler), task_(dispatch_requests()) {}

  Future<Grant> admit_request(Request request);
  // Call after starting a granted request, and after completing it.
  void notify_progress() { progress_.notify_all(); }

 private:
  struct Waiter {
    Request request;
    Promise<Grant> grant;
  };
  struct Volume {
    TimePoint floor_clock;
    double spare_clock = 0;
  };
  using QueueKey = std::pair<std::uint64_t, bool>;  // The volume id and is_write.

  bool grant_next_request();
  Future<> dispatch_requests();

  EventLoop& loop_;
  DeviceScheduler& scheduler_;
  std::map<std::uint64_t, Volume> volumes_;
  std::map<QueueKey, std::deque<Waiter>> queues_;
  double virtual_time_ = 0;
  Condition progress_;
  Future<> task_;
};

}  // namespace twinblk::qos
