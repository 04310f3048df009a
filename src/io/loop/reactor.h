#pragma once

#include <liburing.h>

#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/buffer.h"
#include "base/future.h"
#include "base/types.h"
#include "io/file_descriptor.h"
#include "io/loop/loop_statistics.h"
#include "io/loop/poller.h"

namespace twinblk {

TimePoint read_boot_clock();

// The kernel interfaces of one UringEventLoop: io_uring for devices and epoll for sockets (see
// journal/decisions/event-loop.md). Private to this component. Its callbacks only complete
// promises, so they never destroy another callback object. Devices and sockets share its ownership.
class Reactor {
 public:
  static constexpr std::size_t kReceiveBufferSize = 64 * kKiB;

  enum class Priority : std::uint8_t {
    kSmall,       // Its first slice runs before the next poll, and the others as kBlocking.
    kBlocking,    // Small requests wait for its result. One such slice runs after each poll.
    kBackground,  // See EventLoop::yield_to_requests().
  };
  static Priority get_priority_for_size(std::size_t size_bytes) {
    return size_bytes > kMaxSmallBytes ? Priority::kBackground : Priority::kSmall;
  }

  class EventHandler {
   public:
    virtual void handle_events(std::uint32_t epoll_events) = 0;

   protected:
    ~EventHandler() = default;
  };

  // Destruction cancels a scheduled task.
  class Task : public internal::ListHook {
   public:
    // Does at most about 15 microseconds of work. Returns true if more remains.
    virtual bool run_slice() = 0;
    virtual Priority get_priority() const = 0;
    // True if the next slice uses the last one's output, which is still in the processor's cache.
    virtual bool should_run_next() const { return false; }

   protected:
    ~Task() = default;
  };

  class CompletionHandler {
   public:
    virtual void handle_completion(int result) = 0;

   protected:
    ~CompletionHandler() = default;
  };

  static Result<std::shared_ptr<Reactor>> create();
  Reactor() = default;
  Reactor(const Reactor&) = delete;
  Reactor& operator=(const Reactor&) = delete;
  ~Reactor();

  // Calls epoll_ctl(). Events are edge-triggered.
  Status control_events(int operation, int descriptor, std::uint32_t events, EventHandler* handler);

  // Does nothing if the task is already scheduled. Tasks of one priority take turns.
  void schedule_task(Task& task);
  // These return true if any task ran.
  bool run_small_tasks();
  bool run_blocking_slice() { return run_first_slice(blocking_tasks_); }
  bool run_background_slice() { return run_first_slice(background_tasks_); }
  // The most that the next slice of a transfer with `remaining_bytes` may move.
  std::size_t get_slice_bytes(Priority priority, std::size_t remaining_bytes) const {
    if (has_large_slices_ && remaining_bytes > kSliceBytes) {
      return kLargeSliceBytes;
    }
    return has_small_slices_ && priority == Priority::kBackground ? kSmallSliceBytes : kSliceBytes;
  }
  void set_small_slices(bool has_small_slices) { has_small_slices_ = has_small_slices; }
  // Moves a backlog in slices of about 60 microseconds, each of which wakes its receiver once.
  void enable_large_slices() {
    has_large_slices_ = true;
    receive_buffer_ = Buffer::allocate(4 * kReceiveBufferSize);
  }
  bool has_large_slices() const { return has_large_slices_; }
  bool has_background_task() const { return !background_tasks_.empty(); }

  // Returns an entry that is submitted before the next poll.
  io_uring_sqe* allocate_submission(CompletionHandler& handler);
  // Blocks until at least one submission has completed. After `timeout` it returns false and
  // abandons all submissions: no CompletionHandler is called again.
  bool wait_for_completion(std::chrono::seconds timeout);

  // Waits at most `timeout` and calls the handlers. Returns true if any was called.
  bool poll(Duration timeout);

  PollerSet& get_pollers() { return pollers_; }
  LoopStatistics& get_statistics() { return statistics_; }

  // Shared by all sockets. A socket that keeps a reference must replace it.
  Buffer& get_receive_buffer() { return receive_buffer_; }

 private:
  // With its TLS overhead, this fits in one segmentation offload packet.
  static constexpr std::size_t kSliceBytes = 63 * kKiB;
  static constexpr std::size_t kSmallSliceBytes = 32 * kKiB;
  static constexpr std::size_t kLargeSliceBytes = 4 * kSliceBytes;

  void defer_task(Task& task);
  bool run_first_slice(internal::IntrusiveList<Task>& tasks);
  void submit_entries();
  bool reap_completions();

  io_uring ring_{};
  bool has_ring_ = false;
  bool are_submissions_abandoned_ = false;
  bool has_small_slices_ = false;
  bool has_large_slices_ = false;
  FileDescriptor epoll_;
  Buffer receive_buffer_ = Buffer::allocate(kReceiveBufferSize);
  internal::IntrusiveList<Task> new_tasks_;
  internal::IntrusiveList<Task> blocking_tasks_;
  internal::IntrusiveList<Task> background_tasks_;
  PollerSet pollers_;
  LoopStatistics statistics_;
};

}  // namespace twinblk
