#include "io/mapped_copy.h"

#include <sys/mman.h>
#include <unistd.h>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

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

template <typename Copy>
bool catch_bus_error(Copy copy) {
  has_faulted = 0;
  is_copying = 1;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  copy();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  is_copying = 0;
  return has_faulted == 0;
}

}  // namespace

void install_mapped_copy_handler() {
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
}

bool copy_mapped_bytes(void* destination, const void* source, std::size_t size_bytes) {
  return catch_bus_error([=] { std::memcpy(destination, source, size_bytes); });
}

bool store_mapped_bytes(void* destination, const void* source, std::size_t size_bytes) {
#ifdef __SSE2__
  if ((reinterpret_cast<std::uintptr_t>(destination) | size_bytes) % sizeof(__m128i) == 0) {
    return catch_bus_error([=] {
      auto* output = static_cast<__m128i*>(destination);
      const auto* input = static_cast<const __m128i*>(source);
#pragma GCC unroll 4
      for (std::size_t index = 0; index < size_bytes / sizeof(__m128i); ++index) {
        _mm_stream_si128(output + index, _mm_loadu_si128(input + index));
      }
      _mm_sfence();
    });
  }
#endif
  return copy_mapped_bytes(destination, source, size_bytes);
}

}  // namespace twinblk
