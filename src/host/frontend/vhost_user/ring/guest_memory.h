#pragma once

// Memory that is shared with the frontend. It can change or be truncated at any moment, so read
// each value once, and access it only while a MappedAccess exists.

#include <atomic>
#include <cstddef>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "host/frontend/vhost_user/protocol.h"
#include "host/frontend/vhost_user/ring/mapping_budget.h"
#include "io/file_descriptor.h"

namespace twinblk::vhost_user {

// `address` must be aligned for T.
template <typename T>
T load_shared(std::byte* address) {
  return std::atomic_ref(*reinterpret_cast<T*>(address)).load(std::memory_order_acquire);
}
template <typename T>
void store_shared(std::byte* address, T value) {
  std::atomic_ref(*reinterpret_cast<T*>(address)).store(value, std::memory_order_release);
}

// Returns a zero-filled memfd.
Result<FileDescriptor> create_shared_file(const char* name, std::uint64_t size_bytes,
                                          bool is_size_fixed = false);

struct MemoryFileSize {
  std::uint64_t file_bytes = 0;
  std::uint64_t page_bytes = 0;  // The alignment of a mapping.
};

// Accepts only a regular file or a DAX device, since mapping another device has other effects.
Result<MemoryFileSize> read_memory_file_size(int descriptor,
                                             const std::filesystem::path& sysfs_directory = "/sys");

class SharedMapping {
 public:
  // Without a `budget`, the destructor itself unmaps the memory.
  static Result<std::shared_ptr<SharedMapping>> map_file(
      int descriptor, FileRange range, const std::shared_ptr<MappingBudget>& budget = nullptr);

  SharedMapping(std::span<std::byte> mapped_bytes, std::span<std::byte> bytes,
                std::uint64_t page_bytes, std::shared_ptr<MappingBudget> budget)
      : mapped_bytes_(mapped_bytes),
        bytes_(bytes),
        page_bytes_(page_bytes),
        budget_(std::move(budget)) {}
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  std::span<std::byte> get_bytes() const { return bytes_; }

 private:
  std::span<std::byte> mapped_bytes_;  // Whole pages.
  std::span<std::byte> bytes_;
  std::uint64_t page_bytes_;
  std::shared_ptr<MappingBudget> budget_;
};

// A region, and the identity of its file.
struct FileRegion {
  MemoryRegion region;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
};

// The frontend's memory table. Copies share the mappings, so a request that holds the table of its
// start keeps its buffers mapped while the frontend replaces regions.
class GuestMemory {
 public:
  Status add_region(const MemoryRegion& region, int descriptor,
                    const std::shared_ptr<MappingBudget>& budget = nullptr);
  Status remove_region(const MemoryRegion& region);
  std::vector<FileRegion> list_regions() const { return {regions_.begin(), regions_.end()}; }

  // These return the bytes from `address` to the end of its region; none if it has no region.
  std::span<std::byte> find_guest_bytes(std::uint64_t address) const {
    return find_bytes(&MemoryRegion::guest_address, address);
  }
  std::span<std::byte> find_frontend_bytes(std::uint64_t address) const {
    return find_bytes(&MemoryRegion::frontend_address, address);
  }

  struct MappedRegion : FileRegion {
    std::byte* data = nullptr;
    std::shared_ptr<SharedMapping> mapping;
  };
  // Returns null if `address` has no region.
  const MappedRegion* find_frontend_region(std::uint64_t address) const;

 private:
  std::span<std::byte> find_bytes(std::uint64_t MemoryRegion::* start,
                                  std::uint64_t address) const {
    for (const MappedRegion& mapped : regions_) {
      const std::uint64_t offset = address - mapped.region.*start;
      if (offset < mapped.region.size_bytes) {
        return {mapped.data + offset, mapped.region.size_bytes - offset};
      }
    }
    return {};
  }

  std::vector<MappedRegion> regions_;
};

// The bitmap of guest pages that the server has written, which a migration sends again.
class DirtyLog {
 public:
  void set_mapping(std::shared_ptr<SharedMapping> mapping) { mapping_ = std::move(mapping); }
  const std::shared_ptr<SharedMapping>& get_mapping() const { return mapping_; }
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }

  // Call it after the write. Pages beyond the bitmap are no longer guest memory, and are ignored.
  void mark_written(std::uint64_t guest_address, std::uint64_t size_bytes) const {
    if (is_enabled_) [[unlikely]] {
      set_bits(guest_address, size_bytes);
    }
  }

 private:
  void set_bits(std::uint64_t guest_address, std::uint64_t size_bytes) const;

  std::shared_ptr<SharedMapping> mapping_;
  bool is_enabled_ = false;
};

}  // namespace twinblk::vhost_user
