#include "app/daemon/process_restart.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <string>
#include <vector>

#include "io/file_descriptor.h"

namespace twinblk {
namespace {

constexpr const char* kRestartVariable = "TWINBLK_RESTARTED";
std::atomic<bool> is_restart_requested = false;

std::vector<std::string> read_null_separated_strings(const char* path) {
  std::vector<std::string> strings;
  std::ifstream file(path);
  for (std::string text; std::getline(file, text, '\0');) {
    strings.push_back(text);
  }
  return strings;
}

std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

}  // namespace

Status run_restartable_daemon(const std::function<Status()>& run_daemon) {
  cpu_set_t initial_cpus;
  ::sched_getaffinity(0, sizeof(initial_cpus), &initial_cpus);
  Status status = run_daemon();
  spdlog::default_logger()->flush();
  if (!status.is_ok() || !is_restart_requested) {
    return status;
  }
  // The stop signals stay blocked, so one that has arrived meanwhile stops the new program.
  ::sched_setaffinity(0, sizeof(initial_cpus), &initial_cpus);
  std::vector<std::string> arguments = read_null_separated_strings("/proc/self/cmdline");
  std::vector<std::string> environment = read_null_separated_strings("/proc/self/environ");
  environment.push_back(fmt::format("{}=1", kRestartVariable));
  ::execve("/proc/self/exe", list_pointers(arguments).data(), list_pointers(environment).data());
  return make_system_error(ErrorCode::kInternal, "restart", "the process");
}

void restart_for_recovered_device() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the process does not modify its environment.
  if (std::getenv(kRestartVariable) != nullptr) {
    spdlog::error("the cache device has stalled in two starts; restart the host to use it again");
  } else if (!is_restart_requested.exchange(true)) {
    spdlog::warn("the cache device responds again; restarting to use it");
    ::kill(::getpid(), SIGTERM);
  }
}

}  // namespace twinblk
