#pragma once

#include <fmt/chrono.h>

#include <cstdint>
#include <string>

namespace twinblk {

// RFC 3339, in UTC.
inline std::string format_unix_time(std::int64_t time_ms) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::time_t{time_ms / 1000}), time_ms % 1000);
}

}  // namespace twinblk
