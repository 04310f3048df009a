#include "host/read_cache/tenant_keys.h"

#include <algorithm>

#include "base/checksum.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kBitmapBlockCount = 64;
// Up to 17 MB for a tenant, which describe up to 200 GB.
constexpr std::size_t kMaxBitmapCount = 800'000;

std::uint64_t get_bit(std::uint64_t block) { return std::uint64_t{1} << block % kBitmapBlockCount; }

}  // namespace

bool TenantKeys::add_common_id(std::uint32_t key_id) {
  if (std::ranges::count(common_ids_, key_id) > 0) {
    return true;
  }
  if (common_ids_.size() == 2) {
    return false;
  }
  common_ids_.push_back(key_id);
  return true;
}

std::uint32_t TenantKeys::encode_checksum(std::uint64_t block, std::uint32_t checksum,
                                          std::uint32_t key_id) {
  std::size_t bitmap_count = 0;
  for (auto& [id, bitmaps] : other_ids_) {
    bitmap_count += bitmaps.size();
    if (const auto bitmap = bitmaps.find(block / kBitmapBlockCount); bitmap != bitmaps.end()) {
      bitmap->second &= ~get_bit(block);
    }
  }
  if (bitmap_count >= kMaxBitmapCount) {
    other_ids_.clear();
  }
  if (!add_common_id(key_id)) {
    other_ids_[key_id][block / kBitmapBlockCount] |= get_bit(block);
  }
  return checksum ^ key_id;
}

std::optional<std::uint32_t> TenantKeys::find_key_id(std::uint64_t block,
                                                     std::span<const std::byte> bytes,
                                                     std::uint32_t stored_checksum) const {
  const std::uint32_t key_id = compute_block_checksum(bytes) ^ stored_checksum;
  for (const auto& [id, bitmaps] : other_ids_) {
    const auto bitmap = bitmaps.find(block / kBitmapBlockCount);
    if (bitmap != bitmaps.end() && (bitmap->second & get_bit(block)) != 0) {
      return id == key_id ? std::optional(id) : std::nullopt;
    }
  }
  if (std::ranges::count(common_ids_, key_id) > 0) {
    return key_id;
  }
  const bool is_plaintext_tenant = common_ids_.size() == 1 && common_ids_.front() == 0;
  return is_plaintext_tenant && matches_block_checksum(bytes, stored_checksum) ? std::optional(0U)
                                                                               : std::nullopt;
}

}  // namespace twinblk
