#include "support/checkers/targets/target_check.h"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cmath>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iterator>

namespace twinblk {
namespace {

constexpr ExpectedFailure kLowerLimit{.regression_limit = 0.7};
constexpr ExpectedFailure kUpperLimit{.regression_limit = 3};

TEST(TargetCheckTest, MissedTargetFails) {
  expect_at_least("share", 0.9, 0.9);
  expect_at_most("ratio", 2, 2);
  EXPECT_NONFATAL_FAILURE(expect_at_least("share", 0.8, 0.9), "is missed");
  EXPECT_NONFATAL_FAILURE(expect_at_most("ratio", 2.5, 2), "is missed");
}

TEST(TargetCheckTest, ExpectedFailureIsPrinted) {
  ::testing::internal::CaptureStdout();
  expect_at_least("share", 0.8, 0.9, kLowerLimit);
  expect_at_most("ratio", 2.5, 2, kUpperLimit);
  EXPECT_EQ(::testing::internal::GetCapturedStdout(),
            "EXPECTED FAILURE: share=0.800 target=0.900\n"
            "EXPECTED FAILURE: ratio=2.500 target=2.000\n");
}

TEST(TargetCheckTest, RegressionOfAnExpectedFailureFails) {
  EXPECT_NONFATAL_FAILURE(expect_at_least("share", 0.6, 0.9, kLowerLimit), "regression_limit");
  EXPECT_NONFATAL_FAILURE(expect_at_most("ratio", 4, 2, kUpperLimit), "regression_limit");
  EXPECT_NONFATAL_FAILURE(expect_at_most("ratio", NAN, 2, kUpperLimit), "regression_limit");
}

TEST(TargetCheckTest, UnexpectedPassFailsOnlyIfDeterministic) {
  EXPECT_NONFATAL_FAILURE(expect_at_least("share", 1, 0.9, kLowerLimit), "remove its");
  expect_at_least("share", 1, 0.9,
                  ExpectedFailure{.regression_limit = 0.7, .is_deterministic = false});
}

TEST(TargetCheckTest, FalseConditionFails) {
  expect_condition("is_reported", true);
  EXPECT_NONFATAL_FAILURE(expect_condition("is_reported", false), "is missed");
}

TEST(TargetCheckTest, MeasurementFileReceivesEveryComparisonExceptNan) {
  const std::string path = fmt::format("{}measurements-{}", ::testing::TempDir(), ::getpid());
  ::setenv("TWINBLK_MEASUREMENT_PATH", path.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  expect_at_least("share", 0.8, 0.9);
  expect_at_most("ratio", 1.5, 2);
  EXPECT_NONFATAL_FAILURE(expect_at_most("nan", NAN, 2), "is missed");
  ::unsetenv("TWINBLK_MEASUREMENT_PATH");  // NOLINT(concurrency-mt-unsafe)
  std::ifstream file(path);
  EXPECT_EQ(std::string(std::istreambuf_iterator(file), {}), "share 0.8 >= 0.9\nratio 1.5 <= 2\n");
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace twinblk
