#include "qos/volume_pacer.h"

#include <bit>

#include "qos/tuning.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

// Between these divisors a reservation loses its overhead. With its margin, overhead therefore
// takes less than 5% of another volume's paid rate.
constexpr double kFullOverheadDivisor = 1.025;
constexpr double kMaxOverheadDivisor = 1.07;
// One paid I/O may need four reads and a map page for each, or a read of eight units to decode.
constexpr double kMaxLookupRatio = 7;
// A clone divides one paid I/O into at most four reads.
constexpr double kMaxSplitRatio = 3;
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
constexpr double kMaxReservedDebtSeconds = 0.5;
constexpr double kMaxWriteBalanceSeconds = 0.02;
// A volume that is paced at its reservation has a slack near zero.
constexpr Duration kBehindSlack = -5ms;
// A writer is close to its reservation below this multiple of it.
constexpr double kBehindWriteFactor = 1.5;
// Reads leave the reservation to the next batch for at most this long beyond the batches' latency.
constexpr Duration kMinBatchGap = 50ms;
constexpr double kMinSpareFraction = 0.04;
constexpr Duration kMaxBatchLatency = 500ms;
// Reads and writes each get at least this share of the rate while both wait.
constexpr double kMinShare = 0.1;
// Below Tuning::Pacing::reservation_margin, so that destage reduces a backlog even without spare
// capacity.
constexpr double kGuestReservationMargin = 1.01;
// Reads are delayed for at most this much of the guest's earlier writes.
constexpr Duration kMaxGuestLead = 30ms;
constexpr double kMinGuestLeadCost = 6;
constexpr std::uint64_t kMinReadWindowCost = 32;
// One read holds this much of the present rate.
constexpr Duration kReadPieceDuration = 5ms;
constexpr std::uint64_t kMinReadPieceCost = 4;

}  // namespace

VolumePacer::Turn::~Turn() {
  if (pacer_ != nullptr) {
    pacer_->is_turn_taken_ = false;
    pacer_->dispatch_turns();
  }
}

void VolumePacer::set_options(const PacerOptions& options) {
  const double reserved_ratio = options_.paid_iops / options.paid_iops;
  const double weight_ratio = options_.weight / options.weight;
  options_ = options;
  if (!options.is_write_urgent) {
    urgent_batch_end_.reset();
  }
  const TimePoint now = loop_.get_time();
  const auto reduce_debt = [now](TimePoint& clock, double ratio) {
    if (clock > now && ratio < 1) {
      clock = now + to_duration(to_seconds(clock - now) * ratio);
    }
  };
  reduce_debt(reserved_clock_, reserved_ratio);
  reduce_debt(spare_clock_, weight_ratio);
  dispatch_turns();
}

double VolumePacer::get_overhead_fraction() const {
  return std::clamp(
      (kMaxOverheadDivisor - reservation_divisor_) / (kMaxOverheadDivisor - kFullOverheadDivisor),
      0.0, 1.0);
}

double VolumePacer::get_reserved_iops() const {
  return options_.paid_iops *
         (1 + get_overhead_fraction() * (options_.overhead_ratio + lookup_ratio_));
}

void VolumePacer::record_overhead_reads(double cost, TimePoint now) {
  overhead_read_meter_.record_amount(cost, now);
  update_lookup_ratio(now);
}

void VolumePacer::record_split_reads(double cost, TimePoint now) {
  split_read_meter_.record_amount(cost, now);
  update_lookup_ratio(now);
}

void VolumePacer::update_lookup_ratio(TimePoint now) {
  const double lookup_iops = overhead_read_meter_.get_rate(now);
  // Cache hits are divided too, but must not raise the reservation of writes.
  const double read_iops = std::max(get_iops(now) - write_meter_.get_rate(now), 0.0);
  const double split_iops =
      std::min(split_read_meter_.get_rate(now), read_iops * kMaxSplitRatio / (1 + kMaxSplitRatio));
  const double iops = lookup_iops + split_iops;
  lookup_ratio_ = iops < 1 ? 0
                           : iops / std::max(get_iops(now) - iops, lookup_iops / kMaxLookupRatio +
                                                                       split_iops / kMaxSplitRatio);
}

double VolumePacer::get_target_iops(TimePoint now) const {
  const double allowed_iops = get_reserved_iops() / reservation_divisor_ +
                              options_.weight / std::max(write_price_, 1 / kMaxPrice);
  return std::clamp(allowed_iops, get_iops(now), kPeakRateFactor * get_iops(now));
}

double VolumePacer::get_neutral_price(TimePoint now) const {
  return options_.weight / std::max(get_reserved_iops() / reservation_divisor_, get_iops(now));
}

Future<VolumePacer::Turn> VolumePacer::acquire_turn(Traffic traffic) {
  Future<Turn> turn = get_queue(traffic).emplace_back().get_future();
  dispatch_turns();
  return turn;
}

RequestTag VolumePacer::charge_request(Traffic traffic, double cost, Congestion congestion,
                                       TimePoint now) {
  const double paid_seconds = cost / (get_tuning().pacing.reservation_margin * get_reserved_iops());
  const Duration reserved_time =
      to_duration(std::min(paid_seconds * congestion.reservation_divisor,
                           std::max(paid_seconds, kMaxReservedDebtSeconds)));
  if (now != charge_time_) {
    const Duration gap = now - charge_time_;
    credit_limit_ =
        std::clamp(credit_limit_ + (gap > kBusyCredit ? gap : -gap), kBusyCredit, kCredit);
    // Writes pause between their batches however busy the volume is.
    const TimePoint oldest_credit = now - (traffic == Traffic::kRead ? credit_limit_ : kCredit);
    spare_clock_ = std::max(spare_clock_, oldest_credit);
    const Duration reserved_credit =
        options_.is_write_urgent ? std::max(kCredit, 2 * batch_latency_) : kCredit;
    reserved_clock_ =
        std::max(reserved_clock_,
                 congestion.reservation_divisor > 1 ? oldest_credit : now - reserved_credit);
    charge_time_ = now;
  }
  if (reserved_clock_ <= std::max(now, spare_clock_)) {
    reserved_clock_ += reserved_time;
  } else {
    spare_clock_ +=
        to_duration(std::min({cost * congestion.price / options_.weight,
                              kMaxSpareDebtFactor * paid_seconds, kMaxSpareDebtSeconds}));
  }
  write_price_ += traffic == Traffic::kRead ? 0 : (congestion.price - write_price_) / 8;
  if (traffic == Traffic::kWrite && congestion.price > 0) {
    const double iops = get_reserved_iops() + options_.weight / write_price_;
    peak_clock_ = std::max(peak_clock_, now - 2 * kWriteBatchInterval) +
                  to_duration(std::min(cost / (kPeakRateFactor * iops), paid_seconds));
  }
  const Duration slack = std::clamp(deadline_clock_ - now, kMinSlack, kMaxSlack);
  deadline_clock_ = now + std::min(slack + reserved_time, std::max(kMaxSlack, reserved_time));

  const bool is_read = traffic == Traffic::kRead;
  batch_cost_ += is_read ? 0 : cost;
  write_time_ = is_read ? write_time_ : now;
  const double write_share = get_write_share(now);
  mean_price_ += (congestion.price - mean_price_) / 16;
  mean_write_share_ += (write_share - mean_write_share_) / 32;
  if (is_read) {
    advance_guest_clock(cost, now);
  }
  if (options_.is_write_urgent || has_waiter(is_read ? Traffic::kWrite : Traffic::kRead)) {
    const double limit = cost + get_max_write_balance();
    write_balance_ += cost * (is_read ? write_share : write_share - 1);
    write_balance_ = std::clamp(write_balance_, -limit, limit);
  }
  reservation_divisor_ += (congestion.reservation_divisor - reservation_divisor_) / 32;
  meter_.record_amount(cost, now);
  if (!is_read) {
    write_meter_.record_amount(cost, now);
  }
  if (lookup_ratio_ > 0) {
    update_lookup_ratio(now);
  }
  // A read can avoid an expensive shard, but destage cannot: the mean price sets its rate.
  const double reserved_price =
      (is_read ? congestion.price : write_price_) * get_reserved_iops() / reservation_divisor_;
  // A volume with few outstanding reads needs a low latency for its rate, even above its
  // reservation.
  const Duration budget = is_read ? std::min(compute_read_budget(cost, 1), kMaxSlack) : kMaxSlack;
  reserved_slack_ = slack;
  spare_fraction_ = options_.weight / (options_.weight + reserved_price);
  // Destage's own progress must not delay the reads of a guest that is below its reservation.
  const bool is_guest_first =
      is_read && options_.is_write_urgent && options_.min_write_share <= kBoundShare;
  const Duration guest_slack = is_guest_first ? std::max(guest_clock_ - now, kMinSlack) : kMaxSlack;
  return {.slack = std::min({slack, budget, guest_slack}),
          .neutral_price = get_neutral_price(now),
          .spare_fraction = spare_fraction_,
          .is_paced = now < delay_time_ + kCredit,
          .latency_budget = is_write_bound() ? kMaxSlack : budget};
}

void VolumePacer::advance_guest_clock(double cost, TimePoint now) {
  // Half of the spare rate is the guest's, and the other half reduces the backlog.
  const double iops = kGuestReservationMargin * get_reserved_iops() / reservation_divisor_ +
                      options_.weight / (2 * std::max(mean_price_, 1 / kMaxPrice));
  guest_clock_ = std::min(std::max(guest_clock_, now - kCredit) + to_duration(cost / iops),
                          now + std::max(kMaxGuestLead, to_duration(kMinGuestLeadCost / iops)));
}

double VolumePacer::get_write_share(TimePoint now) const {
  const bool is_write_first = options_.is_write_urgent && guest_clock_ > now;
  return std::clamp(is_write_first ? 1 : options_.min_write_share, kMinShare, 1 - kMinShare);
}

Duration VolumePacer::compute_read_budget(double cost, std::size_t unsent_count) {
  const std::size_t read_count =
      active_read_count_ + unsent_count + get_queue(Traffic::kRead).size();
  return compute_budget(cost * static_cast<double>(read_count));
}

Duration VolumePacer::compute_budget(double outstanding_cost) const {
  return to_duration(outstanding_cost * reservation_divisor_ / get_reserved_iops());
}

void VolumePacer::start_batch(TimePoint now) {
  batch_cost_ = 0;
  batch_gap_ = now - std::exchange(urgent_batch_end_, std::nullopt).value_or(now);
}

void VolumePacer::finish_batch(TimePoint now) {
  batch_latency_ += (std::min(now - write_time_, kMaxBatchLatency) - batch_latency_) / 2;
  urgent_batch_end_ = options_.is_write_urgent ? std::optional(now) : std::nullopt;
}

double VolumePacer::record_response(Traffic traffic, double cost, ReservationMonitor::Sample sample,
                                    TimePoint now) {
  if (traffic == Traffic::kRead) {
    read_concurrency_.record_response(sample.latency, active_read_count_, now);
  }
  if (traffic == Traffic::kWrite ? !options_.is_write_urgent : is_write_bound()) {
    return 0;
  }
  // Sending a paced batch takes a part of its time, and only the rest is available for latency.
  sample.budget = traffic == Traffic::kWrite ? compute_budget(cost * (1 - 1 / kPeakRateFactor))
                                             : compute_read_budget(cost, 0);
  sample.latency += traffic == Traffic::kWrite ? batch_gap_ : 0s;
  // One batch can repay the whole lag that the slack remembers, so the rate decides for writes.
  sample.is_behind = traffic == Traffic::kWrite
                         ? get_iops(now) < kBehindWriteFactor * get_reserved_iops()
                         : reserved_slack_ < kBehindSlack && read_concurrency_.is_near_peak(now);
  sample.has_spare_share = spare_fraction_ > kMinSpareFraction;
  return monitors_[to_integer(traffic)].record_sample(sample, now);
}

double VolumePacer::get_max_write_balance() const {
  return kMaxWriteBalanceSeconds * get_reserved_iops();
}

bool VolumePacer::has_waiter(Traffic traffic) {
  Queue& queue = get_queue(traffic);
  while (!queue.empty() && !queue.front().has_future()) {
    queue.pop_front();
  }
  return !queue.empty();
}

double VolumePacer::get_window_cost() const {
  return std::max(
      {static_cast<double>(kMinReadWindowCost),
       get_reserved_iops() / reservation_divisor_ * to_seconds(get_tuning().pacing.reserved_window),
       get_iops(loop_.get_time()) * to_seconds(get_tuning().pacing.spare_window)});
}

bool VolumePacer::is_read_window_full() const {
  return read_window_cost_ >= kMinReadWindowCost &&
         static_cast<double>(read_window_cost_) >= get_window_cost();
}

void VolumePacer::release_read_window(std::uint64_t cost) {
  if (std::exchange(read_window_cost_, read_window_cost_ - cost) >= kMinReadWindowCost) {
    dispatch_turns();
  }
}

std::uint64_t VolumePacer::get_max_read_cost(TimePoint now) const {
  return std::max(
      kMinReadPieceCost,
      std::bit_floor(static_cast<std::uint64_t>(get_iops(now) * to_seconds(kReadPieceDuration))));
}

TimePoint VolumePacer::grant_turn() {
  const bool has_read = has_waiter(Traffic::kRead) && !is_read_window_full();
  const bool has_write = has_waiter(Traffic::kWrite);
  if (is_turn_taken_ || (!has_read && !has_write)) {
    return TimePoint::max();
  }
  const bool is_write = has_write && (!has_read || write_balance_ > 0);
  TimePoint due_time =
      is_write ? get_write_time() + kWriteBatchInterval : std::min(reserved_clock_, spare_clock_);
  const TimePoint now = loop_.get_time();
  if (!has_write && options_.is_write_urgent && write_balance_ > 0 && spare_fraction_ < 1) {
    // Saves the reservation for the next batch, but no more than a batch uses.
    const TimePoint batch_time = std::min(write_time_ + kMinBatchGap + batch_latency_,
                                          reserved_clock_ + compute_budget(batch_cost_));
    due_time = std::max(due_time, options_.min_write_share > kBoundShare
                                      ? batch_time
                                      : std::min(batch_time, guest_clock_));
  }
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
