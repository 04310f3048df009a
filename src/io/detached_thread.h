#pragma once

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <functional>
#include <thread>
#include <utility>

namespace twinblk {

// For work that may block indefinitely: the process can exit without it, and it receives no signal.
inline void start_detached_thread(std::function<void()> function) {
  sigset_t all_signals;
  sigset_t old_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &old_signals);
  const absl::Cleanup restore = [&] { ::pthread_sigmask(SIG_SETMASK, &old_signals, nullptr); };
  std::thread(std::move(function)).detach();
}

}  // namespace twinblk
