#include "rpc/client_connection.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <utility>

#include "base/probe.h"
#include "proto/control.pb.h"
#include "rpc/later_version.h"

namespace twinblk::rpc {
namespace {

using namespace std::chrono_literals;

// The minimum time between the starts of two connection attempts.
constexpr Duration kConnectInterval = 20ms;
// Long, because a fleet that reconnects after a lull needs a million TLS handshakes.
constexpr Duration kIdleTimeout = 10min;
// After an abandoned call, the silence before a ping and the silence after it that ends the stream.
constexpr Duration kPingDelay = 1s;
constexpr Duration kPingTimeout = 2s;
// Transmitting this much during kPingTimeout shows that the ping is only queued behind bulk data.
constexpr std::uint64_t kMinProgressBytes = 256 * kKiB;
constexpr Duration kDecliningDuration = 2s;
// No call has this identifier, so the response to a ping or a capability is ignored.
constexpr std::uint64_t kIgnoredCallId = 0;

constexpr std::size_t kMaxUnsentBytes = 4 * kMiB;
constexpr std::size_t kMaxCallCount = 262144;

}  // namespace

Call::~Call() {
  if (connection_ != nullptr) {
    connection_->abandon_call(*this);
  }
}

TimePoint Call::get_progress_time() const {
  return connection_ != nullptr ? connection_->last_success_time_ : TimePoint::min();
}

bool Call::probe_peer() {
  if (connection_ == nullptr || connection_->stream_ == nullptr) {
    return false;
  }
  connection_->request_probe();
  return true;
}

ClientConnection::ClientConnection(EventLoop& loop, Network& network, Endpoint endpoint,
                                   CapabilityStore& capabilities)
    : loop_(loop), network_(network), endpoint_(std::move(endpoint)), capabilities_(capabilities) {}

ClientConnection::~ClientConnection() {
  fail_calls(make_error(ErrorCode::kUnavailable, "the RPC client was destroyed"));
}

Future<Result<Frame>> ClientConnection::call_method(std::uint32_t method_id,
                                                    const google::protobuf::MessageLite& request,
                                                    BufferList payload, Duration timeout,
                                                    std::uint64_t object_id,
                                                    bool waits_while_peer_answers) {
  FrameCall call;
  call.counts_as_progress_ = !payload.empty();
  Result<EncodedFrame> frame = serialize_message(request, std::move(payload));
  CO_RETURN_IF_ERROR(frame);
  const TimePoint now = loop_.get_time();
  const TimePoint deadline = now + std::min(timeout, TimePoint::max() - now);
  Future<Result<Frame>> response = call.get_future();
  Future<> timer = loop_.sleep_until(deadline);
  start_call(call, *std::move(frame),
             {method_id, object_id, now, waits_while_peer_answers ? TimePoint::max() : deadline});

  co_await wait_for_any(response, timer);
  // Without a response the connection still exists, because its destructor completes every one.
  while (waits_while_peer_answers && call.probe_peer()) {
    timer = loop_.sleep_for(timeout);
    co_await wait_for_any(response, timer);
  }
  if (response.is_ready()) {
    co_return response.take_value();
  }
  co_return make_error(ErrorCode::kTimeout,
                       "no response from peer={} address={} within timeout_ms={}", endpoint_.name,
                       endpoint_.address, timeout / 1ms);
}

void ClientConnection::start_call(Call& call, EncodedFrame request,
                                  const CallParameters& parameters) {
  if (calls_.size() >= kMaxCallCount) {
    call.handle_result(make_error(ErrorCode::kUnavailable,
                                  "peer={} already has call_count={} outstanding", endpoint_.name,
                                  calls_.size()));
    return;
  }
  last_call_time_ = parameters.start_time;
  call.connection_ = this;
  call.call_id_ = next_call_id_++;
  call.object_id_ = parameters.object_id;
  call.deadline_ = parameters.send_deadline;
  call.request_ = std::move(request);
  call.request_.finish_frame(
      {.kind = FrameKind::kRequest, .call_id = call.call_id_, .method_id = parameters.method_id},
      FrameVersion::describe_process(version_));
  calls_.push_back(call);
  if (stream_ == nullptr) {
    if (!connect_task_.is_pending()) {
      connect_task_ = connect_while_needed();
    }
  } else if (!send_task_.is_pending()) {
    if (stream_->get_unsent_bytes() <= kMaxUnsentBytes && call.deadline_ > last_call_time_) {
      send_request(call);
    } else {
      send_task_ = send_queued_requests();
    }
  }
}

void ClientConnection::abandon_call(Call& call) {
  calls_.erase(calls_.iterator_to(call));
  request_probe();
}

void ClientConnection::request_probe() {
  if (stream_ != nullptr) {
    needs_probe_ = true;
    probe_needed_.notify_all();
  }
}

void ClientConnection::fail_calls(const Status& cause) {
  const Status error = make_error(ErrorCode::kUnavailable, "peer={} address={} is unavailable: {}",
                                  endpoint_.name, endpoint_.address, cause);
  calls_.clear_and_dispose([&](Call* call) {
    call->connection_ = nullptr;
    call->request_ = {};
    call->handle_result(error);
  });
}

void ClientConnection::present_capability(std::uint64_t object_id) {
  const CapabilityStore::Entry* entry = capabilities_.find_entry(object_id);
  if (entry == nullptr || std::exchange(presented_capabilities_[object_id], entry->serial_number) ==
                              entry->serial_number) {
    return;
  }
  Result<EncodedFrame> frame =
      encode_frame(FrameKind::kRequest, kIgnoredCallId, get_method_id<proto::SignedCapability>(),
                   entry->capability, {}, FrameVersion::describe_process(version_));
  if (frame.is_ok()) {
    queued_bytes_ += send_frame(*stream_, *std::move(frame));
  }
}

void ClientConnection::send_request(Call& call) {
  if (call.object_id_ != 0) {
    present_capability(call.object_id_);
  }
  first_unsent_call_id_ = call.call_id_ + 1;
  queued_bytes_ += send_frame(*stream_, std::move(call.request_));
}

Future<> ClientConnection::send_queued_requests() {
  while (true) {
    co_await stream_->wait_until_sent(kMaxUnsentBytes);
    const auto call = calls_.lower_bound(first_unsent_call_id_);
    if (call == calls_.end()) {
      co_return;
    }
    if (call->deadline_ > loop_.get_time()) {
      send_request(*call);
    } else {
      first_unsent_call_id_ = call->call_id_ + 1;
    }
  }
}

Future<Status> ClientConnection::receive_responses() {
  while (true) {
    const Result<bool> has_frame = reader_->parse_frame();
    CO_RETURN_IF_ERROR(has_frame);
    if (*has_frame) {
      Frame frame = reader_->take_frame();
      if (const Release release = get_cluster_release(frame.header); !version_.allows(release)) {
        // A manager's response is how a node learns the version, and has no data for its devices.
        const Status status =
            co_await admit_later_version(loop_, release, stream_->get_peer().role != "manager");
        CO_RETURN_IF_ERROR(status);
      }
      CO_RETURN_IF_ERROR(deliver_response(std::move(frame)));
      continue;
    }
    Result<Buffer> input = co_await reader_->receive_input();
    CO_RETURN_IF_ERROR(input);
    reader_->add_input(*std::move(input));
  }
}

Buffer ClientConnection::take_payload_destination(const FrameHeader& header) {
  const auto call = calls_.find(get_call_id(header));
  return call != calls_.end() ? std::move(call->payload_destination_) : Buffer();
}

Status ClientConnection::deliver_response(Frame frame) {
  const auto entry = calls_.find(get_call_id(frame.header));
  if (entry == calls_.end()) {
    return {};
  }
  Call& call = *entry;
  if (call.call_id_ >= first_unsent_call_id_) {
    return make_error(ErrorCode::kCorruption, "RPC response has the unsent call_id={}",
                      call.call_id_);
  }
  calls_.erase(entry);
  call.connection_ = nullptr;
  Status error = frame.get_error();
  if (error.is_ok()) {
    if (call.counts_as_progress_) {
      last_success_time_ = loop_.get_time();
    }
    call.handle_result(std::move(frame));
    return {};
  }
  const ErrorCode code = error.get_code();
  if (call.object_id_ != 0 && capabilities_.on_denial &&
      (code == ErrorCode::kPermissionDenied || code == ErrorCode::kFenced)) {
    presented_capabilities_.erase(call.object_id_);
    capabilities_.on_denial(call.object_id_);
  }
  call.handle_result(std::move(error));
  return {};
}

// Calls that arrive during the reconnect delay wait for the next attempt. Failing them with the
// previous error would report a restarted peer as dead and let a retry loop spin.
Future<> ClientConnection::connect_while_needed() {
  while (!calls_.empty()) {
    const TimePoint next_attempt_time = loop_.get_time() + kConnectInterval;
    Future<Result<std::unique_ptr<Stream>>> attempt = network_.connect(endpoint_);
    Result<std::unique_ptr<Stream>> stream =
        co_await limit_duration(loop_, network_.get_connect_timeout(), std::move(attempt));
    if (stream.is_ok()) {
      stream_ = *std::move(stream);
      reader_.emplace(*stream_, FrameKind::kResponse, [this](const FrameHeader& header) {
        return take_payload_destination(header);
      });
      queued_bytes_ = 0;
      send_task_ = send_queued_requests();
      receive_task_ = receive_responses();
      co_await monitor_stream();
    } else if (stream.get_status().get_code() != ErrorCode::kTimeout) {
      fail_calls(stream.get_status());
    }
    co_await loop_.sleep_until(next_attempt_time);
  }
}

// Closes the stream when it fails, is idle or is silent, and then completes.
Future<> ClientConnection::monitor_stream() {
  const TimePoint connect_time = loop_.get_time();
  while (!receive_task_.is_ready()) {
    const TimePoint now = loop_.get_time();
    if (calls_.empty() && now >= last_call_time_ + kIdleTimeout) {
      close_stream(make_error(ErrorCode::kUnavailable, "the connection is idle"));
      co_return;
    }
    if (std::exchange(needs_probe_, false)) {
      Future<bool> probe = probe_stream();
      co_await wait_for_any(receive_task_, probe);
      if (probe.is_ready() && !probe.get_value()) {
        COUNT_PROBE("rpc.silent_connection_closed");
        close_stream(make_error(ErrorCode::kUnavailable, "no data within timeout_ms={}",
                                (kPingDelay + kPingTimeout) / 1ms));
        co_return;
      }
    } else {
      Future<> timer = loop_.sleep_until((calls_.empty() ? last_call_time_ : now) + kIdleTimeout);
      Future<> probe_needed = probe_needed_.wait();
      co_await wait_for_any(receive_task_, timer, probe_needed);
    }
  }
  Status cause = receive_task_.take_value();
  if (reader_->get_received_bytes() == 0 || cause.get_code() == ErrorCode::kUnsupported) {
    declining_expiry_ = connect_time + kDecliningDuration;
  }
  if (reader_->get_received_bytes() == 0) {
    cause = make_error(cause.get_code(),
                       "{} before the first response. The peer is starting or stopping, has "
                       "revoked this certificate (see `twinblk certificate list-revoked`), or runs "
                       "another release; {}",
                       cause, kUpgradeAdvice);
  }
  if (is_protocol_error(cause)) {
    spdlog::error("closing the RPC connection to peer={} address={}: {}", endpoint_.name,
                  endpoint_.address, cause);
  }
  close_stream(cause);
}

// Returns false if the stream is silent. The ping distinguishes that from a slow handler.
Future<bool> ClientConnection::probe_stream() {
  const std::uint64_t received_bytes = reader_->get_received_bytes();
  co_await loop_.sleep_for(kPingDelay);
  if (reader_->get_received_bytes() != received_bytes) {
    co_return true;
  }
  queued_bytes_ +=
      send_frame(*stream_, *encode_frame(FrameKind::kRequest, kIgnoredCallId,
                                         get_method_id<proto::PingRequest>(), proto::PingRequest(),
                                         {}, FrameVersion::describe_process(version_)));
  std::uint64_t transmitted_bytes = 0;
  do {
    transmitted_bytes = get_transmitted_bytes();
    co_await loop_.sleep_for(kPingTimeout);
    // If this process was paused, the timer expires before the response is polled.
    co_await loop_.yield();
    if (reader_->get_received_bytes() != received_bytes) {
      co_return true;
    }
  } while (get_transmitted_bytes() >= transmitted_bytes + kMinProgressBytes);
  co_return false;
}

std::uint64_t ClientConnection::get_transmitted_bytes() const {
  // The unsent bytes may include TLS overhead.
  return queued_bytes_ - std::min<std::uint64_t>(queued_bytes_, stream_->get_unsent_bytes());
}

void ClientConnection::close_stream(const Status& cause) {
  send_task_ = {};
  receive_task_ = {};
  reader_.reset();
  stream_.reset();
  presented_capabilities_.clear();
  needs_probe_ = false;
  fail_calls(cause);
}

}  // namespace twinblk::rpc
