#pragma once

// In-memory implementations of StripeStore and RootRegister, for tests.
//
//   FakeStorage storage(volume_id);
//   FakeStripeStore store(loop, storage);
//   FakeRootRegister root_register(loop, storage);
//
// Each writer has its own store and register. To crash one, destroy its Futures: an operation takes
// effect in the middle of its delay, so an abandoned one may or may not have.

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "backend/api/root_register.h"
#include "backend/api/stripe_store.h"
#include "io/loop/event_loop.h"

namespace twinblk::stripe {

struct FakeStripe {
  StoredStripe stored;
  std::vector<BlockData> pages;              // One page each.
  std::set<std::uint32_t> unreadable_pages;  // Beyond what the code can decode.
  std::vector<UnitState> units;              // What verify_stripe() reports.
  std::uint32_t confirmation_count = 0;
};

// A device operation is one contiguous access of up to 128 KiB to one unit.
struct FakeCounters {
  std::uint64_t device_read_count = 0;
  std::uint64_t device_read_bytes = 0;
  std::uint64_t device_write_count = 0;
  std::uint64_t device_write_bytes = 0;
  std::uint64_t stripe_write_count = 0;
  std::uint64_t failed_write_count = 0;
  std::uint64_t deleted_stripe_count = 0;
  std::uint64_t root_commit_count = 0;
};

// The durable state of one volume, and the faults to inject. The root exists from the start.
struct FakeStorage {
  explicit FakeStorage(VolumeId id);

  VolumeId volume_id;
  std::map<StripeId, FakeStripe> stripes;
  std::set<StripeId> attempted_ids;  // A second write under one of them aborts (B1).
  std::uint64_t raw_bytes = 0;       // Of `stripes`.
  std::optional<proto::Root> root;
  Epoch fence_epoch{};
  WriterId fence_writer_id{};
  FakeCounters counters;
  // Saves memory if most blocks are equal: such a page shares the buffer of its predecessor.
  bool shares_equal_pages = false;

  StorePolicy policy{.usual_code = {8, 3}, .min_coded_page_count = 32};
  Duration max_delay = std::chrono::milliseconds(2);  // Each operation takes a random part.
  double write_failure_probability = 0;  // Half of the failed attempts store their stripe.
  double delete_failure_probability = 0;
  // A write waits, or fails if its options say so, while it would exceed its class's limit.
  std::uint64_t destage_limit_bytes = UINT64_MAX;
  std::uint64_t reserved_limit_bytes = UINT64_MAX;
  // Operations wait before they take effect while these are true.
  std::function<bool(const StripeWriteOptions&)> is_write_blocked;
  std::function<bool(Traffic)> is_read_blocked;
  bool is_root_blocked = false;
  std::function<void()> observe_root;  // Called after each change of `root`.

  void erase_stripe(const StripeId& id);
};

class FakeStripeStore final : public StripeStore {
 public:
  FakeStripeStore(EventLoop& loop, FakeStorage& storage) : loop_(loop), storage_(storage) {}

  Future<Result<StoredStripe>> write_stripe(StripeId id, std::vector<BlockData> pages,
                                            StripeWriteOptions options) override;
  Future<Result<std::vector<Buffer>>> read_pages(StripePointer stripe, std::vector<PageRun> runs,
                                                 Traffic traffic) override;
  Future<Status> confirm_stripe(StripePointer stripe) override;
  Future<> delete_stripes(std::vector<StripePointer> stripes) override;
  StorePolicy get_policy() const override { return storage_.policy; }
  Future<Result<StripeHealth>> verify_stripe(StripePointer stripe) override;
  Future<Result<StripeListing>> list_stripes() override;
  Future<Result<StoredStripe>> recover_pointer(ListedStripe stripe) override;

 private:
  EventLoop& loop_;
  FakeStorage& storage_;
};

class FakeRootRegister final : public RootRegister {
 public:
  FakeRootRegister(EventLoop& loop, FakeStorage& storage) : loop_(loop), storage_(storage) {}

  Future<Status> create_root(proto::Root initial_root = {}) override;
  Future<Result<proto::Root>> acquire_root(Epoch epoch, RootRequirement requirement) override;
  Future<Result<proto::Root>> commit_root(proto::Root root) override;
  void set_commit_check(std::function<Future<Status>()> check) override {
    commit_check_ = std::move(check);
  }
  Future<Result<proto::Root>> read_root() override;

 private:
  Future<> wait_for_root();

  EventLoop& loop_;
  FakeStorage& storage_;
  WriterId writer_id_{};
  std::function<Future<Status>()> commit_check_;
};

}  // namespace twinblk::stripe
