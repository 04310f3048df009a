#pragma once

#include <map>
#include <memory>
#include <set>

#include "backend/api/stripe_store.h"
#include "backend/client/drive_monitor.h"
#include "backend/client/read_scheduler.h"
#include "backend/client/slice_scheduler.h"
#include "backend/client/store_pacer.h"
#include "backend/client/unit_group.h"
#include "base/task_set.h"
#include "proto/stripe_unit.pb.h"
#include "qos/congestion_table.h"

namespace twinblk::stripe {

// Bounds of one client's unit writes, in bytes with parity.
inline constexpr std::uint64_t kMaxWritingBytes = 128 * kMiB;
inline constexpr std::uint64_t kMaxStragglerBytes = 128 * kMiB;
inline constexpr std::uint64_t kMaxDriveStragglerBytes = 16 * kMiB;
// The paid I/Os of hedges that a client may start at once although the drives may only be busy.
inline constexpr double kMaxHedgeCredit = 32;

// A read that takes less than this usually needs no timer. It is below every hedge delay.
inline constexpr Duration kReadTickInterval = std::chrono::milliseconds(10);

// Estimates a median, which a few slow drives do not move.
class MedianLatency {
 public:
  Duration get_latency() const { return latency_; }
  void record_sample(Duration sample) {
    latency_ += sample > latency_ ? latency_ / 16 + std::chrono::microseconds(1) : -latency_ / 16;
  }

 private:
  Duration latency_ = std::chrono::milliseconds(1);
};

// What the stores of one StripeClient share.
struct StripeClientContext {
  StripeClientContext(EventLoop& event_loop, RpcClient& client, GroupDirectory& directory)
      : loop(event_loop), rpc_client(client), groups(directory), drives(loop, client, groups) {}

  // For a write.
  qos::Congestion get_congestion(DriveId drive_id) {
    return congestion.get_congestion(drives.get_history(drive_id).congestion_index, loop.get_time(),
                                     qos::Traffic::kWrite);
  }

  template <typename Response>
  void record_load(DriveHistory& history, const Response& response, TimePoint now) {
    history.slice_cost = response.slice_cost();
    if (response.price() > 0) {
      history.congestion_time = congestion_time = now;
    }
    congestion.record_signal(history.congestion_index, qos::Congestion::decode(response), now);
  }
  // False only if get_congestion() has no price for any drive, and none had one for a second.
  bool may_have_congestion(TimePoint now) const;
  // Completes within kReadTickInterval. All waiters share one timer.
  Future<> wait_for_read_tick();
  // The most pages that one transfer of destage or maintenance should have for each member.
  std::uint32_t get_slice_page_count(const UnitGroup& group);

  EventLoop& loop;
  RpcClient& rpc_client;
  GroupDirectory& groups;
  DriveMonitor drives;
  qos::CongestionTable congestion{loop};
  TimePoint congestion_time = TimePoint::min();     // The latest of all drives.
  std::unique_ptr<SliceScheduler> slice_scheduler;  // May be null.

  Semaphore writing_bytes{kMaxWritingBytes};
  std::uint64_t straggler_bytes = 0;
  // How long a write waits for a late drive. It doubles with each write that gives up, so that
  // writes finish on a link that delays every drive in turn (I28).
  Backoff late_write_backoff{std::chrono::milliseconds(250), std::chrono::minutes(10)};
  TimePoint late_write_time;  // Of the latest doubling.

  ReadScheduler read_scheduler{loop};
  double hedge_credit = kMaxHedgeCredit;
  MedianLatency guest_read_latency;
  MedianLatency background_read_latency;
  std::set<std::pair<DriveId, StripeId>> verifying_units;
  proto::ReadUnitRequest read_request;  // Each call reuses its allocations.
  Condition read_tick;
  Future<> read_tick_timer;

  std::map<VolumeId, std::weak_ptr<StorePacer>> payers;

  TaskSet background_tasks;  // They may outlive their store.
};

// What the requests of one store share. Its stragglers keep it alive.
struct StoreContext {
  StripeClientContext& client;
  VolumeId volume_id;
  Epoch epoch;
  std::shared_ptr<StorePacer> pacing;  // Of the volume that pays.
  ReadPayer payer;
  VolumeLoop loop{client.loop, client.slice_scheduler.get()};
  // See StripeStore for these two.
  Condition missing_unit;
  std::uint64_t completed_read_count = 0;
};

}  // namespace twinblk::stripe
