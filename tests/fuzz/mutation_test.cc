#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <array>

#include "fuzz_targets.h"
#include "support/simulator/random_source.h"

namespace twinblk {
namespace {

void mutate_input(RandomSource& random, std::string& input) {
  constexpr std::array<char, 4> kBoundaryBytes = {'\x00', '\x01', '\x7f', '\xff'};
  const std::size_t offset = random.generate_below(input.size() + 1);
  const std::size_t length = random.generate_between(1, 8);
  switch (random.generate_below(8)) {
    case 0:
      input.erase(offset, length);
      break;
    case 1:
      input.insert(offset, input.substr(random.generate_below(input.size() + 1), 8 * length));
      break;
    case 2:
      input.resize(offset);
      break;
    case 3:
    case 4:
      input.replace(offset, length, length, random.choose_element(kBoundaryBytes));
      break;
    default:
      input.replace(offset, 1, 1, static_cast<char>(random.generate()));
  }
}

class MutationTest : public testing::TestWithParam<std::size_t> {
 protected:
  MutationTest() { spdlog::set_level(spdlog::level::off); }
};

TEST_P(MutationTest, MutatedInputsCauseNoCrashOrHang) {
  const FuzzTarget target = create_fuzz_targets()[GetParam()];
  ASSERT_TRUE(target.run_input(target.seed_inputs.front()));
  for (const std::string& input : target.seed_inputs) {
    target.run_input(input);
  }
  RandomSource random(1);
  int accepted_count = 0;
  for (int input_index = 0; input_index < target.mutation_count; ++input_index) {
    std::string input = random.choose_element(target.seed_inputs);
    for (std::uint64_t count = random.generate_between(1, 4); count > 0; --count) {
      mutate_input(random, input);
    }
    accepted_count += target.run_input(input) ? 1 : 0;
  }
  EXPECT_GT(accepted_count, target.mutation_count / 10);
  EXPECT_LT(accepted_count, target.mutation_count * 9 / 10);
}

INSTANTIATE_TEST_SUITE_P(Decoders, MutationTest,
                         testing::Range(std::size_t{0}, create_fuzz_targets().size()),
                         [](const auto& parameter) {
                           return create_fuzz_targets()[parameter.param].name;
                         });

}  // namespace
}  // namespace twinblk
