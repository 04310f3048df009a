#include "stripe_node/scrub.h"

namespace twinblk::stripe {
namespace {

// Not stored, so a random start keeps restarts from starving the last groups.
Future<> scrub_groups(EventLoop& loop, DeviceStore& store, Duration duration) {
  std::vector<GroupId> group_ids;
  for (const auto& [group_id, summary] : store.get_group_summaries()) {
    group_ids.push_back(group_id);
  }
  const std::uint64_t first_index = loop.generate_random() >> 1;
  const auto initial_page_count = store.get_index().get_page_count();
  TimePoint start_time = loop.get_time();
  for (std::size_t count = 0; count < group_ids.size(); ++count) {
    const GroupId group_id = group_ids[(first_index + count) % group_ids.size()];
    for (auto units = store.list_group_units(group_id, {}, 1); !units.empty();
         units = store.list_group_units(group_id, units[0].stripe_id, 1)) {
      const std::uint64_t page_count = units[0].unit_page_count;
      const std::uint64_t total_count =
          std::max(initial_page_count, store.get_index().get_page_count());
      start_time += qos::to_duration(qos::to_seconds(duration) * static_cast<double>(page_count) /
                                     static_cast<double>(total_count));
      co_await loop.sleep_until(start_time);
      const qos::RequestTag tag = co_await store.get_background_pacer().admit_transfer();
      const TimePoint deadline = store.get_scheduler().admit_request(0, tag);
      std::ignore = co_await store.read_unit(units[0].stripe_id, deadline);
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
