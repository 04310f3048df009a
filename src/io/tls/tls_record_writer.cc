#include "io/tls/tls_record_writer.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace twinblk {
namespace {

constexpr std::size_t kMaxPooledCount = 8;
// Copying a part of at most this size into the record costs no more than the additional calls of
// the cipher that read it from its own buffer.
constexpr std::size_t kMaxCopiedBytes = kTlsMaxContentBytes / 2;
// The same for a write of several records, whose cache misses only the cipher overlaps with work.
constexpr std::size_t kMaxCopiedBulkBytes = 256;

thread_local std::vector<std::vector<std::byte>> storage_pool;

template <typename Parts>
void append_part(Parts& parts, AesGcm::Bytes part) {
  if (!parts.empty() && parts.back().data() + parts.back().size() == part.data()) {
    parts.back() = {parts.back().data(), parts.back().size() + part.size()};
  } else {
    parts.push_back(part);
  }
}

}  // namespace

std::byte* TlsOutput::append_bytes(std::size_t size_bytes) {
  if (storage_.empty() && !storage_pool.empty()) {
    storage_ = std::move(storage_pool.back());
    storage_pool.pop_back();
  }
  end_ += size_bytes;
  if (storage_.size() < end_) {
    storage_.resize(end_);
  }
  return storage_.data() + end_ - size_bytes;
}

void TlsOutput::consume_bytes(std::size_t size_bytes) {
  begin_ += size_bytes;
  if (begin_ == end_ && !storage_.empty()) {
    begin_ = end_ = 0;
    std::vector<std::byte> storage = std::move(storage_);
    if (storage_pool.size() < kMaxPooledCount) {
      storage_pool.push_back(std::move(storage));
    }
  }
}

void TlsRecordWriter::write_data(std::span<const Buffer> buffers, std::size_t offset,
                                 std::size_t size_bytes, TlsOutput& output) {
  const std::size_t max_copied_bytes =
      size_bytes > 2 * kTlsMaxContentBytes ? kMaxCopiedBulkBytes : kMaxCopiedBytes;
  auto buffer = buffers.begin();
  while (size_bytes > 0) {
    if (is_key_update_requested_ || key_.get_sequence() >= records_per_key_) {
      static constexpr std::array<std::uint8_t, 5> kMessage{SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                                            SSL_KEY_UPDATE_NOT_REQUESTED};
      write_message(TlsContentType::kHandshake, kMessage, output);
      key_.update_key();
      is_key_update_requested_ = false;
    }
    const std::size_t content_bytes = std::min(size_bytes, max_content_bytes_);
    std::byte* record = output.append_bytes(content_bytes + kTlsOverheadBytes);
    RecordParts parts;
    for (std::size_t filled_bytes = 0; filled_bytes < content_bytes;) {
      AesGcm::Bytes part = buffer->get_bytes().subspan(
          offset, std::min(buffer->get_size() - offset, content_bytes - filled_bytes));
      if (part.size() <= max_copied_bytes) {
        std::byte* copy = record + kTlsHeaderBytes + filled_bytes;
        std::copy_n(part.data(), part.size(), copy);
        part = {copy, part.size()};
      }
      append_part(parts, part);
      filled_bytes += part.size();
      offset += part.size();
      if (offset == buffer->get_size()) {
        ++buffer;
        offset = 0;
      }
    }
    size_bytes -= content_bytes;
    protect_record(record, TlsContentType::kApplicationData, content_bytes, parts,
                   size_bytes > 0 ? buffer->get_bytes().subspan(offset) : AesGcm::Bytes());
  }
}

void TlsRecordWriter::write_alert(std::uint8_t description, TlsOutput& output) {
  const std::array<std::uint8_t, 2> message{SSL3_AL_FATAL, description};
  write_message(TlsContentType::kAlert, message, output);
}

void TlsRecordWriter::write_message(TlsContentType type, std::span<const std::uint8_t> message,
                                    TlsOutput& output) {
  std::byte* record = output.append_bytes(message.size() + kTlsOverheadBytes);
  std::memcpy(record + kTlsHeaderBytes, message.data(), message.size());
  RecordParts parts{{record + kTlsHeaderBytes, message.size()}};
  protect_record(record, type, message.size(), parts);
}

// The content is `parts`, each of which is outside `record` or at its position there.
void TlsRecordWriter::protect_record(std::byte* record, TlsContentType type,
                                     std::size_t content_bytes, RecordParts& parts,
                                     AesGcm::Bytes next_input) {
  const std::size_t length = content_bytes + 1 + AesGcm::kTagBytes;
  record[0] = static_cast<std::byte>(TlsContentType::kApplicationData);
  record[1] = record[2] = std::byte{3};  // legacy_record_version
  record[3] = static_cast<std::byte>(length >> 8);
  record[4] = static_cast<std::byte>(length);
  const std::span<std::byte> text(record + kTlsHeaderBytes, content_bytes + 1);
  text.back() = static_cast<std::byte>(type);
  append_part(parts, text.last(1));
  key_.get_cipher().encrypt(key_.take_nonce(), {record, kTlsHeaderBytes}, parts, text.data(),
                            next_input);
}

}  // namespace twinblk
