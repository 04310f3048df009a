#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "io/loop/event_loop.h"
#include "metadata/cluster_binding.h"
#include "metadata/replica/drive_position_store.h"
#include "metadata/replica/journal_file.h"
#include "metadata/replica/metadata_replica.h"
#include "metadata/shard_options.h"
#include "proto/control.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk {

class RpcServer;

struct NodeJournalOptions {
  bool keeps_replica = false;
  // Returns the highest epoch in the write log, by volume id.
  std::function<std::map<std::uint64_t, std::uint64_t>()> list_log_epochs;
  // Describes the device's contents, so that the managers refuse one from another cluster. A device
  // that is unreadable has no format_id.
  std::function<proto::DeviceOrigin()> describe_device;
  DrivePositionStore* drive_positions = nullptr;  // Null on a host.
};

// What one shard of a host or storage node durably knows of the metadata: the latest position in
// its history, the records that the shard received most recently and, optionally, a replica of
// every key. Managers compare the position with etcd to detect a rollback (I21), and a restore
// rebuilds etcd from the rest (I22). Writes to the file trail the responses, except for deletions.
class NodeJournal {
 public:
  // Without shard.journal_file, as in tests of one component, it does nothing.
  NodeJournal(EventLoop& loop, RpcClient& rpc_client, const ShardOptions& shard,
              NodeJournalOptions options);

  // Of the metadata that this shard saw last. Each restore raises it.
  std::uint64_t get_generation() const { return position_.generation(); }
  // The payload for a request to a manager.
  BufferList encode_position() const { return encode_payload(make_request_position()); }
  // Records a manager's response. If it fails, with kUnavailable, the caller must not act on the
  // response. `body` outlives the result.
  Future<Status> accept_response(Endpoint manager, const google::protobuf::MessageLite& body,
                                 BufferList payload);
  // The same for a manager's request. Returns false unless the position in `payload` shows that the
  // manager's etcd has every revision that this shard has seen.
  bool accept_pushed_view(const proto::VolumeView& view, const BufferList& payload);
  proto::StoredObjects describe_stored_objects() const;
  // Waits up to a second until the file has what was accepted so far.
  Future<> wait_until_written();
  // An error if the file's latest write failed, or has been pending for 10 s.
  Status get_write_status() const;

  // `server` must be destroyed before this object.
  void register_methods(RpcServer& server);
  // Completes when a restore finds that its records lack this shard's registration. The caller must
  // stop using the registration before it suspends again, and then register again.
  Future<> wait_for_lost_registration();

 private:
  static constexpr Duration kSyncInterval = std::chrono::seconds(1);

  struct FormerContents {
    proto::RestoreReportRequest report;
    MetadataReplica replica;
  };

  void load_file();
  proto::MetadataPosition make_request_position() const;
  std::vector<proto::MetadataPosition> list_drive_positions() const;
  void bind_device();
  Status accept_position(const proto::MetadataPosition& position);
  void record_new_entries(proto::JournalUpdate update);
  void update_former_contents(const proto::JournalUpdate& update);
  void apply_update(const proto::JournalUpdate& update);
  void record_update(proto::JournalUpdate update);
  // `revision` is the result of encode_replica_pages().
  proto::JournalUpdate make_complete_update(Revision revision) const;
  proto::MetadataPosition make_position_with_terms() const;
  proto::RestoreReportRequest describe_contents() const;
  Future<> write_continuously();

  // node_journal_sync.cc
  Future<> sync_continuously();
  Future<Status> sync_with_manager(Endpoint manager);
  void accept_replica_page(proto::MetadataSnapshot page, std::uint64_t key_count);
  void replace_replica(MetadataReplica replica, const proto::MetadataPosition& position);
  Future<Result<Message<proto::UpdateReplicaResponse>>> update_replica(
      const PeerIdentity& peer, Message<proto::UpdateReplicaRequest> request);
  Future<> fetch_revision(std::string manager_name, Revision revision);
  Future<> join_restore(std::uint64_t restore_id);
  proto::MetadataEntry find_newest_revocations() const;
  proto::RestoreReportRequest make_report() const;
  Future<> send_report(Endpoint manager);

  EventLoop& loop_;
  RpcClient& rpc_client_;
  std::vector<Endpoint> managers_;
  std::uint32_t shard_index_;
  std::uint64_t incarnation_;
  JournalFile* file_;
  const RevocationStore* revocations_;  // May be null.
  ClusterBinding* binding_;             // Null without a label.
  NodeJournalOptions options_;
  bool is_registered_ = false;
  bool is_device_bound_ = false;
  bool has_lost_registration_ = false;
  Condition registration_lost_;

  proto::MetadataPosition position_;
  proto::TermList terms_;  // Of position_, which omits them. Empty if they are unknown.
  std::map<std::string, proto::MetadataEntry> recent_entries_;
  Revision dropped_revision_ = 0;
  std::map<std::uint64_t, FormerContents> former_contents_;  // By each refusal's restore_id.
  MetadataReplica replica_;
  proto::MetadataPosition replica_position_;
  proto::MetadataSnapshot replica_pages_;  // Of a transfer in progress.
  MetadataReplica received_replica_;       // Takes the entries of these pages if they are complete.
  std::uint64_t replica_replacement_count_ = 0;
  Future<> replica_release_;
  // Changes would give a current position to whatever the file held, so each start replaces it.
  bool needs_complete_replica_ = true;
  Revision durable_replica_revision_ = 0;
  TimePoint replica_sync_time_;  // When the replica was last current and the file was writable.
  TimePoint next_sync_time_;
  Duration sync_timeout_ = kSyncInterval;
  bool was_sync_refused_ = false;

  std::string unwritten_frames_;
  bool needs_replacement_ = true;  // The file may end with a torn frame, or frames were dropped.
  std::uint64_t update_count_ = 0;
  std::uint64_t attempted_update_count_ = 0;  // Those whose write has ended.
  Status write_status_;
  std::optional<TimePoint> write_start_time_;  // Of the pending write.
  Condition updated_;
  Condition written_;
  std::vector<Future<>> reports_;  // By manager.
  Future<> write_task_;
  Future<> sync_task_;
};

}  // namespace twinblk
