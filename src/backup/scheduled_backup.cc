#include "backup/scheduled_backup.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "backup/backup_deletion.h"
#include "backup/group_roster.h"

namespace twinblk::backup {
namespace {

std::string get_snapshot_name(std::string_view backup_name) {
  return std::string(backup_name.substr(backup_name.find('@') + 1));
}

class ScheduledRun {
 public:
  ScheduledRun(const Repository& repository, ScheduledVolume& volume,
               const BackupSchedule& schedule, ScheduleTimer& timer, ScheduledRunReport& report)
      : repository_(repository),
        volume_(volume),
        schedule_(schedule),
        timer_(timer),
        report_(report),
        prefix_(schedule.make_name_prefix(repository, volume.get_id())) {
    proto::BackupManifest description;
    description.set_volume_id(volume.get_id());
    group_entry_ = repository.make_entry(description);
  }

  Status run_steps() {
    timer_.record_run(schedule_.interval_seconds, repository_.get_unix_time());
    RETURN_IF_ERROR(load_state());
    const std::string interrupted_name = find_interrupted_backup();
    if (!interrupted_name.empty()) {
      RETURN_IF_ERROR(resume_backup(interrupted_name));
    }
    if (timer_.decide_creation(plan_, now_)) {
      const std::string name = plan_.due_name;
      // Failing attempts must not accumulate snapshots.
      RETURN_IF_ERROR(delete_other_snapshots({find_parent_name(), interrupted_name, name}));
      if (!snapshot_names_.contains(name)) {
        // An attempt whose snapshot was deleted still holds the name.
        RETURN_IF_ERROR(delete_incomplete_backups(
            [&](const DatedBackup& backup) { return backup.time == plan_.due_time; }));
        RETURN_IF_ERROR(volume_.create_snapshot(name));
      }
      RETURN_IF_ERROR(write_backup(name));
      // The timer remembers the future names.
      timer_.decide_creation(plan_, now_);
    }
    if (plan_.past_names.empty()) {
      return {};
    }
    const std::string newest_name = plan_.past_names.back();
    RETURN_IF_ERROR(delete_other_snapshots({find_parent_name()}));
    // They would keep the space of the pruned ones.
    RETURN_IF_ERROR(delete_incomplete_backups([&](const DatedBackup& backup) {
      return get_snapshot_name(backup.name) < newest_name || is_future_time(backup.time, now_);
    }));
    // An interrupted run may have left garbage.
    Status collection = collect_garbage(repository_, group_entry_).get_status();
    if (!collection.is_ok() && !is_damage(collection)) {
      return collection;
    }
    // The prune may delete the damaged backup, and then collects again.
    RETURN_IF_ERROR(prune_backups(newest_name));
    return report_.pruned_count > 0 ? Status() : collection;
  }

 private:
  // A backup has the time of its name, so that the retention depends on this machine's clock alone.
  Result<std::vector<DatedBackup>> read_backups(const char* directory) const {
    const auto entries = std::string_view(directory) == kCompleteDirectory
                             ? list_backup_candidates(repository_, group_entry_.group)
                             : list_group(repository_, directory, group_entry_.group);
    RETURN_IF_ERROR(entries);
    const auto stored_backups = repository_.read_backups(directory, *entries);
    RETURN_IF_ERROR(stored_backups);
    std::vector<DatedBackup> backups;
    for (const auto& [entry, manifest] : *stored_backups) {
      const auto time = manifest.is_ok()
                            ? parse_scheduled_name(prefix_, get_snapshot_name(manifest->name()))
                            : std::nullopt;
      if (time) {
        backups.push_back({entry, manifest->name(), manifest->snapshot_time(), *time});
      }
    }
    std::ranges::sort(backups, {}, &DatedBackup::time);
    return backups;
  }

  Status load_state() {
    auto complete = read_backups(kCompleteDirectory);
    RETURN_IF_ERROR(complete);
    complete_ = *std::move(complete);
    auto incomplete = read_backups(kIncompleteDirectory);
    RETURN_IF_ERROR(incomplete);
    incomplete_ = *std::move(incomplete);
    std::set<std::string> finished_names;
    report_.snapshot_times.emplace();
    for (DatedBackup& backup : complete_) {
      backup.is_unfinished = std::ranges::count(incomplete_, backup.entry, &DatedBackup::entry) > 0;
      if (!backup.is_unfinished) {
        finished_names.insert(get_snapshot_name(backup.name));
        report_.snapshot_times->push_back(parse_snapshot_time(backup.snapshot_time));
      }
    }
    const auto names = volume_.list_snapshot_names();
    RETURN_IF_ERROR(names);
    snapshot_names_.clear();
    std::ranges::copy_if(*names, std::inserter(snapshot_names_, snapshot_names_.end()),
                         [this](const std::string& name) {
                           return parse_scheduled_name(prefix_, name).has_value();
                         });
    now_ = repository_.get_unix_time();
    plan_ = timer_.plan_interval(prefix_, schedule_.interval_seconds,
                                 {finished_names.begin(), finished_names.end()}, now_);
    return {};
  }

  // A backup that takes longer than the interval would otherwise start anew after each failure.
  std::string find_interrupted_backup() const {
    for (const DatedBackup& backup : incomplete_) {
      std::string name = get_snapshot_name(backup.name);
      if (snapshot_names_.contains(name) && name < plan_.due_name &&
          (plan_.past_names.empty() || name > plan_.past_names.back())) {
        return name;
      }
    }
    return "";
  }

  // The newest snapshot that has a backup. It has a future name only if no other does.
  std::string find_parent_name() const {
    for (const auto* names : {&plan_.past_names, &plan_.future_names}) {
      for (const std::string& name : std::views::reverse(*names)) {
        if (snapshot_names_.contains(name)) {
          return name;
        }
      }
    }
    return "";
  }

  Status resume_backup(const std::string& name) {
    Status status = write_backup(name);
    const ErrorCode code = status.get_code();
    if (status.is_ok() || code == ErrorCode::kTimeout || code == ErrorCode::kUnavailable ||
        code == ErrorCode::kNoSpace) {
      return status;
    }
    // An unreadable snapshot must not stop the schedule.
    spdlog::warn("the interrupted backup of snapshot={} cannot be finished: {}", name, status);
    return {};
  }

  Status write_backup(const std::string& name) {
    {
      const auto snapshot = volume_.open_snapshot(name);
      RETURN_IF_ERROR(snapshot);
      Result<CreationReport> creation = create_backup(repository_, **snapshot, /*is_full=*/false,
                                                      [](std::uint64_t, std::uint64_t) {});
      RETURN_IF_ERROR(creation);
      creation->manifest.clear_regions();
      report_.creations.push_back(*std::move(creation));
    }
    return load_state();
  }

  Status delete_other_snapshots(const std::set<std::string>& kept_names) {
    for (const std::string& name : snapshot_names_) {
      if (!kept_names.contains(name)) {
        RETURN_IF_ERROR(volume_.delete_snapshot(name));
      }
    }
    return {};
  }

  Status delete_incomplete_backups(const std::function<bool(const DatedBackup&)>& is_selected) {
    std::vector<BackupEntry> entries;
    for (const DatedBackup& backup : incomplete_) {
      if (is_selected(backup) &&
          std::ranges::count(complete_, backup.entry, &DatedBackup::entry) == 0) {
        entries.push_back(backup.entry);
      }
    }
    return entries.empty() ? Status() : delete_entries(repository_, entries).get_status();
  }

  Status prune_backups(const std::string& newest_name) {
    if (schedule_.retention.is_empty()) {
      return {};
    }
    auto pruning = prune_group(repository_, complete_, schedule_.retention, /*is_dry_run=*/false);
    if (pruning.is_ok() && !pruning->damage.is_ok() && snapshot_names_.contains(newest_name)) {
      spdlog::warn("{}; the snapshot is stored again", pruning->damage);
      RETURN_IF_ERROR(write_backup(newest_name));
      pruning = prune_group(repository_, complete_, schedule_.retention, /*is_dry_run=*/false);
    }
    RETURN_IF_ERROR(pruning);
    RETURN_IF_ERROR(pruning->damage);
    report_.snapshot_times->clear();
    for (const DatedBackup& backup : pruning->backups) {
      if (backup.keep_reason.empty()) {
        ++report_.pruned_count;
      } else if (!backup.is_unfinished) {
        report_.snapshot_times->push_back(parse_snapshot_time(backup.snapshot_time));
      }
    }
    return {};
  }

  const Repository& repository_;
  ScheduledVolume& volume_;
  const BackupSchedule& schedule_;
  ScheduleTimer& timer_;
  ScheduledRunReport& report_;
  const std::string prefix_;
  BackupEntry group_entry_;
  // Those of the schedule, at the latest load_state(). The backups are sorted by time.
  std::vector<DatedBackup> complete_;
  std::vector<DatedBackup> incomplete_;
  std::set<std::string> snapshot_names_;
  std::time_t now_ = 0;
  IntervalPlan plan_;
};

}  // namespace

std::string BackupSchedule::make_name_prefix(const Repository& repository,
                                             std::uint64_t volume_id) const {
  return fmt::format("backup-{}-{}", name,
                     repository.key.compute_id(fmt::format("schedule {}", volume_id))
                         .substr(0, kScheduleTagLength));
}

std::optional<std::time_t> BackupSchedule::parse_backup_name(const Repository& repository,
                                                             std::uint64_t volume_id,
                                                             std::string_view backup_name) const {
  return parse_scheduled_name(make_name_prefix(repository, volume_id),
                              get_snapshot_name(backup_name));
}

Status run_scheduled_backup(const Repository& repository, ScheduledVolume& volume,
                            const BackupSchedule& schedule, ScheduleTimer& timer,
                            ScheduledRunReport& report) {
  return ScheduledRun(repository, volume, schedule, timer, report).run_steps();
}

}  // namespace twinblk::backup
