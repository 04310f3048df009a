#include "app/daemon/heap_reserve.h"

#include <jemalloc/jemalloc.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "io/huge_pages.h"

// Tests and sanitized builds use another allocator.
#pragma weak mallctl
#pragma weak mallocx
#pragma weak dallocx

namespace twinblk {
namespace {

// The hooks of one arena, which are jemalloc's own except that they never purge the reserve.
struct ReserveHooks : extent_hooks_t {
  extent_hooks_t* default_hooks = nullptr;
  std::byte* start = nullptr;
  std::byte* end = nullptr;
};

// Returns true, which means failure, for a range that overlaps the reserve.
template <extent_purge_t* extent_hooks_t::* Purge>
bool purge_outside_reserve(extent_hooks_t* hooks, void* address, std::size_t size_bytes,
                           std::size_t offset, std::size_t length, unsigned arena_index) {
  const auto& reserve = *static_cast<ReserveHooks*>(hooks);
  const std::byte* start = static_cast<std::byte*>(address) + offset;
  extent_purge_t* purge = reserve.default_hooks->*Purge;
  return (start < reserve.end && reserve.start < start + length) || purge == nullptr ||
         purge(reserve.default_hooks, address, size_bytes, offset, length, arena_index);
}

template <typename T>
bool read_control(const char* name, T& value, void* argument = nullptr,
                  std::size_t argument_size = 0) {
  std::size_t size = sizeof(T);  // NOLINT(bugprone-sizeof-expression): T may be a pointer.
  return mallctl(name, static_cast<void*>(&value), &size, argument, argument_size) == 0;
}

bool create_reserve(std::uint64_t size_bytes) {
  extent_hooks_t* default_hooks = nullptr;
  if (!read_control("arena.0.extent_hooks", default_hooks)) {
    return false;
  }
  // Never deleted, because the arena's allocations may outlive the thread.
  auto* reserve = new ReserveHooks{*default_hooks, default_hooks};
  reserve->purge_lazy = purge_outside_reserve<&extent_hooks_t::purge_lazy>;
  reserve->purge_forced = purge_outside_reserve<&extent_hooks_t::purge_forced>;
  extent_hooks_t* hooks = reserve;
  unsigned arena_index = 0;
  if (!read_control("arenas.create", arena_index, static_cast<void*>(&hooks), sizeof(void*))) {
    return false;
  }
  const int flags = MALLOCX_ARENA(arena_index) | MALLOCX_TCACHE_NONE;
  void* memory = mallocx(size_bytes, flags | MALLOCX_ALIGN(kHugePageBytes));
  if (memory == nullptr) {
    return false;
  }
  reserve->start = static_cast<std::byte*>(memory);
  reserve->end = reserve->start + size_bytes;
  madvise(memory, size_bytes, MADV_HUGEPAGE);
  madvise(memory, size_bytes, MADV_POPULATE_WRITE);
  dallocx(memory, flags);
  // jemalloc divides a large extent into small ones only after it has tried to purge it.
  const std::string purge_name = fmt::format("arena.{}.purge", arena_index);
  return mallctl(purge_name.c_str(), nullptr, nullptr, nullptr, 0) == 0 &&
         mallctl("thread.arena", nullptr, nullptr, &arena_index, sizeof(arena_index)) == 0;
}

}  // namespace

void reserve_thread_heap(std::uint64_t size_bytes) {
  size_bytes -= size_bytes % kHugePageBytes;
  if (mallctl != nullptr && size_bytes > 0 && !create_reserve(size_bytes)) {
    spdlog::warn("cannot reserve size_bytes={} of heap in huge pages", size_bytes);
  }
}

}  // namespace twinblk
