#include "io/aes_gcm_provider.h"

#include <openssl/evp.h>
#include <openssl/provider.h>

#include <optional>
#include <vector>

#include "io/openssl_support.h"
#include "io/test_fixture.h"

namespace twinblk {
namespace {

using Bytes = std::vector<unsigned char>;
using Cipher = OpensslPointer<EVP_CIPHER, EVP_CIPHER_free>;
using CipherContext = OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;

constexpr int kTagBytes = 16;

struct Message {
  Bytes key;
  Bytes nonce;
  Bytes associated_data;
  Bytes text;
  Bytes tag = Bytes(kTagBytes);
};

Bytes make_random_bytes(std::size_t size_bytes, std::minstd_rand& engine) {
  Bytes bytes(size_bytes);
  std::ranges::generate(bytes, [&] { return static_cast<unsigned char>(engine() >> 8); });
  return bytes;
}

std::string encode_hex(const Bytes& bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

// Encrypts or decrypts in place, in parts of `part_bytes`. Returns nothing if a call fails.
std::optional<Message> transform_message(const Cipher& cipher, bool is_encrypting, Message message,
                                         std::size_t part_bytes = SIZE_MAX) {
  const CipherContext context(EVP_CIPHER_CTX_new());
  const auto control = [&](int command) {
    return EVP_CIPHER_CTX_ctrl(context.get(), command, kTagBytes, message.tag.data()) == 1;
  };
  int output_bytes = 0;
  const auto update = [&](unsigned char* output, const unsigned char* input, std::size_t size) {
    return size == 0 || EVP_CipherUpdate(context.get(), output, &output_bytes, input,
                                         static_cast<int>(size)) == 1;
  };
  bool is_ok = EVP_CipherInit_ex(context.get(), cipher.get(), nullptr, message.key.data(),
                                 message.nonce.data(), is_encrypting ? 1 : 0) == 1 &&
               (is_encrypting || control(EVP_CTRL_AEAD_SET_TAG)) &&
               update(nullptr, message.associated_data.data(), message.associated_data.size());
  for (std::span<unsigned char> rest = message.text; is_ok && !rest.empty();) {
    const std::size_t size_bytes = std::min(part_bytes, rest.size());
    is_ok = update(rest.data(), rest.data(), size_bytes);
    rest = rest.subspan(size_bytes);
  }
  is_ok = is_ok && EVP_CipherFinal_ex(context.get(), nullptr, &output_bytes) == 1 &&
          (!is_encrypting || control(EVP_CTRL_AEAD_GET_TAG));
  return is_ok ? std::optional(message) : std::nullopt;
}

std::string get_provider_name(const Cipher& cipher) {
  return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get()));
}

// The parameter is the key size in bytes.
class AesGcmProviderTest : public ::testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    if (get_aes_gcm_library_context() == nullptr) {
      GTEST_SKIP() << "this processor uses OpenSSL's own ciphers";
    }
  }

  Message make_message(std::size_t text_bytes, std::size_t associated_bytes) {
    return {make_random_bytes(GetParam(), engine), make_random_bytes(12, engine),
            make_random_bytes(associated_bytes, engine), make_random_bytes(text_bytes, engine)};
  }

  std::string name = fmt::format("AES-{}-GCM", GetParam() * 8);
  Cipher cipher{
      EVP_CIPHER_fetch(get_aes_gcm_library_context(), name.c_str(), kAesGcmProviderQuery)};
  Cipher stock_cipher{EVP_CIPHER_fetch(nullptr, name.c_str(), kAesGcmProviderQuery)};
  std::minstd_rand engine{1};
};

INSTANTIATE_TEST_SUITE_P(KeySizes, AesGcmProviderTest, ::testing::Values(16, 32));

TEST_P(AesGcmProviderTest, OnlyThePrivateLibraryContextHasTheProvider) {
  EXPECT_EQ(get_provider_name(cipher), "twinblk");
  EXPECT_EQ(get_provider_name(stock_cipher), "default");
}

// Test cases 2 and 14 of the GCM specification.
TEST_P(AesGcmProviderTest, EncryptionGivesTheKnownAnswer) {
  const Message output =
      transform_message(cipher, true, {Bytes(GetParam()), Bytes(12), {}, Bytes(16)}).value();
  EXPECT_EQ(encode_hex(output.text) + encode_hex(output.tag),
            GetParam() == 16 ? "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf"
                             : "cea7403d4d606b6e074ec5d3baf39d18d0d1c8a799996bf0265b98b5d48ab919");
}

TEST_P(AesGcmProviderTest, EverySizeAgreesWithOpenssl) {
  for (std::size_t size_bytes = 0; size_bytes < 17000; size_bytes += size_bytes < 2000 ? 1 : 137) {
    const Message input = make_message(size_bytes, size_bytes % 41);
    const Message expected = transform_message(stock_cipher, true, input).value();
    for (const std::size_t part_bytes : {SIZE_MAX, 1 + engine() % 1000}) {
      const Message output = transform_message(cipher, true, input, part_bytes).value();
      ASSERT_EQ(output.text, expected.text) << size_bytes;
      ASSERT_EQ(output.tag, expected.tag) << size_bytes;
      ASSERT_EQ(transform_message(cipher, false, expected, part_bytes).value().text, input.text);
    }
  }
}

TEST_P(AesGcmProviderTest, EveryModifiedByteIsRejected) {
  Message message = transform_message(stock_cipher, true, make_message(1000, 5)).value();
  for (Bytes* field :
       {&message.key, &message.nonce, &message.associated_data, &message.text, &message.tag}) {
    for (unsigned char& byte : *field) {
      const unsigned char original = byte;
      byte ^= static_cast<unsigned char>(1U << (engine() % 8));
      ASSERT_FALSE(transform_message(cipher, false, message).has_value());
      byte = original;
    }
  }
  EXPECT_TRUE(transform_message(cipher, false, message).has_value());
}

TEST_P(AesGcmProviderTest, ReusedNonceAndMissingOrShortTagAreRejected) {
  Message message = make_message(0, 0);
  const CipherContext context(EVP_CIPHER_CTX_new());
  int output_bytes = 0;
  ASSERT_EQ(EVP_EncryptInit_ex(context.get(), cipher.get(), nullptr, message.key.data(),
                               message.nonce.data()),
            1);
  ASSERT_EQ(EVP_EncryptFinal_ex(context.get(), nullptr, &output_bytes), 1);
  ASSERT_EQ(EVP_EncryptInit_ex(context.get(), nullptr, nullptr, nullptr, nullptr), 1);
  EXPECT_NE(EVP_EncryptFinal_ex(context.get(), nullptr, &output_bytes), 1);
  // The context still holds the correct tag, from the encryption.
  ASSERT_EQ(EVP_DecryptInit_ex(context.get(), nullptr, nullptr, nullptr, message.nonce.data()), 1);
  EXPECT_NE(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, 4, message.tag.data()), 1);
  EXPECT_NE(EVP_DecryptFinal_ex(context.get(), nullptr, &output_bytes), 1);
  ERR_clear_error();
}

}  // namespace
}  // namespace twinblk
