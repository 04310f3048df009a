#pragma once

// The wrapped keys in the volumes' roots. docs/reference/formats/keys.md has the rules.

#include <cstdint>
#include <string>

#include "manager/operation.h"
#include "proto/encryption.pb.h"

namespace twinblk {

using WrappedKeys = google::protobuf::RepeatedPtrField<proto::WrappedKey>;

// Gives kTimeout while the root's replicas do not answer, and kRefused if the root is missing or
// below the anchor of the volume's record.
Future<Result<proto::Root>> read_volume_root(ManagerContext& context, std::uint64_t volume_id,
                                             std::uint64_t root_group_id);

Status require_key_source(const ManagerContext& context);
// These change the volume's record. The first also clears the pending key.
Future<Status> store_master_key_id(Operation& operation, std::uint64_t volume_id,
                                   std::uint64_t master_key_id);
// The lease holder then accepts only that key from a request that names the new record.
Future<Status> store_pending_key_id(Operation& operation, std::uint64_t volume_id,
                                    std::uint64_t key_id);

// Reads the source, and returns the id of the master key for a new volume key; zero only without a
// MasterKeySource. It fails if this manager seems to have another cluster's keys, and then sends
// the client to another manager if one has the right ones.
Future<Result<std::uint64_t>> select_master_key(Operation& operation);
// Fails if no manager can unwrap the volume's keys. Call it before a guest or a transfer comes to
// depend on them.
Future<Status> require_master_key(ManagerContext& context, const proto::VolumeRecord& volume);

// Adds a new key and those of the parent to the first root of a volume, if that is encrypted.
Future<Status> add_initial_keys(ManagerContext& context, proto::VolumeRecord& volume,
                                proto::Root& root);
// A parent may have been encrypted since add_initial_keys(). Call this once the clone's reference
// prevents that.
Future<Status> add_late_parent_keys(Operation& operation, const proto::VolumeRecord& clone);

// Answers a GetVolumeKeysRequest of `host`.
Future<Result<proto::GetVolumeKeysResponse>> issue_volume_keys(ManagerContext& context,
                                                               std::string host,
                                                               std::uint64_t volume_id);

}  // namespace twinblk
