#include "io/device/emulated_drive.h"

#include <spdlog/spdlog.h>

#include <queue>

namespace twinblk::file_device_internal {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWriteLatency = 15us;
constexpr Duration kReadLatency = 80us;
constexpr std::uint64_t kFlashMegabytesPerSecond = 2700;
constexpr std::uint64_t kLinkMegabytesPerSecond = 4000;
constexpr std::uint64_t kWriteBufferBytes = 16 * kMiB;
constexpr Duration kMaxIdlePollDuration = 1s;

Duration compute_transfer_duration(std::uint64_t size_bytes, std::uint64_t megabytes_per_second) {
  return std::chrono::nanoseconds(size_bytes * 1000 / megabytes_per_second);
}

void consume_cpu_time(Duration duration) {
  for (const TimePoint end_time = read_boot_clock() + duration; read_boot_clock() < end_time;) {
  }
}

}  // namespace

TimePoint DriveModel::add_operation(OperationKind kind, std::uint64_t size_bytes,
                                    TimePoint start_time) {
  // The latencies include the first block.
  const TimePoint transfer_end_time =
      start_time + compute_transfer_duration(std::max(size_bytes, kBlockSize) - kBlockSize,
                                             kLinkMegabytesPerSecond);
  if (kind == OperationKind::kRead) {
    return transfer_end_time + kReadLatency;
  }
  drained_time_ = std::max(drained_time_, start_time) +
                  compute_transfer_duration(size_bytes, kFlashMegabytesPerSecond);
  return std::max(
      transfer_end_time + kWriteLatency,
      drained_time_ - compute_transfer_duration(kWriteBufferBytes, kFlashMegabytesPerSecond));
}

EmulatedDrive::EmulatedDrive(std::shared_ptr<std::byte> mapping, CpuList cpus)
    : mapping_(std::move(mapping)), thread_([this, cpus](const std::stop_token& stop_token) {
        // The process's other threads block the stop signals only later.
        sigset_t signals;
        ::sigemptyset(&signals);
        ::sigaddset(&signals, SIGTERM);
        ::sigaddset(&signals, SIGINT);
        ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
        ::pthread_setname_np(::pthread_self(), "emulated-drive");
        if (const Status status = set_thread_cpus(cpus); !status.is_ok()) {
          spdlog::error("the emulated drive shares the host's CPUs: {}", status);
        }
        serve_queues(stop_token);
      }) {}

EmulatedDrive::Rings& EmulatedDrive::add_rings() {
  const std::scoped_lock lock(mutex_);
  ++ring_count_;
  return rings_.emplace_back();
}

void EmulatedDrive::serve_queues(const std::stop_token& stop_token) {
  const auto is_later = [](const Operation& left, const Operation& right) {
    return left.time > right.time;
  };
  std::priority_queue<Operation, std::vector<Operation>, decltype(is_later)> copied;
  std::deque<Operation> copying;  // They take turns, a slice each, and new ones go first.
  std::vector<Rings*> known_rings;
  DriveModel model;
  TimePoint active_time;
  while (!stop_token.stop_requested()) {
    if (known_rings.size() < ring_count_) {
      const std::scoped_lock lock(mutex_);
      known_rings.push_back(&rings_[known_rings.size()]);
    }
    for (Rings* rings : known_rings) {
      if (Operation operation; rings->submissions.pop(operation)) {
        active_time = operation.time;
        operation.time = model.add_operation(operation.transfer->get_kind(),
                                             operation.transfer->get_size_bytes(), operation.time);
        copying.push_front(operation);
      }
    }
    if (!copying.empty()) {
      Transfer& transfer = *copying.front().transfer;
      if (transfer.advance(transfer.copy_slice(mapping_.get()))) {
        copied.push(copying.front());
      } else {
        copying.push_back(copying.front());
      }
      copying.pop_front();
    }
    const TimePoint now = read_boot_clock();
    for (; !copied.empty() && copied.top().time <= now; copied.pop()) {
      CHECK(copied.top().rings->completions.push(copied.top()));
    }
    if (now - active_time > kMaxIdlePollDuration && copying.empty()) {
      std::this_thread::sleep_for(100us);
    }
  }
}

void EmulatedDrive::Queue::submit_transfer(Transfer& transfer,
                                           Reactor::CompletionHandler& handler) {
  unsubmitted_.push_back({&transfer, &handler, &rings_});
  reactor_.schedule_task(*this);
}

bool EmulatedDrive::Queue::run_slice() {
  for (; !unsubmitted_.empty() && outstanding_count_ < kQueueDepth; unsubmitted_.pop_front()) {
    consume_cpu_time(DriveModel::kSubmissionCost);
    unsubmitted_.front().time = read_boot_clock();
    CHECK(rings_.submissions.push(unsubmitted_.front()));
    ++outstanding_count_;
  }
  reactor_.get_pollers().add_poller(*this);
  return false;
}

bool EmulatedDrive::Queue::poll_memory() {
  bool has_work = false;
  for (Operation operation; rings_.completions.pop(operation); has_work = true) {
    consume_cpu_time(DriveModel::kCompletionCost);
    --outstanding_count_;
    operation.handler->handle_completion(0);
  }
  if (has_work && !unsubmitted_.empty()) {
    reactor_.schedule_task(*this);
  }
  return has_work;
}

}  // namespace twinblk::file_device_internal
