#include "io/aes_gcm_provider.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace twinblk {
namespace {

constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;

// The library's entry points for one key size on this processor.
struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t start_message;
  aes_gcm_enc_dec_update_t encrypt;
  aes_gcm_enc_dec_update_t decrypt;
  aes_gcm_enc_dec_finalize_t finish_encryption;
  aes_gcm_enc_dec_finalize_t finish_decryption;
};

GcmFunctions select_functions(std::size_t key_bytes) {
  IMB_MGR* manager = alloc_mb_mgr(0);
  CHECK(manager != nullptr, "cannot allocate an intel-ipsec-mb manager");
  init_mb_mgr_auto(manager, nullptr);
  CHECK(imb_get_errno(manager) == 0, "cannot initialize intel-ipsec-mb: {}",
        imb_get_strerror(imb_get_errno(manager)));
  const GcmFunctions functions =
      key_bytes == 16 ? GcmFunctions{manager->gcm128_pre,          manager->gcm128_init,
                                     manager->gcm128_enc_update,   manager->gcm128_dec_update,
                                     manager->gcm128_enc_finalize, manager->gcm128_dec_finalize}
                      : GcmFunctions{manager->gcm256_pre,          manager->gcm256_init,
                                     manager->gcm256_enc_update,   manager->gcm256_dec_update,
                                     manager->gcm256_enc_finalize, manager->gcm256_dec_finalize};
  free_mb_mgr(manager);
  return functions;
}

// A nonce serves one message: only a new nonce leaves kNoNonce and kFinished.
enum class Phase : std::uint8_t { kNoNonce, kHasNonce, kStarted, kFinished };

struct CipherContext {
  alignas(64) gcm_key_data key;
  gcm_context_data message;
  GcmFunctions functions;
  std::size_t key_bytes;
  std::array<std::uint8_t, kNonceBytes> nonce;
  // The computed tag when encrypting, and the expected one when decrypting.
  std::array<std::uint8_t, kTagBytes> tag;
  Phase phase;
  bool is_encrypting;
  bool has_key;
  bool has_expected_tag;
};

CipherContext& get_context(void* pointer) { return *static_cast<CipherContext*>(pointer); }

template <std::size_t KeyBytes>
void* create_context(void* /*provider*/) {
  static const GcmFunctions functions = select_functions(KeyBytes);
  return new CipherContext{.functions = functions, .key_bytes = KeyBytes};
}

void destroy_context(void* pointer) {
  OPENSSL_cleanse(pointer, sizeof(CipherContext));
  delete &get_context(pointer);
}

bool is_tag_parameter(const OSSL_PARAM& parameter) {
  return parameter.data_type == OSSL_PARAM_OCTET_STRING && parameter.data != nullptr &&
         parameter.data_size == kTagBytes &&
         std::string_view(parameter.key) == OSSL_CIPHER_PARAM_AEAD_TAG;
}

// Fails for every parameter that it does not implement.
int set_context_parameters(void* pointer, const OSSL_PARAM* parameter) {
  CipherContext& context = get_context(pointer);
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    std::size_t nonce_bytes = 0;
    if (is_tag_parameter(*parameter) && !context.is_encrypting) {
      std::memcpy(context.tag.data(), parameter->data, kTagBytes);
      context.has_expected_tag = true;
    } else if (std::string_view(parameter->key) != OSSL_CIPHER_PARAM_AEAD_IVLEN ||
               OSSL_PARAM_get_size_t(parameter, &nonce_bytes) != 1 || nonce_bytes != kNonceBytes) {
      return 0;
    }
  }
  return 1;
}

int get_context_parameters(void* pointer, OSSL_PARAM* parameter) {
  const CipherContext& context = get_context(pointer);
  for (; parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    int result = 0;
    if (name == OSSL_CIPHER_PARAM_IVLEN) {
      result = OSSL_PARAM_set_size_t(parameter, kNonceBytes);
    } else if (name == OSSL_CIPHER_PARAM_KEYLEN) {
      result = OSSL_PARAM_set_size_t(parameter, context.key_bytes);
    } else if (is_tag_parameter(*parameter) && context.is_encrypting &&
               context.phase == Phase::kFinished) {
      result = OSSL_PARAM_set_octet_string(parameter, context.tag.data(), kTagBytes);
    }
    if (result != 1) {
      return 0;
    }
  }
  return 1;
}

// `key` and `nonce` may each be null, which keeps the previous one.
template <bool IsEncrypting>
int initialize_cipher(void* pointer, const unsigned char* key, std::size_t key_bytes,
                      const unsigned char* nonce, std::size_t nonce_bytes,
                      const OSSL_PARAM* parameters) {
  CipherContext& context = get_context(pointer);
  if ((key != nullptr && key_bytes != context.key_bytes) ||
      (nonce != nullptr && nonce_bytes != kNonceBytes)) {
    return 0;
  }
  context.is_encrypting = IsEncrypting;
  context.has_expected_tag = false;
  if (key != nullptr) {
    context.functions.expand_key(key, &context.key);
    context.has_key = true;
  }
  if (nonce != nullptr) {
    std::memcpy(context.nonce.data(), nonce, kNonceBytes);
    context.phase = Phase::kHasNonce;
  } else if (context.phase != Phase::kHasNonce) {
    context.phase = Phase::kNoNonce;
  }
  return set_context_parameters(pointer, parameters);
}

bool start_message(CipherContext& context, const unsigned char* associated_data,
                   std::size_t size_bytes) {
  if (!context.has_key || context.phase != Phase::kHasNonce) {
    return false;
  }
  context.functions.start_message(&context.key, &context.message, context.nonce.data(),
                                  associated_data, size_bytes);
  context.phase = Phase::kStarted;
  return true;
}

bool ensure_message_started(CipherContext& context) {
  return context.phase == Phase::kStarted || start_message(context, nullptr, 0);
}

// A null `output` means that `input` is the associated data.
int update_cipher(void* pointer, unsigned char* output, std::size_t* output_bytes,
                  std::size_t capacity_bytes, const unsigned char* input, std::size_t input_bytes) {
  CipherContext& context = get_context(pointer);
  *output_bytes = input_bytes;
  if (output == nullptr) {
    return start_message(context, input, input_bytes) ? 1 : 0;
  }
  if (capacity_bytes < input_bytes || !ensure_message_started(context)) {
    return 0;
  }
  const auto transform =
      context.is_encrypting ? context.functions.encrypt : context.functions.decrypt;
  transform(&context.key, &context.message, output, input, input_bytes);
  return 1;
}

int finish_cipher(void* pointer, unsigned char* /*output*/, std::size_t* output_bytes,
                  std::size_t /*capacity_bytes*/) {
  CipherContext& context = get_context(pointer);
  *output_bytes = 0;
  if (!ensure_message_started(context)) {
    return 0;
  }
  context.phase = Phase::kFinished;
  if (context.is_encrypting) {
    context.functions.finish_encryption(&context.key, &context.message, context.tag.data(),
                                        kTagBytes);
    return 1;
  }
  std::array<std::uint8_t, kTagBytes> tag{};
  context.functions.finish_decryption(&context.key, &context.message, tag.data(), kTagBytes);
  const bool is_authentic =
      context.has_expected_tag && CRYPTO_memcmp(tag.data(), context.tag.data(), kTagBytes) == 0;
  return is_authentic ? 1 : 0;
}

template <std::size_t KeyBytes>
int get_cipher_parameters(OSSL_PARAM* parameters) {
  const std::pair<const char*, std::size_t> values[] = {
      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_KEYLEN, KeyBytes},
      {OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
      {OSSL_CIPHER_PARAM_AEAD, 1},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
  };
  for (const auto& [name, value] : values) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, name);
    if (parameter != nullptr && OSSL_PARAM_set_size_t(parameter, value) != 1) {
      return 0;
    }
  }
  return 1;
}

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

template <std::size_t KeyBytes>
const OSSL_DISPATCH* get_cipher_dispatch_table() {
  static const OSSL_DISPATCH table[] = {
      make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_context<KeyBytes>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_cipher_parameters<KeyBytes>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_context_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_context_parameters),
      {},
  };
  return table;
}

const OSSL_ALGORITHM* query_algorithms(void* /*provider*/, int operation_id, int* is_uncacheable) {
  static const OSSL_ALGORITHM ciphers[] = {
      {"AES-128-GCM:id-aes128-GCM", "provider=twinblk", get_cipher_dispatch_table<16>()},
      {"AES-256-GCM:id-aes256-GCM", "provider=twinblk", get_cipher_dispatch_table<32>()},
      {},
  };
  *is_uncacheable = 0;
  return operation_id == OSSL_OP_CIPHER ? ciphers : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_table*/,
                        const OSSL_DISPATCH** provider_table, void** provider) {
  static const OSSL_DISPATCH table[] = {
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_algorithms), {}};
  *provider_table = table;
  *provider = nullptr;
  return 1;
}

OSSL_LIB_CTX* create_library_context() {
  // intel-ipsec-mb has no code for processors without these instructions.
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
      !__builtin_cpu_supports("sse4.2")) {
    return nullptr;
  }
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  CHECK(context != nullptr &&
            OSSL_PROVIDER_add_builtin(context, "twinblk", initialize_provider) == 1 &&
            OSSL_PROVIDER_load(context, "default") != nullptr &&
            OSSL_PROVIDER_load(context, "twinblk") != nullptr,
        "cannot load the OpenSSL providers");
  return context;
}

}  // namespace

OSSL_LIB_CTX* get_aes_gcm_library_context() {
  // Never freed: every thread that used it has random generators in it until the thread exits.
  static OSSL_LIB_CTX* const context = create_library_context();
  return context;
}

}  // namespace twinblk

#else

OSSL_LIB_CTX* twinblk::get_aes_gcm_library_context() { return nullptr; }

#endif
