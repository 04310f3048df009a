#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace twinblk {

// The unit of paid_iops: a request counts once for each started kPaidIoBytes.
inline constexpr std::uint64_t kPaidIoBytes = 16 * kKiB;

constexpr std::uint64_t count_paid_ios(std::uint64_t size_bytes) {
  return std::max<std::uint64_t>(1, divide_rounding_up(size_bytes, kPaidIoBytes));
}

}  // namespace twinblk
