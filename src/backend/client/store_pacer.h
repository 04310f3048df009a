#pragma once

#include <cstdint>
#include <span>

#include "backend/api/backend.h"
#include "backend/api/stripe_store.h"
#include "qos/congestion_table.h"
#include "qos/volume_pacer.h"

namespace twinblk::stripe {

// Maps one volume's requests to the storage servers onto what its guest pays for (B12). The
// reservation counts the guest's paid I/Os, and the spare share counts the work of the drives.
//
// Whatever a guest's request needs beyond its paid I/Os is overhead: map pages, fragments,
// decoding, collection and checkpoints. It is added to the reservation while all reservations fit,
// and is otherwise taken from this volume's reservation.
class StorePacer {
 public:
  // The traffic of the guest, or that of maintenance. Neither waits behind the other.
  struct Flow {
    explicit Flow(EventLoop& loop) : pacer(loop) {}

    qos::VolumePacer pacer;
    Semaphore write_order{1};  // Its holder pays for a stripe.
    // Of the outstanding stripes: all pages, and those that are sent and not answered.
    std::uint64_t write_page_count = 0;
    std::uint64_t unanswered_page_count = 0;
    Condition write_answered;
  };

  // States what the guest pays for the requests of one read. It exists until the read has ended.
  class GuestRead {
   public:
    GuestRead(StorePacer& pacer, BlockRange range);
    GuestRead(const GuestRead&) = delete;
    GuestRead& operator=(const GuestRead&) = delete;
    ~GuestRead();

   private:
    StorePacer& pacer_;
    std::uint64_t paid_io_count_;
  };

  // How many times a request counts in its flow's window. Maintenance starts at full speed, so a
  // whole window of it would delay the guests.
  static std::uint64_t get_window_weight(Traffic traffic) {
    return traffic == Traffic::kBackground ? 4 : 1;
  }

  explicit StorePacer(EventLoop& loop) : loop_(loop), guest_(loop), maintenance_(loop) {}

  Flow& get_flow(Traffic traffic) {
    return traffic == Traffic::kBackground ? maintenance_ : guest_;
  }
  qos::VolumePacer& get_guest_pacer() { return guest_.pacer; }
  void set_rate(const VolumeRate& rate);
  // For a reservation that is a minimum of progress, and so holds on an oversubscribed backend.
  void exempt_reads_from_divisor() { is_divisor_ignored_ = true; }

  // States what the guest paid for blocks that destage is about to write.
  void record_destage(std::span<const Extent> extents);
  // While destage waits for collection or a checkpoint, those do not yield to it.
  void set_destage_waiting(bool is_waiting) { is_destage_waiting_ = is_waiting; }
  // Restarts the count of sent blocks.
  void begin_commit(Sequence sequence);

  // What `page_count` pages cost in the unit of the flow's pacer.
  double get_write_cost(Traffic traffic, std::uint64_t page_count) const;
  // Completes when `page_count` pages may be sent. `congestion` is that of 16 KiB of a stripe.
  Future<qos::RequestTag> pay_for_write(Traffic traffic, std::uint64_t page_count,
                                        qos::Congestion congestion);
  // Completes with the right to call charge_read(). `cost` is in operations of up to 16 KiB.
  Future<qos::VolumePacer::Turn> acquire_read_turn(Traffic traffic, std::uint64_t cost,
                                                   qos::Congestion congestion);
  qos::RequestTag charge_read(Traffic traffic, std::uint64_t cost, qos::Congestion congestion);

  BackendThrottling describe_throttling(const qos::CongestionTable& congestion) const;

 private:
  void update_maintenance_rate();
  qos::Congestion adjust_for_maintenance(qos::Congestion congestion);
  Future<qos::RequestTag> charge_in_steps(qos::VolumePacer& pacer, double cost,
                                          qos::Congestion congestion);
  Future<> pay_for_overhead(double cost, qos::Congestion congestion);
  Future<qos::VolumePacer::Turn> acquire_maintenance_turn(double cost, qos::Congestion congestion);

  EventLoop& loop_;
  VolumeRate rate_;
  bool is_divisor_ignored_ = false;
  std::uint64_t guest_write_count_ = 0;
  double paid_ios_per_block_ = static_cast<double>(kBlockSize) / kPaidIoBytes;  // A recent mean.
  std::uint64_t sampled_block_count_ = 0;
  qos::RateMeter read_meter_{std::chrono::seconds(2)};  // The guest's, in paid I/Os.
  // A write below 16 KiB leaves a part of its paid I/O unused, which maintenance may spend.
  double unused_cost_ = 0;
  // The paid I/Os of the guest's outstanding reads, and the part that no request has used yet.
  std::uint64_t guest_read_cost_ = 0;
  std::uint64_t unused_read_cost_ = 0;
  Sequence commit_sequence_{};
  TimePoint destage_time_;  // When destage last had a write in progress.
  bool is_destage_waiting_ = false;
  std::uint64_t sent_page_count_ = 0;
  Semaphore overhead_order_{1};
  Semaphore maintenance_read_order_{1};
  Flow guest_;
  Flow maintenance_;
};

}  // namespace twinblk::stripe
