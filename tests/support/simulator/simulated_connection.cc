#include "support/simulator/simulated_connection.h"

#include <algorithm>

namespace twinblk {

class SimulatedStream final : public Stream {
 public:
  SimulatedStream(std::shared_ptr<SimulatedConnection> connection, std::size_t side)
      : connection_(std::move(connection)), side_(side) {}
  ~SimulatedStream() override { connection_->close(side_); }

  const PeerIdentity& get_peer() const override {
    return connection_->sides_[1 - side_].party.identity;
  }
  Future<Result<Buffer>> receive() override { return connection_->receive(side_); }
  void send(Buffer data) override { connection_->send(side_, std::move(data)); }
  std::size_t get_unsent_bytes() const override { return connection_->sides_[side_].unsent_bytes; }
  Future<> wait_until_sent(std::size_t limit_bytes) override {
    return connection_->wait_until_sent(side_, limit_bytes);
  }
  bool is_peer_closed() const override { return connection_->sides_[side_].is_peer_closed; }

  // Acknowledgements take no time.
  SendQueueState read_send_queue() const {
    constexpr std::uint64_t kSegmentBytes = 1448;
    const SimulatedConnection::Side& side = connection_->sides_[side_];
    const SimulatedConnection::Side& peer = connection_->sides_[1 - side_];
    return {.acknowledged_bytes = side.delivered_bytes,
            .pending_bytes = side.transmitted_bytes - side.delivered_bytes,
            .segment_bytes = kSegmentBytes,
            .min_round_trip = side.transmitted_bytes > 0 ? side.min_latency : Duration(),
            .received_bytes = peer.delivered_bytes,
            .receive_round_trip = peer.delivered_latency};
  }

 private:
  std::shared_ptr<SimulatedConnection> connection_;
  std::size_t side_;
};

std::optional<SendQueueState> read_simulated_send_queue(const Stream& stream) {
  return dynamic_cast<const SimulatedStream&>(stream).read_send_queue();
}

SimulatedConnection::SimulatedConnection(SimulatedFabric& fabric, Party client, Party server)
    : fabric_(fabric) {
  sides_[0].party = std::move(client);
  sides_[1].party = std::move(server);
  for (Side& side : sides_) {
    side.link = &fabric.links_[side.party.machine];
    ++side.link->open_connection_count;
    for (RandomStream* random : {&side.send_random, &side.receive_random}) {
      *random = fabric.simulator_.create_random_stream(
          {"connection", get_node_name(0), get_node_name(1)});
    }
  }
}

std::unique_ptr<Stream> SimulatedConnection::create_stream(std::size_t side) {
  return std::make_unique<SimulatedStream>(shared_from_this(), side);
}

void SimulatedConnection::send(std::size_t side, Buffer data) {
  Side& sender = sides_[side];
  if (sender.is_closed || sender.is_broken || data.is_empty()) {
    return;
  }
  sender.party.process->charge_message(data.get_size());
  sender.unsent_bytes += data.get_size();
  sender.unsent.push_back(std::move(data));
  schedule_flush(side, Duration{0});
}

void SimulatedConnection::schedule_flush(std::size_t side, Duration delay) {
  Side& sender = sides_[side];
  if (sender.unsent.empty() || std::exchange(sender.is_flush_scheduled, true)) {
    return;
  }
  fabric_.simulator_.schedule_event(
      *sender.party.process, delay,
      [self = shared_from_this(), side] { self->transmit_unsent_data(side); });
}

void SimulatedConnection::transmit_unsent_data(std::size_t side) {
  Side& sender = sides_[side];
  sender.is_flush_scheduled = false;
  if (sender.unsent.empty()) {
    return;
  }
  const std::size_t window_bytes = fabric_.options_.window_bytes;
  BufferList data;
  while (!sender.unsent.empty() && sender.window_used_bytes < window_bytes) {
    Buffer& buffer = sender.unsent.front();
    const std::size_t size_bytes =
        std::min(buffer.get_size(), window_bytes - sender.window_used_bytes);
    if (size_bytes == buffer.get_size()) {
      data.push_back(std::move(buffer));
      sender.unsent.pop_front();
    } else {
      data.push_back(buffer.get_slice(0, size_bytes));
      buffer = buffer.get_slice(size_bytes, buffer.get_size() - size_bytes);
    }
    sender.unsent_bytes -= size_bytes;
    sender.window_used_bytes += size_bytes;
    fabric_.counters_.sent_bytes += size_bytes;
  }
  if (!data.empty()) {
    append_segment(side, std::move(data), /*is_end_of_stream=*/false);
    complete_waiters(side);
  }
}

void SimulatedConnection::append_segment(std::size_t side, BufferList data, bool is_end_of_stream) {
  if (is_reset_) {
    return;
  }
  Side& sender = sides_[side];
  const std::size_t size_bytes = get_total_size(data);
  Duration latency =
      fabric_.generate_latency(sender.send_random, get_node_name(side), get_node_name(1 - side));
  sender.min_latency = std::min(sender.min_latency, latency);
  sender.transmitted_bytes += size_bytes;
  latency += fabric_.reserve_links(*sender.link, *sides_[1 - side].link, size_bytes);
  sender.in_flight.push_back({fabric_.simulator_.get_elapsed_time() + latency, latency,
                              std::move(data), is_end_of_stream});
  schedule_arrival(side);
}

void SimulatedConnection::schedule_arrival(std::size_t side) {
  Side& sender = sides_[side];
  if (sender.in_flight.empty() || std::exchange(sender.is_packet_in_flight, true)) {
    return;
  }
  fabric_.send_packet(get_node_name(side), get_node_name(1 - side),
                      sender.in_flight.front().arrival_time - fabric_.simulator_.get_elapsed_time(),
                      [self = shared_from_this(), side] { self->deliver_segments(side); });
}

void SimulatedConnection::deliver_segments(std::size_t side) {
  Side& sender = sides_[side];
  Side& receiver = sides_[1 - side];
  sender.is_packet_in_flight = false;
  if (receiver.is_closed) {
    sender.in_flight.clear();
    send_reset(side);
    return;
  }
  while (!sender.in_flight.empty() &&
         sender.in_flight.front().arrival_time <= fabric_.simulator_.get_elapsed_time()) {
    Segment& segment = sender.in_flight.front();
    sender.delivered_latency = segment.latency;
    sender.delivered_bytes += get_total_size(segment.data);
    std::ranges::move(segment.data, std::back_inserter(receiver.unread));
    receiver.is_peer_closed |= segment.is_end_of_stream;
    sender.in_flight.pop_front();
  }
  schedule_arrival(side);
  notify_process(1 - side);
}

void SimulatedConnection::send_reset(std::size_t destination_side) {
  if (sides_[destination_side].is_closed) {
    return;
  }
  const std::string& source = get_node_name(1 - destination_side);
  const std::string& destination = get_node_name(destination_side);
  fabric_.send_packet(source, destination, fabric_.generate_control_latency(source, destination),
                      [self = shared_from_this(), destination_side] {
                        Side& side = self->sides_[destination_side];
                        self->sides_[1 - destination_side].in_flight.clear();
                        side.is_broken = true;
                        side.is_peer_closed = true;
                        side.unsent.clear();
                        side.unsent_bytes = 0;
                        self->notify_process(destination_side);
                      });
}

void SimulatedConnection::notify_process(std::size_t side) {
  sides_[side].party.process->deliver_event(
      [self = shared_from_this(), side] { self->complete_waiters(side); });
}

void SimulatedConnection::complete_waiters(std::size_t side) {
  Side& local = sides_[side];
  if (local.is_closed) {
    return;
  }
  if (local.receiver.has_future()) {
    if (!local.unread.empty()) {
      local.receiver.set_value(take_unread_data(side));
    } else if (local.is_peer_closed) {
      local.receiver.set_value(make_error(ErrorCode::kUnavailable, "connection to peer={} was {}",
                                          get_node_name(1 - side),
                                          local.is_broken ? "reset" : "closed"));
    }
  }
  std::erase_if(local.send_waiters, [&local](SendWaiter& waiter) {
    if (local.unsent_bytes <= waiter.limit_bytes) {
      waiter.promise.set_value();
    }
    return !waiter.promise.has_future();
  });
}

Buffer SimulatedConnection::take_unread_data(std::size_t side) {
  std::list<Buffer>& unread = sides_[side].unread;
  Buffer data = std::move(unread.front());
  unread.pop_front();
  RandomStream& random = sides_[side].receive_random;
  if (random.generate_bool(fabric_.options_.rechunk_probability)) {
    BufferList parts{std::move(data)};
    for (; !unread.empty() && random.generate_bool(0.7); unread.pop_front()) {
      parts.push_back(std::move(unread.front()));
    }
    const Buffer joined = concatenate_buffers(parts);
    const std::size_t size_bytes = random.generate_between(1, joined.get_size());
    if (size_bytes < joined.get_size()) {
      unread.push_front(joined.get_slice(size_bytes, joined.get_size() - size_bytes));
    }
    data = joined.get_slice(0, size_bytes);
  }
  sides_[side].party.process->charge_message(data.get_size());
  sides_[1 - side].window_used_bytes -= data.get_size();
  schedule_flush(1 - side, fabric_.options_.min_latency);
  return data;
}

Future<Result<Buffer>> SimulatedConnection::receive(std::size_t side) {
  CHECK(!sides_[side].receiver.has_future(), "two receive() calls are outstanding");
  Future<Result<Buffer>> future = sides_[side].receiver.get_future();
  complete_waiters(side);
  return future;
}

Future<> SimulatedConnection::wait_until_sent(std::size_t side, std::size_t limit_bytes) {
  if (sides_[side].unsent_bytes <= limit_bytes) {
    return Future<>::make_ready();
  }
  sides_[side].send_waiters.push_back({limit_bytes, {}});
  return sides_[side].send_waiters.back().promise.get_future();
}

void SimulatedConnection::close(std::size_t side) {
  if (!sides_[side].is_closed) {
    append_segment(side, {}, /*is_end_of_stream=*/true);
    discard_state(side);
  }
}

void SimulatedConnection::discard_state(std::size_t side) {
  if (!std::exchange(sides_[side].is_closed, true)) {
    --sides_[side].link->open_connection_count;
  }
  sides_[side].unsent.clear();
  sides_[side].unread.clear();
  // A peer that waits for window space must transmit again in order to receive a reset.
  sides_[1 - side].window_used_bytes = 0;
  schedule_flush(1 - side, fabric_.options_.min_latency);
}

void SimulatedConnection::reset() {
  if (std::exchange(is_reset_, true)) {
    return;
  }
  for (std::size_t side = 0; side < sides_.size(); ++side) {
    sides_[side].in_flight.clear();
    send_reset(side);
  }
}

void SimulatedConnection::lose_power(std::size_t side) {
  discard_state(side);
  sides_[side].in_flight.clear();
}

}  // namespace twinblk
