#include "host/frontend/export_socket.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <chrono>

#include "base/synchronization.h"

namespace twinblk {
namespace {

constexpr Duration kPathCheckInterval = std::chrono::seconds(1);

Status share_with_group(const std::filesystem::path& path, std::optional<gid_t> group,
                        mode_t mode) {
  if (group && (::chown(path.c_str(), static_cast<uid_t>(-1), *group) != 0 ||
                ::chmod(path.c_str(), mode) != 0)) {
    return make_file_error(fmt::format("give socket_group={} access to", *group), path.native());
  }
  return {};
}

bool is_missing(const std::filesystem::path& path) {
  return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

class ExportListener final : public Listener {
 public:
  ExportListener(UringEventLoop& loop, std::filesystem::path path, std::optional<gid_t> group,
                 SocketHandler socket_handler)
      : loop_(loop),
        path_(std::move(path)),
        group_(group),
        socket_handler_(std::move(socket_handler)) {}

  Status bind_path() {
    // Its destructor could remove a new file that has reused the inode number.
    listener_.reset();
    replaced_.notify_all();
    if (is_missing(path_.parent_path())) {
      RETURN_IF_ERROR(create_socket_directory(path_.parent_path(), group_));
    }
    auto listener = listen_on_unix_socket(loop_, path_, socket_handler_);
    RETURN_IF_ERROR(listener);
    RETURN_IF_ERROR(share_with_group(path_, group_, 0660));
    listener_ = *std::move(listener);
    return {};
  }

  Future<std::unique_ptr<Stream>> accept() override {
    while (true) {
      Future<std::unique_ptr<Stream>> stream;
      if (listener_) {
        stream = listener_->accept();
      }
      Future<> replaced = replaced_.wait();
      co_await wait_for_any(stream, replaced);
      if (stream.is_ready()) {
        co_return stream.take_value();
      }
    }
  }

 private:
  // systemd resets the owner of a RuntimeDirectory and its files when any unit that has it starts.
  Status restore_group() const {
    struct stat file_status{};
    if (!group_ || ::stat(path_.c_str(), &file_status) != 0 || file_status.st_gid == *group_) {
      return {};
    }
    RETURN_IF_ERROR(create_socket_directory(path_.parent_path(), group_));
    return share_with_group(path_, group_, 0660);
  }

  Future<> restore_removed_path() {
    for (std::uint64_t failure_count = 0;;) {
      co_await loop_.sleep_for(kPathCheckInterval);
      const Status status = !listener_ || is_missing(path_) ? bind_path() : restore_group();
      if (!status.is_ok() && std::has_single_bit(++failure_count)) {
        spdlog::error("an export's socket is unreachable: {}", status);
      }
    }
  }

  UringEventLoop& loop_;
  const std::filesystem::path path_;
  const std::optional<gid_t> group_;
  const SocketHandler socket_handler_;
  std::unique_ptr<Listener> listener_;
  Condition replaced_;
  Future<> restoration_ = restore_removed_path();
};

}  // namespace

Status create_socket_directory(const std::filesystem::path& directory, std::optional<gid_t> group) {
  if (directory.has_parent_path() && is_missing(directory.parent_path())) {
    RETURN_IF_ERROR(create_socket_directory(directory.parent_path(), group));
  }
  std::error_code error;
  std::filesystem::create_directory(directory, error);
  if (error) {
    return make_file_error("create", directory.native(), error.value());
  }
  return share_with_group(directory, group, 0750);
}

Result<std::unique_ptr<Listener>> listen_on_export_socket(UringEventLoop& loop,
                                                          const std::filesystem::path& path,
                                                          std::optional<gid_t> group,
                                                          SocketHandler socket_handler) {
  auto listener = std::make_unique<ExportListener>(loop, path, group, std::move(socket_handler));
  RETURN_IF_ERROR(listener->bind_path());
  return listener;
}

}  // namespace twinblk
