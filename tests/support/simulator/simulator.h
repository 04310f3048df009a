#pragma once

// A deterministic, single-threaded replacement for time, scheduling and randomness.
//
//   Simulator simulator(/*seed=*/1);
//   SimulatedEventLoop loop(simulator);
//   SimulatedDevice device(loop, 16 * kMiB);
//   SimulatedFabric fabric(simulator);
//   SimulatedNetwork network(fabric, loop, {.name = "host-0", .role = "host"});
//   SimulatedMetadataServer metadata_server(simulator);
//   SimulatedMetadataStore store(metadata_server, loop);
//   Status status = simulator.run_until_ready(device.sync());
//
// Declare objects in this order, so that each outlives those that refer to it.

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/future.h"
#include "base/types.h"
#include "io/loop/event_loop.h"
#include "support/simulator/event_queue.h"
#include "support/simulator/random_source.h"

namespace twinblk {

using SimulatedCallback = absl::AnyInvocable<void()>;

class Simulator;

// Makes a process's computation take virtual time, so that its events queue when it is overloaded.
struct CpuModel {
  Duration event_time{};
  // For each buffer that the process sends or receives, and for each KiB in it.
  Duration message_time{};
  Duration kib_time{};
  // Adds the real CPU time of each event. The run is then not deterministic.
  bool is_measured = false;
};

// The scheduling state of a SimulatedEventLoop. The Simulator owns it, so references stay valid
// after the loop is destroyed.
class SimulatedProcess {
 public:
  SimulatedProcess(Simulator& simulator, std::string name)
      : simulator_(simulator), name_(std::move(name)) {}

  const std::string& get_name() const { return name_; }

  // Runs `callback` now, or after the pause ends, or never if the process has ended.
  void deliver_event(SimulatedCallback callback, bool is_timer = false);

  void set_cpu_model(CpuModel model) { cpu_model_ = model; }
  // Delays the following events by `duration`, if there is a CPU model.
  void charge_cpu_time(Duration duration);
  void charge_message(std::uint64_t size_bytes);
  Duration get_cpu_time() const { return cpu_time_; }
  // The virtual time at which the work that was charged so far is finished.
  Duration get_busy_end_time() const { return busy_end_time_; }

 private:
  friend class SimulatedEventLoop;
  friend class Simulator;

  enum class State : std::uint8_t { kRunning, kPaused, kEnded };
  struct HeldEvent {
    SimulatedCallback callback;
    bool is_timer;
  };

  void run_event(SimulatedCallback callback, bool is_timer);
  void run_queued_event();
  void schedule_queued_event();

  Simulator& simulator_;
  std::string name_;
  State state_ = State::kRunning;
  std::vector<HeldEvent> held_events_;
  std::optional<CpuModel> cpu_model_;
  Duration cpu_time_{};
  Duration busy_end_time_{};
  std::deque<HeldEvent> queued_events_;  // They wait for the CPU.
};

class Simulator {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::minutes(10);

  explicit Simulator(std::uint64_t seed = 1) : seed_(seed), random_(seed) {}
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;

  // The true virtual time since construction.
  Duration get_elapsed_time() const { return elapsed_time_; }
  // For the scenario: its topology, faults and operator commands.
  RandomSource& get_random() { return random_; }
  // For one device, link, process or workload. The stream depends only on the seed, on `name_parts`
  // and on the number of earlier streams of that name, so no other object's activity changes it.
  RandomStream create_random_stream(std::initializer_list<std::string_view> name_parts);
  std::uint64_t get_event_count() const { return event_count_; }
  // A digest of the time and identity of every event so far; equal for identical runs.
  std::uint64_t get_trace_hash() const { return trace_hash_; }
  // The process that received the current event, or null.
  const SimulatedProcess* get_current_process() const { return current_process_; }

  // Events with equal times run in the order of these calls.
  void schedule_event(Duration delay, SimulatedCallback callback);
  void schedule_event(SimulatedProcess& process, Duration delay, SimulatedCallback callback,
                      bool is_timer = false);

  // The run functions must not be called from a coroutine or an event.
  void run_for(Duration duration);
  // Evaluates `predicate` after every event. Returns false if `timeout` elapsed first.
  bool run_until(absl::FunctionRef<bool()> predicate, Duration timeout = kDefaultTimeout);

  // Returns the value of `future`; aborts after `timeout`.
  template <typename T>
  T run_until_ready(Future<T>& future, Duration timeout = kDefaultTimeout) {
    CHECK(run_until([&future] { return future.is_ready(); }, timeout),
          "the Future is not ready after timeout_ms={} of virtual time",
          timeout / std::chrono::milliseconds(1));
    return future.take_value();
  }
  template <typename T>
  T run_until_ready(Future<T>&& future, Duration timeout = kDefaultTimeout) {
    return run_until_ready(future, timeout);
  }

 private:
  friend class SimulatedEventLoop;
  friend class SimulatedProcess;

  struct Event {
    SimulatedCallback callback;
    SimulatedProcess* process = nullptr;
    bool is_timer = false;
    Promise<void> timer;  // Completed in place of an empty callback.
  };
  void enqueue_event(Duration delay, Event event);
  void run_next_event();

  std::uint64_t seed_;
  RandomSource random_;
  absl::flat_hash_map<std::uint64_t, std::uint64_t> stream_counts_;  // By the hash of the name.
  Duration elapsed_time_{0};
  std::uint64_t next_event_number_ = 0;
  std::uint64_t event_count_ = 0;
  std::uint64_t trace_hash_ = 0;
  SimulatedProcess* current_process_ = nullptr;
  Duration event_start_cpu_time_{};  // Real; set only for a measured CPU model.
  std::deque<SimulatedProcess> processes_;
  EventQueue queue_;
  std::vector<Event> events_;
  std::vector<std::size_t> free_event_indexes_;
};

struct SimulatedClockOptions {
  Duration offset = std::chrono::hours(1);  // The reading at virtual time zero.
  std::int64_t drift_ppm = 0;               // Positive for a fast clock.
};

// The event loop of one simulated process. Destruction discards the process's pending events.
class SimulatedEventLoop final : public EventLoop {
 public:
  explicit SimulatedEventLoop(Simulator& simulator, std::string name = "process",
                              SimulatedClockOptions clock = {});
  SimulatedEventLoop(const SimulatedEventLoop&) = delete;
  SimulatedEventLoop& operator=(const SimulatedEventLoop&) = delete;
  ~SimulatedEventLoop() override;

  TimePoint get_time() const override;
  Future<> sleep_until(TimePoint deadline) override;
  // Takes 1 microsecond of virtual time.
  Future<> yield() override;
  std::uint64_t generate_random() override { return random_.generate(); }
  // It starts finalized.
  ClusterVersion& get_cluster_version() override { return cluster_version_; }

  // Holds all timers and completions of this process, as SIGSTOP does. Its clock keeps running.
  void pause();
  void resume();
  bool is_paused() const { return process_.state_ == SimulatedProcess::State::kPaused; }

  Simulator& get_simulator() const { return simulator_; }
  SimulatedProcess& get_process() const { return process_; }

 private:
  Future<> start_timer(Duration delay);

  Simulator& simulator_;
  SimulatedProcess& process_;
  SimulatedClockOptions clock_;
  ClusterVersion cluster_version_{kCurrentRelease};
  RandomStream random_ = simulator_.create_random_stream({"process", process_.get_name()});
};

}  // namespace twinblk
