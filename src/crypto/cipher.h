#pragma once

// The primitives of encryption at rest, from libgcrypt (journal/decisions/encryption.md).

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/buffer.h"

struct gcry_cipher_handle;

namespace twinblk {

// Key material, which is erased on destruction.
template <std::size_t kSizeBytes>
struct Secret {
  Secret() = default;
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret() { explicit_bzero(bytes.data(), bytes.size()); }

  std::array<std::byte, kSizeBytes> bytes{};
};

using MasterSecret = Secret<32>;
using VolumeSecret = Secret<64>;  // The data key, and then the tweak key.

struct VolumeKey {
  std::uint32_t id = 0;
  VolumeSecret secret;
};

// AES-256-XTS. Each block is a data unit, whose tweak is its address. One thread uses it.
class BlockCipher {
 public:
  explicit BlockCipher(const VolumeKey& key);

  const VolumeKey& get_key() const { return key_; }
  // `output` has the size of `input`, and is the same memory or does not overlap it.
  void encrypt_blocks(std::uint64_t first_block, std::span<const std::byte> input,
                      std::span<std::byte> output);
  void decrypt_blocks(std::uint64_t first_block, std::span<const std::byte> input,
                      std::span<std::byte> output);
  // These take whole blocks, and work in place if `bytes` is exclusive.
  Buffer encrypt_buffer(std::uint64_t first_block, Buffer bytes);
  Buffer decrypt_buffer(std::uint64_t first_block, Buffer bytes);

 private:
  VolumeKey key_;
  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> handle_;
};

// Returns the memory of `input` if that may be modified, and otherwise new memory of its size.
Buffer reuse_or_allocate(const Buffer& input);

// AES-256 key wrap (RFC 3394). Unwrapping returns nothing for another master key or damaged bytes.
std::string wrap_secret(const MasterSecret& master, const VolumeSecret& secret);
std::optional<VolumeSecret> unwrap_secret(const MasterSecret& master, std::string_view wrapped);

// Names a master key without revealing it. It is never zero.
std::uint64_t compute_master_key_id(const MasterSecret& master);

// Fills at most 256 bytes from the kernel's generator.
void generate_secure_bytes(std::span<std::byte> output);

}  // namespace twinblk
