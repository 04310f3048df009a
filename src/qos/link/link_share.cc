#include "qos/link/link_share.h"

#include <utility>

#include "qos/link/link_monitor.h"
#include "qos/tuning.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

// A stripe has at most twice the bytes of its data, and destage pays the same price for them. The
// rest is a margin, with which destage keeps up despite the gaps between its rounds.
constexpr double kParityFactor = 2.4;
constexpr double kMinWriteShare = 0.2;
// A burst may spend this much unused time, and at least kMinReservedCredit paid I/Os, so that
// random arrivals below the share do not wait.
constexpr double kCreditSeconds = 0.1;
constexpr double kMinReservedCredit = 32;
constexpr double kMaxDebt = 64;
// A waiting write checks the signal this often.
constexpr double kMaxDelaySeconds = 0.1;
constexpr Duration kPacedDuration = 100ms;

}  // namespace

void LinkShare::set_rate(std::uint64_t paid_iops, std::uint64_t weight) {
  paid_iops_ = std::max(static_cast<double>(paid_iops), 1.0);
  weight_ = std::max(static_cast<double>(weight), 1.0);
}

Congestion LinkShare::get_congestion(TimePoint now) const {
  return monitor_ != nullptr ? monitor_->get_scheduler().get_congestion(LinkDirection::kEgress, now)
                             : Congestion();
}

bool LinkShare::refill_balances(TimePoint now) {
  const Congestion congestion = get_congestion(now);
  if (congestion.price == 0) [[likely]] {
    return false;
  }
  const double seconds = std::max(to_seconds(now - refill_time_), 0.0);
  refill_time_ = std::max(refill_time_, now);
  const auto refill = [seconds](Balance& balance, double rate, double min_credit) {
    balance = {std::min(balance.cost + rate * seconds, std::max(rate * kCreditSeconds, min_credit)),
               rate};
  };
  const double reserved_iops =
      get_tuning().pacing.reservation_margin * paid_iops_ / congestion.reservation_divisor;
  refill(reserved_, reserved_iops, kMinReservedCredit);
  refill(write_minimum_, kMinWriteShare * reserved_iops, 0);
  refill(spare_, weight_ / congestion.price, 0);
  return true;
}

// A request is also charged to balances that it did not wait for, so their debt needs a limit.
void LinkShare::charge_balance(Balance& balance, double cost) {
  balance.cost = std::max(balance.cost - cost, -std::max(balance.rate * kCreditSeconds, kMaxDebt));
}

TimePoint LinkShare::find_write_time(TimePoint now) {
  if (!refill_balances(now)) [[likely]] {
    return now;
  }
  double seconds = kMaxDelaySeconds;
  for (const Balance* balance : {&reserved_, &spare_, &write_minimum_}) {
    seconds = std::min(seconds, -balance->cost / balance->rate);
  }
  if (seconds <= 0) {
    return now;
  }
  delay_time_ = now + to_duration(seconds) + 1us;
  return delay_time_;
}

void LinkShare::record_write(double paid_io_count, std::uint64_t size_bytes, TimePoint now) {
  if (monitor_ == nullptr || !monitor_->get_scheduler().is_measuring(now)) [[likely]] {
    return;
  }
  const bool has_price = refill_balances(now);
  const double data_cost = static_cast<double>(size_bytes) / kPaidIoBytes;
  meter_.record_amount(kParityFactor * data_cost, now);
  const double rate = std::max(has_price ? reserved_.rate : paid_iops_, meter_.get_rate(now));
  monitor_->record_request(
      LinkDirection::kEgress, data_cost,
      {.neutral_price = weight_ / rate, .is_paced = now < delay_time_ + kPacedDuration}, now);
  if (!has_price) {
    return;
  }
  if (reserved_.cost < 0 && spare_.cost >= 0) {
    spare_.cost -= kParityFactor * data_cost;
  } else {
    charge_balance(reserved_, paid_io_count);
    charge_balance(write_minimum_, paid_io_count);
  }
}

void LinkShare::record_read(double paid_io_count, TimePoint now) {
  if (refill_balances(now)) [[unlikely]] {
    charge_balance(reserved_, paid_io_count);
  }
}

const char* LinkShare::find_throttle_reason(TimePoint start_time, TimePoint now) const {
  if (monitor_ != nullptr &&
      monitor_->get_scheduler().get_reservation_divisor(now) > kOversubscribedReservationDivisor) {
    return "link_oversubscribed";
  }
  return delay_time_ > start_time ? "link_saturated" : nullptr;
}

}  // namespace twinblk::qos
