#pragma once

// Synchronization between coroutines of one thread. All waits are safe to cancel.

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/future.h"

namespace twinblk {

// Use as `while (!predicate) { co_await condition.wait(); }`.
class Condition {
 public:
  // Completes at the next notify_all().
  Future<> wait();
  void notify_all();

 private:
  std::vector<Promise<void>> waiters_;
};

// A first-in, first-out counting semaphore. It must outlive its permits.
class Semaphore {
 public:
  // Returns its units on destruction.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept { *this = std::move(other); }
    Permit& operator=(Permit&& other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(unit_count_, other.unit_count_);
      return *this;
    }
    ~Permit();

   private:
    friend class Semaphore;
    Permit(Semaphore& semaphore, std::uint64_t unit_count);

    Semaphore* semaphore_ = nullptr;
    std::uint64_t unit_count_ = 0;
  };

  explicit Semaphore(std::uint64_t capacity) : capacity_(capacity), available_(capacity) {}
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;

  // A request above the capacity takes the whole capacity.
  Future<Permit> acquire(std::uint64_t unit_count = 1);

 private:
  struct Request {
    std::uint64_t unit_count;
    Promise<Permit> promise;
  };

  void grant_requests();

  std::uint64_t capacity_;
  std::uint64_t available_;
  std::deque<Request> requests_;
};

}  // namespace twinblk
