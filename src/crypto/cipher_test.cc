#include "crypto/cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/types.h"

namespace twinblk {
namespace {

VolumeKey make_key() {
  VolumeKey key{.id = 1};
  generate_secure_bytes(key.secret.bytes);
  return key;
}

Buffer encrypt_with_openssl(const VolumeKey& key, std::uint64_t block, const Buffer& input) {
  std::array<unsigned char, 16> tweak{};
  for (std::size_t index = 0; index < sizeof(block); ++index) {
    tweak[index] = static_cast<unsigned char>(block >> (8 * index));
  }
  Buffer output = Buffer::allocate(kBlockSize);
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  int size_bytes = 0;
  EVP_EncryptInit_ex(context, EVP_aes_256_xts(), nullptr,
                     reinterpret_cast<const unsigned char*>(key.secret.bytes.data()), tweak.data());
  EVP_EncryptUpdate(context, reinterpret_cast<unsigned char*>(output.get_mutable_bytes().data()),
                    &size_bytes, reinterpret_cast<const unsigned char*>(input.get_bytes().data()),
                    kBlockSize);
  EVP_CIPHER_CTX_free(context);
  return output;
}

bool are_equal(const Buffer& left, const Buffer& right) {
  return std::ranges::equal(left.get_bytes(), right.get_bytes());
}

TEST(BlockCipherTest, CiphertextEqualsThatOfOpensslWithTheAddressAsTweak) {
  const VolumeKey key = make_key();
  BlockCipher cipher(key);
  const Buffer zeroes = Buffer::allocate_zeroed(3 * kBlockSize);
  constexpr std::uint64_t kFirstBlock = 0x12345fe;
  const Buffer ciphertext = cipher.encrypt_buffer(kFirstBlock, zeroes);
  for (std::uint64_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(are_equal(ciphertext.get_slice(index * kBlockSize, kBlockSize),
                          encrypt_with_openssl(key, kFirstBlock + index, zeroes)));
  }
  EXPECT_TRUE(are_equal(cipher.decrypt_buffer(kFirstBlock, ciphertext), zeroes));
}

TEST(BlockCipherTest, OnlyAnExclusiveBufferIsOverwritten) {
  BlockCipher cipher(make_key());
  Buffer input = Buffer::allocate_zeroed(kBlockSize);
  const Buffer copy = cipher.encrypt_buffer(7, input);
  EXPECT_TRUE(are_equal(input, Buffer::allocate_zeroed(kBlockSize)));
  const std::byte* address = input.get_bytes().data();
  const Buffer in_place = cipher.encrypt_buffer(7, std::move(input));
  EXPECT_EQ(in_place.get_bytes().data(), address);
  EXPECT_TRUE(are_equal(in_place, copy));
}

TEST(KeyWrapTest, AnotherMasterKeyAndDamagedBytesAreRejected) {
  MasterSecret master;
  generate_secure_bytes(master.bytes);
  const VolumeKey key = make_key();
  const std::string wrapped = wrap_secret(master, key.secret);
  EXPECT_EQ(unwrap_secret(master, wrapped).value().bytes, key.secret.bytes);
  EXPECT_FALSE(unwrap_secret({}, wrapped));
  for (std::size_t index = 0; index < wrapped.size(); ++index) {
    std::string damaged = wrapped;
    damaged[index] ^= 1;
    EXPECT_FALSE(unwrap_secret(master, damaged));
    EXPECT_FALSE(unwrap_secret(master, wrapped.substr(0, index)));
  }
}

}  // namespace
}  // namespace twinblk
