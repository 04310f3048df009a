#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "host/frontend/block_volume.h"
#include "host/frontend/connection_group.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {

// Serves `volume` as a vhost-user-blk device on a new Unix socket; see
// docs/reference/vhost-user.md. `volume` must outlive the result. Destroying the result closes all
// connections without completing outstanding requests, which the next server finds in the
// frontend's inflight region. `export_label` is that of the FrontendRecord.
Result<std::unique_ptr<Export>> create_vhost_user_server(
    UringEventLoop& loop, const std::filesystem::path& socket_path, std::string volume_name,
    BlockVolume& volume,
    std::shared_ptr<ConnectionGroup> group = std::make_shared<ConnectionGroup>(),
    std::optional<gid_t> socket_group = std::nullopt, std::string export_label = {});

}  // namespace twinblk
