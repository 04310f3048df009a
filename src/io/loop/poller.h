#pragma once

#include "base/future.h"

namespace twinblk {

// A source of work in shared memory, which an event loop checks in each iteration without a system
// call. Its producer needs to send notifications only while it is not in a PollerSet. It may call
// unlink() on itself from poll_memory(), and must not destroy another Poller. Destruction unlinks.
class Poller : public internal::ListHook {
 public:
  // Returns true if it found work.
  virtual bool poll_memory() = 0;
  // Asks the producer for notifications. Returns false if work has arrived that none will announce.
  virtual bool enable_notifications() = 0;

 protected:
  ~Poller() = default;
};

class PollerSet {
 public:
  void add_poller(Poller& poller) {
    if (!poller.is_linked()) {
      pollers_.push_back(poller);
    }
  }

  // Returns true if any found work.
  bool run_pollers() {
    bool has_work = false;
    for (auto poller = pollers_.begin(); poller != pollers_.end();) {
      has_work |= (poller++)->poll_memory();
    }
    return has_work;
  }

  // Removes the pollers that have no work. The loop may sleep only if this returns true.
  bool prepare_to_sleep() {
    for (auto poller = pollers_.begin(); poller != pollers_.end();) {
      poller = poller->enable_notifications() ? pollers_.erase(poller) : std::next(poller);
    }
    return pollers_.empty();
  }

 private:
  internal::IntrusiveList<Poller> pollers_;
};

}  // namespace twinblk
