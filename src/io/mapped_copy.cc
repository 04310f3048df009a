#include "io/mapped_copy.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdint>
#include <cstring>

namespace twinblk {
namespace {

thread_local volatile std::sig_atomic_t is_copying = 0;
thread_local volatile std::sig_atomic_t has_faulted = 0;
const auto page_size = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));

// Replaces the page, so that the interrupted copy can finish. Any other fault repeats with the
// default action.
void handle_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  auto* address = static_cast<std::byte*>(information->si_addr);
  std::byte* page = address - reinterpret_cast<std::uintptr_t>(address) % page_size;
  if (is_copying != 0 && mmap(page, page_size, PROT_READ | PROT_WRITE,
                              MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {
    has_faulted = 1;
  } else {
    std::signal(signal_number, SIG_DFL);
  }
}

}  // namespace

void install_mapped_copy_handler() {
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
}

bool copy_mapped_bytes(void* destination, const void* source, std::size_t size_bytes) {
  has_faulted = 0;
  is_copying = 1;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::memcpy(destination, source, size_bytes);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  is_copying = 0;
  return has_faulted == 0;
}

}  // namespace twinblk
