#include "frontend/vhost_user/connection_holder.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <list>
#include <tuple>
#include <vector>

#include "frontend/vhost_user/holder_supervisor.h"
#include "frontend/vhost_user/message.h"
#include "io/mapped_copy.h"

namespace twinblk::vhost_user {
namespace {

// These have no effect on a Unix socket. As its state, they are current when the host is killed.
constexpr int kIdleOption = SO_KEEPALIVE;
constexpr int kRingStoppingOption = SO_BROADCAST;

bool get_option(int socket, int option) {
  int value = 0;
  socklen_t size_bytes = sizeof(value);
  getsockopt(socket, SOL_SOCKET, option, &value, &size_bytes);
  return value != 0;
}

void set_option(int socket, int option, bool is_set) {
  const int value = is_set ? 1 : 0;
  setsockopt(socket, SOL_SOCKET, option, &value, sizeof(value));
}

bool poll_hangup(int socket) {
  pollfd request{.fd = socket, .events = POLLRDHUP};
  return poll(&request, 1, 0) != 0;
}

// After a reply without a payload, QEMU takes the position from the used ring, as after a close.
Status fail_ring_stop(int socket) {
  set_option(socket, kRingStoppingOption, false);
  set_option(socket, kIdleOption, true);
  return send_message(socket, MessageType::kGetRingBase, kFlagReply, {});
}

// Returns false if `message` is part of a negotiation, a start or the end of logging.
bool answer_message(int socket, const Message& message) {
  const MessageType type = message.header.type;
  switch (type) {
    case MessageType::kGetRingBase:
      return fail_ring_stop(socket).is_ok();
    case MessageType::kGetConfig:
      // An empty payload is an error. The next host announces the size again.
      return send_message(socket, type, kFlagReply, {}).is_ok();
    case MessageType::kSetLogBase:
      return send_message(socket, type, kFlagReply, encode_payload<std::uint64_t>(0)).is_ok();
    case MessageType::kSetRingEnable:
      if (const auto state = message.decode_payload<RingState>();
          !state.is_ok() || state->value != 0) {
        return false;
      }
      set_option(socket, kIdleOption, true);
      break;
    case MessageType::kSetRingCall:
    case MessageType::kSetConfig:
    case MessageType::kSetMemoryTable:
    case MessageType::kAddMemoryRegion:
    case MessageType::kRemoveMemoryRegion:
      break;
    default:
      return false;
  }
  // No field of the configuration is writable.
  const std::uint64_t error = type == MessageType::kSetConfig ? 1 : 0;
  return (message.header.flags & kFlagNeedsReply) == 0 ||
         send_message(socket, type, kFlagReply, encode_payload(error)).is_ok();
}

// Reads the available messages of a connection that the host no longer serves. Returns false if it
// must close.
bool answer_frontend(int socket, MessageReader& reader) {
  if (get_option(socket, kRingStoppingOption) && !fail_ring_stop(socket).is_ok()) {
    return false;
  }
  // A stop has at most three messages for each ring.
  for (std::uint32_t count = 0; count <= 3 * kMaxQueueCount; ++count) {
    const Result<bool> is_complete = reader.receive_available(socket);
    if (!is_complete.is_ok() || !*is_complete) {
      return is_complete.is_ok() && get_option(socket, kIdleOption);
    }
    if (!answer_message(socket, reader.take_message())) {
      return false;
    }
  }
  return false;
}

class Holder {
 public:
  explicit Holder(int channel) : channel_(channel) {}

  void hold_connections() {
    while (channel_.is_valid() || !connections_.empty()) {
      wait_for_event();
      if (channel_.is_valid() && !receive_connections()) {
        channel_ = {};
        descriptors_.clear();
      }
      connections_.remove_if([this](Connection& connection) {
        const int socket = connection.socket.get();
        // After a hangup the guest may have reused the memory of its rings.
        if (!is_served(connection) && !connection.ring_files.empty() && !poll_hangup(socket)) {
          store_unfinished_heads(std::exchange(connection.ring_files, {}));
        }
        if (!connection.has_hangup &&
            (is_served(connection) || answer_frontend(socket, connection.reader))) {
          return false;
        }
        shutdown(socket, SHUT_RDWR);
        return true;
      });
    }
  }

 private:
  struct Connection {
    FileDescriptor socket;
    ino_t inode = 0;
    std::vector<FileDescriptor> ring_files;
    bool is_served = false;
    bool has_hangup = false;
    MessageReader reader;
  };

  bool is_served(const Connection& connection) const {
    return connection.is_served && channel_.is_valid();
  }

  // Waits for a message of the host, a hangup, or input that the host will not read.
  void wait_for_event() {
    std::vector<pollfd> requests;
    for (const Connection& connection : connections_) {
      const short events = is_served(connection) ? 0 : POLLIN;
      requests.push_back({.fd = connection.socket.get(), .events = events});
    }
    requests.push_back({.fd = channel_.get(), .events = POLLIN});
    poll(requests.data(), requests.size(), -1);
    for (std::size_t index = 0; Connection & connection : connections_) {
      connection.has_hangup = (requests[index++].revents & ~POLLIN) != 0;
    }
  }

  // Returns false if the host has exited.
  bool receive_connections() {
    while (true) {
      const Result<bool> is_complete = reader_.receive_available(channel_.get());
      if (!is_complete.is_ok() || !*is_complete) {
        return is_complete.is_ok();
      }
      Message message = reader_.take_message();
      // This drops the start of an update that did not fit in the channel.
      descriptors_.resize(*message.decode_payload<std::size_t>());
      std::ranges::move(message.descriptors, std::back_inserter(descriptors_));
      if (message.header.type == kPartialUpdate) {
        continue;
      }
      struct stat status{};
      fstat(descriptors_.at(0).get(), &status);
      auto connection = std::ranges::find(connections_, status.st_ino, &Connection::inode);
      if (connection == connections_.end()) {
        connection =
            connections_.insert(connection, {std::move(descriptors_.front()), status.st_ino});
      }
      descriptors_.erase(descriptors_.begin());
      connection->ring_files = std::exchange(descriptors_, {});
      connection->is_served = message.header.type == kServedConnection;
    }
  }

  FileDescriptor channel_;
  MessageReader reader_;
  std::vector<FileDescriptor> descriptors_;  // Of the incomplete update.
  std::list<Connection> connections_;
};

}  // namespace

void run_connection_holder() {
  prctl(PR_SET_NAME, kHolderProgramName);
  install_mapped_copy_handler();
  Holder(STDIN_FILENO).hold_connections();
}

HeldConnection::HeldConnection(int socket) : socket_(socket) { share_with_holder(socket); }

HeldConnection::~HeldConnection() { release_to_holder(socket_, /*should_hold=*/!is_disabled_); }

void HeldConnection::set_ring_table(RingTable table) {
  if (!table_file_.is_valid()) {
    table_file_ = FileDescriptor(memfd_create("twinblk-rings", MFD_CLOEXEC));
  }
  // Unlike a message, the file is current when the host is killed.
  if (pwrite(table_file_.get(), table.bytes.data(), table.bytes.size(), 0) !=
      std::ssize(table.bytes)) {
    std::ignore = ftruncate(table_file_.get(), 0);
    return;
  }
  if (table.files != shared_files_) {
    std::vector<int> descriptors{table_file_.get()};
    for (const std::shared_ptr<SharedMapping>& file : table.files) {
      if (file->get_descriptor() >= 0) {
        descriptors.push_back(file->get_descriptor());
      }
    }
    share_with_holder(socket_, std::move(descriptors));
    shared_files_ = std::move(table.files);
  }
}

void HeldConnection::set_idle(bool is_idle) {
  if (!is_disabled_ && std::exchange(is_idle_, is_idle) != is_idle) {
    set_option(socket_, kIdleOption, is_idle);
  }
}

void HeldConnection::set_ring_stopping(bool is_stopping) const {
  set_option(socket_, kRingStoppingOption, is_stopping && !is_disabled_);
}

void HeldConnection::disable_holding() {
  set_idle(false);
  is_disabled_ = true;
}

}  // namespace twinblk::vhost_user
