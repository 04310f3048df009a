#pragma once

#include <optional>
#include <string>

namespace twinblk {

// Declares that the product does not reach a target yet. The test then prints a line that
// scripts/count_test_results.py lists and counts, and it is not counted as passed.
struct ExpectedFailure {
  // A value that is worse than this fails the test. Set it near the measured value.
  double regression_limit = 0;
  // If true, a value that reaches the target fails the test, so that the declaration is removed.
  // False is for an outcome that differs between runs or seeds.
  bool is_deterministic = true;
};

// These compare `value` with `target` in the current GoogleTest test, and record it as the property
// `name`. NaN always fails. If TWINBLK_MEASUREMENT_PATH is set, they append the comparison to that
// file instead, and scripts/rate_tests.py judges it together with those of other seeds.
void expect_at_least(const std::string& name, double value, double target,
                     std::optional<ExpectedFailure> expected_failure = std::nullopt);
void expect_at_most(const std::string& name, double value, double target,
                    std::optional<ExpectedFailure> expected_failure = std::nullopt);
// The same for a condition, which counts as 1 or 0 with a target of 1.
void expect_condition(const std::string& name, bool is_true);

}  // namespace twinblk
