#pragma once

// Operations on all entries of a replica. They yield between slices, since a replica of millions of
// keys would stop a storage shard for seconds.

#include <cstdint>

#include "io/loop/event_loop.h"
#include "metadata/replica/metadata_replica.h"

namespace twinblk {

// Fills `frame` with all but the last page of `replica`, as a JournalUpdate's replica_changes, and
// returns the revision that they reach. The changes after it complete the frame, if the caller
// takes them before it suspends. The replica may change meanwhile. Whoever replaces it increments
// `replacement_count`.
Future<Revision> encode_replica_pages(EventLoop& loop, const MetadataReplica& replica,
                                      const std::uint64_t& replacement_count,
                                      FileFrameBuilder& frame);

Future<> destroy_replica(EventLoop& loop, MetadataReplica replica);

}  // namespace twinblk
