#pragma once

#include <cstddef>
#include <span>

#include "base/buffer.h"
#include "io/tls/tls_handshake.h"
#include "io/tls/tls_record_reader.h"
#include "io/tls/tls_record_writer.h"

namespace twinblk {

// An established TLS 1.3 session: a record layer that calls the cipher directly (see
// journal/decisions/tls-record-layer.md). It performs no I/O.
class TlsSession {
 public:
  // Requires handshake.is_complete(). Only one session may be created from it.
  TlsSession(const TlsHandshake& handshake, std::uint64_t records_per_key);

  const PeerIdentity& get_peer() const { return peer_; }
  const PeerTrust& get_peer_trust() const { return peer_trust_; }

  // See TlsRecordReader.
  std::span<std::byte> get_record_space() { return reader_.get_record_space(); }
  void commit_record_bytes(std::size_t size_bytes) { reader_.commit_record_bytes(size_bytes); }

  // Consumes all of `ciphertext`. Fills `plaintext` from the records that it completes, even if a
  // later record causes an error. After an error, only the output may be used; it has the alert.
  Status decrypt(std::span<const std::byte> ciphertext, TlsPlaintext& plaintext);

  // Appends records to the output; see TlsRecordWriter::write_data().
  void encrypt(std::span<const Buffer> buffers, std::size_t offset, std::size_t size_bytes) {
    writer_.write_data(buffers, offset, size_bytes, output_);
  }

  std::span<const std::byte> get_output() const { return output_.get_bytes(); }
  void consume_output(std::size_t size_bytes) { output_.consume_bytes(size_bytes); }

 private:
  TlsOutput output_;
  TlsRecordWriter writer_;
  TlsRecordReader reader_;
  PeerIdentity peer_;
  PeerTrust peer_trust_;
};

}  // namespace twinblk
