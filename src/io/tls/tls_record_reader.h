#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "base/buffer.h"
#include "base/status.h"
#include "io/tls/tls_record.h"
#include "io/tls/tls_traffic_key.h"

namespace twinblk {

// Receives authenticated application data: whole records fill `destination` while they fit, and the
// others follow in `overflow`.
struct TlsPlaintext {
  // May be empty. No other thread or process may access it. Its bytes beyond `destination_bytes`
  // are unspecified, but never those of a record that failed authentication.
  std::span<std::byte> destination;
  std::size_t destination_bytes = 0;
  Buffer overflow;
};

// Unprotects the records of an established TLS 1.3 session and handles its control messages.
class TlsRecordReader {
 public:
  TlsRecordReader(const TlsSecret& secret, bool is_client) : key_(secret), is_client_(is_client) {}

  // Memory for the bytes that an incomplete record still lacks; may be empty. Storing the next
  // input there and calling commit_record_bytes() saves read_records() a copy.
  std::span<std::byte> get_record_space();
  void commit_record_bytes(std::size_t size_bytes) { partial_bytes_ += size_bytes; }

  // Consumes all of `ciphertext`. Fills `plaintext` from the records that it completes, even if a
  // later record causes an error. Must not be called again after an error.
  Status read_records(std::span<const std::byte> ciphertext, TlsPlaintext& plaintext);

  // The alert that reports the error of read_records() to the peer, if any.
  std::optional<std::uint8_t> get_alert() const { return alert_; }
  // True once after the peer has asked for a KeyUpdate message.
  bool take_key_update_request() { return std::exchange(has_key_update_request_, false); }

 private:
  using Bytes = std::span<const std::byte>;

  Bytes take_record(Bytes& ciphertext);
  void append_partial_bytes(Bytes& ciphertext, std::size_t total_bytes);
  bool validate_header(const std::byte* header);
  std::size_t read_record(Bytes record, std::byte* output);
  void read_alert(Bytes content);
  void read_handshake_bytes(Bytes content);
  void start_handshake_message();
  void reject_input(std::uint8_t alert, std::string_view reason);

  TlsTrafficKey key_;
  // The start of a record. It is allocated only while `partial_bytes_` is not zero.
  std::unique_ptr<std::byte[]> partial_record_;
  std::size_t partial_bytes_ = 0;
  // Of a handshake message, which may span records.
  std::array<std::uint8_t, 4> message_header_{};
  std::uint8_t message_header_bytes_ = 0;
  std::uint32_t missing_message_bytes_ = 0;
  bool is_client_;
  bool has_key_update_request_ = false;
  std::optional<std::uint8_t> alert_;
  Status status_;
};

}  // namespace twinblk
