#include "backend/node/scrub.h"

namespace twinblk::stripe {
namespace {

// Visits a group's units. It skips those that a writer adds after the visit has reached it, since
// a writer can be faster than the scrub for good.
class GroupCursor {
 public:
  GroupCursor(const DeviceStore& store, GroupId group_id) : store_(store), group_id_(group_id) {}

  std::optional<UnitDescriptor> take_next_unit() {
    while (true) {
      const std::vector<UnitDescriptor> units = store_.list_group_units(group_id_, position_, 1);
      if (units.empty()) {
        return std::nullopt;
      }
      position_ = units.front().stripe_id;
      if (position_ <= writer_end_) {
        return units.front();
      }
      writer_end_.counter = UINT64_MAX;
      if (position_ > writer_end_) {
        writer_end_ = store_.get_index().get_last_of_writer(position_);
        return units.front();
      }
      position_ = writer_end_;
    }
  }

 private:
  const DeviceStore& store_;
  GroupId group_id_;
  StripeId position_;
  StripeId writer_end_;
};

Future<> scrub_groups(EventLoop& loop, DeviceStore& store, Duration duration) {
  std::vector<GroupId> group_ids;
  for (const auto& [group_id, summary] : store.get_group_summaries()) {
    group_ids.push_back(group_id);
  }
  // The position is not stored, so a random start keeps restarts from starving the last groups.
  const std::uint64_t first_index = loop.generate_random() >> 1;
  const std::uint64_t initial_page_count = store.get_index().get_page_count();
  TimePoint start_time = loop.get_time();
  for (std::size_t count = 0; count < group_ids.size(); ++count) {
    GroupCursor cursor(store, group_ids[(first_index + count) % group_ids.size()]);
    while (const std::optional<UnitDescriptor> unit = cursor.take_next_unit()) {
      const std::uint64_t page_count = unit->unit_page_count;
      const std::uint64_t total_count =
          std::max(initial_page_count, store.get_index().get_page_count());
      start_time += qos::to_duration(qos::to_seconds(duration) * static_cast<double>(page_count) /
                                     static_cast<double>(total_count));
      co_await loop.sleep_until(start_time);
      const qos::RequestTag tag = co_await store.get_background_pacer().admit_transfer();
      const TimePoint deadline = store.get_scheduler().admit_request(0, tag);
      std::ignore = co_await store.read_unit(unit->stripe_id, deadline);
      store.get_background_pacer().charge_transfer(count_paid_ios(page_count * kBlockSize), {});
    }
  }
}

}  // namespace

Future<> scrub_drive(EventLoop& loop, DeviceStore& store, Duration interval) {
  // Passes start half an interval apart, so a unit's two verifications are at most one apart.
  while (store.get_failure().is_ok()) {
    Future<> timer = loop.sleep_for(interval / 2);
    co_await scrub_groups(loop, store, interval / 2);
    co_await timer;
    store.request_metadata_rewrite();
  }
}

}  // namespace twinblk::stripe
