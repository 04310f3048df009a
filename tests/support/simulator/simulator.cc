#include "support/simulator/simulator.h"

#include <algorithm>
#include <ctime>
#include <functional>

namespace twinblk {
namespace {

constexpr std::int64_t kMillion = 1'000'000;
// Polling loops must advance virtual time.
constexpr Duration kPollDuration = std::chrono::microseconds(1);
constexpr Duration kMaxTimerDelay = std::chrono::hours(24 * 365);

Duration read_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

void SimulatedProcess::deliver_event(SimulatedCallback callback, bool is_timer) {
  if (busy_end_time_ <= simulator_.elapsed_time_ && queued_events_.empty()) {
    run_event(std::move(callback), is_timer);
    return;
  }
  queued_events_.push_back({std::move(callback), is_timer});
  if (queued_events_.size() == 1) {
    schedule_queued_event();
  }
}

void SimulatedProcess::run_event(SimulatedCallback callback, bool is_timer) {
  if (state_ == State::kRunning) {
    simulator_.current_process_ = this;
    if (cpu_model_) {
      charge_cpu_time(cpu_model_->event_time);
      simulator_.event_start_cpu_time_ = cpu_model_->is_measured ? read_cpu_time() : Duration();
    }
    callback();
  } else if (state_ == State::kPaused) {
    held_events_.push_back({std::move(callback), is_timer});
  }
}

void SimulatedProcess::schedule_queued_event() {
  simulator_.schedule_event(busy_end_time_ - simulator_.elapsed_time_,
                            [this] { run_queued_event(); });
}

void SimulatedProcess::run_queued_event() {
  if (busy_end_time_ > simulator_.elapsed_time_) {
    schedule_queued_event();
    return;
  }
  HeldEvent event = std::move(queued_events_.front());
  queued_events_.pop_front();
  if (!queued_events_.empty()) {
    schedule_queued_event();
  }
  run_event(std::move(event.callback), event.is_timer);
}

void SimulatedProcess::charge_cpu_time(Duration duration) {
  if (cpu_model_) {
    cpu_time_ += duration;
    busy_end_time_ = std::max(busy_end_time_, simulator_.elapsed_time_) + duration;
  }
}

void SimulatedProcess::charge_message(std::uint64_t size_bytes) {
  if (cpu_model_) {
    charge_cpu_time(cpu_model_->message_time + cpu_model_->kib_time *
                                                   static_cast<std::int64_t>(size_bytes) /
                                                   static_cast<std::int64_t>(kKiB));
  }
}

RandomStream Simulator::create_random_stream(std::initializer_list<std::string_view> name_parts) {
  std::uint64_t hash = SplitMix64(seed_)();
  for (const std::string_view part : name_parts) {
    for (const char character : part) {
      hash = SplitMix64(hash ^ static_cast<unsigned char>(character))();
    }
    hash = SplitMix64(hash)();
  }
  return RandomStream(SplitMix64(hash + stream_counts_[hash]++)());
}

void Simulator::schedule_event(Duration delay, SimulatedCallback callback) {
  enqueue_event(delay, {.callback = std::move(callback)});
}

void Simulator::schedule_event(SimulatedProcess& process, Duration delay,
                               SimulatedCallback callback, bool is_timer) {
  enqueue_event(delay, {std::move(callback), &process, is_timer});
}

void Simulator::enqueue_event(Duration delay, Event event) {
  if (free_event_indexes_.empty()) {
    free_event_indexes_.push_back(events_.size());
    events_.emplace_back();
  }
  const std::size_t event_index = free_event_indexes_.back();
  free_event_indexes_.pop_back();
  events_[event_index] = std::move(event);
  queue_.push_entry(
      {elapsed_time_ + std::max(delay, Duration{0}), next_event_number_++, event_index});
}

void Simulator::run_next_event() {
  const EventQueue::Entry entry = queue_.pop_entry();
  Event event = std::move(events_[entry.event_index]);
  free_event_indexes_.push_back(entry.event_index);

  elapsed_time_ = entry.time;
  ++event_count_;
  trace_hash_ =
      (trace_hash_ ^ entry.number) * 0x100000001b3 + static_cast<std::uint64_t>(entry.time.count());
  if (!event.callback) {
    if (!event.timer.has_future()) {
      return;
    }
    event.callback = [timer = std::move(event.timer)]() mutable { timer.set_value(); };
  }
  if (event.process != nullptr) {
    event.process->deliver_event(std::move(event.callback), event.is_timer);
  } else {
    event.callback();
  }
  run_ready_coroutines();
  SimulatedProcess* process = std::exchange(current_process_, nullptr);
  if (process != nullptr && process->cpu_model_ && process->cpu_model_->is_measured) {
    process->charge_cpu_time(read_cpu_time() - event_start_cpu_time_);
  }
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const Duration deadline = elapsed_time_ + timeout;
  run_ready_coroutines();
  while (!predicate()) {
    const EventQueue::Entry* first = queue_.find_first_entry();
    if (first == nullptr || first->time > deadline) {
      elapsed_time_ = deadline;
      return predicate();
    }
    run_next_event();
  }
  return true;
}

SimulatedEventLoop::SimulatedEventLoop(Simulator& simulator, std::string name,
                                       SimulatedClockOptions clock)
    : simulator_(simulator),
      process_(simulator.processes_.emplace_back(simulator, std::move(name))),
      clock_(clock) {}

SimulatedEventLoop::~SimulatedEventLoop() {
  process_.state_ = SimulatedProcess::State::kEnded;
  process_.held_events_.clear();
}

TimePoint SimulatedEventLoop::get_time() const {
  const std::int64_t elapsed_ns = simulator_.get_elapsed_time().count();
  const std::int64_t rate_ppm = kMillion + clock_.drift_ppm;
  // Split to avoid overflow of elapsed_ns * rate_ppm.
  return TimePoint(clock_.offset + Duration(elapsed_ns / kMillion * rate_ppm +
                                            elapsed_ns % kMillion * rate_ppm / kMillion));
}

Future<> SimulatedEventLoop::sleep_until(TimePoint deadline) {
  const TimePoint now = get_time();
  if (deadline <= now) {
    return start_timer(kPollDuration);
  }
  if (deadline - now > kMaxTimerDelay) {
    return start_timer(kMaxTimerDelay);
  }
  // The inverse of get_time(), rounded up so that the timer never fires before `deadline`.
  const std::int64_t local_ns = (deadline.time_since_epoch() - clock_.offset).count();
  const std::int64_t rate_ppm = kMillion + clock_.drift_ppm;
  const Duration firing_time(local_ns / rate_ppm * kMillion +
                             (local_ns % rate_ppm * kMillion + rate_ppm - 1) / rate_ppm);
  return start_timer(firing_time - simulator_.get_elapsed_time());
}

Future<> SimulatedEventLoop::yield() { return start_timer(kPollDuration); }

Future<> SimulatedEventLoop::start_timer(Duration delay) {
  Simulator::Event event{.process = &process_, .is_timer = true};
  Future<> future = event.timer.get_future();
  simulator_.enqueue_event(delay, std::move(event));
  return future;
}

void SimulatedEventLoop::pause() { process_.state_ = SimulatedProcess::State::kPaused; }

void SimulatedEventLoop::resume() {
  process_.state_ = SimulatedProcess::State::kRunning;
  std::vector<SimulatedProcess::HeldEvent> events = std::exchange(process_.held_events_, {});
  // A resumed process can observe its expired timeouts before the replies that arrived earlier.
  const bool are_timers_first = random_.generate_bool(0.5);
  for (SimulatedProcess::HeldEvent& event : events) {
    const Duration delay{are_timers_first && !event.is_timer ? 1 : 0};
    simulator_.schedule_event(process_, delay, std::move(event.callback), event.is_timer);
  }
}

}  // namespace twinblk
