#include "manager/etcd/etcd_store.h"

#include "manager/etcd/test_cluster.h"
#include "proto/etcd.grpc.pb.h"

namespace twinblk {
namespace {

class EtcdStoreTest : public EtcdClusterTest {
 protected:
  void compact_history(Revision revision) {
    const auto channel =
        create_grpc_channel(*load_grpc_credentials(get_tls_options("manager0")), get_endpoint(0));
    grpc::ClientContext context;
    etcdserverpb::CompactionRequest request;
    request.set_revision(revision);
    request.set_physical(true);
    etcdserverpb::HeaderResponse response;
    ASSERT_TRUE(etcdserverpb::KV::Stub(channel).Compact(&context, request, &response).ok());
  }

  // Follows the watch until it has passed `last_revision`.
  std::vector<KeyValue> collect_changes(const std::string& prefix, Revision revision,
                                        Revision last_revision) {
    std::vector<KeyValue> entries;
    EXPECT_TRUE(wait_until([&] {
      const Result<KeyValueList> changes = wait_for(store->wait_for_changes(prefix, revision));
      if (changes.is_ok()) {
        entries.insert(entries.end(), changes->entries.begin(), changes->entries.end());
        revision = changes->revision;
      }
      return revision >= last_revision;
    }));
    return entries;
  }
};

TEST_F(EtcdStoreTest, CommitAppliesOnlyIfEveryRevisionMatches) {
  start_cluster(1);
  const Revision revision = write_key("a", "1");

  const Transaction outdated{{{"a", revision}, {"b", revision}}, {{"a", "2"}}};
  EXPECT_EQ(wait_for(store->commit(outdated)).get_status().get_code(), ErrorCode::kConflict);
  const Transaction creation{{{"a", 0}}, {{"a", "2"}}};
  EXPECT_EQ(wait_for(store->commit(creation)).get_status().get_code(), ErrorCode::kConflict);
  EXPECT_EQ(read_key("a"), "1");

  const Transaction current{{{"a", revision}, {"b", 0}}, {{"a", std::nullopt}, {"b", ""}}};
  const Revision next_revision = *wait_for(store->commit(current));
  EXPECT_EQ(read_key("a"), std::nullopt);
  EXPECT_EQ(read_key("b"), "");
  EXPECT_EQ(wait_for(store->read_key("a"))->revision, 0);
  EXPECT_EQ(wait_for(store->read_key("b"))->revision, next_revision);
}

TEST_F(EtcdStoreTest, BarrierAndReadsReturnTheCurrentRevisionAndCreateNone) {
  start_cluster(1);
  write_key("a", "1");
  const Revision revision = write_key("b", "1");
  EXPECT_EQ(*wait_for(store->commit_barrier()), revision);
  EXPECT_EQ(wait_for(store->read_key("a"))->read_revision, revision);
  EXPECT_EQ(wait_for(store->read_key("missing"))->read_revision, revision);
  EXPECT_EQ(write_key("c", "1"), revision + 1);
}

TEST_F(EtcdStoreTest, PrefixReadReturnsAllPagesOfThatPrefix) {
  start_cluster(1);
  write_key("p.", "before");
  write_key("p0", "after");
  for (int batch = 0; batch < 45; ++batch) {
    Transaction transaction;
    for (int index = 0; index < 100; ++index) {
      transaction.mutations.push_back({fmt::format("p/{:04}", batch * 100 + index), "value"});
    }
    ASSERT_TRUE(wait_for(store->commit(transaction)).is_ok());
  }
  const Revision revision = write_key("q", "last");

  const KeyValueList list = *wait_for(store->read_prefix("p/"));
  ASSERT_EQ(list.entries.size(), 4500U);
  EXPECT_EQ(list.entries[2000].key, "p/2000");
  EXPECT_EQ(list.revision, revision);
  EXPECT_EQ(wait_for(store->read_prefix(""))->entries.size(), 4503U);
}

TEST_F(EtcdStoreTest, WatchReturnsChangesInOrderAndReportsLostHistory) {
  start_cluster(1);
  const Revision first_revision = write_key("p/a", "0");
  write_key("p/a", "1");
  write_key("other", "x");
  const Revision last_revision = write_key("p/a", std::nullopt);

  const std::vector<KeyValue> entries = collect_changes("p/", first_revision, last_revision);
  ASSERT_EQ(entries.size(), 2U);
  EXPECT_EQ(entries[0].value, "1");
  EXPECT_EQ(entries[1].value, std::nullopt);
  EXPECT_TRUE(wait_for(store->wait_for_changes("p/", last_revision))->entries.empty());
  EXPECT_EQ(wait_for(store->wait_for_changes("p/", last_revision + 5)).get_status().get_code(),
            ErrorCode::kNotFound);

  compact_history(last_revision);
  EXPECT_TRUE(wait_until([&] {
    return wait_for(store->wait_for_changes("p/", first_revision)).get_status().get_code() ==
           ErrorCode::kNotFound;
  }));
}

TEST_F(EtcdStoreTest, WatchFromTheCompactionRevisionOmitsNoDeletion) {
  start_cluster(1);
  const Revision revision = write_key("deleted", "value");
  Transaction transaction{.mutations = {{"deleted", std::nullopt}, {"tombstone", "value"}}};
  compact_history(*wait_for(store->commit(std::move(transaction))));
  Result<KeyValueList> changes = KeyValueList();
  ASSERT_TRUE(wait_until([&] {
    changes = wait_for(store->wait_for_changes("", revision));
    return changes.is_ok() ? !changes->entries.empty()
                           : changes.get_status().get_code() == ErrorCode::kNotFound;
  }));
  EXPECT_TRUE(!changes.is_ok() || changes->entries.size() == 2);
}

TEST_F(EtcdStoreTest, DestructionCancelsOutstandingCalls) {
  start_cluster(1);
  const Revision revision = write_key("a", "1");
  {
    const auto watch = store->wait_for_changes("", revision);
    wait_for(loop->sleep_for(std::chrono::milliseconds(50)));
    signal_member(0, SIGSTOP);
    const auto read = store->read_key("a");
  }
  store.reset();
  wait_for(loop->yield());
}

TEST_F(EtcdStoreTest, CertificateWithoutAuthorizedNameIsRejected) {
  start_cluster(1);
  issue_node_certificate("host0", "host", {});
  EXPECT_FALSE(wait_for(create_store("host0")->read_key("a")).is_ok());
}

TEST_F(EtcdStoreTest, CallsAndWatchContinueWhileAnyOneMemberIsPaused) {
  start_cluster(3);
  Revision revision = write_key("key", "initial");
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(wait_for(store->wait_for_changes("", revision)).is_ok());
    signal_member(index, SIGSTOP);
    const Revision next_revision = write_key("key", std::to_string(index));
    EXPECT_EQ(read_key("key"), std::to_string(index));
    EXPECT_EQ(collect_changes("", revision, next_revision).back().value, std::to_string(index));
    revision = next_revision;
    signal_member(index, SIGCONT);
    ASSERT_TRUE(wait_until_all_vote());
  }
}

TEST_F(EtcdStoreTest, MemberWithoutQuorumAnswersNothing) {
  start_cluster(3);
  const Revision revision = write_key("key", "value");
  kill_member(0);
  kill_member(1);
  EXPECT_FALSE(wait_for(store->read_key("key")).is_ok());
  EXPECT_FALSE(wait_for(store->wait_for_changes("", revision)).is_ok());
}

}  // namespace
}  // namespace twinblk
