// Fills the index of a 2 TB device, ghosts included, and prints its size. Needs 5 GB of memory.

#include <fmt/core.h>
#include <sys/resource.h>

#include "cache/cache_index.h"

int main() {
  constexpr std::uint64_t kDeviceSizeBytes = 2'000'000'000'000;
  twinblk::CacheIndex index(kDeviceSizeBytes, kDeviceSizeBytes / 4);
  index.move_start_offset(kDeviceSizeBytes / 4);
  const twinblk::TenantId tenant_id = *index.add_tenant();
  // An entry has the same size whether its block is scattered or not, and this order is faster.
  for (std::uint64_t block = 0; block < index.get_slot_count() / 4 * 5; ++block) {
    index.insert_block(tenant_id, block, 0, twinblk::FillCause::kRandomRead);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("slot_count={} entry_count={} index_bytes={} resident_bytes={}\n",
             index.get_slot_count(), index.get_entry_count(tenant_id), index.get_size_bytes(),
             usage.ru_maxrss * 1024);
  return 0;
}
