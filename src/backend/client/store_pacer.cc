#include "backend/client/store_pacer.h"

#include "backend/api/volume_rate.h"
#include "qos/tuning.h"

namespace twinblk::stripe {
namespace {

constexpr double kBlocksPerPaidIo = static_cast<double>(kPaidIoBytes) / kBlockSize;
// The part of its reservation that maintenance keeps while the guest only reads.
constexpr double kMinWriteFraction = 0.5;
// About one round of collection.
constexpr double kMaxUnusedCost = 8192;
// On a queued path, maintenance keeps this part of what remains without its factor.
constexpr double kQueuedPathFraction = 0.5;
// Urgent destage that writes nothing for so long waits for maintenance in some other way, such as
// for the commit of a round. On a queued path, an update of the root can take nearly as long.
constexpr Duration kMaxDestageGap = std::chrono::milliseconds(400);

qos::RequestTag mark_as_maintenance(qos::RequestTag tag) {
  tag.slack = tag.latency_budget = qos::kMaxSlack;
  tag.is_overhead = true;
  return tag;
}

}  // namespace

void StorePacer::set_rate(const VolumeRate& rate) {
  rate_ = rate;
  apply_volume_rate(rate, guest_write_count_, guest_.pacer, loop_.get_time());
  update_maintenance_rate();
}

void StorePacer::update_maintenance_rate() {
  qos::PacerOptions options = make_pacer_options(rate_.paid_iops, rate_.weight);
  const double cost_per_paid_io =
      (1 + rate_.overhead_ratio) / (kBlocksPerPaidIo * paid_ios_per_block_);
  const double factor = qos::get_tuning().pacing.maintenance_factor;
  // The part of the paid rate that the guest spends on reads leaves no garbage.
  const double read_fraction =
      read_meter_.get_rate(loop_.get_time()) / options.paid_iops - rate_.overhead_ratio;
  // Commits wait for maintenance, so it keeps at least the share that a backlog gives to destage.
  const double write_fraction =
      std::clamp(std::max(1 - read_fraction, rate_.destage_share), kMinWriteFraction, 1.0);
  options.paid_iops *= factor * std::min(cost_per_paid_io, 1.0) * write_fraction;
  // Most of its bytes are read, at half the price of a write or less.
  options.weight *= factor / 2;
  options.min_write_share = 0.5;
  maintenance_.pacer.set_options(options);
}

// Maintenance gives up its factor before the divisor reaches one that costs any guest its rate. A
// link or a CPU has no divisor, so there a queue is the signal.
qos::Congestion StorePacer::adjust_for_maintenance(qos::Congestion congestion) {
  const TimePoint now = loop_.get_time();
  destage_time_ = guest_.write_page_count > 0 ? now : destage_time_;
  const bool should_yield = congestion.is_path_queued && rate_.is_destage_urgent &&
                            !is_destage_waiting_ && now - destage_time_ <= kMaxDestageGap;
  const double factor = qos::get_tuning().pacing.maintenance_factor;
  congestion.reservation_divisor *=
      should_yield
          ? factor / kQueuedPathFraction
          : std::min(std::pow(congestion.reservation_divisor, qos::kOverheadDivisorExponent),
                     factor);
  return congestion;
}

void StorePacer::begin_commit(Sequence sequence) {
  commit_sequence_ = sequence;
  sent_page_count_ = 0;
}

BackendThrottling StorePacer::describe_throttling(const qos::CongestionTable& congestion) const {
  BackendThrottling throttling =
      twinblk::describe_throttling(guest_.pacer, congestion, loop_.get_time());
  throttling.commit_sequence = commit_sequence_;
  throttling.sent_block_count = sent_page_count_;
  return throttling;
}

void StorePacer::record_destage(std::span<const Extent> extents) {
  std::uint64_t paid_io_count = 0;
  std::uint64_t block_count = 0;
  for (const Extent& extent : extents) {
    if (!extent.is_zero()) {
      paid_io_count += count_paid_ios(extent.range.get_size_bytes());
      block_count += extent.range.count;
    }
  }
  if (block_count == 0) {
    return;
  }
  sampled_block_count_ = std::min<std::uint64_t>(sampled_block_count_, kMaxStripePageCount);
  const double io_count = paid_ios_per_block_ * static_cast<double>(sampled_block_count_) +
                          static_cast<double>(paid_io_count);
  sampled_block_count_ += block_count;
  paid_ios_per_block_ = io_count / static_cast<double>(sampled_block_count_);
  update_maintenance_rate();
}

StorePacer::GuestRead::GuestRead(StorePacer& pacer, BlockRange range)
    : pacer_(pacer), paid_io_count_(count_paid_ios(range.get_size_bytes())) {
  pacer_.guest_read_cost_ += paid_io_count_;
  pacer_.unused_read_cost_ += paid_io_count_;
}

StorePacer::GuestRead::~GuestRead() {
  pacer_.guest_read_cost_ -= paid_io_count_;
  pacer_.unused_read_cost_ = std::min(pacer_.unused_read_cost_, pacer_.guest_read_cost_);
}

double StorePacer::get_write_cost(Traffic traffic, std::uint64_t page_count) const {
  return static_cast<double>(page_count) *
         (traffic == Traffic::kBackground ? 1 / kBlocksPerPaidIo : paid_ios_per_block_);
}

// It charges a little in each turn, so that no read waits for the debt of a whole stripe.
Future<qos::RequestTag> StorePacer::charge_in_steps(qos::VolumePacer& pacer, double cost,
                                                    qos::Congestion congestion) {
  constexpr double kMaxStepCost = 4;
  qos::RequestTag tag;
  while (cost > 0) {
    const qos::VolumePacer::Turn turn = co_await pacer.acquire_turn(qos::Traffic::kWrite);
    const TimePoint now = loop_.get_time();
    do {
      const double step_cost = std::min(cost, kMaxStepCost);
      tag = pacer.charge_request(qos::Traffic::kWrite, step_cost, congestion, now);
      cost -= step_cost;
    } while (cost > 0 && pacer.has_credit(now));
  }
  co_return tag;
}

Future<> StorePacer::pay_for_overhead(double cost, qos::Congestion congestion) {
  const double covered_cost = std::min(cost, unused_cost_);
  unused_cost_ -= covered_cost;
  if (congestion.reservation_divisor > qos::kOversubscribedReservationDivisor) {
    const Semaphore::Permit permit = co_await overhead_order_.acquire();
    co_await charge_in_steps(guest_.pacer, cost - covered_cost, congestion);
  }
}

Future<qos::RequestTag> StorePacer::pay_for_write(Traffic traffic, std::uint64_t page_count,
                                                  qos::Congestion congestion) {
  const double device_cost = static_cast<double>(page_count) / kBlocksPerPaidIo;
  if (traffic == Traffic::kBackground) {
    co_await pay_for_overhead(device_cost, congestion);
    const qos::RequestTag tag = co_await charge_in_steps(maintenance_.pacer, device_cost,
                                                         adjust_for_maintenance(congestion));
    co_return mark_as_maintenance(tag);
  }
  const double cost = get_write_cost(traffic, page_count);
  unused_cost_ = std::clamp(unused_cost_ + cost - device_cost, 0.0, kMaxUnusedCost);
  congestion.price *= device_cost / cost;
  const qos::RequestTag tag = co_await charge_in_steps(guest_.pacer, cost, congestion);
  sent_page_count_ += page_count;
  destage_time_ = loop_.get_time();
  co_return tag;
}

Future<qos::VolumePacer::Turn> StorePacer::acquire_maintenance_turn(double cost,
                                                                    qos::Congestion congestion) {
  // Only the next read pays, so that the overhead follows the present divisor.
  const Semaphore::Permit permit = co_await maintenance_read_order_.acquire();
  update_maintenance_rate();
  co_await pay_for_overhead(cost, congestion);
  co_return co_await maintenance_.pacer.acquire_turn(qos::Traffic::kRead);
}

Future<qos::VolumePacer::Turn> StorePacer::acquire_read_turn(Traffic traffic, std::uint64_t cost,
                                                             qos::Congestion congestion) {
  return traffic == Traffic::kBackground
             ? acquire_maintenance_turn(static_cast<double>(cost), congestion)
             : guest_.pacer.acquire_turn(qos::Traffic::kRead);
}

qos::RequestTag StorePacer::charge_read(Traffic traffic, std::uint64_t cost,
                                        qos::Congestion congestion) {
  const TimePoint now = loop_.get_time();
  if (is_divisor_ignored_) {
    congestion.reservation_divisor = 1;
  }
  qos::RequestTag tag = get_flow(traffic).pacer.charge_request(
      qos::Traffic::kRead, static_cast<double>(cost),
      traffic == Traffic::kBackground ? adjust_for_maintenance(congestion) : congestion, now);
  if (traffic == Traffic::kBackground) {
    return mark_as_maintenance(tag);
  }
  const std::uint64_t paid_cost = std::min(cost, unused_read_cost_);
  unused_read_cost_ -= paid_cost;
  read_meter_.record_amount(static_cast<double>(paid_cost), now);
  if (guest_read_cost_ > 0 && paid_cost < cost) {
    guest_.pacer.record_overhead_reads(static_cast<double>(cost - paid_cost), now);
    tag.is_overhead = 2 * paid_cost < cost;
  }
  return tag;
}

}  // namespace twinblk::stripe
