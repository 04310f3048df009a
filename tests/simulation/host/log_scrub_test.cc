#include "base/probe.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using LogScrubTest = ScriptedFixture;

TEST_F(LogScrubTest, CorruptDirtyDataThatNothingReadsIsRepaired) {
  constexpr int kValue = 0x5a;
  options.destage_delay = 1h;
  start_cluster();
  ASSERT_OK(write_block(*owner, 7, kValue));
  SimulatedDevice& device = *mirror->devices.front();
  for (const std::uint64_t block : device.get_written_blocks()) {
    const std::uint64_t offset = block * kBlockSize;
    if (device.get_contents(offset, kBlockSize).get_bytes()[2000] == std::byte{kValue}) {
      device.corrupt_bytes(offset + 2000);
    }
  }
  const std::uint64_t damage_count = get_probe_counter("mirror.scrub_found_damage");
  simulator->run_for(65s);
  EXPECT_EQ(get_probe_counter("mirror.scrub_found_damage"), damage_count + 1);

  cluster->wipe_node(*owner);
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  EXPECT_EQ(read_block(*mirror, 7), kValue);
}

}  // namespace
}  // namespace twinblk
