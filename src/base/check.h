#pragma once

#include <fmt/core.h>

#include <string_view>

namespace twinblk {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view message = {});

}  // namespace twinblk

// Aborts when an invariant is violated, in every build. Optional arguments are a format string and
// its values. Input from a guest, the network or a device must never reach a CHECK.
#define CHECK(condition, ...)                                                                \
  do {                                                                                       \
    if (!(condition)) [[unlikely]] {                                                         \
      ::twinblk::abort_on_failed_check(__FILE__, __LINE__,                                   \
                                       #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))); \
    }                                                                                        \
  } while (false)
