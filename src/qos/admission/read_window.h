#pragma once

#include <cstdint>
#include <deque>

#include "io/loop/event_loop.h"
#include "qos/admission/fair_share.h"

namespace twinblk {

// Applies a FairShare's window to reads, in call order. A read occupies the window while it uses
// the cache device, and then until the shard has served the small requests that wait. So reads
// above the paid rate slow down with whichever of the two is saturated.
//
// Reads that wait for another node have a second, larger window. The threads and links on their
// path serve the volumes in proportion to their reads in flight.
class ReadWindow {
 public:
  // Destruction releases it. It may outlive the window.
  class Permit : public internal::ListHook {
   public:
    Permit(ReadWindow& window, std::uint64_t cost_bytes);
    Permit(Permit&& other) noexcept
        : window_(other.window_),
          cost_bytes_(other.cost_bytes_),
          remote_cost_bytes_(other.remote_cost_bytes_) {
      swap_nodes(other);
    }
    Permit& operator=(Permit&&) = delete;
    ~Permit();

    // Moves the read to the second window.
    void mark_remote();

   private:
    ReadWindow* window_;
    std::uint64_t cost_bytes_;
    std::uint64_t remote_cost_bytes_ = 0;
  };

  ReadWindow(EventLoop& loop, FairShare& share) : loop_(loop), share_(share) {}

  Future<Permit> acquire_permit(std::uint64_t size_bytes, TimePoint now);

 private:
  struct Waiter {
    std::uint64_t cost_bytes;
    Promise<Permit> promise;
  };

  std::optional<TimePoint> find_delay(std::uint64_t cost_bytes, TimePoint now);
  void release_bytes(std::uint64_t cost_bytes);
  // Returns the time at which the first remaining waiter may start without a release.
  std::optional<TimePoint> grant_permits();
  Future<> grant_permits_later();
  Future<> release_after_turn();

  EventLoop& loop_;
  FairShare& share_;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t released_bytes_ = 0;  // The part of used_bytes_ that waits for the shard's turn.
  std::uint64_t remote_bytes_ = 0;    // Of the second window.
  std::deque<Waiter> waiters_;        // Bounded by the frontend's queue.
  Future<> timer_;
  Future<> release_;
  internal::IntrusiveList<Permit> permits_;
};

}  // namespace twinblk
