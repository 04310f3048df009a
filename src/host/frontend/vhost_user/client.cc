#include "host/frontend/vhost_user/client.h"

#include "io/net/socket.h"
#include "io/net/unix_socket.h"

namespace twinblk::vhost_user {

Result<Client> Client::create(ClientOptions options) {
  const std::uint64_t size_bytes =
      options.data_bytes + options.queue_count * DriverRing::kMemoryBytes;
  Result<FileDescriptor> file = create_shared_file("twinblk-guest", size_bytes);
  RETURN_IF_ERROR(file);
  const auto memory = SharedMapping::map_file(file->get(), {.size_bytes = size_bytes});
  RETURN_IF_ERROR(memory);
  Client client;
  client.memory_file_ = *std::move(file);
  client.memory_ = *memory;
  for (std::size_t index = 0; index < options.queue_count; ++index) {
    client.rings_.emplace_back(client.get_memory(),
                               options.data_bytes + index * DriverRing::kMemoryBytes,
                               options.ring_size, (options.features & kFeatureEventIndex) != 0);
  }
  client.options_ = std::move(options);
  return client;
}

MemoryRegion Client::get_memory_region() const {
  return {.size_bytes = get_memory().size(),
          .frontend_address = reinterpret_cast<std::uintptr_t>(get_memory().data())};
}

Status Client::send_request(MessageType type, std::string_view payload,
                            std::span<const int> descriptors) {
  return send_message(socket_.get(), type, kFlagNeedsReply, payload, descriptors);
}

Result<Message> Client::receive_reply() {
  MessageReader reader;
  while (true) {
    const Result<bool> is_complete = reader.receive_available(socket_.get());
    RETURN_IF_ERROR(is_complete);
    if (*is_complete) {
      return reader.take_message();
    }
    if (!options_.wait_for_input(socket_.get())) {
      return Status(ErrorCode::kTimeout, "the vhost-user server did not reply");
    }
  }
}

Result<Message> Client::call_server(MessageType type, std::string_view payload,
                                    std::span<const int> descriptors) {
  RETURN_IF_ERROR(send_request(type, payload, descriptors));
  return receive_reply();
}

Status Client::send_command(MessageType type, std::string_view payload, int descriptor) {
  const Result<Message> reply = call_server(type, payload, {&descriptor, descriptor < 0 ? 0U : 1U});
  RETURN_IF_ERROR(reply);
  if (reply->payload != encode_payload<std::uint64_t>(0)) {
    return make_error(ErrorCode::kFailedPrecondition, "the server refused message_type={}",
                      to_integer(type));
  }
  return {};
}

Status Client::require_features(MessageType type, std::uint64_t features) {
  const Result<Message> reply = call_server(type);
  RETURN_IF_ERROR(reply);
  const Result<std::uint64_t> offered = reply->decode_payload<std::uint64_t>();
  RETURN_IF_ERROR(offered);
  if ((features & ~*offered) != 0) {
    return make_error(ErrorCode::kUnsupported, "the server lacks features={:#x}",
                      features & ~*offered);
  }
  return {};
}

Status Client::connect_to_server(const std::string& socket_path) {
  close_connection();
  const Result<SocketAddress> address = make_unix_address(socket_path);
  RETURN_IF_ERROR(address);
  Result<FileDescriptor> socket = open_stream_socket(AF_UNIX);
  RETURN_IF_ERROR(socket);
  if (connect(socket->get(), address->get_pointer(), address->size_bytes) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "connect to", socket_path);
  }
  socket_ = *std::move(socket);
  RETURN_IF_ERROR(require_features(MessageType::kGetFeatures, options_.features));
  RETURN_IF_ERROR(require_features(MessageType::kGetProtocolFeatures, options_.protocol_features));
  RETURN_IF_ERROR(send_message(socket_.get(), MessageType::kSetProtocolFeatures, 0,
                               encode_payload(options_.protocol_features)));
  return send_command(MessageType::kSetOwner, {});
}

Result<virtio_blk_config> Client::read_config() {
  const Result<Message> reply =
      call_server(MessageType::kGetConfig,
                  encode_payload(ConfigHeader{.size_bytes = sizeof(virtio_blk_config)}) +
                      encode_payload(virtio_blk_config{}));
  RETURN_IF_ERROR(reply);
  return reply->decode_part<virtio_blk_config>(sizeof(ConfigHeader));
}

Status Client::share_inflight_region() {
  if (!inflight_file_.is_valid()) {
    const InflightDescription description{.queue_count = options_.queue_count,
                                          .ring_size = options_.ring_size};
    Result<Message> reply =
        call_server(MessageType::kGetInflightRegion, encode_payload(description));
    RETURN_IF_ERROR(reply);
    RETURN_IF_ERROR(reply->require_descriptor_count(1));
    inflight_file_ = std::move(reply->descriptors.front());
    inflight_description_ = reply->payload;
  }
  return send_command(MessageType::kSetInflightRegion, inflight_description_, inflight_file_.get());
}

Status Client::start_ring(std::uint32_t index) {
  const DriverRing& ring = rings_[index];
  const auto send_state = [&](MessageType type, std::uint32_t value) {
    return send_command(type, encode_payload(RingState{index, value}));
  };
  RingAddresses addresses = ring.get_addresses();
  addresses.index = index;
  const std::string index_payload = encode_payload<std::uint64_t>(index);
  RETURN_IF_ERROR(send_state(MessageType::kSetRingSize, options_.ring_size));
  RETURN_IF_ERROR(send_state(MessageType::kSetRingBase, ring.get_used_index()));
  RETURN_IF_ERROR(send_command(MessageType::kSetRingAddresses, encode_payload(addresses)));
  RETURN_IF_ERROR(
      send_command(MessageType::kSetRingKick, index_payload, ring.get_kick_descriptor().get()));
  return send_command(MessageType::kSetRingCall, index_payload, ring.get_call_descriptor().get());
}

Status Client::start_device(bool should_enable) {
  RETURN_IF_ERROR(send_command(MessageType::kSetFeatures, encode_payload(options_.features)));
  RETURN_IF_ERROR(share_inflight_region());
  RETURN_IF_ERROR(send_command(
      MessageType::kSetMemoryTable,
      encode_payload(MemoryTableHeader{.region_count = 1}) + encode_payload(get_memory_region()),
      memory_file_.get()));
  for (std::uint32_t index = 0; index < rings_.size(); ++index) {
    RETURN_IF_ERROR(start_ring(index));
    if (options_.enables_each_ring_at_once) {
      RETURN_IF_ERROR(
          send_command(MessageType::kSetRingEnable, encode_payload(RingState{index, 1})));
    }
  }
  for (std::uint32_t index = 0; index < rings_.size(); ++index) {
    RETURN_IF_ERROR(send_command(MessageType::kSetRingEnable,
                                 encode_payload(RingState{index, should_enable ? 1U : 0U})));
  }
  return {};
}

}  // namespace twinblk::vhost_user
