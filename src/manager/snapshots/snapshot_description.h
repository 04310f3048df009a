#pragma once

#include <map>
#include <string>
#include <vector>

#include "manager/snapshots/snapshot_records.h"

namespace twinblk {

// Converts records to the operator API's messages.
class SnapshotDescriber {
 public:
  explicit SnapshotDescriber(const ManagerContext& context);

  admin::v1::Snapshot describe_snapshot(const std::string& volume_name,
                                        const proto::SnapshotRecord& record) const;

 private:
  std::multimap<std::uint64_t, std::string> attached_hosts_;  // By snapshot id.
};

}  // namespace twinblk
