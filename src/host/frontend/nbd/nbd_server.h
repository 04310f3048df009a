#pragma once

#include <memory>
#include <string>

#include "host/frontend/block_volume.h"
#include "host/frontend/connection_group.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"

namespace twinblk {

// Serves `volume` over NBD, as `export_name` and as the default export; see docs/reference/nbd.md.
// `volume` must outlive the result. Destroying the result closes all connections without replying
// to outstanding requests, so that a client which reconnects sends them again.
std::unique_ptr<Export> create_nbd_server(
    EventLoop& loop, std::unique_ptr<Listener> listener, std::string export_name,
    BlockVolume& volume,
    std::shared_ptr<ConnectionGroup> group = std::make_shared<ConnectionGroup>());

}  // namespace twinblk
