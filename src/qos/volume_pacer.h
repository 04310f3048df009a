#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "base/synchronization.h"
#include "io/loop/event_loop.h"
#include "qos/rate_meter.h"
#include "qos/reservation_monitor.h"
#include "qos/signals.h"

namespace twinblk::qos {

enum class Traffic : std::uint8_t { kRead, kWrite };

struct PacerOptions {
  double paid_iops = 1;
  double weight = 1;
  // The least share of the rate that writes get while reads also wait.
  double min_write_share = 0;
  // Writes are backlogged, so they keep their share across the gaps between their batches.
  bool is_write_urgent = false;
  double overhead_ratio = 0;  // The reservation grows by this fraction while the reservations fit.
};

// The host's half of the rate controller: it limits one volume's backend traffic to its reservation
// plus its weight divided by the price, and gives each request a deadline. Nothing waits at a zero
// price, except for reads beyond the volume's window, which bounds the queues of the storage shards
// before a price takes effect.
//
// Reads go first. Urgent writes take their turns only while the guest's own reads and writes are
// ahead of its reservation, so the dirty budget absorbs changes of the guest's mix.
//
// A request is charged after it gets its turn, and the next one waits for that debt. Waiting for a
// request's own price would spend the whole reservation on the most congested shard.
class VolumePacer {
 public:
  // The exclusive right to send. Release it without suspending. The pacer outlives it.
  class Turn {
   public:
    explicit Turn(VolumePacer& pacer) : pacer_(&pacer) { pacer.is_turn_taken_ = true; }
    Turn(Turn&& other) noexcept : pacer_(std::exchange(other.pacer_, nullptr)) {}
    Turn& operator=(Turn&&) = delete;
    ~Turn();

   private:
    VolumePacer* pacer_;
  };

  explicit VolumePacer(EventLoop& loop) : loop_(loop) {}

  void set_options(const PacerOptions& options);

  Future<Turn> acquire_turn(Traffic traffic);
  // Accounts for a request of `cost` paid I/Os. For a write, the price is the sum of its replicas'.
  RequestTag charge_request(Traffic traffic, double cost, Congestion congestion, TimePoint now);
  // True if the holder of a turn may send another write.
  bool has_credit(TimePoint now) const { return get_write_time() <= now; }

  // Accounts for writes that the guest has completed, and that destage will send later.
  void record_guest_writes(double cost, TimePoint now) { advance_guest_clock(cost, now); }
  // The reservation grows by the reads that no guest pays for, as for PacerOptions::overhead_ratio.
  void record_overhead_reads(double cost, TimePoint now);
  // The reservation also grows by the cost of dividing reads between a clone and its image.
  void record_split_reads(double cost, TimePoint now);
  // The holder of a turn adds its read to the window, and removes it when it no longer queues.
  void occupy_read_window(std::uint64_t cost) { read_window_cost_ += cost; }
  void release_read_window(std::uint64_t cost);
  // The paid I/Os to which a larger read is divided, so that it delays no other volume for long.
  std::uint64_t get_max_read_cost(TimePoint now) const;
  // Call them around each read that has had its turn.
  void start_read() { ++active_read_count_; }
  void finish_read() { --active_read_count_; }
  // Call them around each batch of writes.
  void start_batch(TimePoint now);
  void finish_batch(TimePoint now);
  // Returns the reservation pressure. `cost` is that of the read, or of the write's whole batch.
  double record_response(Traffic traffic, double cost, ReservationMonitor::Sample sample,
                         TimePoint now);

  double get_iops(TimePoint now) const { return meter_.get_rate(now); }
  // The present rate, raised towards the one that the price allows for writes.
  double get_target_iops(TimePoint now) const;
  double get_neutral_price(TimePoint now) const;
  // The recent mean over the requests.
  double get_reservation_divisor() const { return reservation_divisor_; }
  // The part of the overhead that the reservation covers. It falls to zero if the reservations do
  // not fit.
  double get_overhead_fraction() const;
  // The paid I/Os that may be in flight.
  double get_window_cost() const;
  // The recent mean time from a batch's last turn to its completion.
  Duration get_batch_latency() const { return batch_latency_; }
  // Completes when a request next has to wait for credit.
  Future<> wait_for_delay() { return request_delayed_.wait(); }

 private:
  static constexpr double kBoundShare = 0.25;
  static constexpr Duration kRateTimeConstant = std::chrono::milliseconds(200);

  using Queue = std::deque<Promise<Turn>>;

  Queue& get_queue(Traffic traffic) { return queues_[to_integer(traffic)]; }
  double get_reserved_iops() const;
  TimePoint get_write_time() const {
    return std::max(peak_clock_, std::min(reserved_clock_, spare_clock_));
  }
  // The highest latency at which the outstanding requests reach the reservation.
  Duration compute_budget(double outstanding_cost) const;
  Duration compute_read_budget(double cost, std::size_t unsent_count);
  // If so, the number of outstanding reads says nothing about the latency that they need.
  bool is_write_bound() const {
    return options_.is_write_urgent && mean_write_share_ > kBoundShare;
  }
  void update_lookup_ratio(TimePoint now);
  void advance_guest_clock(double cost, TimePoint now);
  double get_write_share(TimePoint now) const;
  double get_max_write_balance() const;
  bool has_waiter(Traffic traffic);
  bool is_read_window_full() const;
  // Returns when to call it again; TimePoint::max() means after the next request or turn.
  TimePoint grant_turn();
  void dispatch_turns();
  Future<> grant_turn_later(TimePoint time);

  EventLoop& loop_;
  PacerOptions options_;
  // The times at which the reservation and the spare share are out of debt.
  TimePoint reserved_clock_;
  TimePoint spare_clock_;
  // Like reserved_clock_, but every request advances it.
  TimePoint deadline_clock_;
  // The guest's read misses and writes advance it. It is in the past while the guest is slow.
  TimePoint guest_clock_;
  TimePoint peak_clock_;  // For writes.
  TimePoint charge_time_;
  std::optional<TimePoint> urgent_batch_end_;
  // The time that a backlog of writes waited for the host's thread before the current batch.
  Duration batch_gap_{};
  Duration batch_latency_{};
  double batch_cost_ = 0;  // Of the writes since the latest batch started.
  TimePoint write_time_;   // Of the latest write.
  Duration credit_limit_{};
  TimePoint delay_time_ = TimePoint::min();  // The end of the latest wait for credit.
  double reservation_divisor_ = 1;
  double mean_price_ = 0;
  double write_price_ = 0;
  double mean_write_share_ = 0;
  double write_balance_ = 0;  // Positive if writes have had less than their share.
  RateMeter meter_{kRateTimeConstant};
  RateMeter overhead_read_meter_{kRateTimeConstant};
  RateMeter split_read_meter_{kRateTimeConstant};
  RateMeter write_meter_{kRateTimeConstant};
  double lookup_ratio_ = 0;  // Like PacerOptions::overhead_ratio, for those kinds of read.
  // Of the latest request.
  Duration reserved_slack_{};
  double spare_fraction_ = 1;
  std::size_t active_read_count_ = 0;
  std::uint64_t read_window_cost_ = 0;
  std::array<ReservationMonitor, 2> monitors_;
  ConcurrencyMonitor read_concurrency_;
  bool is_turn_taken_ = false;
  Condition request_delayed_;
  std::array<Queue, 2> queues_;  // Bounded by the callers' outstanding requests.
  TimePoint timer_time_;
  Future<> timer_;
};

}  // namespace twinblk::qos
