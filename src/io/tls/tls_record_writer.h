#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "io/tls/tls_record.h"
#include "io/tls/tls_traffic_key.h"

namespace twinblk {

// Ciphertext that the socket has not accepted yet. Its memory comes from a pool of the calling
// thread and returns there when it is empty, so that all streams use the same cache lines.
class TlsOutput {
 public:
  std::span<const std::byte> get_bytes() const { return {storage_.data() + begin_, end_ - begin_}; }
  // Returns `size_bytes` new bytes at the end, for the caller to fill.
  std::byte* append_bytes(std::size_t size_bytes);
  void consume_bytes(std::size_t size_bytes);

 private:
  std::vector<std::byte> storage_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

// Protects the records of an established TLS 1.3 session.
class TlsRecordWriter {
 public:
  // RFC 8446 allows 2^24.5 records under one AES-GCM key.
  static constexpr std::uint64_t kRecordsPerKey = std::uint64_t{1} << 23;

  TlsRecordWriter(const TlsSecret& secret, std::size_t max_content_bytes,
                  std::uint64_t records_per_key)
      : max_content_bytes_(max_content_bytes), records_per_key_(records_per_key), key_(secret) {}

  // Writes `size_bytes` of the concatenated `buffers`, starting at `offset` in the first, as
  // application data. Every record but the last is full.
  void write_data(std::span<const Buffer> buffers, std::size_t offset, std::size_t size_bytes,
                  TlsOutput& output);
  // Writes a fatal alert.
  void write_alert(std::uint8_t description, TlsOutput& output);
  // Makes a KeyUpdate message precede the next application data.
  void request_key_update() { is_key_update_requested_ = true; }

 private:
  using RecordParts = absl::InlinedVector<AesGcm::Bytes, 8>;

  void write_message(TlsContentType type, std::span<const std::uint8_t> message, TlsOutput& output);
  void protect_record(std::byte* record, TlsContentType type, std::size_t content_bytes,
                      RecordParts& parts, AesGcm::Bytes next_input = {});

  std::size_t max_content_bytes_;
  std::uint64_t records_per_key_;
  bool is_key_update_requested_ = false;
  TlsTrafficKey key_;
};

}  // namespace twinblk
