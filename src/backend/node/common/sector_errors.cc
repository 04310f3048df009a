#include "backend/node/common/sector_errors.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "base/types.h"

namespace twinblk::storage {
namespace {

constexpr int kAttemptCount = 4;
constexpr std::size_t kMaxUnreadableBlockCount = 16;

// Returns an empty buffer if the block fails each time, while a superblock is readable in between.
Future<Result<Buffer>> read_block(Device& device, std::uint64_t offset) {
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    Result<Buffer> block = co_await device.read(offset, kBlockSize);
    if (block.is_ok()) {
      co_return block;
    }
    Result<Buffer> superblock = co_await device.read(0, kBlockSize);
    if (!superblock.is_ok()) {
      superblock = co_await device.read(kBlockSize, kBlockSize);
    }
    CO_RETURN_IF_ERROR(superblock);
  }
  co_return Buffer();
}

}  // namespace

Future<Result<MetadataRead>> read_metadata(Device& device, std::uint64_t offset,
                                           std::uint64_t size_bytes) {
  Result<Buffer> bytes = co_await device.read(offset, size_bytes);
  if (bytes.is_ok()) {
    co_return MetadataRead{*std::move(bytes)};
  }
  MetadataRead read{Buffer::allocate_zeroed(size_bytes)};
  for (std::uint64_t position = 0; position < size_bytes; position += kBlockSize) {
    const Result<Buffer> block = co_await read_block(device, offset + position);
    CO_RETURN_IF_ERROR(block);
    if (!block->is_empty()) {
      std::copy_n(block->get_bytes().data(), block->get_size(),
                  read.bytes.get_mutable_bytes().data() + position);
      continue;
    }
    COUNT_PROBE("storage.unreadable_metadata_block");
    spdlog::error("the storage device cannot read its metadata at offset={}", offset + position);
    read.unreadable_offsets.push_back(offset + position);
    if (read.unreadable_offsets.size() > kMaxUnreadableBlockCount) {
      co_return bytes.get_status();
    }
  }
  co_return read;
}

}  // namespace twinblk::storage
