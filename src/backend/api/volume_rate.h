#pragma once

// Translates between a volume's rate and its pacer.

#include <algorithm>
#include <cstdint>

#include "backend/api/backend.h"
#include "qos/congestion_table.h"
#include "qos/volume_pacer.h"

namespace twinblk {

// The ReadPayer of all snapshot exports of a host. No volume id has its highest bit set.
inline constexpr VolumeId kExportPayerId{UINT64_MAX};

inline qos::PacerOptions make_pacer_options(std::uint64_t paid_iops, std::uint64_t weight) {
  return {.paid_iops = std::max(static_cast<double>(paid_iops), 1.0),
          .weight = std::max(static_cast<double>(weight), 1.0)};
}

// `guest_write_count` is that of the previous rate, and is updated.
inline void apply_volume_rate(const VolumeRate& rate, std::uint64_t& guest_write_count,
                              qos::VolumePacer& pacer, TimePoint now) {
  if (rate.guest_write_count > guest_write_count) {
    pacer.record_guest_writes(static_cast<double>(rate.guest_write_count - guest_write_count), now);
  }
  guest_write_count = rate.guest_write_count;
  qos::PacerOptions options = make_pacer_options(rate.paid_iops, rate.weight);
  options.min_write_share = rate.destage_share;
  options.is_write_urgent = rate.is_destage_urgent;
  options.overhead_ratio = rate.overhead_ratio;
  pacer.set_options(options);
}

inline BackendThrottling describe_throttling(const qos::VolumePacer& pacer,
                                             const qos::CongestionTable& congestion,
                                             TimePoint now) {
  // The link's divisor changes faster than the pacer's mean, and is no fault of the backend.
  const bool has_link_divisor = congestion.get_link_divisor(now) > 1;
  return {
      pacer.get_target_iops(now),
      !has_link_divisor && pacer.get_reservation_divisor() > qos::kOversubscribedReservationDivisor,
      has_link_divisor || congestion.is_host_saturated(), congestion.has_transit_queue(now),
      pacer.get_batch_latency()};
}

}  // namespace twinblk
