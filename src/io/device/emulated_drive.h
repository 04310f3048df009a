#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "io/cpu_affinity.h"
#include "io/device/file_device_transfer.h"
#include "io/loop/reactor.h"

namespace twinblk::file_device_internal {

// The timing of one NVMe drive with a power-safe write buffer. The parameters are assumptions, and
// docs/guide/benchmark.md states them with the figures that depend on them.
class DriveModel {
 public:
  // What io_uring and the driver cost the submitting thread.
  static constexpr Duration kSubmissionCost = std::chrono::nanoseconds(1500);
  static constexpr Duration kCompletionCost = std::chrono::nanoseconds(2500);

  // Returns the completion time.
  TimePoint add_operation(OperationKind kind, std::uint64_t size_bytes, TimePoint start_time);

 private:
  TimePoint drained_time_;  // When the write buffer will be empty.
};

// For benchmarks only: a thread that copies to and from a mapped file as a drive's DMA would, and
// completes each operation at the time of the model. All of a host's shards share one.
class EmulatedDrive {
 public:
  class Queue;

  EmulatedDrive(std::shared_ptr<std::byte> mapping, CpuList cpus);

 private:
  static constexpr std::size_t kQueueDepth = 1024;

  struct Rings;
  struct Operation {
    Transfer* transfer = nullptr;
    Reactor::CompletionHandler* handler = nullptr;
    Rings* rings = nullptr;
    TimePoint time;  // Of the submission, and then of the completion.
  };
  struct Rings {
    using Ring = boost::lockfree::spsc_queue<Operation, boost::lockfree::capacity<kQueueDepth>>;
    Ring submissions;
    Ring completions;
  };

  Rings& add_rings();
  void serve_queues(const std::stop_token& stop_token);

  std::shared_ptr<std::byte> mapping_;
  std::mutex mutex_;
  std::deque<Rings> rings_;  // Guarded by mutex_. It only grows.
  std::atomic<std::size_t> ring_count_ = 0;
  std::jthread thread_;
};

// One thread's queue pair. Its event loop polls while an operation is outstanding. Destroy it
// before the drive, and only when none is.
class EmulatedDrive::Queue final : public Poller, private Reactor::Task {
 public:
  Queue(EmulatedDrive& drive, Reactor& reactor) : reactor_(reactor), rings_(drive.add_rings()) {}

  // Performs all of `transfer`, and then calls `handler` with zero.
  void submit_transfer(Transfer& transfer, Reactor::CompletionHandler& handler);
  bool poll_memory() override;
  bool enable_notifications() override { return outstanding_count_ == 0; }

 private:
  Reactor::Priority get_priority() const override { return Reactor::Priority::kSmall; }
  bool run_slice() override;

  Reactor& reactor_;
  Rings& rings_;
  std::deque<Operation> unsubmitted_;
  std::size_t outstanding_count_ = 0;
};

}  // namespace twinblk::file_device_internal
