#include "daemon/socket_export_factory.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "daemon/value_parsers.h"
#include "frontend/nbd/nbd_server.h"
#include "frontend/vhost_user/vhost_user_server.h"
#include "io/file_descriptor.h"
#include "io/unix_socket.h"

namespace twinblk {
namespace {

struct CombinedExport final : Export {
  bool has_connections() const override { return nbd->has_connections(); }

  std::unique_ptr<Export> nbd;
  std::unique_ptr<Export> vhost_user;
};

}  // namespace

std::string make_socket_path(const std::filesystem::path& directory, const std::string& volume_name,
                             SocketSuffixes suffixes) {
  constexpr std::size_t kMaxPathBytes = 107;
  constexpr std::size_t kHashBytes = 12;
  static_assert(kMaxSocketDirectoryBytes + 2 * kHashBytes + std::string_view("/.nbd").size() <=
                kMaxPathBytes);
  std::string path = directory / (volume_name + std::string(suffixes.after_name));
  if (path.size() <= kMaxPathBytes && parse_name(volume_name).is_ok()) {
    return path;
  }
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  ::SHA256(reinterpret_cast<const unsigned char*>(volume_name.data()), volume_name.size(),
           hash.data());
  return directory / fmt::format("{:02x}{}", fmt::join(hash.begin(), hash.begin() + kHashBytes, ""),
                                 suffixes.after_hash);
}

Status share_with_group(const std::filesystem::path& path, gid_t group) {
  if (::chown(path.c_str(), static_cast<uid_t>(-1), group) != 0 ||
      ::chmod(path.c_str(), std::filesystem::is_directory(path) ? 0750 : 0660) != 0) {
    return make_file_error(fmt::format("give socket_group={} access to", group), path.native());
  }
  return {};
}

Result<std::unique_ptr<Export>> SocketExportFactory::create_export(const std::string& volume_name,
                                                                   BlockVolume& volume) {
  auto listener = listen_on_unix_socket(loop_, get_nbd_socket_path(volume_name));
  RETURN_IF_ERROR(listener);
  auto vhost_user =
      create_vhost_user_server(loop_, get_vhost_user_socket_path(volume_name), volume_name, volume);
  RETURN_IF_ERROR(vhost_user);
  if (group_) {
    RETURN_IF_ERROR(share_with_group(get_nbd_socket_path(volume_name), *group_));
    RETURN_IF_ERROR(share_with_group(get_vhost_user_socket_path(volume_name), *group_));
  }
  auto result = std::make_unique<CombinedExport>();
  result->nbd = create_nbd_server(loop_, *std::move(listener), volume_name, volume);
  result->vhost_user = *std::move(vhost_user);
  return result;
}

std::string SocketExportFactory::get_vhost_user_socket_path(const std::string& volume_name) const {
  return make_socket_path(directory_, volume_name, kVhostUserSuffixes);
}

std::string SocketExportFactory::get_nbd_socket_path(const std::string& volume_name) const {
  return make_socket_path(directory_, volume_name);
}

}  // namespace twinblk
