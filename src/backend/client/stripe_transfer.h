#pragma once

#include <vector>

#include "backend/client/client_context.h"
#include "backend/client/group_selection.h"
#include "proto/stripe_unit.pb.h"

namespace twinblk::stripe {

// Paces the units of one stripe on their way to one version of a group. A unit that would occupy
// its drive for long is sent in parts, so that the drives see a steady flow and each response
// brings a current price. Only the last part stores a unit, and the caller sends that one.
class StripeTransfer {
 public:
  struct Part {
    proto::WriteUnitRequest request;
    BufferList pages;
  };

  // `store` outlives it.
  StripeTransfer(StoreContext& store, StripeId id, UnitGroup group, GroupRequest request,
                 Traffic traffic, std::vector<EncodedUnit> units);
  StripeTransfer(const StripeTransfer&) = delete;
  StripeTransfer& operator=(const StripeTransfer&) = delete;
  ~StripeTransfer() { release_window(); }

  const UnitGroup& get_group() const { return group_; }
  // Pays for the stripe, and meanwhile sends all but the last part of each unit.
  Future<> send_leading_parts();
  // For a stripe that prepay_stripe() has paid for instead.
  void set_tag(const qos::RequestTag& tag) { tag_ = tag; }

  // The pages of the member's unit that were sent without an error so far.
  std::uint32_t get_sent_page_count(const UnitLocation& member) const {
    return (receiving_units_ >> member.unit_index & 1) != 0 ? sent_row_count_ : 0;
  }
  Part make_last_part(const UnitLocation& member, std::uint32_t first_page) {
    return make_part(member, first_page, row_count_);
  }
  // Frees the memory of a unit that will not be sent again.
  void release_unit(const UnitLocation& member) { units_[member.unit_index] = {}; }
  void record_response(const UnitLocation& member, const proto::WriteUnitResponse& response,
                       Duration latency);
  // The last parts occupy the flow's window between these calls.
  void occupy_window() { set_window_rows(row_count_ - answered_row_count_); }
  void release_window();

 private:
  Part make_part(const UnitLocation& member, std::uint32_t first_page, std::uint32_t end_page);
  Future<> send_part(UnitLocation member, std::uint32_t first_page, std::uint32_t end_page);
  void set_window_rows(std::uint32_t row_count);

  StoreContext& store_;
  StripeClientContext& client_;
  StorePacer::Flow& flow_;
  StripeId id_;
  UnitGroup group_;
  DurabilityRule rule_;
  GroupRequest request_;
  Traffic traffic_;
  std::vector<EncodedUnit> units_;
  qos::RequestTag tag_;
  std::uint32_t row_count_;
  std::uint32_t sent_row_count_ = 0;
  std::uint32_t answered_row_count_ = 0;  // By enough members for B2.
  std::uint32_t window_row_count_ = 0;
  std::vector<std::uint32_t> answered_page_counts_;  // By unit index.
  UnitMask receiving_units_ = 0;
  TaskSet calls_;
};

// Pays for a stripe whose units are sent whole, and waits for the flow's window. The arguments
// outlive the Future.
Future<qos::RequestTag> prepay_stripe(StoreContext& store, const UnitGroup& group, Traffic traffic,
                                      std::uint64_t page_count);

}  // namespace twinblk::stripe
