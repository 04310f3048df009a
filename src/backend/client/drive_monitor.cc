#include "backend/client/drive_monitor.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPingInterval = 1s;
constexpr Duration kPingTimeout = 2s;

// A link that drops large frames fails no request, because the server still answers pings.
void report_blocked_connection(GroupDirectory& groups, const Endpoint& endpoint) {
  for (const DriveId drive_id : groups.list_drives()) {
    if (groups.find_drive(drive_id)->address() == endpoint.address) {
      groups.report_failed_request(drive_id);
      return;
    }
  }
}

}  // namespace

DriveHistory& DriveMonitor::get_history(DriveId drive_id) {
  const auto [entry, is_new] = histories_.try_emplace(drive_id);
  if (is_new) {
    entry->second.congestion_index = static_cast<std::uint32_t>(histories_.size() - 1);
  }
  return entry->second;
}

bool DriveMonitor::has_failed(DriveId drive_id) {
  DriveHistory& history = get_history(drive_id);
  if (history.has_failed && !history.recovery.is_pending()) {
    history.recovery = recover_drive(drive_id);
  }
  return history.has_failed;
}

bool DriveMonitor::is_suspect(DriveId drive_id) {
  const proto::Drive* drive = groups_.find_drive(drive_id);
  return has_failed(drive_id) || drive == nullptr || drive->is_suspended();
}

void DriveMonitor::record_failure(DriveId drive_id) {
  get_history(drive_id).has_failed = true;
  groups_.request_refresh();
  groups_.report_failed_request(drive_id);
}

void DriveMonitor::record_success(DriveId drive_id) {
  DriveHistory& history = get_history(drive_id);
  history.has_failed = false;
  history.failure_backoff.reset_delay();
}

// One attempt, so that nothing pings a drive that no request needs. The backoff grows only while
// the server answers and the drive keeps failing, so a restarted server is used again at once.
Future<> DriveMonitor::recover_drive(DriveId drive_id) {
  DriveHistory& history = get_history(drive_id);
  co_await loop_.sleep_for(history.failure_backoff.get_delay());
  if (groups_.find_drive(drive_id) == nullptr) {
    co_return;
  }
  Future<bool> ping = ping_server(groups_.get_endpoint(drive_id));
  const bool has_answered = co_await ping;
  if (has_answered && history.has_failed) {
    history.has_failed = false;
    history.failure_backoff.take_delay();
  } else {
    history.failure_backoff.reset_delay();
  }
}

Future<bool> DriveMonitor::ping_server(const Endpoint& endpoint) {
  auto call = rpc_client_.call<proto::EmptyResponse>(
      endpoint, proto::PingRequest(), {.timeout = kPingTimeout, .waits_while_peer_answers = true});
  const Result<Message<proto::EmptyResponse>> response = co_await call;
  co_return response.is_ok();
}

Future<> DriveMonitor::notify_if_silent(Endpoint endpoint, ServerProbe& probe) {
  const bool has_answered = co_await ping_server(endpoint);
  if (!has_answered) {
    probe.silence.notify_all();
  }
}

Future<> DriveMonitor::wait_for_silence(Endpoint endpoint, Channel channel) {
  co_await loop_.sleep_for(kPingInterval);
  ServerProbe& probe = probes_[endpoint];
  Future<> silence = probe.silence.wait();
  while (!silence.is_ready()) {
    if (loop_.get_time() >= probe.next_time && !probe.control_ping.is_pending()) {
      probe.next_time = loop_.get_time() + kPingInterval;
      probe.control_ping = notify_if_silent(endpoint, probe);
      if (probe.channel_pings[channel].is_pending()) {
        report_blocked_connection(groups_, endpoint);
      }
    }
    // Only new data makes a restarted machine reset a connection on which the client just waits.
    if (auto& ping = probe.channel_pings[channel]; !ping.is_pending()) {
      ping = rpc_client_.call<proto::EmptyResponse>(
          endpoint, proto::PingRequest(), {.timeout = Duration::max(), .channel = channel});
    }
    Future<> timer = loop_.sleep_for(kPingInterval);
    co_await wait_for_any(silence, timer);
  }
}

}  // namespace twinblk::stripe
