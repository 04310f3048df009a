// Runs random scenarios in worker processes, so that a seed that crashes ends only its worker.

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <map>
#include <sstream>
#include <string>
#include <thread>

#include "base/probe.h"
#include "support/cluster/overload_scenario.h"
#include "support/cluster/random_scenario.h"

namespace twinblk {
namespace {

struct Arguments {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = std::max(1U, std::thread::hardware_concurrency());
  unsigned seed_timeout_s = 60;
  int verbosity = 0;
  bool is_overload = false;
};

// These two are in memory that is shared with the workers.
struct Totals {
  std::atomic<std::uint64_t> started_count;
  std::atomic<std::uint64_t> failure_count;
  std::atomic<std::uint64_t> event_count;
  std::atomic<std::uint64_t> request_count;
  std::atomic<std::uint64_t> virtual_time_ms;
};
struct WorkerState {
  std::uint64_t current_seed;
  std::array<char, 64 * kKiB> probe_text;  // Lines of "name count", null-terminated.
};

template <typename T>
T& allocate_shared_object() {
  void* memory =
      mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED, "mmap failed: {}", std::strerror(errno));
  return *new (memory) T{};
}

void report_failure(Totals& totals, std::uint64_t seed, std::string_view reason) {
  ++totals.failure_count;
  fmt::print("FAILED seed={}: {}\n", seed, reason);
  std::fflush(stdout);
}

void run_seeds(const Arguments& arguments, Totals& totals, WorkerState& state) {
  for (std::uint64_t index = totals.started_count++; index < arguments.seed_count;
       index = totals.started_count++) {
    state.current_seed = arguments.first_seed + index;
    alarm(arguments.seed_timeout_s);
    const SeedResult result = arguments.is_overload ? run_random_overload(state.current_seed)
                                                    : run_random_scenario(state.current_seed);
    if (!result.status.is_ok()) {
      report_failure(totals, state.current_seed, result.status.get_message());
    }
    totals.event_count += result.event_count;
    totals.request_count += result.request_count;
    totals.virtual_time_ms +=
        static_cast<std::uint64_t>(result.virtual_time / std::chrono::milliseconds(1));
    std::string text;
    for (const auto& [name, count] : get_probe_counts()) {
      text += fmt::format("{} {}\n", name, count);
    }
    CHECK(text.size() < state.probe_text.size());
    std::memcpy(state.probe_text.data(), text.c_str(), text.size() + 1);
  }
}

void run_workers(const Arguments& arguments, Totals& totals) {
  std::map<pid_t, WorkerState*> workers;
  const auto start_worker = [&](WorkerState& state) {
    state.probe_text[0] = '\0';
    const pid_t process_id = fork();
    CHECK(process_id >= 0, "fork failed: {}", std::strerror(errno));
    if (process_id == 0) {
      run_seeds(arguments, totals, state);
      std::exit(0);
    }
    workers[process_id] = &state;
  };
  while (workers.size() < std::min<std::uint64_t>(arguments.job_count, arguments.seed_count)) {
    start_worker(allocate_shared_object<WorkerState>());
  }
  std::map<std::string, std::uint64_t> probe_counts;
  while (!workers.empty()) {
    int wait_status = 0;
    const pid_t process_id = wait(&wait_status);
    CHECK(process_id > 0, "wait failed: {}", std::strerror(errno));
    WorkerState& state = *workers.extract(process_id).mapped();
    std::istringstream lines(state.probe_text.data());
    std::string name;
    for (std::uint64_t count = 0; lines >> name >> count;) {
      probe_counts[name] += count;
    }
    if (wait_status != 0) {
      report_failure(
          totals, state.current_seed,
          WIFSIGNALED(wait_status)
              ? fmt::format("the worker ended with signal: {}", strsignal(WTERMSIG(wait_status)))
              : fmt::format("the worker ended with exit_code={}", WEXITSTATUS(wait_status)));
      start_worker(state);
    }
  }
  for (const auto& [name, count] : probe_counts) {
    fmt::print("probe {} {}\n", name, count);
  }
}

int run_simulation(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app("Runs whole clusters under random faults and checks their guarantees.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", arguments.first_seed, "The first seed");
  app.add_option("--seed-count", arguments.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", arguments.job_count,
                 "Worker processes; 0 runs in this one, for a debugger");
  app.add_option("--seed-timeout", arguments.seed_timeout_s,
                 "Real seconds for one seed; 0 is unlimited");
  app.add_flag("-v,--verbose", arguments.verbosity, "Log events; twice, also each guest request");
  app.add_flag("--overload", arguments.is_overload,
               "Saturate a CPU or a device, and check goodput instead of histories");
  CLI11_PARSE(app, argument_count, argument_values);
  constexpr std::array kLevels{spdlog::level::off, spdlog::level::debug, spdlog::level::trace};
  spdlog::set_level(kLevels.at(static_cast<std::size_t>(std::clamp(arguments.verbosity, 0, 2))));

  const auto start_time = std::chrono::steady_clock::now();
  auto& totals = allocate_shared_object<Totals>();
  if (arguments.job_count == 0) {
    arguments.seed_timeout_s = 0;
    run_seeds(arguments, totals, allocate_shared_object<WorkerState>());
  } else {
    run_workers(arguments, totals);
  }
  fmt::print("seeds={} failures={} requests={} events={} virtual_time_s={} real_time_s={:.1f}\n",
             arguments.seed_count, totals.failure_count.load(), totals.request_count.load(),
             totals.event_count.load(), totals.virtual_time_ms / 1000,
             std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
  return totals.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** argument_values) {
  return twinblk::run_simulation(argument_count, argument_values);
}
