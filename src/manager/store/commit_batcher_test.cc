#include "manager/store/commit_batcher.h"

#include <gtest/gtest.h>

#include "support/simulator/simulated_metadata_store.h"
#include "support/simulator/simulated_network.h"

namespace twinblk {
namespace {

class CommitBatcherTest : public testing::Test {
 protected:
  Future<Result<Revision>> create_key(const std::string& key, const std::string& absent_key) {
    return batcher.commit({{{key, 0}, {absent_key, 0}}, {{key, "value"}}});
  }

  // Occupies the senders, so that the next transactions wait.
  void start_unrelated_commits() {
    for (int index = 0; index < 8; ++index) {
      unrelated_commits.push_back(create_key(fmt::format("unrelated{}", index), "absent"));
    }
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedMetadataServer server{simulator};
  SimulatedMetadataStore store{server, loop};
  SimulatedFabric fabric{simulator};
  SimulatedNetwork network{fabric, loop, {"manager0", "manager"}};
  GuardedStore guarded_store{loop, network, store};
  MetadataCache cache{loop, guarded_store};
  CommitBatcher batcher{store, cache};
  std::vector<Future<Result<Revision>>> unrelated_commits;
};

TEST_F(CommitBatcherTest, OnlyConflictingTransactionsOfABatchFail) {
  ASSERT_TRUE(server.commit({{}, {{"key7", "old"}, {"key500", "old"}}}).is_ok());
  std::vector<Future<Result<Revision>>> commits;
  commits.reserve(1000);
  for (int index = 0; index < 1000; ++index) {
    commits.push_back(create_key(fmt::format("key{}", index), "absent"));
  }
  for (std::size_t index = 0; index < commits.size(); ++index) {
    const Result<Revision> revision = simulator.run_until_ready(commits[index]);
    const KeyValue stored = server.read_key(fmt::format("key{}", index));
    if (index == 7 || index == 500) {
      EXPECT_EQ(revision.get_status().get_code(), ErrorCode::kConflict);
      EXPECT_EQ(stored.value, "old");
    } else {
      EXPECT_EQ(*revision, stored.revision);
    }
  }
  EXPECT_LT(server.get_counters().commit_count, 50);
}

TEST_F(CommitBatcherTest, TransactionsThatExcludeEachOtherDoNotBothCommit) {
  start_unrelated_commits();
  Future<Result<Revision>> first = create_key("a", "b");
  Future<Result<Revision>> second = create_key("b", "a");
  EXPECT_NE(simulator.run_until_ready(first).is_ok(), simulator.run_until_ready(second).is_ok());
}

TEST_F(CommitBatcherTest, OutdatedTransactionCostsItsBatchOneRepetition) {
  const Revision old_revision = *server.commit({{}, {{"changed", "old"}}});
  start_unrelated_commits();
  Future<Result<Revision>> outdated = batcher.commit({{{"changed", old_revision}}, {{"a", "a"}}});
  Future<Result<Revision>> valid = create_key("b", "absent");
  ASSERT_TRUE(server.commit({{}, {{"changed", "new"}}}).is_ok());
  EXPECT_EQ(simulator.run_until_ready(outdated).get_status().get_code(), ErrorCode::kConflict);
  EXPECT_TRUE(simulator.run_until_ready(valid).is_ok());
  EXPECT_FALSE(server.read_key("a").value);
  EXPECT_LE(server.get_counters().commit_count, 6);
}

TEST_F(CommitBatcherTest, BatchFailsIfANodeChangedThatTheCacheHasNotSeen) {
  const Revision old_revision = *simulator.run_until_ready(create_key("nodes/a", "absent"));
  ASSERT_TRUE(simulator.run_until_ready(cache.synchronize()).is_ok());
  server.get_options().max_watch_lag = std::chrono::seconds(1);
  ASSERT_TRUE(simulator.run_until_ready(batcher.commit({{}, {{"nodes/a", "new"}}})).is_ok());
  start_unrelated_commits();
  Future<Result<Revision>> outdated = batcher.commit({{{"nodes/a", old_revision}}, {{"a", "a"}}});
  Future<Result<Revision>> valid = create_key("b", "absent");
  EXPECT_EQ(simulator.run_until_ready(outdated).get_status().get_code(), ErrorCode::kConflict);
  EXPECT_TRUE(simulator.run_until_ready(valid).is_ok());
}

TEST_F(CommitBatcherTest, UrgentTransactionPassesABacklog) {
  for (int index = 0; index < 2000; ++index) {
    unrelated_commits.push_back(create_key(fmt::format("key{}", index), "absent"));
  }
  ASSERT_TRUE(simulator.run_until_ready(batcher.commit({{}, {{"a", "a"}}}, CommitPriority::kUrgent))
                  .is_ok());
  EXPECT_FALSE(unrelated_commits.back().is_ready());
}

TEST_F(CommitBatcherTest, CancelledTransactionIsNotSent) {
  start_unrelated_commits();
  std::ignore = create_key("cancelled", "absent");
  EXPECT_TRUE(simulator.run_until_ready(create_key("later", "absent")).is_ok());
  simulator.run_for(std::chrono::seconds(1));
  EXPECT_FALSE(server.read_key("cancelled").value);
}

}  // namespace
}  // namespace twinblk
