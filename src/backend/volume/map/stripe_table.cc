#include "backend/volume/map/stripe_table.h"

#include "backend/volume/map/overlay.h"

namespace twinblk::stripe {
namespace {

std::uint64_t count_data_unit_pages(const StripeDescriptor& descriptor) {
  const auto& [pointer, code] = descriptor.stored;
  return descriptor.has_data() ? code.get_unit_page_count(pointer.page_count) * code.data_count : 0;
}

}  // namespace

void StripeTable::add_stripe(const StripeDescriptor& descriptor, const PageBitmap& live_pages,
                             std::uint64_t record_number) {
  std::unique_ptr<LiveStripe>& stripe = stripes_[descriptor.ordinal];
  CHECK(stripe == nullptr, "ordinal={} is in use", descriptor.ordinal);
  stripe = std::make_unique<LiveStripe>(LiveStripe{descriptor, record_number});
  stripe_index_[descriptor.ordinal] = stripe.get();
  set_live_pages(*stripe, live_pages);
  const std::uint32_t page_count = descriptor.stored.pointer.page_count;
  totals_.page_count += page_count;
  totals_.data_unit_page_count += count_data_unit_pages(descriptor);
  totals_.plaintext_page_count += descriptor.key_id == 0 ? descriptor.data_page_count : 0;
  get_raw_total(descriptor) += descriptor.get_raw_bytes();
  if ((descriptor.has_data() ? descriptor.data_page_count : page_count) * 4 < full_page_count_) {
    undersized_ordinals_.insert(descriptor.ordinal);
  }
  pointers_.erase(descriptor.ordinal);
}

StripeDescriptor StripeTable::remove_stripe(Ordinal ordinal) {
  const auto node = stripes_.extract(ordinal);
  CHECK(!node.empty(), "ordinal={} is not live", ordinal);
  stripe_index_.erase(ordinal);
  const StripeDescriptor descriptor = node.mapped()->descriptor;
  totals_.live_page_count -= node.mapped()->live_page_count;
  totals_.page_count -= descriptor.stored.pointer.page_count;
  totals_.data_unit_page_count -= count_data_unit_pages(descriptor);
  totals_.plaintext_page_count -= descriptor.key_id == 0 ? descriptor.data_page_count : 0;
  get_raw_total(descriptor) -= descriptor.get_raw_bytes();
  undersized_ordinals_.erase(ordinal);
  if (descriptor.has_data()) {
    removed_ordinals_.push_back(ordinal);
  }
  add_pointer(ordinal, descriptor.stored.pointer, descriptor.key_id);
  return descriptor;
}

LiveStripe* StripeTable::find_stripe(Ordinal ordinal) {
  const auto found = stripe_index_.find(ordinal);
  return found == stripe_index_.end() ? nullptr : found->second;
}

RunRequest StripeTable::create_request(Location location, std::uint32_t checksum) const {
  RunRequest request{.run = {get_page(location), {checksum}}};
  if (const auto live = stripe_index_.find(get_ordinal(location)); live != stripe_index_.end()) {
    request.stripe = live->second->descriptor.stored.pointer;
  } else if (const auto other = pointers_.find(get_ordinal(location)); other != pointers_.end()) {
    request.stripe = other->second.first;
  }
  return request;
}

std::uint32_t StripeTable::get_key_id(Ordinal ordinal) const {
  if (const auto live = stripe_index_.find(ordinal); live != stripe_index_.end()) {
    return live->second->descriptor.key_id;
  }
  const auto other = pointers_.find(ordinal);
  return other != pointers_.end() ? other->second.second : 0;
}

void StripeTable::set_live_pages(LiveStripe& stripe, const PageBitmap& live_pages) {
  totals_.live_page_count -= stripe.live_page_count;
  stripe.live_pages = live_pages;
  stripe.live_page_count = live_pages.count_pages();
  totals_.live_page_count += stripe.live_page_count;
}

void StripeTable::remove_live_page(Location location) {
  LiveStripe* stripe = find_stripe(get_ordinal(location));
  if (stripe != nullptr && stripe->live_pages.has_page(get_page(location))) {
    stripe->live_pages.remove_page(get_page(location));
    --stripe->live_page_count;
    --totals_.live_page_count;
    stripe->is_bitmap_changed = true;
  }
}

Future<> StripeTable::visit_stripes(EventLoop& loop,
                                    absl::FunctionRef<void(LiveStripe&)> visit_stripe) {
  Ordinal last{0};
  while (true) {
    auto next = stripes_.upper_bound(last);
    for (std::size_t count = 0; count < kSliceLength; ++count, ++next) {
      if (next == stripes_.end()) {
        co_return;
      }
      last = next->first;
      visit_stripe(*next->second);
    }
    co_await loop.yield_to_requests();
  }
}

}  // namespace twinblk::stripe
