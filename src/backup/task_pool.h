#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/status.h"

namespace twinblk::backup {

// Runs blocking tasks on a bounded number of threads. One thread submits them. Destruction waits
// for the running ones, so declare it after what they use.
class TaskPool {
 public:
  // With packs of 4 MiB, the default reaches 1 GB/s while a pack takes up to 67 ms.
  explicit TaskPool(std::size_t max_thread_count = 16) : max_thread_count_(max_thread_count) {}

  // Waits for a free thread. After a task has failed, it returns that error instead.
  Status submit_task(std::function<Status()> task);
  Status wait_for_tasks();
  // How many of the first submitted tasks have all succeeded.
  std::uint64_t get_completed_prefix_count();

 private:
  void run_tasks(const std::stop_token& stop_token);

  const std::size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable_any submission_;
  std::condition_variable progress_;
  std::function<Status()> next_task_;
  std::uint64_t submitted_count_ = 0;
  std::set<std::uint64_t> incomplete_indexes_;
  Status error_;
  std::vector<std::jthread> threads_;
};

}  // namespace twinblk::backup
