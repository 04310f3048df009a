#include "frontend/nbd/nbd_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <list>
#include <optional>
#include <utility>

#include "base/probe.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "frontend/nbd/handshake.h"
#include "frontend/nbd/protocol.h"
#include "frontend/nbd/request_handler.h"
#include "io/stream_reader.h"

namespace twinblk::nbd {
namespace {

constexpr std::size_t kMaxConnectionCount = 256;
// A connection may use half of the volume's budget, so a stopped one does not delay the others.
constexpr std::uint64_t kConnectionBudgetBytes = kMaxRequestBytes;
constexpr std::uint64_t kVolumeBudgetBytes = 2 * kConnectionBudgetBytes;
// Charging small requests this much also bounds the number of requests.
constexpr std::uint64_t kMinRequestCostBytes = 16 * kKiB;
// How long a new connection waits for closed ones to submit their remaining requests, and for the
// volume to admit those.
constexpr Duration kDrainTimeout = std::chrono::seconds(2);
// The replies of a connection that has read nothing for this long leave the volume's budget.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(500);
// Beyond this many unsent bytes they stay in it, and the connection is closed after the timeout.
constexpr std::uint64_t kMaxUnsentBytes = 8 * kConnectionBudgetBytes;
constexpr Duration kStallTimeout = std::chrono::seconds(5);

struct Connection final : ConnectionGroup::ClosingConnection {
  Connection(std::unique_ptr<Stream> accepted_stream, ConnectionGroup& group)
      : stream(std::move(accepted_stream)), reader(*stream), cursor(group) {}

  // A client that has closed only its sending side still awaits the replies.
  bool may_modify() {
    return cursor.may_modify([this] { return stream->is_peer_disconnected(); });
  }

  bool abandon_if_closed() override {
    if (!handler || !stream->is_peer_disconnected()) {
      return false;
    }
    if (receiver.is_pending()) {
      COUNT_PROBE("nbd.blocked_closed_connection_dropped");
      drop_unread_requests();
    }
    handler->cancel_waiting_modifications();
    return handler->is_modifying();
  }

  // True if the client has left while requests from it may still be unread.
  bool is_draining() const { return receiver.is_pending() && stream->is_peer_closed(); }

  bool has_abandoned_modifications() const {
    return handler && handler->is_modifying() &&
           (!receiver.is_pending() || stream->is_peer_closed());
  }

  void drop_unread_requests() {
    receiver = {};
    dropped.set_value();
  }

  std::unique_ptr<Stream> stream;
  StreamReader reader;
  ConnectionGroup::Cursor cursor;
  Semaphore budget{kConnectionBudgetBytes};
  std::optional<RequestHandler> handler;
  bool is_waiting_for_volume_budget = false;
  std::size_t checked_unsent_bytes = 0;
  Duration stall_duration{};
  Promise<void> aborted;
  Promise<void> dropped;
  Future<Status> receiver;
};

class Server final : public Export {
 public:
  Server(EventLoop& loop, std::unique_ptr<Listener> listener, std::string export_name,
         BlockVolume& volume, std::shared_ptr<ConnectionGroup> group)
      : loop_(loop),
        export_name_(std::move(export_name)),
        volume_(volume),
        group_(std::move(group)) {
    tasks_.add_task(accept_connections(std::move(listener)));
  }

  bool has_connections() const override { return !connections_.empty(); }

 private:
  Future<> accept_connections(std::unique_ptr<Listener> listener);
  Future<> serve_connection(std::unique_ptr<Stream> stream);
  Future<Status> run_session(Connection& connection);
  Future<Status> receive_requests(Connection& connection);
  Future<> drain_earlier_connections(const Connection& connection, Future<>& timer);
  Future<> wait_for_abandoned_modifications(const Connection& connection, Future<>& timer);
  Future<> finish_requests(Connection& connection);
  Future<> release_stalled_replies();
  void log_error(std::string_view action, const Status& error);

  EventLoop& loop_;
  const std::string export_name_;
  BlockVolume& volume_;
  const std::shared_ptr<ConnectionGroup> group_;
  Semaphore budget_{kVolumeBudgetBytes};
  Condition receiver_stopped_;
  std::uint64_t error_count_ = 0;
  std::list<Connection> connections_;  // In the order of acceptance.
  Future<> stall_check_;
  TaskSet tasks_;
};

// Logging at powers of two prevents a client from filling the log.
void Server::log_error(std::string_view action, const Status& error) {
  if (std::has_single_bit(++error_count_)) {
    spdlog::error("{} an NBD connection to export={} with error_count={}: {}", action, export_name_,
                  error_count_, error);
  }
}

Future<> Server::accept_connections(std::unique_ptr<Listener> listener) {
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener->accept();
    if (connections_.size() < kMaxConnectionCount) {
      tasks_.add_task(serve_connection(std::move(stream)));
    } else {
      log_error("refusing", make_error(ErrorCode::kUnavailable, "connection_count={} is the limit",
                                       connections_.size()));
    }
  }
}

Future<> Server::serve_connection(std::unique_ptr<Stream> stream) {
  const auto connection = connections_.emplace(connections_.end(), std::move(stream), *group_);
  // The requests so far precede this connection's close.
  connection->may_modify();
  Future<> dropped = connection->dropped.get_future();
  connection->receiver = run_session(*connection);
  co_await wait_for_any(connection->receiver, dropped);
  receiver_stopped_.notify_all();
  connection->is_waiting_for_volume_budget = false;
  group_->add_closing_connection(*connection);
  if (connection->receiver.is_ready() &&
      connection->receiver.get_value().get_code() == ErrorCode::kInvalidArgument) {
    log_error("closing", connection->receiver.get_value());
  }
  if (connection->stall_duration < kStallTimeout) {
    Future<> aborted = connection->aborted.get_future();
    Future<> finished = finish_requests(*connection);
    co_await wait_for_any(finished, aborted);
  }
  connections_.erase(connection);
}

// Submitted requests finish, so that their memory stays accounted and their replies are sent.
Future<> Server::finish_requests(Connection& connection) {
  if (connection.handler && connection.handler->is_modifying()) {
    co_await connection.handler->wait_for_modifications();
  }
  group_->notify_progress();
  co_await connection.budget.acquire(kConnectionBudgetBytes);
  co_await connection.stream->wait_until_sent(0);
}

Future<Status> Server::run_session(Connection& connection) {
  Future<Result<SessionOptions>> handshake = negotiate_session(
      *connection.stream, connection.reader, export_name_, volume_.get_size_bytes());
  const Result<SessionOptions> options = co_await handshake;
  CO_RETURN_IF_ERROR(options);
  connection.handler.emplace(*connection.stream, volume_, export_name_, *options);
  Future<> timer = loop_.sleep_for(kDrainTimeout);
  co_await drain_earlier_connections(connection, timer);
  co_await wait_for_abandoned_modifications(connection, timer);
  timer = {};
  co_return co_await receive_requests(connection);
}

Future<Status> Server::receive_requests(Connection& connection) {
  bool was_small = false;
  while (true) {
    Request request;
    const RequestHeader& header = request.header;
    Status status = co_await connection.reader.read_struct(request.header);
    CO_RETURN_IF_ERROR(status);
    if (header.magic != kRequestMagic) {
      co_return make_error(ErrorCode::kInvalidArgument, "request has magic={:#x}, expected {:#x}",
                           header.magic.value(), kRequestMagic);
    }
    if (header.type == kCommandDisconnect) {
      co_return Status{};
    }
    request.validation = connection.handler->validate_request(header);
    if (!request.validation.is_ok()) [[unlikely]] {
      co_await volume_.refresh_size();
      request.validation = connection.handler->validate_request(header);
    }
    const bool is_valid = request.validation.is_ok();
    const std::uint64_t cost_bytes =
        std::max(kMinRequestCostBytes, is_valid ? RequestHandler::get_buffer_bytes(header) : 0);
    // While it waits, this coroutine would not notice that the client has left.
    group_->add_closing_connection(connection);
    request.connection_permit = co_await connection.budget.acquire(cost_bytes);
    Future<Semaphore::Permit> volume_permit = budget_.acquire(cost_bytes);
    connection.is_waiting_for_volume_budget = true;
    if (!volume_permit.is_ready() && !stall_check_.is_pending()) [[unlikely]] {
      stall_check_ = release_stalled_replies();
    }
    request.volume_permit = co_await volume_permit;
    connection.is_waiting_for_volume_budget = false;
    connection.unlink();

    // A run of large requests is background work. A single one holds up the small ones behind it.
    const bool is_small = cost_bytes <= kMaxSmallBytes;
    connection.stream->set_mixed_traffic(std::exchange(was_small, is_small) || is_small);

    if (header.type == kCommandWrite && is_valid) {
      Result<Buffer> data = co_await connection.reader.read_copy(header.length);
      CO_RETURN_IF_ERROR(data);
      request.data = *std::move(data);
    } else if (header.type == kCommandWrite) {
      status = co_await connection.reader.skip_bytes(header.length);
      CO_RETURN_IF_ERROR(status);
    }
    while (!group_->may_start_request()) {
      group_->add_closing_connection(connection);
      co_await group_->wait_for_progress();
      connection.unlink();
    }
    if (header.type != kCommandRead && !connection.may_modify()) [[unlikely]] {
      co_return Status(ErrorCode::kUnavailable, "the client has left");
    }
    connection.cursor.record_request();
    connection.handler->start_request(std::move(request));
  }
}

// I11: a client that reconnects resends its writes and then issues newer ones. A write that is
// still unread in its old socket must not be submitted after those.
Future<> Server::drain_earlier_connections(const Connection& connection, Future<>& timer) {
  while (true) {
    const auto earlier = std::ranges::find_if(connections_, [&](const Connection& candidate) {
      return &candidate == &connection || candidate.is_draining();
    });
    if (&*earlier == &connection) {
      co_return;
    }
    if (timer.is_ready()) {
      COUNT_PROBE("nbd.drain_timed_out");
      earlier->drop_unread_requests();
    } else {
      COUNT_PROBE("nbd.waited_for_closed_connection");
      Future<> receiver_stopped = receiver_stopped_.wait();
      co_await wait_for_any(receiver_stopped, timer);
    }
  }
}

// I11: a read does not wait for a write in progress, so the new client could otherwise see a block
// change between two reads although it has not written it. On a full backend, a write that
// is not admitted may wait for this client's discard, so it is dropped after the timeout.
Future<> Server::wait_for_abandoned_modifications(const Connection& connection, Future<>& timer) {
  while (true) {
    const auto earlier = std::ranges::find_if(connections_, [&](const Connection& candidate) {
      return &candidate == &connection || candidate.has_abandoned_modifications();
    });
    if (&*earlier == &connection) {
      co_return;
    }
    COUNT_PROBE("nbd.waited_for_abandoned_modification");
    Future<> finished = earlier->handler->wait_for_modifications();
    if (!timer.is_ready()) {
      co_await wait_for_any(finished, timer);
      continue;
    }
    if (earlier->is_draining()) {
      earlier->drop_unread_requests();
    }
    earlier->handler->cancel_waiting_modifications();
    co_await finished;
  }
}

// A stopped client with several connections could otherwise hold the whole budget.
Future<> Server::release_stalled_replies() {
  while (std::ranges::any_of(connections_, &Connection::is_waiting_for_volume_budget)) {
    for (Connection& connection : connections_) {
      connection.checked_unsent_bytes = connection.stream->get_unsent_bytes();
    }
    co_await loop_.sleep_for(kStallCheckInterval);
    std::uint64_t total_bytes = 0;
    for (const Connection& connection : connections_) {
      total_bytes += connection.stream->get_unsent_bytes();
    }
    for (Connection& connection : connections_) {
      const std::size_t unsent_bytes = connection.stream->get_unsent_bytes();
      const bool is_stalled =
          connection.handler && unsent_bytes > 0 && unsent_bytes == connection.checked_unsent_bytes;
      if (is_stalled && total_bytes <= kMaxUnsentBytes) {
        connection.handler->release_volume_permits();
      }
      if (!is_stalled || total_bytes <= kMaxUnsentBytes || connection.handler->is_modifying()) {
        connection.stall_duration = {};
        continue;
      }
      connection.stall_duration += kStallCheckInterval;
      if (connection.stall_duration >= kStallTimeout) {
        log_error("closing", make_error(ErrorCode::kNoSpace,
                                        "it reads no reply, and unsent_bytes={} exceeds {}",
                                        total_bytes, kMaxUnsentBytes));
        total_bytes -= unsent_bytes;
        connection.drop_unread_requests();
        connection.aborted.set_value();
      }
    }
  }
}

}  // namespace
}  // namespace twinblk::nbd

namespace twinblk {

std::unique_ptr<Export> create_nbd_server(EventLoop& loop, std::unique_ptr<Listener> listener,
                                          std::string export_name, BlockVolume& volume,
                                          std::shared_ptr<ConnectionGroup> group) {
  return std::make_unique<nbd::Server>(loop, std::move(listener), std::move(export_name), volume,
                                       std::move(group));
}

}  // namespace twinblk
