#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"
#include "proto/security.pb.h"

namespace twinblk {

// Applies the revocations that the node has stored in `state_directory`, and returns their record.
// Call it before the node listens.
std::optional<proto::RevocationRecord> load_revocations(
    const std::filesystem::path& state_directory);

// For a manager, whose etcd may have been rolled back or emptied. The result applies and stores a
// record only if it supersedes `stored` and those of the earlier calls.
std::function<void(proto::RevocationRecord)> make_revocation_observer(
    std::filesystem::path state_directory, std::optional<proto::RevocationRecord> stored);

// Applies and stores each later revision that the managers have. One shard of a node runs it.
Future<> follow_revocations(UringEventLoop& loop, Network& network, std::vector<Endpoint> managers,
                            std::filesystem::path state_directory, std::int64_t revision);

}  // namespace twinblk
