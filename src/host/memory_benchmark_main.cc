// Fills every index of a host with a 2 TB cache device to its limit, with scattered 4 KiB records,
// and prints the resident memory after each. Needs 5 GB of memory.

#include <fmt/core.h>
#include <sys/resource.h>

#include <deque>
#include <random>
#include <string_view>

#include "host/host_shard.h"
#include "host/log/record_index.h"
#include "host/read_cache/cache_index.h"
#include "host/volume/dirty_index.h"
#include "qos/admission/admission.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kDeviceSizeBytes = 2'000'000'000'000;
constexpr std::uint64_t kVolumeCount = 30;
constexpr std::uint64_t kVolumeBlockCount = 500'000'000'000 / kBlockSize;
constexpr std::uint64_t kPaidIops = 2000;

void print_resident_size(std::string_view index_name, std::uint64_t entry_count) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{}: entry_count={} total_resident_bytes={}\n", index_name, entry_count,
             usage.ru_maxrss * 1024);
}

void fill_dirty_index(DirtyIndex& index, std::uint64_t record_count, std::mt19937_64& random) {
  for (std::uint64_t count = 0; count < record_count; ++count) {
    index.add_record({{random() % kVolumeBlockCount, 1}});
  }
}

void fill_log_index(log_internal::RecordIndex& index, VolumeId volume_id,
                    std::uint64_t record_count, std::uint64_t page) {
  log_internal::RecordSlot slot{.page = narrow_to_32_bits(page), .block_count = 1};
  for (std::uint64_t sequence = 1; sequence <= record_count; ++sequence) {
    index.insert_record({{volume_id, Epoch{1}, Sequence{sequence}}, slot});
  }
}

// Also fills the ghost lists. An entry has the same size whether its block is scattered or not, and
// this order is faster.
std::uint64_t fill_cache_index(CacheIndex& index) {
  index.move_start_offset(kDeviceSizeBytes / 4);
  const TenantId tenant_id = *index.add_tenant();
  for (std::uint64_t block = 0; block < index.get_slot_count() / 4 * 5; ++block) {
    index.insert_block(tenant_id, block, 0, FillCause::kRandomRead);
  }
  return index.get_entry_count(tenant_id);
}

void measure_indexes() {
  const auto pool_bytes =
      static_cast<std::uint64_t>(kDeviceSizeBytes * HostOptions().dirty_fraction);
  const std::uint64_t record_count = compute_record_limit(pool_bytes / kVolumeCount, kPaidIops);
  std::mt19937_64 random(std::random_device{}());
  std::deque<DirtyIndex> dirty_indexes(kVolumeCount);
  for (DirtyIndex& index : dirty_indexes) {
    fill_dirty_index(index, record_count, random);
  }
  print_resident_size("dirty indexes", kVolumeCount * record_count);

  const log_internal::Checkpoint checkpoint{
      .geometry = *log_internal::Geometry::create(kDeviceSizeBytes, 0)};
  log_internal::SegmentTable segments(checkpoint);
  log_internal::RecordIndex log_index(segments);
  // The host mirrors as many volumes as it owns.
  for (std::uint64_t id = 1; id <= 2 * kVolumeCount; ++id) {
    fill_log_index(log_index, VolumeId{id}, record_count, checkpoint.geometry.get_first_page(0));
  }
  print_resident_size("log index", 2 * kVolumeCount * record_count);

  CacheIndex cache_index(kDeviceSizeBytes, kDeviceSizeBytes / 4);
  const std::uint64_t entry_count = fill_cache_index(cache_index);
  print_resident_size("read cache index", entry_count);
}

}  // namespace
}  // namespace twinblk

int main() {
  twinblk::measure_indexes();
  return 0;
}
