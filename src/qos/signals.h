#pragma once

// What the two halves of the rate controller exchange. docs/rate-control.md has the control laws.

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>

#include "base/paid_io.h"
#include "base/types.h"

namespace twinblk::qos {

// How far a volume's floor clock may lag behind the present, and run ahead of it.
inline constexpr Duration kMinSlack = std::chrono::milliseconds(-100);
inline constexpr Duration kMaxSlack = std::chrono::milliseconds(25);
inline constexpr double kMaxFloorDivisor = 256;
// Lower divisors are transient.
inline constexpr double kOversubscribedFloorDivisor = 1.1;
inline constexpr double kMaxPrice = 1e30;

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
  // The share of the volume's allowed rate that is above its floor.
  double spare_fraction = 0;
  // It uses its whole allowed rate, so a change of the price changes its traffic.
  bool is_paced = false;

  static Duration decode_slack(std::int32_t slack_us) {
    return std::clamp<Duration>(std::chrono::microseconds(slack_us), kMinSlack, kMaxSlack);
  }
  std::int32_t encode_slack() const {
    return static_cast<std::int32_t>(slack / std::chrono::microseconds(1));
  }

  template <typename Request>
  static RequestTag decode(const Request& request) {
    return {decode_slack(request.slack_us()), clamp_signal(request.neutral_price(), 0, kMaxPrice),
            clamp_signal(request.spare_fraction(), 0, 1), request.is_paced()};
  }
  template <typename Request>
  void encode(Request& request) const {
    request.set_slack_us(encode_slack());
    request.set_neutral_price(static_cast<float>(neutral_price));
    request.set_spare_fraction(static_cast<float>(spare_fraction));
    request.set_is_paced(is_paced);
  }
};

// From a storage shard, with each response. A volume may send
// paid_iops / floor_divisor + weight / price paid I/Os a second.
struct Congestion {
  double price = 0;          // Zero while the shard has unused capacity.
  double floor_divisor = 1;  // Above one only while the floors exceed its capacity.

  template <typename Response>
  static Congestion decode(const Response& response) {
    return {clamp_signal(response.price(), 0, kMaxPrice),
            clamp_signal(response.floor_divisor(), 1, kMaxFloorDivisor)};
  }
  template <typename Response>
  void encode(Response& response) const {
    if (price > 0) {
      response.set_price(static_cast<float>(price));
      response.set_floor_divisor(static_cast<float>(floor_divisor));
    }
  }
};

}  // namespace twinblk::qos
