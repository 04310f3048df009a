#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "backend/volume/format/stripe_reader.h"
#include "io/loop/event_loop.h"

namespace twinblk::stripe {

struct LiveStripe {
  StripeDescriptor descriptor;
  std::uint64_t record_number = 0;  // Of the commit that added it, or zero after a load.
  // The pages that the last checkpoint refers to, or that took effect in a later commit. The
  // overlay may hide some.
  PageBitmap live_pages;
  std::uint32_t live_page_count = 0;
  bool is_bitmap_changed = false;  // Since the last checkpoint.
  // It has unreadable blocks, or live_pages may have dead ones, so collection skips it until then.
  TimePoint retry_time{};
};

// The stripes that a volume's ordinals name.
class StripeTable {
 public:
  struct Totals {
    std::uint64_t live_page_count = 0;
    std::uint64_t page_count = 0;
    std::uint64_t data_unit_page_count = 0;  // The part of data_raw_bytes that is not parity.
    std::uint64_t data_raw_bytes = 0;
    std::uint64_t map_raw_bytes = 0;
    std::uint64_t plaintext_page_count = 0;  // The data pages without a key, live or not.
  };

  explicit StripeTable(std::uint32_t full_page_count) : full_page_count_(full_page_count) {}

  // The ordinal must be new.
  void add_stripe(const StripeDescriptor& descriptor, const PageBitmap& live_pages,
                  std::uint64_t record_number);
  // Reads can use the stripe until remove_pointer().
  StripeDescriptor remove_stripe(Ordinal ordinal);
  LiveStripe* find_stripe(Ordinal ordinal);

  // For stripes that are readable but not live: uncommitted or removed ones.
  void add_pointer(Ordinal ordinal, const StripePointer& pointer, std::uint32_t key_id) {
    pointers_[ordinal] = {pointer, key_id};
  }
  void remove_pointer(Ordinal ordinal) { pointers_.erase(ordinal); }
  RunRequest create_request(Location location, std::uint32_t checksum) const;
  std::uint32_t get_key_id(Ordinal ordinal) const;

  void set_live_pages(LiveStripe& stripe, const PageBitmap& live_pages);
  void remove_live_page(Location location);
  // Returns the stripes that were removed since the last call.
  std::vector<Ordinal> take_removed_ordinals() { return std::exchange(removed_ordinals_, {}); }

  // Calls `visit_stripe`, which adds and removes none, in order of ordinals.
  Future<> visit_stripes(EventLoop& loop, absl::FunctionRef<void(LiveStripe&)> visit_stripe);

  const Totals& get_totals() const { return totals_; }
  std::size_t get_stripe_count() const { return stripes_.size(); }
  std::uint64_t get_memory_bytes() const { return stripes_.size() * (sizeof(LiveStripe) + 64); }
  // Those with less than a quarter of the pages of a full stripe.
  const absl::btree_set<Ordinal>& get_undersized_ordinals() const { return undersized_ordinals_; }

 private:
  std::uint64_t& get_raw_total(const StripeDescriptor& descriptor) {
    return descriptor.has_data() ? totals_.data_raw_bytes : totals_.map_raw_bytes;
  }

  std::uint32_t full_page_count_;
  absl::btree_map<Ordinal, std::unique_ptr<LiveStripe>> stripes_;
  // The same stripes. Each read and each overwritten block looks one up, with half the cache
  // misses.
  absl::flat_hash_map<Ordinal, LiveStripe*> stripe_index_;
  absl::flat_hash_map<Ordinal, std::pair<StripePointer, std::uint32_t>> pointers_;  // With key ids.
  absl::btree_set<Ordinal> undersized_ordinals_;
  std::vector<Ordinal> removed_ordinals_;
  Totals totals_;
};

}  // namespace twinblk::stripe
