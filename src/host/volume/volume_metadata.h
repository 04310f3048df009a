#pragma once

#include "base/root_version.h"
#include "base/synchronization.h"
#include "host/volume/shard_context.h"
#include "host/volume/usage_counter.h"
#include "host/volume/volume_keys.h"
#include "proto/control.pb.h"

namespace twinblk {

// A shard's latest known record of one volume, and the calls that change it.
class VolumeMetadata {
 public:
  VolumeMetadata(ShardContext& context, proto::VolumeRecord record,
                 const VolumeStatistics& statistics)
      : context_(context),
        record_(std::move(record)),
        usage_(context.identity, record_, statistics) {}

  VolumeId get_id() const { return VolumeId{record_.id()}; }
  // The object stays valid, but its fields are replaced at any suspension.
  const proto::VolumeRecord& get_record() const { return record_; }
  // False while the record may be older than this object.
  bool has_linearizable_read() const { return has_linearizable_read_; }
  bool is_deleted() const { return is_deleted_; }
  // The attachment's generation if it is to this host, and otherwise zero.
  std::uint64_t get_local_generation() const;
  // Identifies the export that this host must have; zero if it must have none.
  std::uint64_t get_local_export_id() const;
  VolumeRate get_rate() const;
  // Empty unless the volume is exported here.
  VolumeKeys& get_keys() { return keys_; }
  UsageCounter& get_usage() { return usage_; }
  const UsageCounter& get_usage() const { return usage_; }

  // These ignore a record that is older than the known one.
  void apply_record(const proto::VolumeRecord& record);
  void apply_view(const proto::VolumeView& view);
  void mark_deleted();

  // Reads the record linearizably. Success shows that a manager with a quorum is answering.
  Future<Status> refresh_record();
  // While a migration is open, repeats refresh_record() until it succeeds, because the other host
  // may know a larger size.
  Future<> refresh_size();
  // Sets the volume and the caller, and returns the record that the transition produced. After a
  // failure, whose outcome may be unknown, it tries to read the record again (I8).
  Future<Result<proto::VolumeRecord>> update_lease(proto::UpdateLeaseRequest request);

  // Where this process stopped committing to the last fragment that it wrote. It outlives leases.
  struct CommittedEnd {
    Epoch epoch{};
    Sequence sequence{};
  };
  const CommittedEnd& get_committed_end() const { return committed_end_; }
  void set_committed_end(CommittedEnd end) { committed_end_ = end; }

  // B5. Every later root descends from a completed commit, so its version is an anchor under any
  // lease. update_lease() stores the highest that is known.
  RootVersion get_root_anchor() const {
    return merge_anchors(root_anchor_, decode_root_anchor(record_));
  }
  void raise_root_anchor(RootVersion anchor) { root_anchor_ = merge_anchors(root_anchor_, anchor); }

  // The size that the vhost-user guest was told, here or by a migration's source. Zero is unknown.
  std::uint64_t get_guest_size_bytes() const { return guest_size_bytes_; }
  void set_guest_size_bytes(std::uint64_t size_bytes) { guest_size_bytes_ = size_bytes; }

  // Signals a change of the record or of any other state that the volume's coroutines wait for,
  // except progress of individual writes.
  void notify_changed() { changed_.notify_all(); }
  Future<> wait_for_change() { return changed_.wait(); }
  // Completes once the record's epoch differs from `epoch`.
  Future<> wait_for_new_epoch(std::uint64_t epoch);

 private:
  ShardContext& context_;
  proto::VolumeRecord record_;
  UsageCounter usage_;
  bool is_deleted_ = false;
  bool has_linearizable_read_ = false;
  CommittedEnd committed_end_;
  RootVersion root_anchor_;
  std::uint64_t guest_size_bytes_ = 0;
  Semaphore size_refresh_{1};
  TimePoint size_query_time_ = TimePoint::min();  // The start of the latest successful one.
  Condition changed_;
  VolumeKeys keys_{context_.loop, context_.manager, get_id()};
};

}  // namespace twinblk
