#pragma once

#include <gmock/gmock.h>

#include "base/probe.h"
#include "base/status.h"

namespace twinblk::log_internal {

template <typename T>
testing::AssertionResult has_code(const T& result, ErrorCode expected_code) {
  const Status status = get_status(result);
  return testing::AssertionResult(status.get_code() == expected_code) << status.get_message();
}

template <typename T>
testing::AssertionResult is_ok(const T& result) {
  return has_code(result, ErrorCode::kOk);
}

inline std::uint64_t get_probe_count(const std::string& name) { return get_probe_counter(name); }

}  // namespace twinblk::log_internal
