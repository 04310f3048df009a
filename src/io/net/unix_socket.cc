#include "io/net/unix_socket.h"

#include <sys/stat.h>
#include <sys/un.h>

#include <cstring>

#include "io/net/socket_listener.h"
#include "io/net/socket_stream.h"
#include "io/net/tcp_socket.h"

namespace twinblk {
namespace {

class UnixListener final : public SocketListener {
 public:
  UnixListener(UringEventLoop& loop, std::unique_ptr<Socket> socket, const std::string& path,
               SocketHandler socket_handler)
      : SocketListener(loop, std::move(socket), path, nullptr, {}, std::move(socket_handler)),
        path_(path),
        inode_(get_inode()) {}

  ~UnixListener() override {
    // The path may have been removed and bound by another listener since.
    if (get_inode() == inode_) {
      unlink(path_.c_str());
    }
  }

 private:
  ino_t get_inode() const {
    struct stat file_status{};
    return lstat(path_.c_str(), &file_status) == 0 ? file_status.st_ino : 0;
  }

  std::string path_;
  ino_t inode_;
};

Future<Result<std::unique_ptr<Stream>>> create_plain_stream(
    Future<Result<std::unique_ptr<Socket>>> attempt, std::string description) {
  Result<std::unique_ptr<Socket>> socket = co_await attempt;
  CO_RETURN_IF_ERROR(socket);
  co_return std::make_unique<SocketStream>(*std::move(socket), std::move(description));
}

}  // namespace

Result<SocketAddress> make_unix_address(const std::string& path) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  const std::size_t max_length = sizeof(unix_address.sun_path) - 1;
  if (path.empty() || path.size() > max_length) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the Unix socket path \"{}\" has {} bytes, but must have 1 to {}", path,
                      path.size(), max_length);
  }
  path.copy(unix_address.sun_path, max_length);
  SocketAddress address{.size_bytes = sizeof(unix_address)};
  std::memcpy(&address.storage, &unix_address, sizeof(unix_address));
  return address;
}

Status remove_stale_socket(const std::string& path) {
  const Result<SocketAddress> address = make_unix_address(path);
  RETURN_IF_ERROR(address);
  struct stat file_status{};
  if (lstat(path.c_str(), &file_status) != 0) {
    return {};
  }
  if (!S_ISSOCK(file_status.st_mode)) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists and is not a socket", path);
  }
  const Result<FileDescriptor> probe = open_stream_socket(AF_UNIX);
  RETURN_IF_ERROR(probe);
  if (connect(probe->get(), address->get_pointer(), address->size_bytes) == 0 || errno == EAGAIN) {
    return make_error(ErrorCode::kAlreadyExists, "the socket {} already has a listener", path);
  }
  if (errno != ECONNREFUSED || unlink(path.c_str()) != 0) {
    return make_file_error("replace the socket", path);
  }
  return {};
}

Result<std::unique_ptr<Listener>> listen_on_unix_socket(UringEventLoop& loop,
                                                        const std::filesystem::path& path,
                                                        SocketHandler socket_handler) {
  const Result<SocketAddress> address = make_unix_address(path);
  RETURN_IF_ERROR(address);
  RETURN_IF_ERROR(remove_stale_socket(path));
  Result<FileDescriptor> descriptor = open_stream_socket(AF_UNIX);
  RETURN_IF_ERROR(descriptor);
  // Linux gives the file the mode of the unbound socket, so it is never accessible to other users.
  if (fchmod(descriptor->get(), 0600) != 0 ||
      bind(descriptor->get(), address->get_pointer(), address->size_bytes) != 0 ||
      listen(descriptor->get(), SOMAXCONN) != 0) {
    return make_file_error("listen on", path.native());
  }
  Result<std::unique_ptr<Socket>> socket =
      Socket::create(loop.get_reactor(), *std::move(descriptor));
  RETURN_IF_ERROR(socket);
  return std::make_unique<UnixListener>(loop, *std::move(socket), path, std::move(socket_handler));
}

Future<Result<std::unique_ptr<Stream>>> connect_to_unix_socket(UringEventLoop& loop,
                                                               std::filesystem::path path) {
  const Result<SocketAddress> address = make_unix_address(path);
  if (!address.is_ok()) {
    return Future<Result<std::unique_ptr<Stream>>>::make_ready(address.get_status());
  }
  return create_plain_stream(Socket::connect(loop.get_reactor(), *address, path), path);
}

Future<Result<std::unique_ptr<Stream>>> connect_to_plain_tcp(UringEventLoop& loop,
                                                             std::string address) {
  return create_plain_stream(connect_tcp_socket(loop.get_reactor(), address), address);
}

}  // namespace twinblk
