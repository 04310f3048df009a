#pragma once

#include <memory>
#include <string>

#include "app/bench/block_connection.h"

namespace twinblk {

// Acts as a hypervisor and a guest with one queue. Like a guest, it learns of completions from
// interrupts, which are writes to an eventfd, and never polls the used ring.
Result<std::unique_ptr<BlockConnection>> connect_over_vhost_user(const std::string& socket_path,
                                                                 Duration timeout);

}  // namespace twinblk
