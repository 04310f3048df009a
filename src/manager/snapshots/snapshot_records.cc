#include "manager/snapshots/snapshot_records.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <span>

#include "base/checksum.h"
#include "manager/images/clone_creation.h"
#include "manager/volumes/root_changes.h"

namespace twinblk {
namespace {

std::string make_removal_fence_key(const std::string& key) {
  constexpr std::uint32_t kBucketCount = 4096;
  return fmt::format("{}{:03x}", kRemovalFenceKeyPrefix,
                     compute_crc32c(std::as_bytes(std::span(key))) % kBucketCount);
}

}  // namespace

Result<SnapshotName> parse_snapshot_name(std::string_view name) {
  constexpr std::size_t kMaxQuotedLength = 130;
  const std::size_t separator = name.find('@');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "snapshot name \"{}\" is invalid: use the form VOLUME@SNAPSHOT",
                      absl::CHexEscape(std::string(name.substr(0, kMaxQuotedLength))));
  }
  SnapshotName parts{std::string(name.substr(0, separator)),
                     std::string(name.substr(separator + 1))};
  RETURN_IF_ERROR(validate_name("volume", parts.volume));
  RETURN_IF_ERROR(validate_name("snapshot", parts.snapshot));
  return parts;
}

std::string make_snapshot_key(std::uint64_t volume_id, std::string_view snapshot_name) {
  return fmt::format("{}{:016x}/{}", kSnapshotKeyPrefix, volume_id, snapshot_name);
}

std::string make_snapshot_removal_key(const proto::SnapshotRecord& snapshot) {
  return fmt::format("{}{:016x}/{:016x}", kSnapshotRemovalKeyPrefix, snapshot.volume_id(),
                     snapshot.id());
}

std::string make_snapshot_export_key(std::string_view host, std::string_view name) {
  return fmt::format("{}{}/{}", kSnapshotExportKeyPrefix, host, name);
}

Future<Result<proto::SnapshotRecord>> find_snapshot(ManagerContext& context, std::string name) {
  const Result<SnapshotName> parts = parse_snapshot_name(name);
  CO_RETURN_IF_ERROR(parts);
  const auto volume =
      co_await context.records.read_record<proto::NameRecord>(make_name_key(parts->volume));
  CO_RETURN_IF_ERROR(volume);
  if (volume->revision() == 0) {
    co_return make_unknown_volume_error(parts->volume);
  }
  auto snapshot = co_await context.records.read_record<proto::SnapshotRecord>(
      make_snapshot_key(volume->volume_id(), parts->snapshot));
  if (snapshot.is_ok() && snapshot->state() != proto::SnapshotRecord::READY) {
    co_return make_error(ErrorCode::kNotFound,
                         "snapshot {} does not exist; see `twinblk snapshot list {}`", name,
                         parts->volume);
  }
  co_return std::move(snapshot);
}

Future<Result<proto::SnapshotRecord>> find_base_snapshot(ManagerContext& context,
                                                         std::string volume_name,
                                                         proto::SnapshotRecord snapshot,
                                                         std::string since) {
  if (since.find('@') == std::string::npos) {
    since = fmt::format("{}@{}", volume_name, since);
  }
  Result<proto::SnapshotRecord> base = co_await find_snapshot(context, since);
  if (base.is_ok() && base->volume_id() != snapshot.volume_id()) {
    co_return make_error(ErrorCode::kInvalidArgument, "since={} is not a snapshot of volume {}",
                         since, volume_name);
  }
  co_return std::move(base);
}

Status make_unknown_volume_error(std::string_view volume_name) {
  return make_error(ErrorCode::kNotFound, "volume {} does not exist; see `twinblk volume list`",
                    volume_name);
}

bool is_volume_deleted_or_hidden(const MetadataCache& cache, std::uint64_t volume_id) {
  const proto::VolumeRecord* volume = cache.find_volume(volume_id);
  return volume != nullptr ? volume->deletion_phase() != proto::VolumeRecord::NOT_DELETED
                           : cache.is_volume_deleted(volume_id);
}

void add_conditional_deletion(Transaction& transaction, const std::string& key, Revision revision) {
  transaction.comparisons.push_back({key, revision});
  transaction.mutations.push_back({key, std::nullopt});
}

Future<Status> wait_until_destaged(Operation& operation, proto::SnapshotRecord snapshot) {
  const auto volume = co_await operation.context.records.read_volume(snapshot.volume_id());
  CO_RETURN_IF_ERROR(volume);
  CO_RETURN_IF_ERROR(require_complete_clone(*volume));
  const RootChangeOptions options{.min_destaged_sequence = Sequence{snapshot.sequence()}};
  const Result<proto::SnapshotCatalog> catalog =
      co_await change_root(operation, snapshot.volume_id(), proto::RootChanges(), options);
  CO_RETURN_IF_ERROR(catalog);
  if (std::ranges::count(catalog->snapshots(), snapshot.id(),
                         &proto::SnapshotCatalog::Snapshot::id) == 0) {
    co_return make_error(ErrorCode::kNotFound,
                         "the volume's root lacks snapshot {}: it was just deleted, or its writes "
                         "were lost with both copies of the write log",
                         snapshot.name());
  }
  co_return Status();
}

void bind_snapshot(const MetadataCache& cache, const admin::v1::BindCommandRequest& request,
                   admin::v1::CommandBinding& binding) {
  const Result<SnapshotName> parts = parse_snapshot_name(request.snapshot_name());
  if (!parts.is_ok()) {
    return;
  }
  if (const auto name = cache.get_names().find(parts->volume); name != cache.get_names().end()) {
    const auto snapshot = parse_record<proto::SnapshotRecord>(
        cache.get_entry(make_snapshot_key(name->second.volume_id(), parts->snapshot)));
    binding.set_snapshot_id(snapshot.is_ok() ? snapshot->id() : 0);
  }
  const auto record = parse_record<proto::SnapshotExportRecord>(
      cache.get_entry(make_snapshot_export_key(request.node_name(), request.snapshot_name())));
  binding.set_snapshot_export_id(record.is_ok() ? record->id() : 0);
}

Status require_verified_snapshots(const proto::VolumeRecord& volume) {
  if (is_unverified(volume)) {
    return make_error(ErrorCode::kRefused, "the snapshots of volume {} are refused with it: {}",
                      volume.name(), volume.refusal());
  }
  return {};
}

void record_undone_command(proto::VolumeRecord& volume, std::uint64_t command_id) {
  constexpr int kMaxCommandCount = 16;
  auto& command_ids = *volume.mutable_undone_command_ids();
  if (command_ids.size() >= kMaxCommandCount) {
    command_ids.erase(command_ids.begin());
  }
  command_ids.Add(command_id);
}

Status validate_creating_command(const Operation& operation, const proto::VolumeRecord& volume) {
  if (std::ranges::count(volume.undone_command_ids(), operation.get_command_id()) != 0) {
    return operation.make_superseded_error("removed what this command had created");
  }
  if (operation.binding && volume.id() >= operation.binding->next_volume_id()) {
    return operation.make_superseded_error("created volume " + volume.name());
  }
  RETURN_IF_ERROR(require_verified_snapshots(volume));
  return require_complete_clone(volume);
}

void add_removal_fence(const std::string& key, Transaction& transaction) {
  transaction.mutations.push_back({make_removal_fence_key(key), "1"});
}

Future<Status> check_removal_fences(Operation& operation, proto::VolumeRecord volume,
                                    std::vector<std::string> keys) {
  // A rename and each removal write the volume's record.
  if (!operation.binding || operation.binding->revision() == 0 ||
      volume.revision() <= operation.binding->revision()) {
    co_return Status();
  }
  MetadataCache& cache = operation.context.cache;
  const Status status = co_await cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  if (cache.get_entry_revision(make_name_key(volume.name())) > operation.binding->revision()) {
    co_return operation.make_superseded_error("gave a volume the name " + volume.name());
  }
  for (const std::string& key : keys) {
    if (cache.get_entry_revision(make_removal_fence_key(key)) > operation.binding->revision()) {
      co_return operation.make_superseded_error(
          "may have removed what this command creates; repeat the command");
    }
  }
  co_return Status();
}

}  // namespace twinblk
