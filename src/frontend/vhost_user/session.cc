#include "frontend/vhost_user/session.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "frontend/vhost_user/connection_holder.h"
#include "frontend/vhost_user/message.h"
#include "frontend/vhost_user/request_queue.h"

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

Result<std::uint64_t> decode_features(const Message& message, std::uint64_t offered_features) {
  Result<std::uint64_t> features = message.decode_payload<std::uint64_t>();
  if (features.is_ok() && (*features & ~offered_features) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "features={:#x} were not offered",
                      *features & ~offered_features);
  }
  return features;
}

bool may_change_rings(MessageType type) {
  using enum MessageType;
  return type == kSetRingKick || type == kSetRingAddresses || type == kSetLogBase ||
         type == kSetMemoryTable || type == kAddMemoryRegion || type == kRemoveMemoryRegion;
}

class Session {
 public:
  Session(ExportState& shared, std::unique_ptr<Socket> socket)
      : socket_(std::move(socket)), device_(shared, *socket_) {
    device_.frontend.record = identify_frontend(socket_->get_descriptor());
    shared.arbiter.add_frontend(device_.frontend);
    socket_->set_event_callback([this](std::uint32_t epoll_events) {
      if ((epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
        device_.fail_device({ErrorCode::kUnavailable, "the frontend closed the connection"});
      }
    });
  }

  ~Session() {
    if (device_.shared.has_ended || !device_.failure.is_ok()) {
      held_connection_.disable_holding();
    }
  }

  Future<Status> serve_frontend() {
    Future<> failed = device_.failed.get_future();
    const Future<> announcements = announce_growth();
    Future<Status> receiver = receive_messages();
    co_await wait_for_any(failed, receiver);
    if (receiver.is_ready()) {
      device_.fail_device(receiver.take_value());
    }
    device_.shared.arbiter.remove_frontend(device_.frontend);
    set_reported_size(0);
    co_return device_.failure;
  }

 private:
  bool is_logging() const { return (device_.features & kFeatureLogAll) != 0; }
  bool should_outlive_host() const {
    return device_.frontend.started_ring_count == 0 || is_logging();
  }

  Future<Status> receive_messages();
  void update_ring_table();
  void resume_earlier_connection();
  Future<> announce_growth();
  void set_reported_size(std::uint64_t size_bytes);
  Status handle_message(Message& message);
  Status send_reply(const Message& message, std::string_view payload,
                    std::span<const int> descriptors = {});
  Status answer_query(const Message& message, std::uint64_t value);
  Status acknowledge_message(const Message& message, bool is_accepted);
  Result<RequestQueue*> get_queue(std::uint32_t index);
  Status set_features(const Message& message);
  Status set_protocol_features(const Message& message);
  Status set_memory_table(const Message& message);
  Status change_region(const Message& message);
  void install_memory(GuestMemory memory);
  Future<> mark_all_memory(std::span<std::byte> bitmap);
  Future<Status> set_log(const Message& message);
  Status set_ring_state(const Message& message);
  Status set_ring_addresses(const Message& message);
  Status set_ring_eventfd(Message& message);
  Future<Status> stop_ring(const Message& message);
  Status send_config(const Message& message);
  Status answer_config_write(const Message& message);
  Status create_inflight_region(const Message& message);
  Status set_inflight_region(const Message& message);

  std::unique_ptr<Socket> socket_;  // Closes last, when nothing accesses guest memory.
  HeldConnection held_connection_{socket_->get_descriptor()};
  FileDescriptor backend_channel_;
  std::uint64_t protocol_features_ = 0;
  bool has_replied_ = false;
  // What the frontend has last read. After a reconnect that is unknown, which is zero.
  std::uint64_t reported_size_bytes_ = 0;
  bool has_started_ring_ = false;
  // The frontend has reconnected while it was logging, and has discarded the earlier log.
  bool has_lost_log_ = false;
  Condition ring_started_;
  DeviceState device_;
  std::map<std::uint32_t, RequestQueue> queues_;
};

Future<Status> Session::receive_messages() {
  MessageReader reader;
  while (true) {
    held_connection_.set_idle(false);
    const Result<bool> is_complete = reader.receive_available(socket_->get_descriptor());
    CO_RETURN_IF_ERROR(is_complete);
    if (!*is_complete) {
      held_connection_.set_idle(should_outlive_host());
      co_await socket_->wait_for_event();
      continue;
    }
    Message message = reader.take_message();
    has_replied_ = false;
    if (!std::exchange(device_.frontend.has_sent_message, true) &&
        message.header.type == MessageType::kSetFeatures) {
      resume_earlier_connection();
    }
    Status status;
    if (message.header.type == MessageType::kGetRingBase) {
      status = co_await stop_ring(message);
    } else if (message.header.type == MessageType::kSetLogBase) {
      status = co_await set_log(message);
    } else {
      status = handle_message(message);
    }
    if (may_change_rings(message.header.type)) {
      update_ring_table();
    }
    const Status sent = acknowledge_message(message, status.is_ok());
    status = status.is_ok() ? sent : status;
    if (!status.is_ok()) {
      co_return make_error(status.get_code(), "message_type={}: {}",
                           to_integer(message.header.type), status);
    }
    held_connection_.set_idle(should_outlive_host());
    co_await device_.shared.loop.yield();
  }
}

void Session::update_ring_table() {
  RingTable table;
  for (const auto& [index, queue] : queues_) {
    table.add_queue(queue.is_started() ? &queue.get_options() : nullptr, *device_.memory,
                    device_.inflight_region, device_.log.get_mapping());
  }
  held_connection_.set_ring_table(std::move(table));
}

// QEMU before 9.1 ignores a disconnect while the device is stopped. It later starts the device on
// the new connection without negotiating, and sends only the changes of its memory table.
void Session::resume_earlier_connection() {
  // Such a QEMU does not repeat a start that has failed.
  held_connection_.disable_holding();
  protocol_features_ = kProtocolReplyAck;
  ExportState& shared = device_.shared;
  if (const FrontendRecord* record = shared.arbiter.find_earlier_record(device_.frontend)) {
    device_.frontend.has_skipped_negotiation = true;
    set_reported_size(record->guest_size_bytes);
    Result<GuestMemory> memory = record->map_regions(shared.mapping_budget);
    if (memory.is_ok()) {
      install_memory(*std::move(memory));
    } else {
      shared.log_error("cannot resume a stopped device", memory.get_status());
    }
  }
}

// QEMU ignores the announcement while the device is stopped, so it is repeated until the frontend
// has read the configuration.
Future<> Session::announce_growth() {
  BlockVolume& volume = device_.shared.volume;
  const auto needs_announcement = [&] {
    return backend_channel_.is_valid() && reported_size_bytes_ != volume.get_size_bytes() &&
           std::ranges::any_of(queues_,
                               [](const auto& entry) { return entry.second.is_started(); });
  };
  while (true) {
    for (Duration delay = kAnnouncementDelay; needs_announcement(); delay = kAnnouncementInterval) {
      co_await device_.shared.loop.sleep_for(delay);
      if (needs_announcement() &&
          !send_message(backend_channel_.get(), kConfigChanged, 0, {}).is_ok()) {
        backend_channel_ = {};
      }
    }
    Future<> grown = volume.wait_for_growth();
    Future<> started = ring_started_.wait();
    co_await wait_for_any(grown, started);
  }
}

void Session::set_reported_size(std::uint64_t size_bytes) {
  reported_size_bytes_ = size_bytes;
  device_.shared.arbiter.record_guest_size(device_.frontend, size_bytes);
  if (has_started_ring_ && backend_channel_.is_valid()) {
    device_.shared.volume.set_guest_size_bytes(size_bytes);
  }
}

Status Session::handle_message(Message& message) {
  switch (message.header.type) {
    case MessageType::kGetFeatures:
      return answer_query(message, kFeatures);
    case MessageType::kGetProtocolFeatures:
      return answer_query(message, kProtocolFeatures);
    case MessageType::kGetQueueCount:
      return answer_query(message, kMaxQueueCount);
    case MessageType::kGetMaxRegionCount:
      return answer_query(message, kMaxRegionCount);
    case MessageType::kSetFeatures:
      return set_features(message);
    case MessageType::kSetProtocolFeatures:
      return set_protocol_features(message);
    case MessageType::kSetOwner:
    case MessageType::kResetOwner:
    case MessageType::kSetLogDescriptor:
      return {};
    case MessageType::kSetMemoryTable:
      return set_memory_table(message);
    case MessageType::kAddMemoryRegion:
    case MessageType::kRemoveMemoryRegion:
      return change_region(message);
    case MessageType::kSetRingSize:
    case MessageType::kSetRingBase:
    case MessageType::kSetRingEnable:
      return set_ring_state(message);
    case MessageType::kSetRingAddresses:
      return set_ring_addresses(message);
    case MessageType::kSetRingKick:
    case MessageType::kSetRingCall:
    case MessageType::kSetRingError:
      return set_ring_eventfd(message);
    case MessageType::kSetBackendChannel:
      RETURN_IF_ERROR(message.require_descriptor_count(1));
      backend_channel_ = std::move(message.descriptors.front());
      return {};
    case MessageType::kGetConfig:
      return send_config(message);
    case MessageType::kSetConfig:
      return answer_config_write(message);
    case MessageType::kGetInflightRegion:
      return create_inflight_region(message);
    case MessageType::kSetInflightRegion:
      return set_inflight_region(message);
    default:
      return {ErrorCode::kUnsupported, "it is not supported"};
  }
}

Status Session::send_reply(const Message& message, std::string_view payload,
                           std::span<const int> descriptors) {
  has_replied_ = true;
  return send_message(socket_->get_descriptor(), message.header.type, kFlagReply, payload,
                      descriptors);
}

Status Session::answer_query(const Message& message, std::uint64_t value) {
  RETURN_IF_ERROR(message.require_payload_bytes(0));
  return send_reply(message, encode_payload(value));
}

Status Session::acknowledge_message(const Message& message, bool is_accepted) {
  if (has_replied_ || (message.header.flags & kFlagNeedsReply) == 0 ||
      (protocol_features_ & kProtocolReplyAck) == 0) {
    return {};
  }
  return send_reply(message, encode_payload<std::uint64_t>(is_accepted ? 0 : 1));
}

Result<RequestQueue*> Session::get_queue(std::uint32_t index) {
  if (index >= kMaxQueueCount) {
    return make_error(ErrorCode::kInvalidArgument, "queue_index={} is not below {}", index,
                      kMaxQueueCount);
  }
  return &queues_.try_emplace(index, device_, index).first->second;
}

Status Session::set_features(const Message& message) {
  const Result<std::uint64_t> features = decode_features(message, kFeatures);
  RETURN_IF_ERROR(features);
  device_.features = *features;
  device_.log.set_enabled((*features & kFeatureLogAll) != 0);
  return {};
}

Status Session::set_protocol_features(const Message& message) {
  const Result<std::uint64_t> features = decode_features(message, kProtocolFeatures);
  RETURN_IF_ERROR(features);
  protocol_features_ = *features;
  return {};
}

Status Session::set_memory_table(const Message& message) {
  const auto header = message.decode_part<MemoryTableHeader>(0);
  RETURN_IF_ERROR(header);
  RETURN_IF_ERROR(message.require_descriptor_count(header->region_count));
  GuestMemory memory;
  for (std::size_t index = 0; index < header->region_count; ++index) {
    const auto region =
        message.decode_part<MemoryRegion>(sizeof(MemoryTableHeader) + index * sizeof(MemoryRegion));
    RETURN_IF_ERROR(region);
    RETURN_IF_ERROR(memory.add_region(*region, message.descriptors[index].get(),
                                      device_.shared.mapping_budget));
  }
  install_memory(std::move(memory));
  return {};
}

Status Session::change_region(const Message& message) {
  const auto payload = message.decode_payload<SingleRegion>();
  RETURN_IF_ERROR(payload);
  GuestMemory memory = *device_.memory;
  if (message.header.type == MessageType::kAddMemoryRegion) {
    RETURN_IF_ERROR(message.require_descriptor_count(1));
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

Future<Status> Session::set_log(const Message& message) {
  const auto range = message.decode_payload<FileRange>();
  CO_RETURN_IF_ERROR(range);
  CO_RETURN_IF_ERROR(message.require_descriptor_count(1));
  const auto mapping = SharedMapping::map_file(message.descriptors.front().get(), *range,
                                               device_.shared.mapping_budget);
  CO_RETURN_IF_ERROR(mapping);
  device_.log.set_mapping(*mapping);
  if (std::exchange(has_lost_log_, false)) {
    co_await mark_all_memory((*mapping)->get_bytes());
    CO_RETURN_IF_ERROR(device_.failure);
  }
  co_return send_reply(message, encode_payload<std::uint64_t>(0));
}

Status Session::set_ring_state(const Message& message) {
  const auto state = message.decode_payload<RingState>();
  RETURN_IF_ERROR(state);
  const Result<RequestQueue*> queue = get_queue(state->index);
  RETURN_IF_ERROR(queue);
  if (message.header.type == MessageType::kSetRingEnable) {
    (*queue)->set_enabled(state->value != 0);
  } else if ((*queue)->is_started() || state->value > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "queue_index={} is started, or value={} exceeds {}", state->index,
                      state->value, UINT16_MAX);
  } else if (message.header.type == MessageType::kSetRingSize) {
    (*queue)->set_size(state->value);
  } else {
    (*queue)->set_base(static_cast<std::uint16_t>(state->value));
  }
  return {};
}

Status Session::set_ring_addresses(const Message& message) {
  const auto addresses = message.decode_payload<RingAddresses>();
  RETURN_IF_ERROR(addresses);
  const Result<RequestQueue*> queue = get_queue(addresses->index);
  RETURN_IF_ERROR(queue);
  (*queue)->set_addresses(*addresses);
  return {};
}

Status Session::set_ring_eventfd(Message& message) {
  const auto value = message.decode_payload<std::uint64_t>();
  RETURN_IF_ERROR(value);
  const bool is_kick = message.header.type == MessageType::kSetRingKick;
  // A ring without a kick eventfd would keep the shard from ever sleeping.
  const bool has_descriptor = is_kick || (*value & kRingHasNoDescriptor) == 0;
  RETURN_IF_ERROR(message.require_descriptor_count(has_descriptor ? 1 : 0));
  FileDescriptor descriptor;
  if (has_descriptor) {
    descriptor = std::move(message.descriptors.front());
    RETURN_IF_ERROR(prepare_eventfd(descriptor));
  }
  RequestQueue& queue = **get_queue(*value & kRingIndexMask);
  if (message.header.type == MessageType::kSetRingCall) {
    queue.set_call_descriptor(std::move(descriptor));
  } else if (message.header.type == MessageType::kSetRingError) {
    queue.set_error_descriptor(std::move(descriptor));
  } else {
    if ((device_.features & kFeatureProtocolFeatures) == 0) {
      queue.set_enabled(true);
    }
    if (!std::exchange(has_started_ring_, true)) {
      has_lost_log_ = is_logging() && !device_.frontend.has_new_inflight_region;
    }
    set_reported_size(reported_size_bytes_);
    ring_started_.notify_all();
    return queue.start_queue(std::move(descriptor));
  }
  return {};
}

Future<Status> Session::stop_ring(const Message& message) {
  Result<RingState> state = message.decode_payload<RingState>();
  CO_RETURN_IF_ERROR(state);
  const Result<RequestQueue*> queue = get_queue(state->index);
  CO_RETURN_IF_ERROR(queue);
  held_connection_.set_ring_stopping(true);
  const std::uint16_t base = co_await (*queue)->stop_queue();
  update_ring_table();
  held_connection_.set_ring_stopping(false);
  CO_RETURN_IF_ERROR(device_.failure);
  state->value = base;
  co_return send_reply(message, encode_payload(*state));
}

Status Session::send_config(const Message& message) {
  const auto header = message.decode_part<ConfigHeader>(0);
  RETURN_IF_ERROR(header);
  RETURN_IF_ERROR(message.require_payload_bytes(sizeof(ConfigHeader) + header->size_bytes));
  if (std::uint64_t{header->offset} + header->size_bytes > kMaxConfigBytes) {
    return make_error(ErrorCode::kInvalidArgument, "offset={} and size_bytes={} exceed {}",
                      header->offset, header->size_bytes, kMaxConfigBytes);
  }
  // QEMU interrupts the guest only if the size differs from what it read before. So a migration's
  // destination first gets the size that the guest knows, and then the announcement.
  std::uint64_t size_bytes = device_.shared.volume.get_size_bytes();
  if (const std::uint64_t guest_bytes = device_.shared.volume.get_incoming_guest_size_bytes();
      guest_bytes != 0 && !has_started_ring_ && backend_channel_.is_valid()) {
    size_bytes = std::min(size_bytes, guest_bytes);
  }
  if (header->offset == 0) {
    set_reported_size(size_bytes);
  }
  std::string config = encode_payload(make_block_config(size_bytes));
  config.resize(kMaxConfigBytes);
  return send_reply(message,
                    encode_payload(*header) + config.substr(header->offset, header->size_bytes));
}

// No field is writable. A guest can cause this message, so the refusal leaves the connection open.
Status Session::answer_config_write(const Message& message) {
  const auto header = message.decode_part<ConfigHeader>(0);
  RETURN_IF_ERROR(header);
  return acknowledge_message(message, header->flags == kConfigFlagMigration);
}

Result<InflightDescription> decode_inflight_description(const Message& message) {
  auto description = message.decode_payload<InflightDescription>();
  if (description.is_ok() &&
      (description->queue_count == 0 || description->queue_count > kMaxQueueCount)) {
    return make_error(ErrorCode::kInvalidArgument, "queue_count={} is not from 1 to {}",
                      description->queue_count, kMaxQueueCount);
  }
  return description;
}

Status Session::create_inflight_region(const Message& message) {
  Result<InflightDescription> description = decode_inflight_description(message);
  RETURN_IF_ERROR(description);
  description->range = {.size_bytes = description->queue_count * InflightTracker::kQueueBytes};
  const auto file = create_shared_file("twinblk-inflight", description->range.size_bytes);
  RETURN_IF_ERROR(file);
  device_.frontend.has_new_inflight_region = true;
  const int descriptor = file->get();
  return send_reply(message, encode_payload(*description), {&descriptor, 1});
}

Status Session::set_inflight_region(const Message& message) {
  const Result<InflightDescription> description = decode_inflight_description(message);
  RETURN_IF_ERROR(description);
  RETURN_IF_ERROR(message.require_descriptor_count(1));
  const FileRange range = description->range;
  if (range.size_bytes < description->queue_count * InflightTracker::kQueueBytes ||
      range.offset % 8 != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset={} is misaligned, or size_bytes={} is too small for queue_count={}",
                      range.offset, range.size_bytes, description->queue_count);
  }
  const auto mapping = SharedMapping::map_file(message.descriptors.front().get(), range,
                                               device_.shared.mapping_budget);
  RETURN_IF_ERROR(mapping);
  device_.inflight_region = *mapping;
  struct stat file_status{};
  fstat(message.descriptors.front().get(), &file_status);
  device_.frontend.record.inflight_inode = file_status.st_ino;
  return {};
}

}  // namespace

Future<Status> serve_session(ExportState& shared, std::unique_ptr<Socket> socket) {
  Session session(shared, std::move(socket));
  co_return co_await session.serve_frontend();
}

}  // namespace twinblk::vhost_user
