#pragma once

#include <cstdint>
#include <functional>

#include "base/synchronization.h"
#include "metadata/manager_client.h"
#include "metadata/shard_options.h"

namespace twinblk {

class RpcServer;

// One shard's right to act for its node (I25). The managers enforce it; this class lets a process
// that has lost it stop, and keeps its cluster version current. The constructor's arguments outlive
// it, and it outlives its Futures.
class ShardRegistration {
 public:
  ShardRegistration(EventLoop& loop, ManagerClient& manager, const ShardOptions& shard);

  // Answers the managers' probes, which keep another process from taking the node's name, and their
  // requests to the journal.
  void register_methods(RpcServer& server) const;

  // Returns the device generation. It retries until the shard is registered or rejected.
  Future<Result<std::uint64_t>> register_shard(proto::NodeRole role, std::uint64_t format_id,
                                               std::uint64_t high_water_mark);

  // What the registered device must raise its high-water mark to, if it was rolled back.
  std::uint64_t get_required_mark() const { return required_mark_; }
  std::uint64_t get_machine_generation() const { return machine_generation_; }

  // These require a registered shard. `node` may be any node's record, of any age.
  void observe_node(const proto::NodeRecord& node);
  // For a shard that does not receive its node's record otherwise. It fetches the record
  // periodically while `may_be_superseded` returns true, and registers again after a restore
  // that lacks the registration. It runs until it is cancelled.
  Future<> poll_node_record(std::function<bool()> may_be_superseded);

  // Completes with kAlreadyExists or kFenced when another process has the node's name. That is
  // final. It resumes its caller from the event loop, so the caller may destroy the observers.
  Future<Status> wait_for_rejection();

 private:
  Future<> register_after_restores();
  void record_rejection(Status rejection);

  EventLoop& loop_;
  ManagerClient& manager_;
  const ShardOptions& shard_;
  proto::NodeRole role_ = proto::NODE_ROLE_UNSPECIFIED;
  std::uint64_t format_id_ = 0;
  std::uint64_t incarnation_count_ = 0;  // Of the node, when this process registered.
  std::uint64_t required_mark_ = 0;
  std::uint64_t machine_generation_ = 0;
  Status rejection_;
  Condition rejected_;
  Future<> version_follower_;
};

}  // namespace twinblk
