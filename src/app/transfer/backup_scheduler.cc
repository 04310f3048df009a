#include "app/transfer/backup_scheduler.h"

#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include <limits>

#include "app/transfer/cluster_snapshot.h"
#include "io/net/tcp_socket.h"
#include "metadata/transfer.h"
#include "metrics/http_server.h"
#include "metrics/metric_set.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr std::uint64_t kMaxRefreshIntervalSeconds = 60;
constexpr Duration kRefreshTimeout = std::chrono::seconds(60);

// Infinite without a backup. A time from a clock that was ahead must not hide a missing one.
double compute_age_seconds(const std::vector<std::time_t>& snapshot_times, std::time_t now) {
  double age_seconds = std::numeric_limits<double>::infinity();
  for (const std::time_t time : snapshot_times) {
    if (!is_future_time(time, now)) {
      age_seconds = std::min(age_seconds, std::max(0.0, std::difftime(now, time)));
    }
  }
  return age_seconds;
}

}  // namespace

Status BackupScheduler::load_config() {
  Result<std::string> config = repository_.store.read_object("config");
  RETURN_IF_ERROR(config);
  config_ = *std::move(config);
  return {};
}

// A volume may wait long for its first run, and its age must be right meanwhile.
Status BackupScheduler::load_snapshot_times() {
  const auto listings = list_backups(repository_, "");
  RETURN_IF_ERROR(listings);
  for (const auto& [state, manifest, id] : *listings) {
    if (state == "complete" &&
        options_.schedule.parse_backup_name(repository_, manifest.volume_id(), manifest.name())) {
      initial_snapshot_times_[manifest.volume_id()].push_back(
          backup::parse_snapshot_time(manifest.snapshot_time()));
    }
  }
  return {};
}

Result<std::map<std::string, std::uint64_t>> BackupScheduler::list_selected_volumes() const {
  const auto session =
      options_.open_session(backup::Deadline(std::min(options_.run_timeout, kRefreshTimeout)));
  RETURN_IF_ERROR(session);
  std::map<std::string, std::uint64_t> ids;
  for (const std::string& name : options_.volume_names) {
    ids[name] = 0;
  }
  api::ListVolumesRequest request = options_.selection;
  do {
    const auto page = (*session)->call_manager<api::ListVolumesResponse>(request);
    RETURN_IF_ERROR(page);
    for (const api::Volume& volume : page->volumes()) {
      if (options_.volume_names.empty()
              ? !is_staging_name(volume.name()) && volume.state() != "incomplete"
              : ids.contains(volume.name())) {
        ids[volume.name()] = volume.id();
      }
    }
    request.set_page_token(page->next_page_token());
  } while (!request.page_token().empty());
  return ids;
}

Status BackupScheduler::refresh_volumes() {
  const auto ids = list_selected_volumes();
  const std::lock_guard lock(mutex_);
  has_selection_failed_ = !ids.is_ok();
  RETURN_IF_ERROR(ids);
  for (auto& [name, state] : volumes_) {
    state.is_selected = ids->contains(name) && ids->at(name) == state.id;
  }
  std::erase_if(volumes_, [](const auto& volume) {
    return !volume.second.is_selected && !volume.second.is_running;
  });
  for (const auto& [name, id] : *ids) {
    if (const auto [volume, is_new] = volumes_.try_emplace(name); is_new) {
      volume->second.id = id;
      if (auto times = initial_snapshot_times_.extract(id)) {
        volume->second.snapshot_times = std::move(times.mapped());
      }
    }
  }
  return {};
}

Status BackupScheduler::run_volume(const std::string& name, std::uint64_t id, ScheduleTimer& timer,
                                   backup::ScheduledRunReport& report) const {
  if (id == 0) {
    return make_error(ErrorCode::kNotFound, "no volume is named {}", name);
  }
  const backup::Deadline deadline(options_.run_timeout);
  const auto store = backup::open_object_store(options_.repository_url, deadline);
  RETURN_IF_ERROR(store);
  const Result<std::string> config = (*store)->read_object("config");
  if (config.is_ok() ? *config != config_
                     : config.get_status().get_code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} no longer has the repository that this schedule has opened; mount its "
                      "share, or restart the schedule",
                      options_.repository_url);
  }
  RETURN_IF_ERROR(config);
  const auto session = options_.open_session(deadline);
  RETURN_IF_ERROR(session);
  (*session)->set_max_wait(options_.max_wait);
  const auto volume = open_scheduled_volume(**session, name, id, options_.host);
  backup::Repository repository(**store, repository_.key);
  repository.shared_listings = repository_.shared_listings;
  return run_scheduled_backup(repository, *volume, options_.schedule, timer, report);
}

void BackupScheduler::record_result(VolumeState& state, VolumeRunResult result,
                                    bool is_single_pass) {
  for (const backup::CreationReport& creation : result.report.creations) {
    stored_bytes_ += creation.stored_bytes;
    if (!is_single_pass) {
      spdlog::info("backup={} is complete: parent={} stored_bytes={}", creation.manifest.name(),
                   creation.parent_name, creation.stored_bytes);
    }
  }
  state.snapshot_times = result.report.snapshot_times.value_or(state.snapshot_times);
  state.has_failed = !result.status.is_ok();
  if (state.has_failed) {
    state.timer.advance_next_run(repository_.get_unix_time() +
                                 state.retry_backoff.take_delay() / std::chrono::seconds(1));
  } else {
    state.retry_backoff.reset_delay();
  }
  if (is_single_pass) {
    results_.push_back(std::move(result));
  } else if (state.has_failed) {
    spdlog::warn("the backup schedule of volume={} failed: {}", result.volume_name, result.status);
  } else if (result.report.pruned_count != 0) {
    spdlog::info("volume={} pruned_count={}", result.volume_name, result.report.pruned_count);
  }
}

void BackupScheduler::start_due_runs(bool is_single_pass) {
  const std::time_t now = repository_.get_unix_time();
  // The volume that has waited longest comes first, so none starves if the interval is too short.
  std::multimap<std::uint64_t, decltype(volumes_)::value_type*> due_volumes;
  std::uint64_t retry_count = 0;
  for (auto& volume : volumes_) {
    VolumeState& state = volume.second;
    if (state.is_running) {
      retry_count += state.has_failed ? 1U : 0U;
      continue;
    }
    state.run = {};  // Joins its thread.
    if (state.is_selected &&
        (is_single_pass ? state.run_index == 0 : state.timer.is_run_due(now))) {
      due_volumes.emplace(state.run_index, &volume);
    }
  }
  for (const auto& [run_index, volume] : due_volumes) {
    if (running_count_ == options_.job_count) {
      break;
    }
    VolumeState& state = volume->second;
    // Failing volumes leave half of the jobs to the others.
    if (state.has_failed && retry_count++ >= divide_rounding_up(options_.job_count, 2)) {
      continue;
    }
    ++running_count_;
    state.is_running = true;
    state.run_index = ++started_count_;
    state.timer.record_run(options_.schedule.interval_seconds, now);
    state.run = std::async(std::launch::async,
                           [this, &state, name = volume->first, is_single_pass]() noexcept {
                             VolumeRunResult result{.volume_name = name};
                             result.status = run_volume(name, state.id, state.timer, result.report);
                             const std::lock_guard lock(mutex_);
                             record_result(state, std::move(result), is_single_pass);
                             state.is_running = false;
                             --running_count_;
                             completion_.notify_all();
                           });
  }
}

std::string BackupScheduler::render_metrics() {
  const std::time_t now = repository_.get_unix_time();
  const std::lock_guard lock(mutex_);
  MetricSet metrics;
  metrics.add_value({"backup_interval_seconds", "The interval of the backup schedule."},
                    options_.schedule.interval_seconds);
  metrics.add_value({"backup_volumes", "The selected volumes; zero if they cannot be listed."},
                    has_selection_failed_ ? 0 : volumes_.size());
  metrics.add_value({"backup_running_jobs", "The volumes that are being backed up or pruned."},
                    running_count_);
  metrics.add_value({"backup_stored_bytes_total", "The data that complete backups have stored."},
                    stored_bytes_);
  for (const auto& [name, state] : volumes_) {
    metrics.add_value({"backup_age_seconds",
                       "The age of the snapshot in the schedule's newest complete backup; infinite "
                       "without one.",
                       "volume"},
                      compute_age_seconds(state.snapshot_times, now), name);
    metrics.add_value({"backup_failed", "1 if the latest run for the volume has failed.", "volume"},
                      state.has_failed, name);
  }
  return prometheus::TextSerializer().Serialize(metrics.list_families());
}

Result<std::vector<VolumeRunResult>> BackupScheduler::run_once() {
  RETURN_IF_ERROR(load_config());
  RETURN_IF_ERROR(refresh_volumes());
  std::unique_lock lock(mutex_);
  for (start_due_runs(/*is_single_pass=*/true); running_count_ != 0;
       start_due_runs(/*is_single_pass=*/true)) {
    completion_.wait(lock);
  }
  std::ranges::sort(results_, {}, &VolumeRunResult::volume_name);
  return std::move(results_);
}

Status BackupScheduler::run_forever(const std::string& metrics_address) {
  RETURN_IF_ERROR(load_config());
  RETURN_IF_ERROR(load_snapshot_times());
  RETURN_IF_ERROR(refresh_volumes());
  Result<std::jthread> http_thread = std::jthread();
  if (!metrics_address.empty()) {
    Result<FileDescriptor> socket = listen_on_tcp_socket(metrics_address);
    RETURN_IF_ERROR(socket);
    http_thread = start_http_thread(*std::move(socket), [this] { return render_metrics(); });
    RETURN_IF_ERROR(http_thread);
  }
  spdlog::info("schedule={} has started: volume_count={} interval_seconds={}",
               options_.schedule.name, volumes_.size(), options_.schedule.interval_seconds);
  const std::chrono::seconds refresh_interval(
      std::min(options_.schedule.interval_seconds, kMaxRefreshIntervalSeconds));
  while (true) {
    const TimePoint refresh_time = std::chrono::steady_clock::now() + refresh_interval;
    for (std::unique_lock lock(mutex_); std::chrono::steady_clock::now() < refresh_time;) {
      start_due_runs(/*is_single_pass=*/false);
      completion_.wait_for(lock, kPollInterval);
    }
    if (const Status status = refresh_volumes(); !status.is_ok()) {
      spdlog::warn("the volumes cannot be listed: {}", status);
    }
  }
}

}  // namespace twinblk
