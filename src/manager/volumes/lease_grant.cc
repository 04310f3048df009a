#include "manager/volumes/lease_grant.h"

#include "metadata/incarnation.h"
#include "proto/lease_grant.pb.h"

namespace twinblk {

Future<Result<LeaseGrant>> prepare_attach(ManagerContext& context, const proto::NodeRecord& host,
                                          const proto::VolumeRecord& volume, Duration timeout) {
  const Endpoint endpoint = get_volume_endpoint(host, volume);
  LeaseGrant grant;
  // I7: the present holder reports its last trim when it acquires the lease again.
  if (!context.loop.get_cluster_version().allows(Release::kVersion2) ||
      volume.lease().host() == host.name()) {
    const Result<proto::EmptyResponse> ping = co_await context.ping_shard(endpoint, timeout);
    CO_RETURN_IF_ERROR(ping);
    co_return grant;
  }
  proto::PrepareAttachRequest request;
  request.set_volume_id(volume.id());
  const auto response =
      co_await context.call_shard<proto::PrepareAttachResponse>(endpoint, request, timeout);
  // A shard that is starting answers pings before it has the method.
  if (response.get_status().get_code() == ErrorCode::kUnsupported) {
    co_return grant;
  }
  CO_RETURN_IF_ERROR(response);
  // I21: these are the checks that precede the host's own request for the lease.
  Status status = co_await context.store.verify_position(host.name(), response->position());
  if (status.is_ok()) {
    status = co_await context.replicas.check_recent_term();
  }
  if (status.is_ok() &&
      is_registered_process(host, get_volume_shard(host, volume), response->incarnation())) {
    grant.holder.set_host(host.name());
    grant.holder.set_incarnation(response->incarnation());
    grant.nonce = response->nonce();
  }
  co_return grant;
}

}  // namespace twinblk
