#include "host/frontend/vhost_user/frontend_connection.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include "host/frontend/vhost_user/ring/block_request.h"
#include "host/frontend/vhost_user/ring/inflight_tracker.h"
#include "io/device/mapped_copy.h"

namespace twinblk::vhost_user {
namespace {

using enum MessageType;
using ReplyResult = Result<std::optional<Reply>>;

std::optional<Reply> make_reply(std::uint64_t value) { return Reply{encode_payload(value)}; }

ReplyResult answer_query(const Message& message, std::uint64_t value) {
  RETURN_IF_ERROR(message.require_payload_bytes(0));
  return make_reply(value);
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

ReplyResult create_inflight_region(const Message& message) {
  Result<InflightDescription> description = decode_inflight_description(message);
  RETURN_IF_ERROR(description);
  description->range = {.size_bytes = description->queue_count * InflightTracker::kQueueBytes};
  auto file = create_shared_file("twinblk-inflight", description->range.size_bytes);
  RETURN_IF_ERROR(file);
  return std::optional(Reply{encode_payload(*description), *std::move(file)});
}

}  // namespace

Result<std::shared_ptr<SharedMapping>> map_message_file(
    const Message& message, const std::shared_ptr<MappingBudget>& budget) {
  const auto range = message.decode_part<FileRange>(0);
  RETURN_IF_ERROR(range);
  RETURN_IF_ERROR(message.require_descriptor_count(1));
  if (message.header.type == kSetInflightRegion) {
    const Result<InflightDescription> description = decode_inflight_description(message);
    RETURN_IF_ERROR(description);
    if (range->size_bytes < description->queue_count * InflightTracker::kQueueBytes ||
        range->offset % 8 != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "offset={} is misaligned, or size_bytes={} is too small for queue_count={}",
                        range->offset, range->size_bytes, description->queue_count);
    }
  }
  return SharedMapping::map_file(message.descriptors.front().get(), *range, budget);
}

Result<FrontendConnection> FrontendConnection::create(int socket,
                                                      const std::filesystem::path& export_path) {
  Result<FileDescriptor> file =
      create_shared_file("twinblk-connection", sizeof(ConnectionState), /*is_size_fixed=*/true);
  RETURN_IF_ERROR(file);
  Result<Setting> socket_setting = make_setting({}, socket);
  RETURN_IF_ERROR(socket_setting);
  Settings settings;
  settings[{kSocketSetting}] = *std::move(socket_setting);
  settings[{kStateSetting}].descriptor = std::make_shared<FileDescriptor>(*std::move(file));
  Result<FrontendConnection> connection = restore(std::move(settings));
  RETURN_IF_ERROR(connection);
  auto& path = connection->get_state().export_path;
  export_path.native().copy(path.data(), path.size() - 1);
  return connection;
}

Result<FrontendConnection> FrontendConnection::restore(Settings settings) {
  const std::shared_ptr<const FileDescriptor> file = settings[{kStateSetting}].descriptor;
  const int seals = file ? fcntl(file->get(), F_GET_SEALS) : -1;
  if (!settings[{kSocketSetting}].descriptor || seals < 0 || (seals & F_SEAL_SHRINK) == 0) {
    return Status(ErrorCode::kInvalidArgument, "the settings lack a socket or a sealed state file");
  }
  const Result<MemoryFileSize> size = read_memory_file_size(file->get());
  RETURN_IF_ERROR(size);
  if (const auto [file_bytes, page_bytes] = *size; file_bytes != sizeof(ConnectionState)) {
    return make_error(
        ErrorCode::kUnsupported,
        "the state file has file_bytes={}, expected {}; a later release has written it", file_bytes,
        sizeof(ConnectionState));
  }
  const auto memory = SharedMapping::map_file(file->get(), {sizeof(ConnectionState)});
  RETURN_IF_ERROR(memory);
  FrontendConnection connection;
  connection.settings_ = std::move(settings);
  connection.state_memory_ = *memory;
  return connection;
}

Status FrontendConnection::start_serving() {
  if (get_state().reply.msg_len != 0) {
    RETURN_IF_ERROR(consume_message());
  }
  reader_ = MessageReader(/*should_peek=*/true);
  return set_peek_offset(get_socket(), 0);
}

// The socket's peek offset is the part of the answered message that is still in it.
Status FrontendConnection::consume_message() const {
  int remaining_bytes = 0;
  socklen_t option_bytes = sizeof(remaining_bytes);
  getsockopt(get_socket(), SOL_SOCKET, SO_PEEK_OFF, &remaining_bytes, &option_bytes);
  std::array<char, sizeof(MessageHeader) + kMaxPayloadBytes> bytes{};
  while (remaining_bytes > 0) {
    const ssize_t size_bytes =
        recv(get_socket(), bytes.data(),
             std::min(bytes.size(), static_cast<std::size_t>(remaining_bytes)), MSG_DONTWAIT);
    if (size_bytes <= 0) {
      return {ErrorCode::kUnavailable, "the peer closed the connection"};
    }
    remaining_bytes -= static_cast<int>(size_bytes);
  }
  get_state().reply.msg_len = 0;
  return {};
}

Result<std::optional<Message>> FrontendConnection::peek_message() {
  const Result<bool> is_complete = reader_.receive_available(get_socket());
  RETURN_IF_ERROR(is_complete);
  if (!*is_complete) {
    return std::optional<Message>();
  }
  Message message = reader_.take_message();
  if (ConnectionState& state = get_state(); !state.has_sent_message) {
    state.has_skipped_negotiation = message.header.type == kSetFeatures;
    state.has_sent_message = true;
  }
  return std::optional(std::move(message));
}

Status FrontendConnection::finish_message(const MessageHeader& header, std::optional<Reply> reply,
                                          bool is_accepted) {
  ConnectionState& state = get_state();
  if (!reply && (header.flags & kFlagNeedsReply) != 0 && has_protocol_feature(kProtocolReplyAck)) {
    reply = make_reply(is_accepted ? 0 : 1);
  }
  if (reply) {
    const int descriptor =
        !reply->descriptor.is_valid() && is_pinned() ? get_socket() : reply->descriptor.get();
    const MessageHeader reply_header{header.type, kVersion | kFlagReply,
                                     static_cast<std::uint32_t>(reply->payload.size())};
    RETURN_IF_ERROR(send_bytes(
        get_socket(),
        encode_payload(reply_header) + (reply->is_payload_withheld ? "" : reply->payload),
        {&descriptor, descriptor < 0 ? 0U : 1U}, &state.reply));
  } else {
    state.reply.msg_len = 1;
  }
  return consume_message();
}

const Setting* FrontendConnection::find_setting(SettingSlot slot) const {
  const auto entry = settings_.find(slot);
  return entry == settings_.end() ? nullptr : &entry->second;
}

bool FrontendConnection::has_setting(MessageType type) const {
  const auto entry = settings_.lower_bound({type});
  return entry != settings_.end() && entry->first.type == type;
}

std::uint64_t FrontendConnection::get_inflight_inode() const {
  struct stat file_status{};
  if (const Setting* setting = find_setting({kSetInflightRegion}); setting && setting->descriptor) {
    fstat(setting->descriptor->get(), &file_status);
  }
  return file_status.st_ino;
}

Result<std::shared_ptr<SharedMapping>> FrontendConnection::map_setting_file(
    MessageType type) const {
  const Setting* setting = find_setting({type});
  if (setting == nullptr) {
    return std::shared_ptr<SharedMapping>();
  }
  const Result<Message> message = make_message(type, *setting);
  RETURN_IF_ERROR(message);
  return map_message_file(*message, nullptr);
}

bool FrontendConnection::has_protocol_feature(std::uint64_t feature) const {
  return get_state().has_skipped_negotiation ||
         (decode_setting<std::uint64_t>({kSetProtocolFeatures}) & feature) != 0;
}

bool FrontendConnection::is_pinned() const {
  return get_state().may_have_stale_memory && has_protocol_feature(kProtocolStatus);
}

void FrontendConnection::change_setting(SettingSlot slot, Setting setting) {
  changes_[slot] = setting;
  store_setting(settings_, slot, std::move(setting));
}

ReplyResult FrontendConnection::apply_message(const Message& message) {
  switch (message.header.type) {
    case kGetFeatures: {
      // Without kProtocolStatus, nothing could block the restore of a guest whose dirty log was
      // lost. QEMU asks again after the negotiation, and then refuses to save or migrate the VM.
      // It also loads no guest that has negotiated the block size, which is the default anyway.
      constexpr std::uint64_t kWithheldFeatures = kFeatureLogAll | make_bit(VIRTIO_BLK_F_BLK_SIZE);
      const bool is_restore_unsafe =
          has_protocol_feature(kProtocolSharedLog) && !has_protocol_feature(kProtocolStatus);
      return answer_query(message, is_restore_unsafe ? kFeatures & ~kWithheldFeatures : kFeatures);
    }
    case kGetProtocolFeatures:
      return answer_query(message, kProtocolFeatures);
    case kGetQueueCount:
      return answer_query(message, kMaxQueueCount);
    case kGetMaxRegionCount:
      return answer_query(message, kMaxRegionCount);
    case kGetConfig:
      return read_config(message);
    case kGetStatus:
      return read_device_status(message);
    case kSetStatus: {
      const auto status = message.decode_payload<std::uint64_t>();
      RETURN_IF_ERROR(status);
      get_state().device_status = static_cast<std::uint8_t>(*status);
      return std::optional<Reply>();
    }
    case kSetConfig: {
      // No field is writable. A guest can cause this message, so the connection stays open.
      const auto header = message.decode_part<ConfigHeader>(0);
      RETURN_IF_ERROR(header);
      return (message.header.flags & kFlagNeedsReply) != 0
                 ? make_reply(header->flags == kConfigFlagMigration ? 0 : 1)
                 : std::nullopt;
    }
    case kGetInflightRegion:
      get_state().has_new_inflight_region = true;
      return create_inflight_region(message);
    default:
      RETURN_IF_ERROR(record_message(message));
      return message.header.type == kSetLogBase ? make_reply(0) : std::nullopt;
  }
}

Status FrontendConnection::record_message(const Message& message) {
  switch (message.header.type) {
    case kSetOwner:
      forget_stopped_device();
      return {};
    case kResetOwner:
    case kSetLogDescriptor:
      return {};
    case kSetFeatures:
      return record_features(message, kFeatures);
    case kSetProtocolFeatures:
      return record_features(message, kProtocolFeatures);
    case kSetBackendChannel:
      return record_setting<void>(message, 1);
    case kSetInflightRegion:
      return record_setting<InflightDescription>(message, 1);
    case kSetLogBase:
      return record_setting<FileRange>(message, 1);
    case kSetMemoryTable:
      return record_memory_table(message);
    case kAddMemoryRegion:
    case kRemoveMemoryRegion: {
      const auto payload = message.decode_payload<SingleRegion>();
      RETURN_IF_ERROR(payload);
      if (message.header.type == kRemoveMemoryRegion) {
        if (const auto slot = find_region_slot(payload->region.guest_address)) {
          change_setting(*slot, {});
        }
        return {};
      }
      RETURN_IF_ERROR(message.require_descriptor_count(1));
      return add_region(payload->region, message.descriptors.front().get());
    }
    case kSetRingSize:
    case kSetRingBase:
    case kSetRingEnable: {
      const auto state = decode_ring_payload<RingState>(message);
      RETURN_IF_ERROR(state);
      return record_setting<RingState>(message, 0, state->index);
    }
    case kSetRingAddresses: {
      const auto addresses = decode_ring_payload<RingAddresses>(message);
      RETURN_IF_ERROR(addresses);
      return record_setting<RingAddresses>(message, 0, addresses->index);
    }
    case kSetRingKick:
    case kSetRingCall:
    case kSetRingError:
      return record_ring_eventfd(message);
    default:
      return {ErrorCode::kUnsupported, "it is not supported"};
  }
}

template <typename Payload>
Status FrontendConnection::record_setting(const Message& message, std::size_t descriptor_count,
                                          std::uint32_t index) {
  std::string payload;
  if constexpr (!std::is_void_v<Payload>) {
    RETURN_IF_ERROR(message.require_payload_bytes(sizeof(Payload)));
    payload = message.payload;
  }
  if (descriptor_count > 0) {
    RETURN_IF_ERROR(message.require_descriptor_count(descriptor_count));
  }
  Result<Setting> setting = make_setting(
      std::move(payload), descriptor_count > 0 ? message.descriptors.front().get() : -1);
  RETURN_IF_ERROR(setting);
  change_setting({message.header.type, index}, *std::move(setting));
  return {};
}

// QEMU sets up a device that is plugged again like a new one, but on the same connection.
void FrontendConnection::forget_stopped_device() {
  if (has_setting(kSetRingKick)) {
    return;
  }
  forget_settings_from({kSetInflightRegion});
  ConnectionState& state = get_state();
  state.has_started_ring = false;
  state.has_lost_log = false;
  state.device_status = 0;
  state.restored_size_tag = 0;
}

void FrontendConnection::forget_settings_from(SettingSlot first_slot) {
  for (const auto& [slot, setting] : Settings(settings_)) {
    if (!(slot < first_slot)) {
      change_setting(slot, {});
    }
  }
}

bool FrontendConnection::forget_reset_rings(const Message& message) {
  if (message.header.type != kSetRingSize) {
    return false;
  }
  const Result<RingState> ring = decode_ring_payload<RingState>(message);
  if (!ring.is_ok() || find_setting({kSetRingKick, ring->index}) == nullptr) {
    return false;
  }
  for (const auto& [slot, setting] : settings_) {
    const SettingSlot enabled{kSetRingEnable, slot.index};
    if (slot.type == kSetRingKick &&
        (find_setting(enabled) == nullptr || decode_setting<RingState>(enabled).value != 0)) {
      return false;
    }
  }
  forget_settings_from({kSetRingSize});
  return true;
}

Status FrontendConnection::record_features(const Message& message, std::uint64_t offered_features) {
  const Result<std::uint64_t> features = message.decode_payload<std::uint64_t>();
  RETURN_IF_ERROR(features);
  if ((*features & ~offered_features) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "features={:#x} were not offered",
                      *features & ~offered_features);
  }
  return record_setting<std::uint64_t>(message, 0);
}

Status FrontendConnection::record_ring_eventfd(const Message& message) {
  const auto value = message.decode_payload<std::uint64_t>();
  RETURN_IF_ERROR(value);
  const bool is_kick = message.header.type == kSetRingKick;
  // A ring without a kick eventfd would keep the shard from ever sleeping.
  const std::size_t descriptor_count = is_kick || (*value & kRingHasNoDescriptor) == 0 ? 1 : 0;
  RETURN_IF_ERROR(message.require_descriptor_count(descriptor_count));
  if (ConnectionState& state = get_state(); is_kick && !state.has_started_ring) {
    state.may_be_stopped = !state.has_new_inflight_region;
    state.has_lost_log = (state.had_earlier_connection || !state.has_new_inflight_region) &&
                         (decode_setting<std::uint64_t>({kSetFeatures}) & kFeatureLogAll) != 0;
    state.has_started_ring = true;
  }
  return record_setting<std::uint64_t>(message, descriptor_count, *value & kRingIndexMask);
}

Reply FrontendConnection::record_ring_stop(RingState position) {
  change_setting({kSetRingBase, position.index}, {encode_payload(position)});
  change_setting({kSetRingKick, position.index}, {});
  if (!has_setting(kSetRingKick)) {
    // On the same connection, QEMU starts the rings again only for a running guest.
    get_state().may_be_stopped = false;
  }
  return {encode_payload(position)};
}

Status FrontendConnection::record_memory_table(const Message& message) {
  const auto regions = decode_memory_table(message);
  RETURN_IF_ERROR(regions);
  for (SettingSlot slot{kAddMemoryRegion}; has_setting(kAddMemoryRegion); ++slot.index) {
    if (find_setting(slot) != nullptr) {
      change_setting(slot, {});
    }
  }
  for (std::size_t index = 0; index < regions->size(); ++index) {
    RETURN_IF_ERROR(add_region((*regions)[index], message.descriptors[index].get()));
  }
  return {};
}

Status FrontendConnection::add_region(const MemoryRegion& region, int descriptor) {
  Result<Setting> setting =
      make_setting(encode_payload(SingleRegion{.region = region}), descriptor);
  RETURN_IF_ERROR(setting);
  std::optional<SettingSlot> slot = find_region_slot(region.guest_address);
  slot = slot ? slot : find_region_slot(std::nullopt);
  if (!slot) {
    return make_error(ErrorCode::kInvalidArgument, "region_count={} is the limit", kMaxRegionCount);
  }
  change_setting(*slot, *std::move(setting));
  return {};
}

std::optional<SettingSlot> FrontendConnection::find_region_slot(
    std::optional<std::uint64_t> guest_address) const {
  for (SettingSlot slot{kAddMemoryRegion}; slot.index < kMaxRegionCount; ++slot.index) {
    if (find_setting(slot) == nullptr
            ? !guest_address
            : guest_address == decode_setting<SingleRegion>(slot).region.guest_address) {
      return slot;
    }
  }
  return std::nullopt;
}

// QEMU resumes the guest after any reply, error or close. Only an incomplete reply prevents that.
ReplyResult FrontendConnection::read_device_status(const Message& message) const {
  RETURN_IF_ERROR(message.require_payload_bytes(0));
  ConnectionState& state = get_state();
  Reply reply{encode_payload(std::uint64_t{state.device_status})};
  if (has_setting(kSetRingKick)) {
    const Result<bool> is_unconfirmed = has_unconfirmed_ring();
    RETURN_IF_ERROR(is_unconfirmed);
    state.may_have_stale_memory = *is_unconfirmed;
    reply.is_payload_withheld = *is_unconfirmed;
    if (!*is_unconfirmed) {
      // QEMU closes the descriptor that pins the socket when it receives another one.
      reply.descriptor = FileDescriptor(eventfd(0, EFD_CLOEXEC));
      if (!reply.descriptor.is_valid()) {
        return make_system_error(ErrorCode::kInternal, "create", "an eventfd");
      }
    }
  }
  return std::optional(std::move(reply));
}

Result<bool> FrontendConnection::has_unconfirmed_ring() const {
  const auto inflight_region = map_setting_file(kSetInflightRegion);
  RETURN_IF_ERROR(inflight_region);
  const MappedAccess access;
  for (const auto& [slot, setting] : settings_) {
    if (slot.type == kSetRingKick && InflightTracker(*inflight_region, slot.index).is_unused()) {
      const Result<std::uint16_t> flags = read_used_flags(slot.index);
      RETURN_IF_ERROR(flags);
      if ((*flags & kUsedFlagServed) != 0) {
        return true;
      }
    }
  }
  return false;
}

// Returns zero for a ring outside guest memory, which is never served.
Result<std::uint16_t> FrontendConnection::read_used_flags(std::uint32_t index) const {
  const auto addresses = decode_setting<RingAddresses>({kSetRingAddresses, index});
  std::uint16_t flags = 0;
  for (const auto& [slot, setting] : settings_) {
    if (slot.type != kAddMemoryRegion || !setting.descriptor) {
      continue;
    }
    const MemoryRegion region = decode_setting<SingleRegion>(slot).region;
    const std::uint64_t offset =
        addresses.used_address + kRingFlagsOffset - region.frontend_address;
    if (offset < region.size_bytes - 1) {
      const auto mapping = SharedMapping::map_file(setting.descriptor->get(),
                                                   {sizeof(flags), region.file_offset + offset});
      RETURN_IF_ERROR(mapping);
      std::memcpy(&flags, (*mapping)->get_bytes().data(), sizeof(flags));
    }
  }
  return flags;
}

ReplyResult FrontendConnection::read_config(const Message& message) const {
  const auto header = message.decode_part<ConfigHeader>(0);
  RETURN_IF_ERROR(header);
  RETURN_IF_ERROR(message.require_payload_bytes(sizeof(ConfigHeader) + header->size_bytes));
  // Cloud Hypervisor before 2026 names the start by its offset among virtio-mmio's registers.
  const std::uint64_t offset = header->offset == kMaxConfigBytes ? 0 : header->offset;
  if (offset + header->size_bytes > kMaxConfigBytes) {
    return make_error(ErrorCode::kInvalidArgument, "offset={} and size_bytes={} exceed {}",
                      header->offset, header->size_bytes, kMaxConfigBytes);
  }
  const std::uint64_t size_bytes = get_state().offered_size_bytes;
  if (offset == 0) {
    if (get_state().reported_size_bytes.exchange(size_bytes) != size_bytes) {
      get_state().restored_size_tag = 0;
    }
  }
  std::string config = encode_payload(make_block_config(size_bytes));
  config.resize(kMaxConfigBytes);
  return std::optional(Reply{encode_payload(*header) + config.substr(offset, header->size_bytes)});
}

}  // namespace twinblk::vhost_user
