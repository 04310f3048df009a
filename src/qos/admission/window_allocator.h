#pragma once

#include <cstdint>
#include <map>

#include "base/types.h"
#include "proto/mirror.pb.h"

namespace twinblk {

// Divides one shard's device, links and CPU among the volumes that exceed their paid rates, as a
// window of bytes in flight for each. journal/decisions/host-isolation.md has the measurements.
class WindowAllocator {
 public:
  // The sums of all windows, with and without a volume that is within its paid rate.
  static constexpr std::uint64_t kProtectiveWindowBytes = 128 * kKiB;
  static constexpr std::uint64_t kSharedWindowBytes = 2 * kMiB;

  struct Claim {
    proto::Activity activity = proto::ACTIVITY_IDLE;
    std::uint64_t weight = 0;
    TimePoint expiry;
  };

  // Records the claim and returns the window that applies if the volume exceeds its paid rate, now
  // or later. Zero is unlimited: no other volume is active.
  std::uint64_t grant_window(VolumeId volume_id, Claim claim);
  void remove_expired_claims(TimePoint now);

 private:
  void remove_claim(const Claim& claim);

  std::uint64_t paid_count_ = 0;
  std::uint64_t excess_weight_ = 0;
  std::map<VolumeId, Claim> claims_;
};

}  // namespace twinblk
