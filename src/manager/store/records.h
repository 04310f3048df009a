#pragma once

// The keys and the encoding of the managers' records; see docs/reference/formats/metadata.md.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/cluster_version.h"
#include "base/status.h"
#include "io/net/network.h"
#include "metadata/lease/root_lease_transitions.h"
#include "metadata/metadata_store.h"
#include "metadata/record_keys.h"
#include "proto/manager.pb.h"
#include "proto/metadata.pb.h"
#include "proto/restore.pb.h"

namespace twinblk {

inline constexpr std::uint32_t kRecordFormatVersion = 1;
inline constexpr std::size_t kMaxTransactionKeyCount = 100;
inline constexpr int kVolumeCounterBits = 40;

inline constexpr std::string_view kClusterKey = "cluster";
inline constexpr std::string_view kMarkKeyPrefix = "marks/";

std::string make_name_key(std::string_view volume_name);
std::string make_mark_key(std::string_view node_name, std::uint32_t shard_index);

// Accepts only names that need no escaping in a path, URI, key or metric label. `kind` names the
// parameter in the error.
Status validate_name(std::string_view kind, std::string_view name);

// "host", "storage" or "manager", as in certificates.
std::string_view get_role_name(proto::NodeRole role);

bool is_volume_id_allocated(const proto::ClusterRecord& cluster, std::uint64_t volume_id);
// True if the id has the cluster's prefix, and its counter has not reached it.
bool is_volume_id_ahead(const proto::ClusterRecord& cluster, std::uint64_t volume_id);

// These require a node with at least one shard.
std::uint32_t get_shard_index(const proto::NodeRecord& host, const proto::VolumeRecord& volume);
const proto::ShardRecord& get_volume_shard(const proto::NodeRecord& host,
                                           const proto::VolumeRecord& volume);
Endpoint get_volume_endpoint(const proto::NodeRecord& host, const proto::VolumeRecord& volume);

// True once every shard has registered.
bool is_fully_registered(const proto::NodeRecord& node);

// A transaction does not know its own revision, so it stores zero in the fields that name it. This
// replaces those zeroes in a record that etcd stored at `revision`; its next write keeps the
// values.
template <typename Record>
void resolve_own_revision(Record& record, Revision revision) {
  if constexpr (std::is_same_v<Record, proto::NodeRecord>) {
    record.set_first_revision(record.first_revision() != 0 ? record.first_revision() : revision);
  } else if constexpr (std::is_same_v<Record, proto::VolumeRecord>) {
    record.set_last_fragment_revision(
        record.last_fragment_revision() != 0 ? record.last_fragment_revision() : revision);
  }
}

// The format version of the generation record is the cluster version.
template <typename Record>
inline constexpr std::uint32_t kMaxFormatVersion =
    std::is_same_v<Record, proto::GenerationRecord> ? to_integer(kCurrentRelease)
                                                    : kRecordFormatVersion;

// Prepares a record to be stored.
template <typename Record>
void set_stored_fields(Record& record) {
  record.clear_revision();
  record.set_format_version(
      std::clamp(record.format_version(), kRecordFormatVersion, kMaxFormatVersion<Record>));
}

// A missing key gives an empty record with revision zero.
template <typename Record>
Result<Record> parse_record(const KeyValue& entry) {
  Record record;
  if (!entry.value) {
    return record;
  }
  bool is_valid = record.ParseFromString(*entry.value);
  if constexpr (std::is_same_v<Record, proto::NodeRecord>) {
    is_valid = is_valid && !record.shards().empty();
  }
  // Another version may have changed the other fields, so this comes first.
  if (record.format_version() > kMaxFormatVersion<Record>) {
    return make_error(ErrorCode::kCorruption,
                      "etcd key={} has format_version={}, expected {}; run the version of twinblk "
                      "that wrote it",
                      entry.key, record.format_version(), kMaxFormatVersion<Record>);
  }
  if (!is_valid || record.format_version() == 0) {
    return make_error(ErrorCode::kCorruption,
                      "etcd key={} is not a valid record with format_version={}", entry.key,
                      kRecordFormatVersion);
  }
  record.set_revision(entry.revision);
  resolve_own_revision(record, entry.revision);
  return record;
}

// Stores `record` on the condition that its key still has record.revision().
template <typename Record>
void add_conditional_write(Transaction& transaction, const std::string& key, Record record) {
  transaction.comparisons.push_back({key, record.revision()});
  set_stored_fields(record);
  transaction.mutations.push_back({key, record.SerializeAsString()});
}

}  // namespace twinblk
