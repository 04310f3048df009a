#include "daemon/log_thread.h"

#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "base/types.h"
#include "daemon/detached_thread.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxBacklogBytes = 4 * kMiB;
constexpr std::chrono::seconds kFlushTimeout(1);

void write_to_standard_error(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_bytes = ::write(STDERR_FILENO, text.data(), text.size());
    if (written_bytes >= 0) {
      text.remove_prefix(static_cast<std::size_t>(written_bytes));
    } else if (errno != EINTR) {
      return;
    }
  }
}

class QueuedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_lines() {
    ::pthread_setname_np(::pthread_self(), "log");
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !backlog_.empty(); });
      const std::string text = std::exchange(backlog_, {});
      const std::uint64_t dropped_count = std::exchange(dropped_count_, 0);
      lock.unlock();
      write_to_standard_error(text);
      if (dropped_count > 0) {
        write_to_standard_error(
            fmt::format("dropped line_count={} while standard error was blocked\n", dropped_count));
      }
      lock.lock();
      if (backlog_.empty()) {
        flush_deadline_.reset();
        changed_.notify_all();
      }
    }
  }

 private:
  // The base class calls these two with mutex_ locked.
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (backlog_.size() >= kMaxBacklogBytes) {
      ++dropped_count_;
      return;
    }
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    backlog_.append(line.data(), line.size());
    if (!flush_deadline_) {
      flush_deadline_ = std::chrono::steady_clock::now() + kFlushTimeout;
    }
    changed_.notify_all();
  }

  void flush_() override {
    if (const auto deadline = flush_deadline_) {
      changed_.wait_until(mutex_, *deadline, [&] { return flush_deadline_ != deadline; });
    }
  }

  std::condition_variable_any changed_;
  std::string backlog_;
  std::uint64_t dropped_count_ = 0;
  // Set while a line is unwritten.
  std::optional<std::chrono::steady_clock::time_point> flush_deadline_;
};

}  // namespace

void set_log_pattern() {
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %n[%t] %v", spdlog::pattern_time_type::utc);
}

void start_log_thread() {
  const auto sink = std::make_shared<QueuedSink>();
  spdlog::default_logger()->sinks() = {sink};
  set_log_pattern();
  start_detached_thread([sink] { sink->write_lines(); });
}

}  // namespace twinblk
