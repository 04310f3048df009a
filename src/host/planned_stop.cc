#include "host/planned_stop.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/probe.h"
#include "host/mirror/copy_report.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

using std::chrono::seconds;

// Without progress. It covers the takeover from an owner that crashed at the start of the stop.
constexpr Duration kSealTimeout = seconds(5);
// Without a seal, however many takeovers succeed. The last kSealTimeout is for this host's volumes.
constexpr Duration kTotalTimeout = seconds(12);
// It covers an etcd election.
constexpr Duration kManagerSilenceTimeout = seconds(2);
// A poll that takes longer was delayed by this process, which may have been paused or busy.
constexpr Duration kMaxCountedPollDuration = std::chrono::milliseconds(100);
constexpr Duration kPollInterval = std::chrono::milliseconds(25);

class PlannedStop {
 public:
  PlannedStop(ShardContext& context, const VolumeControllers& controllers,
              std::function<Future<Status>()> sync_records)
      : context_(context), controllers_(controllers), sync_records_(std::move(sync_records)) {}

  Future<> seal_fragments() {
    // The local guests are served for as long as other hosts delay the stop.
    const bool is_mirror_sealed = co_await wait_for_seals(/*is_service_ended=*/false);
    const bool is_owner_sealed = co_await wait_for_seals(/*is_service_ended=*/true);
    if (manager_silence_ < kManagerSilenceTimeout) {
      co_await store_all_usage();
    }
    if (is_mirror_sealed && is_owner_sealed) {
      co_return;
    }
    COUNT_PROBE("host.planned_stop_timed_out");
    for (const auto& [volume_id, controller] : controllers_) {
      if (is_mirror_of_open_fragment(*controller) || is_owner_of_open_log(*controller)) {
        spdlog::warn(
            "volume={}: stopping without a seal of the open fragment; its recovery needs the other "
            "copy",
            controller->get_metadata().get_record().name());
      }
    }
  }

 private:
  static Future<> store_final_usage(EventLoop& loop, VolumeController& controller) {
    const auto pin = controller.pin_controller();
    co_await store_usage(controller.get_metadata());
    while (has_unstored_usage(controller.get_metadata())) {
      co_await loop.sleep_for(kPollInterval);
      co_await store_usage(controller.get_metadata());
    }
  }

  // A seal has stored the counts of its volume, but not those of one that has moved away.
  Future<> store_all_usage() {
    std::vector<Future<>> stores;
    for (const auto& [volume_id, controller] : controllers_) {
      stores.push_back(store_final_usage(context_.loop, *controller));
    }
    Future<> timer = context_.loop.sleep_for(kManagerSilenceTimeout);
    for (Future<>& store : stores) {
      co_await wait_for_any(store, timer);
    }
  }

  bool is_this_process(const proto::Copy& copy) const {
    return copy.host() == context_.identity.host() &&
           copy.incarnation() == context_.identity.incarnation();
  }

  bool has_copy_in_this_process(const proto::Fragment& fragment) const {
    return std::ranges::any_of(fragment.copies(),
                               std::bind_front(&PlannedStop::is_this_process, this));
  }

  static const proto::Fragment* find_live_fragment(VolumeController& controller) {
    const VolumeMetadata& metadata = controller.get_metadata();
    return metadata.is_deleted() ? nullptr : find_open_fragment(metadata.get_record());
  }

  bool is_mirror_of_open_fragment(VolumeController& controller) const {
    const proto::Fragment* open = find_live_fragment(controller);
    return open != nullptr && !is_this_process(open->owner()) && has_copy_in_this_process(*open);
  }

  bool is_owner_of_open_log(VolumeController& controller) const {
    const proto::Fragment* open = find_live_fragment(controller);
    const LeaseSession* session = controller.get_session();
    return (open != nullptr && is_this_process(open->owner())) ||
           (session != nullptr && session->can_open_fragment());
  }

  // I9. After its restart this host could not show alone that a record which it lacks was never
  // committed, so the loss of a pending tail's only copy would refuse the volume.
  Future<Status> report_copy_end(VolumeController& controller, proto::Fragment fragment) {
    const auto pin = controller.pin_controller();
    const proto::VolumeRecord& record = controller.get_metadata().get_record();
    // The fence keeps the fragment's owner from committing a later record.
    Message<proto::InspectCopyRequest> inspection;
    inspection.body.set_volume_id(record.id());
    inspection.body.set_lease_epoch(record.lease().epoch());
    auto response = co_await context_.transport.local_service.handle_request(std::move(inspection));
    CO_RETURN_IF_ERROR(response);
    const CopyReport report{.body = std::move(response->body)};
    const Sequence start{std::max({fragment.tail().first_sequence() - 1, record.trim_sequence(),
                                   report.body.trim_sequence()})};
    proto::UpdateLeaseRequest request;
    request.set_lease_epoch(record.lease().epoch());
    request.mutable_report_copy_end()->set_fragment_epoch(fragment.epoch());
    request.mutable_report_copy_end()->set_last_sequence(
        to_integer(find_prefix_end(report.get_stored_records(Epoch{fragment.epoch()}), start)));
    COUNT_PROBE("host.copy_end_reported");
    const auto result = co_await controller.get_metadata().update_lease(std::move(request));
    co_return result.get_status();
  }

  // Returns the number of reports that have not committed.
  std::size_t poll_copy_end_reports(VolumeController& controller) {
    const VolumeMetadata& metadata = controller.get_metadata();
    std::size_t pending_count = 0;
    for (const proto::Fragment& fragment : metadata.get_record().fragments()) {
      if (metadata.is_deleted() || !has_pending_tail(metadata.get_record(), fragment) ||
          !has_copy_in_this_process(fragment)) {
        continue;
      }
      Future<Status>& report = copy_end_reports_[{metadata.get_id(), fragment.epoch()}];
      if (report.is_ready() && report.get_value().is_ok()) {
        continue;
      }
      ++pending_count;
      if (!report.is_pending()) {
        report = report_copy_end(controller, fragment);
      }
    }
    return pending_count;
  }

  struct PendingWork {
    std::size_t seal_count = 0;  // Includes the reports of copy ends.
    std::size_t takeover_count = 0;
  };

  PendingWork poll_seals(bool is_service_ended) {
    PendingWork work;
    for (const auto& [volume_id, controller] : controllers_) {
      LeaseSession* session = controller->get_session();
      if (session != nullptr && is_service_ended) {
        session->close_log();
      }
      if (is_service_ended ? is_owner_of_open_log(*controller)
                           : is_mirror_of_open_fragment(*controller)) {
        ++work.seal_count;
        work.takeover_count += session == nullptr ? 1 : 0;
      }
      if (is_service_ended) {
        work.seal_count += poll_copy_end_reports(*controller);
      }
    }
    return work;
  }

  // Returns false after a timeout.
  Future<bool> wait_for_seals(bool is_service_ended) {
    EventLoop& loop = context_.loop;
    std::size_t min_step_count = std::numeric_limits<std::size_t>::max();
    std::optional<std::size_t> min_seal_count;
    const Duration total_timeout = is_service_ended ? kTotalTimeout : kTotalTimeout - kSealTimeout;
    Duration stall_duration{};
    Future<Status> sync;
    while (stall_duration < kSealTimeout && manager_silence_ < kManagerSilenceTimeout &&
           duration_without_seal_ < total_timeout) {
      const TimePoint poll_time = loop.get_time();
      Future<> timer = loop.sleep_for(kPollInterval);
      if (!sync.is_pending()) {
        sync = sync_records_();
      }
      co_await wait_for_any(sync, timer);
      const bool is_synced = sync.is_ready() && sync.get_value().is_ok();
      const PendingWork work = poll_seals(is_service_ended);
      const std::size_t step_count = work.seal_count + work.takeover_count;
      if (is_synced && step_count == 0) {
        co_return true;
      }
      co_await timer;
      const Duration elapsed = std::min(loop.get_time() - poll_time, kMaxCountedPollDuration);
      // Each step is a response of a manager, while `sync` may be waiting behind the others.
      const bool has_progress = step_count < min_step_count;
      min_step_count = std::min(min_step_count, step_count);
      stall_duration = has_progress ? Duration() : stall_duration + elapsed;
      manager_silence_ = has_progress || is_synced ? Duration() : manager_silence_ + elapsed;
      const bool has_sealed = min_seal_count && work.seal_count < *min_seal_count;
      min_seal_count = std::min(min_seal_count.value_or(work.seal_count), work.seal_count);
      duration_without_seal_ = has_sealed ? Duration() : duration_without_seal_ + elapsed;
    }
    co_return false;
  }

  ShardContext& context_;
  const VolumeControllers& controllers_;
  std::function<Future<Status>()> sync_records_;
  Duration manager_silence_{};
  Duration duration_without_seal_{};
  // By volume and fragment epoch.
  std::map<std::pair<VolumeId, std::uint64_t>, Future<Status>> copy_end_reports_;
};

}  // namespace

Future<> seal_fragments_before_stop(ShardContext& context, const VolumeControllers& controllers,
                                    std::function<Future<Status>()> sync_records) {
  PlannedStop stop(context, controllers, std::move(sync_records));
  co_await stop.seal_fragments();
}

}  // namespace twinblk
