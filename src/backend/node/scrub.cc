#include "backend/node/scrub.h"

#include "proto/stripe_unit.pb.h"

namespace twinblk::stripe {
namespace {

// The last unit that an unfinished pass has verified, as a proto::UnitEntry.
constexpr std::string_view kPositionKey = "scrub/position";
constexpr Duration kPositionInterval = std::chrono::minutes(1);

// Visits a group's units. It skips those that a writer adds after the visit has reached it, since
// a writer can be faster than the scrub for good.
class GroupCursor {
 public:
  GroupCursor(const DeviceStore& store, GroupId group_id, StripeId after)
      : store_(store), group_id_(group_id), position_(after) {}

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

proto::UnitEntry load_position(const DeviceStore& store) {
  proto::UnitEntry position;
  const auto record = store.get_records().find(kPositionKey);
  return record != store.get_records().end() && position.ParseFromString(record->second)
             ? position
             : proto::UnitEntry();
}

// A failure only makes the next process verify some units again.
Future<> store_position(DeviceStore& store, std::optional<UnitDescriptor> unit) {
  DriveStore::RecordUpdates updates{{std::string(kPositionKey), std::nullopt}};
  if (unit) {
    proto::UnitEntry position;
    position.set_group_id(to_integer(unit->group_id));
    encode_stripe_id(unit->stripe_id, *position.mutable_stripe_id());
    updates.begin()->second = position.SerializeAsString();
  }
  std::ignore = co_await store.write_records(std::move(updates));
}

// Continues the stored pass, if there is one.
Future<> scrub_groups(EventLoop& loop, DeviceStore& store, Duration duration) {
  const proto::UnitEntry position = load_position(store);
  std::vector<GroupId> group_ids;
  for (const auto& [group_id, summary] : store.get_group_summaries()) {
    if (group_id >= GroupId{position.group_id()}) {
      group_ids.push_back(group_id);
    }
  }
  const std::uint64_t initial_page_count = store.get_index().get_page_count();
  TimePoint start_time = loop.get_time();
  TimePoint storing_time = start_time + kPositionInterval;
  // Each process verifies some unit, even if its share of the pass is longer than the process runs.
  TimePoint max_start_time = storing_time;
  for (const GroupId group_id : group_ids) {
    const bool is_resumed = group_id == GroupId{position.group_id()};
    GroupCursor cursor(store, group_id,
                       is_resumed ? decode_stripe_id(position.stripe_id()) : StripeId());
    while (const std::optional<UnitDescriptor> unit = cursor.take_next_unit()) {
      const std::uint64_t page_count = unit->unit_page_count;
      const std::uint64_t total_count =
          std::max(initial_page_count, store.get_index().get_page_count());
      start_time += qos::to_duration(qos::to_seconds(duration) * static_cast<double>(page_count) /
                                     static_cast<double>(total_count));
      co_await loop.sleep_until(
          std::min(start_time, std::exchange(max_start_time, TimePoint::max())));
      const qos::RequestTag tag = co_await store.get_background_pacer().admit_transfer();
      const TimePoint deadline = store.get_scheduler().admit_request(0, tag);
      std::ignore = co_await store.read_unit(unit->stripe_id, deadline);
      store.get_background_pacer().charge_transfer(count_paid_ios(page_count * kBlockSize), {});
      if (loop.get_time() >= storing_time) {
        storing_time = loop.get_time() + kPositionInterval;
        co_await store_position(store, unit);
      }
    }
  }
  if (store.get_records().contains(kPositionKey)) {
    co_await store_position(store, std::nullopt);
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
