#include "host/frontend/vhost_user/session.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>

#include <filesystem>
#include <map>
#include <tuple>

#include "base/probe.h"
#include "host/frontend/vhost_user/holder/holder_supervisor.h"
#include "host/frontend/vhost_user/ring/request_queue.h"

namespace twinblk::vhost_user {
namespace {

// Lets the frontend finish starting the device before it is asked to read the configuration.
constexpr Duration kAnnouncementDelay = std::chrono::milliseconds(100);
constexpr Duration kAnnouncementInterval = std::chrono::seconds(1);
constexpr std::size_t kLogSliceBytes = 32 * kKiB;

// A write to any other kind of file could block the shard.
Status prepare_eventfd(const FileDescriptor& descriptor) {
  std::error_code error;
  const std::filesystem::path target =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.get()), error);
  if (target != "anon_inode:[eventfd]" || fcntl(descriptor.get(), F_SETFL, O_NONBLOCK) != 0) {
    return {ErrorCode::kInvalidArgument, "the file descriptor is not an eventfd"};
  }
  return {};
}

// Applies the frontend's settings to the device. FrontendConnection has validated each message's
// size, indexes and number of descriptors, and provides the replies.
class Session {
 public:
  Session(ExportState& shared, std::unique_ptr<Socket> socket, std::unique_ptr<HeldConnection> held)
      : socket_(std::move(socket)),
        connection_(held->get_connection()),
        state_(connection_.get_state()),
        device_(shared, *socket_),
        held_(std::move(held)) {
    device_.frontend.state = &state_;
    device_.frontend.record = identify_frontend(socket_->get_descriptor());
    shared.arbiter.add_frontend(device_.frontend);
    socket_->set_event_callback([this](std::uint32_t epoll_events) {
      if ((epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
        device_.fail_device({ErrorCode::kUnavailable, "the frontend closed the connection"});
      }
    });
  }

  ~Session() {
    if ((device_.shared.has_ended || !device_.failure.is_ok()) && !connection_.is_pinned()) {
      held_->close_connection();
    }
  }

  Future<Status> serve_frontend() {
    {
      Future<> failed = device_.failed.get_future();
      const Future<> announcements = announce_growth();
      Future<Status> receiver = receive_messages();
      co_await wait_for_any(failed, receiver);
      if (receiver.is_ready()) {
        device_.fail_device(receiver.take_value());
      }
    }
    device_.shared.arbiter.remove_frontend(device_.frontend);
    state_.reported_size_bytes = 0;
    publish_guest_size();
    if (connection_.is_pinned()) {
      co_await block_frontend();
    }
    co_return device_.failure;
  }

  // After serve_frontend(), the connection that the peer has handed over, if it was a holder.
  std::unique_ptr<HeldConnection> take_adopted_connection() { return std::move(adopted_); }

 private:
  Future<Status> receive_messages();
  Future<> block_frontend();
  Future<Result<std::optional<Reply>>> handle_message(Message& message);
  Future<Status> receive_handover(Message& message);
  Status refuse_unsafe_destination(const Message& message) const;
  void remove_queues();
  Status restore_device();
  void resume_earlier_connection();
  Future<> announce_growth();
  bool has_guest_missed_growth() const;
  void update_offered_size();
  void publish_guest_size();
  Status configure_device(Message& message);
  RequestQueue& get_queue(std::uint32_t index);
  Status set_memory_table(const Message& message);
  Status change_region(const Message& message);
  void install_memory(GuestMemory memory);
  Future<> mark_all_memory(std::span<std::byte> bitmap);
  Status set_shared_file(const Message& message);
  Status set_ring_state(const Message& message);
  Status set_ring_eventfd(Message& message);

  std::unique_ptr<Socket> socket_;
  FrontendConnection& connection_;
  ConnectionState& state_;
  FileDescriptor backend_channel_;
  bool has_resumed_ = false;
  bool may_offer_smaller_size_ = false;
  Settings handover_settings_;
  std::unique_ptr<HeldConnection> adopted_;
  Condition ring_started_;
  DeviceState device_;
  std::map<std::uint32_t, RequestQueue> queues_;
  // It is destroyed before the mappings. The last descriptor would free guest memory on this
  // thread.
  std::unique_ptr<HeldConnection> held_;
};

Future<Status> Session::receive_messages() {
  CO_RETURN_IF_ERROR(restore_device());
  co_await held_->share_settings();
  CO_RETURN_IF_ERROR(connection_.start_serving());
  while (true) {
    Result<std::optional<Message>> next = connection_.peek_message();
    CO_RETURN_IF_ERROR(next);
    if (!*next) {
      co_await socket_->wait_for_event();
      continue;
    }
    Message& message = **next;
    Result<std::optional<Reply>> reply = co_await handle_message(message);
    Status status = reply.get_status();
    if (status.is_ok()) {
      co_await held_->share_settings();
      status = connection_.finish_message(message.header, *std::move(reply));
    } else if (!adopted_ && !connection_.is_pinned()) {
      std::ignore = connection_.finish_message(message.header, std::nullopt, /*is_accepted=*/false);
    }
    if (!status.is_ok()) {
      co_return make_error(status.get_code(), "message_type={}: {}",
                           to_integer(message.header.type), status);
    }
    co_await device_.shared.loop.yield();
  }
}

// The frontend gets no further reply, so its guest cannot run before its memory is confirmed.
Future<> Session::block_frontend() {
  queues_.clear();
  device_.frontend.blocking_error = device_.failure;
  while (!socket_->has_poll_event(POLLRDHUP)) {
    co_await socket_->wait_for_event();
  }
}

Future<Result<std::optional<Reply>>> Session::handle_message(Message& message) {
  const MessageType type = message.header.type;
  if (type == kSetSetting || type == kServeConnection) {
    const Status status = co_await receive_handover(message);
    CO_RETURN_IF_ERROR(status);
    co_return std::optional<Reply>();
  }
  if (type == MessageType::kGetRingBase) {
    Result<RingState> position = decode_ring_payload<RingState>(message);
    CO_RETURN_IF_ERROR(position);
    position->value = co_await get_queue(position->index).stop_queue();
    CO_RETURN_IF_ERROR(device_.failure);
    co_return std::optional(connection_.record_ring_stop(*position));
  }
  resume_earlier_connection();
  if (type == MessageType::kSetProtocolFeatures) {
    CO_RETURN_IF_ERROR(refuse_unsafe_destination(message));
  }
  if (connection_.forget_reset_rings(message)) {
    remove_queues();
  }
  if (type == MessageType::kGetConfig) {
    update_offered_size();
  }
  Result<std::optional<Reply>> reply = connection_.apply_message(message);
  CO_RETURN_IF_ERROR(reply);
  CO_RETURN_IF_ERROR(configure_device(message));
  if (type == MessageType::kSetLogBase && state_.has_lost_log) {
    co_await mark_all_memory(device_.log.get_mapping()->get_bytes());
    CO_RETURN_IF_ERROR(device_.failure);
    state_.has_lost_log = false;
  }
  co_return std::move(reply);
}

// The last message ends this session, whose close tells the peer to read `held_id`. It stays in the
// socket, so that this process's holder would close the socket too.
Future<Status> Session::receive_handover(Message& message) {
  // The peer shares the ConnectionState, which has addresses for system calls.
  if (!is_trusted_peer(socket_->get_descriptor())) {
    co_return Status(ErrorCode::kPermissionDenied, "the peer runs as another user");
  }
  if (message.header.type == kSetSetting) {
    co_return receive_setting(message, handover_settings_);
  }
  Result<FrontendConnection> connection =
      FrontendConnection::restore(std::move(handover_settings_));
  CO_RETURN_IF_ERROR(connection);
  adopted_ = std::make_unique<HeldConnection>(device_.shared.loop, *std::move(connection));
  co_await adopted_->share_settings();
  co_return Status(ErrorCode::kUnavailable, "the handover is complete");
}

// Without kProtocolStatus, nothing can keep a destination from resuming a guest with stale memory.
Status Session::refuse_unsafe_destination(const Message& message) const {
  const Result<std::uint64_t> features = message.decode_payload<std::uint64_t>();
  RETURN_IF_ERROR(features);
  if (state_.may_have_stale_memory && !device_.shared.arbiter.has_absent_owner() &&
      !connection_.has_setting(MessageType::kSetProtocolFeatures) &&
      (*features & (kProtocolSharedLog | kProtocolStatus)) == kProtocolSharedLog) {
    return {ErrorCode::kUnsupported,
            "the frontend may be a migration's destination, and lacks the protocol feature STATUS; "
            "use QEMU 7.2 or later there"};
  }
  return {};
}

// It does not access guest memory.
void Session::remove_queues() {
  queues_.clear();
  device_.frontend.started_ring_count = 0;
  device_.frontend.halted_ring_count = 0;
  device_.frontend.refused_ring_count = 0;
  device_.shared.arbiter.record_stopped_frontend();
}

// It does not suspend, so no request is fetched before every ring has started.
Status Session::restore_device() {
  if (!state_.has_sent_message) {
    update_offered_size();
    state_.had_earlier_connection =
        device_.shared.arbiter.find_earlier_record(device_.frontend) != nullptr;
    state_.may_have_stale_memory =
        !state_.had_earlier_connection &&
        (device_.shared.volume.is_migration_destination() || device_.shared.arbiter.has_owner());
  }
  const Settings settings = connection_.get_settings();
  for (const auto& [slot, setting] : settings) {
    if (slot.type != kSocketSetting && slot.type != kStateSetting) {
      Result<Message> message = make_message(slot.type, setting);
      RETURN_IF_ERROR(message);
      RETURN_IF_ERROR(connection_.apply_message(*message));
      RETURN_IF_ERROR(configure_device(*message));
    }
  }
  resume_earlier_connection();
  device_.shared.arbiter.resume_stopped_frontend(device_.frontend);
  publish_guest_size();
  return {};
}

// QEMU before 9.1 ignores a disconnect while the device is stopped. It later starts the device on
// the new connection without negotiating, and sends only the changes of its memory table.
void Session::resume_earlier_connection() {
  ExportState& shared = device_.shared;
  if (!state_.has_skipped_negotiation || std::exchange(has_resumed_, true) ||
      connection_.has_setting(MessageType::kAddMemoryRegion)) {
    return;
  }
  if (const FrontendRecord* record = shared.arbiter.find_earlier_record(device_.frontend)) {
    state_.reported_size_bytes = record->guest_size_bytes;
    Result<std::vector<Message>> messages = record->open_regions();
    Status status = messages.get_status();
    for (std::size_t index = 0; status.is_ok() && index < messages->size(); ++index) {
      Message& message = (*messages)[index];
      status = configure_device(message);
      status = status.is_ok() ? connection_.apply_message(message).get_status() : status;
    }
    if (!status.is_ok()) {
      shared.log_error("cannot resume a stopped device", status);
    }
    publish_guest_size();
  }
}

// QEMU ignores the announcement while the device is stopped, so it is repeated until the frontend
// has read the configuration.
Future<> Session::announce_growth() {
  BlockVolume& volume = device_.shared.volume;
  const auto needs_announcement = [&] {
    return backend_channel_.is_valid() &&
           (state_.reported_size_bytes != volume.get_size_bytes() || has_guest_missed_growth()) &&
           std::ranges::any_of(queues_,
                               [](const auto& entry) { return entry.second.is_started(); });
  };
  EventLoop& loop = device_.shared.loop;
  while (true) {
    std::uint64_t outdated_size_bytes = 0;
    for (TimePoint repetition_time; needs_announcement();) {
      co_await loop.sleep_for(kAnnouncementDelay);
      if (has_guest_missed_growth()) {
        // The guest may instead know a larger size than this host.
        co_await volume.refresh_size();
        may_offer_smaller_size_ = true;
      }
      if (!needs_announcement() || (outdated_size_bytes == state_.reported_size_bytes &&
                                    loop.get_time() < repetition_time)) {
        continue;
      }
      outdated_size_bytes = state_.reported_size_bytes;
      repetition_time = loop.get_time() + kAnnouncementInterval;
      if (!send_message(backend_channel_.get(), kConfigChanged, 0, {}).is_ok()) {
        backend_channel_ = {};
      }
    }
    may_offer_smaller_size_ = false;
    Future<> grown = volume.wait_for_growth();
    Future<> started = ring_started_.wait();
    co_await wait_for_any(grown, started);
  }
}

// The frontend has the current size, but got its guest from one that had another.
bool Session::has_guest_missed_growth() const {
  const std::uint64_t size_bytes = device_.shared.volume.get_size_bytes();
  return state_.reported_size_bytes == size_bytes && size_bytes > kSectorBytes &&
         state_.get_guest_size_tag() != make_size_tag(size_bytes);
}

// QEMU interrupts the guest only if the size differs from what it read before. So a migration's
// destination first gets the size that the guest knows, and then the announcement. If that size is
// not known, the guest's growth takes two steps.
void Session::update_offered_size() {
  std::uint64_t size_bytes = device_.shared.volume.get_size_bytes();
  if (may_offer_smaller_size_ && has_guest_missed_growth()) {
    size_bytes -= kSectorBytes;
  }
  if (const std::uint64_t guest_bytes = device_.shared.volume.get_incoming_guest_size_bytes();
      guest_bytes != 0 && !state_.has_started_ring && backend_channel_.is_valid()) {
    size_bytes = std::min(size_bytes, guest_bytes);
  }
  state_.offered_size_bytes = size_bytes;
}

void Session::publish_guest_size() {
  device_.shared.arbiter.record_guest_size(device_.frontend, state_.reported_size_bytes);
  if (state_.has_started_ring && backend_channel_.is_valid()) {
    device_.shared.volume.set_guest_size_bytes(state_.reported_size_bytes);
  }
}

Status Session::configure_device(Message& message) {
  using enum MessageType;
  switch (message.header.type) {
    case kSetOwner:
      if (!connection_.has_setting(kSetRingKick)) {
        queues_.clear();
        device_.log.set_mapping(nullptr);
        device_.inflight_region.reset();
        install_memory({});
      }
      return {};
    case kSetFeatures:
      device_.features = *message.decode_payload<std::uint64_t>();
      device_.log.set_enabled((device_.features & kFeatureLogAll) != 0);
      return {};
    case kSetMemoryTable:
      return set_memory_table(message);
    case kAddMemoryRegion:
    case kRemoveMemoryRegion:
      return change_region(message);
    case kSetRingSize:
    case kSetRingBase:
    case kSetRingEnable:
      return set_ring_state(message);
    case kSetRingAddresses: {
      const RingAddresses addresses = *message.decode_payload<RingAddresses>();
      get_queue(addresses.index).set_addresses(addresses);
      return {};
    }
    case kSetRingKick:
    case kSetRingCall:
    case kSetRingError:
      return set_ring_eventfd(message);
    case kSetBackendChannel:
      backend_channel_ = std::move(message.descriptors.front());
      return {};
    case kGetConfig:
      publish_guest_size();
      return {};
    case kSetInflightRegion:
    case kSetLogBase:
      return set_shared_file(message);
    default:
      return {};
  }
}

RequestQueue& Session::get_queue(std::uint32_t index) {
  return queues_.try_emplace(index, device_, index).first->second;
}

Status Session::set_memory_table(const Message& message) {
  const std::vector<MemoryRegion> regions = *decode_memory_table(message);
  GuestMemory memory;
  for (std::size_t index = 0; index < regions.size(); ++index) {
    RETURN_IF_ERROR(memory.add_region(regions[index], message.descriptors[index].get(),
                                      device_.shared.mapping_budget));
  }
  install_memory(std::move(memory));
  return {};
}

Status Session::change_region(const Message& message) {
  const auto payload = message.decode_payload<SingleRegion>();
  GuestMemory memory = *device_.memory;
  if (message.header.type == MessageType::kAddMemoryRegion) {
    RETURN_IF_ERROR(memory.add_region(payload->region, message.descriptors.front().get(),
                                      device_.shared.mapping_budget));
  } else {
    RETURN_IF_ERROR(memory.remove_region(payload->region));
  }
  install_memory(std::move(memory));
  return {};
}

void Session::install_memory(GuestMemory memory) {
  device_.frontend.record.regions = memory.list_regions();
  device_.shared.arbiter.record_stopped_frontend();
  device_.memory = std::make_shared<GuestMemory>(std::move(memory));
  for (auto& [index, queue] : queues_) {
    queue.update_mapping();
  }
}

Future<> Session::mark_all_memory(std::span<std::byte> bitmap) {
  constexpr std::uint64_t kGuestBytesPerLogByte = 8 * kLogPageBytes;
  const std::vector<FileRegion> regions = device_.memory->list_regions();
  for (const FileRegion& file : regions) {
    const std::uint64_t last_address = file.region.guest_address + file.region.size_bytes - 1;
    const std::size_t end = std::min(bitmap.size(), last_address / kGuestBytesPerLogByte + 1);
    for (std::size_t offset = file.region.guest_address / kGuestBytesPerLogByte; offset < end;
         offset += kLogSliceBytes) {
      const std::span<std::byte> slice =
          bitmap.subspan(offset, std::min(kLogSliceBytes, end - offset));
      device_.access_memory([slice] { std::ranges::fill(slice, std::byte{0xff}); });
      co_await device_.shared.loop.yield();
    }
  }
}

Status Session::set_shared_file(const Message& message) {
  const auto mapping = map_message_file(message, device_.shared.mapping_budget);
  RETURN_IF_ERROR(mapping);
  if (message.header.type == MessageType::kSetLogBase) {
    device_.log.set_mapping(*mapping);
    return {};
  }
  device_.inflight_region = *mapping;
  device_.frontend.record.inflight_inode = connection_.get_inflight_inode();
  return {};
}

Status Session::set_ring_state(const Message& message) {
  const RingState state = *message.decode_payload<RingState>();
  RequestQueue& queue = get_queue(state.index);
  if (message.header.type == MessageType::kSetRingEnable) {
    queue.set_enabled(state.value != 0);
  } else if (queue.is_started() || state.value > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "queue_index={} is started, or value={} exceeds {}", state.index, state.value,
                      UINT16_MAX);
  } else if (message.header.type == MessageType::kSetRingSize) {
    queue.set_size(state.value);
  } else {
    queue.set_base(static_cast<std::uint16_t>(state.value));
  }
  return {};
}

Status Session::set_ring_eventfd(Message& message) {
  FileDescriptor descriptor;
  if (!message.descriptors.empty()) {
    descriptor = std::move(message.descriptors.front());
    RETURN_IF_ERROR(prepare_eventfd(descriptor));
  }
  RequestQueue& queue = get_queue(*message.decode_payload<std::uint64_t>() & kRingIndexMask);
  if (message.header.type == MessageType::kSetRingCall) {
    queue.set_call_descriptor(std::move(descriptor));
  } else if (message.header.type == MessageType::kSetRingError) {
    queue.set_error_descriptor(std::move(descriptor));
  } else {
    if ((device_.features & kFeatureProtocolFeatures) == 0) {
      queue.set_enabled(true);
    }
    publish_guest_size();
    ring_started_.notify_all();
    return queue.start_queue(std::move(descriptor));
  }
  return {};
}

Result<std::unique_ptr<Socket>> open_frontend_socket(ExportState& shared, HeldConnection& held) {
  Result<FileDescriptor> descriptor = duplicate_descriptor(held.get_connection().get_socket());
  RETURN_IF_ERROR(descriptor);
  return Socket::create(shared.loop.get_reactor(), *std::move(descriptor));
}

}  // namespace

Future<Status> serve_session(ExportState& shared, std::unique_ptr<Socket> socket) {
  CO_RETURN_IF_ERROR(shared.group->admit_peer(socket->get_descriptor()));
  auto connection = FrontendConnection::create(socket->get_descriptor(), shared.socket_path);
  CO_RETURN_IF_ERROR(connection);
  auto held = std::make_unique<HeldConnection>(shared.loop, *std::move(connection));
  while (true) {
    {
      Session session(shared, std::move(socket), std::move(held));
      const Status status = co_await session.serve_frontend();
      held = session.take_adopted_connection();
      if (!held) {
        co_return status;
      }
    }
    COUNT_PROBE("vhost_user.connection_adopted");
    Result<std::unique_ptr<Socket>> adopted_socket = open_frontend_socket(shared, *held);
    CO_RETURN_IF_ERROR(adopted_socket);
    socket = *std::move(adopted_socket);
    shared.group->adopt_peer(socket->get_descriptor());
  }
}

}  // namespace twinblk::vhost_user
