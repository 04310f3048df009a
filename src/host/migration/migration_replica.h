#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "host/migration/image_prefetcher.h"
#include "host/migration/migration_link.h"
#include "host/mirror/copy_client.h"
#include "host/volume/dirty_index.h"

namespace twinblk {

// What the destination needs to serve a volume without recovering its log.
struct Handover {
  DirtyIndex index;  // The source acknowledged no record beyond it, and has stopped.
  std::uint64_t released_epoch = 0;
  std::vector<proto::Copy> copies;  // For the first fragment; empty if too few hosts answered.
  std::unique_ptr<CacheView> cache_view;  // Current as of the index, and without a backend.
};

// The destination's preparation for a move: it follows the source's index and hot set, and keeps
// reports of and connections to the hosts that its first fragment may use.
class MigrationReplica {
 public:
  MigrationReplica(ShardContext& context, VolumeMetadata& metadata, ReadStatistics& statistics);

  std::uint64_t get_migration_id() const { return migration_id_; }
  // True once a move would find the index current and the hot set sent, or not worth waiting for.
  bool is_ready() const;
  // Makes the source release its lease. Returns nothing if it does not answer in time; it may have
  // released the lease nevertheless. Call it once.
  Future<std::optional<Handover>> request_handover();

 private:
  Future<> pull_continuously();
  // The index and the hot set stay consistent if it is cancelled.
  Future<Result<proto::PullChangesResponse>> pull_changes(bool should_release);
  Future<Status> apply_headers(const proto::PullChangesResponse& response);
  Future<Status> import_hot_blocks(const Message<proto::PullChangesResponse>& response);
  void reset_state(Sequence applied_sequence);
  void reset_hot_set();
  Future<> remove_hot_blocks(BlockRange range);
  Future<> probe_continuously();
  std::vector<proto::Copy> choose_first_copies(const CopyReports& reports,
                                               Sequence destaged_sequence) const;
  Future<> open_connections();

  ShardContext& context_;
  VolumeMetadata& metadata_;
  ReadStatistics& statistics_;
  MigrationLink link_;
  CopyClient copies_;
  std::uint64_t migration_id_;
  TimePoint hot_set_deadline_;
  std::uint64_t stream_id_ = 0;
  std::uint64_t source_lease_epoch_ = 0;
  DirtyIndex index_;
  std::uint64_t size_bytes_ = 0;  // Of the view.
  std::unique_ptr<CacheView> cache_view_;
  absl::btree_set<std::uint64_t> hot_regions_;  // The MiBs of the volume that may be in the view.
  std::optional<std::uint64_t> paused_region_count_;  // Removed since the handover began.
  bool is_current_ = false;
  bool is_hot_set_complete_ = false;
  TimePoint claim_end_time_;
  std::optional<CopyReports> reports_;
  std::set<std::string> connected_hosts_;  // The likely copies of the first fragment.
  std::optional<ImagePrefetcher> image_prefetcher_;
  Future<> probes_;
  Future<> pulls_;
};

}  // namespace twinblk
