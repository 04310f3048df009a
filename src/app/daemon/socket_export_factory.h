#pragma once

#include <sys/types.h>

#include <cstddef>
#include <deque>
#include <filesystem>
#include <optional>
#include <string>

#include "host/export_factory.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {

// Leaves space for a hashed file name within the 107 bytes of a Unix socket path.
inline constexpr std::size_t kMaxSocketDirectoryBytes = 78;

inline constexpr std::string_view kNbdSuffix = ".nbd";
inline constexpr std::string_view kVhostUserSuffix = ".vhu";
// An empty file with this suffix after an NBD socket's path tells its clients that the export
// ended.
inline constexpr std::string_view kEndMarkerSuffix = ".ended";

// Returns DIRECTORY/VOLUME.INSTANCE with `suffix`. If that is too long or VOLUME is not a plain
// file name, it returns DIRECTORY/HASH with `suffix`. Distinct names give distinct paths.
std::string make_socket_path(const std::filesystem::path& directory, const ExportName& name,
                             std::string_view suffix = kNbdSuffix);

// Removes the export sockets in `directory` that have no listener. A killed process leaves them,
// and if their exports end meanwhile, nothing binds those paths again. Call it before the first
// export is created.
void remove_stale_export_sockets(const std::filesystem::path& directory);

// Serves each volume over NBD and vhost-user, on a Unix socket for each, on the thread of `loop`.
class SocketExportFactory final : public ExportFactory {
 public:
  SocketExportFactory(UringEventLoop& loop, std::string host, std::filesystem::path directory,
                      std::optional<gid_t> group)
      : loop_(loop), host_(std::move(host)), directory_(std::move(directory)), group_(group) {}

  Result<std::unique_ptr<Export>> create_export(const ExportName& name,
                                                BlockVolume& volume) override;
  std::string get_nbd_socket_path(const ExportName& name) const override;
  std::string get_vhost_user_socket_path(const ExportName& name) const override;
  std::vector<EarlierGuest> list_earlier_guests() const override;
  bool is_guest_waiting(const EarlierGuest& guest) const override;
  Future<> fail_guest_requests(EarlierGuest guest) override;

 private:
  // For FrontendRecord::export_label. Hosts may share the directory.
  std::string make_export_label(const std::string& instance) const {
    return host_ + "/" + instance;
  }
  void create_end_marker(const std::string& socket_path);

  UringEventLoop& loop_;
  std::string host_;
  std::filesystem::path directory_;
  std::optional<gid_t> group_;
  std::deque<std::string> end_markers_;  // The paths of the latest ones.
};

}  // namespace twinblk
