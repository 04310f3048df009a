#pragma once

#include <functional>

#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"
#include "host/write/commit_queue.h"

namespace twinblk {

// I7. The second copy of a pending tail counts only once etcd lists it. While no manager answers,
// this appends the tail's blocks to the open fragment instead, so that no drop can change them and
// their reads continue. It completes when no tail is pending. `has_budget` returns true if the open
// fragment takes a record. The arguments outlive the Future.
Future<> append_pending_tails(LeaseScope& scope, VolumeContents& contents,
                              CommitQueue& commit_queue, std::function<bool()> has_budget);

}  // namespace twinblk
