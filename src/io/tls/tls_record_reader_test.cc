#include "io/tls/tls_record_reader.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <string>
#include <vector>

namespace twinblk {
namespace {

using namespace std::string_literals;

// Authentic records with contents that OpenSSL does not produce.
struct RecordSequence {
  std::string name;
  // Each is a content, its type and its padding. An empty string updates the sender's key.
  std::vector<std::string> texts;
  std::string expected_data;
  std::optional<std::uint8_t> expected_alert;
  bool is_client = true;
};

std::vector<RecordSequence> make_sequences() {
  const std::string full(kTlsMaxContentBytes, 'a');
  constexpr std::uint8_t kUnexpected = SSL_AD_UNEXPECTED_MESSAGE;
  return {
      {"empty data", {"\x17", "\x17\0\0"s, "a\x17"}, "a"},
      {"largest record", {full + "\x17"}, full},
      {"content above the limit", {full + "a\x17"}, "", SSL_AD_RECORD_OVERFLOW},
      {"padding above the limit", {full + "\x17\0"s}, "", SSL_AD_RECORD_OVERFLOW},
      {"only padding", {"\0\0\0"s}, "", kUnexpected},
      {"unknown type", {"a\x17", "b\x18", "c\x17"}, "a", kUnexpected},
      {"protected ChangeCipherSpec", {"\1\x14"}, "", kUnexpected},
      {"empty handshake record", {"\x16"}, "", kUnexpected},
      {"empty alert", {"\x15"}, "", kUnexpected},
      {"fragmented alert", {"\2\x15"}, "", SSL_AD_DECODE_ERROR},
      {"user_canceled", {"\1\x5a\x15", "a\x17"}, "a"},
      {"fragmented KeyUpdate", {"\x18\0\x16"s, "\0\1\x16"s, "\0\x16"s, "", "a\x17"}, "a"},
      {"old key after KeyUpdate", {"\x18\0\0\1\0\x16"s, "a\x17"}, "", SSL_AD_BAD_RECORD_MAC},
      {"data inside KeyUpdate", {"\x18\0\x16"s, "a\x17"}, "", kUnexpected},
      {"bytes after KeyUpdate", {"\x18\0\0\1\0\x18\x16"s}, "", kUnexpected},
      {"long KeyUpdate", {"\x18\0\0\2\0\0\x16"s}, "", SSL_AD_DECODE_ERROR},
      {"invalid request_update", {"\x18\0\0\1\2\x16"s}, "", SSL_AD_ILLEGAL_PARAMETER},
      {"fragmented tickets", {"\4\0\0\3x\x16"s, "yz\4\0\0\1x\x16"s, "a\x17"}, "a"},
      {"empty ticket", {"\4\0\0\0\x16"s}, "", SSL_AD_DECODE_ERROR},
      {"ticket for a server", {"\4\0\0\1x\x16"s}, "", kUnexpected, false},
      {"ClientHello", {"\1\0\0\1x\x16"s}, "", kUnexpected, false},
  };
}

std::string protect_texts(const TlsSecret& secret, const std::vector<std::string>& texts) {
  TlsTrafficKey key(secret);
  std::string ciphertext;
  for (const std::string& text : texts) {
    if (text.empty()) {
      key.update_key();
      continue;
    }
    const std::size_t length = text.size() + AesGcm::kTagBytes;
    std::string record = "\x17\3\3"s + static_cast<char>(length >> 8) + static_cast<char>(length);
    record.resize(kTlsHeaderBytes + length);
    const std::span<std::byte> bytes = std::as_writable_bytes(std::span(record));
    const AesGcm::Bytes part = std::as_bytes(std::span(text));
    key.get_cipher().encrypt(key.take_nonce(), bytes.first(kTlsHeaderBytes), {&part, 1},
                             &bytes[kTlsHeaderBytes]);
    ciphertext += record;
  }
  return ciphertext;
}

TEST(TlsRecordReaderTest, UnusualRecordsGiveTheSpecifiedDataOrAlert) {
  const TlsSecret secret{.size_bytes = 32};
  for (const RecordSequence& sequence : make_sequences()) {
    SCOPED_TRACE(sequence.name);
    const std::string ciphertext = protect_texts(secret, sequence.texts);
    TlsRecordReader reader(secret, sequence.is_client);
    TlsPlaintext plaintext;
    const Status status = reader.read_records(std::as_bytes(std::span(ciphertext)), plaintext);
    EXPECT_EQ(status.is_ok(), !sequence.expected_alert.has_value());
    EXPECT_EQ(reader.get_alert(), sequence.expected_alert);
    EXPECT_TRUE(std::ranges::equal(plaintext.overflow.get_bytes(),
                                   std::as_bytes(std::span(sequence.expected_data))));
  }
}

}  // namespace
}  // namespace twinblk
