#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "base/future.h"
#include "base/types.h"

namespace twinblk::backend {

// Limits the writes that a host has in flight to one storage shard, in paid I/Os. The limit starts
// low, at most doubles with each round trip, and falls while responses are slow. So a
// backlog waits in the hosts, where it cannot time out. It must outlive its permits.
class SendWindow {
 public:
  static constexpr double kInitialLimit = 32;

  // Returns its cost to the window on destruction.
  class Permit {
   public:
    Permit(SendWindow& window, double cost) : window_(&window), cost_(cost) {
      window.used_cost_ += cost;
      ++window.permit_count_;
    }
    Permit(Permit&& other) noexcept
        : window_(std::exchange(other.window_, nullptr)), cost_(other.cost_) {}
    Permit& operator=(Permit&&) = delete;
    ~Permit();

   private:
    SendWindow* window_;
    double cost_;
  };

  // Grants requests in order. Two may be in flight whatever their cost.
  Future<Permit> acquire_permit(double cost, TimePoint now);
  bool has_room(double cost) const { return waiters_.empty() && used_cost_ + cost <= limit_; }

  // Call one of these before releasing the permit of a message that was sent at `send_time`.
  void record_success(double cost, TimePoint send_time, TimePoint now);
  // After a timeout or a lost connection.
  void record_loss() { limit_ = kInitialLimit; }

 private:
  struct Waiter {
    double cost;
    Promise<Permit> promise;
  };

  void grant_permits();

  double limit_ = kInitialLimit;
  double used_cost_ = 0;
  std::uint64_t permit_count_ = 0;
  TimePoint request_time_;      // Of the latest request.
  TimePoint decrease_time_;     // Of the latest decrease.
  std::deque<Waiter> waiters_;  // Bounded by the outstanding writes of the volumes.
};

}  // namespace twinblk::backend
