#pragma once

// Turns a guest's whole blocks into a record's data: encrypts them unless `cipher` is null, and
// computes the checksums. `bytes` is overwritten if it is exclusive.

#include <memory>

#include "base/checksum.h"
#include "crypto/cipher.h"
#include "io/loop/event_loop.h"

namespace twinblk {

BlockData encode_blocks(BlockCipher* cipher, std::uint64_t first_block, Buffer bytes);
// For more than kMaxSmallBytes.
Future<BlockData> encode_blocks_in_slices(EventLoop& loop, std::shared_ptr<BlockCipher> cipher,
                                          std::uint64_t first_block, Buffer bytes);

}  // namespace twinblk
