#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>

#include "backend/api/server_context.h"
#include "backend/conversion/frozen_store.h"
#include "backend/node/store/device_store.h"

namespace twinblk::conversion {

// Serves the frozen chunks on a server shard's drives, and gives their space to the drives as the
// managers report it converted. The context and the drives outlive it.
class FrozenChunkService {
 public:
  explicit FrozenChunkService(stripe::ServerContext& context);

  // Loads the drive's frozen store, if it has one. Call it before the RPC server starts.
  Future<> add_drive(stripe::DeviceStore& drive);
  // Zero without a frozen store.
  std::uint64_t get_map_id() const { return drives_.empty() ? 0 : drives_.front().map_id; }
  // Runs until no frozen store is left.
  Future<> free_converted_chunks();

 private:
  struct SharedDrive {
    stripe::DeviceStore& drive;
    std::uint64_t map_id = 0;
    std::shared_ptr<FrozenStore> store;  // Null if it cannot be loaded.
    // Otherwise its records may name the slots of other chunks, which are then freed at the end.
    bool is_unchanged = false;
    // For each object that a reader may need, the block below which its chunks are freed.
    std::map<std::uint64_t, std::uint64_t> freed_block_counts;
    std::uint64_t next_object_id = 0;  // Of the next request for the progress.
  };

  Result<Message<proto::FrozenInventory>> describe_stores(
      const proto::GetFrozenInventoryRequest& request) const;
  Future<Result<Message<proto::FrozenBlocks>>> read_chunk(proto::ReadFrozenChunkRequest request);
  // Returns true once the drive has all of its pages.
  Future<Result<bool>> apply_progress(SharedDrive& shared);
  static Future<Status> free_chunks(SharedDrive& shared, std::uint64_t object_id,
                                    BlockRange blocks);

  stripe::ServerContext& context_;
  std::list<SharedDrive> drives_;
};

}  // namespace twinblk::conversion
