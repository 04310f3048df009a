#pragma once

// Per-thread free lists for the small objects of the request path. Unlike free(), a release needs
// no lookup of the size, which usually misses the processor's cache
// (journal/decisions/write-path.md).

#include <array>
#include <cstddef>
#include <cstdint>
#include <new>
#include <utility>

namespace twinblk {

// A stack of unused allocations of one kind, linked through their first bytes. It is trivially
// destructible, so it stays usable while its thread exits.
class FreeList {
 public:
  // Returns null if the list is empty.
  void* pop_entry() {
    if (head_ == nullptr) {
      return nullptr;
    }
    ++free_capacity_;
    return std::exchange(head_, *static_cast<void**>(head_));
  }

  // Returns false if the list is full.
  bool push_entry(void* pointer) {
    if (free_capacity_ == 0) {
      return false;
    }
    --free_capacity_;
    *static_cast<void**>(pointer) = std::exchange(head_, pointer);
    return true;
  }

  // Has an effect once for each list, which must be thread-local. The thread's exit passes the
  // remaining entries to `release`.
  void enable(std::uint32_t capacity, void (*release)(void*)) {
    if (!std::exchange(is_enabled_, true)) {
      register_for_exit(capacity, release);
    }
  }

 private:
  void register_for_exit(std::uint32_t capacity, void (*release)(void*));

  void* head_ = nullptr;
  std::uint32_t free_capacity_ = 0;
  bool is_enabled_ = false;
};

namespace internal {

inline constexpr std::size_t kPoolGranularityBytes = 64;
inline constexpr std::size_t kPoolClassCount = 32;
inline constinit thread_local std::array<FreeList, kPoolClassCount> pool_lists;

constexpr std::size_t get_pool_class(std::size_t size_bytes) {
  return (size_bytes - 1) / kPoolGranularityBytes;
}

void* allocate_from_heap(std::size_t size_bytes);

}  // namespace internal

inline void* allocate_pooled(std::size_t size_bytes) {
  const std::size_t index = internal::get_pool_class(size_bytes);
  void* pointer =
      index < internal::kPoolClassCount ? internal::pool_lists[index].pop_entry() : nullptr;
  return pointer != nullptr ? pointer : internal::allocate_from_heap(size_bytes);
}

// Any thread may call it, with the size of the allocation.
inline void free_pooled(void* pointer, std::size_t size_bytes) {
  const std::size_t index = internal::get_pool_class(size_bytes);
  if (index >= internal::kPoolClassCount || !internal::pool_lists[index].push_entry(pointer)) {
    ::operator delete(pointer);
  }
}

// A base class that makes `new` use the pool.
struct Pooled {
  static void* operator new(std::size_t size_bytes) { return allocate_pooled(size_bytes); }
  static void operator delete(void* pointer, std::size_t size_bytes) {
    free_pooled(pointer, size_bytes);
  }
};

template <typename T>
struct PoolAllocator {
  using value_type = T;

  PoolAllocator() = default;
  template <typename U>
  PoolAllocator(const PoolAllocator<U>& /*other*/) {}

  // NOLINTBEGIN(bugprone-sizeof-expression): a container also allocates pointers.
  T* allocate(std::size_t count) { return static_cast<T*>(allocate_pooled(count * sizeof(T))); }
  void deallocate(T* pointer, std::size_t count) {
    free_pooled(static_cast<void*>(pointer), count * sizeof(T));
  }
  // NOLINTEND(bugprone-sizeof-expression)
  bool operator==(const PoolAllocator&) const = default;
};

}  // namespace twinblk
