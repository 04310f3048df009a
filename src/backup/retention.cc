#include "backup/retention.h"

#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "backup/backup_deletion.h"
#include "backup/backup_reading.h"
#include "backup/object_verifier.h"
#include "backup/task_pool.h"

namespace twinblk::backup {
namespace {

// They share the listings of their collections. Each may hold 128 MiB of packs.
constexpr std::size_t kMaxConcurrentVolumeCount = 8;

struct RetentionRule {
  const char* name;
  std::uint64_t count;
  const char* period_format;  // Null makes each snapshot a period.
  std::set<std::string> kept_periods;

  // It is called from the newest backup to the oldest.
  bool add_backup(const DatedBackup& backup) {
    return kept_periods.size() < count &&
           kept_periods
               .insert(period_format == nullptr
                           ? backup.entry.get_snapshot_part()
                           : absl::FormatTime(period_format, absl::FromTimeT(backup.time),
                                              absl::UTCTimeZone()))
               .second;
  }
};

// Sorts `backups`, and sets their reasons. Returns the newest one that the policy counts, or null.
const DatedBackup* apply_policy(std::vector<DatedBackup>& backups, const RetentionPolicy& policy,
                                std::time_t now) {
  std::ranges::sort(backups, std::greater(), [](const DatedBackup& backup) {
    return std::tie(backup.time, backup.snapshot_time, backup.entry.snapshot_id);
  });
  std::vector<RetentionRule> rules{{"last", policy.last_count, nullptr},
                                   {"hourly", policy.hourly_count, "%F %H"},
                                   {"daily", policy.daily_count, "%F"},
                                   {"weekly", policy.weekly_count, "%G %V"},
                                   {"monthly", policy.monthly_count, "%Y %m"}};
  const DatedBackup* newest = nullptr;
  // An interrupted replacement leaves two instances of a snapshot, and either may be the intact
  // one.
  std::map<std::string, std::string> reasons_by_snapshot;
  for (DatedBackup& backup : backups) {
    if (is_future_time(backup.time, now)) {
      backup.keep_reason = "future time";
      continue;
    }
    if (backup.is_unfinished && newest == nullptr) {
      backup.keep_reason = "unfinished";
      continue;
    }
    newest = newest == nullptr ? &backup : newest;
    std::vector<const char*> reasons;
    for (RetentionRule& rule : rules) {
      if (rule.add_backup(backup)) {
        reasons.push_back(rule.name);
      }
    }
    backup.keep_reason =
        reasons_by_snapshot
            .try_emplace(backup.entry.get_snapshot_part(), fmt::to_string(fmt::join(reasons, ", ")))
            .first->second;
  }
  return newest;
}

Status verify_kept_backup(const Repository& repository, const BackupEntry& entry) {
  const auto manifest = repository.read_manifest(entry);
  Status status = manifest.get_status();
  if (status.is_ok()) {
    ObjectVerifier verifier(repository, entry.group);
    RETURN_IF_ERROR(verifier.load_records());
    status = verifier.verify_backup(*manifest, TrustedEvidence::kRead);
    RETURN_IF_ERROR(verifier.save_records());
  }
  const Result<bool> exists = repository.is_complete(entry);
  RETURN_IF_ERROR(exists);
  return *exists ? status
                 : Status(ErrorCode::kConflict,
                          "a concurrent command has deleted the newest backup; repeat the command");
}

}  // namespace

std::time_t parse_snapshot_time(const std::string& snapshot_time) {
  absl::Time time;
  return absl::ToTimeT(absl::ParseTime(absl::RFC3339_full, snapshot_time, &time, nullptr)
                           ? time
                           : absl::InfiniteFuture());
}

Result<PruneReport> prune_group(const Repository& repository, std::vector<DatedBackup> backups,
                                const RetentionPolicy& policy, bool is_dry_run) {
  CHECK(!policy.is_empty());
  PruneReport report{.backups = std::move(backups)};
  const DatedBackup* newest = apply_policy(report.backups, policy, repository.get_unix_time());
  std::vector<BackupEntry> expired_entries;
  for (const DatedBackup& backup : report.backups) {
    if (backup.keep_reason.empty()) {
      expired_entries.push_back(backup.entry);
    }
  }
  if (is_dry_run || expired_entries.empty()) {
    return report;
  }
  CHECK(!newest->keep_reason.empty());
  if (const Status status = verify_kept_backup(repository, newest->entry); is_damage(status)) {
    report.damage = make_error(ErrorCode::kCorruption, "no backup older than {} was deleted: {}",
                               newest->name, status);
    return report;
  } else {
    RETURN_IF_ERROR(status);
  }
  const Result<bool> is_collected = delete_entries(repository, expired_entries);
  RETURN_IF_ERROR(is_collected);
  report.is_space_freed = *is_collected;
  return report;
}

Result<std::vector<PruneReport>> prune_backups(const Repository& repository,
                                               const std::string& volume_name,
                                               const RetentionPolicy& policy, bool is_dry_run) {
  const auto listings = list_backups(repository, volume_name);
  RETURN_IF_ERROR(listings);
  // It follows the manifests, so a creation that it lacks has ended.
  const auto incomplete_entries = repository.list_entries(kIncompleteDirectory);
  RETURN_IF_ERROR(incomplete_entries);
  // An interrupted deletion has left these.
  const auto markers = repository.list_entries(kDeletedDirectory);
  RETURN_IF_ERROR(markers);
  std::map<std::uint64_t, std::vector<DatedBackup>> backups_by_volume;
  for (const auto& [state, manifest, id] : *listings) {
    if (state == "complete") {
      const BackupEntry entry = repository.make_entry(manifest);
      backups_by_volume[manifest.volume_id()].push_back(
          {entry, manifest.name(), manifest.snapshot_time(),
           parse_snapshot_time(manifest.snapshot_time()),
           std::ranges::count(*incomplete_entries, entry) > 0});
    }
  }
  const auto prune_volume = [&](const std::vector<DatedBackup>& backups) -> Result<PruneReport> {
    Result<PruneReport> report = prune_group(repository, backups, policy, is_dry_run);
    const BackupEntry& entry = backups.front().entry;
    if (report.is_ok() && !is_dry_run &&
        std::ranges::count(*markers, entry.group, &BackupEntry::group) > 0) {
      const Result<bool> is_collected = collect_garbage(repository, entry);
      RETURN_IF_ERROR(is_collected);
      report->is_space_freed = *is_collected;
    }
    return report;
  };
  std::vector<PruneReport> reports(backups_by_volume.size());
  auto next_report = reports.begin();
  TaskPool pool(kMaxConcurrentVolumeCount);
  for (const auto& volume : backups_by_volume) {
    RETURN_IF_ERROR(
        pool.submit_task([&, &backups = volume.second, &report = *next_report++]() -> Status {
          const Result<PruneReport> result = prune_volume(backups);
          report = result.is_ok() ? *result : PruneReport{.damage = result.get_status()};
          return is_damage(result.get_status()) ? Status() : result.get_status();
        }));
  }
  RETURN_IF_ERROR(pool.wait_for_tasks());
  return reports;
}

}  // namespace twinblk::backup
