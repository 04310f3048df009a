#include "manager/etcd/member_client.h"

#include <algorithm>

#include "manager/etcd/etcd_requests.h"
#include "proto/etcd.grpc.pb.h"
#include "proto/etcd_startup.grpc.pb.h"

namespace twinblk {
namespace {

namespace api = etcdserverpb;

api::MemberIdRequest make_id_request(std::uint64_t member_id) {
  api::MemberIdRequest request;
  request.set_id(member_id);
  return request;
}

}  // namespace

const api::Member* find_member(const MemberList& members, const std::string& peer_url) {
  const auto member = std::ranges::find_if(members, [&](const api::Member& candidate) {
    return std::ranges::count(candidate.peer_urls(), peer_url) > 0;
  });
  return member == members.end() ? nullptr : &*member;
}

MemberClient::MemberClient(const GrpcCredentials& credentials, Endpoint endpoint, Duration timeout)
    : endpoint_(std::move(endpoint)),
      timeout_(timeout),
      channel_(create_grpc_channel(credentials, endpoint_)) {}

template <typename Stub, typename Request, typename Response>
Result<Response> MemberClient::call(grpc::Status (Stub::*method)(grpc::ClientContext*,
                                                                 const Request&, Response*),
                                    const Request& request) {
  grpc::ClientContext context;
  require_leader(context);
  set_grpc_timeout(context, timeout_);
  Stub stub(channel_);
  Response response;
  RETURN_IF_ERROR(
      convert_transport_status((stub.*method)(&context, request, &response), endpoint_));
  return response;
}

Result<RaftLogPosition> MemberClient::exchange_log_position(RaftLogPosition own_position) {
  etcd::v1::LogPosition request;
  request.set_term(own_position.term);
  request.set_index(own_position.index);
  const auto response = call(&etcd::v1::Startup::Stub::ExchangeLogPosition, request);
  RETURN_IF_ERROR(response);
  return RaftLogPosition{response->term(), response->index()};
}

Result<MemberList> MemberClient::list_members() {
  // In etcd 3.4 the list is the member's local state, which a linearizable read brings up to date.
  RETURN_IF_ERROR(call(&api::KV::Stub::Range, make_quorum_probe()));
  const auto response = call(&api::Cluster::Stub::MemberList, api::MemberListRequest());
  RETURN_IF_ERROR(response);
  return MemberList(response->members().begin(), response->members().end());
}

Result<std::string> MemberClient::read_value(const std::string& key) {
  api::RangeRequest request;
  request.set_key(key);
  const auto response = call(&api::KV::Stub::Range, request);
  RETURN_IF_ERROR(response);
  return response->kvs().empty() ? std::string() : response->kvs(0).value();
}

Result<MemberList> MemberClient::add_learner(const std::string& peer_url) {
  api::MemberAddRequest request;
  request.add_peer_urls(peer_url);
  request.set_is_learner(true);
  const auto response = call(&api::Cluster::Stub::MemberAdd, request);
  RETURN_IF_ERROR(response);
  return MemberList(response->members().begin(), response->members().end());
}

Status MemberClient::remove_member(std::uint64_t member_id) {
  return call(&api::Cluster::Stub::MemberRemove, make_id_request(member_id)).get_status();
}

Status MemberClient::promote_member(std::uint64_t member_id) {
  return call(&api::Cluster::Stub::MemberPromote, make_id_request(member_id)).get_status();
}

Result<api::StatusResponse> MemberClient::get_status() {
  return call(&api::Maintenance::Stub::Status, api::MaintenanceRequest());
}

Status MemberClient::move_leader(std::uint64_t member_id) {
  return call(&api::Maintenance::Stub::MoveLeader, make_id_request(member_id)).get_status();
}

}  // namespace twinblk
