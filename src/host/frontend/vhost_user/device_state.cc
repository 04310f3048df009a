#include "host/frontend/vhost_user/device_state.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace twinblk::vhost_user {
namespace {

Future<> wait_for_modification(ExportState& shared, Future<Status> modification) {
  ++shared.closed_connections.modification_count;
  shared.group->add_closed_connection(shared.closed_connections);
  co_await wait_for_any(modification);
  if (--shared.closed_connections.modification_count == 0) {
    shared.closed_connections.unlink();
    shared.group->notify_progress();
  }
}

}  // namespace

void ExportState::log_error(std::string_view context, const Status& error) {
  if (std::has_single_bit(++error_count)) {
    spdlog::warn("volume={}: vhost-user error_count={}: {}: {}", volume_name, error_count, context,
                 error);
  }
}

void ExportState::abandon_modification(Future<Status> modification, SubmitterId submitter_id) {
  COUNT_PROBE("vhost_user.modification_abandoned");
  abandoned_modifications.add_task(wait_for_modification(*this, std::move(modification)));
  volume.cancel_waiting_modifications(submitter_id, kWholeVolume);
}

DeviceState::DeviceState(ExportState& export_state, const Socket& connection_socket)
    : shared(export_state), socket(connection_socket) {
  shared.group->add_connection(*this, socket.get_descriptor());
}

DeviceState::~DeviceState() {
  if (is_reported_as_stopped) {
    shared.volume.set_guest_possibly_stopped(false);
  }
  shared.group->notify_progress();
}

void DeviceState::report_guest_state() {
  is_reported_as_stopped = frontend.state->may_be_stopped;
  shared.volume.set_guest_possibly_stopped(is_reported_as_stopped);
}

bool DeviceState::poll_hangup() {
  if (!socket.has_poll_event(POLLRDHUP)) {
    return false;
  }
  fail_device({ErrorCode::kUnavailable, "the frontend closed the connection"});
  return true;
}

}  // namespace twinblk::vhost_user
