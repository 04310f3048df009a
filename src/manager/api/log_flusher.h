#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "io/loop/uring_event_loop.h"
#include "metadata/coalesced_read.h"

namespace twinblk {

// Waits for the process's log on a thread of its own, so that the loop's thread does not block.
// Concurrent callers share a flush. Create and destroy it on the loop's thread.
class LogFlusher {
 public:
  LogFlusher(UringEventLoop& loop, std::function<Status()> flush);

  // Returns the result of a flush that began after the call.
  Future<Status> flush_log() { return flushes_.request_read(); }
  bool has_latest_flush_failed() const { return has_latest_flush_failed_; }

 private:
  Future<Status> run_flush();
  void serve_requests(const std::stop_token& stop);

  UringEventLoop& loop_;
  const std::function<Status()> flush_;
  bool has_latest_flush_failed_ = false;
  // A posted result can outlive this object.
  const std::shared_ptr<Promise<Status>> result_ = std::make_shared<Promise<Status>>();
  std::mutex mutex_;
  bool is_requested_ = false;  // Guarded by mutex_.
  std::condition_variable_any requested_;
  CoalescedRead flushes_{[this] { return run_flush(); }};
  std::jthread thread_;
};

}  // namespace twinblk
