// Compares an overlay with an array that has each block's entry.

#include "backend/volume/map/overlay.h"

#include <gtest/gtest.h>

#include "support/simulator/simulator.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint32_t kBlockCount = 3000;
using Model = std::vector<std::optional<MapEntry>>;

MapEntry generate_entry(RandomSource& random, double range_probability, std::uint64_t serial) {
  const auto first = static_cast<std::uint32_t>(random.generate_below(kBlockCount));
  if (!random.generate_bool(range_probability)) {
    return {first, 1, make_location(Ordinal{serial}, 0), static_cast<std::uint32_t>(serial)};
  }
  const std::uint32_t max_count =
      std::min(kBlockCount - first, random.generate_bool(0.02) ? kBlockCount : 8);
  return {first, static_cast<std::uint32_t>(random.generate_between(1, max_count)),
          Location{random.generate_below(3)}};
}

void expect_contents(const Overlay& overlay, const Model& expected) {
  Model actual(kBlockCount);
  std::uint64_t entry_count = 0;
  std::uint64_t next_block = 0;
  for (BlockRange remainder = kAllBlocks; remainder.count > 0;) {
    for (const MapEntry& entry : overlay.list_next_slice(remainder)) {
      ASSERT_EQ(overlay.find_next_block(next_block), entry.first_block);
      for (next_block = entry.first_block; next_block < entry.get_end(); ++next_block) {
        actual.at(next_block) = entry.clip_to_range({next_block, 1});
      }
      ++entry_count;
    }
  }
  ASSERT_EQ(actual, expected);
  EXPECT_EQ(overlay.find_next_block(next_block), kAllBlocks.count);
  EXPECT_EQ(overlay.count_entries(), entry_count);
  EXPECT_EQ(overlay.count_blocks(),
            std::ranges::count_if(expected, [](const auto& entry) { return entry.has_value(); }));
  for (std::uint32_t block = 0; block < kBlockCount; ++block) {
    ASSERT_EQ(overlay.find_location({block}),
              expected[block] ? std::optional(expected[block]->location) : std::nullopt);
  }
}

TEST(OverlayTest, RandomAssignmentsMatchTheModel) {
  for (const double range_probability : {0.0, 0.01, 0.3, 0.9}) {
    Simulator simulator(1);
    SimulatedEventLoop loop(simulator);
    Overlay overlay;
    Model model(kBlockCount);
    for (std::uint64_t serial = 1; serial <= 20'000; ++serial) {
      const MapEntry entry = generate_entry(simulator.get_random(), range_probability, serial);
      std::vector<Location> expected_locations;
      for (std::uint32_t block = entry.first_block; block < entry.get_end(); ++block) {
        const auto previous = std::exchange(model[block], entry.clip_to_range({block, 1}));
        if (previous && previous->has_data()) {
          expected_locations.push_back(previous->location);
        }
      }
      std::vector<Location> replaced_locations;
      overlay.assign_entry(entry, &replaced_locations);
      ASSERT_EQ(replaced_locations, expected_locations);
      if (serial % 1000 == 0) {
        ASSERT_NO_FATAL_FAILURE(expect_contents(overlay, model));
        Overlay copy;
        Future<> completion = copy.copy_from(loop, overlay);
        simulator.run_until_ready(completion);
        overlay = std::move(copy);
      }
    }
  }
}

}  // namespace
}  // namespace twinblk::stripe
