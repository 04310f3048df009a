#include "base/synchronization.h"

#include <algorithm>

namespace twinblk {

Future<> Condition::wait() {
  if (waiters_.size() == waiters_.capacity()) {
    std::erase_if(waiters_, [](const Promise<void>& waiter) { return !waiter.has_future(); });
  }
  return waiters_.emplace_back().get_future();
}

void Condition::notify_all() {
  for (Promise<void>& waiter : waiters_) {
    waiter.set_value();
  }
  waiters_.clear();
}

Semaphore::Permit::Permit(Semaphore& semaphore, std::uint64_t unit_count)
    : semaphore_(&semaphore), unit_count_(unit_count) {
  semaphore.available_ -= unit_count;
}

Semaphore::Permit::~Permit() {
  if (semaphore_ != nullptr) {
    semaphore_->available_ += unit_count_;
    semaphore_->grant_requests();
  }
}

Future<Semaphore::Permit> Semaphore::acquire(std::uint64_t unit_count) {
  unit_count = std::min(unit_count, capacity_);
  while (!requests_.empty() && !requests_.back().promise.has_future()) {
    requests_.pop_back();
  }
  if (requests_.empty() && unit_count <= available_) {
    return Future<Permit>::make_ready(Permit(*this, unit_count));
  }
  requests_.push_back({unit_count, {}});
  Future<Permit> permit = requests_.back().promise.get_future();
  grant_requests();
  return permit;
}

void Semaphore::grant_requests() {
  while (!requests_.empty()) {
    Request& request = requests_.front();
    if (request.promise.has_future()) {
      if (request.unit_count > available_) {
        return;
      }
      request.promise.set_value(Permit(*this, request.unit_count));
    }
    requests_.pop_front();
  }
}

}  // namespace twinblk
