#pragma once

#include <cstdint>

#include "backend/api/root_register.h"
#include "backend/api/stripe_store.h"
#include "io/loop/event_loop.h"

namespace twinblk::stripe {

// Asks a volume's lease holder to delete no stripe of the root that is read with get_id(). The pin
// ends for good soon after its last extension, so an idle, hung or dead reader keeps no space.
class RootPin {
 public:
  // The references outlive it.
  RootPin(EventLoop& loop, RootRegister& root_register);
  RootPin(const RootPin&) = delete;
  RootPin& operator=(const RootPin&) = delete;

  std::uint64_t get_id() const { return id_; }
  void extend_by(Duration duration);
  // Extends it while `store` completes a read in every `timeout`. It never completes. This object
  // and `store` outlive the Future.
  Future<> extend_during_reads(const StripeStore& store, Duration timeout);

 private:
  Future<> renew_until_deadline();

  EventLoop& loop_;
  RootRegister& root_register_;
  const std::uint64_t id_;
  TimePoint deadline_;
  Future<> renewal_;
};

}  // namespace twinblk::stripe
