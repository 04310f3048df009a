#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "io/net/unix_socket.h"

namespace twinblk {

// Creates `directory` and its missing parents, so that the members of `group` can reach it.
Status create_socket_directory(const std::filesystem::path& directory, std::optional<gid_t> group);

// Like listen_on_unix_socket(), but the members of `group` may connect. If the socket or its
// directory is removed, it creates them again within a second, and open connections stay open.
// It restores a changed group in the same way.
Result<std::unique_ptr<Listener>> listen_on_export_socket(UringEventLoop& loop,
                                                          const std::filesystem::path& path,
                                                          std::optional<gid_t> group,
                                                          SocketHandler socket_handler = nullptr);

}  // namespace twinblk
