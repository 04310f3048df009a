#include "host/log/testing/assertions.h"
#include "host/log/testing/replay_fuzzer.h"

namespace twinblk::log_internal {
namespace {

TEST(ReplayFuzzTest, MutatedImagesOpenOrFailWithAnError) {
  const ReplayFuzzer fuzzer;
  ASSERT_TRUE(is_ok(fuzzer.run_input({})));
  RandomSource random(1);
  std::uint64_t opened_count = 0;
  constexpr std::uint64_t kInputCount = 500;
  for (std::uint64_t iteration = 0; iteration < kInputCount; ++iteration) {
    ByteWriter input;
    const std::uint64_t size_bytes = random.generate_between(1, 12) * ReplayFuzzer::kMutationSize;
    while (input.get_bytes().size() < size_bytes) {
      input.write_uint64(random.generate());
    }
    opened_count += fuzzer.run_input(input.get_bytes()).is_ok() ? 1U : 0U;
  }
  EXPECT_GT(opened_count, kInputCount / 2);
  EXPECT_LT(opened_count, kInputCount);
}

}  // namespace
}  // namespace twinblk::log_internal
