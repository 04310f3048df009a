#pragma once

#include <map>
#include <memory>

#include "host/snapshot/snapshot_volume.h"
#include "host/volume/shard_context.h"
#include "metadata/coalesced_read.h"
#include "rpc/message.h"

namespace twinblk {

class RpcServer;

// Makes one shard's read-only exports follow their records. It reads those when it starts, when a
// manager asks, after a restore, and periodically while it has an export.
class SnapshotExporter {
 public:
  explicit SnapshotExporter(ShardContext& context)
      : context_(context), task_(sync_continuously()) {}

  void register_methods(RpcServer& server);

 private:
  struct ServedExport {
    std::string name;
    std::string socket_path;
    std::unique_ptr<SnapshotVolume> volume;
    std::unique_ptr<Export> guest_export;
  };

  Future<> sync_continuously();
  Future<Status> sync_exports();
  Status start_export(const proto::SnapshotExportRecord& record);
  Future<Result<Message<proto::SyncSnapshotExportsResponse>>> handle_sync(std::uint64_t export_id);

  ShardContext& context_;
  std::map<std::uint64_t, ServedExport> exports_;  // By id.
  bool is_synchronized_ = false;
  std::uint64_t metadata_generation_ = 0;  // At the start of the latest read.
  CoalescedRead sync_{[this] { return sync_exports(); }};
  Future<> task_;
};

}  // namespace twinblk
