#include "support/checkers/targets/target_check.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <string_view>

namespace twinblk {
namespace {

void check_target(const std::string& name, double value, std::string_view relation, double target,
                  std::optional<ExpectedFailure> expected_failure,
                  const std::function<bool(double, double)>& is_within_limit) {
  ::testing::Test::RecordProperty(name, fmt::format("{:.3f}", value));
  const char* path = std::getenv("TWINBLK_MEASUREMENT_PATH");  // NOLINT(concurrency-mt-unsafe)
  if (path != nullptr && !std::isnan(value)) {
    std::ofstream file(path, std::ios::app);
    file << fmt::format("{} {} {} {}", name, value, relation, target) << '\n' << std::flush;
    EXPECT_TRUE(file.good()) << "cannot append to TWINBLK_MEASUREMENT_PATH=" << path;
    return;
  }
  const std::string description = fmt::format("{}={:.3f} target={:.3f}", name, value, target);
  if (is_within_limit(value, target)) {
    if (expected_failure && expected_failure->is_deterministic) {
      ADD_FAILURE() << description << " is reached; remove its ExpectedFailure";
    }
  } else if (!expected_failure) {
    ADD_FAILURE() << description << " is missed";
  } else if (!is_within_limit(value, expected_failure->regression_limit)) {
    ADD_FAILURE() << fmt::format("{} is worse than regression_limit={}", description,
                                 expected_failure->regression_limit);
  } else {
    fmt::print("EXPECTED FAILURE: {}\n", description);
  }
}

}  // namespace

void expect_at_least(const std::string& name, double value, double target,
                     std::optional<ExpectedFailure> expected_failure) {
  check_target(name, value, ">=", target, expected_failure, std::greater_equal());
}

void expect_at_most(const std::string& name, double value, double target,
                    std::optional<ExpectedFailure> expected_failure) {
  check_target(name, value, "<=", target, expected_failure, std::less_equal());
}

void expect_condition(const std::string& name, bool is_true) {
  expect_at_least(name, is_true ? 1 : 0, 1);
}

}  // namespace twinblk
