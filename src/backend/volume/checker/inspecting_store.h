#pragma once

#include <map>
#include <string>
#include <vector>

#include "backend/api/stripe_store.h"

namespace twinblk::stripe {

// What the checker found out about one stripe.
struct StripeFinding {
  std::uint32_t missing_unit_count = 0;
  std::uint32_t damaged_unit_count = 0;
  std::uint32_t unreachable_unit_count = 0;
  bool is_lost = false;
  bool is_unavailable = false;
  std::uint64_t lost_block_count = 0;
  std::uint64_t lost_map_page_count = 0;
  Status error;  // Why it is lost or unavailable.

  bool is_healthy() const {
    return error.is_ok() && missing_unit_count + damaged_unit_count + unreachable_unit_count == 0;
  }
  void record_error(const Status& status);
};

// A read-only view of a store. It verifies a stripe's units before the first read, and fails with
// kUnavailable where the store would wait for unreachable drives.
class InspectingStore final : public StripeStore {
 public:
  explicit InspectingStore(StripeStore& store) : store_(store) {}

  // Adds the stripe's finding. Returns an error if reads could block.
  Future<Status> inspect_stripe(StripePointer stripe);
  std::map<StripeId, StripeFinding>& get_findings() { return findings_; }

  Future<Result<std::vector<Buffer>>> read_pages(StripePointer stripe, std::vector<PageRun> runs,
                                                 Traffic traffic) override;
  Future<Result<StoredStripe>> write_stripe(StripeId id, std::vector<BlockData> pages,
                                            StripeWriteOptions options) override;
  Future<> delete_stripes(std::vector<StripePointer> stripes) override;
  StorePolicy get_policy() const override { return store_.get_policy(); }
  Future<Result<StripeHealth>> verify_stripe(StripePointer stripe) override {
    return store_.verify_stripe(stripe);
  }
  Future<Result<StripeListing>> list_stripes() override { return store_.list_stripes(); }

 private:
  StripeStore& store_;
  std::map<StripeId, StripeFinding> findings_;
  std::map<StripeId, Status> inspections_;
};

}  // namespace twinblk::stripe
