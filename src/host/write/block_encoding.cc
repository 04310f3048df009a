#include "host/write/block_encoding.h"

#include <utility>

#include "base/prefetch.h"
#include "io/loop/sliced_checksums.h"

namespace twinblk {
namespace {

constexpr std::size_t kSliceBlockCount = 16;

// Each checksum is computed while its block is in the processor's cache.
Future<BlockData> encrypt_in_slices(EventLoop& loop, std::shared_ptr<BlockCipher> cipher,
                                    std::uint64_t first_block, Buffer bytes) {
  BlockData data{.bytes = reuse_or_allocate(bytes), .key_id = cipher->get_key().id};
  data.checksums.resize(bytes.get_size() / kBlockSize);
  for (std::size_t index = 0; index < data.checksums.size(); ++index) {
    if (index % kSliceBlockCount == 0) {
      co_await loop.yield_to_small_requests();
    }
    const auto output = data.bytes.get_mutable_bytes().subspan(index * kBlockSize, kBlockSize);
    cipher->encrypt_blocks(first_block + index,
                           get_block_and_prefetch_next(bytes.get_bytes(), index), output);
    data.checksums[index] = compute_block_checksum(output);
  }
  co_return std::move(data);
}

}  // namespace

BlockData encode_blocks(BlockCipher* cipher, std::uint64_t first_block, Buffer bytes) {
  if (cipher == nullptr || bytes.is_empty()) {
    return BlockData::from_bytes(std::move(bytes));
  }
  BlockData data = BlockData::from_bytes(cipher->encrypt_buffer(first_block, std::move(bytes)));
  data.key_id = cipher->get_key().id;
  return data;
}

Future<BlockData> encode_blocks_in_slices(EventLoop& loop, std::shared_ptr<BlockCipher> cipher,
                                          std::uint64_t first_block, Buffer bytes) {
  return cipher ? encrypt_in_slices(loop, std::move(cipher), first_block, std::move(bytes))
                : compute_checksums_in_slices(loop, std::move(bytes));
}

}  // namespace twinblk
