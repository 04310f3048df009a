#include "io/loop/reactor.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <span>

#include "io/cpu_affinity.h"

namespace twinblk {
namespace {

// Small, because recent kernels charge rings to the user's RLIMIT_MEMLOCK, which all processes of a
// local cluster share. The kernel retains completions that overflow.
constexpr unsigned kSubmissionEntryCount = 256;
constexpr unsigned kCompletionEntryCount = 1024;

}  // namespace

TimePoint read_boot_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

Result<std::shared_ptr<Reactor>> Reactor::create() {
  auto reactor = std::make_shared<Reactor>();
  reactor->epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  if (!reactor->epoll_.is_valid()) {
    return make_system_error(ErrorCode::kInternal, "create", "an epoll instance");
  }
  // With COOP_TASKRUN the kernel posts completions when this thread returns from any system call,
  // and interrupts epoll_pwait2() to do so.
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_COOP_TASKRUN;
  parameters.cq_entries = kCompletionEntryCount;
  const int result =
      io_uring_queue_init_params(kSubmissionEntryCount, &reactor->ring_, &parameters);
  if (result < 0) {
    return make_system_error(
        ErrorCode::kUnsupported, "create",
        "an io_uring (it requires Linux 6.1, permission to use it and 40 KiB of RLIMIT_MEMLOCK)",
        -result);
  }
  reactor->has_ring_ = true;
  // Kernel workers must not wait for the CPU of a pinned thread that polls.
  const cpu_set_t worker_cpus = get_kernel_worker_cpus();
  io_uring_register_iowq_aff(&reactor->ring_, sizeof(worker_cpus), &worker_cpus);
  RETURN_IF_ERROR(reactor->control_events(EPOLL_CTL_ADD, reactor->ring_.ring_fd, EPOLLIN, nullptr));
  return reactor;
}

Reactor::~Reactor() {
  if (has_ring_) {
    io_uring_queue_exit(&ring_);
  }
}

Status Reactor::control_events(int operation, int descriptor, std::uint32_t events,
                               EventHandler* handler) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = handler}};
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "register", "a descriptor with epoll");
  }
  return {};
}

void Reactor::schedule_task(Task& task) {
  if (!task.is_linked()) {
    new_tasks_.push_back(task);
  }
}

void Reactor::defer_task(Task& task) {
  if (!task.is_linked()) {
    (task.get_priority() == Priority::kBackground ? background_tasks_ : blocking_tasks_)
        .push_back(task);
  }
}

bool Reactor::run_small_tasks() {
  bool has_run = false;
  while (!new_tasks_.empty()) {
    Task& task = new_tasks_.front();
    new_tasks_.pop_front();
    const bool is_small = task.get_priority() == Priority::kSmall;
    has_run |= is_small;
    if (!is_small || task.run_slice()) {
      defer_task(task);
    }
  }
  return has_run;
}

bool Reactor::run_first_slice(internal::IntrusiveList<Task>& tasks) {
  if (tasks.empty()) {
    return false;
  }
  Task& task = tasks.front();
  tasks.pop_front();
  if (!task.run_slice()) {
    return true;
  }
  if (task.should_run_next() && !task.is_linked()) {
    tasks.push_front(task);
  } else {
    defer_task(task);
  }
  return true;
}

io_uring_sqe* Reactor::allocate_submission(CompletionHandler& handler) {
  if (io_uring_sq_space_left(&ring_) == 0) {
    submit_entries();
  }
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  io_uring_sqe_set_data(entry, &handler);
  return entry;
}

void Reactor::submit_entries() {
  while (io_uring_sq_ready(&ring_) > 0) {
    const int result = io_uring_submit(&ring_);
    CHECK(result >= 0 || result == -EINTR || result == -EAGAIN, "io_uring_submit returned {}",
          result);
  }
}

bool Reactor::reap_completions() {
  bool has_completion = false;
  io_uring_cqe* entry = nullptr;
  while (io_uring_peek_cqe(&ring_, &entry) == 0) {
    auto* handler = static_cast<CompletionHandler*>(io_uring_cqe_get_data(entry));
    const int result = entry->res;
    io_uring_cqe_seen(&ring_, entry);
    if (!are_submissions_abandoned_) {
      handler->handle_completion(result);
    }
    has_completion = true;
  }
  return has_completion;
}

bool Reactor::wait_for_completion(std::chrono::seconds timeout) {
  submit_entries();
  while (!are_submissions_abandoned_ && !reap_completions()) {
    __kernel_timespec timeout_spec{.tv_sec = timeout.count()};
    io_uring_cqe* entry = nullptr;
    are_submissions_abandoned_ = io_uring_wait_cqe_timeout(&ring_, &entry, &timeout_spec) == -ETIME;
  }
  return !are_submissions_abandoned_;
}

bool Reactor::poll(Duration timeout) {
  submit_entries();
  bool has_event = reap_completions();
  if (has_event || (timeout > Duration::zero() && !pollers_.prepare_to_sleep())) {
    timeout = Duration::zero();
  }
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec timeout_spec{.tv_sec = seconds.count(), .tv_nsec = (timeout - seconds).count()};
  std::array<epoll_event, 128> events;
  // epoll_wait() copies no timeout into the kernel, which is a quarter of an empty poll's time.
  const int event_count =
      timeout == Duration::zero()
          ? epoll_wait(epoll_.get(), events.data(), events.size(), 0)
          : epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout_spec, nullptr);
  CHECK(event_count >= 0 || errno == EINTR, "waiting for epoll events failed with errno={}", errno);
  has_event |= reap_completions();
  for (const epoll_event& event :
       std::span(events).first(static_cast<std::size_t>(std::max(event_count, 0)))) {
    if (auto* handler = static_cast<EventHandler*>(event.data.ptr)) {
      handler->handle_events(event.events);
      has_event = true;
    }
  }
  return has_event;
}

}  // namespace twinblk
