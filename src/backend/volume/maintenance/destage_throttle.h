#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "backend/api/stripe_store.h"
#include "base/synchronization.h"

namespace twinblk::stripe {

// Limits one volume's destage while its collection is behind, and tells the store whether destage
// depends on maintenance, which then must not yield to it.
class DestageThrottle {
 public:
  // Exists while a commit waits for a step of maintenance.
  class CommitWait {
   public:
    explicit CommitWait(DestageThrottle& throttle) : throttle_(throttle) {
      ++throttle_.waiting_commit_count_;
      throttle_.report_state();
    }
    CommitWait(const CommitWait&) = delete;
    CommitWait& operator=(const CommitWait&) = delete;
    ~CommitWait() {
      --throttle_.waiting_commit_count_;
      throttle_.report_state();
    }

   private:
    DestageThrottle& throttle_;
  };

  // Both outlive it. `changed` is notified when has_credit() may have become true.
  DestageThrottle(Condition& changed, StripeStore& store) : changed_(changed), store_(store) {}

  // True if a block may be staged.
  bool has_credit() const { return credit_.value_or(1) > 0; }
  void consume_credit(std::uint64_t block_count) {
    if (credit_) {
      *credit_ -= static_cast<std::int64_t>(block_count);
    }
  }

  // Starts the limit if there is none. The credit becomes at least `min_credit`.
  void add_credit(std::int64_t block_count, std::int64_t min_credit) {
    credit_ = std::max(credit_.value_or(0) + block_count, min_credit);
    report_state();
    changed_.notify_all();
  }
  void remove_limit() {
    if (std::exchange(credit_, std::nullopt)) {
      report_state();
      changed_.notify_all();
    }
  }

 private:
  void report_state() {
    store_.set_destage_waiting(credit_.has_value() || waiting_commit_count_ > 0);
  }

  Condition& changed_;
  StripeStore& store_;
  std::optional<std::int64_t> credit_;  // The blocks that may be staged before more are freed.
  std::uint32_t waiting_commit_count_ = 0;
};

}  // namespace twinblk::stripe
