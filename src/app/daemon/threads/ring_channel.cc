#include "app/daemon/threads/ring_channel.h"

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <future>

#include "io/loop/reactor.h"

namespace twinblk {
namespace {

using Task = CallChannel::Task;

constexpr std::size_t kRingCapacity = 1024;
constexpr std::size_t kCacheLineBytes = 64;
// Bounds the time between two polls of the consumer's loop.
constexpr int kMaxTasksPerPoll = 64;
constexpr Duration kFullRingRetryDelay = std::chrono::microseconds(100);

// One direction of a channel.
class TaskRing final : public Poller, public std::enable_shared_from_this<TaskRing> {
 public:
  TaskRing(UringEventLoop& producer_loop, UringEventLoop& consumer_loop)
      : producer_loop_(producer_loop), consumer_loop_(consumer_loop) {}

  // These two are for the producer.
  void push_task(Task task) {
    if (overflow_.empty() && ring_.push(task)) {
      notify_consumer();
      return;
    }
    overflow_.push_back(std::move(task));
    if (!overflow_task_.is_pending()) {
      overflow_task_ = push_overflow();
    }
  }
  void stop_producing() { overflow_task_ = {}; }

  // The rest is for the consumer. This one requires that the producer has stopped.
  void run_remaining_tasks() {
    ring_.consume_all([](const Task& task) { task.run(); });
    for (const Task& task : std::exchange(overflow_, {})) {
      task.run();
    }
  }
  void stop_consuming() {
    is_stopped_ = true;
    unlink();
  }

  bool poll_memory() override {
    int task_count = 0;
    while (task_count < kMaxTasksPerPoll &&
           ring_.consume_one([](const Task& task) { task.run(); })) {
      ++task_count;
    }
    return task_count > 0;
  }

  bool enable_notifications() override {
    needs_notification_.exchange(true);
    return ring_.read_available() == 0;
  }

 private:
  // Both sides exchange the flag, so either the producer finds it set or the consumer sees the
  // task.
  void notify_consumer() {
    if (needs_notification_.exchange(false)) {
      consumer_loop_.post([ring = shared_from_this()] {
        if (!ring->is_stopped_) {
          ring->consumer_loop_.get_reactor()->get_pollers().add_poller(*ring);
        }
      });
    }
  }

  Future<> push_overflow() {
    while (!overflow_.empty()) {
      co_await producer_loop_.sleep_for(kFullRingRetryDelay);
      while (!overflow_.empty() && ring_.push(overflow_.front())) {
        overflow_.pop_front();
      }
      notify_consumer();
    }
  }

  UringEventLoop& producer_loop_;
  UringEventLoop& consumer_loop_;
  bool is_stopped_ = false;
  boost::lockfree::spsc_queue<Task, boost::lockfree::capacity<kRingCapacity>> ring_;
  alignas(kCacheLineBytes) std::atomic<bool> needs_notification_ = true;
  // The producer's tasks while the ring is full. The callers' outstanding requests bound it.
  std::deque<Task> overflow_;
  Future<> overflow_task_;
};

class RingChannel final : public CallChannel {
 public:
  RingChannel(UringEventLoop& caller_loop, UringEventLoop& worker_loop)
      : worker_loop_(worker_loop),
        requests_(std::make_shared<TaskRing>(caller_loop, worker_loop)),
        responses_(std::make_shared<TaskRing>(worker_loop, caller_loop)) {}

  ~RingChannel() override {
    requests_->stop_producing();
    responses_->stop_consuming();
    const auto closed = std::make_shared<std::promise<void>>();
    const std::future<void> closure = closed->get_future();
    worker_loop_.post([this, closed] {
      requests_->run_remaining_tasks();
      requests_->stop_consuming();
      responses_->stop_producing();
      closed->set_value();
    });
    closure.wait();
  }

 private:
  void send_to_worker(Task task) override { requests_->push_task(std::move(task)); }
  void send_to_caller(Task task) override { responses_->push_task(std::move(task)); }

  UringEventLoop& worker_loop_;
  std::shared_ptr<TaskRing> requests_;
  std::shared_ptr<TaskRing> responses_;
};

}  // namespace

std::unique_ptr<CallChannel> create_ring_channel(UringEventLoop& caller_loop,
                                                 UringEventLoop& worker_loop) {
  return std::make_unique<RingChannel>(caller_loop, worker_loop);
}

}  // namespace twinblk
