#include "backup/backup_reading.h"

#include <algorithm>
#include <atomic>
#include <map>

#include "backup/backup_deletion.h"
#include "backup/group_roster.h"
#include "backup/object_verifier.h"
#include "backup/task_pool.h"

namespace twinblk::backup {
namespace {

using Manifest = proto::BackupManifest;
using Pack = proto::BackupIndex::Pack;

Status visit_packs(const Repository& repository, const Manifest& manifest,
                   const std::function<Status(std::uint64_t region_start, const Pack&)>& visit) {
  const BackupEntry entry = repository.make_entry(manifest);
  for (const Manifest::Region& region : manifest.regions()) {
    const std::string key = entry.make_data_key(region.object_id());
    const auto index =
        repository.read_message<proto::BackupIndex>(key, &ObjectStore::read_data_object);
    RETURN_IF_ERROR(index);
    const std::uint64_t start = region.index() * kRegionBytes;
    for (const Pack& pack : index->packs()) {
      for (const proto::BackupIndex::Extent& extent : pack.extents()) {
        if (start + extent.region_offset() + extent.size_bytes() > manifest.size_bytes()) {
          return make_damage_error(key, "has an extent beyond the volume's end");
        }
      }
      RETURN_IF_ERROR(visit(start, pack));
    }
  }
  return {};
}

Result<std::string> read_pack(const Repository& repository, const BackupEntry& entry,
                              const Pack& pack) {
  const std::string key = entry.make_data_key(pack.object_id());
  Result<std::string> data = repository.read_contents(key, &ObjectStore::read_data_object);
  if (data.is_ok() && data->size() != pack.size_bytes()) {
    return make_damage_error(key, fmt::format("lacks size_bytes={}", pack.size_bytes()));
  }
  return data;
}

// Reads a pack that several backups of one group share only once.
class Verifier {
 public:
  Verifier(const Repository& repository, const ProgressCallback& report_progress)
      : repository_(repository), report_progress_(report_progress) {}

  Status verify_backup(const BackupEntry& entry, VerificationReport& report) {
    if (std::exchange(group_, entry.group) != entry.group) {
      save_records(report);
      pack_results_.clear();
      index_ids_.clear();
      RETURN_IF_ERROR(records_.emplace(repository_, group_).load_records());
    }
    const auto manifest = repository_.read_manifest(entry);
    Status status = manifest.get_status();
    std::vector<const Status*> results{&status};
    if (status.is_ok()) {
      status = visit_packs(repository_, *manifest, [&](std::uint64_t, const Pack& pack) {
        const auto [result, is_new] = pack_results_.try_emplace(pack.object_id());
        results.push_back(&result->second);
        return is_new ? start_pack(entry, pack, result->second) : Status();
      });
      RETURN_IF_ERROR(pool_.wait_for_tasks());
      for (const Manifest::Region& region : manifest->regions()) {
        index_ids_.insert(region.object_id());
      }
      object_counts_[group_] = index_ids_.size() + pack_results_.size();
    }
    if (std::ranges::any_of(results, [](const Status* result) { return is_damage(*result); })) {
      // It may have been deleted since the listing.
      const Result<bool> exists = repository_.is_complete(entry);
      if (!exists.is_ok() || !*exists) {
        return exists.get_status();
      }
    }
    ++report.backup_count;
    for (const Status* result : results) {
      if (is_damage(*result)) {
        report.problems.push_back(
            fmt::format("{}: {}", manifest.is_ok() ? manifest->name() : "a manifest", *result));
      } else {
        RETURN_IF_ERROR(*result);
      }
    }
    report.verified_bytes = verified_bytes_;
    return {};
  }

  // Those of the latest group.
  void save_records(VerificationReport& report) {
    if (const Status status = records_ ? records_->save_records() : Status(); !status.is_ok()) {
      report.recording_error = status;
    }
  }

  // Of the data objects that the group's verified backups reference.
  std::size_t get_object_count(const std::string& group) const {
    const auto count = object_counts_.find(group);
    return count == object_counts_.end() ? 0 : count->second;
  }

 private:
  Status start_pack(const BackupEntry& entry, const Pack& pack, Status& result) {
    return pool_.submit_task([this, entry, pack, &result]() -> Status {
      result = read_pack(repository_, entry, pack).get_status();
      report_progress_(verified_bytes_ += pack.size_bytes(), 0);
      if (!is_damage(result)) {
        RETURN_IF_ERROR(result);
      }
      records_->record_read(pack.object_id(), result.is_ok());
      return Status();
    });
  }

  const Repository& repository_;
  const ProgressCallback& report_progress_;
  std::string group_;
  std::optional<ObjectVerifier> records_;
  std::map<std::string, Status> pack_results_;  // By id.
  std::set<std::string> index_ids_;
  std::map<std::string, std::size_t> object_counts_;  // By group.
  std::atomic<std::uint64_t> verified_bytes_ = 0;
  TaskPool pool_;
};

// Those that the listing has, and those that only a roster names.
Result<std::vector<BackupEntry>> list_all_complete_entries(const Repository& repository) {
  auto entries = repository.list_complete_entries();
  RETURN_IF_ERROR(entries);
  const std::set<BackupEntry> listed(entries->begin(), entries->end());
  const auto groups = repository.store.list_objects(kRosterDirectory);
  RETURN_IF_ERROR(groups);
  for (const std::string& group : *groups) {
    const Result<std::set<BackupEntry>> roster = read_roster(repository, group);
    RETURN_IF_ERROR(roster);
    for (const BackupEntry& entry : *roster) {
      const Result<bool> is_omitted =
          listed.contains(entry) ? Result<bool>(false) : repository.is_complete(entry);
      RETURN_IF_ERROR(is_omitted);
      if (*is_omitted) {
        entries->push_back(entry);
      }
    }
  }
  return entries;
}

// No restore needs these objects, but they are the evidence against incomplete listings.
Status verify_bookkeeping(const Repository& repository, VerificationReport& report) {
  for (const std::string directory : {kRosterDirectory, kConfirmedDirectory}) {
    const auto names = repository.store.list_objects(directory);
    RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      // The temporary files of a directory store have longer names.
      if (name.size() != kIdLength && !BackupEntry::parse_name(name)) {
        continue;
      }
      const Status status = repository.read_contents(directory + name).get_status();
      if (status.get_code() == ErrorCode::kCorruption) {
        report.problems.push_back(fmt::format("{}; no backup needs it, so remove it", status));
      } else if (status.get_code() != ErrorCode::kNotFound) {
        RETURN_IF_ERROR(status);
      }
    }
  }
  return {};
}

Status report_orphaned_indexes(const Repository& repository, const Verifier& verifier,
                               VerificationReport& report) {
  const auto names = repository.store.list_objects("data/");
  RETURN_IF_ERROR(names);
  std::set<std::string> groups;
  for (const std::string& name : *names) {
    if (const std::string group = name.substr(0, name.find('/')); group.size() == kIdLength) {
      groups.insert(group);
    }
  }
  for (const std::string& group : groups) {
    const auto ids = repository.store.list_objects(BackupEntry{.group = group}.make_data_key(""));
    RETURN_IF_ERROR(ids);
    if (ids->size() <= verifier.get_object_count(group)) {
      continue;
    }
    const auto keys = list_orphaned_indexes(repository, group);
    RETURN_IF_ERROR(keys);
    for (const std::string& key : *keys) {
      report.problems.push_back(fmt::format(
          "no backup references the index {}, so a manifest {}*-{}-* may be missing, or it remains "
          "of a resumed or cancelled creation of release 4020294, or of a damaged backup; recover "
          "the manifest, or remove the index if `backup list` lacks no backup, and the volume's "
          "next deletion frees its data",
          key, kCompleteDirectory, group));
    }
  }
  return {};
}

}  // namespace

Status read_backup(const Repository& repository, const Manifest& manifest,
                   const ReadOptions& options) {
  const BackupEntry entry = repository.make_entry(manifest);
  std::atomic<std::uint64_t> done_bytes = 0;
  const auto copy_pack = [&](std::uint64_t region_start, const Pack& pack) -> Status {
    const Result<std::string> data = read_pack(repository, entry, pack);
    RETURN_IF_ERROR(data);
    std::vector<DataExtent> extents;
    for (const proto::BackupIndex::Extent& extent : pack.extents()) {
      extents.push_back(
          {region_start + extent.region_offset(),
           std::string_view(*data).substr(extent.pack_offset(), extent.size_bytes())});
    }
    RETURN_IF_ERROR(options.write_extents(extents));
    options.report_progress(done_bytes += get_live_bytes(pack), manifest.data_bytes());
    return {};
  };
  std::uint64_t pack_count = 0;
  TaskPool pool;
  const auto start_pack = [&](std::uint64_t start, const Pack& pack) -> Status {
    if (pack_count++ < options.cursor) {
      done_bytes += get_live_bytes(pack);
      return {};
    }
    RETURN_IF_ERROR(pool.submit_task(std::bind_front(copy_pack, start, pack)));
    return options.save_cursor(options.cursor + pool.get_completed_prefix_count());
  };
  RETURN_IF_ERROR(visit_packs(repository, manifest, start_pack));
  return pool.wait_for_tasks();
}

Result<std::vector<BackupListing>> list_backups(const Repository& repository,
                                                const std::string& name) {
  const bool is_volume_name = name.find('@') == std::string::npos;
  std::mutex mutex;
  // A complete backup replaces its incomplete entry, which a killed command may have left.
  std::map<std::string, BackupListing> listings;
  const auto add_listing = [&](const BackupEntry& entry, const char* directory,
                               const char* state) -> Status {
    const std::string key = entry.make_key(directory);
    const Result<Manifest> manifest = repository.read_manifest(entry, directory);
    BackupListing listing{"damaged"};
    listing.manifest.set_name(key);
    if (manifest.is_ok()) {
      if (is_volume_name && !name.empty() && !manifest->name().starts_with(name + "@")) {
        return {};
      }
      listing = {state, *manifest};
      listing.manifest.clear_regions();
    } else if (manifest.get_status().get_code() != ErrorCode::kCorruption) {
      return is_damage(manifest.get_status()) ? Status() : manifest.get_status();
    }
    listing.id = entry.snapshot_id;
    const std::lock_guard lock(mutex);
    listings[listing.manifest.snapshot_time() + entry.make_key("")] = listing;
    return {};
  };
  TaskPool pool;
  for (const auto& [directory, state] :
       {std::pair(kIncompleteDirectory, "incomplete"), std::pair(kCompleteDirectory, "complete")}) {
    const std::string selected_name(is_volume_name ? "" : name);
    const auto entries = std::string_view(directory) == kCompleteDirectory
                             ? repository.list_complete_entries(selected_name)
                             : repository.list_entries(directory, selected_name);
    RETURN_IF_ERROR(entries);
    for (const BackupEntry& entry : *entries) {
      RETURN_IF_ERROR(pool.submit_task(std::bind_front(add_listing, entry, directory, state)));
    }
    RETURN_IF_ERROR(pool.wait_for_tasks());
  }
  std::vector<BackupListing> result;
  result.reserve(listings.size());
  for (auto& [sort_key, listing] : listings) {
    result.push_back(std::move(listing));
  }
  return result;
}

Result<VerificationReport> verify_backups(const Repository& repository, const std::string& name,
                                          const ProgressCallback& report_progress) {
  auto entries =
      name.empty() ? list_all_complete_entries(repository) : repository.list_complete_entries(name);
  RETURN_IF_ERROR(entries);
  std::ranges::sort(*entries, {}, &BackupEntry::group);
  VerificationReport report;
  Verifier verifier(repository, report_progress);
  for (const BackupEntry& entry : *entries) {
    RETURN_IF_ERROR(verifier.verify_backup(entry, report));
  }
  verifier.save_records(report);
  if (name.empty()) {
    RETURN_IF_ERROR(verify_bookkeeping(repository, report));
    RETURN_IF_ERROR(report_orphaned_indexes(repository, verifier, report));
  } else if (report.backup_count == 0) {
    // `backup create --full` may have replaced it.
    const auto later_entries = repository.list_complete_entries(name);
    RETURN_IF_ERROR(later_entries);
    if (!later_entries->empty() && *later_entries != *entries) {
      return verify_backups(repository, name, report_progress);
    }
    return make_error(ErrorCode::kNotFound,
                      "the repository has 0 complete backups named {}; see `twinblk backup list`",
                      name);
  }
  return report;
}

}  // namespace twinblk::backup
