// The libFuzzer entry point. journal/decisions/write-log.md has the build command.

#include "host/log/testing/replay_fuzzer.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer defines the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const twinblk::log_internal::ReplayFuzzer fuzzer;
  static_cast<void>(fuzzer.run_input(std::as_bytes(std::span(data, size))));
  return 0;
}
