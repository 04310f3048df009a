#include "support/simulator/simulated_network.h"

#include <absl/strings/str_split.h>

#include <deque>

#include "base/checksum.h"
#include "support/simulator/simulated_connection.h"

namespace twinblk {
namespace {

template <typename Key>
void set_membership(std::set<Key>& keys, const Key& key, bool is_member) {
  if (is_member) {
    keys.insert(key);
  } else {
    keys.erase(key);
  }
}

}  // namespace

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedFabric& fabric, std::string address, SimulatedConnection::Party party)
      : fabric_(fabric), address_(std::move(address)), party_(std::move(party)) {
    fabric_.listeners_[address_] = this;
    fabric_.machines_[address_] = party_.machine;
  }
  ~SimulatedListener() override { fabric_.listeners_.erase(address_); }

  Future<std::unique_ptr<Stream>> accept() override {
    CHECK(!acceptor_.has_future(), "two accept() calls are outstanding");
    Future<std::unique_ptr<Stream>> future = acceptor_.get_future();
    complete_accept();
    return future;
  }

  // Returns the client's side of a new connection.
  Result<std::unique_ptr<Stream>> add_connection(const Endpoint& endpoint,
                                                 SimulatedConnection::Party client) {
    if (party_.identity.name != endpoint.name) {
      return make_error(ErrorCode::kPermissionDenied,
                        "address={} has name={}, not expected_name={}", address_,
                        party_.identity.name, endpoint.name);
    }
    const auto connection =
        std::make_shared<SimulatedConnection>(fabric_, std::move(client), party_);
    fabric_.register_connection(connection);
    backlog_.push_back(connection->create_stream(1));
    fabric_.simulator_.schedule_event(*party_.process, Duration{0},
                                      [this, token = std::weak_ptr(lifetime_token_)] {
                                        if (!token.expired()) {
                                          complete_accept();
                                        }
                                      });
    return connection->create_stream(0);
  }

 private:
  void complete_accept() {
    if (acceptor_.has_future() && !backlog_.empty()) {
      acceptor_.set_value(std::move(backlog_.front()));
      backlog_.pop_front();
    }
  }

  SimulatedFabric& fabric_;
  std::string address_;
  SimulatedConnection::Party party_;
  std::deque<std::unique_ptr<Stream>> backlog_;
  Promise<std::unique_ptr<Stream>> acceptor_;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

void SimulatedFabric::set_link_blocked(const std::string& source, const std::string& destination,
                                       bool is_blocked) {
  set_membership(blocked_links_, {source, destination}, is_blocked);
  retransmit_stalled_packets();
}

void SimulatedFabric::set_partitioned(const std::string& first, const std::string& second,
                                      bool is_partitioned) {
  set_link_blocked(first, second, is_partitioned);
  set_link_blocked(second, first, is_partitioned);
}

void SimulatedFabric::set_isolated(const std::string& node, bool is_isolated) {
  set_membership(isolated_nodes_, node, is_isolated);
  retransmit_stalled_packets();
}

void SimulatedFabric::set_refusing_connections(const std::string& node, bool is_refusing) {
  set_membership(refusing_nodes_, node, is_refusing);
}

void SimulatedFabric::heal_partitions() {
  refusing_nodes_.clear();
  blocked_links_.clear();
  isolated_nodes_.clear();
  retransmit_stalled_packets();
}

void SimulatedFabric::set_extra_latency(const std::string& node, Duration delay) {
  if (delay == Duration{0}) {
    extra_latencies_.erase(node);
  } else {
    extra_latencies_[node] = delay;
  }
}

void SimulatedFabric::reset_connections(const std::string& node, const std::string& peer) {
  for (const std::weak_ptr<SimulatedConnection>& reference : links_[node].connections) {
    const std::shared_ptr<SimulatedConnection> connection = reference.lock();
    for (std::size_t side = 0; connection && side < 2; ++side) {
      if (connection->get_node_name(side) == node &&
          (peer.empty() || connection->get_node_name(1 - side) == peer)) {
        connection->reset();
      }
    }
  }
}

void SimulatedFabric::set_powered(const std::string& node, bool is_powered) {
  if (is_powered) {
    if (unpowered_nodes_.erase(node) > 0) {
      retransmit_stalled_packets();
    }
    return;
  }
  unpowered_nodes_.insert(node);
  for (const std::weak_ptr<SimulatedConnection>& reference : links_[node].connections) {
    const std::shared_ptr<SimulatedConnection> connection = reference.lock();
    for (std::size_t side = 0; connection && side < 2; ++side) {
      if (connection->get_node_name(side) == node) {
        connection->lose_power(side);
      }
    }
  }
}

void SimulatedFabric::restore_power_to_all_nodes() {
  unpowered_nodes_.clear();
  retransmit_stalled_packets();
}

bool SimulatedFabric::is_reachable(const std::string& source,
                                   const std::string& destination) const {
  if (unpowered_nodes_.contains(source) || unpowered_nodes_.contains(destination)) {
    return false;
  }
  return source == destination ||
         (!isolated_nodes_.contains(source) && !isolated_nodes_.contains(destination) &&
          (blocked_links_.empty() || !blocked_links_.contains({source, destination})));
}

Duration SimulatedFabric::generate_control_latency(const std::string& source,
                                                   const std::string& destination) {
  RandomStream random = simulator_.create_random_stream({"control", source, destination});
  return generate_latency(random, source, destination);
}

Duration SimulatedFabric::generate_latency(RandomStream& random, const std::string& source,
                                           const std::string& destination) {
  Duration latency = random.generate_duration(options_.min_latency, options_.max_latency);
  for (const auto& [node, delay] : extra_latencies_) {
    if (node == source || node == destination) {
      latency += delay;
    }
  }
  return latency;
}

Duration SimulatedFabric::reserve_links(SimulatedLink& source, SimulatedLink& destination,
                                        std::uint64_t size_bytes) {
  constexpr std::uint64_t kBurstBytes = 64 * kKiB;
  const auto get_transfer_time = [rate = options_.link_bytes_per_second](std::uint64_t bytes) {
    return Duration(rate == 0 ? 0 : bytes * std::nano::den / rate);
  };
  const Duration now = simulator_.get_elapsed_time();
  Duration queue_delay{};
  Duration fifo_delay{};
  for (const auto& [link, direction] :
       {std::pair(&source, &source.outgoing), {&destination, &destination.incoming}}) {
    direction->total_bytes += size_bytes;
    if (const std::uint64_t rate = link->fifo_bytes_per_second; rate != 0) {
      direction->busy_end_time =
          std::max(now, direction->busy_end_time) + Duration(size_bytes * std::nano::den / rate);
      fifo_delay = std::max(fifo_delay, direction->busy_end_time - now);
      continue;
    }
    const Duration start_time = std::max(now, direction->busy_end_time);
    queue_delay = std::max(queue_delay, start_time - now);
    direction->busy_end_time = start_time + get_transfer_time(size_bytes);
  }
  source.bytes_to_metered_nodes += destination.is_metered ? size_bytes : 0;
  if (size_bytes < kBurstBytes) {
    queue_delay = std::min(queue_delay, get_transfer_time(kBurstBytes));
  }
  return std::max(queue_delay + get_transfer_time(size_bytes), fifo_delay);
}

void SimulatedFabric::send_packet(std::string source, std::string destination, Duration delay,
                                  SimulatedCallback on_arrival) {
  simulator_.schedule_event(delay, [this, token = std::weak_ptr(lifetime_token_),
                                    packet = Packet{std::move(source), std::move(destination),
                                                    std::move(on_arrival)}]() mutable {
    if (token.expired()) {
      return;
    }
    if (is_reachable(packet.source, packet.destination)) {
      packet.on_arrival();
    } else {
      stalled_packets_.push_back(std::move(packet));
    }
  });
}

void SimulatedFabric::retransmit_stalled_packets() {
  for (Packet& packet : std::exchange(stalled_packets_, {})) {
    if (is_reachable(packet.source, packet.destination)) {
      RandomStream random =
          simulator_.create_random_stream({"retransmission", packet.source, packet.destination});
      send_packet(std::move(packet.source), std::move(packet.destination),
                  random.generate_duration(Duration{0}, options_.max_retransmission_delay),
                  std::move(packet.on_arrival));
    } else {
      stalled_packets_.push_back(std::move(packet));
    }
  }
}

void SimulatedFabric::register_connection(const std::shared_ptr<SimulatedConnection>& connection) {
  for (std::size_t side = 0; side < 2; ++side) {
    auto& connections = links_[connection->get_node_name(side)].connections;
    if (connections.size() == connections.capacity()) {
      std::erase_if(connections, [](const auto& reference) { return reference.expired(); });
    }
    connections.push_back(connection);
  }
  ++counters_.connection_count;
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(const std::string& address) {
  if (fabric_.listeners_.contains(address)) {
    return make_error(ErrorCode::kAlreadyExists, "address={} is in use", address);
  }
  return std::make_unique<SimulatedListener>(
      fabric_, address, SimulatedConnection::Party{identity_, &process_, machine_});
}

Future<> SimulatedNetwork::wait_for_packet(const std::string& source,
                                           const std::string& destination) {
  Promise<void> promise;
  Future<> future = promise.get_future();
  fabric_.send_packet(
      source, destination, fabric_.generate_control_latency(source, destination),
      [&process = process_, promise = std::move(promise)]() mutable {
        if (promise.has_future()) {
          process.deliver_event([promise = std::move(promise)]() mutable { promise.set_value(); });
        }
      });
  return future;
}

Future<Result<std::unique_ptr<Stream>>> SimulatedNetwork::connect(Endpoint endpoint) {
  const auto known = fabric_.machines_.find(endpoint.address);
  const std::string destination = known == fabric_.machines_.end() ? endpoint.name : known->second;
  co_await wait_for_packet(machine_, destination);
  co_await wait_for_packet(destination, machine_);
  const auto entry = fabric_.listeners_.find(endpoint.address);
  if (entry == fabric_.listeners_.end() ||
      (destination != machine_ && fabric_.refusing_nodes_.contains(destination))) {
    co_return make_error(ErrorCode::kUnavailable, "connection to address={} was refused",
                         endpoint.address);
  }
  co_return entry->second->add_connection(endpoint, {identity_, &process_, machine_});
}

Result<std::string> SimulatedNetwork::sign_message(std::string_view message) {
  return fmt::format("{} {} {}", identity_.name, identity_.role,
                     compute_crc32c(std::as_bytes(std::span(message))));
}

Result<PeerIdentity> SimulatedNetwork::verify_signature(std::string_view message,
                                                        std::string_view signature) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(signature), ' ');
  if (fields.size() != 3 ||
      fields[2] != std::to_string(compute_crc32c(std::as_bytes(std::span(message))))) {
    return make_error(ErrorCode::kPermissionDenied, "the signature is invalid");
  }
  return PeerIdentity{fields[0], fields[1]};
}

}  // namespace twinblk
