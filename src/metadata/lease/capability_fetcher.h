#pragma once

#include <cstdint>
#include <map>

#include "metadata/manager_client.h"

namespace twinblk {

// Gets the capabilities of an RpcClient from the managers. It replaces one that a server has
// refused, and all of them when the TLS files change, since their signer may lose its trust.
class CapabilityFetcher {
 public:
  CapabilityFetcher(EventLoop& loop, RpcClient& rpc_client, ManagerClient& manager_client);
  CapabilityFetcher(const CapabilityFetcher&) = delete;
  CapabilityFetcher& operator=(const CapabilityFetcher&) = delete;
  ~CapabilityFetcher() { store_.on_denial = nullptr; }

  // Completes when a manager has issued or refused the capability.
  Future<> fetch_capability(std::uint64_t object_id);
  // The same, unless a capability of at least `min_version` is stored.
  Future<> fetch_missing_capability(std::uint64_t object_id, std::uint64_t min_version);
  // The same for the capability to read an ancestor or a legacy layer of this host's volumes.
  Future<Status> fetch_reader_capability(std::uint64_t object_id);

 private:
  Future<Status> request_capability(std::uint64_t object_id, bool includes_reader,
                                    Duration timeout);
  Future<Status> request_until_answered(std::uint64_t object_id, bool includes_reader);
  Future<Status> request_renewal(std::uint64_t object_id);
  void start_replacement(std::uint64_t object_id);
  Future<> replace_capability(std::uint64_t object_id);
  Future<> renew_after_rotations(Network& network);

  EventLoop& loop_;
  CapabilityStore& store_;
  ManagerClient& manager_client_;
  std::map<std::uint64_t, Future<>> replacements_;  // By object id.
  Future<> renewal_task_;
};

}  // namespace twinblk
