#include "host/destage/dropped_blocks.h"

#include <algorithm>

#include "base/probe.h"

namespace twinblk {

Future<Status> rewrite_dropped_blocks(VolumeContents& contents, ExtentWriter write_extents) {
  constexpr std::uint64_t kMaxBlockCount = 4 * kMiB / kBlockSize;
  HiddenBlocks& hidden_blocks = contents.get_hidden_blocks();
  for (std::uint64_t block_limit = kMaxBlockCount; !hidden_blocks.get_dropped_ranges().empty();) {
    BlockRange range = hidden_blocks.get_dropped_ranges().front();
    range.count = std::min(range.count, block_limit);
    Result<std::vector<Extent>> extents = co_await contents.get_backend().read(range);
    if (extents.get_status().get_code() != ErrorCode::kCorruption) {
      CO_RETURN_IF_ERROR(extents);
      for (Extent& extent : *extents) {
        extent.is_unwritten = false;
      }
      const Status status = co_await write_extents(*std::move(extents));
      CO_RETURN_IF_ERROR(status);
      COUNT_PROBE("host.dropped_blocks_rewritten");
      block_limit = std::min(2 * block_limit, kMaxBlockCount);
    } else if (range.count > 1) {
      // Only a block that no replica can ever return is skipped.
      block_limit = range.count / 2;
      continue;
    }
    hidden_blocks.mark_rewritten({range});
  }
  co_return Status();
}

}  // namespace twinblk
