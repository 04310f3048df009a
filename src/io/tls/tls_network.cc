#include "io/tls/tls_network.h"

#include "io/net/socket_listener.h"
#include "io/net/tcp_socket.h"
#include "io/tls/tls_connector.h"
#include "io/tls/tls_credentials.h"

namespace twinblk {
namespace {

Future<Result<std::unique_ptr<Stream>>> connect_with_tls(UringEventLoop& loop,
                                                         std::shared_ptr<TlsWorkerPool> workers,
                                                         TlsContext context, Endpoint endpoint) {
  Future<Result<std::unique_ptr<Socket>>> attempt = limit_duration(
      loop, kTransportConnectTimeout, connect_tcp_socket(loop.get_reactor(), endpoint.address));
  Result<std::unique_ptr<Socket>> socket = co_await attempt;
  CO_RETURN_IF_ERROR(socket);
  // While this side only waits, nothing else reveals that the server's machine has rebooted, or
  // that a partition has made TCP back off.
  const int descriptor = (*socket)->get_descriptor();
  set_fast_keepalive(descriptor, true);
  TlsConnection connection{*std::move(socket), std::move(context), TlsSide::kClient,
                           fmt::format("{} at {}", endpoint.name, endpoint.address)};
  Future<Result<std::unique_ptr<Stream>>> handshake =
      establish_tls_stream(std::move(workers), std::move(connection));
  Result<std::unique_ptr<Stream>> stream = co_await handshake;
  CO_RETURN_IF_ERROR(stream);
  set_fast_keepalive(descriptor, false);
  if (const std::string& name = (*stream)->get_peer().name; name != endpoint.name) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "the certificate of {} has name=\"{}\", not the expected \"{}\"",
                         endpoint.address, name, endpoint.name);
  }
  co_return stream;
}

class TlsNetwork final : public Network {
 public:
  TlsNetwork(UringEventLoop& loop, const TlsOptions& options, TlsContext context)
      : loop_(loop),
        credentials_(std::make_shared<TlsCredentials>(options, std::move(context))),
        handshake_timeout_(options.handshake_timeout) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    Result<FileDescriptor> descriptor = listen_on_tcp_socket(address);
    RETURN_IF_ERROR(descriptor);
    Result<std::unique_ptr<Socket>> socket =
        Socket::create(loop_.get_reactor(), *std::move(descriptor));
    RETURN_IF_ERROR(socket);
    return std::make_unique<SocketListener>(loop_, *std::move(socket), address, credentials_,
                                            handshake_timeout_);
  }

  Future<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) override {
    return connect_with_tls(loop_, workers_, credentials_->get_context(), std::move(endpoint));
  }

  Duration get_connect_timeout() const override { return kTlsConnectTimeout; }

  Result<std::string> sign_message(std::string_view message) override {
    return credentials_->sign_message(message);
  }

  Result<PeerIdentity> verify_signature(std::string_view message,
                                        std::string_view signature) override {
    return credentials_->verify_signature(message, signature);
  }

  std::optional<std::chrono::seconds> get_certificate_lifetime() override {
    return credentials_->get_certificate_lifetime();
  }

  std::uint64_t get_credentials_version() override {
    return credentials_->get_credentials_version();
  }

 private:
  UringEventLoop& loop_;
  std::shared_ptr<TlsCredentials> credentials_;
  std::shared_ptr<TlsWorkerPool> workers_ = TlsWorkerPool::get_instance();
  Duration handshake_timeout_;
};

}  // namespace

Result<std::unique_ptr<Network>> create_tls_network(UringEventLoop& loop,
                                                    const TlsOptions& options) {
  Result<TlsContext> context = create_tls_context(options);
  RETURN_IF_ERROR(context);
  return std::make_unique<TlsNetwork>(loop, options, *std::move(context));
}

Result<PeerIdentity> read_certificate_identity(const std::filesystem::path& certificate_path) {
  const Result<CertificatePointer> certificate = read_certificate(certificate_path);
  RETURN_IF_ERROR(certificate);
  return get_certificate_identity(**certificate);
}

}  // namespace twinblk
