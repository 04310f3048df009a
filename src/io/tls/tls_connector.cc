#include "io/tls/tls_connector.h"

#include <absl/cleanup/cleanup.h>

#include "io/net/socket_stream.h"

namespace twinblk {
namespace {

// Belongs to a worker while a step runs, and otherwise to the connection's thread.
struct HandshakeState {
  Status run_step() {
    if (!handshake) {
      handshake = std::make_unique<TlsHandshake>(context, side);
    }
    std::span<const std::byte> rest = std::as_bytes(std::span(input));
    Status status = handshake->process_input(rest);
    input.erase(0, input.size() - rest.size());
    output = handshake->take_output();
    if (handshake->is_complete()) {
      session = std::make_unique<TlsSession>(*handshake, records_per_key);
      handshake.reset();
    }
    return status;
  }

  TlsContext context;
  TlsSide side;
  std::uint64_t records_per_key;
  std::unique_ptr<TlsHandshake> handshake;
  std::string input;
  std::string output;
  std::unique_ptr<TlsSession> session;
};

Future<Status> run_step_on_worker(TlsWorkerPool& workers, std::shared_ptr<Reactor> reactor,
                                  std::shared_ptr<HandshakeState> state,
                                  std::size_t* pending_step_count) {
  std::size_t unused_count = 0;
  std::size_t& count = pending_step_count != nullptr ? *pending_step_count : unused_count;
  ++count;
  const absl::Cleanup decrement_count = [&count] { --count; };
  Future<Status> step = workers.run_function(
      std::move(reactor),
      state->handshake ? TlsWorkerPool::Priority::kLaterStep : TlsWorkerPool::Priority::kFirstStep,
      [state] { return state->run_step(); });
  co_return co_await step;
}

}  // namespace

Future<Result<std::unique_ptr<Stream>>> establish_tls_stream(std::shared_ptr<TlsWorkerPool> workers,
                                                             TlsConnection connection) {
  const std::shared_ptr<Reactor> reactor = connection.socket->share_reactor();
  auto stream =
      std::make_unique<SocketStream>(std::move(connection.socket), connection.description);
  const auto state = std::make_shared<HandshakeState>(
      HandshakeState{connection.context, connection.side, connection.records_per_key});
  while (!state->session) {
    if (state->handshake || connection.side == TlsSide::kServer) {
      const Result<Buffer> input = co_await stream->receive();
      CO_RETURN_IF_ERROR(input);
      state->input.append(reinterpret_cast<const char*>(input->get_bytes().data()),
                          input->get_size());
    }
    const Status status =
        co_await run_step_on_worker(*workers, reactor, state, connection.pending_step_count);
    // After an error this is the alert, which the stream's destructor sends.
    stream->send(Buffer::copy_from(std::as_bytes(std::span(state->output))));
    state->output.clear();
    if (!status.is_ok()) {
      co_return make_error(status.get_code(), "{}: {}", connection.description, status);
    }
  }
  co_await stream->wait_until_sent(0);
  stream->start_tls(std::move(state->session), std::as_bytes(std::span(state->input)));
  CO_RETURN_IF_ERROR(check_revocation(stream->get_peer()));
  co_return std::unique_ptr<Stream>(std::move(stream));
}

}  // namespace twinblk
