#include "app/daemon/threads/log_thread.h"

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "base/types.h"
#include "io/detached_thread.h"
#include "manager/api/audit_log.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxBacklogBytes = 4 * kMiB;
// Holds the audit lines of about a thousand commands, which can then free a full file system.
constexpr off_t kReservedBytes = kMiB;
constexpr std::chrono::milliseconds kWriteRetryInterval(100);
constexpr std::chrono::seconds kSpaceCheckInterval(1);
constexpr std::chrono::seconds kFlushTimeout(1);

// Allocates `size_bytes` and kReservedBytes past the end of standard error, if that is a file.
// Returns false if its file system has no space for them.
bool reserve_log_space(std::size_t size_bytes) {
  struct stat file{};
  if (::fstat(STDERR_FILENO, &file) != 0 || !S_ISREG(file.st_mode)) {
    return true;
  }
  const bool is_appending = (::fcntl(STDERR_FILENO, F_GETFL) & O_APPEND) != 0;
  const off_t offset = is_appending ? file.st_size : ::lseek(STDERR_FILENO, 0, SEEK_CUR);
  return ::fallocate(STDERR_FILENO, FALLOC_FL_KEEP_SIZE, offset,
                     static_cast<off_t>(size_bytes) + kReservedBytes) == 0 ||
         (errno != ENOSPC && errno != EDQUOT);
}

// A rotation that truncates the file frees the space. The check keeps an idle file's time
// unchanged.
void renew_freed_log_space() {
  if (struct stat file{};
      ::fstat(STDERR_FILENO, &file) == 0 && file.st_blocks * S_BLKSIZE < kReservedBytes) {
    reserve_log_space(0);
  }
}

void write_to_standard_error(std::string_view text) {
  while (!text.empty()) {
    if (const ssize_t written_bytes = ::write(STDERR_FILENO, text.data(), text.size());
        written_bytes >= 0) {
      text.remove_prefix(static_cast<std::size_t>(written_bytes));
    } else {
      std::this_thread::sleep_for(kWriteRetryInterval);
    }
  }
}

struct Backlog {
  std::string text;
  std::string audit_text;  // The audit lines of `text`.
  std::uint64_t other_line_count = 0;
  std::uint64_t dropped_count = 0;
};

class QueuedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_lines(bool should_reserve_space) {
    ::pthread_setname_np(::pthread_self(), "log");
    std::uint64_t dropped_count = 0;
    std::unique_lock lock(mutex_);
    while (true) {
      while (!changed_.wait_for(lock, kSpaceCheckInterval,
                                [this] { return !backlog_.text.empty(); })) {
        if (should_reserve_space) {
          lock.unlock();
          renew_freed_log_space();
          lock.lock();
        }
      }
      Backlog backlog = std::exchange(backlog_, {});
      writing_deadline_ = std::exchange(backlog_deadline_, std::nullopt);
      const std::uint64_t line_count = queued_line_count_;
      lock.unlock();
      dropped_count += backlog.dropped_count;
      if (should_reserve_space && !reserve_log_space(backlog.text.size())) {
        backlog.text = backlog.audit_text;
        dropped_count += backlog.other_line_count;
      } else if (dropped_count > 0) {
        backlog.text +=
            fmt::format("dropped line_count={} while standard error was blocked or full\n",
                        std::exchange(dropped_count, 0));
      }
      write_to_standard_error(backlog.text);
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
  // The base class calls these two with mutex_ locked.
  void sink_it_(const spdlog::details::log_msg& message) override {
    const bool is_audit_line = std::string_view(message.payload.data(), message.payload.size())
                                   .starts_with(kAuditLinePrefix);
    // Audit lines need no limit, because no audited call starts while lines are delayed.
    if (!is_audit_line && backlog_.text.size() >= kMaxBacklogBytes) {
      ++backlog_.dropped_count;
      return;
    }
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    backlog_.text.append(line.data(), line.size());
    if (is_audit_line) {
      backlog_.audit_text.append(line.data(), line.size());
    } else {
      ++backlog_.other_line_count;
    }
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
    return !deadline || changed_.wait_until(mutex_, *deadline,
                                            [&] { return written_line_count_ >= line_count; });
  }

  std::condition_variable_any changed_;
  Backlog backlog_;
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

void start_log_thread(bool should_reserve_space) {
  const auto sink = std::make_shared<QueuedSink>();
  spdlog::default_logger()->sinks() = {sink};
  set_log_pattern();
  start_detached_thread([=] { sink->write_lines(should_reserve_space); });
}

bool flush_log() {
  return dynamic_cast<QueuedSink&>(*spdlog::default_logger()->sinks().front()).try_flush();
}

}  // namespace twinblk
