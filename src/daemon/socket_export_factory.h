#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>

#include "host/host_shard.h"
#include "io/uring_event_loop.h"

namespace twinblk {

// Leaves space for a hashed file name within the 107 bytes of a Unix socket path.
inline constexpr std::size_t kMaxSocketDirectoryBytes = 78;

struct SocketSuffixes {
  std::string_view after_name;
  std::string_view after_hash;
};
inline constexpr SocketSuffixes kNbdSuffixes{".sock", ".nbd"};
inline constexpr SocketSuffixes kVhostUserSuffixes{".vhost", ".vhu"};

// Returns DIRECTORY/NAME with a suffix, or DIRECTORY/HASH with another if that is too long or NAME
// is not a plain file name. Distinct names give distinct paths.
std::string make_socket_path(const std::filesystem::path& directory, const std::string& volume_name,
                             SocketSuffixes suffixes = kNbdSuffixes);

// Lets the members of `group` use a socket, or list and enter a directory.
Status share_with_group(const std::filesystem::path& path, gid_t group);

// Serves each volume over NBD and vhost-user, on a Unix socket for each, on the thread of `loop`.
class SocketExportFactory final : public ExportFactory {
 public:
  SocketExportFactory(UringEventLoop& loop, std::filesystem::path directory,
                      std::optional<gid_t> group)
      : loop_(loop), directory_(std::move(directory)), group_(group) {}

  Result<std::unique_ptr<Export>> create_export(const std::string& volume_name,
                                                BlockVolume& volume) override;
  std::string get_nbd_socket_path(const std::string& volume_name) const override;
  std::string get_vhost_user_socket_path(const std::string& volume_name) const override;

 private:
  UringEventLoop& loop_;
  std::filesystem::path directory_;
  std::optional<gid_t> group_;
};

}  // namespace twinblk
