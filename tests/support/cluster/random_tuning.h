#pragma once

#include <cstdint>

#include "qos/tuning.h"

namespace twinblk {

// Multiplies the values of this thread's qos::Tuning by random factors, until its destruction.
class RandomTuning {
 public:
  explicit RandomTuning(std::uint64_t seed);
  RandomTuning(const RandomTuning&) = delete;
  RandomTuning& operator=(const RandomTuning&) = delete;
  ~RandomTuning() { qos::get_tuning() = original_; }

 private:
  qos::Tuning original_ = qos::get_tuning();
};

}  // namespace twinblk
