#include "host/frontend/block_volume.h"

namespace twinblk {

Future<Result<std::vector<ByteRange>>> convert_to_byte_ranges(
    Future<Result<std::vector<BlockRange>>> query, ByteRange range) {
  const Result<std::vector<BlockRange>> block_ranges = co_await query;
  CO_RETURN_IF_ERROR(block_ranges);
  std::vector<ByteRange> result;
  for (const BlockRange& blocks : *block_ranges) {
    result.push_back(limit_to_blocks(range, blocks));
  }
  co_return result;
}

}  // namespace twinblk
