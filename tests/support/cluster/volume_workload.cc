#include "support/cluster/volume_workload.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace twinblk {

VolumeWorkload::VolumeWorkload(SimulatedCluster& cluster, std::string name, WorkloadOptions options)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      name_(std::move(name)),
      options_(std::move(options)),
      history_(simulator_.get_random().generate(),
               [&simulator = simulator_] { return simulator.get_elapsed_time(); }) {
  history_.require_single_writer();
}

Future<Status> VolumeWorkload::create_volume(Duration timeout) {
  admin::v1::CreateVolumeRequest request;
  request.set_name(name_);
  request.set_size_bytes(options_.size_bytes);
  request.set_paid_iops(1000);
  request.set_image(options_.image_name);
  auto call = cluster_.call_manager_with_retries(&Manager::create_volume, request, timeout);
  co_return get_status(co_await call);
}

Future<Status> VolumeWorkload::request_attachment(const std::string& host, Duration timeout) {
  if (host.empty()) {
    admin::v1::DetachVolumeRequest request;
    request.set_name(name_);
    auto call = cluster_.call_manager_with_retries(&Manager::detach_volume, request, timeout);
    co_return get_status(co_await call);
  }
  admin::v1::AttachVolumeRequest request;
  request.set_name(name_);
  request.set_host(host);
  request.set_force(true);
  auto call = cluster_.call_manager_with_retries(&Manager::attach_volume, request, timeout);
  const Result<admin::v1::AttachVolumeResponse> response = co_await call;
  CO_RETURN_IF_ERROR(response);
  record_export(host, response->nbd_uri());
  co_return Status{};
}

// The simulated paths have no character that a URI encodes.
void VolumeWorkload::record_export(const std::string& host, const std::string& nbd_uri) {
  export_hosts_[nbd_uri.substr(nbd_uri.find('=') + 1)] = host;
}

void VolumeWorkload::end_other_exports(const std::string& host) {
  std::erase_if(export_hosts_, [&](const auto& entry) {
    if (entry.second != host) {
      ended_export_paths_.push_back(entry.first);
    }
    return entry.second != host;
  });
  export_ended_.notify_all();
}

std::vector<SessionId> VolumeWorkload::list_other_sessions(const std::string& host) const {
  std::vector<SessionId> session_ids;
  for (const SimulatedGuest* guest : guests_) {
    if (guest->get_host() != host) {
      session_ids.push_back(guest->get_session_id());
    }
  }
  return session_ids;
}

bool VolumeWorkload::is_late_commit_possible() const {
  return simulator_.get_elapsed_time() < late_commit_deadline_;
}

void VolumeWorkload::expect_late_commit() {
  const SimulatedMetadataOptions& metadata = cluster_.get_metadata_server().get_options();
  late_commit_deadline_ =
      simulator_.get_elapsed_time() + metadata.request_timeout + metadata.max_commit_delay;
}

void VolumeWorkload::set_writing(const std::string& host, bool is_writing) {
  spdlog::info("guest: {} on {} is_writing={}", name_, host, is_writing);
  if (is_writing) {
    read_only_hosts_.erase(host);
  } else {
    read_only_hosts_.insert(host);
  }
}

void VolumeWorkload::start_ring(const std::string& host) {
  for (SimulatedGuest* guest : guests_) {
    if (guest->get_host() == host) {
      guest->start_ring();
    }
  }
}

Future<Status> VolumeWorkload::change_attachment(std::string host, Duration timeout) {
  CHECK(!is_changing_attachment_);
  spdlog::info("operator: changing the attachment of {} to host='{}'", name_, host);
  const std::vector<SessionId> superseded_sessions = list_other_sessions(host);
  const bool is_outcome_unknown = is_late_commit_possible();
  is_changing_attachment_ = true;
  attached_host_.clear();
  const Status status = co_await request_attachment(host, timeout);
  is_changing_attachment_ = false;
  spdlog::info("operator: attachment of {} to host='{}': {}", name_, host, status);
  if (!status.is_ok()) {
    expect_late_commit();
    co_return status;
  }
  for (const SessionId session_id : superseded_sessions) {
    history_.fence_session(session_id);
  }
  end_other_exports(host);
  if (!is_outcome_unknown) {
    attached_host_ = host;
  }
  co_return Status{};
}

Future<Status> VolumeWorkload::delete_volume(Duration timeout) {
  const Status status = co_await change_attachment("", timeout);
  if (status.get_code() != ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(status);
  }
  spdlog::info("operator: deleting {}", name_);
  admin::v1::DeleteVolumeRequest request;
  request.set_name(name_);
  auto call = cluster_.call_manager_with_retries(&Manager::delete_volume, request, timeout);
  co_return get_status(co_await call);
}

Future<Status> VolumeWorkload::destage_volume(Duration timeout) {
  spdlog::info("operator: destaging {}", name_);
  admin::v1::DestageVolumeRequest request;
  request.set_name(name_);
  auto call = cluster_.call_manager_with_retries(&Manager::destage_volume, request, timeout);
  co_return get_status(co_await call);
}

Future<Result<admin::v1::Volume>> VolumeWorkload::show_volume(Duration timeout) {
  admin::v1::ShowVolumeRequest request;
  request.set_name(name_);
  return cluster_.call_manager_with_retries(&Manager::show_volume, request, timeout);
}

SimulatedGuest* VolumeWorkload::find_newest_guest(const std::string& host) const {
  const auto guest =
      std::ranges::find(guests_.rbegin(), guests_.rend(), host, &SimulatedGuest::get_host);
  return guest == guests_.rend() ? nullptr : *guest;
}

SimulatedGuest* VolumeWorkload::find_attached_guest() const {
  SimulatedGuest* guest = find_newest_guest(attached_host_);
  return guest == nullptr || history_.is_fenced(guest->get_session_id()) ? nullptr : guest;
}

std::size_t VolumeWorkload::count_pending_requests() const {
  std::size_t request_count = 0;
  for (const SimulatedGuest* guest : guests_) {
    request_count += guest->get_pending_request_count();
  }
  return request_count;
}

void VolumeWorkload::record_success(RequestStatistics& statistics, Duration start_time) {
  ++statistics.success_count;
  statistics.max_latency =
      std::max(statistics.max_latency, simulator_.get_elapsed_time() - start_time);
}

void VolumeWorkload::record_error(const SimulatedGuest& guest, const Status& status) {
  spdlog::debug("guest: a request to {} failed: {}", name_, status);
  ++statistics_.error_count;
  statistics_.last_error = status;
  const ErrorCode code = status.get_code();
  if (code == ErrorCode::kFenced && &guest == find_newest_guest(guest.get_host())) {
    fenced_hosts_.insert(guest.get_host());
  }
  const bool is_data_error = code == ErrorCode::kRefused || code == ErrorCode::kCorruption;
  const bool is_permitted = is_data_error
                                ? cluster_.is_error_permitted(status)
                                : code == ErrorCode::kFenced && &guest != find_attached_guest();
  if (!is_permitted) {
    cluster_.record_violation(make_error(code, "a request to {} on {} failed with code={}: {}",
                                         name_, guest.get_host(), to_integer(code), status));
  }
}

}  // namespace twinblk
