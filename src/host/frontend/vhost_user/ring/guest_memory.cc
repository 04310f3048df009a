#include "host/frontend/vhost_user/ring/guest_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>

namespace twinblk::vhost_user {
namespace {

// Of one memory table.
constexpr std::uint64_t kMaxMappedBytes = 8 * kTiB;

}  // namespace

Result<FileDescriptor> create_shared_file(const char* name, std::uint64_t size_bytes,
                                          bool is_size_fixed) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC | (is_size_fixed ? MFD_ALLOW_SEALING : 0U)));
  if (!file.is_valid() || ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0 ||
      (is_size_fixed && fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0)) {
    return make_system_error(ErrorCode::kInternal, "create the memfd", name);
  }
  return file;
}

Result<MemoryFileSize> read_memory_file_size(int descriptor,
                                             const std::filesystem::path& sysfs_directory) {
  struct stat file_status{};
  fstat(descriptor, &file_status);
  if (S_ISREG(file_status.st_mode)) {
    // On hugetlbfs the block size is the page size.
    return MemoryFileSize{
        static_cast<std::uint64_t>(file_status.st_size),
        static_cast<std::uint64_t>(std::max<long>(file_status.st_blksize, sysconf(_SC_PAGESIZE)))};
  }
  const std::filesystem::path device =
      sysfs_directory /
      fmt::format("dev/char/{}:{}", major(file_status.st_rdev), minor(file_status.st_rdev));
  std::error_code error;
  MemoryFileSize size;
  if (S_ISCHR(file_status.st_mode) &&
      std::filesystem::read_symlink(device / "subsystem", error).filename() == "dax" &&
      std::ifstream(device / "size") >> size.file_bytes &&
      std::ifstream(device / "align") >> size.page_bytes && size.page_bytes > 0) {
    return size;
  }
  return Status(ErrorCode::kInvalidArgument,
                "the shared memory is neither a regular file nor a DAX device");
}

Result<std::shared_ptr<SharedMapping>> SharedMapping::map_file(
    int descriptor, FileRange range, const std::shared_ptr<MappingBudget>& budget) {
  const Result<MemoryFileSize> file_size = read_memory_file_size(descriptor);
  RETURN_IF_ERROR(file_size);
  const auto [file_bytes, page_bytes] = *file_size;
  if (range.size_bytes == 0 || range.size_bytes > kMaxMappedBytes || range.offset > file_bytes ||
      range.size_bytes > file_bytes - range.offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot map size_bytes={} at offset={} of a file with file_bytes={}",
                      range.size_bytes, range.offset, file_bytes);
  }
  const std::uint64_t head_bytes = range.offset % page_bytes;
  const std::uint64_t mapped_bytes =
      divide_rounding_up(head_bytes + range.size_bytes, page_bytes) * page_bytes;
  if (budget) {
    RETURN_IF_ERROR(budget->reserve_mapping(mapped_bytes));
  }
  void* address = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                       descriptor, static_cast<off_t>(range.offset - head_bytes));
  if (address == MAP_FAILED) {
    const Status error = make_system_error(ErrorCode::kInvalidArgument, "map", "the shared memory");
    if (budget) {
      budget->release_mapping(mapped_bytes);
    }
    return error;
  }
  // A core dump of the host must not contain the memory of its guests.
  madvise(address, mapped_bytes, MADV_DONTDUMP);
  const std::span bytes(static_cast<std::byte*>(address), mapped_bytes);
  return std::make_shared<SharedMapping>(bytes, bytes.subspan(head_bytes, range.size_bytes),
                                         page_bytes, budget);
}

SharedMapping::~SharedMapping() {
  if (budget_) {
    budget_->schedule_unmapping(mapped_bytes_, page_bytes_);
  } else {
    munmap(mapped_bytes_.data(), mapped_bytes_.size());
  }
}

Status GuestMemory::add_region(const MemoryRegion& region, int descriptor,
                               const std::shared_ptr<MappingBudget>& budget) {
  const auto make_region_error = [&](std::string_view problem) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the region with guest_address={:#x} size_bytes={} {}", region.guest_address,
                      region.size_bytes, problem);
  };
  if (region.size_bytes > ~std::max(region.guest_address, region.frontend_address)) {
    return make_region_error("ends beyond the address space");
  }
  std::uint64_t free_bytes = kMaxMappedBytes;
  for (const MappedRegion& other : regions_) {
    free_bytes -= other.region.size_bytes;
    if (region.guest_address < other.region.guest_address + other.region.size_bytes &&
        other.region.guest_address < region.guest_address + region.size_bytes) {
      return make_region_error("overlaps another one");
    }
  }
  if (regions_.size() == kMaxRegionCount || region.size_bytes > free_bytes) {
    return make_region_error(fmt::format("exceeds the limit of {} regions and {} TiB",
                                         kMaxRegionCount, kMaxMappedBytes / kTiB));
  }
  const auto mapping =
      SharedMapping::map_file(descriptor, {region.size_bytes, region.file_offset}, budget);
  RETURN_IF_ERROR(mapping);
  struct stat file_status{};
  fstat(descriptor, &file_status);
  regions_.push_back(
      {{region, file_status.st_dev, file_status.st_ino}, (*mapping)->get_bytes().data(), *mapping});
  // Most addresses are in the largest regions, which a search then finds first.
  std::ranges::sort(regions_, std::greater(),
                    [](const MappedRegion& mapped) { return mapped.region.size_bytes; });
  return {};
}

Status GuestMemory::remove_region(const MemoryRegion& region) {
  const std::size_t removed_count = std::erase_if(regions_, [&](const MappedRegion& mapped) {
    return mapped.region.guest_address == region.guest_address &&
           mapped.region.size_bytes == region.size_bytes;
  });
  if (removed_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no region has guest_address={:#x} and size_bytes={}", region.guest_address,
                      region.size_bytes);
  }
  return {};
}

const GuestMemory::MappedRegion* GuestMemory::find_frontend_region(std::uint64_t address) const {
  const auto mapped = std::ranges::find_if(regions_, [&](const MappedRegion& candidate) {
    return address - candidate.region.frontend_address < candidate.region.size_bytes;
  });
  return mapped == regions_.end() ? nullptr : &*mapped;
}

void DirtyLog::set_bits(std::uint64_t guest_address, std::uint64_t size_bytes) const {
  if (!mapping_ || size_bytes == 0) {
    return;
  }
  const std::span<std::byte> bitmap = mapping_->get_bytes();
  const std::uint64_t last_page =
      std::min((guest_address + size_bytes - 1) / kLogPageBytes, 8 * bitmap.size() - 1);
  for (std::uint64_t page = guest_address / kLogPageBytes; page <= last_page; ++page) {
    std::atomic_ref(reinterpret_cast<std::uint8_t&>(bitmap[page / 8]))
        .fetch_or(static_cast<std::uint8_t>(1U << page % 8));
  }
}

}  // namespace twinblk::vhost_user
