#include "io/tls_session.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "io/aes_gcm_provider.h"

namespace twinblk {

Result<TlsContext> create_tls_context(const TlsOptions& options) {
  TlsContext context(
      SSL_CTX_new_ex(get_aes_gcm_library_context(), kAesGcmProviderQuery, TLS_method()),
      SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384") !=
          1) {
    return make_openssl_error(ErrorCode::kInternal, "configure", "TLS 1.3");
  }
  SSL_CTX_set_options(context.get(), SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Without resumption, every connection verifies a certificate.
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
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
  if (SSL_CTX_use_PrivateKey_file(context.get(), options.private_key_path.c_str(),
                                  SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "load the private key",
                              options.private_key_path.native());
  }
  return context;
}

TlsSession::TlsSession(const TlsContext& context, Side side, std::uint64_t records_per_key)
    : ssl_(SSL_new(context.get())), records_per_key_(records_per_key) {
  BIO* bio = BIO_new(get_bio_method());
  CHECK(ssl_ && bio != nullptr, "cannot allocate a TLS session");
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == Side::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_connect(ssl_.get());
  }
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    BIO_meth_set_read(result, read_from_input);
    BIO_meth_set_write(result, write_to_output);
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return result;
  }();
  return method;
}

int TlsSession::read_from_input(BIO* bio, char* data, int size_bytes) {
  auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  if (session.input_.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t part_bytes =
      std::min(static_cast<std::size_t>(size_bytes), session.input_.size());
  std::memcpy(data, session.input_.data(), part_bytes);
  session.input_ = session.input_.subspan(part_bytes);
  session.buffered_input_bytes_ += part_bytes;
  return static_cast<int>(part_bytes);
}

int TlsSession::write_to_output(BIO* bio, const char* data, int size_bytes) {
  static_cast<TlsSession*>(BIO_get_data(bio))
      ->output_.append(data, static_cast<std::size_t>(size_bytes));
  return size_bytes;
}

PeerIdentity TlsSession::get_peer() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  return certificate != nullptr ? get_certificate_identity(*certificate) : PeerIdentity{};
}

Status TlsSession::decrypt(std::span<const std::byte> ciphertext, Buffer& plaintext) {
  // Plaintext is shorter than its ciphertext, so all of it fits.
  Buffer buffer =
      Buffer::allocate(ciphertext.size() + std::min(buffered_input_bytes_, kMaxRecordSize) +
                       static_cast<std::size_t>(SSL_pending(ssl_.get())));
  std::span<std::byte> output = buffer.get_mutable_bytes();
  Status status = decrypt_into(ciphertext, output);
  plaintext = buffer.get_slice(0, buffer.get_size() - output.size());
  return status;
}

Status TlsSession::decrypt_into(std::span<const std::byte>& ciphertext,
                                std::span<std::byte>& output) {
  input_ = ciphertext;
  // Other users of OpenSSL on this thread may have left errors.
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
  Status status;
  while (!output.empty() && status.is_ok() && (!input_.empty() || SSL_pending(ssl_.get()) > 0)) {
    std::size_t plaintext_bytes = 0;
    if (SSL_read_ex(ssl_.get(), output.data(), output.size(), &plaintext_bytes) == 1) {
      output = output.subspan(plaintext_bytes);
      buffered_input_bytes_ = 0;
    } else if (const int error = SSL_get_error(ssl_.get(), 0); error != SSL_ERROR_WANT_READ) {
      status = describe_failure(error);
    }
  }
  ciphertext = std::exchange(input_, {});
  is_established_ = is_established_ || SSL_is_init_finished(ssl_.get()) == 1;
  return status;
}

Status TlsSession::encrypt(std::span<const std::byte> plaintext) {
  std::size_t written_bytes = 0;
  key_record_count_ += divide_rounding_up(plaintext.size(), kMaxRecordSize);
  // OpenSSL refuses an update while it has received only part of a handshake message.
  if (key_record_count_ >= records_per_key_ && SSL_is_init_finished(ssl_.get()) == 1 &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    key_record_count_ = 0;
  }
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written_bytes) != 1) {
    return describe_failure(SSL_get_error(ssl_.get(), 0));
  }
  return {};
}

void TlsSession::consume_output(std::size_t size_bytes) {
  output_offset_ += size_bytes;
  if (output_offset_ == output_.size()) {
    output_.clear();
    output_offset_ = 0;
  }
}

Status TlsSession::describe_failure(int ssl_error) const {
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
