#include "qos/congestion_table.h"

#include "qos/link/link_monitor.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

// Reads avoid an expensive shard, so they might never learn that it has recovered.
constexpr Duration kSignalLifetime = 2s;
// Other volumes' requests carry a volume's pressure, since its own may be rare. That of a
// write also has to last until the next batch.
constexpr Duration kPressureLifetime = 15ms;
// A response is delayed above this multiple of the unloaded latency.
constexpr int kDelayedLatencyFactor = 2;
constexpr Duration kUnloadedWriteLatency = 5ms;
constexpr Duration kMaxTransferDuration = 1ms;  // Of one part of a unit, on an idle link.
constexpr int kTransitSampleCount = 256;

LinkDirection get_direction(Traffic traffic) {
  return traffic == Traffic::kRead ? LinkDirection::kIngress : LinkDirection::kEgress;
}

}  // namespace

void CongestionTable::record_response(const Response& response, VolumePacer& pacer, TimePoint now) {
  const bool is_read = response.traffic == Traffic::kRead;
  const Duration residence = std::min(response.congestion.residence, response.latency);
  const Duration transit = response.latency - residence;
  min_transit_ = std::min(min_transit_, transit);
  path_.record_delay(transit - min_transit_, now);
  if (is_read) {
    min_residence_ = std::min(min_residence_, residence);
    if (link_ != nullptr) {
      link_->record_read_delay(transit - min_transit_, now);
    }
  }
  transit_excess_ += (response.latency - 2 * response.congestion.residence - transit_excess_) /
                     kTransitSampleCount;
  const Duration unloaded_latency = is_read ? min_transit_ + min_residence_ : kUnloadedWriteLatency;
  const bool is_delayed = response.latency > kDelayedLatencyFactor * unloaded_latency ||
                          transit > kDelayedLatencyFactor * min_transit_ + kMaxTransferDuration;
  record_signal(response.shard_id, response.congestion, now);
  Entry& entry = entries_[response.shard_id];
  entry.delayed_fraction += ((is_delayed ? 1 : 0) - entry.delayed_fraction) / 8;

  const double pressure = pacer.record_response(response.traffic, response.cost,
                                                {.latency = response.latency,
                                                 .residence = response.congestion.residence,
                                                 .unloaded_latency = unloaded_latency},
                                                now);
  if (pressure > 0 && (pressure >= pressure_ || now >= pressure_expiry_)) {
    pressure_ = pressure;
    pressure_expiry_ = now + kPressureLifetime + (is_read ? 0s : response.latency);
  }
}

void CongestionTable::record_signal(std::uint32_t shard_id, Congestion congestion, TimePoint now) {
  entries_.resize(std::max<std::size_t>(entries_.size(), shard_id + 1));
  entries_[shard_id].congestion = congestion;
  entries_[shard_id].expiry = now + kSignalLifetime;
}

RequestTag CongestionTable::complete_tag(std::uint32_t shard_id, double cost, RequestTag tag,
                                         TimePoint now, Traffic traffic) {
  const Entry entry = get_entry(shard_id, now);
  tag.reservation_pressure = now < pressure_expiry_ ? pressure_ : 0;
  tag.delayed_fraction = entry.delayed_fraction;
  latency_price_.record_request(cost, tag, entry.congestion.price, now);
  if (link_ != nullptr) {
    link_->record_request(get_direction(traffic), cost, tag, now);
  }
  return tag;
}

void CongestionTable::set_link(LinkMonitor* link) {
  link_ = link;
  if (link != nullptr) {
    link->hold_bulk_data();  // Only destage and maintenance send blocks to the shards.
  }
}

double CongestionTable::get_link_divisor(TimePoint now) const {
  return link_ != nullptr ? link_->get_scheduler().get_reservation_divisor(now) : 1;
}

std::uint64_t CongestionTable::get_burst_bytes(TimePoint now) const {
  return link_ != nullptr ? link_->get_scheduler().get_burst_bytes(now) : UINT64_MAX;
}

Congestion CongestionTable::get_congestion(std::uint32_t shard_id, TimePoint now,
                                           Traffic traffic) const {
  Congestion congestion = get_entry(shard_id, now).congestion;
  const Congestion link = link_ != nullptr
                              ? link_->get_scheduler().get_congestion(get_direction(traffic), now)
                              : Congestion();
  congestion.price = std::max({congestion.price, link.price, latency_price_.get_price(now)});
  congestion.reservation_divisor =
      std::max(congestion.reservation_divisor, link.reservation_divisor);
  congestion.is_path_queued = path_.is_queued(now);
  return congestion;
}

}  // namespace twinblk::qos
