#include "manager/store/metadata_cache.h"

#include <gmock/gmock.h>

#include <ranges>

#include "support/simulator/simulated_metadata_store.h"
#include "support/simulator/simulated_network.h"

namespace twinblk {
namespace {

using testing::ElementsAre;

constexpr int kVolumeCount = 200;

int evaluation_count = 0;

bool needs_work(const proto::VolumeRecord& volume) {
  ++evaluation_count;
  return volume.needs_root_lease();
}

class MetadataCacheTest : public testing::Test {
 protected:
  MetadataCacheTest() {
    for (std::uint64_t id = 1; id <= kVolumeCount; ++id) {
      write_key(make_volume_key(id), encode_volume(id, /*needs_root_lease=*/id <= 3));
    }
    cache.emplace(loop, guarded_store.emplace(loop, network, store));
    evaluation_count = 0;
  }

  static std::string encode_volume(std::uint64_t id, bool needs_root_lease) {
    proto::VolumeRecord volume;
    volume.set_format_version(kRecordFormatVersion);
    volume.set_id(id);
    volume.set_needs_root_lease(needs_root_lease);
    return volume.SerializeAsString();
  }

  Revision write_key(const std::string& key, const std::optional<std::string>& value) {
    return *server.commit({.mutations = {{key, value}}});
  }

  std::vector<std::uint64_t> list_work() {
    std::vector<std::uint64_t> ids;
    for (const auto& [id, volume] : cache->get_work_set(needs_work)) {
      EXPECT_EQ(volume, cache->find_volume(id));
      ids.push_back(id);
    }
    return ids;
  }

  void synchronize_cache() { ASSERT_TRUE(simulator.run_until_ready(cache->synchronize()).is_ok()); }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedMetadataServer server{simulator};
  SimulatedMetadataStore store{server, loop};
  SimulatedFabric fabric{simulator};
  SimulatedNetwork network{fabric, loop, {"manager0", "manager"}};
  std::optional<GuardedStore> guarded_store;
  std::optional<MetadataCache> cache;
};

TEST_F(MetadataCacheTest, CacheSharesTheEntriesThatTheStoreHasRead) {
  synchronize_cache();
  EXPECT_EQ(cache->get_volumes().size(), kVolumeCount);
  for (const MetadataReplica::SharedEntry& entry : guarded_store->get_replica().get_entries()) {
    ASSERT_EQ(entry.use_count(), 2) << entry->key;
  }
}

TEST_F(MetadataCacheTest, WorkSetEvaluatesOnlyTheChangedRecords) {
  synchronize_cache();
  EXPECT_THAT(list_work(), ElementsAre(1, 2, 3));
  write_key(make_volume_key(1), encode_volume(1, /*needs_root_lease=*/false));
  write_key(make_volume_key(2), std::nullopt);
  write_key(make_volume_key(3), "unreadable");
  const std::string value = encode_volume(7, /*needs_root_lease=*/true);
  cache->apply_early({make_volume_key(7), value, write_key(make_volume_key(7), value)});
  EXPECT_THAT(list_work(), ElementsAre(1, 2, 3, 7));
  synchronize_cache();
  EXPECT_THAT(list_work(), ElementsAre(7));
  EXPECT_EQ(evaluation_count, kVolumeCount + 2);
}

TEST_F(MetadataCacheTest, WorkSetIsRebuiltAfterAReloadAndInEachTerm) {
  EXPECT_THAT(list_work(), ElementsAre());
  synchronize_cache();
  EXPECT_THAT(list_work(), ElementsAre(1, 2, 3));
  write_key(make_volume_key(2), std::nullopt);
  guarded_store->request_reload();
  synchronize_cache();
  EXPECT_THAT(list_work(), ElementsAre(1, 3));

  evaluation_count = 0;
  const GuardedStore other_manager(loop, network, store);
  simulator.run_for(std::chrono::seconds(1));
  EXPECT_THAT(list_work(), ElementsAre(1, 3));
  EXPECT_EQ(evaluation_count, kVolumeCount - 1);
}

}  // namespace
}  // namespace twinblk
