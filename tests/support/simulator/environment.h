#pragma once

#include <absl/strings/numbers.h>

#include <cstdint>
#include <cstdlib>

#include "base/check.h"

namespace twinblk {

// For the settings of a test run, such as TWINBLK_SEED_COUNT.
inline std::uint64_t read_environment_integer(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  std::uint64_t value = default_value;
  CHECK(text == nullptr || absl::SimpleAtoi(text, &value), "{} is not an integer", name);
  return value;
}

// TWINBLK_TEST_SEED repeats the scripted tests with other delays and requests.
inline std::uint64_t get_test_seed() { return read_environment_integer("TWINBLK_TEST_SEED", 1); }

}  // namespace twinblk
