#include "io/device/mapped_copy.h"

#include <sys/mman.h>
#include <unistd.h>

#ifdef __SSE2__
#include <immintrin.h>
#endif

#include <cerrno>
#include <cstdint>
#include <cstring>

#include "base/types.h"

namespace twinblk {
namespace {

const auto page_size = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));

// A part of a huge page cannot be replaced, which the kernel reports with EINVAL.
bool replace_page(std::byte* address) {
  for (const std::size_t size_bytes : {page_size, 2 * kMiB, kGiB}) {
    std::byte* page = address - reinterpret_cast<std::uintptr_t>(address) % size_bytes;
    if (mmap(page, size_bytes, PROT_READ | PROT_WRITE,
             MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED) {
      return true;
    }
    if (errno != EINVAL) {
      break;
    }
  }
  return false;
}

// Replaces the page, so that the interrupted access can finish. Any other fault repeats with the
// default action.
void handle_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  if (MappedAccess::access_count != 0 &&
      replace_page(static_cast<std::byte*>(information->si_addr))) {
    MappedAccess::fault_count = MappedAccess::fault_count + 1;
  } else {
    std::signal(signal_number, SIG_DFL);
  }
}

#ifdef __SSE2__
[[gnu::target("avx2")]] void stream_vectors(__m256i* output, const __m256i* input,
                                            std::size_t count) {
#pragma GCC unroll 8
  for (std::size_t index = 0; index < count; ++index) {
    _mm256_stream_si256(output + index, _mm256_loadu_si256(input + index));
  }
}
#endif

}  // namespace

void install_mapped_copy_handler() {
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
}

void store_mapped_bytes(void* destination, const void* source, std::size_t size_bytes) {
#ifdef __SSE2__
  if ((reinterpret_cast<std::uintptr_t>(destination) | size_bytes) % sizeof(__m256i) == 0 &&
      __builtin_cpu_supports("avx2")) {
    stream_vectors(static_cast<__m256i*>(destination), static_cast<const __m256i*>(source),
                   size_bytes / sizeof(__m256i));
    return;
  }
#endif
  // memcpy() may store the start last.
  if (size_bytes >= sizeof(std::uint64_t)) {
    std::memcpy(destination, source, sizeof(std::uint64_t));
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  std::memcpy(destination, source, size_bytes);
}

void finish_mapped_stores() {
#ifdef __SSE2__
  _mm_sfence();
#endif
}

}  // namespace twinblk
