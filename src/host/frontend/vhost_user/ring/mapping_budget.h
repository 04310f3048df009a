#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/status.h"

namespace twinblk::vhost_user {

// Starts the process's thread that unmaps shared memory, unless it runs.
Status start_unmapping_thread();

// Limits the address space and the mappings of one export's frontends, and those of all exports.
// Large exports cannot take the part that is reserved for smaller ones.
class MappingBudget : public std::enable_shared_from_this<MappingBudget> {
 public:
  struct Usage {
    std::uint64_t size_bytes = 0;
    std::uint64_t mapping_count = 0;
  };

  Status reserve_mapping(std::uint64_t size_bytes);
  void release_mapping(std::uint64_t size_bytes);
  // Unmaps `bytes` on the unmapping thread, and then releases them. That takes time in proportion
  // to the guest's memory, all of which it frees if the frontend has exited.
  void schedule_unmapping(std::span<std::byte> bytes, std::uint64_t page_bytes);

 private:
  Usage usage_;  // Guarded by the unmapping thread's mutex.
};

}  // namespace twinblk::vhost_user
