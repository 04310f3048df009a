#pragma once

#include <filesystem>
#include <vector>

#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"

namespace twinblk {

// Applies the revocations that the node has stored in `state_directory`, and returns their
// revision. Call it before the node listens.
std::int64_t load_revocations(const std::filesystem::path& state_directory);

// Applies and stores each later revision that the managers have. One shard of a node runs it.
Future<> follow_revocations(UringEventLoop& loop, Network& network, std::vector<Endpoint> managers,
                            std::filesystem::path state_directory, std::int64_t revision);

}  // namespace twinblk
