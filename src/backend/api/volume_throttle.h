#pragma once

#include <cstdint>

#include "base/future.h"
#include "base/types.h"

namespace twinblk {

// What a tenant bought, and what its destage needs. One paid I/O is a request of up to 16 KiB.
struct VolumeRate {
  std::uint64_t paid_iops = 0;
  std::uint64_t weight = 0;
  std::uint64_t limit_iops = 0;  // Zero is unlimited.
  // The dirty budget is so full that the guest's writes depend on destage.
  bool is_destage_urgent = false;
  // Destage's least share of the volume's rate while read misses also wait.
  double destage_share = 0;
  // The paid I/Os that the guest has written so far while destage was urgent and throttled.
  std::uint64_t guest_write_count = 0;
  // The backend I/Os that partial blocks have recently added to each paid I/O of the guest.
  double overhead_ratio = 0;

  bool operator==(const VolumeRate&) const = default;
};

// The state of a volume whose requests wait because the storage nodes are saturated.
struct BackendThrottling {
  double iops = 0;                 // See qos::VolumePacer::get_target_iops().
  bool is_oversubscribed = false;  // It gets less than its paid rate.
  bool is_host_saturated = false;  // This host's threads or link limit it, not the storage nodes.
  bool has_transit_queue = false;  // The same, and they delay its requests by milliseconds.
  Duration write_latency{};        // Of write(), without the rate controller's delay.
  // The progress of the commit that ends at this sequence.
  Sequence commit_sequence{};
  std::uint64_t sent_block_count = 0;
};

// The rate control of one volume. It affects when requests complete, and never their results.
class VolumeThrottle {
 public:
  virtual ~VolumeThrottle() = default;

  virtual void set_rate(const VolumeRate& rate) = 0;
  // Completes when the rate controller next delays a request.
  virtual Future<BackendThrottling> wait_for_throttling() = 0;

  // Reports the paid I/Os that a clone has added by dividing reads between this volume and its
  // image.
  virtual void record_split_reads(std::uint64_t /*paid_io_count*/) {}
};

}  // namespace twinblk
