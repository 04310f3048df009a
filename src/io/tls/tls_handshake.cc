#include "io/tls/tls_handshake.h"

#include <algorithm>
#include <cstring>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace twinblk {

Result<TlsContext> create_tls_context(const TlsOptions& options) {
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384") !=
          1) {
    return make_openssl_error(ErrorCode::kInternal, "configure", "TLS 1.3");
  }
  TlsHandshake::prepare_context(*context);
  SSL_CTX_set_options(context.get(), SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // The peer already has the authority's certificate, so do not build and send a chain.
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  if (SSL_CTX_load_verify_file(context.get(), options.ca_certificate_path.c_str()) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "load the CA certificate",
                              options.ca_certificate_path.native());
  }
  if (SSL_CTX_use_certificate_chain_file(context.get(), options.certificate_path.c_str()) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "load the certificate",
                              options.certificate_path.native());
  }
  const bool is_key_loaded =
      SSL_CTX_use_PrivateKey_file(context.get(), options.private_key_path.c_str(),
                                  SSL_FILETYPE_PEM) == 1;
  if (!is_key_loaded && ERR_GET_REASON(ERR_peek_error()) != X509_R_KEY_VALUES_MISMATCH) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "load the private key",
                              options.private_key_path.native());
  }
  // A rotation replaces the two files one after the other, so another attempt can succeed.
  if (!is_key_loaded || SSL_CTX_check_private_key(context.get()) != 1) {
    ERR_clear_error();
    return make_error(ErrorCode::kUnavailable,
                      "cannot load the private key {}: key values mismatch with the certificate {}",
                      options.private_key_path.native(), options.certificate_path.native());
  }
  return context;
}

void TlsHandshake::prepare_context(SSL_CTX& context) {
  // This callback is the only interface of OpenSSL 3.0 that returns the traffic secrets.
  SSL_CTX_set_keylog_callback(&context, store_secret);
  // Without resumption, every connection verifies a certificate. A ticket would also use the first
  // sequence number of the server's traffic key.
  SSL_CTX_set_num_tickets(&context, 0);
  SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_OFF);
}

TlsHandshake::TlsHandshake(const TlsContext& context, TlsSide side) : ssl_(SSL_new(context.get())) {
  BIO* bio = BIO_new(get_bio_method());
  CHECK(ssl_ && bio != nullptr, "cannot allocate a TLS session");
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == TlsSide::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set_connect_state(ssl_.get());
  }
}

const BIO_METHOD* TlsHandshake::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsHandshake");
    BIO_meth_set_read(result, read_from_input);
    BIO_meth_set_write(result, write_to_output);
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return result;
  }();
  return method;
}

int TlsHandshake::read_from_input(BIO* bio, char* data, int size_bytes) {
  std::span<const std::byte>& input = static_cast<TlsHandshake*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t part_bytes = std::min(static_cast<std::size_t>(size_bytes), input.size());
  std::memcpy(data, input.data(), part_bytes);
  input = input.subspan(part_bytes);
  return static_cast<int>(part_bytes);
}

int TlsHandshake::write_to_output(BIO* bio, const char* data, int size_bytes) {
  static_cast<TlsHandshake*>(BIO_get_data(bio))
      ->output_.append(data, static_cast<std::size_t>(size_bytes));
  return size_bytes;
}

// `line` is "LABEL CLIENT_RANDOM SECRET", with hexadecimal values.
void TlsHandshake::store_secret(const SSL* ssl, const char* line) {
  auto& handshake = *static_cast<TlsHandshake*>(BIO_get_data(SSL_get_rbio(ssl)));
  const std::string_view text(line);
  const bool is_of_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_of_server && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) {
    return;
  }
  TlsSecret& secret =
      is_of_server == (SSL_is_server(ssl) == 1) ? handshake.write_secret_ : handshake.read_secret_;
  if (OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.bytes.data()),
                            secret.bytes.size(), &secret.size_bytes, line + text.rfind(' ') + 1,
                            '\0') != 1) {
    secret.size_bytes = 0;
  }
}

Status TlsHandshake::process_input(std::span<const std::byte>& input) {
  input_ = input;
  // Other users of OpenSSL on this thread may have left errors.
  ERR_clear_error();
  // Without read-ahead, OpenSSL consumes nothing beyond the last handshake record.
  const int result = SSL_do_handshake(ssl_.get());
  input = std::exchange(input_, {});
  if (result != 1) {
    const int error = SSL_get_error(ssl_.get(), result);
    return error == SSL_ERROR_WANT_READ ? Status() : describe_failure(error);
  }
  const SSL_CIPHER* suite = SSL_get_current_cipher(ssl_.get());
  const std::uint32_t suite_id = SSL_CIPHER_get_id(suite);
  if (suite_id != TLS1_3_CK_AES_128_GCM_SHA256 && suite_id != TLS1_3_CK_AES_256_GCM_SHA384) {
    return make_error(ErrorCode::kUnavailable, "the TLS cipher suite {} is not supported",
                      SSL_CIPHER_get_name(suite));
  }
  CHECK(read_secret_.size_bytes > 0 && write_secret_.size_bytes > 0 &&
            SSL_has_pending(ssl_.get()) == 0,
        "OpenSSL completed a handshake without traffic secrets or with buffered input");
  is_complete_ = true;
  return {};
}

PeerIdentity TlsHandshake::get_peer() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  return certificate != nullptr ? get_certificate_identity(*certificate) : PeerIdentity{};
}

PeerTrust TlsHandshake::get_peer_trust() const {
  PeerTrust trust;
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  const auto* chain = SSL_get0_verified_chain(ssl_.get());
  const int length = sk_X509_num(chain);
  for (int index = 0; index < length; ++index) {
    trust.expiry_time =
        std::min(trust.expiry_time, now + get_remaining_lifetime(*sk_X509_value(chain, index)));
  }
  if (length > 0) {
    trust.authority_id = compute_public_key_id(*sk_X509_value(chain, length - 1));
  }
  return trust;
}

std::size_t TlsHandshake::get_max_content_bytes() const {
  const std::uint8_t code = SSL_SESSION_get_max_fragment_length(SSL_get0_session(ssl_.get()));
  return code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096
             ? std::size_t{256} << code
             : SSL3_RT_MAX_PLAIN_LENGTH;
}

Status TlsHandshake::describe_failure(int ssl_error) const {
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    ERR_clear_error();
    return make_error(ErrorCode::kPermissionDenied, "the peer's certificate is invalid: {}",
                      X509_verify_cert_error_string(result));
  }
  if (ssl_error == SSL_ERROR_ZERO_RETURN) {
    return make_error(ErrorCode::kUnavailable, "the peer closed the TLS session");
  }
  return make_openssl_error(ErrorCode::kUnavailable, "continue", "the TLS session");
}

}  // namespace twinblk
