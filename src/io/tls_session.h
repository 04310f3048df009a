#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>

#include "base/buffer.h"
#include "io/openssl_support.h"
#include "io/tls_network.h"

namespace twinblk {

using TlsContext = std::shared_ptr<SSL_CTX>;

Result<TlsContext> create_tls_context(const TlsOptions& options);

// The TLS state of one connection. It converts between plaintext and ciphertext and performs no
// I/O.
class TlsSession {
 public:
  enum class Side : std::uint8_t { kClient, kServer };

  static constexpr std::size_t kMaxRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;

  // RFC 8446 allows 2^24.5 records under one AES-GCM key, and OpenSSL 3.0 does not count them.
  static constexpr std::uint64_t kRecordsPerKey = std::uint64_t{1} << 23;

  // A client's first handshake message is in the output on return.
  TlsSession(const TlsContext& context, Side side, std::uint64_t records_per_key = kRecordsPerKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  bool is_established() const { return is_established_; }
  // Requires is_established().
  PeerIdentity get_peer() const;

  // Consumes all of `ciphertext`, which may advance the handshake and add output. Sets `plaintext`
  // to the contents of the records that it completes, even if a later record causes an error.
  Status decrypt(std::span<const std::byte> ciphertext, Buffer& plaintext);

  // Like decrypt(), but stops when `output` is full, and removes what it used from the front of
  // both spans. Call decrypt() next, with the remaining `ciphertext`, even if that is empty.
  Status decrypt_into(std::span<const std::byte>& ciphertext, std::span<std::byte>& output);

  // Appends records to the output.
  Status encrypt(std::span<const std::byte> plaintext);

  std::span<const std::byte> get_output() const {
    return std::as_bytes(std::span(output_)).subspan(output_offset_);
  }
  void consume_output(std::size_t size_bytes);

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_from_input(BIO* bio, char* data, int size_bytes);
  static int write_to_output(BIO* bio, const char* data, int size_bytes);

  Status describe_failure(int ssl_error) const;

  OpensslPointer<SSL, SSL_free> ssl_;
  std::uint64_t records_per_key_;
  std::uint64_t key_record_count_ = 0;
  bool is_established_ = false;
  std::span<const std::byte> input_;
  // The ciphertext that OpenSSL has consumed since it last returned plaintext.
  std::size_t buffered_input_bytes_ = 0;
  std::string output_;
  std::size_t output_offset_ = 0;
};

}  // namespace twinblk
