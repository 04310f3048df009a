#pragma once

// If no host answers a ring stop, QEMU takes the used index for the position. Requests complete out
// of order, so that is right only with the inflight region, which QEMU does not migrate. After the
// host has ended, the holder therefore stores the unfinished heads in the available ring.

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "frontend/vhost_user/guest_memory.h"
#include "frontend/vhost_user/split_ring.h"

namespace twinblk::vhost_user {

// Where the rings of one connection are, and the files that it refers to.
struct RingTable {
  // Call it for every queue, so that the table never shrinks. `ring` is null for a stopped one.
  void add_queue(const RingOptions* ring, const GuestMemory& memory,
                 const std::shared_ptr<SharedMapping>& inflight_region,
                 const std::shared_ptr<SharedMapping>& log);

  std::string bytes;
  std::vector<std::shared_ptr<SharedMapping>> files;
};

// The first of `files` has RingTable::bytes. A ring whose other files are absent stays unchanged.
// No host may be serving these rings.
void store_unfinished_heads(std::span<const FileDescriptor> files);

}  // namespace twinblk::vhost_user
