#include "app/cli/benchmark_volumes.h"

#include <algorithm>
#include <random>

#include "app/cli/admin_session.h"

namespace twinblk {

using namespace admin::v1;

Result<std::vector<std::string>> BenchmarkVolumes::list_running_hosts() {
  const auto status = client_.call<ClusterStatus>(GetStatusRequest{}, timeout_);
  RETURN_IF_ERROR(status);
  std::vector<std::string> hosts;
  for (const Node& node : status->nodes()) {
    if (node.role() == "host" && node.state() == "up") {
      hosts.push_back(node.name());
    }
  }
  if (hosts.size() < 2) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "fewer than two hosts are up; see `twinblk status`");
  }
  return hosts;
}

Status BenchmarkVolumes::create_volume(BenchmarkVolume& volume, const std::string& host) {
  groups_[volume.name] = volume.group;
  CreateVolumeRequest create;
  create.set_name(volume.name);
  create.set_size_bytes(volume.size_bytes);
  create.set_paid_iops(volume.paid_iops);
  RETURN_IF_ERROR(client_.call<Volume>(create, timeout_));
  AttachVolumeRequest attach;
  attach.set_name(volume.name);
  attach.set_host(host);
  const auto response = client_.call<AttachVolumeResponse>(attach, timeout_);
  RETURN_IF_ERROR(response);
  volume.nbd_uri = response->nbd_uri();
  volume.vhost_user_socket = response->vhost_user_socket();
  return {};
}

Status BenchmarkVolumes::create_volumes(BenchmarkOptions& options, std::string measured_host) {
  Result<std::vector<std::string>> hosts = list_running_hosts();
  RETURN_IF_ERROR(hosts);
  measured_host_ = measured_host.empty() ? hosts->front() : std::move(measured_host);
  std::erase(*hosts, measured_host_);
  const std::string suffix = fmt::format("-{:06x}", std::random_device()() >> 8);
  std::size_t other_index = 0;
  for (BenchmarkVolume& volume : options.volumes) {
    if (options.is_interrupted->load()) {
      return make_error(ErrorCode::kUnavailable, "interrupted");
    }
    options.report_progress("attaching " + volume.name);
    volume.name += suffix;
    RETURN_IF_ERROR(create_volume(volume, volume.group == VolumeGroup::kMeasured
                                              ? measured_host_
                                              : (*hosts)[other_index++ % hosts->size()]));
  }
  return {};
}

Status BenchmarkVolumes::delete_volumes() {
  for (const auto& [name, group] : groups_) {
    DetachVolumeRequest detach;
    detach.set_name(name);
    Status status = client_.call<Volume>(detach, timeout_).get_status();
    if (status.is_ok()) {
      DeleteVolumeRequest deletion;
      deletion.set_name(name);
      status = client_.call<DeleteVolumeResponse>(deletion, timeout_).get_status();
    }
    if (!status.is_ok() && status.get_code() != ErrorCode::kNotFound) {
      return make_error(ErrorCode::kUnavailable,
                        "cannot delete {}: {}; detach and delete the benchmark's volumes later",
                        name, status);
    }
  }
  return {};
}

void BenchmarkVolumes::sample_counters() {
  Result<std::vector<Volume>> volumes = list_volumes(client_, timeout_);
  if (!volumes.is_ok()) {
    return;
  }
  std::erase_if(*volumes, [&](const Volume& volume) {
    return !groups_.contains(volume.name()) || !volume.has_statistics();
  });
  if (volumes->size() == groups_.size()) {
    samples_.push_back(*std::move(volumes));
  }
}

Json BenchmarkVolumes::summarize_counters() const {
  if (samples_.size() != 2) {
    return nullptr;
  }
  std::uint64_t hit_bytes = 0;
  std::uint64_t miss_bytes = 0;
  std::uint64_t write_bytes = 0;
  std::uint64_t destaged_bytes = 0;
  std::uint64_t dirty_bytes = 0;
  std::uint64_t budget_bytes = 0;
  std::uint64_t mirrored_bytes = 0;
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    const Volume& first = samples_[0][index];
    const Volume& last = samples_[1][index];
    if (last.write_bytes() < first.write_bytes()) {
      return nullptr;  // The host has restarted.
    }
    if (groups_.at(last.name()) == VolumeGroup::kMeasured) {
      hit_bytes += last.read_hit_bytes() - first.read_hit_bytes();
      miss_bytes += last.read_miss_bytes() - first.read_miss_bytes();
      write_bytes += last.write_bytes() - first.write_bytes();
      destaged_bytes += last.destaged_bytes() - first.destaged_bytes();
      dirty_bytes += last.dirty_bytes();
      budget_bytes += last.dirty_budget_bytes();
    } else if (last.mirror_host() == measured_host_) {
      mirrored_bytes += last.write_bytes() - first.write_bytes();
    }
  }
  const auto divide = [](std::uint64_t dividend, std::uint64_t divisor) {
    return divisor != 0 ? Json(static_cast<double>(dividend) / static_cast<double>(divisor))
                        : Json();
  };
  return {{"host", measured_host_},
          {"read_miss_percent", divide(100 * miss_bytes, hit_bytes + miss_bytes)},
          {"write_bytes", write_bytes},
          {"incoming_mirror_bytes", mirrored_bytes},
          {"destaged_bytes", destaged_bytes},
          {"final_dirty_bytes", dirty_bytes},
          {"dirty_budget_bytes", budget_bytes},
          {"log_wrap_count", divide(write_bytes, budget_bytes)}};
}

}  // namespace twinblk
