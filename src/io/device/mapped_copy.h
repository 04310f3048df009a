#pragma once

#include <atomic>
#include <csignal>
#include <cstddef>

namespace twinblk {

// Installs the process's SIGBUS handler. Call it before anything below.
void install_mapped_copy_handler();

// While one exists, an access of this thread to an unavailable page of a shared file mapping, as
// after a truncation, replaces that page with a private one instead of ending the process.
class MappedAccess {
 public:
  MappedAccess() {
    access_count = access_count + 1;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  MappedAccess(const MappedAccess&) = delete;
  MappedAccess& operator=(const MappedAccess&) = delete;
  ~MappedAccess() {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    access_count = access_count - 1;
  }

  bool has_faulted() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return fault_count != initial_fault_count_;
  }

  // For the signal handler.
  static inline thread_local volatile std::sig_atomic_t access_count = 0;
  static inline thread_local volatile std::sig_atomic_t fault_count = 0;

 private:
  std::sig_atomic_t initial_fault_count_ = fault_count;
};

// Copies to a shared file mapping while a MappedAccess exists. The destination bypasses the
// processor's caches, as it would with a real device. Other threads and processes may not see it
// before finish_mapped_stores(). The first 8 bytes are stored first.
void store_mapped_bytes(void* destination, const void* source, std::size_t size_bytes);
void finish_mapped_stores();

}  // namespace twinblk
