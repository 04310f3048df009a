#include "app/transfer/cluster_snapshot.h"

#include <random>
#include <tuple>

namespace twinblk {
namespace {

namespace api = admin::v1;
using Manifest = proto::BackupManifest;

Manifest describe_snapshot(const api::Snapshot& snapshot) {
  Manifest manifest;
  manifest.set_name(snapshot.name());
  manifest.set_volume_id(snapshot.volume_id());
  manifest.set_snapshot_id(snapshot.id());
  manifest.set_snapshot_time(snapshot.creation_time());
  manifest.set_size_bytes(snapshot.size_bytes());
  return manifest;
}

Result<std::vector<api::Snapshot>> list_snapshots(TransferSession& session,
                                                  const std::string& volume_name) {
  std::vector<api::Snapshot> snapshots;
  api::ListSnapshotsRequest request;
  request.set_volume_name(volume_name);
  do {
    const auto page = session.call_manager<api::ListSnapshotsResponse>(request);
    RETURN_IF_ERROR(page);
    snapshots.insert(snapshots.end(), page->snapshots().begin(), page->snapshots().end());
    request.set_page_token(page->next_page_token());
  } while (!request.page_token().empty());
  return snapshots;
}

class ClusterSnapshot final : public backup::SnapshotSource {
 public:
  ClusterSnapshot(TransferSession& session, const api::Snapshot& snapshot,
                  const api::OpenTransferRequest& request)
      : session_(session),
        id_(request.id()),
        volume_(session, snapshot.volume_id(), snapshot.volume()),
        description_(describe_snapshot(snapshot)),
        client_(session, request, &volume_) {}

  // After a failure here, the transfer expires.
  ~ClusterSnapshot() override {
    client_.stop_renewals();
    api::CloseTransferRequest request;
    request.set_id(id_);
    std::ignore = session_.call_manager<api::CloseTransferResponse>(request);
  }

  const Manifest& get_description() const override { return description_; }

  Result<std::vector<Manifest>> list_volume_snapshots() override {
    std::vector<Manifest> snapshots;
    const Status status = volume_.run_request([&](const std::string& volume_name) -> Status {
      auto listed = list_snapshots(session_, volume_name);
      RETURN_IF_ERROR(listed);
      snapshots.clear();
      std::ranges::transform(*listed, std::back_inserter(snapshots), describe_snapshot);
      return {};
    });
    RETURN_IF_ERROR(status);
    return snapshots;
  }

  Result<std::vector<backup::VolumeExtent>> list_changes(const Manifest* base) override {
    const Manifest& since = base != nullptr ? *base : Manifest::default_instance();
    std::vector<backup::VolumeExtent> changes;
    const Status status = volume_.run_request([&](const std::string& volume_name) -> Status {
      changes.clear();
      api::DiffSnapshotRequest request;
      request.set_name(replace_volume_name(description_.name(), volume_name));
      request.set_since(replace_volume_name(since.name(), volume_name));
      do {
        const auto page = session_.call_manager<api::DiffSnapshotResponse>(request);
        RETURN_IF_ERROR(page);
        if (page->snapshot_id() != description_.snapshot_id() ||
            page->since_id() != since.snapshot_id()) {
          return make_error(ErrorCode::kConflict,
                            "a snapshot of volume {} was replaced meanwhile; repeat the command",
                            volume_name);
        }
        for (const api::SnapshotExtent& extent : page->extents()) {
          changes.push_back({extent.offset_bytes(), extent.size_bytes(), extent.is_zero()});
        }
        request.set_page_token(page->next_page_token());
      } while (!request.page_token().empty());
      return {};
    });
    RETURN_IF_ERROR(status);
    return changes;
  }

  Result<Buffer> read_extents(const std::vector<backup::VolumeExtent>& extents) override {
    return client_.read_extents(extents);
  }

 private:
  TransferSession& session_;
  std::uint64_t id_;
  TrackedVolume volume_;
  Manifest description_;
  TransferClient client_;
};

Status delete_snapshot(TransferSession& session, const std::string& name) {
  api::DeleteSnapshotRequest request;
  request.set_name(name);
  return session.call_manager<api::DeleteSnapshotResponse>(request).get_status();
}

class ClusterVolume final : public backup::ScheduledVolume {
 public:
  ClusterVolume(TransferSession& session, std::string name, std::uint64_t id, std::string host)
      : session_(session), name_(std::move(name)), id_(id), host_(std::move(host)) {}

  std::uint64_t get_id() const override { return id_; }

  Result<std::vector<std::string>> list_snapshot_names() override {
    const auto snapshots = list_snapshots(session_, name_);
    RETURN_IF_ERROR(snapshots);
    std::vector<std::string> names;
    for (const api::Snapshot& snapshot : *snapshots) {
      RETURN_IF_ERROR(check_volume_id(snapshot.volume_id()));
      names.push_back(snapshot.snapshot());
    }
    return names;
  }

  Status create_snapshot(const std::string& name) override {
    api::CreateSnapshotsRequest request;
    request.add_names(name_ + "@" + name);
    const auto response = session_.call_manager<api::CreateSnapshotsResponse>(request);
    RETURN_IF_ERROR(response);
    Status status = check_volume_id(response->snapshots(0).volume_id());
    if (!status.is_ok()) {
      RETURN_IF_ERROR(delete_snapshot(name));
    }
    return status;
  }

  Status delete_snapshot(const std::string& name) override {
    return twinblk::delete_snapshot(session_, name_ + "@" + name);
  }

  Result<std::unique_ptr<backup::SnapshotSource>> open_snapshot(const std::string& name) override {
    auto snapshot = open_cluster_snapshot(session_, name_ + "@" + name, host_);
    RETURN_IF_ERROR(snapshot);
    RETURN_IF_ERROR(check_volume_id((*snapshot)->get_description().volume_id()));
    return snapshot;
  }

 private:
  Status check_volume_id(std::uint64_t id) const {
    return id == id_
               ? Status()
               : make_error(ErrorCode::kConflict, "another volume has taken the name {}", name_);
  }

  TransferSession& session_;
  std::string name_;
  std::uint64_t id_;
  std::string host_;
};

}  // namespace

std::unique_ptr<backup::ScheduledVolume> open_scheduled_volume(TransferSession& session,
                                                               const std::string& name,
                                                               std::uint64_t id,
                                                               const std::string& host) {
  return std::make_unique<ClusterVolume>(session, name, id, host);
}

Result<std::unique_ptr<backup::SnapshotSource>> open_cluster_snapshot(TransferSession& session,
                                                                      const std::string& name,
                                                                      const std::string& host) {
  api::ShowSnapshotRequest query;
  query.set_name(name);
  const auto snapshot = session.call_manager<api::Snapshot>(query);
  RETURN_IF_ERROR(snapshot);
  api::OpenTransferRequest request;
  request.set_name(name);
  request.set_id(std::stoull(snapshot->id(), nullptr, /*base=*/16));
  request.set_host(host);
  return std::make_unique<ClusterSnapshot>(session, *snapshot, request);
}

Status use_temporary_snapshot(TransferSession& session, const std::string& volume_name,
                              const std::string& prefix,
                              const std::function<Status(const std::string& name)>& use_snapshot) {
  constexpr std::uint32_t kMaxAttemptCount = 16;
  const std::string full_prefix = volume_name + "@" + prefix;
  api::ListSnapshotsRequest query;
  query.set_volume_name(volume_name);
  query.set_page_token(full_prefix);
  query.set_page_size(kMaxAttemptCount);
  const auto page = session.call_manager<api::ListSnapshotsResponse>(query);
  RETURN_IF_ERROR(page);
  for (const api::Snapshot& snapshot : page->snapshots()) {
    if (snapshot.name().starts_with(full_prefix)) {
      RETURN_IF_ERROR(delete_snapshot(session, snapshot.name()));
    }
  }
  const std::string name = fmt::format("{}{:08x}", full_prefix, std::random_device()());
  api::CreateSnapshotsRequest creation;
  creation.add_names(name);
  const auto created = session.call_manager<api::CreateSnapshotsResponse>(creation);
  RETURN_IF_ERROR(created);
  TrackedVolume volume(session, created->snapshots(0).volume_id(), volume_name);
  Status status = use_snapshot(name);
  const Status deletion = volume.run_request([&](const std::string& current_name) {
    return delete_snapshot(session, replace_volume_name(name, current_name));
  });
  if (!deletion.is_ok()) {
    fmt::print(stderr, "twinblk: run `twinblk snapshot delete {}`, which failed: {}\n", name,
               deletion);
  }
  return status;
}

}  // namespace twinblk
