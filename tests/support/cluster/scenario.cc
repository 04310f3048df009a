#include "support/cluster/scenario.h"

#include <absl/strings/match.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <set>
#include <tuple>

#include "backend/node/store/metadata_log.h"
#include "base/probe.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

class SimulationLogSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulationLogSink(const Simulator& simulator) : simulator_(simulator) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const SimulatedProcess* process = simulator_.get_current_process();
    fmt::print("{:11.6f} {:<9} {} {}\n",
               std::chrono::duration<double>(simulator_.get_elapsed_time()).count(),
               process == nullptr ? "-" : process->get_name(),
               spdlog::level::to_short_c_str(message.level), message.payload);
    // A failed CHECK must not lose the preceding lines.
    flush_();
  }
  void flush_() override { std::fflush(stdout); }

  const Simulator& simulator_;
};

// Odd seeds run with encryption.
ClusterOptions add_key_source(std::uint64_t seed, ClusterOptions options) {
  if (seed % 2 == 1) {
    options.key_source = std::make_shared<SimulatedKeySource>();
  }
  return options;
}

}  // namespace

SimulationLogScope::SimulationLogScope(const Simulator& simulator)
    : previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("simulation",
                                                 std::make_shared<SimulationLogSink>(simulator));
  logger->set_level(previous_logger_->level());
  spdlog::set_default_logger(std::move(logger));
}

SimulationLogScope::~SimulationLogScope() { spdlog::set_default_logger(previous_logger_); }

Scenario::Scenario(std::uint64_t seed, const ScenarioOptions& options)
    : simulator_(seed),
      log_scope_(simulator_),
      cluster_(simulator_, add_key_source(seed, options.cluster),
               [this](const std::string& host, const std::string& volume_name, EventLoop& loop,
                      BlockVolume& volume) -> std::unique_ptr<Export> {
                 const auto workload =
                     std::ranges::find(volumes_, volume_name, &VolumeWorkload::get_name);
                 if (workload == volumes_.end()) {
                   return std::make_unique<Export>();
                 }
                 return std::make_unique<SimulatedGuest>(**workload, host, loop, volume);
               }) {
  for (const WorkloadOptions& workload : options.volumes) {
    volumes_.push_back(std::make_unique<VolumeWorkload>(
        cluster_, fmt::format("volume{}", volumes_.size()), workload));
  }
}

Status Scenario::run_until(std::string_view step_name, absl::FunctionRef<bool()> predicate) {
  spdlog::info("step: {}", step_name);
  const bool is_finished = simulator_.run_until(
      [&] { return predicate() || !cluster_.get_violation().is_ok(); }, 2 * kProgressTimeout);
  RETURN_IF_ERROR(cluster_.get_violation());
  if (!is_finished) {
    return make_error(ErrorCode::kTimeout, "{}: no progress within timeout_s={}", step_name,
                      2 * kProgressTimeout / 1s);
  }
  return {};
}

Status Scenario::run_step(std::string_view step_name, Future<Status> operation) {
  RETURN_IF_ERROR(run_until(step_name, [&operation] { return operation.is_ready(); }));
  const Status& status = operation.get_value();
  return status.is_ok() ? status : make_error(status.get_code(), "{}: {}", step_name, status);
}

Status Scenario::start_volumes() {
  const std::vector<SimulatedNode*> hosts = cluster_.list_nodes(NodeType::kHost);
  RETURN_IF_ERROR(run_step("initial health", cluster_.wait_for_health("ok", kProgressTimeout)));
  for (std::size_t index = 0; index < volumes_.size(); ++index) {
    VolumeWorkload& volume = *volumes_[index];
    RETURN_IF_ERROR(run_step("create", volume.create_volume(kProgressTimeout)));
    RETURN_IF_ERROR(
        run_step("initial attach",
                 volume.change_attachment(hosts[index % hosts.size()]->name, kProgressTimeout)));
  }
  return {};
}

Status Scenario::wait_for_requests(VolumeWorkload& volume) {
  const WorkloadStatistics initial = volume.get_statistics();
  const WorkloadStatistics& current = volume.get_statistics();
  volume.set_enabled(true);
  volume.start_burst();
  const Status status = run_until(fmt::format("I/O of {}", volume.get_name()), [&] {
    return current.reads.success_count > initial.reads.success_count &&
           current.writes.success_count > initial.writes.success_count;
  });
  if (!status.is_ok()) {
    return make_error(status.get_code(), "{} (attached_host={} has_export={} last_error={})",
                      status, volume.get_attached_host(), volume.find_attached_guest() != nullptr,
                      current.last_error);
  }
  volume.set_enabled(false);
  return run_until(fmt::format("pending requests of {}", volume.get_name()),
                   [&volume] { return volume.count_pending_requests() == 0; });
}

Status Scenario::attach_elsewhere(VolumeWorkload& volume) {
  RandomSource& random = simulator_.get_random();
  std::vector<SimulatedNode*> hosts = cluster_.list_nodes(NodeType::kHost);
  std::erase_if(hosts, [&volume](const SimulatedNode* host) {
    return host->name == volume.get_attached_host();
  });
  if (random.generate_bool(0.5)) {
    RETURN_IF_ERROR(run_step("final detach", volume.change_attachment("", kProgressTimeout)));
  }
  const std::string& host = random.choose_element(hosts)->name;
  // The outcome stays unknown while an abandoned change may still commit.
  while (true) {
    RETURN_IF_ERROR(run_step("final attach", volume.change_attachment(host, kProgressTimeout)));
    if (!volume.get_attached_host().empty()) {
      return {};
    }
    simulator_.run_for(1s);
  }
}

Status Scenario::read_whole_volume(VolumeWorkload& volume) {
  SimulatedGuest* guest = volume.find_attached_guest();
  if (guest == nullptr) {
    return make_error(ErrorCode::kNotFound, "attached_host={} has no current export of {}",
                      volume.get_attached_host(), volume.get_name());
  }
  return run_step(fmt::format("read-back of {}", volume.get_name()), guest->read_whole_volume());
}

// Only corruption of all of a device's superblocks, or a failed read at its start, needs an
// operator.
void Scenario::replace_unusable_devices() {
  for (SimulatedNode* node : cluster_.list_nodes(NodeType::kHost)) {
    if (!node->has_corrupt_device) {
      continue;
    }
    simulator_.run_for(3s);
    const Result<admin::v1::ClusterStatus> status =
        simulator_.run_until_ready(cluster_.get_status());
    const auto is_missing_checkpoint = [node](const std::string& problem) {
      return absl::StrContains(problem, node->name) &&
             (absl::StrContains(problem, "no valid write log checkpoint") ||
              absl::StrContains(problem, "failed cache device: injected read error"));
    };
    if (status.is_ok() && std::ranges::any_of(status->problems(), is_missing_checkpoint)) {
      cluster_.wipe_node(*node);
      cluster_.start_node(*node);
    }
  }
}

// A drive must survive one damaged metadata page. The operator replaces one that has more, if
// `status` reports a failure of its node.
void Scenario::replace_failed_drives() {
  for (SimulatedNode* node : cluster_.list_nodes(NodeType::kStorage)) {
    std::vector<SimulatedDevice*> devices;
    for (const auto& [device, blocks] : node->damaged_blocks) {
      const std::uint64_t metadata_page_count =
          stripe::kSuperblockCount + stripe::count_frame_pages(0) +
          2 * stripe::compute_log_half_page_count(device->get_size_bytes() / kBlockSize);
      if (std::distance(blocks.begin(), blocks.lower_bound(metadata_page_count)) > 1) {
        devices.push_back(device);
      }
    }
    if (devices.empty()) {
      continue;
    }
    simulator_.run_for(3s);
    const Result<admin::v1::ClusterStatus> status =
        simulator_.run_until_ready(cluster_.get_status());
    const auto is_failure = [node](const std::string& problem) {
      return absl::StrContains(problem, node->name + " runs but has no registered shard") ||
             (absl::StrContains(problem, "storage node " + node->name + " ") &&
              absl::StrContains(problem, "cannot be loaded"));
    };
    if (status.is_ok() && std::ranges::any_of(status->problems(), is_failure)) {
      COUNT_PROBE("fault.failed_drive_replaced");
      cluster_.crash_node(*node, CrashMode::kPowerLoss);
      std::ranges::for_each(devices, &SimulatedDevice::wipe_contents);
      cluster_.start_node(*node);
    }
  }
}

Status Scenario::verify_recovery() {
  // I1: a write needs cache devices in two racks.
  std::set<std::string> intact_racks;
  for (const SimulatedNode* node : cluster_.list_nodes(NodeType::kHost)) {
    if (!node->has_corrupt_device) {
      intact_racks.insert(node->rack);
    }
  }
  if (intact_racks.size() < 2) {
    replace_unusable_devices();
  }
  for (const std::unique_ptr<VolumeWorkload>& volume : volumes_) {
    if (volume->get_attached_host().empty()) {
      // Attach fails at once for a host that is still starting, or while a refusal lasts.
      simulator_.run_for(3s);
      RETURN_IF_ERROR(attach_elsewhere(*volume));
    }
    RETURN_IF_ERROR(wait_for_requests(*volume));
  }
  // With two intact racks, guests must not need the replacement; only health does.
  replace_unusable_devices();
  replace_failed_drives();
  RETURN_IF_ERROR(
      run_step("health after faults", cluster_.wait_for_health("ok", kProgressTimeout)));
  for (const std::unique_ptr<VolumeWorkload>& volume : volumes_) {
    RETURN_IF_ERROR(read_whole_volume(*volume));
    RETURN_IF_ERROR(run_step("final destage", volume->destage_volume(kProgressTimeout)));
    RETURN_IF_ERROR(attach_elsewhere(*volume));
    RETURN_IF_ERROR(read_whole_volume(*volume));
  }
  return run_step("final health", cluster_.wait_for_health("ok", kProgressTimeout));
}

Future<Status> Scenario::wait_for_clean_check(VolumeWorkload& volume) {
  EventLoop& loop = cluster_.get_operator_loop();
  const TimePoint deadline = loop.get_time() + kProgressTimeout;
  admin::v1::CheckVolumeRequest request;
  request.set_name(volume.get_name());
  while (true) {
    auto call =
        cluster_.call_manager_with_retries(&Manager::check_volume, request, kProgressTimeout);
    const Result<admin::v1::VolumeCheck> check = co_await call;
    CO_RETURN_IF_ERROR(check);
    if (check->is_consistent() && check->is_fully_redundant() &&
        check->deletable_bytes() + check->pending_bytes() == 0) {
      co_return Status();
    }
    // Only redundancy and deletions may take time.
    if (!check->is_consistent() || loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::kCorruption, "{}", check->ShortDebugString());
    }
    co_await loop.sleep_for(1s);
  }
}

Status Scenario::check_volumes() {
  for (const std::unique_ptr<VolumeWorkload>& volume : volumes_) {
    RETURN_IF_ERROR(
        run_step("detach before the check", volume->change_attachment("", kProgressTimeout)));
    RETURN_IF_ERROR(run_step("volume check", wait_for_clean_check(*volume)));
  }
  return {};
}

Future<Status> Scenario::delete_all_volumes() {
  const admin::v1::ListVolumesRequest volumes_request;
  const auto volumes = co_await cluster_.call_manager_with_retries(
      &Manager::list_volumes, volumes_request, kProgressTimeout);
  CO_RETURN_IF_ERROR(volumes);
  for (const admin::v1::Volume& volume : volumes->volumes()) {
    VolumeWorkload unlisted(cluster_, volume.name(), {});
    const auto listed = std::ranges::find(volumes_, volume.name(), &VolumeWorkload::get_name);
    VolumeWorkload& workload = listed != volumes_.end() ? **listed : unlisted;
    const Status status = co_await workload.delete_volume(kProgressTimeout);
    CO_RETURN_IF_ERROR(status);
  }
  const admin::v1::ListImagesRequest images_request;
  const auto images = co_await cluster_.call_manager_with_retries(&Manager::list_images,
                                                                  images_request, kProgressTimeout);
  CO_RETURN_IF_ERROR(images);
  for (const admin::v1::Image& image : images->images()) {
    admin::v1::DeleteImageRequest request;
    request.set_name(image.name());
    const auto deletion = co_await cluster_.call_manager_with_retries(&Manager::delete_image,
                                                                      request, kProgressTimeout);
    CO_RETURN_IF_ERROR(deletion);
  }
  co_return Status();
}

Status Scenario::verify_deletion() {
  RETURN_IF_ERROR(run_step("deletion of all volumes", delete_all_volumes()));
  const Duration deadline = simulator_.get_elapsed_time() + kProgressTimeout;
  while (const std::uint64_t stored_bytes = cluster_.count_stored_bytes()) {
    if (simulator_.get_elapsed_time() >= deadline) {
      return make_error(ErrorCode::kInternal, "stored_bytes={} remain without any volume",
                        stored_bytes);
    }
    simulator_.run_for(250ms);
  }
  return {};
}

void Scenario::read_surviving_data() {
  constexpr Duration kAttemptTimeout = 3s;
  const std::vector<SimulatedNode*> hosts = cluster_.list_nodes(NodeType::kHost);
  simulator_.run_for(kAttemptTimeout);
  for (const std::unique_ptr<VolumeWorkload>& volume : volumes_) {
    const std::string& host = simulator_.get_random().choose_element(hosts)->name;
    std::ignore = simulator_.run_until_ready(volume->change_attachment(host, kAttemptTimeout));
    if (SimulatedGuest* guest = volume->find_attached_guest()) {
      std::ignore = simulator_.run_until_ready(limit_duration(
          cluster_.get_operator_loop(), kAttemptTimeout, guest->read_whole_volume()));
    }
  }
}

Status Scenario::check_histories() {
  RETURN_IF_ERROR(cluster_.get_violation());
  for (const std::unique_ptr<VolumeWorkload>& volume : volumes_) {
    if (const Status status = volume->get_history().check_history(); !status.is_ok()) {
      return make_error(status.get_code(), "history of {}: {}", volume->get_name(), status);
    }
  }
  return {};
}

}  // namespace twinblk
