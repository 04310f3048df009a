#include "frontend/vhost_user/ring_table.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "frontend/vhost_user/inflight_tracker.h"
#include "frontend/vhost_user/message.h"
#include "io/mapped_copy.h"

namespace twinblk::vhost_user {
namespace {

struct RingEntry {
  FileLocation available;
  FileLocation used;
  FileLocation inflight;
  FileLocation log;
  std::uint64_t log_bytes = 0;
  std::uint64_t available_guest_address = 0;
  std::uint64_t size = 0;  // Zero for a stopped ring.
  std::uint64_t padding = 0;
};
// A kill interrupts the write of a table only between pages.
static_assert(kLogPageBytes % sizeof(RingEntry) == 0);

FileLocation add_file(RingTable& table, const std::shared_ptr<SharedMapping>& mapping,
                      std::uint64_t offset) {
  const FileLocation location = mapping->get_location(offset);
  if (std::ranges::none_of(table.files, [&](const std::shared_ptr<SharedMapping>& file) {
        const FileLocation other = file->get_location(0);
        return other.device == location.device && other.inode == location.inode;
      })) {
    table.files.push_back(mapping);
  }
  return location;
}

std::shared_ptr<SharedMapping> map_location(std::span<const FileDescriptor> files,
                                            FileLocation location, std::uint64_t size_bytes) {
  for (const FileDescriptor& file : files) {
    if (struct stat status{}; fstat(file.get(), &status) == 0 && status.st_dev == location.device &&
                              status.st_ino == location.inode) {
      const auto mapping = SharedMapping::map_file(file.get(), {size_bytes, location.offset});
      return mapping.is_ok() ? *mapping : nullptr;
    }
  }
  return nullptr;
}

void store_ring_heads(std::span<const FileDescriptor> files, const RingEntry& ring) {
  const auto available = map_location(files, ring.available, get_available_offset(ring.size));
  const auto used = map_location(files, ring.used, get_used_offset(0));
  const MappedAccess access;
  InflightTracker tracker(map_location(files, ring.inflight, InflightTracker::kQueueBytes), 0);
  if (!available || !used || !tracker.is_initialized()) {
    return;
  }
  const auto used_index = load_shared<std::uint16_t>(&used->get_bytes()[kRingIndexOffset]);
  const auto heads = tracker.recover_heads(static_cast<std::uint16_t>(ring.size), used_index);
  if (!heads.is_ok()) {
    return;
  }
  const auto get_entry = [&](std::size_t index) {
    return &available->get_bytes()[get_available_offset((used_index + index) % ring.size)];
  };
  std::vector<std::uint16_t> present_heads(heads->size());
  for (std::size_t index = 0; index < heads->size(); ++index) {
    present_heads[index] = load_shared<std::uint16_t>(get_entry(index));
  }
  if (std::ranges::is_permutation(present_heads, *heads)) {
    return;
  }
  // The driver cannot reuse these entries before the used index has passed them.
  for (std::size_t index = 0; index < heads->size(); ++index) {
    store_shared(get_entry(index), (*heads)[index]);
  }
  DirtyLog log;
  log.set_mapping(map_location(files, ring.log, ring.log_bytes));
  log.set_enabled(true);
  log.mark_written(ring.available_guest_address, available->get_bytes().size());
}

}  // namespace

void RingTable::add_queue(const RingOptions* ring, const GuestMemory& memory,
                          const std::shared_ptr<SharedMapping>& inflight_region,
                          const std::shared_ptr<SharedMapping>& log) {
  const RingAddresses addresses = ring != nullptr ? ring->addresses : RingAddresses();
  const auto* available = memory.find_frontend_region(addresses.available_address);
  const auto* used = memory.find_frontend_region(addresses.used_address);
  RingEntry entry;
  if (ring != nullptr && available != nullptr && used != nullptr && inflight_region) {
    const std::uint64_t offset = addresses.available_address - available->region.frontend_address;
    entry.inflight =
        add_file(*this, inflight_region, addresses.index * InflightTracker::kQueueBytes);
    if (log) {
      entry.log = add_file(*this, log, 0);
      entry.log_bytes = log->get_bytes().size();
    }
    entry.available = add_file(*this, available->mapping, offset);
    entry.used =
        add_file(*this, used->mapping, addresses.used_address - used->region.frontend_address);
    entry.available_guest_address = available->region.guest_address + offset;
    entry.size = ring->size;
  }
  bytes += encode_payload(entry);
}

void store_unfinished_heads(std::span<const FileDescriptor> files) {
  constexpr off_t kEntryBytes = sizeof(RingEntry);
  RingEntry ring;
  for (off_t offset = 0;
       !files.empty() && pread(files.front().get(), &ring, sizeof(ring), offset) == kEntryBytes;
       offset += kEntryBytes) {
    if (ring.size > 0 && ring.size <= kMaxRingSize &&
        (ring.available.offset | ring.used.offset) % sizeof(std::uint16_t) == 0) {
      store_ring_heads(files, ring);
    }
  }
}

}  // namespace twinblk::vhost_user
