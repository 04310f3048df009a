#include "host/planned_stop.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/probe.h"
#include "metadata/lease_transitions.h"

namespace twinblk {
namespace {

using std::chrono::seconds;

// Without progress. It covers the takeover from an owner that crashed at the start of the stop.
constexpr Duration kSealTimeout = seconds(5);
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
  bool is_this_process(const proto::Copy& copy) const {
    return copy.host() == context_.identity.host() &&
           copy.incarnation() == context_.identity.incarnation();
  }

  static const proto::Fragment* find_live_fragment(VolumeController& controller) {
    const VolumeMetadata& metadata = controller.get_metadata();
    return metadata.is_deleted() ? nullptr : find_open_fragment(metadata.get_record());
  }

  bool is_mirror_of_open_fragment(VolumeController& controller) const {
    const proto::Fragment* open = find_live_fragment(controller);
    return open != nullptr && !is_this_process(open->owner()) &&
           std::ranges::any_of(open->copies(),
                               std::bind_front(&PlannedStop::is_this_process, this));
  }

  bool is_owner_of_open_log(VolumeController& controller) const {
    const proto::Fragment* open = find_live_fragment(controller);
    const LeaseSession* session = controller.get_session();
    return (open != nullptr && is_this_process(open->owner())) ||
           (session != nullptr && session->can_open_fragment());
  }

  // Returns the number of pending takeovers and seals.
  std::size_t poll_seals(bool is_service_ended) const {
    std::size_t step_count = 0;
    for (const auto& [volume_id, controller] : controllers_) {
      LeaseSession* session = controller->get_session();
      if (session != nullptr && is_service_ended) {
        session->close_log();
      }
      if (is_service_ended ? is_owner_of_open_log(*controller)
                           : is_mirror_of_open_fragment(*controller)) {
        step_count += session != nullptr ? 1 : 2;
      }
    }
    return step_count;
  }

  // Returns false after a timeout.
  Future<bool> wait_for_seals(bool is_service_ended) {
    EventLoop& loop = context_.loop;
    std::size_t min_step_count = std::numeric_limits<std::size_t>::max();
    Duration stall_duration{};
    Future<Status> sync;
    while (stall_duration < kSealTimeout && manager_silence_ < kManagerSilenceTimeout) {
      const TimePoint poll_time = loop.get_time();
      Future<> timer = loop.sleep_for(kPollInterval);
      if (!sync.is_pending()) {
        sync = sync_records_();
      }
      co_await wait_for_any(sync, timer);
      const bool is_synced = sync.is_ready() && sync.get_value().is_ok();
      const std::size_t step_count = poll_seals(is_service_ended);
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
    }
    co_return false;
  }

  ShardContext& context_;
  const VolumeControllers& controllers_;
  std::function<Future<Status>()> sync_records_;
  Duration manager_silence_{};
};

}  // namespace

Future<> seal_fragments_before_stop(ShardContext& context, const VolumeControllers& controllers,
                                    std::function<Future<Status>()> sync_records) {
  PlannedStop stop(context, controllers, std::move(sync_records));
  co_await stop.seal_fragments();
}

}  // namespace twinblk
