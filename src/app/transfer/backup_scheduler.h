#pragma once

// Runs one backup schedule for many volumes. It is a client of the cluster, because the managers
// hold no password or S3 credential.

#include <condition_variable>
#include <future>
#include <map>

#include "app/transfer/transfer_client.h"
#include "backup/scheduled_backup.h"
#include "base/backoff.h"

namespace twinblk {

struct BackupSchedulerOptions {
  backup::BackupSchedule schedule;
  // Empty selects the volumes that `selection` lists.
  std::vector<std::string> volume_names;
  admin::v1::ListVolumesRequest selection;
  std::string host;  // Empty lets the managers choose.
  std::uint64_t job_count = 4;
  std::string repository_url;
  Duration run_timeout{};  // For one volume.
  // Volumes that the cluster cannot serve must not occupy the jobs for run_timeout.
  Duration max_wait = std::chrono::minutes(5);
  // Called from several threads. A new session uses renewed certificates.
  std::function<Result<std::unique_ptr<TransferSession>>(const backup::Deadline&)> open_session;
};

struct VolumeRunResult {
  std::string volume_name;
  Status status;
  backup::ScheduledRunReport report;
};

class BackupScheduler {
 public:
  // `repository` outlives it. Each run opens its own store, since a store has one deadline.
  BackupScheduler(const backup::Repository& repository, BackupSchedulerOptions options)
      : repository_(repository), options_(std::move(options)) {}

  // Runs each volume once.
  Result<std::vector<VolumeRunResult>> run_once();
  // It returns only if it cannot start. Later failures are logged and repeated.
  Status run_forever(const std::string& metrics_address);

 private:
  struct VolumeState {
    bool is_selected = true;
    std::uint64_t id = 0;  // Zero if no volume has the name.
    std::uint64_t run_index = 0;
    bool is_running = false;
    bool has_failed = false;
    std::vector<std::time_t> snapshot_times;
    ScheduleTimer timer;
    Backoff retry_backoff{std::chrono::seconds(30), std::chrono::hours(1)};
    std::future<void> run;
  };

  Status load_config();
  Status load_snapshot_times();
  Result<std::map<std::string, std::uint64_t>> list_selected_volumes() const;
  Status refresh_volumes();
  // These need the lock.
  void start_due_runs(bool is_single_pass);
  void record_result(VolumeState& state, VolumeRunResult result, bool is_single_pass);

  Status run_volume(const std::string& name, std::uint64_t id, ScheduleTimer& timer,
                    backup::ScheduledRunReport& report) const;
  std::string render_metrics();

  const backup::Repository& repository_;
  const BackupSchedulerOptions options_;
  std::string config_;  // The repository's object.
  std::map<std::uint64_t, std::vector<std::time_t>> initial_snapshot_times_;  // By volume id.
  std::mutex mutex_;                                                          // Guards the rest.
  std::condition_variable completion_;
  std::uint64_t started_count_ = 0;
  std::uint64_t running_count_ = 0;
  std::uint64_t stored_bytes_ = 0;
  bool has_selection_failed_ = false;
  std::vector<VolumeRunResult> results_;        // Of a single pass.
  std::map<std::string, VolumeState> volumes_;  // By name.
};

}  // namespace twinblk
