#pragma once

// An OpenSSL provider of AES-128-GCM and AES-256-GCM that calls the intel-ipsec-mb library, which
// uses the VAES instructions that OpenSSL 3.0 lacks (see journal/tls-cipher.md). It supports what
// TLS 1.3 needs: 12-byte nonces, 16-byte tags and one piece of associated data per message.

#include <openssl/types.h>

namespace twinblk {

// The property query that prefers this provider's ciphers and takes all other algorithms from
// OpenSSL's default provider.
inline constexpr const char* kAesGcmProviderQuery = "?provider=twinblk";

// Returns a library context, separate from OpenSSL's global one, that has this provider. Returns
// null, which selects the global context, unless the processor is an x86-64 with AES-NI.
OSSL_LIB_CTX* get_aes_gcm_library_context();

}  // namespace twinblk
