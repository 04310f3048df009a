#include "manager/store/guarded_store.h"

#include <gtest/gtest.h>

#include "manager/test_fixture.h"

namespace twinblk {
namespace {

using GuardedStoreTest = ManagerTest;

TEST_F(GuardedStoreTest, ReadOfAnEmptiedEtcdFailsBeforeTheWatchDoes) {
  SimulatedMetadataServer etcd(simulator);
  TestProcess process(simulator, fabric, {"manager1", "manager"});
  SimulatedMetadataStore raw_store(etcd, process.loop);
  GuardedStore store(process.loop, process.network, raw_store);
  ASSERT_TRUE(wait_for(store.commit({.mutations = {{"key", "value"}}})).is_ok());
  simulator.run_for(std::chrono::seconds(1));

  etcd.replace_contents({.revision = 1});
  EXPECT_EQ(wait_for(store.read_key("key")).get_status().get_code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace twinblk
