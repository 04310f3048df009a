#include "backup/task_pool.h"

namespace twinblk::backup {

Status TaskPool::submit_task(std::function<Status()> task) {
  std::unique_lock lock(mutex_);
  progress_.wait(lock, [&] { return !next_task_ || !error_.is_ok(); });
  RETURN_IF_ERROR(error_);
  next_task_ = std::move(task);
  incomplete_indexes_.insert(submitted_count_++);
  if (threads_.size() < std::min(incomplete_indexes_.size(), max_thread_count_)) {
    threads_.emplace_back(std::bind_front(&TaskPool::run_tasks, this));
  }
  submission_.notify_one();
  return {};
}

Status TaskPool::wait_for_tasks() {
  std::unique_lock lock(mutex_);
  progress_.wait(lock, [&] { return incomplete_indexes_.empty() || !error_.is_ok(); });
  return error_;
}

std::uint64_t TaskPool::get_completed_prefix_count() {
  const std::lock_guard lock(mutex_);
  return incomplete_indexes_.empty() ? submitted_count_ : *incomplete_indexes_.begin();
}

void TaskPool::run_tasks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (submission_.wait(lock, stop_token, [&] { return next_task_ && error_.is_ok(); })) {
    const std::function<Status()> task = std::exchange(next_task_, nullptr);
    const std::uint64_t index = submitted_count_ - 1;
    progress_.notify_one();
    lock.unlock();
    const Status status = task();
    lock.lock();
    if (status.is_ok()) {
      incomplete_indexes_.erase(index);
    } else if (error_.is_ok()) {
      error_ = status;
    }
    progress_.notify_one();
  }
}

}  // namespace twinblk::backup
