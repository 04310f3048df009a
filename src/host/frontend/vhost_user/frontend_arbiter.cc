#include "host/frontend/vhost_user/frontend_arbiter.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>

namespace twinblk::vhost_user {
namespace {

constexpr Duration kProcessPollInterval = std::chrono::milliseconds(100);
// Ten times the reconnect interval that `volume attach` prints.
constexpr Duration kReconnectTimeout = std::chrono::seconds(10);

}  // namespace

FrontendArbiter::FrontendArbiter(EventLoop& loop, const std::filesystem::path& socket_path,
                                 std::string export_label)
    : loop_(loop),
      record_path_(socket_path.native() + std::string(kFrontendRecordSuffix)),
      export_label_(std::move(export_label)),
      start_time_(loop.get_time()),
      absent_(load_frontend_record(record_path_)) {
  expiry_ = expire_absent_frontend();
}

void FrontendArbiter::add_frontend(Frontend& frontend) {
  frontend.connection_time = loop_.get_time();
  frontends_.push_back(frontend);
}

void FrontendArbiter::resume_stopped_frontend(const Frontend& frontend) {
  if (absent_ && frontend.state->has_started_ring && frontend.started_ring_count == 0 &&
      is_absent_frontend(frontend)) {
    absent_.reset();
    last_served_ = &frontend;
    store_record();
    released_.notify_all();
  }
}

void FrontendArbiter::remove_frontend(Frontend& frontend) {
  frontend.is_removed = true;
  if (last_served_ == &frontend) {
    last_served_ = nullptr;
    remove_record();
  }
}

void FrontendArbiter::remove_record() { unlink(record_path_.c_str()); }

void FrontendArbiter::store_record() {
  FrontendRecord record = last_served_->record;
  record.export_label = export_label_;
  record.has_started_rings = served_ring_count_ > 0;
  // A running device negotiates again, and the record does not follow its memory table.
  if (record.has_started_rings) {
    record.regions.clear();
  }
  store_status_ = store_frontend_record(record_path_, record);
  if (!store_status_.is_ok()) {
    remove_record();
  }
}

bool FrontendArbiter::is_absent_frontend(const Frontend& frontend) const {
  const bool is_reset = frontend.state->has_new_inflight_region && !frontend.state->is_waiting &&
                        absent_->has_same_process(frontend.record);
  return absent_->has_same_device(frontend.record) || is_reset;
}

bool FrontendArbiter::acquire_ring(const Frontend& frontend) {
  if (frontend.is_removed) {
    return false;
  }
  if (served_ring_count_ > 0 && last_served_ != &frontend) {
    frontend.state->is_waiting = true;
    return false;
  }
  if (absent_ && absent_->has_started_rings && !is_absent_frontend(frontend)) {
    return false;
  }
  absent_.reset();
  frontend.state->is_waiting = false;
  last_served_ = &frontend;
  if (++served_ring_count_ == 1) {
    store_record();
  }
  return true;
}

void FrontendArbiter::release_ring() {
  if (--served_ring_count_ == 0) {
    released_.notify_all();
  }
}

void FrontendArbiter::record_stopped_frontend() {
  if (served_ring_count_ == 0 && last_served_ != nullptr) {
    store_record();
  }
}

void FrontendArbiter::record_guest_size(Frontend& frontend, std::uint64_t size_bytes) {
  if (std::exchange(frontend.record.guest_size_bytes, size_bytes) != size_bytes &&
      last_served_ == &frontend) {
    store_record();
  }
}

Future<> FrontendArbiter::expire_absent_frontend() {
  while (absent_) {
    const FrontendRecord absent = *absent_;
    const TimePoint timeout_start = loop_.get_time() - kReconnectTimeout;
    // It has reconnected without its rings, so its guest was paused or reset meanwhile.
    const bool has_stopped_rings = std::ranges::any_of(frontends_, [&](const Frontend& frontend) {
      return absent.has_same_process(frontend.record) && frontend.state->has_sent_message &&
             frontend.connection_time < timeout_start;
    });
    // There is no record once the process has exited, or a holder has seen its connection close.
    if (has_stopped_rings || !load_frontend_record(record_path_) ||
        (absent.pid == 0 && start_time_ < timeout_start)) {
      absent_.reset();
      remove_record();
      released_.notify_all();
    }
    co_await loop_.sleep_for(kProcessPollInterval);
  }
}

std::string FrontendArbiter::describe_problem() const {
  const TimePoint timeout_start = loop_.get_time() - kReconnectTimeout;
  bool has_reconnected = false;
  // QEMU before 9.1 negotiates for a stopped device only when it starts.
  bool is_expected = absent_ && absent_->has_started_rings;
  const Frontend* waiting = nullptr;
  for (const Frontend& frontend : frontends_) {
    if (!frontend.blocking_error.is_ok()) {
      return fmt::format(
          "the QEMU with pid={} is blocked, because it may be a migration's destination and its "
          "connection failed before its memory was confirmed: {}; kill that QEMU, and for a "
          "migration run `volume migrate --abort` and resume the VM on the source",
          frontend.record.pid, frontend.blocking_error);
    }
    if (frontend.refused_ring_count > 0) {
      return fmt::format(
          "the vhost-user guest with pid={} is refused, because it migrated while its disk was "
          "disconnected and its memory may be stale; kill that QEMU, run `volume migrate --abort` "
          "and resume the VM on the source",
          frontend.record.pid);
    }
    if (frontend.halted_ring_count > 0) {
      return fmt::format("the vhost-user guest with pid={} has a halted queue; reset its device",
                         frontend.record.pid);
    }
    if (absent_ && absent_->has_same_process(frontend.record)) {
      is_expected = true;
      has_reconnected |= frontend.state->has_sent_message;
    }
    if (frontend.started_ring_count > 0 && &frontend != last_served_) {
      waiting = &frontend;
    }
  }
  if (absent_ && is_expected && !has_reconnected && start_time_ < timeout_start) {
    return fmt::format(
        "the vhost-user guest with pid={} has not returned since the host restarted; resume "
        "that VM if it is paused, and otherwise plug its disk in again or restart it",
        absent_->pid);
  }
  if (waiting != nullptr) {
    return fmt::format(
        "the vhost-user guest with pid={} waits, because another one uses the volume",
        waiting->record.pid);
  }
  if (last_served_ != nullptr && last_served_->state->has_skipped_negotiation) {
    return fmt::format(
        "the QEMU with pid={} no longer notices growth of the volume or a closed connection; "
        "migrate or restart that VM",
        last_served_->record.pid);
  }
  return store_status_.is_ok()
             ? ""
             : fmt::format("a restart of the host would forget the vhost-user guest: {}",
                           store_status_);
}

}  // namespace twinblk::vhost_user
