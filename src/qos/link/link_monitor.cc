#include "qos/link/link_monitor.h"

#include <algorithm>
#include <utility>

#include "base/synchronization.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 5ms;
// While no data is late, this many samples alternate with a pause.
constexpr int kRoundSampleCount = 3;
constexpr Duration kPauseDuration = 50ms;
constexpr std::size_t kMaxSampledStreamCount = 32;
// The window counts only the bytes of sampled streams.
constexpr std::size_t kMaxWindowStreamCount = 256;
// A connection is sampled again after it has sent this much, or anything while reads have the
// delay.
constexpr std::uint64_t kMinSampledBytes = 8 * kKiB;
constexpr Duration kMinReadDelay = 4ms;
constexpr int kReadDelaySampleCount = 8;
constexpr Duration kReadDelayLifetime = 200ms;
// Linux waits at least 200 ms after some losses. The link may be idle meanwhile, so a connection
// that resumes after this long has measured no queue.
constexpr Duration kMinRetransmissionTimeout = 180ms;
// A silent peer must not keep its position among the sampled streams.
constexpr Duration kMaxSilence = 1s;
// Bytes that were delivered over a longer time say nothing about the present rate.
constexpr Duration kMaxRateSampleGap = 200ms;
// After a lull, TCP needs several round trips for a burst even on an idle path.
constexpr int kUnqueuedRoundTripCount = 3;

}  // namespace

class LinkMonitor::MonitoredStream final : public Stream {
 public:
  MonitoredStream(LinkMonitor& monitor, std::unique_ptr<Stream> stream)
      : monitor_(monitor), stream_(std::move(stream)) {}
  ~MonitoredStream() override {
    std::erase(monitor_.sampled_streams_, this);
    std::erase_if(monitor_.held_buffers_,
                  [this](const HeldBuffer& buffer) { return buffer.stream == this; });
    monitor_.held_bytes_ -= held_bytes_;
  }

  void send(Buffer data) override {
    const std::size_t size_bytes = data.get_size();
    if (held_bytes_ > 0 || (monitor_.holds_bulk_data_ && size_bytes >= kBlockSize &&
                            monitor_.scheduler_.has_window())) [[unlikely]] {
      if (monitor_.held_bytes_ > 0 || size_bytes > monitor_.grant_.bulk_bytes) {
        held_bytes_ += size_bytes;
        monitor_.held_bytes_ += size_bytes;
        monitor_.held_buffers_.push_back({this, std::move(data)});
        monitor_.start_measurement();
        return;
      }
      monitor_.grant_.bulk_bytes -= size_bytes;
    }
    transmit_buffer(std::move(data));
  }

  void release_buffer(Buffer data) {
    held_bytes_ -= data.get_size();
    transmit_buffer(std::move(data));
    released_.notify_all();
  }

  std::size_t get_unsent_bytes() const override {
    return held_bytes_ + stream_->get_unsent_bytes();
  }
  Future<> wait_until_sent(std::size_t limit_bytes) override {
    return held_bytes_ == 0 ? stream_->wait_until_sent(limit_bytes)
                            : wait_until_released(limit_bytes);
  }

  // `previous_time` is that of the monitor's previous sample.
  void take_sample(TimePoint previous_time, TimePoint now) {
    const std::optional<SendQueueState> state = monitor_.read_send_queue_(*stream_);
    const bool has_sent_data = std::exchange(unsampled_bytes_, 0) >= kMinSampledBytes;
    if (!state) {
      return;
    }
    const bool has_rate = now - std::exchange(sample_time_, now) < kMaxRateSampleGap;
    const auto record_sample = [&](LinkDirection direction, std::uint64_t size_bytes,
                                   std::optional<Duration> delay) {
      LinkScheduler::DirectionMeasurement& part = monitor_.measurement_.get_part(direction);
      part.delivered_bytes += has_rate ? size_bytes : 0;
      if (delay) {
        const Duration unqueued_delay = kUnqueuedRoundTripCount * state->min_round_trip;
        part.delays.push_back({get_peer().name, std::max(*delay - unqueued_delay, Duration())});
      }
    };
    const std::uint64_t delivered_bytes =
        state->acknowledged_bytes - std::exchange(acknowledged_bytes_, state->acknowledged_bytes);
    const bool has_timed_out = delivered_bytes > 0 && !markers_.empty() &&
                               now - progress_time_ > kMinRetransmissionTimeout;
    if (has_timed_out) {
      markers_.clear();
    }
    // The peer's window may have closed for bytes that were pending.
    const std::uint64_t end_offset = state->acknowledged_bytes + state->pending_bytes;
    for (Marker& marker : markers_) {
      marker.end_offset = std::min(marker.end_offset, end_offset);
    }
    progress_time_ = delivered_bytes > 0 || markers_.empty() ? now : progress_time_;
    record_sample(LinkDirection::kEgress, delivered_bytes,
                  update_markers(*state, has_sent_data && !has_timed_out, previous_time, now));
    monitor_.measurement_.backlog.pending_bytes += count_recent_bytes(*state, now);

    // A drive's latency can lengthen the first of these delays, and a busy thread the second.
    const std::uint64_t received_bytes =
        state->received_bytes - std::exchange(received_bytes_, state->received_bytes);
    const Duration delay = std::min(state->receive_round_trip, monitor_.mean_read_delay_);
    record_sample(LinkDirection::kIngress, received_bytes,
                  received_bytes >= kBlockSize && monitor_.mean_read_delay_ > Duration::zero()
                      ? std::optional(delay)
                      : std::nullopt);
  }

  bool needs_sample(TimePoint now) const {
    return !markers_.empty() && now - progress_time_ < kMaxSilence;
  }
  bool has_late_data(TimePoint now) const {
    return !markers_.empty() && now - markers_.front().time > 3 * kSampleInterval / 2;
  }
  void stop_sampling() {
    is_sampled_ = false;
    markers_.clear();
  }

  const PeerIdentity& get_peer() const override { return stream_->get_peer(); }
  Future<Result<Buffer>> receive() override { return stream_->receive(); }
  Future<Result<Buffer>> receive_into(const Buffer& destination) override {
    return stream_->receive_into(destination);
  }
  void expect_bulk_input() override { stream_->expect_bulk_input(); }
  void set_mixed_traffic(bool has_mixed_traffic) override {
    stream_->set_mixed_traffic(has_mixed_traffic);
  }
  bool is_peer_closed() const override { return stream_->is_peer_closed(); }
  bool is_peer_disconnected() const override { return stream_->is_peer_disconnected(); }
  int get_descriptor() const override { return stream_->get_descriptor(); }

 private:
  // The bytes before `end_offset` were in the network, or waited for it, at `time`.
  struct Marker {
    std::uint64_t end_offset;
    TimePoint time;
  };

  void transmit_buffer(Buffer data) {
    unsampled_bytes_ += data.get_size();
    stream_->send(std::move(data));
    if (!monitor_.is_paused_ && !is_sampled_ &&
        (unsampled_bytes_ >= kMinSampledBytes || monitor_.mean_read_delay_ > kMinReadDelay) &&
        monitor_.sampled_streams_.size() <
            (monitor_.scheduler_.has_window() ? kMaxWindowStreamCount : kMaxSampledStreamCount)) {
      is_sampled_ = true;
      monitor_.sampled_streams_.push_back(this);
      monitor_.start_measurement();
    }
  }

  Future<> wait_until_released(std::size_t limit_bytes) {
    while (held_bytes_ > 0 && get_unsent_bytes() > limit_bytes) {
      co_await released_.wait();
    }
    co_await stream_->wait_until_sent(limit_bytes);
  }

  // Returns a lower bound of the time that the latest delivered data has spent in the network.
  std::optional<Duration> update_markers(const SendQueueState& state, bool has_sent_data,
                                         TimePoint previous_time, TimePoint now) {
    std::optional<Duration> delay;
    const auto first_pending = std::ranges::find_if(markers_, [&](const Marker& marker) {
      return marker.end_offset > state.acknowledged_bytes + state.segment_bytes;
    });
    if (first_pending != markers_.end() && progress_time_ == now) {
      delay = now - first_pending->time;
    }
    if (first_pending != markers_.begin()) {
      delay = std::max(delay.value_or(Duration()), previous_time - std::prev(first_pending)->time);
    }
    if (markers_.empty() && state.pending_bytes == 0 && has_sent_data) {
      delay = Duration();
    }
    markers_.erase(markers_.begin(), first_pending);
    const std::uint64_t end_offset = state.acknowledged_bytes + state.pending_bytes;
    if (state.pending_bytes > state.segment_bytes &&
        (markers_.empty() || markers_.back().end_offset < end_offset)) {
      markers_.push_back({end_offset, now});
    }
    return delay;
  }

  std::uint64_t count_recent_bytes(const SendQueueState& state, TimePoint now) const {
    std::uint64_t start_offset = state.acknowledged_bytes;
    for (const Marker& marker : markers_) {
      if (now - marker.time > monitor_.grant_.max_pending_age) {
        start_offset = marker.end_offset;
      }
    }
    const std::uint64_t end_offset = state.acknowledged_bytes + state.pending_bytes;
    return markers_.empty() ? 0 : end_offset - std::min(start_offset, end_offset);
  }

  LinkMonitor& monitor_;
  std::unique_ptr<Stream> stream_;
  std::size_t held_bytes_ = 0;
  Condition released_;
  std::uint64_t unsampled_bytes_ = 0;
  bool is_sampled_ = false;
  std::uint64_t acknowledged_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  TimePoint sample_time_;
  TimePoint progress_time_;
  std::vector<Marker> markers_;  // Oldest first.
};

class LinkMonitor::MonitoredNetwork final : public Network {
 public:
  MonitoredNetwork(LinkMonitor& monitor, Network& network) : monitor_(monitor), network_(network) {}

  Future<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) override {
    auto attempt = network_.connect(std::move(endpoint));
    Result<std::unique_ptr<Stream>> stream = co_await attempt;
    CO_RETURN_IF_ERROR(stream);
    co_return std::make_unique<MonitoredStream>(monitor_, *std::move(stream));
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return network_.listen(address);
  }
  Duration get_connect_timeout() const override { return network_.get_connect_timeout(); }
  Result<std::string> sign_message(std::string_view message) override {
    return network_.sign_message(message);
  }
  Result<PeerIdentity> verify_signature(std::string_view message,
                                        std::string_view signature) override {
    return network_.verify_signature(message, signature);
  }
  std::optional<std::chrono::seconds> get_certificate_lifetime() override {
    return network_.get_certificate_lifetime();
  }
  std::uint64_t get_credentials_version() override { return network_.get_credentials_version(); }

 private:
  LinkMonitor& monitor_;
  Network& network_;
};

LinkMonitor::LinkMonitor(EventLoop& loop, LinkScheduler& scheduler, SendQueueReader read_send_queue)
    : loop_(loop), scheduler_(scheduler), read_send_queue_(read_send_queue) {}

LinkMonitor::~LinkMonitor() { scheduler_.remove_backlog(recorded_backlog_); }

Network& LinkMonitor::wrap_network(Network& network) {
  return *networks_.emplace_back(std::make_unique<MonitoredNetwork>(*this, network));
}

void LinkMonitor::record_read_delay(Duration delay, TimePoint now) {
  mean_read_delay_ += (delay - mean_read_delay_) / kReadDelaySampleCount;
  read_time_ = now;
}

Future<> LinkMonitor::admit_repair(std::uint64_t size_bytes) {
  const TimePoint now = loop_.get_time();
  const TimePoint start_time = scheduler_.reserve_repair(size_bytes, now);
  return start_time > now ? loop_.sleep_until(start_time) : Future<>::make_ready();
}

void LinkMonitor::start_measurement() {
  if (!sampling_.is_pending()) {
    sampling_ = measure_while_sending();
  }
}

Future<> LinkMonitor::measure_while_sending() {
  do {
    const bool should_pause = co_await measure_round();
    for (MonitoredStream* stream : std::exchange(sampled_streams_, {})) {
      stream->stop_sampling();
    }
    scheduler_.remove_backlog(recorded_backlog_);
    is_paused_ = should_pause;
    if (is_paused_) {
      co_await loop_.sleep_for(kPauseDuration);
      is_paused_ = false;
    }
  } while (held_bytes_ > 0);
}

Future<bool> LinkMonitor::measure_round() {
  TimePoint previous_time = loop_.get_time();
  for (int sample_count = 1;; ++sample_count) {
    co_await loop_.sleep_for(kSampleInterval);
    const bool has_traffic = !sampled_streams_.empty() || held_bytes_ > 0 ||
                             std::ranges::any_of(measurement_.directions, [](const auto& part) {
                               return part.traffic.cost > 0;
                             });
    const TimePoint now = loop_.get_time();
    sample_streams(std::exchange(previous_time, now), now);
    release_held_buffers();
    const auto has_late_data = [now](const MonitoredStream* stream) {
      return stream->has_late_data(now);
    };
    if (scheduler_.is_measuring(now) || held_bytes_ > 0) {
      if (!has_traffic) {
        co_return false;
      }
    } else if (sample_count >= kRoundSampleCount &&
               std::ranges::none_of(sampled_streams_, has_late_data)) {
      co_return true;
    }
  }
}

void LinkMonitor::sample_streams(TimePoint previous_time, TimePoint now) {
  if (now - read_time_ > kReadDelayLifetime) {
    mean_read_delay_ = {};
  }
  std::erase_if(sampled_streams_, [&](MonitoredStream* stream) {
    stream->take_sample(previous_time, now);
    const bool is_finished = !stream->needs_sample(now);
    if (is_finished) {
      stream->stop_sampling();
    }
    return is_finished;
  });
  measurement_.backlog.held_bytes = held_bytes_;
  grant_ = scheduler_.record_measurement(measurement_, recorded_backlog_, now);
  measurement_ = {};
}

void LinkMonitor::release_held_buffers() {
  if (!scheduler_.has_window()) {
    grant_.bulk_bytes = held_bytes_;
  }
  while (!held_buffers_.empty() && grant_.bulk_bytes > 0) {
    auto& [stream, data] = held_buffers_.front();
    const std::size_t size_bytes = std::min(data.get_size(), grant_.bulk_bytes);
    grant_.bulk_bytes -= size_bytes;
    held_bytes_ -= size_bytes;
    stream->release_buffer(data.get_slice(0, size_bytes));
    if (size_bytes < data.get_size()) {
      data = data.get_slice(size_bytes, data.get_size() - size_bytes);
    } else {
      held_buffers_.pop_front();
    }
  }
}

}  // namespace twinblk::qos
