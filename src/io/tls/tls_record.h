#pragma once

// The record format of TLS 1.3 (RFC 8446, section 5).

#include <cstddef>
#include <cstdint>

#include "io/tls/aes_gcm.h"

namespace twinblk {

enum class TlsContentType : std::uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

inline constexpr std::size_t kTlsHeaderBytes = 5;
inline constexpr std::size_t kTlsMaxContentBytes = 16384;
// The header, the content type and the tag.
inline constexpr std::size_t kTlsOverheadBytes = kTlsHeaderBytes + 1 + AesGcm::kTagBytes;

}  // namespace twinblk
