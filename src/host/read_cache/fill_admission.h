#pragma once

#include <algorithm>

namespace twinblk {

// The share of one volume's first misses that a full cache stores. The others are stored at their
// second miss, which saves a device write for each block that is read once. A lower share keeps
// each block in the probation queue for longer, so it settles where kMinReuseFraction of them are
// read again there. journal/decisions/read-cache-writes.md has the measurements.
class FillAdmission {
 public:
  // `sample` is uniform from 0 to below 1.
  bool is_admitted(float sample) const { return sample < share_; }

  // A block has entered the probation queue of a full set.
  void record_fill() { share_ = std::max(share_ * (1 - kGain * kMinReuseFraction), kMinShare); }
  // A block has had its first hit in the probation queue.
  void record_reuse() { share_ = std::min(share_ * (1 + kGain), kMaxShare); }

 private:
  static constexpr float kMinReuseFraction = 0.02F;
  static constexpr float kGain = 0.02F;
  // The admitted blocks show when reuse returns.
  static constexpr float kMinShare = 1.0F / 16;
  // The excess over 1 lets a burst of about 17,000 blocks without reuse pass.
  static constexpr float kMaxShare = 1000;

  float share_ = kMaxShare;
};

}  // namespace twinblk
