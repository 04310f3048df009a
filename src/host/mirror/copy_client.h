#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/root_version.h"
#include "host/mirror/copy_call_window.h"
#include "host/mirror/copy_report.h"
#include "host/mirror/copy_service.h"
#include "host/mirror/detection/peer_monitor.h"
#include "host/mirror/host_directory.h"
#include "rpc/rpc_client.h"

namespace twinblk {

// The collaborators that every CopyClient of a shard shares.
struct CopyTransport {
  EventLoop& loop;
  RpcClient& rpc_client;
  HostDirectory& directory;
  CopyService& local_service;
  std::string local_host;
  std::vector<Endpoint> managers;
  std::unique_ptr<PeerMonitor> peer_monitor = std::make_unique<PeerMonitor>(
      PeerContext{loop, rpc_client, directory, local_service, local_host, managers});
  // By host.
  std::map<std::pair<std::string, CopyCallKind>, CopyCallWindow> call_windows;
};

// One lease holder's access to the copies of one volume's log, whether local or remote.
class CopyClient {
 public:
  using Predicate = std::function<bool(const CopyReports&)>;

  CopyClient(CopyTransport& transport, const proto::VolumeRecord& record, Epoch lease_epoch)
      : transport_(transport),
        volume_id_(VolumeId{record.id()}),
        shard_key_(record.shard_key()),
        lease_epoch_(lease_epoch) {}

  EventLoop& get_loop() const { return transport_.loop; }
  const HostDirectory& get_directory() const { return transport_.directory; }
  CopyService& get_local_service() const { return transport_.local_service; }
  const std::string& get_local_host() const { return transport_.local_host; }
  PeerMonitor& get_peer_monitor() const { return *transport_.peer_monitor; }
  Peer& get_peer(const std::string& host) const {
    return get_peer_monitor().get_peer(host, shard_key_);
  }
  std::uint32_t get_shard_key() const { return shard_key_; }
  VolumeId get_volume_id() const { return volume_id_; }
  Epoch get_lease_epoch() const { return lease_epoch_; }
  // The device generation in the directory's record of `host`, or zero.
  std::uint64_t get_registered_generation(const std::string& host) const;

  CopyCallWindow& get_call_window(const std::string& host, CopyCallKind kind) const {
    return transport_.call_windows.try_emplace({host, kind}, transport_.loop, kind).first->second;
  }

  // The arguments are consumed before the function returns.
  template <typename Response, typename Request>
  Future<Result<Message<Response>>> call(const std::string& host, const Message<Request>& request,
                                         CallOptions options) const {
    if (host == transport_.local_host) {
      auto response = transport_.local_service.handle_request(request);
      return response.is_ready() || options.waits_while_peer_answers
                 ? std::move(response)
                 : limit_duration(transport_.loop, options.timeout, std::move(response));
    }
    const Result<Endpoint> endpoint = find_endpoint(host);
    if (!endpoint.is_ok()) {
      return Future<Result<Message<Response>>>::make_ready(endpoint.get_status());
    }
    return transport_.rpc_client.call<Response>(*endpoint, request.body, options, request.payload);
  }

  // `host` is another host.
  Result<std::shared_ptr<rpc::ClientConnection>> get_connection(const std::string& host,
                                                                Channel channel) const;
  // Call once for each record, in order.
  Channel choose_channel(std::uint64_t block_count) const;

  // Fences earlier leases on `hosts` and returns the reports of those that answered. Once
  // `is_sufficient` holds, it waits only `grace_period` for the rest.
  Future<CopyReports> inspect_copies(std::set<std::string> hosts, Predicate is_sufficient,
                                     Duration grace_period) const;
  // The same, but after `grace_period` it still waits for the hosts that are not silent.
  Future<CopyReports> inspect_live_copies(std::set<std::string> hosts, Predicate is_sufficient,
                                          Duration grace_period) const;
  // As inspect_copies(), without a fence; the reports list no records.
  Future<CopyReports> probe_hosts(std::set<std::string> hosts, Predicate is_sufficient,
                                  Duration grace_period) const;

  // `incarnation` and `anchor` are as in proto::TrimLogRequest.
  Future<Status> trim_copy(const std::string& host, Sequence sequence,
                           std::uint64_t incarnation = 0, RootVersion anchor = {}) const;

 private:
  struct Query;

  Result<Endpoint> find_endpoint(const std::string& host) const;
  Future<CopyReports> query_hosts(Epoch fence_epoch, std::set<std::string> hosts,
                                  Predicate is_sufficient, Duration grace_period,
                                  bool waits_for_live_hosts = false) const;
  Future<> query_host(std::string host, Query& query) const;

  CopyTransport& transport_;
  VolumeId volume_id_;
  std::uint32_t shard_key_;
  Epoch lease_epoch_;
  mutable std::uint32_t large_record_score_ = 0;
};

}  // namespace twinblk
