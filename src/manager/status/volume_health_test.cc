#include "manager/status/volume_health.h"

#include <gmock/gmock.h>

#include "support/simulator/simulated_metadata_store.h"
#include "support/simulator/simulated_network.h"
#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

TEST(VolumeHealthTest, AdviceForAnUnreadableUnconvertedBlockNamesTheSnapshots) {
  Simulator simulator;
  SimulatedEventLoop loop(simulator);
  SimulatedMetadataServer server(simulator);
  SimulatedMetadataStore store(server, loop);
  SimulatedFabric fabric(simulator);
  SimulatedNetwork network(fabric, loop, {"manager0", "manager"});
  GuardedStore guarded_store(loop, network, store);
  const MetadataCache cache(loop, guarded_store);
  proto::VolumeRecord volume;
  volume.set_name("volume0");
  volume.mutable_legacy_layer();
  volume.mutable_conversion_pass()->add_unreadable_ranges()->set_block_count(1);

  const VolumeHealth health = assess_volume(cache, {}, volume, Status());
  EXPECT_EQ(health.level, RedundancyLevel::kCritical);
  EXPECT_THAT(health.problem,
              testing::ContainsRegex("unconverted blocks.*delete the earlier snapshots"));
}

}  // namespace
}  // namespace twinblk
