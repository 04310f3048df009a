#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "io/net/send_queue.h"
#include "support/simulator/simulator.h"

namespace twinblk {

// May be changed at any time.
struct SimulatedNetworkOptions {
  Duration min_latency = std::chrono::microseconds(20);  // One way.
  Duration max_latency = std::chrono::microseconds(100);
  // After a partition ends, each stalled connection resumes within this time.
  Duration max_retransmission_delay = std::chrono::milliseconds(200);
  // Data in flight or unread, per direction. The rest counts as unsent.
  std::size_t window_bytes = kMiB;
  // The probability that receive() splits or joins the buffers that were sent.
  double rechunk_probability = 0.1;
  // Of each node's link, in each direction; zero is unlimited. Large segments queue in arrival
  // order. As under fair queueing, a small one waits for at most one burst of another connection.
  std::uint64_t link_bytes_per_second = 0;
};

struct NetworkCounters {
  std::uint64_t connection_count = 0;
  std::uint64_t sent_bytes = 0;
};

class SimulatedConnection;

// One node's attachment to the fabric.
struct SimulatedLink {
  struct Direction {
    std::uint64_t total_bytes = 0;
    Duration busy_end_time{};
  };

  Direction outgoing;
  Direction incoming;
  // If not zero, it replaces SimulatedNetworkOptions::link_bytes_per_second, and small segments
  // wait for all earlier ones too, as in a shaper or a switch.
  std::uint64_t fifo_bytes_per_second = 0;
  bool is_metered = false;
  std::uint64_t bytes_to_metered_nodes = 0;  // A part of outgoing.total_bytes.
  std::size_t open_connection_count = 0;
  std::vector<std::weak_ptr<SimulatedConnection>> connections;
};

class SimulatedListener;

// The links between all simulated nodes, which are identified by name. Faults behave as TCP does:
// a partition delays data and loses none, so a request can arrive long after its sender gave up.
class SimulatedFabric {
 public:
  explicit SimulatedFabric(Simulator& simulator, SimulatedNetworkOptions options = {})
      : simulator_(simulator), options_(options) {}
  SimulatedFabric(const SimulatedFabric&) = delete;
  SimulatedFabric& operator=(const SimulatedFabric&) = delete;

  SimulatedNetworkOptions& get_options() { return options_; }
  const NetworkCounters& get_counters() const { return counters_; }
  const SimulatedLink& get_link(const std::string& node) { return links_[node]; }
  void set_metered(const std::string& node) { links_[node].is_metered = true; }
  void set_fifo_rate(const std::string& node, std::uint64_t bytes_per_second) {
    links_[node].fifo_bytes_per_second = bytes_per_second;
  }

  // A one-way partition: holds what `source` sends to `destination`, and new connections.
  void set_link_blocked(const std::string& source, const std::string& destination, bool is_blocked);
  // A two-way partition between two nodes.
  void set_partitioned(const std::string& first, const std::string& second, bool is_partitioned);
  // A two-way partition between `node` and every other node.
  void set_isolated(const std::string& node, bool is_isolated);
  // A closed firewall port: `node` can connect to others, but they cannot connect to it.
  void set_refusing_connections(const std::string& node, bool is_refusing);
  // Ends all partitions.
  void heal_partitions();

  // Adds `delay` to everything that `node` sends or receives.
  void set_extra_latency(const std::string& node, Duration delay);

  // Breaks the connections of `node`, or only those with `peer`, and loses their data in flight.
  void reset_connections(const std::string& node, const std::string& peer = {});

  // A node without power is silent: connection attempts wait, and peers learn that a connection is
  // broken only when they send to it after power returns. Remove power before destroying the
  // node's components. A node with power but no listener refuses connections.
  void set_powered(const std::string& node, bool is_powered);
  void restore_power_to_all_nodes();

  bool is_reachable(const std::string& source, const std::string& destination) const;

 private:
  friend class SimulatedConnection;
  friend class SimulatedListener;
  friend class SimulatedNetwork;

  struct Packet {
    std::string source;
    std::string destination;
    SimulatedCallback on_arrival;
  };

  Duration generate_latency(RandomStream& random, const std::string& source,
                            const std::string& destination);
  // For a packet outside the data of a connection: a handshake or a reset.
  Duration generate_control_latency(const std::string& source, const std::string& destination);
  // Occupies both links, and returns the time until the data has passed them.
  Duration reserve_links(SimulatedLink& source, SimulatedLink& destination,
                         std::uint64_t size_bytes);
  // Calls `on_arrival` as soon as the link is open, after `delay` at the earliest.
  void send_packet(std::string source, std::string destination, Duration delay,
                   SimulatedCallback on_arrival);
  void retransmit_stalled_packets();
  void register_connection(const std::shared_ptr<SimulatedConnection>& connection);

  Simulator& simulator_;
  SimulatedNetworkOptions options_;
  NetworkCounters counters_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::string> isolated_nodes_;
  std::set<std::string> refusing_nodes_;
  std::set<std::string> unpowered_nodes_;
  std::map<std::string, Duration> extra_latencies_;
  std::map<std::string, SimulatedListener*> listeners_;  // By address.
  std::map<std::string, std::string> machines_;          // That last listened, by address.
  std::map<std::string, SimulatedLink> links_;           // By node.
  std::vector<Packet> stalled_packets_;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

// The Network of one process. Addresses are arbitrary strings, unique within the fabric.
// The fabric's faults address it by `machine`, which defaults to the name in its certificate.
class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(SimulatedFabric& fabric, SimulatedEventLoop& loop, PeerIdentity identity,
                   const std::string& machine = {})
      : fabric_(fabric),
        process_(loop.get_process()),
        identity_(std::move(identity)),
        machine_(machine.empty() ? identity_.name : machine) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;
  // Returns kUnavailable if nothing listens, and kPermissionDenied if another node does.
  Future<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) override;
  // A signature is the signer's identity and a checksum, so it resists mistakes only.
  Result<std::string> sign_message(std::string_view message) override;
  Result<PeerIdentity> verify_signature(std::string_view message,
                                        std::string_view signature) override;

 private:
  Future<> wait_for_packet(const std::string& source, const std::string& destination);

  SimulatedFabric& fabric_;
  SimulatedProcess& process_;
  PeerIdentity identity_;
  std::string machine_;
};

// Like read_tcp_send_queue(), for a stream of a SimulatedNetwork.
std::optional<SendQueueState> read_simulated_send_queue(const Stream& stream);

}  // namespace twinblk
