#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "metadata/replica/metadata_replica.h"
#include "proto/security.pb.h"

namespace twinblk {

// Stands for the snapshot export whose record has `key` while that record is unreadable.
std::uint64_t make_unreadable_export_id(const std::string& key);

// The current capability version of each volume and snapshot export, by the revision that set it.
// A request then costs only as much as the leases that changed, and not the trims (I23).
class AccessVersionIndex {
 public:
  proto::AccessVersionList list_changes(const MetadataReplica& replica, Revision known_revision);

 private:
  struct Entry {
    std::uint64_t object_id = 0;
    std::uint64_t version = 0;
    Revision revision = 0;  // Not below that of the change.
  };

  static Entry decode_record(const KeyValue& record);
  void apply_record(const KeyValue& record);

  Revision revision_ = 0;
  std::map<std::string, Entry> entries_;  // By key.
  std::set<std::pair<Revision, std::string>> changes_;
  std::deque<Entry> removals_;   // In the order of their revisions.
  Revision first_revision_ = 0;  // `removals_` has all later ones.
};

}  // namespace twinblk
