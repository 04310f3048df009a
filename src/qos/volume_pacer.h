#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <utility>

#include "base/synchronization.h"
#include "io/event_loop.h"
#include "qos/rate_meter.h"
#include "qos/signals.h"

namespace twinblk::qos {

enum class Traffic : std::uint8_t { kRead, kWrite };

struct PacerOptions {
  double paid_iops = 1;
  double weight = 1;
  // The share of the rate that writes get while reads also wait.
  double write_share = 0.125;
};

// The host's half of the rate controller: it limits one volume's backend traffic to its floor plus
// its weight divided by the price, and gives each request a deadline. Nothing waits at a zero
// price.
//
// A request is charged after it gets its turn, and the next one waits for that debt. Waiting for a
// request's own price would spend the whole floor on the most congested shard.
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

  double get_iops(TimePoint now) const { return meter_.get_rate(now); }
  double get_neutral_price(TimePoint now) const;
  // The recent mean over the requests.
  double get_floor_divisor() const { return floor_divisor_; }
  // Completes when a request next has to wait for credit.
  Future<> wait_for_delay() { return request_delayed_.wait(); }

 private:
  using Queue = std::deque<Promise<Turn>>;

  Queue& get_queue(Traffic traffic) { return queues_[to_integer(traffic)]; }
  TimePoint get_write_time() const {
    return std::max(peak_clock_, std::min(floor_clock_, spare_clock_));
  }
  bool has_waiter(Traffic traffic);
  // Returns when to call it again; TimePoint::max() means after the next request or turn.
  TimePoint grant_turn();
  void dispatch_turns();
  Future<> grant_turn_later(TimePoint time);

  EventLoop& loop_;
  PacerOptions options_;
  // The times at which the floor and the spare share are out of debt.
  TimePoint floor_clock_;
  TimePoint spare_clock_;
  // Like floor_clock_, but every request advances it.
  TimePoint deadline_clock_;
  TimePoint peak_clock_;  // For writes.
  TimePoint charge_time_;
  Duration credit_limit_{};
  TimePoint delay_time_ = TimePoint::min();  // The end of the latest wait for credit.
  double floor_divisor_ = 1;
  double write_price_ = 0;
  double write_balance_ = 0;  // Positive if writes have had less than their share.
  RateMeter meter_{std::chrono::milliseconds(200)};
  bool is_turn_taken_ = false;
  Condition request_delayed_;
  std::array<Queue, 2> queues_;  // Bounded by the callers' outstanding requests.
  TimePoint timer_time_;
  Future<> timer_;
};

}  // namespace twinblk::qos
