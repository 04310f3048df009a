#pragma once

#include <memory>
#include <string>

#include "app/bench/block_connection.h"

namespace twinblk {

// Uses libnbd.
Result<std::unique_ptr<BlockConnection>> connect_over_nbd(const std::string& nbd_uri,
                                                          Duration timeout);

}  // namespace twinblk
