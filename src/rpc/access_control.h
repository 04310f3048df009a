#pragma once

// Capabilities: which host may call a method about which volume (I23).

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <string>
#include <type_traits>
#include <vector>

#include "base/status.h"
#include "io/net/network.h"
#include "proto/security.pb.h"

namespace twinblk {
namespace proto {
class InspectCopyRequest;
class ListVolumeUnitsRequest;
class ReadFrozenChunkRequest;
class ReadImageRequest;
class ReadRootRequest;
class ReadUnitRequest;
class VerifyUnitRequest;
}  // namespace proto

// What a host's request needs.
struct AccessRequest {
  std::uint64_t object_id = 0;
  bool is_read_only = false;
  std::uint64_t lease_epoch = 0;  // That the request acts under, if it names one.
  bool needs_capability = true;
};

// Every request with a volume_id needs full access, unless it is listed here. A host serves a
// ReadImageRequest only to its own shards.
template <typename Request>
AccessRequest get_required_access(const Request& request) {
  if constexpr (std::is_same_v<Request, proto::InspectCopyRequest>) {
    // Without a lease it only asks whether the receiver has room for a mirror.
    if (request.lease_epoch() == 0) {
      return {.needs_capability = false};
    }
  }
  if constexpr (std::is_same_v<Request, proto::ReadImageRequest> ||
                !requires { request.volume_id(); }) {
    return {.needs_capability = false};
  } else if constexpr (requires { request.lease_epoch(); }) {
    return {.object_id = request.volume_id(), .lease_epoch = request.lease_epoch()};
  } else {
    return {request.volume_id(), std::is_same_v<Request, proto::VerifyUnitRequest> ||
                                     std::is_same_v<Request, proto::ListVolumeUnitsRequest> ||
                                     std::is_same_v<Request, proto::ReadFrozenChunkRequest> ||
                                     std::is_same_v<Request, proto::ReadRootRequest> ||
                                     std::is_same_v<Request, proto::ReadUnitRequest>};
  }
}

Result<proto::SignedCapability> sign_capability(Network& network,
                                                const proto::Capability& capability);

// The capabilities that hosts have presented to one server. They last as long as the process.
class AccessTable {
 public:
  explicit AccessTable(Network& network) : network_(network) {}

  Status add_capability(const PeerIdentity& peer, const proto::SignedCapability& presented);
  // Ends the object's capabilities below `version`, including those that are presented later.
  void raise_version(std::uint64_t object_id, std::uint64_t version);
  // Ends the capabilities of former leases, and those whose dependents no longer exist. `list`
  // answers a request with get_listed_revision().
  void apply_versions(const proto::AccessVersionList& list);
  std::int64_t get_listed_revision() const { return listed_revision_; }
  // Fails with kFenced if the peer's lease may have ended, and otherwise with
  // kPermissionDenied. It restricts only the role "host", and does not allocate if it succeeds.
  Status check_access(const PeerIdentity& peer, AccessRequest request) const;

 private:
  struct Grant {
    std::string host;
    bool is_read_only = false;
  };
  struct Grants {
    std::uint64_t version = 0;
    absl::InlinedVector<Grant, 1> by_host;  // Sorted.
  };

  struct Dependent {
    std::uint64_t version = 0;
    std::uint64_t revision = 0;  // Of etcd, at which it existed.
    std::uint64_t unreadable_record_id = 0;
  };
  using DependentVersions = absl::flat_hash_map<std::uint64_t, Dependent>;  // By object id.

  const Grant* find_grant(std::uint64_t object_id, const std::string& host) const;
  Status verify_signer(const proto::SignedCapability& presented);
  Status add_holder(const PeerIdentity& peer, const proto::SignedCapability& presented);
  bool is_current(const DependentVersions::value_type& dependent) const;
  Status add_reader(const PeerIdentity& peer, const proto::SignedCapability& presented);
  bool is_reader(std::uint64_t object_id, const std::string& host) const;

  Network& network_;
  absl::flat_hash_map<std::uint64_t, Grants> objects_;
  // The capabilities that have dependents, by object id and host.
  absl::flat_hash_map<std::uint64_t, absl::flat_hash_map<std::string, DependentVersions>> readers_;
  // The volumes and snapshot exports at listed_revision_.
  absl::flat_hash_set<std::uint64_t> listed_ids_;
  std::int64_t listed_revision_ = 0;
};

// The capabilities that one client presents.
class CapabilityStore {
 public:
  struct Entry {
    proto::SignedCapability capability;
    std::uint64_t version = 0;
    std::uint64_t reader_version = 0;
    std::uint64_t serial_number = 0;  // Differs for each stored capability, and is not zero.
  };

  // Ignores a capability that is invalid, or older than the stored one.
  void store_capability(const proto::SignedCapability& capability);
  // Returns null if there is none.
  const Entry* find_entry(std::uint64_t object_id) const;
  std::vector<std::uint64_t> list_object_ids() const;

  // Called when a server refuses a request about the object.
  std::function<void(std::uint64_t object_id)> on_denial;

 private:
  absl::flat_hash_map<std::uint64_t, Entry> entries_;
  std::uint64_t last_serial_number_ = 0;
};

}  // namespace twinblk
