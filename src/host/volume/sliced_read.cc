#include "host/volume/sliced_read.h"

#include <algorithm>
#include <iterator>

#include "base/probe.h"

namespace twinblk {

Future<Result<BufferList>> join_slices(SliceReads reads) {
  BufferList buffers;
  for (Future<Result<BufferList>>& read : reads) {
    Result<BufferList> slice = co_await read;
    CO_RETURN_IF_ERROR(slice);
    std::ranges::move(*slice, std::back_inserter(buffers));
  }
  co_return std::move(buffers);
}

Future<Result<BufferList>> hold_permit(Future<Result<BufferList>> read, ReadWindow::Permit permit) {
  // A parameter would live until the caller destroys the Future.
  const ReadWindow::Permit held_permit = std::move(permit);
  co_return co_await read;
}

Future<Result<BufferList>> read_in_slices(VolumeAdmission& admission, ByteRange range,
                                          std::uint64_t slice_bytes, TimePoint now,
                                          SliceReader read_slice) {
  COUNT_PROBE("host.read_sliced");
  const std::uint64_t slice_block_count = slice_bytes / kBlockSize;
  const BlockRange blocks = get_covering_blocks(range);
  absl::InlinedVector<std::pair<BlockRange, Future<ReadWindow::Permit>>, 1> slices;
  for (std::uint64_t first = blocks.first; first < blocks.get_end(); first += slice_block_count) {
    const BlockRange slice = blocks.intersect({first, slice_block_count});
    slices.emplace_back(slice, admission.acquire_read_permit(slice.get_size_bytes(), now));
  }
  SliceReads reads;
  for (auto& [slice, grant] : slices) {
    ReadWindow::Permit permit = co_await grant;
    reads.push_back(read_slice(limit_to_blocks(range, slice), std::move(permit)));
  }
  co_return co_await join_slices(std::move(reads));
}

}  // namespace twinblk
