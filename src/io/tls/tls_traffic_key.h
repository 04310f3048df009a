#pragma once

#include <openssl/crypto.h>

#include <array>
#include <cstdint>
#include <memory>

#include "io/tls/aes_gcm.h"

namespace twinblk {

// An application traffic secret of TLS 1.3. Its size identifies the cipher suite: 32 bytes for
// TLS_AES_128_GCM_SHA256 and 48 for TLS_AES_256_GCM_SHA384.
struct TlsSecret {
  ~TlsSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

  std::array<std::byte, 48> bytes{};
  std::size_t size_bytes = 0;
};

// The key, initialization vector and sequence number of one direction (RFC 8446, 5.3 and 7).
class TlsTrafficKey {
 public:
  explicit TlsTrafficKey(const TlsSecret& secret);

  AesGcm& get_cipher() { return *cipher_; }
  // The number of records since the last update_key().
  std::uint64_t get_sequence() const { return sequence_; }
  // Returns the nonce of the next record and increments the sequence number.
  AesGcm::Nonce take_nonce();
  // Replaces the secret by its successor, as a KeyUpdate message requires.
  void update_key();

 private:
  void derive_key();

  std::unique_ptr<AesGcm> cipher_;
  std::uint64_t sequence_ = 0;
  AesGcm::Nonce initialization_vector_{};
  TlsSecret secret_;
};

}  // namespace twinblk
