#include "qos/dmclock.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr double kFloorMargin = 1.02;
constexpr double kReplicaCount = 3;
// Multiples of the scheduler's target backlog up to which a request is passed on.
constexpr double kSpareBacklogFactor = 0.5;
constexpr double kFloorBacklogFactor = 2;

}  // namespace

Future<DmClockQueue::Grant> DmClockQueue::admit_request(Request request) {
  request.paid_iops = kFloorMargin * clamp_signal(request.paid_iops, 1, 1e9);
  request.weight = clamp_signal(request.weight, 1, 1e20);
  Volume& volume = volumes_[request.volume_id];
  volume.floor_clock = std::max(
      volume.floor_clock +
          to_duration(clamp_signal(request.remote_service.floor_cost / request.paid_iops, 0, 1)),
      loop_.get_time() + kMinSlack);
  volume.spare_clock = std::max(
      volume.spare_clock + clamp_signal(request.remote_service.spare_cost, 0, 1e9) / request.weight,
      virtual_time_);
  progress_.notify_all();
  return queues_[{request.volume_id, request.is_write}]
      .emplace_back(Waiter{request})
      .grant.get_future();
}

bool DmClockQueue::grant_next_request() {
  const TimePoint now = loop_.get_time();
  auto floor_queue = queues_.end();
  auto spare_queue = queues_.end();
  const auto get_volume = [this](auto queue) -> Volume& { return volumes_[queue->first.first]; };
  for (auto queue = queues_.begin(); queue != queues_.end(); ++queue) {
    const double backlog = scheduler_.get_relative_backlog(queue->first.second);
    const Volume& volume = get_volume(queue);
    if (backlog < kFloorBacklogFactor && volume.floor_clock <= now &&
        (floor_queue == queues_.end() ||
         volume.floor_clock < get_volume(floor_queue).floor_clock)) {
      floor_queue = queue;
    }
    if (backlog < kSpareBacklogFactor &&
        (spare_queue == queues_.end() ||
         volume.spare_clock < get_volume(spare_queue).spare_clock)) {
      spare_queue = queue;
    }
  }
  const bool is_floor = floor_queue != queues_.end();
  const auto queue = is_floor ? floor_queue : spare_queue;
  if (queue == queues_.end()) {
    return false;
  }
  Volume& volume = get_volume(queue);
  const Request& request = queue->second.front().request;
  Grant grant;
  if (is_floor) {
    grant.service.floor_cost = request.cost / (request.is_write ? kReplicaCount : 1);
    grant.tag.slack = std::max(volume.floor_clock - now, kMinSlack);
    volume.floor_clock += to_duration(grant.service.floor_cost / request.paid_iops);
  } else {
    grant.service.spare_cost = request.cost;
    virtual_time_ = std::max(virtual_time_, volume.spare_clock);
    volume.spare_clock += request.cost / request.weight;
  }
  queue->second.front().grant.set_value(grant);
  queue->second.pop_front();
  if (queue->second.empty()) {
    queues_.erase(queue);
  }
  return true;
}

Future<> DmClockQueue::dispatch_requests() {
  while (true) {
    Future<> progress = progress_.wait();
    if (grant_next_request() || queues_.empty()) {
      co_await progress;
    } else {
      co_await wait_at_most(loop_, 500us, std::move(progress));
    }
  }
}

}  // namespace twinblk::qos
