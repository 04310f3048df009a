#include "host/frontend/vhost_user/message.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>
#include <utility>

namespace twinblk::vhost_user {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxFileDescriptorCount * sizeof(int))> bytes{};
};

Status validate_header(const MessageHeader& header) {
  if ((header.flags & kVersionMask) != kVersion) {
    return make_error(ErrorCode::kInvalidArgument, "a message has version={}, expected {}",
                      header.flags & kVersionMask, kVersion);
  }
  if (header.payload_bytes > kMaxPayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "payload_bytes={} exceeds {}",
                      header.payload_bytes, kMaxPayloadBytes);
  }
  return {};
}

}  // namespace

Status Message::require_payload_bytes(std::size_t expected_bytes) const {
  if (payload.size() != expected_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "payload_bytes={}, expected {}", payload.size(),
                      expected_bytes);
  }
  return {};
}

Status Message::require_descriptor_count(std::size_t expected_count) const {
  if (descriptors.size() != expected_count) {
    return make_error(ErrorCode::kInvalidArgument, "file_descriptor_count={}, expected {}",
                      descriptors.size(), expected_count);
  }
  return {};
}

Result<std::vector<MemoryRegion>> decode_memory_table(const Message& message) {
  const auto header = message.decode_part<MemoryTableHeader>(0);
  RETURN_IF_ERROR(header);
  RETURN_IF_ERROR(message.require_descriptor_count(header->region_count));
  std::vector<MemoryRegion> regions;
  for (std::size_t index = 0; index < header->region_count; ++index) {
    const auto region =
        message.decode_part<MemoryRegion>(sizeof(MemoryTableHeader) + index * sizeof(MemoryRegion));
    RETURN_IF_ERROR(region);
    regions.push_back(*region);
  }
  return regions;
}

Result<FileDescriptor> duplicate_descriptor(int descriptor) {
  FileDescriptor duplicate(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!duplicate.is_valid()) {
    return make_system_error(ErrorCode::kInternal, "duplicate", "a file descriptor");
  }
  return duplicate;
}

Status set_peek_offset(int socket, std::size_t offset) {
  const auto value = static_cast<int>(offset);
  if (setsockopt(socket, SOL_SOCKET, SO_PEEK_OFF, &value, sizeof(value)) != 0) {
    return make_system_error(ErrorCode::kInvalidArgument, "set", "SO_PEEK_OFF");
  }
  return {};
}

bool is_trusted_peer(int socket) {
  ucred credentials{};
  socklen_t size_bytes = sizeof(credentials);
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size_bytes) == 0 &&
         (credentials.uid == 0 || credentials.uid == geteuid());
}

Result<std::size_t> MessageReader::receive_bytes(int socket, std::span<char> output) {
  ControlBuffer control;
  iovec vector{output.data(), output.size()};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.bytes.data(),
                .msg_controllen = control.bytes.size()};
  // Descriptors accompany a message's first byte, and each peek of that segment would return them.
  const bool should_take_descriptors = !should_peek_ || received_bytes_ == 0;
  header.msg_controllen = should_take_descriptors ? header.msg_controllen : 0;
  const ssize_t size_bytes =
      recvmsg(socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC | (should_peek_ ? MSG_PEEK : 0));
  if (size_bytes < 0 && errno == EAGAIN) {
    return std::size_t{0};
  }
  if (size_bytes <= 0) {
    return Status(ErrorCode::kUnavailable, "the peer closed the connection");
  }
  for (cmsghdr* part = CMSG_FIRSTHDR(&header); part != nullptr; part = CMSG_NXTHDR(&header, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) {
      continue;
    }
    for (std::size_t offset = 0; CMSG_LEN(offset) < part->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(part) + offset, sizeof(descriptor));
      message_.descriptors.emplace_back(descriptor);
    }
  }
  if ((should_take_descriptors && (header.msg_flags & MSG_CTRUNC) != 0) ||
      message_.descriptors.size() > kMaxFileDescriptorCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a message has more than {} file descriptors, or RLIMIT_NOFILE is reached",
                      kMaxFileDescriptorCount);
  }
  return static_cast<std::size_t>(size_bytes);
}

Result<bool> MessageReader::receive_available(int socket) {
  constexpr std::size_t kHeaderBytes = sizeof(MessageHeader);
  while (received_bytes_ < kHeaderBytes + message_.payload.size()) {
    const std::span<char> output =
        received_bytes_ < kHeaderBytes
            ? std::span(reinterpret_cast<char*>(&message_.header), kHeaderBytes)
                  .subspan(received_bytes_)
            : std::span(message_.payload).subspan(received_bytes_ - kHeaderBytes);
    const Result<std::size_t> size_bytes = receive_bytes(socket, output);
    RETURN_IF_ERROR(size_bytes);
    if (*size_bytes == 0) {
      return false;
    }
    received_bytes_ += *size_bytes;
    if (received_bytes_ == kHeaderBytes) {
      RETURN_IF_ERROR(validate_header(message_.header));
      message_.payload.resize(message_.header.payload_bytes);
    }
  }
  if (should_peek_ && !message_.descriptors.empty()) {
    RETURN_IF_ERROR(drop_later_descriptors(socket));
  }
  return true;
}

// A peek returns the descriptors of the first queued segment that has any, even if it copies none
// of that segment's bytes. It never continues past that segment, so a peek that passes the end of
// this message proves that the descriptors belong to a later one.
Status MessageReader::drop_later_descriptors(int socket) {
  std::array<char, sizeof(MessageHeader) + kMaxPayloadBytes + 1> bytes{};
  RETURN_IF_ERROR(set_peek_offset(socket, 0));
  const ssize_t size_bytes =
      recv(socket, bytes.data(), received_bytes_ + 1, MSG_DONTWAIT | MSG_PEEK);
  if (std::cmp_greater(size_bytes, received_bytes_)) {
    message_.descriptors.clear();
  }
  return set_peek_offset(socket, received_bytes_);
}

Message MessageReader::take_message() {
  received_bytes_ = 0;
  return std::exchange(message_, {});
}

Status send_message(int socket, MessageType type, std::uint32_t flags, std::string_view payload,
                    std::span<const int> descriptors, mmsghdr* result) {
  std::string bytes = encode_payload(
      MessageHeader{type, kVersion | flags, static_cast<std::uint32_t>(payload.size())});
  bytes += payload;
  return send_bytes(socket, std::move(bytes), descriptors, result);
}

Status send_bytes(int socket, std::string bytes, std::span<const int> descriptors,
                  mmsghdr* result) {
  CHECK(descriptors.size() <= kMaxFileDescriptorCount);
  iovec vector{bytes.data(), bytes.size()};
  mmsghdr local_result{};
  mmsghdr& call = result != nullptr ? *result : local_result;
  msghdr& header = call.msg_hdr;
  header = {.msg_iov = &vector, .msg_iovlen = 1};
  ControlBuffer control;
  if (!descriptors.empty()) {
    header.msg_control = control.bytes.data();
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    auto* part = reinterpret_cast<cmsghdr*>(control.bytes.data());
    part->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    part->cmsg_level = SOL_SOCKET;
    part->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(part), descriptors.data(), descriptors.size_bytes());
  }
  const int message_count = sendmmsg(socket, &call, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (message_count != 1 || call.msg_len != bytes.size()) {
    return make_system_error(ErrorCode::kUnavailable, "send", "a vhost-user message",
                             message_count < 0 ? errno : EAGAIN);
  }
  return {};
}

}  // namespace twinblk::vhost_user
