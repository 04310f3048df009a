#include "manager/etcd/key_listing.h"

#include <random>
#include <set>

#include "manager/etcd/test_cluster.h"
#include "metadata/record_keys.h"
#include "proto/etcd.grpc.pb.h"

namespace twinblk {
namespace {

namespace api = etcdserverpb;

constexpr std::int64_t kPageKeyCount = 32;
constexpr std::uint64_t kFirstVolumeId = 0x2a3b4cULL << 40;

// etcd reports the number of keys that it has visited for each request.
class KeyListingTest : public EtcdClusterTest {
 protected:
  void SetUp() override {
    start_cluster(1);
    channel_ =
        create_grpc_channel(*load_grpc_credentials(get_tls_options("manager0")), get_endpoint(0));
  }

  void write_keys(const std::set<std::string>& keys) {
    Transaction transaction;
    for (const std::string& key : keys) {
      transaction.mutations.push_back({key, "value"});
      if (transaction.mutations.size() == 100 || key == *keys.rbegin()) {
        ASSERT_TRUE(wait_until([&] { return wait_for(store->commit(transaction)).is_ok(); }));
        transaction = {};
      }
    }
  }

  // Returns the keys in the listing's order.
  std::vector<std::string> list_and_count(const std::string& prefix) {
    visit_count = max_visit_count = 0;
    const auto read_range = [this](const api::RangeRequest& request) {
      grpc::ClientContext context;
      api::RangeResponse response;
      EXPECT_TRUE(api::KV::Stub(channel_).Range(&context, request, &response).ok());
      visit_count += response.count();
      max_visit_count = std::max(max_visit_count, response.count());
      after_request();
      return Future<Result<api::RangeResponse>>::make_ready(std::move(response));
    };
    const Result<KeyValueList> list = wait_for(list_keys(read_range, prefix, kPageKeyCount));
    std::vector<std::string> keys;
    for (const KeyValue& entry : list->entries) {
      keys.push_back(entry.key);
    }
    return keys;
  }

  std::int64_t visit_count = 0;
  std::int64_t max_visit_count = 0;  // Of one request.
  std::function<void()> after_request = [] {};

 private:
  std::shared_ptr<grpc::Channel> channel_;
};

// Pages with an open end would visit each key 128 times.
TEST_F(KeyListingTest, VisitsForEachKeyAreFewWhateverTheNames) {
  constexpr std::int64_t kKeyCount = 8192;
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::map<std::string, std::set<std::string>> keys_by_prefix;
  for (std::int64_t index = 0; index < kKeyCount; ++index) {
    keys_by_prefix["counter/"].insert(fmt::format("counter/vm-{}-root", index));
    keys_by_prefix["random/"].insert(fmt::format("random/pvc-{:016x}", random()));
    keys_by_prefix["tenants/"].insert(
        fmt::format("tenants/{}.production.database.{:04}", index % 128, index / 128));
  }
  for (const auto& [prefix, keys] : keys_by_prefix) {
    write_keys(keys);
    EXPECT_EQ(list_and_count(prefix), std::vector(keys.begin(), keys.end()));
    EXPECT_GE(visit_count, kKeyCount);
    EXPECT_LE(visit_count, 12 * kKeyCount) << prefix;
  }
}

TEST_F(KeyListingTest, NoRequestVisitsAllSnapshots) {
  constexpr std::int64_t kVolumeCount = 400;
  // No twinblk writes the last two, but a listing must report them.
  std::set<std::string> keys{"cluster", "snapshots/", "\x01", "\xff\xff"};
  for (std::uint64_t id = kFirstVolumeId; id < kFirstVolumeId + kVolumeCount; ++id) {
    // The snapshots of a deleted volume remain for a while.
    if (id % 10 != 0) {
      keys.insert({make_volume_key(id), fmt::format("names/vm-{}", id)});
    }
    for (int index = 0; index < 14; ++index) {
      keys.insert(fmt::format("snapshots/{:016x}/daily-{}", id, index));
    }
  }
  write_keys(keys);
  EXPECT_EQ(list_and_count(""), std::vector(keys.begin(), keys.end()));
  EXPECT_LE(max_visit_count, kVolumeCount);
  EXPECT_LE(visit_count, 3 * std::ssize(keys));
}

TEST_F(KeyListingTest, LaterPagesHaveTheRevisionOfTheFirst) {
  const std::set<std::string> keys{"cluster", "names/a", "snapshots/1/a", "volumes/1"};
  write_keys(keys);
  after_request = [this] {
    write_key("snapshots/1/a", std::nullopt);
    write_key("volumes/2", "value");
  };
  EXPECT_EQ(list_and_count(""), std::vector(keys.begin(), keys.end()));
}

}  // namespace
}  // namespace twinblk
