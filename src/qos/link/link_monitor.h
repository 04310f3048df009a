#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "io/loop/event_loop.h"
#include "io/net/send_queue.h"
#include "qos/link/link_scheduler.h"

namespace twinblk::qos {

// One thread's access to its host's LinkScheduler. It measures how long the data of the thread's
// connections stays in the network, in samples that are rare until the link has a queue. It has no
// timer while nothing is sent.
//
// While the link is saturated it can hold bulk data back, so that the host's data in the network
// stays within the LinkWindow and small messages find only a short queue.
class LinkMonitor {
 public:
  using SendQueueReader = std::optional<SendQueueState> (*)(const Stream& stream);

  LinkMonitor(EventLoop& loop, LinkScheduler& scheduler,
              SendQueueReader read_send_queue = read_tcp_send_queue);
  LinkMonitor(const LinkMonitor&) = delete;
  LinkMonitor& operator=(const LinkMonitor&) = delete;
  ~LinkMonitor();

  // Returns a network whose outgoing connections are measured. `network` outlives this object,
  // which outlives those connections.
  Network& wrap_network(Network& network);
  // For a thread whose data no guest waits for. Buffers of at least a block then wait for the
  // window, and so does what follows them on their connections.
  void hold_bulk_data() { holds_bulk_data_ = true; }

  LinkScheduler& get_scheduler() const { return scheduler_; }
  // Call it for each paced request, so that the controller knows the effect of its price.
  void record_request(LinkDirection direction, double cost, const RequestTag& tag, TimePoint now) {
    if (scheduler_.is_measuring(now)) [[unlikely]] {
      measurement_.get_part(direction).traffic.add_request(cost, tag);
      start_measurement();
    }
  }
  // Reports how much longer than usual a read spent outside the storage shard. That includes the
  // threads of both ends, so it is only an upper bound for the delay of ingress.
  void record_read_delay(Duration delay, TimePoint now);
  // Completes when re-mirroring may send `size_bytes`.
  Future<> admit_repair(std::uint64_t size_bytes);

 private:
  class MonitoredNetwork;
  class MonitoredStream;

  struct HeldBuffer {
    MonitoredStream* stream;
    Buffer data;
  };

  void start_measurement();
  Future<> measure_while_sending();
  // Returns true when the link has no queue, and false when the thread sends nothing.
  Future<bool> measure_round();
  void sample_streams(TimePoint previous_time, TimePoint now);
  void release_held_buffers();

  EventLoop& loop_;
  LinkScheduler& scheduler_;
  bool holds_bulk_data_ = false;
  SendQueueReader read_send_queue_;
  std::vector<std::unique_ptr<Network>> networks_;
  std::vector<MonitoredStream*> sampled_streams_;
  bool is_paused_ = false;
  LinkScheduler::Measurement measurement_;  // Since the latest sample.
  Duration mean_read_delay_{};
  TimePoint read_time_;
  // Oldest first. ClientConnection bounds each stream's part, which counts as unsent.
  std::deque<HeldBuffer> held_buffers_;
  std::uint64_t held_bytes_ = 0;
  LinkScheduler::Grant grant_;  // What remains of it.
  LinkScheduler::Backlog recorded_backlog_;
  Future<> sampling_;
};

}  // namespace twinblk::qos
