#pragma once

// What the two halves of the rate controller exchange. docs/design/rate-control.md has the control
// laws.

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>

#include "base/paid_io.h"
#include "base/types.h"

namespace twinblk::qos {

// How far a volume's reservation clock may lag behind the present, and run ahead of it.
inline constexpr Duration kMinSlack = std::chrono::milliseconds(-100);
inline constexpr Duration kMaxSlack = std::chrono::milliseconds(25);
inline constexpr double kMaxReservationDivisor = 256;
// Lower divisors are transient.
inline constexpr double kOversubscribedReservationDivisor = 1.1;
// Maintenance's reservation is also divided by this power of the divisor, so it has given up its
// factor at kOverheadDivisor.
inline constexpr double kOverheadDivisorExponent = 32;
inline constexpr double kOverheadDivisor = 1.045;
inline constexpr double kMaxPrice = 1e30;
inline constexpr double kMaxReservationPressure = 64;

// In paid I/Os. A fast device takes the largest unit in one operation.
inline constexpr std::uint64_t kMaxSliceCost = 512;
// A device without a price takes this many slices at once. Their size is then too low, because the
// latencies of its operations do not overlap.
inline constexpr std::uint64_t kMaxIdleSliceCount = 8;

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Like std::clamp, but NaN gives `minimum`.
inline double clamp_signal(double value, double minimum, double maximum) {
  return value > minimum ? std::min(value, maximum) : minimum;
}

// From a host, with each request. The default is that of traffic that belongs to no volume.
struct RequestTag {
  // The request's deadline, relative to its arrival. It is negative below the paid rate.
  Duration slack = kMaxSlack;
  // The volume's weight divided by its rate. A much lower price does not slow it.
  double neutral_price = 0;
  // The share of the volume's allowed rate that is above its reservation.
  double spare_fraction = 0;
  // It uses its whole allowed rate, so a change of the price changes its traffic.
  bool is_paced = false;
  // Above one while the latency keeps a volume of this host from its reservation; see
  // ReservationMonitor.
  double reservation_pressure = 0;
  // The share of the shard's recent responses to this host that were late.
  double delayed_fraction = 0;
  // Of a read: the highest latency at which the volume's outstanding reads reach its reservation.
  Duration latency_budget = kMaxSlack;
  // No guest pays for the request, so the reported capacity excludes it.
  bool is_overhead = false;

  static Duration decode_slack(std::int32_t slack_us) {
    return std::clamp<Duration>(std::chrono::microseconds(slack_us), kMinSlack, kMaxSlack);
  }
  std::int32_t encode_slack() const {
    return static_cast<std::int32_t>(slack / std::chrono::microseconds(1));
  }

  template <typename Request>
  static RequestTag decode(const Request& request) {
    RequestTag tag{decode_slack(request.slack_us()),
                   clamp_signal(request.neutral_price(), 0, kMaxPrice),
                   clamp_signal(request.spare_fraction(), 0, 1),
                   request.is_paced(),
                   clamp_signal(request.reservation_pressure(), 0, kMaxReservationPressure),
                   clamp_signal(request.delayed_fraction(), 0, 1)};
    if constexpr (requires { request.latency_budget_us(); }) {
      tag.latency_budget = std::chrono::microseconds(request.latency_budget_us());
    }
    if constexpr (requires { request.is_overhead(); }) {
      tag.is_overhead = request.is_overhead();
    }
    return tag;
  }
  template <typename Request>
  void encode(Request& request) const {
    request.set_slack_us(encode_slack());
    request.set_neutral_price(static_cast<float>(neutral_price));
    request.set_spare_fraction(static_cast<float>(spare_fraction));
    request.set_is_paced(is_paced);
    if constexpr (requires { request.latency_budget_us(); }) {
      request.set_latency_budget_us(
          static_cast<std::uint32_t>(latency_budget / std::chrono::microseconds(1)));
    }
    if constexpr (requires { request.is_overhead(); }) {
      request.set_is_overhead(is_overhead);
    }
    request.set_reservation_pressure(static_cast<float>(reservation_pressure));
    request.set_delayed_fraction(static_cast<float>(delayed_fraction));
  }
};

// Sums over the volumes' requests in one control interval. The getters need a positive cost.
struct TrafficMix {
  double cost = 0;
  double spare_cost = 0;
  double paced_spare_cost = 0;
  double min_neutral_price = kMaxPrice;
  double max_neutral_price = 0;

  void add_request(double request_cost, const RequestTag& tag) {
    if (tag.neutral_price > 0) {
      cost += request_cost;
      spare_cost += request_cost * tag.spare_fraction;
      paced_spare_cost += tag.is_paced ? request_cost * tag.spare_fraction : 0;
      min_neutral_price = std::min(min_neutral_price, tag.neutral_price);
      max_neutral_price = std::max(max_neutral_price, tag.neutral_price);
    }
  }

  double get_spare_fraction() const { return spare_cost / cost; }
  // The share of the traffic that responds to the price.
  double get_sensitivity() const { return paced_spare_cost / cost; }
  // This price slows no volume, even on three replicas.
  double get_ineffective_price() const { return min_neutral_price / 8; }
  // This price leaves no volume more than 1% of spare rate.
  double get_excluding_price() const { return std::min(100 * max_neutral_price, kMaxPrice); }
};

// From a storage shard, with each response. A volume may send
// paid_iops / reservation_divisor + weight / price paid I/Os a second.
struct Congestion {
  double price = 0;                // Zero while the shard has unused capacity.
  double reservation_divisor = 1;  // Above one only while the reservations exceed its capacity.
  Duration residence{};            // The time that the request spent on the shard.
  bool is_path_queued = false;     // The host adds it; see PathMonitor.

  template <typename Response>
  static Congestion decode(const Response& response) {
    return {clamp_signal(response.price(), 0, kMaxPrice),
            clamp_signal(response.reservation_divisor(), 1, kMaxReservationDivisor),
            std::chrono::microseconds(response.residence_us())};
  }
  template <typename Response>
  void encode(Response& response) const {
    response.set_residence_us(static_cast<std::uint32_t>(residence / std::chrono::microseconds(1)));
    if (price > 0) {
      response.set_price(static_cast<float>(price));
      response.set_reservation_divisor(static_cast<float>(reservation_divisor));
    }
  }
};

}  // namespace twinblk::qos
