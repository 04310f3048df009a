#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <utility>

#include "io/tls/openssl_support.h"
#include "io/tls/peer_revocations.h"
#include "io/tls/tls_network.h"
#include "io/tls/tls_traffic_key.h"

namespace twinblk {

using TlsContext = std::shared_ptr<SSL_CTX>;

enum class TlsSide : std::uint8_t { kClient, kServer };

Result<TlsContext> create_tls_context(const TlsOptions& options);

// Runs OpenSSL's handshake on memory and returns the traffic secrets. OpenSSL protects no record
// with them, so both sequence numbers start at zero. One thread at a time may use it.
class TlsHandshake {
 public:
  // Every context needs this call, which create_tls_context() makes.
  static void prepare_context(SSL_CTX& context);

  TlsHandshake(const TlsContext& context, TlsSide side);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // Removes all of `input`, except what follows the last handshake message. It may add output, also
  // if it fails. A client's first call needs no input.
  Status process_input(std::span<const std::byte>& input);
  std::string take_output() { return std::exchange(output_, {}); }

  bool is_client() const { return SSL_is_server(ssl_.get()) == 0; }
  bool is_complete() const { return is_complete_; }
  // These require is_complete().
  PeerIdentity get_peer() const;
  PeerTrust get_peer_trust() const;
  const TlsSecret& get_read_secret() const { return read_secret_; }
  const TlsSecret& get_write_secret() const { return write_secret_; }
  // A client may lower it with the max_fragment_length extension.
  std::size_t get_max_content_bytes() const;

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_from_input(BIO* bio, char* data, int size_bytes);
  static int write_to_output(BIO* bio, const char* data, int size_bytes);
  static void store_secret(const SSL* ssl, const char* line);

  Status describe_failure(int ssl_error) const;

  OpensslPointer<SSL, SSL_free> ssl_;
  bool is_complete_ = false;
  std::span<const std::byte> input_;
  std::string output_;
  TlsSecret read_secret_;
  TlsSecret write_secret_;
};

}  // namespace twinblk
