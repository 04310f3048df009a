#include "support/checkers/targets/target_check.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>

namespace twinblk {
namespace {

void check_target(const std::string& name, double value, double target,
                  std::optional<ExpectedFailure> expected_failure,
                  const std::function<bool(double, double)>& is_within_limit) {
  ::testing::Test::RecordProperty(name, fmt::format("{:.3f}", value));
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
  check_target(name, value, target, expected_failure, std::greater_equal());
}

void expect_at_most(const std::string& name, double value, double target,
                    std::optional<ExpectedFailure> expected_failure) {
  check_target(name, value, target, expected_failure, std::less_equal());
}

}  // namespace twinblk
