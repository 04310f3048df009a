#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "base/synchronization.h"
#include "host/read_cache/hot_set.h"
#include "host/volume/volume_contents.h"
#include "proto/migration.pb.h"

namespace twinblk {

// Reads a volume's cached blocks ahead of the destination's requests. It goes through the cache
// once, and also sends the cached blocks that the guest reads or overwrites meanwhile. A block that
// it hands out has the contents of the committed sequence at that moment (I20).
class HotSetSender {
 public:
  // `image_block_count` is zero unless the volume is a clone.
  HotSetSender(EventLoop& loop, VolumeContents& contents, HotSet hot_set,
               std::uint64_t image_block_count);

  void record_read(BlockRange range);
  // Call when a record commits, before any suspension.
  void record_write(BlockRange range);
  void add_image_blocks(proto::PullChangesResponse& response);
  bool has_ready_blocks() const { return !ready_.empty(); }
  // Moves blocks that are ready into the response, at least one and otherwise within `max_bytes`.
  void add_blocks(Message<proto::PullChangesResponse>& response, std::uint64_t max_bytes);
  // True once every block of the pass through the cache was handed out.
  bool is_complete() const { return is_complete_; }

 private:
  struct Entry {
    bool is_frequent = false;
    BlockData data;
  };
  using Batch = absl::btree_map<std::uint64_t, Entry>;  // By block.

  // One bit for each block of a group of 32.
  struct GroupState {
    std::uint32_t queued = 0;
    std::uint32_t sent = 0;   // Includes the blocks of both batches.
    std::uint32_t named = 0;  // As a block of the image.
  };

  // Returns null if the group is unknown and no more may be tracked.
  GroupState* find_or_add_group(std::uint64_t block);
  void enqueue_block(std::uint64_t block, GroupState& group);
  void select_block(HotBlock candidate);
  Future<> prepare_continuously();
  Future<> read_selected_blocks();
  Future<Result<BlockData>> read_committed_block(std::uint64_t block);

  EventLoop& loop_;
  VolumeContents& contents_;
  HotSet hot_set_;
  std::uint64_t image_block_count_;
  HotSet::Cursor cursor_;
  absl::flat_hash_map<std::uint64_t, GroupState> groups_;
  std::deque<std::uint64_t> queue_;
  std::vector<std::uint64_t> image_blocks_;
  Batch reading_;
  Batch ready_;
  bool is_complete_ = false;
  Condition block_queued_;
  Condition ready_drained_;
  Future<> task_;
};

}  // namespace twinblk
