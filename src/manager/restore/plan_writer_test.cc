#include "manager/restore/plan_writer.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

// It completes the latest outstanding transaction first.
class ReorderingStore final : public MetadataStore {
 public:
  Future<Result<KeyValue>> read_key(std::string key) override {
    co_return KeyValue{.key = std::move(key)};
  }
  Future<Result<KeyValueList>> read_prefix(std::string /*prefix*/) override {
    co_return KeyValueList{.entries = entries, .revision = revision_};
  }
  Future<Result<KeyValueList>> wait_for_changes(std::string /*prefix*/, Revision after) override {
    co_return KeyValueList{.revision = after};
  }
  Future<Result<Revision>> commit(Transaction transaction) override {
    outstanding_.emplace_back().transaction = std::move(transaction);
    max_outstanding_count = std::max(max_outstanding_count, outstanding_.size());
    return outstanding_.back().promise.get_future();
  }

  void complete_transactions() {
    for (; !outstanding_.empty(); outstanding_.pop_back()) {
      for (const Transaction::Mutation& mutation : outstanding_.back().transaction.mutations) {
        const std::string step = (mutation.value ? "write " : "delete ") +
                                 mutation.key.substr(0, mutation.key.find('/'));
        if (steps.empty() || steps.back() != step) {
          steps.push_back(step);
        }
        changed_keys.insert(mutation.key);
      }
      outstanding_.back().promise.set_value(++revision_);
    }
  }

  std::vector<KeyValue> entries;
  std::vector<std::string> steps;
  std::set<std::string> changed_keys;
  std::size_t max_outstanding_count = 0;

 private:
  struct Commit {
    Transaction transaction;
    Promise<Result<Revision>> promise;
  };

  std::deque<Commit> outstanding_;
  Revision revision_ = 1;
};

TEST(PlanWriterTest, OnlyTheTransactionsOfOneFamilyPassEachOther) {
  Simulator simulator;
  ReorderingStore store;
  PlanValues values{{kGenerationKey, "new"}};
  for (int index = 1000; index < 2050; ++index) {
    store.entries.push_back({fmt::format("names/old{}", index), "old", 1});
    for (const char* family : {"names", "snapshots", "volumes"}) {
      values[fmt::format("{}/{}", family, index)] = "new";
    }
  }
  const Future<Status> write = write_restore_plan(store, {}, values, /*is_staged=*/false);
  for (int round = 0; round < 100 && !write.is_ready(); ++round) {
    store.complete_transactions();
    simulator.run_for(std::chrono::milliseconds(1));
  }
  ASSERT_TRUE(write.is_ready());
  EXPECT_EQ(store.changed_keys.size(), store.entries.size() + values.size());
  EXPECT_EQ(store.steps,
            (std::vector<std::string>{"write history", "delete names", "write names",
                                      "write snapshots", "write volumes", "write history"}));
  EXPECT_EQ(store.max_outstanding_count, 8);
}

}  // namespace
}  // namespace twinblk
