#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace twinblk {

// AES-128-GCM or AES-256-GCM under one key, computed by a library (see
// journal/decisions/tls-cipher.md). One thread at a time may use it. An input is either at its
// output's address or disjoint from it.
class AesGcm {
 public:
  enum class Library : std::uint8_t { kIpsecMb, kOpenssl };

  using Bytes = std::span<const std::byte>;
  using Nonce = std::array<std::byte, 12>;
  static constexpr std::size_t kTagBytes = 16;

  // The libraries that this processor can run, fastest first.
  static const std::vector<Library>& get_libraries();
  // `key` has 16 or 32 bytes.
  static std::unique_ptr<AesGcm> create(Bytes key, Library library = get_libraries().front());

  AesGcm() = default;
  AesGcm(const AesGcm&) = delete;
  AesGcm& operator=(const AesGcm&) = delete;
  virtual ~AesGcm() = default;

  // Writes the ciphertext of the concatenated `parts` to `output`, followed by the tag. The caller
  // never repeats a nonce. `next_input` is only prefetched, for the next call.
  virtual void encrypt(const Nonce& nonce, Bytes associated_data, std::span<const Bytes> parts,
                       std::byte* output, Bytes next_input = {}) = 0;

  // `input` is a ciphertext followed by its tag. Returns false if it is not authentic; the caller
  // must then discard `output`.
  [[nodiscard]] virtual bool decrypt(const Nonce& nonce, Bytes associated_data, Bytes input,
                                     std::byte* output) = 0;
};

}  // namespace twinblk
