#pragma once

#include <memory>
#include <set>

#include "backend/api/stripe_store.h"
#include "backend/client/drive_monitor.h"
#include "base/task_set.h"
#include "qos/congestion_table.h"
#include "qos/volume_pacer.h"

namespace twinblk::stripe {

// Bounds of one client's unit writes, in bytes with parity.
inline constexpr std::uint64_t kMaxWritingBytes = 128 * kMiB;
inline constexpr std::uint64_t kMaxStragglerBytes = 128 * kMiB;
inline constexpr std::uint64_t kMaxDriveStragglerBytes = 16 * kMiB;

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

  qos::Congestion get_congestion(DriveId drive_id) {
    return congestion.get_congestion(drives.get_history(drive_id).congestion_index,
                                     loop.get_time());
  }

  EventLoop& loop;
  RpcClient& rpc_client;
  GroupDirectory& groups;
  DriveMonitor drives;
  qos::CongestionTable congestion;

  Semaphore writing_bytes{kMaxWritingBytes};
  std::uint64_t straggler_bytes = 0;
  // How long a write waits for a late drive. It doubles with each write that gives up, so that
  // writes finish on a link that delays every drive in turn (I28).
  Backoff late_write_backoff{std::chrono::milliseconds(250), std::chrono::minutes(10)};
  TimePoint late_write_time;  // Of the latest doubling.

  MedianLatency guest_read_latency;
  MedianLatency background_read_latency;
  std::set<std::pair<DriveId, StripeId>> verifying_units;

  TaskSet background_tasks;  // They may outlive their store.
};

// What the requests of one store share. Its stragglers keep it alive.
struct StoreContext {
  StoreContext(StripeClientContext& client_context, VolumeId id, Epoch lease_epoch)
      : client(client_context), volume_id(id), epoch(lease_epoch), pacer(client.loop) {}

  // Charges `cost` paid I/Os to the share of destage, a little in each turn, so that the volume's
  // guest reads never wait for the debt of a whole stripe.
  Future<qos::RequestTag> prepay_transfer(double cost, qos::Congestion congestion);

  StripeClientContext& client;
  VolumeId volume_id;
  Epoch epoch;
  qos::VolumePacer pacer;
  Semaphore prepayment_order{1};
  // The outstanding write_stripe() calls, and their paid I/Os.
  std::size_t write_count = 0;
  double write_cost = 0;
};

}  // namespace twinblk::stripe
