#include "host/frontend/nbd/nbd_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <boost/icl/interval_set.hpp>
#include <chrono>
#include <list>
#include <optional>
#include <utility>

#include "base/probe.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/frontend/nbd/handshake.h"
#include "host/frontend/nbd/protocol.h"
#include "host/frontend/nbd/request_handler.h"
#include "io/net/stream_reader.h"

namespace twinblk::nbd {
namespace {

constexpr std::size_t kMaxConnectionCount = 256;
// A connection may use half of the volume's budget, so a stopped one does not delay the others.
constexpr std::uint64_t kConnectionBudgetBytes = kMaxRequestBytes;
constexpr std::uint64_t kVolumeBudgetBytes = 2 * kConnectionBudgetBytes;
// Outside the volume's budget, for each connection that finds it held by other clients.
constexpr std::uint64_t kConnectionReserveBytes = 2 * kMiB;
// Charging small requests this much also bounds the number of requests.
constexpr std::uint64_t kMinRequestCostBytes = 16 * kKiB;
// How long a new connection waits for closed ones to finish their modifications.
constexpr Duration kDrainTimeout = std::chrono::seconds(2);
// The requests of a connection without progress for this long leave the volume's budget.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(500);
// Beyond this many bytes they stay in it, and the connection is closed after the timeout.
constexpr std::uint64_t kMaxHeldBytes = 8 * kConnectionBudgetBytes;
constexpr Duration kStallTimeout = std::chrono::seconds(5);
// Beyond this many, a connection's superseded ranges are joined into one.
constexpr std::size_t kMaxSupersededRangeCount = 16384;

using ByteSet = boost::icl::interval_set<std::uint64_t>;

ByteSet::interval_type make_interval(ByteRange range) {
  return ByteSet::interval_type::right_open(range.offset, range.offset + range.size_bytes);
}

std::uint64_t get_cost_bytes(const RequestHeader& header) {
  return std::max(kMinRequestCostBytes, RequestHandler::get_buffer_bytes(header));
}

struct Connection final : ConnectionGroup::Connection {
  explicit Connection(std::unique_ptr<Stream> accepted_stream)
      : stream(std::move(accepted_stream)), reader(*stream) {}

  bool poll_hangup() override {
    const bool is_closed = stream->is_peer_closed();
    is_abandoned |= is_closed && stream->is_peer_disconnected();
    return is_closed;
  }

  // A client that has closed only its sending side may await the replies, or be the relay of one
  // that has exited. So it loses only the modifications that overlap `range`.
  bool abandon_modifications(ByteRange range) override {
    if (is_abandoned) {
      range = kWholeVolume;
      if (receiver.is_pending()) {
        COUNT_PROBE("nbd.blocked_closed_connection_dropped");
        drop_unread_requests();
      }
    } else if (receiver.is_pending()) {
      superseded_bytes.add(make_interval(range));
      if (superseded_bytes.iterative_size() > kMaxSupersededRangeCount) {
        superseded_bytes = ByteSet(hull(superseded_bytes));
      }
    }
    return handler && handler->cancel_modifications(range);
  }

  bool is_superseded(const Request& request) const {
    return !superseded_bytes.empty() && request.is_modification() &&
           intersects(superseded_bytes, make_interval(request.get_accessed_range()));
  }

  // True if the client has closed or sent NBD_CMD_DISC, and a modification may be unfinished.
  bool is_draining() const {
    return receiver.is_pending() ? stream->is_peer_closed() : handler && handler->is_modifying();
  }

  // The memory that only the client can free, by reading replies or completing a payload.
  std::uint64_t get_held_bytes() const {
    return stream->get_unsent_bytes() +
           (incomplete_request != nullptr ? incomplete_request->header.length.value() : 0);
  }

  std::pair<std::uint64_t, std::uint64_t> get_progress() const {
    return {stream->get_unsent_bytes(), reader.get_received_bytes()};
  }

  bool is_stalled() const {
    return handler && get_held_bytes() > 0 && get_progress() == checked_progress;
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
  bool is_abandoned = false;  // No client awaits its replies.
  ByteSet superseded_bytes;   // What other connections have accessed since its peer closed.
  Semaphore budget{kConnectionBudgetBytes};
  Semaphore reserve{kConnectionReserveBytes};
  std::optional<RequestHandler> handler;
  bool is_waiting_for_volume_budget = false;
  Request* incomplete_request = nullptr;  // A write that is not submitted yet.
  bool has_released_payload = false;
  std::pair<std::uint64_t, std::uint64_t> checked_progress;
  bool was_stalled = false;  // At the last check.
  Duration stall_duration{};
  Promise<void> aborted;
  Promise<void> dropped;
  Future<Status> receiver;
};

// The requests of one connection that wait for BlockVolume::refresh_size(). Later ones pass them.
struct DeferredRequests {
  std::size_t count = 0;
  Condition started;
  TaskSet tasks;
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
  Future<Status> receive_requests(Connection& connection, DeferredRequests& deferred);
  Future<Result<bool>> defer_request(Connection& connection, DeferredRequests& deferred,
                                     RequestHeader header);
  Future<> start_deferred_request(Connection& connection, DeferredRequests& deferred,
                                  Request request, Future<> size_refresh);
  // Returns false, and leaves `request` unchanged, if it must wait for the group's progress.
  bool try_start_request(Connection& connection, Request& request);
  Future<> drain_earlier_connections(const Connection& connection);
  Future<> finish_requests(Connection& connection);
  Future<Semaphore::Permit> acquire_volume_permit(Connection& connection, std::uint64_t cost_bytes,
                                                  bool is_write);
  Future<Semaphore::Permit> acquire_permit_or_reserve(Connection& connection,
                                                      std::uint64_t cost_bytes,
                                                      Future<Semaphore::Permit> permit);
  // Completes once `permit` is ready, or the client of another connection holds memory.
  Future<> wait_for_held_memory(const Connection& connection, std::uint64_t cost_bytes,
                                Future<Semaphore::Permit>& permit);
  // For a read that exceeds the reserve. Returns true if it has answered the read, and false once
  // `permit` is ready.
  Future<Result<bool>> serve_read_from_reserve(Connection& connection, Request& request,
                                               Future<Semaphore::Permit>& permit);
  Future<> release_stalled_requests();
  void release_closed_connections();
  void log_error(std::string_view action, const Status& error);

  EventLoop& loop_;
  const std::string export_name_;
  BlockVolume& volume_;
  const std::shared_ptr<ConnectionGroup> group_;
  Semaphore budget_{kVolumeBudgetBytes};
  Semaphore write_reserve_{kMaxRequestBytes};  // For writes that exceed a connection's reserve.
  Semaphore deferred_budget_{kVolumeBudgetBytes};
  // For how long no waiting request has got its budget and no modification has finished.
  Duration budget_stall_duration_{};
  Condition drained_;
  Condition stall_checked_;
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
    if (const Status status = group_->admit_peer(stream->get_descriptor()); !status.is_ok()) {
      log_error("refusing", status);
    } else if (connections_.size() < kMaxConnectionCount) {
      tasks_.add_task(serve_connection(std::move(stream)));
    } else {
      log_error("refusing", make_error(ErrorCode::kUnavailable, "connection_count={} is the limit",
                                       connections_.size()));
    }
  }
}

Future<> Server::serve_connection(std::unique_ptr<Stream> stream) {
  const auto connection = connections_.emplace(connections_.end(), std::move(stream));
  group_->add_connection(*connection, connection->stream->get_descriptor());
  // A peer that has closed before it was accepted may have done so before any request.
  if (group_->has_started_request() && connection->poll_hangup()) {
    connection->superseded_bytes.add(make_interval(kWholeVolume));
  }
  Future<> dropped = connection->dropped.get_future();
  connection->receiver = run_session(*connection);
  co_await wait_for_any(connection->receiver, dropped);
  connection->is_waiting_for_volume_budget = false;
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
  drained_.notify_all();
  co_await connection.budget.acquire(kConnectionBudgetBytes);
  co_await connection.stream->wait_until_sent(0);
}

Future<Status> Server::run_session(Connection& connection) {
  Future<Result<SessionOptions>> handshake =
      negotiate_session(*connection.stream, connection.reader,
                        {export_name_, volume_.get_size_bytes(), volume_.is_read_only(),
                         volume_.get_dirty_bitmap_name()});
  const Result<SessionOptions> options = co_await handshake;
  CO_RETURN_IF_ERROR(options);
  connection.handler.emplace(*connection.stream, volume_, group_->get_overwrites(), export_name_,
                             *options, [this] {
                               budget_stall_duration_ = {};
                               group_->notify_progress();
                             });
  co_await drain_earlier_connections(connection);
  // They belong to the receiver, so I11 treats them like unread requests.
  DeferredRequests deferred;
  const Status status = co_await receive_requests(connection, deferred);
  while (status.get_code() != ErrorCode::kInvalidArgument && deferred.count > 0) {
    co_await deferred.started.wait();
  }
  co_return status;
}

Future<Semaphore::Permit> Server::acquire_volume_permit(Connection& connection,
                                                        std::uint64_t cost_bytes, bool is_write) {
  Future<Semaphore::Permit> permit = budget_.acquire(cost_bytes);
  connection.is_waiting_for_volume_budget = true;
  if (permit.is_ready()) [[likely]] {
    return permit;
  }
  if (!stall_check_.is_pending()) {
    stall_check_ = release_stalled_requests();
  }
  return cost_bytes <= kConnectionReserveBytes || is_write
             ? acquire_permit_or_reserve(connection, cost_bytes, std::move(permit))
             : std::move(permit);
}

// Clients that are only slow do not count for a large request, so its throughput stays the same.
Future<> Server::wait_for_held_memory(const Connection& connection, std::uint64_t cost_bytes,
                                      Future<Semaphore::Permit>& permit) {
  const bool is_small = cost_bytes <= kConnectionReserveBytes;
  const auto holds_memory = [&](const Connection& other) {
    return &other != &connection && other.get_held_bytes() > 0 &&
           (is_small || (other.was_stalled && other.is_stalled()));
  };
  while (!permit.is_ready() && std::ranges::none_of(connections_, holds_memory)) {
    Future<> check = stall_checked_.wait();
    co_await wait_for_any(permit, check);
  }
}

Future<Semaphore::Permit> Server::acquire_permit_or_reserve(Connection& connection,
                                                            std::uint64_t cost_bytes,
                                                            Future<Semaphore::Permit> permit) {
  co_await wait_for_held_memory(connection, cost_bytes, permit);
  const bool is_small = cost_bytes <= kConnectionReserveBytes;
  Future<Semaphore::Permit> reserve =
      (is_small ? connection.reserve : write_reserve_).acquire(cost_bytes);
  co_await wait_for_any(permit, reserve);
  co_return permit.is_ready() ? permit.take_value() : reserve.take_value();
}

Future<Result<bool>> Server::serve_read_from_reserve(Connection& connection, Request& request,
                                                     Future<Semaphore::Permit>& permit) {
  const RequestHeader header = request.header;
  co_await wait_for_held_memory(connection, header.length, permit);
  // With its whole budget, the connection has no other reply to send.
  Future<Semaphore::Permit> remaining_budget =
      connection.budget.acquire(kConnectionBudgetBytes - header.length);
  co_await wait_for_any(permit, remaining_budget);
  if (permit.is_ready()) {
    co_return false;
  }
  while (!group_->may_start_request(connection, {header.offset, header.length})) {
    co_await group_->wait_for_progress();
  }
  const Status status = co_await connection.handler->send_read_in_parts(
      std::move(request), kConnectionReserveBytes, std::move(permit));
  connection.is_waiting_for_volume_budget = false;
  if (!status.is_ok()) {
    log_error("closing", status);
    co_return Status(ErrorCode::kUnavailable, "the reply to a read is incomplete");
  }
  co_return true;
}

Future<Status> Server::receive_requests(Connection& connection, DeferredRequests& deferred) {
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
    request.validation = connection.handler->validate_request(header, volume_.get_size_bytes());
    if (!request.validation.is_ok() &&
        connection.handler->validate_request(header, kMaxVolumeSizeBytes).is_ok()) [[unlikely]] {
      const Result<bool> is_deferred = co_await defer_request(connection, deferred, header);
      CO_RETURN_IF_ERROR(is_deferred);
      if (*is_deferred) {
        continue;
      }
      request.validation = connection.handler->validate_request(header, volume_.get_size_bytes());
    }
    const bool is_valid = request.validation.is_ok();
    const std::uint64_t cost_bytes = is_valid ? get_cost_bytes(header) : kMinRequestCostBytes;
    request.connection_permit = co_await connection.budget.acquire(cost_bytes);
    Future<Semaphore::Permit> permit =
        acquire_volume_permit(connection, cost_bytes, header.type == kCommandWrite);
    if (!permit.is_ready() && header.type == kCommandRead && cost_bytes > kConnectionReserveBytes)
        [[unlikely]] {
      const Result<bool> is_served = co_await serve_read_from_reserve(connection, request, permit);
      CO_RETURN_IF_ERROR(is_served);
      if (*is_served) {
        continue;
      }
    }
    request.volume_permit = co_await permit;
    connection.is_waiting_for_volume_budget = false;
    budget_stall_duration_ = {};

    // A run of large requests is background work. A single one holds up the small ones behind it.
    const bool is_small = cost_bytes <= kMaxSmallBytes;
    connection.stream->set_mixed_traffic(std::exchange(was_small, is_small) || is_small);

    if (header.type == kCommandWrite && is_valid) {
      connection.incomplete_request = &request;
      Result<Buffer> data = co_await connection.reader.read_copy(header.length);
      if (std::exchange(connection.has_released_payload, false) && data.is_ok()) [[unlikely]] {
        request.volume_permit =
            co_await acquire_volume_permit(connection, cost_bytes, /*is_write=*/true);
        connection.is_waiting_for_volume_budget = connection.has_released_payload = false;
      }
      connection.incomplete_request = nullptr;
      CO_RETURN_IF_ERROR(data);
      request.data = *std::move(data);
    } else if (header.type == kCommandWrite) {
      status = co_await connection.reader.skip_bytes(header.length);
      CO_RETURN_IF_ERROR(status);
    }
    while (!try_start_request(connection, request)) {
      co_await group_->wait_for_progress();
    }
  }
}

bool Server::try_start_request(Connection& connection, Request& request) {
  if (connection.is_superseded(request)) [[unlikely]] {
    request.validation = Status(ErrorCode::kUnavailable,
                                "another connection accessed the range after this one closed");
  } else if (!group_->may_start_request(connection, request.get_accessed_range())) {
    return false;
  }
  connection.handler->start_request(std::move(request));
  return true;
}

// Returns false, with the payload unread, if the size was refreshed first.
Future<Result<bool>> Server::defer_request(Connection& connection, DeferredRequests& deferred,
                                           RequestHeader header) {
  Future<> size_refresh = volume_.refresh_size();
  if (size_refresh.is_ready()) {
    co_return false;
  }
  Future<Semaphore::Permit> permit = deferred_budget_.acquire(get_cost_bytes(header));
  co_await wait_for_any(size_refresh, permit);
  if (size_refresh.is_ready()) {
    co_return false;
  }
  Request request{.header = header, .volume_permit = permit.take_value()};
  if (header.type == kCommandWrite) {
    Result<Buffer> data = co_await connection.reader.read_copy(header.length);
    CO_RETURN_IF_ERROR(data);
    request.data = *std::move(data);
  }
  deferred.tasks.add_task(
      start_deferred_request(connection, deferred, std::move(request), std::move(size_refresh)));
  co_return true;
}

Future<> Server::start_deferred_request(Connection& connection, DeferredRequests& deferred,
                                        Request request, Future<> size_refresh) {
  ++deferred.count;
  co_await size_refresh;
  request.validation =
      connection.handler->validate_request(request.header, volume_.get_size_bytes());
  request.connection_permit = co_await connection.budget.acquire(get_cost_bytes(request.header));
  while (!try_start_request(connection, request)) {
    co_await group_->wait_for_progress();
  }
  --deferred.count;
  deferred.started.notify_all();
}

// A client that exits without awaiting its replies still expects the next one to read its writes.
Future<> Server::drain_earlier_connections(const Connection& connection) {
  Future<> timer = loop_.sleep_for(kDrainTimeout);
  while (!timer.is_ready()) {
    const auto earlier = std::ranges::find_if(connections_, [&](const Connection& candidate) {
      return &candidate == &connection || candidate.is_draining();
    });
    if (&*earlier == &connection) {
      co_return;
    }
    COUNT_PROBE("nbd.waited_for_closed_connection");
    Future<> drained = drained_.wait();
    co_await wait_for_any(drained, timer);
  }
  COUNT_PROBE("nbd.drain_timed_out");
}

// On a full backend, their waiting writes could otherwise keep the budget from the discard that
// they wait for.
void Server::release_closed_connections() {
  for (Connection& connection : connections_) {
    if (connection.handler && connection.handler->is_modifying() && connection.poll_hangup()) {
      connection.is_abandoned |= budget_stall_duration_ >= kStallTimeout;
      connection.abandon_modifications({});
    }
  }
}

// A stopped client with several connections could otherwise hold the whole budget.
Future<> Server::release_stalled_requests() {
  budget_stall_duration_ = {};
  while (std::ranges::any_of(connections_, &Connection::is_waiting_for_volume_budget)) {
    for (Connection& connection : connections_) {
      connection.checked_progress = connection.get_progress();
    }
    budget_stall_duration_ += kStallCheckInterval;
    co_await loop_.sleep_for(kStallCheckInterval);
    stall_checked_.notify_all();
    release_closed_connections();
    std::uint64_t total_bytes = 0;
    for (const Connection& connection : connections_) {
      total_bytes += connection.get_held_bytes();
    }
    for (Connection& connection : connections_) {
      const std::uint64_t held_bytes = connection.get_held_bytes();
      const bool is_stalled = connection.is_stalled();
      connection.was_stalled = is_stalled;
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
