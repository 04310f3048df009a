#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "manager/etcd/raft_log.h"
#include "proto/etcd.pb.h"
#include "rpc/grpc/grpc_support.h"

namespace twinblk {

using MemberList = std::vector<etcdserverpb::Member>;

// Returns null if no member has this peer URL.
const etcdserverpb::Member* find_member(const MemberList& members, const std::string& peer_url);

// Blocking calls to the client address of another member, each with a short timeout.
class MemberClient {
 public:
  MemberClient(const GrpcCredentials& credentials, Endpoint endpoint,
               Duration timeout = std::chrono::seconds(2));

  // Fails with kUnsupported if etcd, not its wrapper, answers.
  Result<RaftLogPosition> exchange_log_position(RaftLogPosition own_position);

  // Succeeds only if the member is part of a quorum, and then reflects every committed change.
  Result<MemberList> list_members();
  // A linearizable read. An absent key has an empty value.
  Result<std::string> read_value(const std::string& key);
  // Returns the new membership.
  Result<MemberList> add_learner(const std::string& peer_url);
  Status remove_member(std::uint64_t member_id);
  // Fails while the learner lags behind the leader.
  Status promote_member(std::uint64_t member_id);
  // Fails if the member knows no leader.
  Result<etcdserverpb::StatusResponse> get_status();
  // Only the leader accepts it. It returns once `member_id` is the leader.
  Status move_leader(std::uint64_t member_id);

 private:
  template <typename Stub, typename Request, typename Response>
  Result<Response> call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                     Response*),
                        const Request& request);

  Endpoint endpoint_;
  Duration timeout_;
  std::shared_ptr<grpc::Channel> channel_;
};

}  // namespace twinblk
