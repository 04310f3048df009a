#include "crypto/cipher.h"

#include <gcrypt.h>
#include <unistd.h>

#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/types.h"

namespace twinblk {
namespace {

constexpr std::size_t kWrappedSizeBytes = sizeof(VolumeSecret) + 8;

using CipherHandle = std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)>;

void check_result(gcry_error_t error) {
  CHECK(error == 0, "libgcrypt failed: {}", gcry_strerror(error));
}

void initialize_library() {
  static const bool is_initialized = gcry_check_version(GCRYPT_VERSION) != nullptr &&
                                     gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;
  CHECK(is_initialized, "libgcrypt is older than version {}", GCRYPT_VERSION);
}

CipherHandle open_cipher(int mode, std::span<const std::byte> key) {
  initialize_library();
  gcry_cipher_hd_t handle = nullptr;
  check_result(gcry_cipher_open(&handle, GCRY_CIPHER_AES256, mode, 0));
  check_result(gcry_cipher_setkey(handle, key.data(), key.size()));
  return {handle, gcry_cipher_close};
}

void transform_blocks(decltype(gcry_cipher_encrypt)* transform, gcry_cipher_hd_t handle,
                      std::uint64_t first_block, std::span<const std::byte> input,
                      std::span<std::byte> output) {
  CHECK(input.size() % kBlockSize == 0 && output.size() == input.size(),
        "input_bytes={} and output_bytes={} are not the same whole blocks", input.size(),
        output.size());
  for (std::size_t offset = 0; offset < input.size(); offset += kBlockSize) {
    const std::array<boost::endian::little_uint64_t, 2> tweak{first_block + offset / kBlockSize, 0};
    check_result(gcry_cipher_setiv(handle, tweak.data(), sizeof(tweak)));
    check_result(transform(handle, &output[offset], kBlockSize, &input[offset], kBlockSize));
  }
}

}  // namespace

BlockCipher::BlockCipher(const VolumeKey& key)
    : key_(key), handle_(open_cipher(GCRY_CIPHER_MODE_XTS, key.secret.bytes)) {}

void BlockCipher::encrypt_blocks(std::uint64_t first_block, std::span<const std::byte> input,
                                 std::span<std::byte> output) {
  transform_blocks(gcry_cipher_encrypt, handle_.get(), first_block, input, output);
}

void BlockCipher::decrypt_blocks(std::uint64_t first_block, std::span<const std::byte> input,
                                 std::span<std::byte> output) {
  transform_blocks(gcry_cipher_decrypt, handle_.get(), first_block, input, output);
}

Buffer BlockCipher::encrypt_buffer(std::uint64_t first_block, Buffer bytes) {
  Buffer output = reuse_or_allocate(bytes);
  encrypt_blocks(first_block, bytes.get_bytes(), output.get_mutable_bytes());
  return output;
}

Buffer BlockCipher::decrypt_buffer(std::uint64_t first_block, Buffer bytes) {
  Buffer output = reuse_or_allocate(bytes);
  decrypt_blocks(first_block, bytes.get_bytes(), output.get_mutable_bytes());
  return output;
}

Buffer reuse_or_allocate(const Buffer& input) {
  return input.is_exclusive() ? input : Buffer::allocate(input.get_size());
}

std::string wrap_secret(const MasterSecret& master, const VolumeSecret& secret) {
  std::string wrapped(kWrappedSizeBytes, '\0');
  check_result(gcry_cipher_encrypt(open_cipher(GCRY_CIPHER_MODE_AESWRAP, master.bytes).get(),
                                   wrapped.data(), wrapped.size(), secret.bytes.data(),
                                   secret.bytes.size()));
  return wrapped;
}

std::optional<VolumeSecret> unwrap_secret(const MasterSecret& master, std::string_view wrapped) {
  VolumeSecret secret;
  if (wrapped.size() != kWrappedSizeBytes ||
      gcry_cipher_decrypt(open_cipher(GCRY_CIPHER_MODE_AESWRAP, master.bytes).get(),
                          secret.bytes.data(), secret.bytes.size(), wrapped.data(),
                          wrapped.size()) != 0) {
    return std::nullopt;
  }
  return secret;
}

std::uint64_t compute_master_key_id(const MasterSecret& master) {
  initialize_library();
  std::array<unsigned char, 32> digest{};
  gcry_md_hash_buffer(GCRY_MD_SHA256, digest.data(), master.bytes.data(), master.bytes.size());
  return boost::endian::load_big_u64(digest.data()) | 1;
}

void generate_secure_bytes(std::span<std::byte> output) {
  CHECK(getentropy(output.data(), output.size()) == 0, "getentropy failed for size_bytes={}",
        output.size());
}

}  // namespace twinblk
