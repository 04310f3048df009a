#include "manager/api/log_flusher.h"

#include <utility>

namespace twinblk {

LogFlusher::LogFlusher(UringEventLoop& loop, std::function<Status()> flush)
    : loop_(loop),
      flush_(std::move(flush)),
      thread_(std::bind_front(&LogFlusher::serve_requests, this)) {}

Future<Status> LogFlusher::run_flush() {
  Future<Status> result = result_->get_future();
  {
    const std::scoped_lock lock(mutex_);
    is_requested_ = true;
  }
  requested_.notify_one();
  Status status = co_await result;
  has_latest_flush_failed_ = !status.is_ok();
  co_return std::move(status);
}

// The last flush writes the lines of the calls that the server's end has cancelled.
void LogFlusher::serve_requests(const std::stop_token& stop) {
  for (bool is_last = false; !is_last;) {
    std::unique_lock lock(mutex_);
    is_last = !requested_.wait(lock, stop, [this] { return std::exchange(is_requested_, false); });
    lock.unlock();
    loop_.post([result = result_, status = flush_()] { result->set_value(status); });
  }
}

}  // namespace twinblk
