#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/future.h"
#include "base/status.h"
#include "base/types.h"

namespace twinblk {

struct CacheState;
enum class TenantId : std::uint32_t;

struct HotBlock {
  std::uint64_t block = 0;
  bool is_frequent = false;  // It was read repeatedly, so it is evicted last.
  std::uint32_t key_id = 0;  // Only for insert_blocks().
};

// The blocks that one view has cached, as a migration exports and imports them. No method reads the
// backend or counts as a guest's access. The view outlives it and the Futures that it returns.
class HotSet {
 public:
  // A position in the order of the export, which starts with the frequent blocks.
  struct Cursor {
    std::uint64_t step = 0;
    bool is_finished = false;
  };

  HotSet(CacheState& cache, std::optional<TenantId> tenant_id, BlockRange volume_range)
      : cache_(cache), tenant_id_(tenant_id), volume_range_(volume_range) {}

  // Advances the cursor and returns the blocks that it passed: at least `min_count` unless it
  // finishes. A block that changes its queue meanwhile may be returned twice or never.
  Future<std::vector<HotBlock>> list_blocks(Cursor& cursor, std::size_t min_count);
  bool contains_block(std::uint64_t block) const;
  // Returns the verified contents at the time of the call.
  Future<Result<BlockData>> read_block(std::uint64_t block);

  // Protects the imported blocks from other volumes, as the view's set_rate() does.
  void reserve_space(std::uint64_t paid_iops);
  // `data` has one block for each element. Blocks that are cached or outside the volume are
  // skipped.
  Future<> insert_blocks(std::vector<HotBlock> blocks, BlockData data);
  Future<> remove_blocks(BlockRange range);

 private:
  bool is_enabled() const;

  CacheState& cache_;
  std::optional<TenantId> tenant_id_;
  BlockRange volume_range_;
};

}  // namespace twinblk
