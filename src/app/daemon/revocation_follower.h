#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"
#include "metadata/revocations.h"

namespace twinblk {

// Applies the revocations that the node has stored in `state_directory`. The result applies and
// stores later ones. Call it before the node listens.
std::shared_ptr<RevocationStore> load_revocations(const std::filesystem::path& state_directory);

// Gives `store` each later revision that the managers have. One shard of a node runs it.
Future<> follow_revocations(UringEventLoop& loop, Network& network, std::vector<Endpoint> managers,
                            RevocationStore& store);

}  // namespace twinblk
