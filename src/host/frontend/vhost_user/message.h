#pragma once

#include <sys/socket.h>

#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "host/frontend/vhost_user/protocol.h"
#include "io/file_descriptor.h"

namespace twinblk::vhost_user {

template <typename T>
std::string encode_payload(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

struct Message {
  // Decodes the part of the payload that starts at `offset`.
  template <typename T>
  Result<T> decode_part(std::size_t offset) const {
    if (payload.size() < offset + sizeof(T)) {
      return make_error(ErrorCode::kInvalidArgument, "payload_bytes={}, expected at least {}",
                        payload.size(), offset + sizeof(T));
    }
    T value;
    std::memcpy(&value, payload.data() + offset, sizeof(T));
    return value;
  }

  template <typename T>
  Result<T> decode_payload() const {
    RETURN_IF_ERROR(require_payload_bytes(sizeof(T)));
    return decode_part<T>(0);
  }

  Status require_payload_bytes(std::size_t expected_bytes) const;
  Status require_descriptor_count(std::size_t expected_count) const;

  MessageHeader header;
  std::string payload;
  std::vector<FileDescriptor> descriptors;
};

// Returns the regions of a kSetMemoryTable message, which has a descriptor for each.
Result<std::vector<MemoryRegion>> decode_memory_table(const Message& message);

Result<FileDescriptor> duplicate_descriptor(int descriptor);
Status set_peek_offset(int socket, std::size_t offset);
// True if the peer of the Unix socket runs as root or as this process's user.
bool is_trusted_peer(int socket);

// Assembles the messages of one Unix socket, without blocking.
class MessageReader {
 public:
  // With `should_peek` the bytes stay in the socket, which must have SO_PEEK_OFF. Remove each
  // message from the socket before receiving the next.
  explicit MessageReader(bool should_peek = false) : should_peek_(should_peek) {}

  // Returns true if a message is complete, and false if the socket has no more data for now.
  // Returns kUnavailable if the peer has left, and kInvalidArgument for invalid framing.
  Result<bool> receive_available(int socket);
  Message take_message();

 private:
  Result<std::size_t> receive_bytes(int socket, std::span<char> output);
  Status drop_later_descriptors(int socket);

  bool should_peek_;
  Message message_;
  std::size_t received_bytes_ = 0;
};

// Never blocks. The protocol has one outstanding reply, so a full socket is an error. The kernel
// stores the number of sent bytes in `result`, even if this process is killed before the return.
Status send_message(int socket, MessageType type, std::uint32_t flags, std::string_view payload,
                    std::span<const int> descriptors = {}, mmsghdr* result = nullptr);
// The same for `bytes` that begin with their header, and may be an incomplete message.
Status send_bytes(int socket, std::string bytes, std::span<const int> descriptors, mmsghdr* result);

}  // namespace twinblk::vhost_user
