#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>

namespace twinblk {

// The key ids of one tenant's cached blocks, which take no space in the index: an entry stores its
// block's checksum XOR the key id, so a read that computes the checksum obtains the id. At most two
// ids are valid for any block, as many as there are checksum types for plaintext. Outdated
// information here causes a miss, never a wrong id.
class TenantKeys {
 public:
  // Returns the value to store in the block's entry.
  std::uint32_t encode_checksum(std::uint64_t block, std::uint32_t checksum, std::uint32_t key_id);
  // Returns nothing if `bytes` do not match the entry.
  std::optional<std::uint32_t> find_key_id(std::uint64_t block, std::span<const std::byte> bytes,
                                           std::uint32_t stored_checksum) const;

  // The first two ids, which are valid for every block. Only these survive a restart.
  std::span<const std::uint32_t> get_common_ids() const { return common_ids_; }
  // Returns false if two other ids are common.
  bool add_common_id(std::uint32_t key_id);

 private:
  absl::InlinedVector<std::uint32_t, 2> common_ids_;
  // For each other id, the bitmaps of its blocks, by block / 64.
  std::map<std::uint32_t, absl::flat_hash_map<std::uint64_t, std::uint64_t>> other_ids_;
};

}  // namespace twinblk
