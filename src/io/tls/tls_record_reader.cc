#include "io/tls/tls_record_reader.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "io/net/input_buffer.h"

namespace twinblk {
namespace {

// The limit of RFC 8446, 5.4, which includes padding.
constexpr std::size_t kMaxRecordBytes = kTlsMaxContentBytes + kTlsOverheadBytes;

std::size_t get_record_bytes(const std::byte* header) {
  return kTlsHeaderBytes +
         (std::to_integer<std::size_t>(header[3]) << 8 | std::to_integer<std::size_t>(header[4]));
}

}  // namespace

std::span<std::byte> TlsRecordReader::get_record_space() {
  if (partial_bytes_ < kTlsHeaderBytes || !status_.is_ok()) {
    return {};
  }
  return {&partial_record_[partial_bytes_],
          get_record_bytes(partial_record_.get()) - partial_bytes_};
}

Status TlsRecordReader::read_records(Bytes ciphertext, TlsPlaintext& plaintext) {
  Buffer overflow;
  std::size_t overflow_bytes = 0;
  while (status_.is_ok()) {
    const Bytes record = take_record(ciphertext);
    if (record.empty()) {
      break;
    }
    const std::size_t text_bytes = record.size() - kTlsHeaderBytes - AesGcm::kTagBytes;
    const std::span<std::byte> rest = plaintext.destination.subspan(plaintext.destination_bytes);
    if (overflow.is_empty() && text_bytes <= rest.size()) {
      plaintext.destination_bytes += read_record(record, rest.data());
      continue;
    }
    if (overflow.is_empty()) {
      // Plaintext is shorter than its ciphertext.
      overflow = allocate_input_buffer(text_bytes + ciphertext.size());
    }
    overflow_bytes += read_record(record, &overflow.get_mutable_bytes()[overflow_bytes]);
  }
  if (overflow_bytes > 0) {
    plaintext.overflow = overflow.get_slice(0, overflow_bytes);
  }
  if (partial_bytes_ == 0) {
    partial_record_.reset();
  }
  return status_;
}

// Removes bytes from `ciphertext` and returns the next complete record, which is valid until the
// next call. Returns an empty span after an error or when it has consumed all of `ciphertext`.
TlsRecordReader::Bytes TlsRecordReader::take_record(Bytes& ciphertext) {
  if (partial_bytes_ == 0 && ciphertext.size() >= kTlsHeaderBytes) {
    const std::size_t record_bytes = get_record_bytes(ciphertext.data());
    if (record_bytes <= ciphertext.size()) {
      const Bytes record = ciphertext.first(record_bytes);
      ciphertext = ciphertext.subspan(record_bytes);
      return validate_header(record.data()) ? record : Bytes();
    }
  }
  if (partial_bytes_ == 0 && ciphertext.empty()) {
    return {};
  }
  if (!partial_record_) {
    partial_record_ = std::make_unique_for_overwrite<std::byte[]>(kMaxRecordBytes);
  }
  append_partial_bytes(ciphertext, kTlsHeaderBytes);
  if (partial_bytes_ < kTlsHeaderBytes || !validate_header(partial_record_.get())) {
    return {};
  }
  const std::size_t record_bytes = get_record_bytes(partial_record_.get());
  append_partial_bytes(ciphertext, record_bytes);
  if (partial_bytes_ < record_bytes) {
    return {};
  }
  return {partial_record_.get(), std::exchange(partial_bytes_, 0)};
}

// Moves input to the incomplete record until that has `total_bytes`.
void TlsRecordReader::append_partial_bytes(Bytes& ciphertext, std::size_t total_bytes) {
  if (partial_bytes_ < total_bytes) {
    const std::size_t size_bytes = std::min(total_bytes - partial_bytes_, ciphertext.size());
    std::copy_n(ciphertext.data(), size_bytes, &partial_record_[partial_bytes_]);
    partial_bytes_ += size_bytes;
    ciphertext = ciphertext.subspan(size_bytes);
  }
}

bool TlsRecordReader::validate_header(const std::byte* header) {
  const std::size_t record_bytes = get_record_bytes(header);
  if (header[0] != static_cast<std::byte>(TlsContentType::kApplicationData)) {
    reject_input(SSL_AD_UNEXPECTED_MESSAGE, "an unprotected record");
  } else if (record_bytes > kMaxRecordBytes) {
    reject_input(SSL_AD_RECORD_OVERFLOW, "a record that exceeds the size limit");
  } else if (record_bytes < kTlsOverheadBytes) {
    reject_input(SSL_AD_BAD_RECORD_MAC, "a record that is too short for a content type and a tag");
  }
  return status_.is_ok();
}

// Returns the size of the application data that it stored at `output`.
std::size_t TlsRecordReader::read_record(Bytes record, std::byte* output) {
  std::size_t size_bytes = record.size() - kTlsHeaderBytes - AesGcm::kTagBytes;
  if (!key_.get_cipher().decrypt(key_.take_nonce(), record.first(kTlsHeaderBytes),
                                 record.subspan(kTlsHeaderBytes), output)) {
    OPENSSL_cleanse(output, size_bytes);
    reject_input(SSL_AD_BAD_RECORD_MAC, "a record that fails authentication");
    return 0;
  }
  // The content is followed by its type and any number of zeroes.
  do {
    --size_bytes;
  } while (size_bytes > 0 && output[size_bytes] == std::byte{0});
  const auto type = static_cast<TlsContentType>(output[size_bytes]);
  if (type == TlsContentType::kApplicationData && message_header_bytes_ == 0) [[likely]] {
    return size_bytes;
  }
  if (type == TlsContentType::kHandshake && size_bytes > 0) {
    read_handshake_bytes({output, size_bytes});
  } else if (type == TlsContentType::kAlert && size_bytes > 0 && message_header_bytes_ == 0) {
    read_alert({output, size_bytes});
  } else {
    reject_input(SSL_AD_UNEXPECTED_MESSAGE,
                 fmt::format("an unexpected record with content_type={} size_bytes={}",
                             static_cast<int>(type), size_bytes));
  }
  return 0;
}

void TlsRecordReader::read_alert(Bytes content) {
  if (content.size() != 2) {
    reject_input(SSL_AD_DECODE_ERROR, fmt::format("an alert with size_bytes={}", content.size()));
    return;
  }
  const int description = std::to_integer<int>(content[1]);
  if (description == SSL_AD_CLOSE_NOTIFY) {
    status_ = make_error(ErrorCode::kUnavailable, "the peer closed the TLS session");
  } else if (description != SSL_AD_USER_CANCELLED) {
    const char* text =
        ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + description));
    status_ =
        make_error(ErrorCode::kUnavailable, "the peer ended the TLS session with alert={}: {}",
                   description, text != nullptr ? text : "unknown alert");
  }
}

void TlsRecordReader::read_handshake_bytes(Bytes content) {
  while (!content.empty() && status_.is_ok()) {
    const auto first_byte = std::to_integer<std::uint8_t>(content[0]);
    if (message_header_bytes_ < message_header_.size()) {
      message_header_[message_header_bytes_++] = first_byte;
      content = content.subspan(1);
      if (message_header_bytes_ == message_header_.size()) {
        start_handshake_message();
      }
    } else if (message_header_[0] == SSL3_MT_NEWSESSION_TICKET) {
      // Sessions are never resumed.
      const std::size_t size_bytes = std::min<std::size_t>(missing_message_bytes_, content.size());
      content = content.subspan(size_bytes);
      missing_message_bytes_ -= static_cast<std::uint32_t>(size_bytes);
      if (missing_message_bytes_ == 0) {
        message_header_bytes_ = 0;
      }
    } else if (content.size() > 1) {
      reject_input(SSL_AD_UNEXPECTED_MESSAGE, "a KeyUpdate message that does not end its record");
    } else if (first_byte > SSL_KEY_UPDATE_REQUESTED) {
      reject_input(SSL_AD_ILLEGAL_PARAMETER,
                   fmt::format("a KeyUpdate message with request_update={}", first_byte));
    } else {
      has_key_update_request_ |= first_byte == SSL_KEY_UPDATE_REQUESTED;
      key_.update_key();
      message_header_bytes_ = 0;
      return;
    }
  }
}

void TlsRecordReader::start_handshake_message() {
  const std::uint8_t type = message_header_[0];
  missing_message_bytes_ = static_cast<std::uint32_t>(message_header_[1] << 16 |
                                                      message_header_[2] << 8 | message_header_[3]);
  if (type != SSL3_MT_KEY_UPDATE && (type != SSL3_MT_NEWSESSION_TICKET || !is_client_)) {
    reject_input(SSL_AD_UNEXPECTED_MESSAGE,
                 fmt::format("an unexpected handshake message with type={}", type));
  } else if (type == SSL3_MT_KEY_UPDATE ? missing_message_bytes_ != 1
                                        : missing_message_bytes_ == 0) {
    reject_input(SSL_AD_DECODE_ERROR, fmt::format("a handshake message with type={} size_bytes={}",
                                                  type, missing_message_bytes_));
  }
}

void TlsRecordReader::reject_input(std::uint8_t alert, std::string_view reason) {
  alert_ = alert;
  status_ = make_error(ErrorCode::kUnavailable, "the TLS session received {}", reason);
}

}  // namespace twinblk
