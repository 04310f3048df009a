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
// The requests of a connection without progress for this long leave the volume's budget.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(500);
// Beyond this many bytes they stay in it, and the connection is closed after the timeout.
constexpr std::uint64_t kMaxHeldBytes = 8 * kConnectionBudgetBytes;
constexpr Duration kStallTimeout = std::chrono::seconds(5);

struct Connection final : ConnectionGroup::ClosingConnection {
  Connection(std::unique_ptr<Stream> accepted_stream, ConnectionGroup& group)
      : stream(std::move(accepted_stream)), reader(*stream), cursor(group) {}

  bool check_order() {
    return cursor.may_modify([this] { return stream->is_peer_closed(); });
  }

  // A client that has closed only its sending side may await the replies, or be the relay of one
  // that has exited. So its request is dropped only if it could overwrite a later one.
  bool admit_request(const Request& request) {
    const RequestHeader& header = request.header;
    if (request.validation.is_ok() &&
        (header.type == kCommandWrite || header.type == kCommandTrim ||
         header.type == kCommandWriteZeroes)) {
      const ByteRange range{header.offset, header.length};
      if (!check_order() && (stream->is_peer_disconnected() ||
                             cursor.may_overlap_later_modification(range))) [[unlikely]] {
        return false;
      }
      cursor.record_modification(range);
    }
    cursor.record_request();
    return true;
  }

  bool abandon_if_closed() override {
    if (!handler || !stream->is_peer_closed()) {
      return false;
    }
    if (receiver.is_pending()) {
      COUNT_PROBE("nbd.blocked_closed_connection_dropped");
      drop_unread_requests();
    }
    handler->cancel_waiting_modifications();
    return handler->is_modifying();
  }

  // A new connection waits for a client that has only sent NBD_CMD_DISC until the timeout.
  bool has_left(bool has_timed_out) const {
    return stream->is_peer_closed() || (!has_timed_out && !receiver.is_pending());
  }

  // The memory that only the client can free, by reading replies or completing a payload.
  std::uint64_t get_held_bytes() const {
    return stream->get_unsent_bytes() +
           (incomplete_request != nullptr ? incomplete_request->header.length.value() : 0);
  }

  std::pair<std::uint64_t, std::uint64_t> get_progress() const {
    return {stream->get_unsent_bytes(), reader.get_received_bytes()};
  }

  void release_volume_permits() {
    handler->release_volume_permits();
    if (incomplete_request != nullptr) {
      incomplete_request->volume_permit = {};
      has_released_payload = true;
    }
  }

  void drop_unread_requests() {
    receiver = {};
    incomplete_request = nullptr;
    dropped.set_value();
  }

  std::unique_ptr<Stream> stream;
  StreamReader reader;
  ConnectionGroup::Cursor cursor;
  Semaphore budget{kConnectionBudgetBytes};
  std::optional<RequestHandler> handler;
  bool is_waiting_for_volume_budget = false;
  Request* incomplete_request = nullptr;  // A write that is not submitted yet.
  bool has_released_payload = false;
  std::pair<std::uint64_t, std::uint64_t> checked_progress;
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
  Future<Semaphore::Permit> acquire_volume_permit(Connection& connection, std::uint64_t cost_bytes);
  Future<> release_stalled_requests();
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
  connection->check_order();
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

Future<Semaphore::Permit> Server::acquire_volume_permit(Connection& connection,
                                                        std::uint64_t cost_bytes) {
  Future<Semaphore::Permit> permit = budget_.acquire(cost_bytes);
  connection.is_waiting_for_volume_budget = true;
  if (!permit.is_ready() && !stall_check_.is_pending()) [[unlikely]] {
    stall_check_ = release_stalled_requests();
  }
  return permit;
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
    request.volume_permit = co_await acquire_volume_permit(connection, cost_bytes);
    connection.is_waiting_for_volume_budget = false;
    connection.unlink();

    // A run of large requests is background work. A single one holds up the small ones behind it.
    const bool is_small = cost_bytes <= kMaxSmallBytes;
    connection.stream->set_mixed_traffic(std::exchange(was_small, is_small) || is_small);

    if (header.type == kCommandWrite && is_valid) {
      connection.incomplete_request = &request;
      Result<Buffer> data = co_await connection.reader.read_copy(header.length);
      if (std::exchange(connection.has_released_payload, false) && data.is_ok()) [[unlikely]] {
        request.volume_permit = co_await acquire_volume_permit(connection, cost_bytes);
        connection.is_waiting_for_volume_budget = connection.has_released_payload = false;
      }
      connection.incomplete_request = nullptr;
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
    if (!connection.admit_request(request)) [[unlikely]] {
      co_return Status(ErrorCode::kUnavailable, "the client has left");
    }
    connection.handler->start_request(std::move(request));
  }
}

// I11: a client that reconnects resends its writes and then issues newer ones. A write that is
// still unread in its old socket must not be submitted after those.
Future<> Server::drain_earlier_connections(const Connection& connection, Future<>& timer) {
  while (true) {
    const auto earlier = std::ranges::find_if(connections_, [&](const Connection& candidate) {
      return &candidate == &connection ||
             (candidate.receiver.is_pending() && candidate.stream->is_peer_closed());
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
      return &candidate == &connection || (candidate.handler && candidate.handler->is_modifying() &&
                                           candidate.has_left(timer.is_ready()));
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
    earlier->abandon_if_closed();
    co_await finished;
  }
}

// A stopped client with several connections could otherwise hold the whole budget.
Future<> Server::release_stalled_requests() {
  while (std::ranges::any_of(connections_, &Connection::is_waiting_for_volume_budget)) {
    for (Connection& connection : connections_) {
      connection.checked_progress = connection.get_progress();
    }
    co_await loop_.sleep_for(kStallCheckInterval);
    std::uint64_t total_bytes = 0;
    for (const Connection& connection : connections_) {
      total_bytes += connection.get_held_bytes();
    }
    for (Connection& connection : connections_) {
      const std::uint64_t held_bytes = connection.get_held_bytes();
      const bool is_stalled = connection.handler && held_bytes > 0 &&
                              connection.get_progress() == connection.checked_progress;
      if (is_stalled && total_bytes <= kMaxHeldBytes) {
        connection.release_volume_permits();
      }
      if (!is_stalled || total_bytes <= kMaxHeldBytes || connection.handler->is_modifying()) {
        connection.stall_duration = {};
        continue;
      }
      connection.stall_duration += kStallCheckInterval;
      if (connection.stall_duration >= kStallTimeout) {
        log_error("closing", make_error(ErrorCode::kNoSpace,
                                        "it makes no progress, and held_bytes={} exceeds {}",
                                        total_bytes, kMaxHeldBytes));
        total_bytes -= held_bytes;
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
