// A destage that skips a full drive (B8) keeps the redundancy that the health reports (B2).

#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

using SkippedDriveTest = ServerFixture;

TEST_F(SkippedDriveTest, StripeSurvivesTheLossOfAnyRackAndTheHealthIsNotOk) {
  constexpr BlockRange kRange{0, 1024};
  for (const std::size_t server_count : {3U, 6U}) {
    for (std::size_t rack_index = 0; rack_index < 3; ++rack_index) {
      SCOPED_TRACE(fmt::format("server_count={} rack_index={}", server_count, rack_index));
      start_cluster({.server_count = server_count});
      SimulatedDevice& full_device = get_device(0);
      full_device.get_options().file_system_bytes =
          full_device.get_written_blocks().size() * kBlockSize + kMiB / 2;
      write_blocks(kRange, 7);
      get_simulator().run_for(2s);
      if (server_count == 3) {
        ASSERT_THAT(find_stamp(0, 7), ElementsAre());
      }
      if (!check_test_volume(*cluster_, record_).is_ok()) {
        EXPECT_NE(get_health(), RedundancyLevel::kOk);
      }
      for (std::size_t index = rack_index; index < server_count; index += 3) {
        cluster_->stop_server(get_server(index));
      }
      EXPECT_EQ(read_blocks(kRange), Stamps(kRange.count, 7));
    }
  }
}

}  // namespace
}  // namespace twinblk::stripe::testing
