#include "backup/repository_key.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <zstd.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "backup/store/object_store.h"

namespace twinblk::backup {
namespace {

constexpr std::string_view kFormatName = "twinblk backup repository";
constexpr int kFormatVersion = 1;
constexpr std::size_t kKeyBytes = 32;
constexpr std::size_t kSaltBytes = 32;
constexpr std::size_t kTagBytes = 16;
constexpr unsigned kMaxCostExponent = 20;

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* get_mutable_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

std::string generate_random_bytes(std::size_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  CHECK(RAND_bytes(get_mutable_bytes(bytes), static_cast<int>(size_bytes)) == 1);
  return bytes;
}

std::string compute_hmac(std::string_view key, std::string_view text) {
  std::string hash(kKeyBytes, '\0');
  CHECK(HMAC(EVP_sha256(), get_bytes(key), static_cast<int>(key.size()), get_bytes(text),
             text.size(), get_mutable_bytes(hash), nullptr) != nullptr);
  return hash;
}

// Transforms the part of `object` between its salt and its tag, in place. The salt gives each
// object its own key, so the nonce is constant.
bool apply_cipher(std::string_view secret, std::string_view object_key, std::string& object,
                  bool is_encryption) {
  const std::string key =
      compute_hmac(compute_hmac(secret, "cipher"), object.substr(0, kSaltBytes));
  const std::string nonce(12, '\0');
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> owner(EVP_CIPHER_CTX_new(),
                                                                         EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  unsigned char* data = get_mutable_bytes(object) + kSaltBytes;
  const int data_bytes = static_cast<int>(object.size() - kSaltBytes - kTagBytes);
  unsigned char* tag = data + data_bytes;
  int size_bytes = 0;
  CHECK(EVP_CipherInit_ex(context, EVP_aes_256_gcm(), nullptr, get_bytes(key), get_bytes(nonce),
                          is_encryption ? 1 : 0) == 1 &&
        EVP_CipherUpdate(context, nullptr, &size_bytes, get_bytes(object_key),
                         static_cast<int>(object_key.size())) == 1 &&
        EVP_CipherUpdate(context, data, &size_bytes, data, data_bytes) == 1);
  return (is_encryption ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, tag, &size_bytes) == 1 &&
         (!is_encryption ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kTagBytes, tag) == 1);
}

Result<RepositoryKey> derive_password_key(std::string_view password, std::string_view salt,
                                          std::uint64_t cost_exponent) {
  std::string secret(kKeyBytes, '\0');
  if (cost_exponent > kMaxCostExponent ||
      EVP_PBE_scrypt(password.data(), password.size(), get_bytes(salt), salt.size(),
                     std::uint64_t{1} << cost_exponent, /*r=*/8, /*p=*/1, /*maxmem=*/2 * kGiB,
                     get_mutable_bytes(secret), secret.size()) != 1) {
    return make_error(ErrorCode::kCorruption, "object config: scrypt fails with scrypt_log2_n={}",
                      cost_exponent);
  }
  return RepositoryKey(std::move(secret));
}

}  // namespace

std::string generate_random_id() {
  return absl::BytesToHexString(generate_random_bytes(kIdLength / 2));
}

Status make_damage_error(std::string_view object_key, std::string_view cause) {
  return make_error(ErrorCode::kCorruption, "the repository is damaged: object {} {}", object_key,
                    cause);
}

Result<std::string> RepositoryKey::create_config(std::string_view password,
                                                 unsigned cost_exponent) {
  const std::string salt = generate_random_bytes(kSaltBytes);
  const Result<RepositoryKey> password_key = derive_password_key(password, salt, cost_exponent);
  RETURN_IF_ERROR(password_key);
  const std::string key = password_key->encode_object("config", generate_random_bytes(kKeyBytes));
  const nlohmann::json config{{"format", kFormatName},
                              {"version", kFormatVersion},
                              {"scrypt_log2_n", cost_exponent},
                              {"salt", absl::Base64Escape(salt)},
                              {"key", absl::Base64Escape(key)}};
  return config.dump(2) + "\n";
}

Result<RepositoryKey> RepositoryKey::parse_config(std::string_view config,
                                                  std::string_view password) {
  nlohmann::json fields = nlohmann::json::parse(config, nullptr, /*allow_exceptions=*/false);
  if (!fields.is_object() || fields["format"] != kFormatName ||
      fields["version"] != kFormatVersion) {
    return make_error(ErrorCode::kCorruption, "object config is not that of a {} of version {}",
                      kFormatName, kFormatVersion);
  }
  const auto decode_field = [&](const char* name, std::string& bytes) {
    return fields[name].is_string() &&
           absl::Base64Unescape(fields[name].get<std::string>(), &bytes);
  };
  std::string salt;
  std::string encoded_key;
  if (!fields["scrypt_log2_n"].is_number_unsigned() || !decode_field("salt", salt) ||
      !decode_field("key", encoded_key)) {
    return make_damage_error("config", "lacks a field");
  }
  const auto password_key = derive_password_key(password, salt, fields["scrypt_log2_n"]);
  RETURN_IF_ERROR(password_key);
  Result<std::string> secret = password_key->decode_object("config", std::move(encoded_key));
  if (!secret.is_ok()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the password is wrong, or object config is damaged; check --password-file");
  }
  return RepositoryKey(*std::move(secret));
}

std::string RepositoryKey::compute_id(std::string_view text) const {
  return absl::BytesToHexString(compute_hmac(compute_hmac(secret_, "id"), text))
      .substr(0, kIdLength);
}

std::string RepositoryKey::encode_object(std::string_view object_key,
                                         std::string_view contents) const {
  thread_local const std::unique_ptr<ZSTD_CCtx, std::size_t (*)(ZSTD_CCtx*)> compressor(
      ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::size_t capacity_bytes = ZSTD_compressBound(contents.size());
  std::string object = generate_random_bytes(kSaltBytes);
  object.resize(kSaltBytes + capacity_bytes + kTagBytes);
  const std::size_t size_bytes =
      ZSTD_compressCCtx(compressor.get(), object.data() + kSaltBytes, capacity_bytes,
                        contents.data(), contents.size(), /*compressionLevel=*/1);
  CHECK(ZSTD_isError(size_bytes) == 0, "{}", ZSTD_getErrorName(size_bytes));
  object.resize(kSaltBytes + size_bytes + kTagBytes);
  CHECK(apply_cipher(secret_, object_key, object, /*is_encryption=*/true));
  return object;
}

Result<std::string> RepositoryKey::decode_object(std::string_view object_key,
                                                 std::string encoded) const {
  if (encoded.size() <= kSaltBytes + kTagBytes ||
      !apply_cipher(secret_, object_key, encoded, /*is_encryption=*/false)) {
    return make_damage_error(object_key, "fails authentication");
  }
  const char* frame = encoded.data() + kSaltBytes;
  const std::size_t frame_bytes = encoded.size() - kSaltBytes - kTagBytes;
  if (const auto size_bytes = ZSTD_getFrameContentSize(frame, frame_bytes);
      size_bytes <= kMaxObjectBytes) {
    std::string contents(size_bytes, '\0');
    if (ZSTD_decompress(contents.data(), size_bytes, frame, frame_bytes) == size_bytes) {
      return contents;
    }
  }
  return make_damage_error(object_key, "has an invalid zstd frame");
}

}  // namespace twinblk::backup
