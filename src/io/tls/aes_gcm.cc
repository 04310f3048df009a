#include "io/tls/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef __x86_64__
// Its deprecated names include macros that collide with OpenSSL functions.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#endif

#include "base/check.h"
#include "base/prefetch.h"
#include "io/tls/openssl_support.h"

namespace twinblk {
namespace {

const std::uint8_t* to_octets(const std::byte* bytes) {
  return reinterpret_cast<const std::uint8_t*>(bytes);
}

std::uint8_t* to_octets(std::byte* bytes) { return reinterpret_cast<std::uint8_t*>(bytes); }

class OpensslAesGcm final : public AesGcm {
 public:
  explicit OpensslAesGcm(Bytes key) {
    CHECK(context_ && EVP_EncryptInit_ex(context_.get(),
                                         key.size() == 16 ? EVP_aes_128_gcm() : EVP_aes_256_gcm(),
                                         nullptr, to_octets(key.data()), nullptr) == 1,
          "OpenSSL cannot set an AES-GCM key");
  }

  void encrypt(const Nonce& nonce, Bytes associated_data, std::span<const Bytes> parts,
               std::byte* output, Bytes /*next_input*/) override {
    start_message(nonce, associated_data, /*is_encrypting=*/true);
    for (const Bytes part : parts) {
      transform_part(part, output);
      output += part.size();
    }
    CHECK(finish_message() &&
              EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, output) == 1,
          "OpenSSL cannot compute an AES-GCM tag");
  }

  bool decrypt(const Nonce& nonce, Bytes associated_data, Bytes input, std::byte* output) override {
    start_message(nonce, associated_data, /*is_encrypting=*/false);
    transform_part(input.first(input.size() - kTagBytes), output);
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                               const_cast<std::byte*>(input.last(kTagBytes).data())) == 1 &&
           finish_message();
  }

 private:
  void start_message(const Nonce& nonce, Bytes associated_data, bool is_encrypting) {
    CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, to_octets(nonce.data()),
                            is_encrypting ? 1 : 0) == 1,
          "OpenSSL cannot set an AES-GCM nonce");
    transform_part(associated_data, nullptr);
  }

  void transform_part(Bytes input, std::byte* output) {
    int output_bytes = 0;
    CHECK(input.empty() ||
              EVP_CipherUpdate(context_.get(), to_octets(output), &output_bytes,
                               to_octets(input.data()), static_cast<int>(input.size())) == 1,
          "OpenSSL cannot apply AES-GCM to size_bytes={}", input.size());
  }

  bool finish_message() {
    int output_bytes = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &output_bytes) == 1;
  }

  OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

#ifdef __x86_64__

// Bulk data is rarely in the processor's cache, and the AVX-512 code is faster than the memory. So
// it runs in chunks, each of which first prefetches as many later bytes. They are multiples of its
// loop's 768 bytes. The other code only loses by that (journal/decisions/backend-traffic.md).
constexpr std::size_t kEncryptionChunkBytes = 1536;
constexpr std::size_t kDecryptionChunkBytes = 3072;
constexpr std::size_t kPrefetchDistanceBytes = 4096;
// A shorter message is decrypted into a pooled buffer, which is in the cache.
constexpr std::size_t kMinChunkedDecryptionBytes = 12288;

// A position in the concatenation of `parts` and `last_part`.
class PrefetchCursor {
 public:
  PrefetchCursor(std::span<const AesGcm::Bytes> parts, AesGcm::Bytes last_part)
      : parts_(parts), last_part_(last_part) {}

  // Stops at the end.
  void prefetch_next_bytes(std::size_t size_bytes) {
    while (size_bytes > 0 && (!current_.empty() || load_next_part())) {
      const std::size_t step_bytes = std::min(size_bytes, current_.size());
      prefetch_bytes(current_.data(), step_bytes);
      current_ = current_.subspan(step_bytes);
      size_bytes -= step_bytes;
    }
  }

 private:
  bool load_next_part() {
    if (parts_.empty()) {
      current_ = std::exchange(last_part_, {});
      return !current_.empty();
    }
    current_ = parts_.front();
    parts_ = parts_.subspan(1);
    return true;
  }

  AesGcm::Bytes current_;
  std::span<const AesGcm::Bytes> parts_;
  AesGcm::Bytes last_part_;
};

// The library's entry points for one key size on this processor.
struct IpsecMbFunctions {
  aes_gcm_enc_dec_t encrypt_message;
  aes_gcm_enc_dec_t decrypt_message;
  aes_gcm_init_t start_message;
  aes_gcm_enc_dec_update_t encrypt_part;
  aes_gcm_enc_dec_finalize_t finish_encryption;
  aes_gcm_enc_dec_update_t decrypt_part;
  aes_gcm_enc_dec_finalize_t finish_decryption;
  aes_gcm_pre_t expand_key;
  bool runs_in_chunks;
};

// Returns those of AES-128, then those of AES-256.
std::array<IpsecMbFunctions, 2> select_ipsec_mb_functions() {
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  CHECK(manager != nullptr, "cannot allocate an intel-ipsec-mb manager");
  // The library has no code for 256-bit VAES. On AMD, its AVX code is faster than its AVX2 code.
  if (__builtin_cpu_is("amd") && __builtin_cpu_supports("avx2") &&
      !__builtin_cpu_supports("avx512f")) {
    init_mb_mgr_avx(manager.get());
  } else {
    init_mb_mgr_auto(manager.get(), nullptr);
  }
  CHECK(imb_get_errno(manager.get()) == 0, "cannot initialize intel-ipsec-mb: {}",
        imb_get_strerror(imb_get_errno(manager.get())));
  const bool has_wide_code = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vaes");
  return {{{manager->gcm128_enc, manager->gcm128_dec, manager->gcm128_init,
            manager->gcm128_enc_update, manager->gcm128_enc_finalize, manager->gcm128_dec_update,
            manager->gcm128_dec_finalize, manager->gcm128_pre, has_wide_code},
           {manager->gcm256_enc, manager->gcm256_dec, manager->gcm256_init,
            manager->gcm256_enc_update, manager->gcm256_enc_finalize, manager->gcm256_dec_update,
            manager->gcm256_dec_finalize, manager->gcm256_pre, has_wide_code}}};
}

class IpsecMbAesGcm final : public AesGcm {
 public:
  explicit IpsecMbAesGcm(Bytes key) {
    static const std::array<IpsecMbFunctions, 2> functions = select_ipsec_mb_functions();
    functions_ = functions[key.size() == 16 ? 0 : 1];
    functions_.expand_key(key.data(), &key_);
  }
  ~IpsecMbAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void encrypt(const Nonce& nonce, Bytes associated_data, std::span<const Bytes> parts,
               std::byte* output, Bytes next_input) override {
    gcm_context_data message;
    if (parts.size() == 1 && next_input.empty()) {
      functions_.encrypt_message(&key_, &message, to_octets(output), to_octets(parts[0].data()),
                                 parts[0].size(), to_octets(nonce.data()),
                                 to_octets(associated_data.data()), associated_data.size(),
                                 to_octets(output + parts[0].size()), kTagBytes);
      return;
    }
    functions_.start_message(&key_, &message, to_octets(nonce.data()),
                             to_octets(associated_data.data()), associated_data.size());
    PrefetchCursor cursor(parts, next_input);
    const bool runs_in_chunks = functions_.runs_in_chunks;
    cursor.prefetch_next_bytes(runs_in_chunks ? kPrefetchDistanceBytes : 0);
    for (std::size_t index = 0; index < parts.size(); ++index) {
      for (Bytes rest = parts[index]; !rest.empty();) {
        std::size_t chunk_bytes = rest.size();
        if (runs_in_chunks) {
          chunk_bytes = std::min(chunk_bytes, kEncryptionChunkBytes);
          cursor.prefetch_next_bytes(chunk_bytes);
        } else {
          prefetch_start(index + 1 < parts.size() ? parts[index + 1] : next_input);
        }
        functions_.encrypt_part(&key_, &message, to_octets(output), to_octets(rest.data()),
                                chunk_bytes);
        output += chunk_bytes;
        rest = rest.subspan(chunk_bytes);
      }
    }
    functions_.finish_encryption(&key_, &message, to_octets(output), kTagBytes);
  }

  bool decrypt(const Nonce& nonce, Bytes associated_data, Bytes input, std::byte* output) override {
    gcm_context_data message;
    const std::byte* received_tag = input.last(kTagBytes).data();
    // The library ignores a call with an invalid parameter, which must not leave a matching tag.
    std::array<std::byte, kTagBytes> tag{~received_tag[0]};
    input = input.first(input.size() - kTagBytes);
    if (!functions_.runs_in_chunks || input.size() < kMinChunkedDecryptionBytes) {
      functions_.decrypt_message(&key_, &message, to_octets(output), to_octets(input.data()),
                                 input.size(), to_octets(nonce.data()),
                                 to_octets(associated_data.data()), associated_data.size(),
                                 to_octets(tag.data()), kTagBytes);
    } else {
      functions_.start_message(&key_, &message, to_octets(nonce.data()),
                               to_octets(associated_data.data()), associated_data.size());
      for (std::size_t offset = 0; offset < input.size(); offset += kDecryptionChunkBytes) {
        const std::size_t end = std::min(offset + kDecryptionChunkBytes, input.size());
        prefetch_bytes(output + end, std::min(kDecryptionChunkBytes, input.size() - end));
        functions_.decrypt_part(&key_, &message, to_octets(output + offset),
                                to_octets(input.data() + offset), end - offset);
      }
      functions_.finish_decryption(&key_, &message, to_octets(tag.data()), kTagBytes);
    }
    return CRYPTO_memcmp(tag.data(), received_tag, kTagBytes) == 0;
  }

 private:
  IpsecMbFunctions functions_;
  alignas(64) gcm_key_data key_;
};

#endif

std::vector<AesGcm::Library> detect_libraries() {
  std::vector<AesGcm::Library> libraries;
#ifdef __x86_64__
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
      __builtin_cpu_supports("sse4.2")) {
    libraries.push_back(AesGcm::Library::kIpsecMb);
  }
#endif
  libraries.push_back(AesGcm::Library::kOpenssl);
  return libraries;
}

}  // namespace

const std::vector<AesGcm::Library>& AesGcm::get_libraries() {
  static const std::vector<Library> libraries = detect_libraries();
  return libraries;
}

std::unique_ptr<AesGcm> AesGcm::create(Bytes key, [[maybe_unused]] Library library) {
  CHECK(key.size() == 16 || key.size() == 32, "an AES key has size_bytes={}", key.size());
#ifdef __x86_64__
  if (library == Library::kIpsecMb) {
    return std::make_unique<IpsecMbAesGcm>(key);
  }
#endif
  return std::make_unique<OpensslAesGcm>(key);
}

}  // namespace twinblk
