#pragma once

#include <cmath>

#include "qos/signals.h"

namespace twinblk::qos {

// An exponential moving average of an amount per second. It needs no timer.
class RateMeter {
 public:
  explicit RateMeter(Duration time_constant) : time_constant_(time_constant) {}

  void record_amount(double amount, TimePoint now) {
    if (is_sample_due(now)) {
      rate_ = get_rate(now);
      sample_time_ = now;
      amount_ = 0;
    }
    amount_ += amount;
  }

  double get_rate(TimePoint now) const {
    if (!is_sample_due(now)) {
      return rate_;
    }
    // The amount arrived within the first sample period.
    const double period_seconds = to_seconds(time_constant_) / kSamplesPerTimeConstant;
    const double elapsed_seconds = to_seconds(now - sample_time_);
    return (rate_ + amount_ / period_seconds * std::expm1(1.0 / kSamplesPerTimeConstant)) *
           std::exp(-elapsed_seconds / to_seconds(time_constant_));
  }

 private:
  static constexpr int kSamplesPerTimeConstant = 32;

  bool is_sample_due(TimePoint now) const {
    return now - sample_time_ >= time_constant_ / kSamplesPerTimeConstant;
  }

  Duration time_constant_;
  TimePoint sample_time_;
  double amount_ = 0;
  double rate_ = 0;
};

}  // namespace twinblk::qos
