#include "host/frontend/vhost_user/holder/unserved_connection.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "host/frontend/vhost_user/ring/split_ring.h"
#include "io/device/mapped_copy.h"
#include "io/net/unix_socket.h"

namespace twinblk::vhost_user {
namespace {

using enum MessageType;

// Per call, so that one frontend does not delay the others.
constexpr int kMaxMessageCount = 64;

bool has_poll_event(int descriptor, short events) {
  pollfd request{.fd = descriptor, .events = events};
  return poll(&request, 1, 0) > 0;
}

// Returns the base of the started ring `index`, and leaves guest memory as a host's stop does.
Result<std::uint16_t> stop_started_ring(const FrontendConnection& connection, std::uint32_t index) {
  const auto memory = std::make_shared<GuestMemory>();
  for (const auto& [slot, setting] : connection.get_settings()) {
    if (slot.type == kAddMemoryRegion && setting.descriptor) {
      RETURN_IF_ERROR(memory->add_region(connection.decode_setting<SingleRegion>(slot).region,
                                         setting.descriptor->get()));
    }
  }
  const auto inflight_region = connection.map_setting_file(kSetInflightRegion);
  const auto log_memory = connection.map_setting_file(kSetLogBase);
  RETURN_IF_ERROR(inflight_region);
  RETURN_IF_ERROR(log_memory);
  const RingOptions options{
      .size = connection.decode_setting<RingState>({kSetRingSize, index}).value,
      .base = static_cast<std::uint16_t>(
          connection.decode_setting<RingState>({kSetRingBase, index}).value),
      .features = connection.decode_setting<std::uint64_t>({kSetFeatures}),
      .addresses = connection.decode_setting<RingAddresses>({kSetRingAddresses, index})};
  DirtyLog log;
  log.set_mapping(*log_memory);
  log.set_enabled((options.features & kFeatureLogAll) != 0);
  const MappedAccess access;
  Result<SplitRing> ring =
      SplitRing::start_ring(options, memory, log, InflightTracker(*inflight_region, index));
  if (!ring.is_ok()) {
    return options.base;
  }
  ConnectionState& state = connection.get_state();
  state.restore_size_tag(ring->get_size_tag());
  return ring->stop_ring(!state.has_lost_log, state.get_guest_size_tag());
}

}  // namespace

std::optional<UnservedConnection> UnservedConnection::take_over(ConnectionId id,
                                                                Settings settings) {
  // If the connection is not taken, it closes with the last descriptor of any process.
  Result<FrontendConnection> connection = FrontendConnection::restore(std::move(settings));
  if (!connection.is_ok() || connection->get_state().held_id != id ||
      !connection->start_serving().is_ok()) {
    return std::nullopt;
  }
  return UnservedConnection(id, *std::move(connection));
}

UnservedConnection::UnservedConnection(ConnectionId id, FrontendConnection connection)
    : id_(id),
      connection_(std::move(connection)),
      frontend_(identify_frontend(connection_.get_socket())) {
  frontend_.inflight_inode = connection_.get_inflight_inode();
}

std::string UnservedConnection::get_export_path() const {
  const auto& path = connection_.get_state().export_path;
  return {path.data(), strnlen(path.data(), path.size())};
}

std::string UnservedConnection::get_record_path() const {
  return get_export_path() + std::string(kFrontendRecordSuffix);
}

bool UnservedConnection::is_recorded_frontend() const {
  const std::optional<FrontendRecord> record = load_frontend_record(get_record_path());
  return record && record->has_same_device(frontend_) && connection_.get_state().has_started_ring;
}

bool UnservedConnection::make_progress(bool should_find_host) {
  if (host_socket_.is_valid()) {
    if (continue_handover()) {
      return true;
    }
    host_socket_ = {};
    return connection_.get_state().held_id == id_;
  }
  // This precedes every handover, so no message is partly applied then.
  if (!answer_messages().is_ok()) {
    if (has_poll_event(connection_.get_socket(), POLLRDHUP) && is_recorded_frontend()) {
      unlink(get_record_path().c_str());
    }
    if (!connection_.is_pinned()) {
      shutdown(connection_.get_socket(), SHUT_RDWR);
    }
    return false;
  }
  if (should_find_host) {
    start_handover();
  }
  return true;
}

pollfd UnservedConnection::get_poll_request() const {
  if (host_socket_.is_valid()) {
    return {.fd = host_socket_.get(),
            .events = static_cast<short>(is_handover_sent_ ? POLLRDHUP : POLLOUT)};
  }
  return {.fd = connection_.get_socket(),
          .events = static_cast<short>(has_partial_message_ ? POLLRDHUP : POLLIN)};
}

Status UnservedConnection::answer_messages() {
  for (int count = 0; count < kMaxMessageCount; ++count) {
    // After a hangup the guest may have reused the memory of its rings.
    if (has_poll_event(connection_.get_socket(), POLLRDHUP)) {
      return {ErrorCode::kUnavailable, "the frontend closed the connection"};
    }
    if (connection_.has_setting(kSetRingKick) && !connection_.has_setting(kSetInflightRegion)) {
      return {ErrorCode::kUnsupported, "a ring's position is unknown without an inflight region"};
    }
    const bool is_readable = has_poll_event(connection_.get_socket(), POLLIN);
    const Result<std::optional<Message>> message = connection_.peek_message();
    RETURN_IF_ERROR(message);
    has_partial_message_ = is_readable && !*message;
    if (!*message) {
      break;
    }
    const MessageHeader& header = (*message)->header;
    connection_.forget_reset_rings(**message);
    Result<std::optional<Reply>> reply =
        header.type == kGetRingBase ? stop_ring(**message) : connection_.apply_message(**message);
    RETURN_IF_ERROR(reply);
    connection_.take_changes();
    RETURN_IF_ERROR(connection_.finish_message(header, *std::move(reply)));
  }
  return {};
}

Result<std::optional<Reply>> UnservedConnection::stop_ring(const Message& message) {
  Result<RingState> position = decode_ring_payload<RingState>(message);
  RETURN_IF_ERROR(position);
  position->value = connection_.decode_setting<RingState>({kSetRingBase, position->index}).value;
  if (connection_.find_setting({kSetRingKick, position->index}) != nullptr) {
    const Result<std::uint16_t> base = stop_started_ring(connection_, position->index);
    RETURN_IF_ERROR(base);
    position->value = *base;
  }
  return std::optional(connection_.record_ring_stop(*position));
}

void UnservedConnection::start_handover() {
  const Result<SocketAddress> address = make_unix_address(get_export_path());
  Result<FileDescriptor> socket = open_stream_socket(AF_UNIX);
  if (address.is_ok() && socket.is_ok() &&
      connect(socket->get(), address->get_pointer(), address->size_bytes) == 0 &&
      is_trusted_peer(socket->get())) {
    host_socket_ = *std::move(socket);
    unsent_ = connection_.get_settings();
    is_handover_sent_ = false;
  }
}

bool UnservedConnection::continue_handover() {
  is_handover_sent_ =
      is_handover_sent_ ||
      (send_settings(host_socket_.get(), id_, unsent_).is_ok() &&
       send_message(host_socket_.get(), kServeConnection, 0, encode_payload(id_)).is_ok());
  return !has_poll_event(host_socket_.get(), POLLRDHUP);
}

}  // namespace twinblk::vhost_user
