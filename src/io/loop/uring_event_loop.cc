#include "io/loop/uring_event_loop.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <boost/intrusive/set.hpp>
#include <mutex>
#include <optional>
#include <random>
#include <vector>

#include "io/loop/polling_policy.h"
#include "io/loop/reactor.h"
#include "io/loop/work_scheduler.h"

namespace twinblk {
namespace {

// The kernel's timeout does not advance while the machine is suspended; this bounds the error.
constexpr Duration kMaxSleepDuration = std::chrono::seconds(1);

// sched_yield() takes as long as a poll, so a loop that has its core to itself seldom calls it.
constexpr Duration kMaxUncontendedYield = std::chrono::microseconds(4);
constexpr Duration kUncontendedYieldInterval = std::chrono::microseconds(50);

// Lives in a coroutine frame, so that cancellation unlinks it.
struct Timer
    : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  bool operator<(const Timer& other) const { return deadline < other.deadline; }

  TimePoint deadline;
  Promise<void> promise;
};

// A flag that any thread sets through an eventfd. The loop learns of it only from that write, so
// it cannot be destroyed in response while the notifying thread still uses it.
class Notification final : public Reactor::EventHandler {
 public:
  Status register_with(Reactor& reactor) {
    descriptor_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!descriptor_.is_valid()) {
      return make_system_error(ErrorCode::kInternal, "create", "an eventfd");
    }
    return reactor.control_events(EPOLL_CTL_ADD, descriptor_.get(), EPOLLIN, this);
  }

  void notify() { eventfd_write(descriptor_.get(), 1); }

  bool test_and_clear() { return std::exchange(is_set_, false); }

  void handle_events(std::uint32_t /*epoll_events*/) override {
    eventfd_t count = 0;
    is_set_ |= eventfd_read(descriptor_.get(), &count) == 0;
  }

 private:
  FileDescriptor descriptor_;
  bool is_set_ = false;
};

std::mt19937_64 create_random_engine() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

struct UringEventLoop::State {
  State(Reactor& reactor, const UringEventLoopOptions& options)
      : scheduler(reactor), policy(options.max_poll_duration) {}

  bool expire_timers(TimePoint now) {
    bool has_expired = false;
    while (!timers.empty() && timers.begin()->deadline <= now) {
      timers.begin()->promise.set_value();
      timers.erase(timers.begin());
      has_expired = true;
    }
    return has_expired;
  }

  void run_posted_functions() {
    if (!post_notification.test_and_clear()) {
      return;
    }
    std::vector<std::function<void()>> functions;
    {
      const std::lock_guard lock(post_mutex);
      functions.swap(posted_functions);
    }
    for (const std::function<void()>& function : functions) {
      function();
    }
  }

  // Returns how long an idle loop may sleep; zero means that it polls.
  Duration choose_sleep_duration() {
    const TimePoint now = read_boot_clock();
    if (!idle_since) {
      idle_since = now;
    }
    if (policy.should_poll(*idle_since, now)) {
      if (now >= next_yield_time) {
        yield_core(now);
      }
      return Duration::zero();
    }
    const TimePoint latest = now + kMaxSleepDuration;
    return (timers.empty() ? latest : std::clamp(timers.begin()->deadline, now, latest)) - now;
  }

  // The thread that produces the awaited event may be waiting for this core.
  void yield_core(TimePoint now) {
    sched_yield();
    const TimePoint end = read_boot_clock();
    next_yield_time = end - now < kMaxUncontendedYield ? end + kUncontendedYieldInterval : end;
    if (PollingPolicy::is_long_yield(end - now) && was_preempted()) {
      policy.record_yield(now, end);
    }
  }

  // True if another thread has taken the core since the last call. A hypervisor's delay does not
  // count.
  bool was_preempted() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return std::exchange(preemption_count, usage.ru_nivcsw) != usage.ru_nivcsw;
  }

  void end_idle_period(TimePoint now) {
    if (idle_since) {
      policy.record_idle_period(now - *idle_since);
      scheduler.end_idle_period();
      idle_since.reset();
    }
  }

  WorkScheduler scheduler;
  PollingPolicy policy;
  long preemption_count = 0;
  TimePoint next_yield_time;
  std::optional<TimePoint> idle_since;
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers;
  std::mt19937_64 random_engine = create_random_engine();
  Notification stop_notification;
  Notification post_notification;
  std::mutex post_mutex;
  std::vector<std::function<void()>> posted_functions;
};

Result<std::unique_ptr<UringEventLoop>> UringEventLoop::create(
    const UringEventLoopOptions& options) {
  Result<std::shared_ptr<Reactor>> reactor = Reactor::create();
  RETURN_IF_ERROR(reactor);
  auto state = std::make_unique<State>(**reactor, options);
  RETURN_IF_ERROR(state->stop_notification.register_with(**reactor));
  RETURN_IF_ERROR(state->post_notification.register_with(**reactor));
  // The default slack delays each timer of this thread by up to 50 microseconds.
  prctl(PR_SET_TIMERSLACK, 1000UL);
  return std::unique_ptr<UringEventLoop>(new UringEventLoop(*reactor, std::move(state)));
}

UringEventLoop::UringEventLoop(std::shared_ptr<Reactor> reactor, std::unique_ptr<State> state)
    : reactor_(std::move(reactor)), state_(std::move(state)) {}

UringEventLoop::~UringEventLoop() = default;

TimePoint UringEventLoop::get_time() const { return read_boot_clock(); }

Future<> UringEventLoop::sleep_until(TimePoint deadline) {
  Timer timer;
  timer.deadline = deadline;
  // Most timers are request timeouts, which expire after all earlier ones.
  state_->timers.insert(state_->timers.end(), timer);
  co_await timer.promise.get_future();
}

Future<> UringEventLoop::yield() { return state_->scheduler.yield(); }

Future<> UringEventLoop::wait_for_batch() { return state_->scheduler.wait_for_batch(); }

Future<> UringEventLoop::yield_to_requests() { return state_->scheduler.yield_to_requests(); }

Future<> UringEventLoop::yield_to_small_requests() {
  return state_->scheduler.yield_to_small_requests();
}

Future<> UringEventLoop::yield_to_small_writes() {
  return state_->scheduler.yield_to_small_writes();
}

void UringEventLoop::record_small_write() { state_->scheduler.record_small_write(); }

std::uint64_t UringEventLoop::generate_random() { return state_->random_engine(); }

void UringEventLoop::post(std::function<void()> function) {
  const std::lock_guard lock(state_->post_mutex);
  state_->posted_functions.push_back(std::move(function));
  if (state_->posted_functions.size() == 1) {
    state_->post_notification.notify();
  }
}

template <typename Predicate>
void UringEventLoop::run_until(Predicate is_finished) {
  State& state = *state_;
  TimePoint poll_time = read_boot_clock();
  while (true) {
    bool is_busy = state.scheduler.run_iteration();
    state.policy.record_batch(state.scheduler.get_last_write_count());
    if (is_finished()) {
      return;
    }
    const Duration sleep_duration = is_busy ? Duration::zero() : state.choose_sleep_duration();
    is_busy |= reactor_->poll(sleep_duration);
    const TimePoint start_time = std::exchange(poll_time, read_boot_clock());
    if (is_busy && sleep_duration == Duration::zero()) {
      reactor_->get_statistics().busy_duration += poll_time - start_time;
    }
    is_busy |= state.expire_timers(poll_time);
    state.scheduler.record_poll(poll_time);
    if (is_busy) {
      state.end_idle_period(poll_time);
    }
    state.run_posted_functions();
  }
}

void UringEventLoop::run() {
  run_until([this] { return state_->stop_notification.test_and_clear(); });
}

void UringEventLoop::stop() { state_->stop_notification.notify(); }

void UringEventLoop::run_while_pending(const internal::FutureBase& future) {
  run_until([&future] { return future.is_ready(); });
}

}  // namespace twinblk
