#include "io/tls/tls_session.h"

namespace twinblk {

TlsSession::TlsSession(const TlsHandshake& handshake, std::uint64_t records_per_key)
    : writer_(handshake.get_write_secret(), handshake.get_max_content_bytes(), records_per_key),
      reader_(handshake.get_read_secret(), handshake.is_client()),
      peer_(handshake.get_peer()),
      peer_trust_(handshake.get_peer_trust()) {}

Status TlsSession::decrypt(std::span<const std::byte> ciphertext, TlsPlaintext& plaintext) {
  Status status = reader_.read_records(ciphertext, plaintext);
  if (reader_.take_key_update_request()) {
    writer_.request_key_update();
  }
  if (const std::optional<std::uint8_t> alert = reader_.get_alert()) {
    writer_.write_alert(*alert, output_);
  }
  return status;
}

}  // namespace twinblk
