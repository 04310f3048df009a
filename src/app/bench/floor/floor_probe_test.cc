#include "app/bench/floor/floor_probe.h"

#include "io/test_fixture.h"

namespace twinblk {
namespace {

TEST(FloorProbeTest, ReportsOrderedPercentilesAndLeavesNoFile) {
  for (const std::string& parent : {::testing::TempDir(), std::string("/dev/shm")}) {
    const TemporaryDirectory directory(parent);
    const FloorResult result =
        *run_floor_probe({.directory = directory.get_path(), .write_count = 20});
    for (const FloorLatency& latency : {result.single_write, result.sleeping, result.polling}) {
      EXPECT_TRUE(std::ranges::is_sorted(std::array{latency.p50_us, latency.p90_us, latency.p99_us,
                                                    latency.p999_us, latency.max_us}));
      EXPECT_GT(latency.p50_us, 0);
    }
    EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
  }
}

TEST(FloorProbeTest, InvalidOptionsAreRejected) {
  const TemporaryDirectory directory;
  EXPECT_EQ(
      run_floor_probe({.directory = directory.get_path() / "missing"}).get_status().get_code(),
      ErrorCode::kNotFound);
  EXPECT_EQ(run_floor_probe({.directory = directory.get_path(), .write_count = 0})
                .get_status()
                .get_code(),
            ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace twinblk
