#include "rpc/access_control.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace twinblk {
namespace {

// The signer uses the same key for TLS. The context is longer than the 64 random bytes with which
// TLS 1.2 begins a signed message, and differs from the padding of TLS 1.3.
constexpr std::string_view kSignatureContext =
    "twinblk capability, version 1: a manager lets one host access one volume or image\n";

std::string make_signed_message(const std::string& encoded_capability) {
  return std::string(kSignatureContext) + encoded_capability;
}

Result<proto::Capability> parse_capability(const PeerIdentity& peer,
                                           const proto::SignedCapability& presented) {
  proto::Capability capability;
  if (!capability.ParseFromString(presented.capability()) || capability.host() != peer.name) {
    return make_error(ErrorCode::kPermissionDenied, "the capability was not issued to peer={}",
                      peer.name);
  }
  return capability;
}

}  // namespace

Result<proto::SignedCapability> sign_capability(Network& network,
                                                const proto::Capability& capability) {
  proto::SignedCapability result;
  result.set_capability(capability.SerializeAsString());
  Result<std::string> signature = network.sign_message(make_signed_message(result.capability()));
  RETURN_IF_ERROR(signature);
  result.set_signature(*std::move(signature));
  return result;
}

const AccessTable::Grant* AccessTable::find_grant(std::uint64_t object_id,
                                                  const std::string& host) const {
  const auto object = objects_.find(object_id);
  if (object == objects_.end()) {
    return nullptr;
  }
  const auto& grants = object->second.by_host;
  const auto grant = std::ranges::lower_bound(grants, host, {}, &Grant::host);
  return grant != grants.end() && grant->host == host ? &*grant : nullptr;
}

Status AccessTable::verify_signer(const proto::SignedCapability& presented) {
  const Result<PeerIdentity> signer =
      network_.verify_signature(make_signed_message(presented.capability()), presented.signature());
  RETURN_IF_ERROR(signer);
  if (signer->role != "manager") {
    return make_error(ErrorCode::kPermissionDenied,
                      "the capability was signed by name={} with role={}, not by a manager",
                      signer->name, signer->role);
  }
  return {};
}

Status AccessTable::add_capability(const PeerIdentity& peer,
                                   const proto::SignedCapability& presented) {
  if (!presented.has_reader()) {
    return add_holder(peer, presented);
  }
  // The two are renewed separately, so one may have a signer that is no longer trusted.
  Status status = presented.capability().empty() ? Status() : add_holder(peer, presented);
  RETURN_IF_ERROR(add_reader(peer, presented.reader()));
  return status;
}

bool AccessTable::is_current(const DependentVersions::value_type& dependent) const {
  if (std::cmp_less_equal(dependent.second.revision, listed_revision_) &&
      !listed_ids_.contains(dependent.first) &&
      !listed_ids_.contains(dependent.second.unreadable_record_id)) {
    return false;
  }
  const auto object = objects_.find(dependent.first);
  return object == objects_.end() || object->second.version <= dependent.second.version;
}

// The threads of a host present capabilities of different ages, so their dependents are merged.
Status AccessTable::add_reader(const PeerIdentity& peer, const proto::SignedCapability& presented) {
  const Result<proto::Capability> capability = parse_capability(peer, presented);
  RETURN_IF_ERROR(capability);
  RETURN_IF_ERROR(verify_signer(presented));
  DependentVersions& versions = readers_[capability->object_id()][peer.name];
  for (const proto::Capability::Dependent& dependent : capability->dependents()) {
    Dependent& known = versions[dependent.object_id()];
    known = {std::max(known.version, dependent.version()),
             std::max(known.revision, capability->version()),
             std::max(known.unreadable_record_id, dependent.unreadable_record_id())};
  }
  absl::erase_if(versions, [this](const auto& dependent) { return !is_current(dependent); });
  return {};
}

bool AccessTable::is_reader(std::uint64_t object_id, const std::string& host) const {
  const auto object = readers_.find(object_id);
  if (object == readers_.end()) {
    return false;
  }
  const auto reader = object->second.find(host);
  return reader != object->second.end() &&
         std::ranges::any_of(reader->second, std::bind_front(&AccessTable::is_current, this));
}

Status AccessTable::add_holder(const PeerIdentity& peer, const proto::SignedCapability& presented) {
  const Result<proto::Capability> parsed = parse_capability(peer, presented);
  RETURN_IF_ERROR(parsed);
  const proto::Capability& capability = *parsed;
  // A reader capability's version is no lease epoch, and would end the holder's access.
  if (!capability.dependents().empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "peer={} presented a reader capability as a lease holder's", peer.name);
  }
  if (const auto known = objects_.find(capability.object_id()); known != objects_.end()) {
    const Grant* grant = find_grant(capability.object_id(), peer.name);
    const bool is_granted = grant != nullptr && grant->is_read_only == capability.is_read_only();
    if (capability.version() < known->second.version ||
        (capability.version() == known->second.version && is_granted)) {
      return {};
    }
  }
  RETURN_IF_ERROR(verify_signer(presented));
  raise_version(capability.object_id(), capability.version());
  Grants& grants = objects_[capability.object_id()];
  auto* grant = std::ranges::lower_bound(grants.by_host, peer.name, {}, &Grant::host);
  if (grant == grants.by_host.end() || grant->host != peer.name) {
    grant = grants.by_host.insert(grant, {peer.name});
  }
  grant->is_read_only = capability.is_read_only();
  return {};
}

void AccessTable::raise_version(std::uint64_t object_id, std::uint64_t version) {
  if (Grants& grants = objects_[object_id]; grants.version < version) {
    grants = {version};
  }
}

void AccessTable::apply_versions(const proto::AccessVersionList& list) {
  for (int index = 0; index < std::min(list.object_ids_size(), list.versions_size()); ++index) {
    raise_version(list.object_ids(index), list.versions(index));
  }
  // A manager that lags would list ended dependents again.
  if (list.revision() < listed_revision_) {
    return;
  }
  if (list.is_complete()) {
    listed_ids_.clear();
  }
  for (const std::uint64_t object_id : list.removed_ids()) {
    listed_ids_.erase(object_id);
  }
  listed_ids_.insert(list.object_ids().begin(), list.object_ids().end());
  listed_revision_ = list.revision();
}

Status AccessTable::check_access(const PeerIdentity& peer, AccessRequest request) const {
  if (!request.needs_capability || peer.role != "host") {
    return {};
  }
  const auto object = objects_.find(request.object_id);
  const std::uint64_t version = object != objects_.end() ? object->second.version : 0;
  const Grant* grant = find_grant(request.object_id, peer.name);
  // An image is written with epoch 1, under version 0.
  if (grant != nullptr && (request.is_read_only || !grant->is_read_only) &&
      request.lease_epoch <= std::max<std::uint64_t>(version, 1)) {
    return {};
  }
  if (request.is_read_only && is_reader(request.object_id, peer.name)) {
    return {};
  }
  COUNT_PROBE("rpc.access_denied");
  if (request.lease_epoch != 0 && request.lease_epoch < version) {
    COUNT_PROBE("rpc.request_fenced");
  }
  return make_error(
      request.lease_epoch < version ? ErrorCode::kFenced : ErrorCode::kPermissionDenied,
      "host={} has no capability to {} volume_id={} at lease_epoch={}", peer.name,
      request.is_read_only ? "read" : "use", request.object_id,
      std::max(version, request.lease_epoch));
}

void CapabilityStore::store_capability(const proto::SignedCapability& capability) {
  proto::Capability contents;
  if (contents.ParseFromString(capability.capability()) && contents.object_id() != 0) {
    Entry& entry = entries_[contents.object_id()];
    if (contents.version() >= entry.version) {
      entry.capability.set_capability(capability.capability());
      entry.capability.set_signature(capability.signature());
      entry.version = contents.version();
      entry.serial_number = ++last_serial_number_;
    }
  }
  if (contents.ParseFromString(capability.reader().capability()) && contents.object_id() != 0) {
    Entry& entry = entries_[contents.object_id()];
    if (contents.version() >= entry.reader_version) {
      *entry.capability.mutable_reader() = capability.reader();
      entry.reader_version = contents.version();
      entry.serial_number = ++last_serial_number_;
    }
  }
}

std::vector<std::uint64_t> CapabilityStore::list_object_ids() const {
  std::vector<std::uint64_t> object_ids;
  object_ids.reserve(entries_.size());
  for (const auto& [object_id, entry] : entries_) {
    object_ids.push_back(object_id);
  }
  return object_ids;
}

const CapabilityStore::Entry* CapabilityStore::find_entry(std::uint64_t object_id) const {
  const auto entry = entries_.find(object_id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

}  // namespace twinblk
