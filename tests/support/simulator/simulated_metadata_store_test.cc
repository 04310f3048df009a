#include "support/simulator/simulated_metadata_store.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

class SimulatedMetadataStoreTest : public testing::Test {
 protected:
  Result<Revision> put_value(const std::string& key, Revision expected_revision) {
    return simulator.run_until_ready(
        store.commit({.comparisons = {{key, expected_revision}}, .mutations = {{key, "value"}}}));
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedMetadataServer server{simulator};
  SimulatedMetadataStore store{server, loop};
};

TEST_F(SimulatedMetadataStoreTest, CommitRequiresExpectedRevision) {
  const Revision revision = *put_value("a", 0);
  EXPECT_EQ(put_value("a", 0).get_status().get_code(), ErrorCode::kConflict);
  EXPECT_EQ(simulator.run_until_ready(store.read_key("a"))->revision, revision);
  EXPECT_GT(*put_value("a", revision), revision);
}

TEST_F(SimulatedMetadataStoreTest, LateCommitLandsAfterTimeout) {
  server.get_options().late_commit_probability = 1;
  EXPECT_EQ(put_value("a", 0).get_status().get_code(), ErrorCode::kTimeout);
  EXPECT_FALSE(server.read_key("a").value.has_value());
  simulator.run_for(10s);
  EXPECT_TRUE(server.read_key("a").value.has_value());
}

TEST_F(SimulatedMetadataStoreTest, OutageTimesOutWithoutCommit) {
  store.set_available(false);
  EXPECT_EQ(put_value("a", 0).get_status().get_code(), ErrorCode::kTimeout);
  store.set_available(true);
  server.set_available(false);
  EXPECT_EQ(put_value("a", 0).get_status().get_code(), ErrorCode::kTimeout);
  EXPECT_FALSE(server.read_key("a").value.has_value());
}

TEST_F(SimulatedMetadataStoreTest, WatchReturnsPrefixChangesUntilCompaction) {
  const Revision start_revision = server.get_revision();
  Future<Result<KeyValueList>> watch = store.wait_for_changes("b/", start_revision);
  ASSERT_TRUE(put_value("a/1", 0).is_ok());
  ASSERT_TRUE(put_value("b/1", 0).is_ok());
  const KeyValueList changes = *simulator.run_until_ready(watch);
  ASSERT_EQ(changes.entries.size(), 1);
  EXPECT_EQ(changes.entries[0].key, "b/1");
  EXPECT_TRUE(
      simulator.run_until_ready(store.wait_for_changes("b/", changes.revision))->entries.empty());
  server.compact_history();
  EXPECT_EQ(simulator.run_until_ready(store.wait_for_changes("b/", start_revision))
                .get_status()
                .get_code(),
            ErrorCode::kNotFound);
}

}  // namespace
}  // namespace twinblk
