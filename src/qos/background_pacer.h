#pragma once

#include <cstdint>

#include "qos/device_scheduler.h"
#include "qos/volume_pacer.h"

namespace twinblk::qos {

// What traffic without a weight needs to know of a shard.
struct BackgroundCongestion {
  double spare_fraction = 1;

  bool is_congested() const { return spare_fraction < 1; }
};

// Paces a shard's catch-up, repair and scrub like one volume. Its reservation is a tenth of the
// shard's capacity, and it gets spare capacity for as long as the volumes do.
class BackgroundPacer {
 public:
  BackgroundPacer(EventLoop& loop, DeviceScheduler& scheduler)
      : loop_(loop), scheduler_(scheduler), pacer_(loop) {}

  BackgroundCongestion get_local_congestion();
  // Completes when a transfer may start, and charges it kPrepaidCost.
  Future<RequestTag> admit_transfer();
  // Charges the rest, once the size is known. `source` is the state of the shard that was read.
  void charge_transfer(std::uint64_t cost, BackgroundCongestion source);

  // In paid I/Os: the size of a transfer under congestion.
  static constexpr std::uint64_t kPrepaidCost = 4;

 private:
  RequestTag charge_cost(std::uint64_t cost);

  EventLoop& loop_;
  DeviceScheduler& scheduler_;
  VolumePacer pacer_;
  BackgroundCongestion source_;  // Of the latest transfer.
};

}  // namespace twinblk::qos
