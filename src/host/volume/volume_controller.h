#pragma once

#include <absl/cleanup/cleanup.h>

#include <memory>
#include <optional>

#include "host/migration/volume_migration.h"
#include "host/volume/attached_volume.h"
#include "host/volume/lease_session.h"
#include "host/volume/volume_metadata.h"

namespace twinblk {

// Makes a shard's state follow one volume's record: it exports the volume while it is attached
// or migrating here, and acquires the lease when it is attached or when the holder of a local
// copy's log is silent.
class VolumeController {
 public:
  // With `has_granted_lease`, it begins with accept_granted_lease(record).
  VolumeController(ShardContext& context, const proto::VolumeRecord& record,
                   bool has_granted_lease);
  VolumeController(const VolumeController&) = delete;
  VolumeController& operator=(const VolumeController&) = delete;
  ~VolumeController();

  VolumeMetadata& get_metadata() { return metadata_; }
  // Null without the lease.
  LeaseSession* get_session() { return session_.get(); }
  // True if the volume is exported here or this host holds its lease.
  bool is_active() const { return attached_ != nullptr || session_ != nullptr; }
  // True if the record gives this host no role and no request is waiting on the controller.
  bool is_unused() const;

  // Keeps is_unused() false while the result exists.
  auto pin_controller() {
    ++waiting_request_count_;
    return absl::Cleanup([this] { --waiting_request_count_; });
  }

  VolumeMigration& get_migration() { return *migration_; }
  // Null unless the export that the record demands exists.
  AttachedVolume* find_current_export() const;
  bool may_peer_access(ByteRange range) {
    return !export_.is_ok() || *export_ == nullptr || (*export_)->may_peer_access(range);
  }
  Result<proto::AdoptVolumeResponse> describe_export() const;

  LeaseSession* get_session() const { return session_.get(); }
  // The transaction that produced `record` has given this process the lease. Call it at most once
  // for each lease, and only if the shard has forgotten no later record.
  void accept_granted_lease(const proto::VolumeRecord& record);
  // Requires that the record has just granted this process the lease.
  void start_session(std::optional<Handover> handover);
  void stop_session();
  // Stops the session, but frees its memory only after a migration's pause.
  void retire_session();
  // Ends the session if its lease is below `epoch`.
  void release_lease_below(Epoch epoch);

  // See AdoptVolumeRequest and DestageVolumeRequest.
  Future<Result<proto::AdoptVolumeResponse>> wait_until_adopted(std::uint64_t generation);
  Future<Status> wait_until_destaged(std::uint64_t operation_id);
  proto::VolumeReport create_report() const;
  const VolumeStatistics& get_statistics() const { return statistics_; }

 private:
  struct EndedExport {
    std::unique_ptr<AttachedVolume> volume;
    std::unique_ptr<Export> guest_export;
  };

  // True if this host has the export that the record demands, and no other.
  bool has_adopted_record() const;
  // Requires find_current_export().
  ExportName get_export_name() const;
  Future<> follow_record();
  Future<> end_export();
  Future<> keep_ended_export(EndedExport ended);
  void update_export();
  Future<> acquire_lease_when_due();
  TimePoint find_acquisition_time();
  // Null unless the lease belongs to the registered process of another host.
  Peer* find_running_holder() const;
  Future<bool> is_holder_reacquiring();
  Future<Status> acquire_lease();

  ShardContext& context_;
  VolumeStatistics statistics_;
  VolumeMetadata metadata_;
  // When the present holder was first seen, and when its fragment was first seen to be outdated.
  std::uint64_t observed_lease_epoch_ = 0;
  TimePoint lease_observation_time_;
  TimePoint outdated_fragment_time_ = TimePoint::max();
  // The managers refuse a takeover while they reach the holder, as when it waits for them.
  TimePoint takeover_refusal_time_;
  std::uint32_t takeover_refusal_count_ = 0;          // Since the holder's last contact.
  std::optional<std::uint64_t> granted_lease_epoch_;  // Until a session uses it.
  int waiting_request_count_ = 0;
  std::unique_ptr<AttachedVolume> attached_;
  std::unique_ptr<LeaseSession> session_;
  std::uint64_t session_generation_ = 0;  // The attachment that the session serves, or zero.
  // Of the session that was stopped last.
  Epoch stopped_lease_epoch_{};
  Sequence stopped_destaged_sequence_{};
  Result<std::unique_ptr<Export>> export_ = std::unique_ptr<Export>();
  std::optional<VolumeMigration> migration_;
  TaskSet ended_exports_;
  TaskSet tasks_;
};

}  // namespace twinblk
