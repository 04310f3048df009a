#include "io/tls/tls_traffic_key.h"

#include <endian.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <cstring>
#include <string>

#include "base/check.h"
#include "io/tls/openssl_support.h"

namespace twinblk {
namespace {

constexpr std::size_t kSha256Bytes = 32;

// HKDF-Expand-Label with an empty context.
void expand_label(TlsSecret& secret, std::string label, std::span<std::byte> output) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const OpensslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = secret.size_bytes == kSha256Bytes ? "SHA256" : "SHA384";
  std::string prefix = "tls13 ";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.bytes.data(), secret.size_bytes),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  CHECK(context && EVP_KDF_derive(context.get(), reinterpret_cast<unsigned char*>(output.data()),
                                  output.size(), parameters) == 1,
        "OpenSSL cannot derive the TLS value with label=\"{}\"", label);
}

}  // namespace

TlsTrafficKey::TlsTrafficKey(const TlsSecret& secret) : secret_(secret) { derive_key(); }

AesGcm::Nonce TlsTrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initialization_vector_;
  std::uint64_t suffix = 0;
  std::memcpy(&suffix, &nonce[nonce.size() - sizeof(suffix)], sizeof(suffix));
  suffix ^= htobe64(sequence_++);
  std::memcpy(&nonce[nonce.size() - sizeof(suffix)], &suffix, sizeof(suffix));
  return nonce;
}

void TlsTrafficKey::update_key() {
  TlsSecret successor{.size_bytes = secret_.size_bytes};
  expand_label(secret_, "traffic upd", std::span(successor.bytes).first(successor.size_bytes));
  secret_ = successor;
  derive_key();
}

void TlsTrafficKey::derive_key() {
  TlsSecret storage;
  const auto key = std::span(storage.bytes).first(secret_.size_bytes == kSha256Bytes ? 16 : 32);
  expand_label(secret_, "key", key);
  expand_label(secret_, "iv", initialization_vector_);
  cipher_ = AesGcm::create(key);
  sequence_ = 0;
}

}  // namespace twinblk
