#include "backend/volume/root_pin.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr Duration kRenewalInterval = kRootPinLifetime / 4;

}  // namespace

RootPin::RootPin(EventLoop& loop, RootRegister& root_register)
    : loop_(loop),
      root_register_(root_register),
      id_(loop.generate_random() | 1),
      deadline_(loop.get_time()),
      renewal_(renew_until_deadline()) {
  COUNT_PROBE("stripe_volume.root_pinned");
}

void RootPin::extend_by(Duration duration) {
  deadline_ = std::max(deadline_, loop_.get_time() + duration);
}

Future<> RootPin::extend_during_reads(const StripeStore& store, Duration timeout) {
  std::uint64_t read_count = store.get_completed_read_count();
  for (TimePoint progress_time = loop_.get_time();;) {
    if (std::exchange(read_count, store.get_completed_read_count()) !=
        store.get_completed_read_count()) {
      progress_time = loop_.get_time();
    }
    if (loop_.get_time() < progress_time + timeout) {
      extend_by(2 * kRenewalInterval);
    }
    co_await loop_.sleep_for(kRenewalInterval);
  }
}

Future<> RootPin::renew_until_deadline() {
  for (Future<> renewal;;) {
    co_await loop_.sleep_for(kRenewalInterval);
    if (loop_.get_time() >= deadline_) {
      co_return;
    }
    renewal = root_register_.renew_pin(id_);
  }
}

}  // namespace twinblk::stripe
