#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/future.h"
#include "base/status.h"

namespace twinblk {

// Increases with every committed transaction. Zero denotes a key that does not exist.
using Revision = std::int64_t;

// It never exists, so its deletion is a write that creates no revision.
inline constexpr const char* kBarrierKey = "barrier";

struct KeyValue {
  std::string key;
  std::optional<std::string> value;  // Empty for a missing or deleted key.
  Revision revision = 0;             // Of the last modification.
  Revision read_revision = 0;        // Set by read_key(): the store's revision that it reflects.
};

struct KeyValueList {
  std::vector<KeyValue> entries;
  Revision revision = 0;  // The entries reflect every transaction through this revision.
};

struct Transaction {
  struct Comparison {
    std::string key;
    Revision expected_revision = 0;
  };
  struct Mutation {
    std::string key;
    std::optional<std::string> value;  // Empty deletes the key.
  };

  std::vector<Comparison> comparisons;  // At most 100.
  std::vector<Mutation> mutations;      // At most 100.
};

struct MemberCertificate {
  std::string serial_number;
  std::chrono::seconds lifetime;  // Until it expires.
};

// What each configured member presents to a new connection, by name. Empty if it is unreachable.
using MemberCertificates = std::map<std::string, std::optional<MemberCertificate>>;

// The cluster's key-value store (etcd), used by one thread. Every call completes in bounded time.
// After kUnavailable or kTimeout a transaction may still commit. Commits are linearizable. A read
// can be stale and a watch can drop a revision, except through a VerifiedStore.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  virtual Future<Result<KeyValue>> read_key(std::string key) = 0;
  // Returns one snapshot, in key order.
  virtual Future<Result<KeyValueList>> read_prefix(std::string prefix) = 0;
  // Returns the new revision, or kConflict if a comparison failed.
  virtual Future<Result<Revision>> commit(Transaction transaction) = 0;
  // Returns the current revision, obtained through the consensus log. It changes no key.
  virtual Future<Result<Revision>> commit_barrier() {
    return commit({.mutations = {{kBarrierKey, std::nullopt}}});
  }
  // Returns the changes after `revision` in commit order, waiting a bounded time for the first;
  // the list may be empty. Returns kNotFound if that history is gone: call read_prefix again.
  virtual Future<Result<KeyValueList>> wait_for_changes(std::string prefix, Revision revision) = 0;
  // Describes each member that is unreachable, does not vote or is not configured, and each alarm.
  virtual Future<std::vector<Status>> list_member_errors() { co_return std::vector<Status>(); }
  virtual bool has_member(std::string_view /*name*/) const { return false; }
  virtual Future<MemberCertificates> list_member_certificates() { co_return MemberCertificates(); }
};

}  // namespace twinblk
