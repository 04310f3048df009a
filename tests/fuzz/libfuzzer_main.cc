// Runs the target named by FUZZ_TARGET, after writing its seed inputs to the directory FUZZ_CORPUS.

#include <spdlog/spdlog.h>

#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "base/check.h"
#include "fuzz_targets.h"

namespace {

twinblk::FuzzTarget selected_target;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer defines these names.
extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  const char* name = std::getenv("FUZZ_TARGET");
  const char* corpus_directory = std::getenv("FUZZ_CORPUS");
  CHECK(name != nullptr && corpus_directory != nullptr, "set FUZZ_TARGET and FUZZ_CORPUS");
  for (const twinblk::FuzzTarget& target : twinblk::create_fuzz_targets()) {
    if (target.name == name) {
      selected_target = target;
    }
  }
  CHECK(selected_target.run_input != nullptr, "unknown FUZZ_TARGET={}", name);
  std::filesystem::create_directories(corpus_directory);
  for (std::size_t index = 0; index < selected_target.seed_inputs.size(); ++index) {
    std::ofstream(fmt::format("{}/seed-{}", corpus_directory, index))
        << selected_target.seed_inputs[index];
  }
  spdlog::set_level(spdlog::level::off);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  selected_target.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)
