#include "io/loop/sliced_checksums.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

namespace twinblk {
namespace {

constexpr std::size_t kSliceBlockCount = 16;

}  // namespace

Future<BlockData> compute_checksums_in_slices(EventLoop& loop, Buffer bytes) {
  BlockData data{.bytes = std::move(bytes)};
  data.checksums.resize(data.bytes.get_size() / kBlockSize);
  for (std::size_t index = 0; index < data.checksums.size(); ++index) {
    if (index % kSliceBlockCount == 0) {
      co_await loop.yield_to_small_requests();
    }
    data.checksums[index] =
        compute_block_checksum(get_block_and_prefetch_next(data.bytes.get_bytes(), index));
  }
  co_return std::move(data);
}

Future<Status> verify_checksums_in_slices(EventLoop& loop, BlockData data) {
  const std::size_t block_count = data.checksums.size();
  if (data.bytes.get_size() != block_count * kBlockSize) {
    co_return data.verify_checksums();
  }
  for (std::size_t first = 0; first < block_count; first += kSliceBlockCount) {
    co_await loop.yield_to_small_requests();
    CO_RETURN_IF_ERROR(
        data.get_slice(first, std::min(kSliceBlockCount, block_count - first)).verify_checksums());
  }
  co_return Status();
}

}  // namespace twinblk
