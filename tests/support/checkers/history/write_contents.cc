#include "support/checkers/history/write_contents.h"

#include <cstring>

namespace twinblk {
namespace {

struct Cell {
  std::uint64_t masked_content_id;
  std::uint64_t digest;
};
static_assert(sizeof(Cell) == kCellSize);

std::uint64_t get_mask(std::uint64_t volume_salt, std::uint64_t offset) {
  return (offset + 1) * 0x9e3779b97f4a7c15 + volume_salt;
}

Cell make_cell(std::uint64_t mask, ContentId content_id) {
  return {content_id ^ mask, mix_bits(mask + (content_id << 32) + content_id)};
}

}  // namespace

std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
  value = (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
  return value ^ (value >> 32);
}

Buffer encode_contents(std::uint64_t volume_salt, ContentId content_id, ByteRange range) {
  Buffer data = Buffer::allocate(range.size_bytes);
  std::byte* output = data.get_mutable_bytes().data();
  for (std::uint64_t position = 0; position < range.size_bytes; position += kCellSize) {
    const Cell cell = make_cell(get_mask(volume_salt, range.offset + position), content_id);
    std::memcpy(output + position, &cell, kCellSize);
  }
  return data;
}

std::vector<ContentRun> decode_contents(std::uint64_t volume_salt, std::uint64_t offset,
                                        const Buffer& data) {
  std::vector<ContentRun> runs;
  for (std::uint64_t position = 0; position < data.get_size(); position += kCellSize) {
    Cell cell{};
    std::memcpy(&cell, data.get_bytes().data() + position, kCellSize);
    ContentId content_id = kZeroContentId;
    if ((cell.masked_content_id | cell.digest) != 0) {
      const std::uint64_t mask = get_mask(volume_salt, offset + position);
      content_id = cell.masked_content_id ^ mask;
      if (make_cell(mask, content_id).digest != cell.digest) {
        content_id = kCorruptContentId;
      }
    }
    if (runs.empty() || runs.back().content_id != content_id) {
      runs.push_back({offset + position, 0, content_id});
    }
    runs.back().end = offset + position + kCellSize;
  }
  return runs;
}

}  // namespace twinblk
