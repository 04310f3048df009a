#pragma once

#include <array>
#include <list>
#include <memory>
#include <vector>

#include "support/simulator/simulated_network.h"

namespace twinblk {

// Both ends of one connection of a SimulatedFabric. Streams and packets in flight share ownership.
class SimulatedConnection : public std::enable_shared_from_this<SimulatedConnection> {
 public:
  struct Party {
    PeerIdentity identity;
    SimulatedProcess* process;
    std::string machine;
  };

  SimulatedConnection(SimulatedFabric& fabric, Party client, Party server);

  // Call once for each side: 0 is the client and 1 the server.
  std::unique_ptr<Stream> create_stream(std::size_t side);

  const std::string& get_node_name(std::size_t side) const { return sides_[side].party.machine; }
  // Both sides observe the failure after one network delay.
  void reset();
  // The side forgets the connection without notifying its peer.
  void lose_power(std::size_t side);

 private:
  friend class SimulatedStream;

  struct Segment {
    Duration arrival_time;
    Duration latency;
    BufferList data;
    bool is_end_of_stream;
  };
  struct SendWaiter {
    std::size_t limit_bytes;
    Promise<void> promise;
  };
  // Lists, because an empty std::deque allocates 576 bytes and a fleet has a million connections.
  struct Side {
    Party party;
    SimulatedLink* link = nullptr;
    RandomStream send_random{0};
    RandomStream receive_random{0};
    bool is_closed = false;  // The Stream was destroyed or the node lost power.
    bool is_broken = false;  // A reset has arrived.
    bool is_peer_closed = false;
    bool is_flush_scheduled = false;
    bool is_packet_in_flight = false;
    std::list<Buffer> unsent;
    std::size_t unsent_bytes = 0;
    std::size_t window_used_bytes = 0;  // Sent by this side and not yet read by the peer.
    std::uint64_t transmitted_bytes = 0;
    std::uint64_t delivered_bytes = 0;
    Duration delivered_latency{};  // Of the latest segment.
    Duration min_latency = Duration::max();
    std::list<Segment> in_flight;  // Sent by this side.
    std::list<Buffer> unread;
    Promise<Result<Buffer>> receiver;
    std::vector<SendWaiter> send_waiters;
  };

  void send(std::size_t side, Buffer data);
  Future<Result<Buffer>> receive(std::size_t side);
  Future<> wait_until_sent(std::size_t side, std::size_t limit_bytes);
  void close(std::size_t side);

  void schedule_flush(std::size_t side, Duration delay);
  void discard_state(std::size_t side);
  void transmit_unsent_data(std::size_t side);
  void append_segment(std::size_t side, BufferList data, bool is_end_of_stream);
  void schedule_arrival(std::size_t side);
  void deliver_segments(std::size_t side);
  void send_reset(std::size_t destination_side);
  void notify_process(std::size_t side);
  void complete_waiters(std::size_t side);
  Buffer take_unread_data(std::size_t side);

  SimulatedFabric& fabric_;
  std::array<Side, 2> sides_;
  bool is_reset_ = false;
};

}  // namespace twinblk
