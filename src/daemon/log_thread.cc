#include "daemon/log_thread.h"

#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "admin/audit_log.h"
#include "base/types.h"
#include "daemon/detached_thread.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxBacklogBytes = 4 * kMiB;
// Reached only while writes fail, because a blocked log admits no audited call.
constexpr std::size_t kMaxAuditBacklogBytes = 64 * kMiB;
constexpr std::chrono::milliseconds kWriteRetryInterval(100);
constexpr std::chrono::seconds kFlushTimeout(1);

class QueuedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_lines() {
    ::pthread_setname_np(::pthread_self(), "log");
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !backlog_.empty(); });
      const std::string text = std::exchange(backlog_, {});
      const std::uint64_t dropped_count = std::exchange(dropped_count_, 0);
      writing_deadline_ = std::exchange(backlog_deadline_, std::nullopt);
      const std::uint64_t line_count = queued_line_count_;
      lock.unlock();
      write_to_standard_error(text);
      if (dropped_count > 0) {
        write_to_standard_error(
            fmt::format("dropped line_count={} while standard error was blocked\n", dropped_count));
      }
      lock.lock();
      writing_deadline_.reset();
      written_line_count_ = line_count;
      changed_.notify_all();
    }
  }

  bool try_flush() {
    const std::scoped_lock lock(mutex_);
    return wait_for_queued_lines();
  }

 private:
  void write_to_standard_error(std::string_view text) {
    while (!text.empty()) {
      const ssize_t written_bytes = ::write(STDERR_FILENO, text.data(), text.size());
      set_write_error(written_bytes < 0 && errno != EINTR && errno != EAGAIN);
      if (written_bytes >= 0) {
        text.remove_prefix(static_cast<std::size_t>(written_bytes));
      } else {
        std::this_thread::sleep_for(kWriteRetryInterval);
      }
    }
  }

  void set_write_error(bool has_error) {
    const std::scoped_lock lock(mutex_);
    has_write_error_ = has_error;
    changed_.notify_all();
  }

  // The base class calls these two with mutex_ locked.
  void sink_it_(const spdlog::details::log_msg& message) override {
    const bool is_audit_line = std::string_view(message.payload.data(), message.payload.size())
                                   .starts_with(kAuditLinePrefix);
    if (backlog_.size() >= (is_audit_line ? kMaxAuditBacklogBytes : kMaxBacklogBytes)) {
      ++dropped_count_;
      return;
    }
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    backlog_.append(line.data(), line.size());
    ++queued_line_count_;
    if (!backlog_deadline_) {
      backlog_deadline_ = std::chrono::steady_clock::now() + kFlushTimeout;
    }
    changed_.notify_all();
  }

  void flush_() override { wait_for_queued_lines(); }

  bool wait_for_queued_lines() {
    const std::uint64_t line_count = queued_line_count_;
    const auto deadline = writing_deadline_ ? writing_deadline_ : backlog_deadline_;
    return !deadline || changed_.wait_until(mutex_, *deadline, [&] {
      return has_write_error_ || written_line_count_ >= line_count;
    });
  }

  std::condition_variable_any changed_;
  std::string backlog_;
  std::uint64_t dropped_count_ = 0;
  bool has_write_error_ = false;
  std::uint64_t queued_line_count_ = 0;
  std::uint64_t written_line_count_ = 0;
  // When the oldest line that is being written, and that of the backlog, is kFlushTimeout old.
  std::optional<std::chrono::steady_clock::time_point> writing_deadline_;
  std::optional<std::chrono::steady_clock::time_point> backlog_deadline_;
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

bool flush_log() {
  return dynamic_cast<QueuedSink&>(*spdlog::default_logger()->sinks().front()).try_flush();
}

}  // namespace twinblk
