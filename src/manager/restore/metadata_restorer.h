#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "manager/context.h"
#include "manager/restore/restore_plan.h"
#include "metadata/revocations.h"
#include "proto/admin_backup.pb.h"
#include "rpc/rpc_server.h"

namespace twinblk {

// Backs up and restores the metadata, and serves the nodes' journals. docs/guide/backup.md
// describes it.
class MetadataRestorer {
 public:
  MetadataRestorer(ManagerContext& context, std::shared_ptr<const RevocationStore> revocations);

  // `server` must be destroyed before this object.
  void register_methods(RpcServer& server);

  Future<Result<admin::v1::BackupMetadataResponse>> back_up_metadata();
  // A call that is interrupted leaves the metadata refused, and any manager can repeat it.
  // Concurrent calls, on any managers, complete one restore together. It fails with kUnavailable if
  // it waits while no node contacts this manager, so that the client uses another one.
  Future<Result<admin::v1::RestoreMetadataResponse>> restore_metadata(
      PeerIdentity caller, admin::v1::RestoreMetadataRequest request, Duration timeout);

 private:
  template <typename Response>
  using Reply = Future<Result<Message<Response>>>;

  // What this manager has collected for the restore that etcd's generation record names.
  struct Session {
    proto::GenerationRecord generation;  // As it was when the session began.
    RestoreSources sources;
    std::map<ReportingShard, Evidence> needed_replicas;
    std::set<ReportingShard> unregistered_shards;
    TimePoint next_transfer_time;
    // etcd's revision, and when it was first seen. It rises only while a manager writes a plan.
    Revision etcd_revision = 0;
    TimePoint etcd_change_time;
    std::vector<PeerIdentity> callers;  // Of the commands that have added their backups.
  };

  // One call of restore_metadata().
  struct Command {
    proto::MetadataSnapshot backup;
    std::set<std::string> lost_nodes;
    std::uint64_t restore_id = 0;  // Of the restore that it takes part in.
    std::uint64_t bound_generation = UINT64_MAX;
    bool abandons_refusals = false;
    PeerIdentity caller;
    std::uint64_t session_number = 0;  // Of the session that has its backup.
  };

  Reply<proto::SyncMetadataResponse> sync_metadata(const PeerIdentity& peer,
                                                   Message<proto::SyncMetadataRequest> request);
  Result<Message<proto::RestoreReportResponse>> accept_report(
      const PeerIdentity& peer, Message<proto::RestoreReportRequest> request);
  Future<Status> confirm_restore_id();

  Future<Result<admin::v1::RestoreMetadataResponse>> try_restore(Command& command);
  Future<Status> begin_restore(proto::GenerationRecord generation, const Command& command);
  Future<Status> begin_session();
  void update_needed_replicas(const Command& command);
  void apply_node_revocations(const proto::MetadataPosition& position,
                              const proto::MetadataEntry& revocations);
  void apply_source_revocations();
  void admit_reinstated_nodes(const Command& command) const;
  Status check_session_callers();
  Result<RestorePlan> make_plan(const Command& command, const FormerPlans& former_plans) const;
  Result<RestorePlan> make_former_plan(const RestoreSource& source, Evidence evidence,
                                       std::set<std::string> absent_nodes,
                                       std::string presumed_replica_node = {}) const;
  // Returns the verified ones, which may lift the refusals of `plan`.
  Result<FormerPlans> make_former_plans(const Command& command, const RestorePlan& plan) const;
  Future<Status> finish_restore(const Command& command, proto::GenerationRecord generation);
  Future<Status> write_plan(proto::GenerationRecord generation, const PlanValues& values,
                            bool is_staged);
  Future<Result<admin::v1::RestoreMetadataResponse>> describe_result(std::uint64_t generation);

  ManagerContext& context_;
  GuardedStore& store_;
  std::shared_ptr<const RevocationStore> revocations_;
  Semaphore attempt_limit_{1};
  std::optional<Session> session_;
  std::uint64_t session_count_ = 0;
  TimePoint node_contact_time_;             // Of the latest request from a host or storage node.
  std::uint64_t confirmed_restore_id_ = 0;  // Zero if no restore was running.
  CoalescedRead restore_confirmation_{[this] { return confirm_restore_id(); }};
};

}  // namespace twinblk
