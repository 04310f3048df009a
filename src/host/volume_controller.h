#pragma once

#include <memory>

#include "host/attached_volume.h"
#include "host/lease_session.h"
#include "host/volume_metadata.h"

namespace twinblk {

// Makes a shard's state follow one volume's record: it exports the volume while it is attached
// here, and acquires the lease when it is attached or when the holder of a local copy's log is
// silent.
class VolumeController {
 public:
  VolumeController(ShardContext& context, proto::VolumeRecord record);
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

  // Ends the session if its lease is below `epoch`.
  void release_lease_below(Epoch epoch);

  // See AdoptVolumeRequest and DestageVolumeRequest.
  Future<Result<proto::AdoptVolumeResponse>> wait_until_adopted(std::uint64_t generation);
  Future<Status> wait_until_destaged(std::uint64_t operation_id);
  proto::VolumeReport create_report() const;

 private:
  Future<> follow_record();
  void update_export();
  void stop_session();
  Future<> acquire_lease_when_due();
  TimePoint find_acquisition_time();
  Future<Status> acquire_lease();

  ShardContext& context_;
  VolumeMetadata metadata_;
  VolumeStatistics statistics_;
  // When the present holder was first seen, and when its fragment was first seen to be outdated.
  std::uint64_t observed_lease_epoch_ = 0;
  TimePoint lease_observation_time_;
  TimePoint outdated_fragment_time_ = TimePoint::max();
  int waiting_request_count_ = 0;
  std::unique_ptr<AttachedVolume> attached_;
  std::unique_ptr<LeaseSession> session_;
  Result<std::unique_ptr<Export>> export_ = std::unique_ptr<Export>();
  TaskSet tasks_;
};

}  // namespace twinblk
