#pragma once

#include <cstdint>
#include <map>

#include "metadata/manager_client.h"

namespace twinblk {

// Gets the capabilities of an RpcClient from the managers. It replaces one that a server has
// refused, as happens after a change of the certificate authority.
class CapabilityFetcher {
 public:
  CapabilityFetcher(EventLoop& loop, RpcClient& rpc_client, ManagerClient& manager_client);
  CapabilityFetcher(const CapabilityFetcher&) = delete;
  CapabilityFetcher& operator=(const CapabilityFetcher&) = delete;
  ~CapabilityFetcher() { store_.on_denial = nullptr; }

  // Completes when a manager has issued or refused the capability. A migration's destination calls
  // it before it has `lease_epoch`, so one with a lower version is replaced shortly afterwards.
  Future<> fetch_capability(std::uint64_t object_id, Epoch lease_epoch);

 private:
  Future<Status> request_capability(std::uint64_t object_id, Duration timeout);
  void start_replacement(Duration delay, std::uint64_t object_id);
  Future<> replace_capability(Duration delay, std::uint64_t object_id);

  EventLoop& loop_;
  CapabilityStore& store_;
  ManagerClient& manager_client_;
  std::map<std::uint64_t, Future<>> replacements_;  // By object id.
};

}  // namespace twinblk
