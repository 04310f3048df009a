#include "qos/volume_pacer.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

// Without this margin, a volume that runs at exactly its paid rate never repays a backlog.
constexpr double kFloorMargin = 1.02;
// Unused time that a volume may spend later. It covers the gap between two destage rounds.
constexpr Duration kCredit = -kMinSlack;
// A volume that keeps sending saves less, or it would follow a rising price too late.
constexpr Duration kBusyCredit = 10ms;
// Writes wait for this much credit, so that one message carries several extents.
constexpr Duration kWriteBatchInterval = 4ms;
// Destage catches up after the gap between two rounds at this multiple of its rate. A burst would
// lengthen the queue, and with it the next gap.
constexpr double kPeakRateFactor = 2;
constexpr Duration kMinTimerDelay = 250us;
// These limit the effect of a signal that has since fallen.
constexpr double kMaxSpareDebtSeconds = 2;
constexpr double kMaxSpareDebtFactor = 200;  // Times the request's duration at the paid rate.
constexpr double kMaxFloorDebtSeconds = 0.5;
constexpr double kMaxWriteBalanceSeconds = 0.02;

}  // namespace

VolumePacer::Turn::~Turn() {
  if (pacer_ != nullptr) {
    pacer_->is_turn_taken_ = false;
    pacer_->dispatch_turns();
  }
}

void VolumePacer::set_options(const PacerOptions& options) {
  const double floor_ratio = options_.paid_iops / options.paid_iops;
  const double weight_ratio = options_.weight / options.weight;
  options_ = options;
  const TimePoint now = loop_.get_time();
  const auto reduce_debt = [now](TimePoint& clock, double ratio) {
    if (clock > now && ratio < 1) {
      clock = now + to_duration(to_seconds(clock - now) * ratio);
    }
  };
  reduce_debt(floor_clock_, floor_ratio);
  reduce_debt(spare_clock_, weight_ratio);
  dispatch_turns();
}

double VolumePacer::get_neutral_price(TimePoint now) const {
  return options_.weight / std::max(options_.paid_iops / floor_divisor_, get_iops(now));
}

Future<VolumePacer::Turn> VolumePacer::acquire_turn(Traffic traffic) {
  Future<Turn> turn = get_queue(traffic).emplace_back().get_future();
  dispatch_turns();
  return turn;
}

RequestTag VolumePacer::charge_request(Traffic traffic, double cost, Congestion congestion,
                                       TimePoint now) {
  const double paid_seconds = cost / (kFloorMargin * options_.paid_iops);
  const Duration floor_time = to_duration(std::min(paid_seconds * congestion.floor_divisor,
                                                   std::max(paid_seconds, kMaxFloorDebtSeconds)));
  if (now != charge_time_) {
    const Duration gap = now - charge_time_;
    credit_limit_ =
        std::clamp(credit_limit_ + (gap > kBusyCredit ? gap : -gap), kBusyCredit, kCredit);
    const TimePoint oldest_credit = now - credit_limit_;
    spare_clock_ = std::max(spare_clock_, oldest_credit);
    floor_clock_ =
        std::max(floor_clock_, congestion.floor_divisor > 1 ? oldest_credit : now - kCredit);
    charge_time_ = now;
  }
  if (floor_clock_ <= std::max(now, spare_clock_)) {
    floor_clock_ += floor_time;
  } else {
    spare_clock_ +=
        to_duration(std::min({cost * congestion.price / options_.weight,
                              kMaxSpareDebtFactor * paid_seconds, kMaxSpareDebtSeconds}));
  }
  write_price_ += traffic == Traffic::kRead ? 0 : (congestion.price - write_price_) / 8;
  if (traffic == Traffic::kWrite && congestion.price > 0) {
    const double iops = options_.paid_iops + options_.weight / write_price_;
    peak_clock_ = std::max(peak_clock_, now - 2 * kWriteBatchInterval) +
                  to_duration(std::min(cost / (kPeakRateFactor * iops), paid_seconds));
  }
  const Duration slack = std::clamp(deadline_clock_ - now, kMinSlack, kMaxSlack);
  deadline_clock_ = now + std::min(slack + floor_time, std::max(kMaxSlack, floor_time));

  const bool is_read = traffic == Traffic::kRead;
  if (has_waiter(is_read ? Traffic::kWrite : Traffic::kRead)) {
    const double limit = cost + kMaxWriteBalanceSeconds * options_.paid_iops;
    write_balance_ += cost * (is_read ? options_.write_share : options_.write_share - 1);
    write_balance_ = std::clamp(write_balance_, -limit, limit);
  }
  floor_divisor_ += (congestion.floor_divisor - floor_divisor_) / 32;
  meter_.record_amount(cost, now);
  // A read can avoid an expensive shard, but destage cannot: the mean price sets its rate.
  const double floor_price =
      (is_read ? congestion.price : write_price_) * options_.paid_iops / floor_divisor_;
  return {slack, get_neutral_price(now), options_.weight / (options_.weight + floor_price),
          now < delay_time_ + kCredit};
}

bool VolumePacer::has_waiter(Traffic traffic) {
  Queue& queue = get_queue(traffic);
  while (!queue.empty() && !queue.front().has_future()) {
    queue.pop_front();
  }
  return !queue.empty();
}

TimePoint VolumePacer::grant_turn() {
  const bool has_read = has_waiter(Traffic::kRead);
  const bool has_write = has_waiter(Traffic::kWrite);
  if (is_turn_taken_ || (!has_read && !has_write)) {
    return TimePoint::max();
  }
  const bool is_write = has_write && (!has_read || write_balance_ > 0);
  const TimePoint due_time =
      is_write ? get_write_time() + kWriteBatchInterval : std::min(floor_clock_, spare_clock_);
  const TimePoint now = loop_.get_time();
  if (due_time > now) {
    delay_time_ = due_time;
    request_delayed_.notify_all();
    return std::max(due_time, now + kMinTimerDelay);
  }
  Queue& queue = get_queue(is_write ? Traffic::kWrite : Traffic::kRead);
  queue.front().set_value(Turn(*this));
  queue.pop_front();
  return TimePoint::max();
}

void VolumePacer::dispatch_turns() {
  const TimePoint time = grant_turn();
  if (time != TimePoint::max() && (!timer_.is_pending() || time < timer_time_)) {
    timer_ = grant_turn_later(time);
  }
}

Future<> VolumePacer::grant_turn_later(TimePoint time) {
  while (time != TimePoint::max()) {
    timer_time_ = time;
    co_await loop_.sleep_until(time);
    time = grant_turn();
  }
}

}  // namespace twinblk::qos
