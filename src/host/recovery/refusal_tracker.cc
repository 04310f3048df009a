#include "host/recovery/refusal_tracker.h"

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "rpc/client_connection.h"

namespace twinblk {
namespace {

constexpr Duration kGracePeriod = std::chrono::seconds(8);
// Unreadable devices have stalled the volume for 10 s already. This excludes the first reports of
// hosts that were paused together.
constexpr Duration kUnreadableGracePeriod = std::chrono::milliseconds(500);
// A longer gap between inspections means that this process was paused, which proves nothing.
constexpr Duration kMaxCountedInterval = std::chrono::seconds(2);

bool has_declining_copy(const LeaseScope& scope) {
  return std::ranges::any_of(
      list_volume_hosts(scope.metadata.get_record()), [&](const std::string& host) {
        const auto connection = scope.copies.get_connection(host, Channel::kControl);
        return connection.is_ok() && (*connection)->is_peer_declining();
      });
}

Duration choose_grace_period(const proto::VolumeRecord& record, const CopyReports& reports) {
  const auto is_unreadable = [&](const proto::Copy& copy) {
    const auto report = reports.find(copy.host());
    return report != reports.end() && report->second.body.is_unreadable();
  };
  const auto has_unreadable_copies = [&](const proto::Fragment& fragment) {
    return std::ranges::all_of(fragment.copies(), is_unreadable);
  };
  return std::ranges::any_of(record.fragments(), has_unreadable_copies) ? kUnreadableGracePeriod
                                                                        : kGracePeriod;
}

}  // namespace

void RefusalTracker::set_map_status(const Status& status) {
  if (status.is_ok()) {
    map_status_ = status;
  } else if (map_status_.is_ok()) {
    map_status_ = make_error(ErrorCode::kRefused,
                             "volume {0} is refused because its map has lost a checkpoint or a "
                             "commit: {1}. It recovers by itself when a drive returns with that; "
                             "`twinblk volume salvage {0}` copies what remains",
                             scope_.metadata.get_record().name(), status.get_message());
  }
}

Future<> RefusalTracker::record_availability(Status availability, const CopyReports& reports) {
  if (availability.is_ok()) {
    availability = map_status_;
  }
  const TimePoint now = scope_.context.loop.get_time();
  const bool was_missing = !availability_.is_ok();
  const Duration interval = now - std::exchange(last_inspection_time_, now);
  availability_ = availability;
  if (availability.is_ok()) {
    missing_duration_ = {};
    co_await publish_refusal(availability);
    co_return;
  }
  const Duration grace_period = choose_grace_period(scope_.metadata.get_record(), reports);
  const Status manager_status = co_await scope_.metadata.refresh_record();
  if (!manager_status.is_ok() || has_declining_copy(scope_)) {
    missing_duration_ = {};
  } else if (was_missing) {
    missing_duration_ += std::min(interval, kMaxCountedInterval);
  }
  if (missing_duration_ >= grace_period) {
    co_await publish_refusal(availability);
  }
}

Future<> RefusalTracker::publish_refusal(Status refusal) {
  const proto::VolumeRecord& record = scope_.metadata.get_record();
  if (refusal.is_ok() && !refusal_.is_ok()) {
    COUNT_PROBE("host.refusal_ended");
    spdlog::info("volume={}: a missing copy returned; the refusal has ended", record.name());
    refusal_ = refusal;
    scope_.metadata.notify_changed();
  }
  const std::string message(refusal.is_ok() ? "" : refusal.get_message());
  if (record.refusal() != message) {
    proto::UpdateLeaseRequest request;
    request.mutable_set_refusal()->set_refusal(message);
    std::ignore = co_await scope_.update_lease(std::move(request), Sequence{0});
  }
  if (!refusal.is_ok() && refusal_.get_message() != message) {
    COUNT_PROBE("host.volume_refused");
    spdlog::error("{}", refusal);
    refusal_ = refusal;
    scope_.metadata.notify_changed();
  }
}

}  // namespace twinblk
