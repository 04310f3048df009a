#include "qos/link/link_monitor.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 5ms;
// Without a queue, this many samples alternate with a pause.
constexpr int kRoundSampleCount = 3;
constexpr Duration kPauseDuration = 50ms;
constexpr std::size_t kMaxSampledStreamCount = 32;
// A connection is sampled again after it has sent this much.
constexpr std::uint64_t kMinSampledBytes = 8 * kKiB;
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
  ~MonitoredStream() override { std::erase(monitor_.sampled_streams_, this); }

  void send(Buffer data) override {
    unsampled_bytes_ += data.get_size();
    stream_->send(std::move(data));
    if (!monitor_.is_paused_ && !is_sampled_ && unsampled_bytes_ >= kMinSampledBytes &&
        monitor_.sampled_streams_.size() < kMaxSampledStreamCount) {
      is_sampled_ = true;
      monitor_.sampled_streams_.push_back(this);
      monitor_.start_measurement();
    }
  }

  // Returns a lower bound of the time that the latest delivered data has spent in a queue, if any
  // was delivered. `previous_time` is that of the monitor's previous sample.
  std::optional<Duration> sample_delay(TimePoint previous_time, TimePoint now) {
    const std::optional<SendQueueState> state = monitor_.read_send_queue_(*stream_);
    unsampled_bytes_ = 0;
    if (!state) {
      return std::nullopt;
    }
    const std::uint64_t delivered_bytes =
        state->acknowledged_bytes - std::exchange(acknowledged_bytes_, state->acknowledged_bytes);
    if (now - std::exchange(sample_time_, now) < kMaxRateSampleGap) {
      monitor_.traffic_.delivered_bytes += delivered_bytes;
    }
    progress_time_ = delivered_bytes > 0 || markers_.empty() ? now : progress_time_;

    std::optional<Duration> delay;
    const auto first_pending = std::ranges::find_if(markers_, [&](const Marker& marker) {
      return marker.end_offset > state->acknowledged_bytes + state->segment_bytes;
    });
    if (first_pending != markers_.begin()) {
      delay = previous_time - std::prev(first_pending)->time;
    }
    if (first_pending != markers_.end() && delivered_bytes > 0) {
      delay = std::max(delay.value_or(Duration()), now - first_pending->time);
    }
    if (markers_.empty() && state->pending_bytes == 0) {
      delay = Duration();
    }
    markers_.erase(markers_.begin(), first_pending);
    const std::uint64_t end_offset = state->acknowledged_bytes + state->pending_bytes;
    if (state->pending_bytes > state->segment_bytes &&
        (markers_.empty() || markers_.back().end_offset < end_offset)) {
      markers_.push_back({end_offset, now});
    }
    if (!delay) {
      return std::nullopt;
    }
    return std::max(*delay - kUnqueuedRoundTripCount * state->min_round_trip, Duration());
  }

  bool needs_sample(TimePoint now) const {
    return !markers_.empty() && now - progress_time_ < kMaxSilence;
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
  std::size_t get_unsent_bytes() const override { return stream_->get_unsent_bytes(); }
  Future<> wait_until_sent(std::size_t limit_bytes) override {
    return stream_->wait_until_sent(limit_bytes);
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

  LinkMonitor& monitor_;
  std::unique_ptr<Stream> stream_;
  std::uint64_t unsampled_bytes_ = 0;
  bool is_sampled_ = false;
  std::uint64_t acknowledged_bytes_ = 0;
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

LinkMonitor::~LinkMonitor() = default;

Network& LinkMonitor::wrap_network(Network& network) {
  return *networks_.emplace_back(std::make_unique<MonitoredNetwork>(*this, network));
}

Future<> LinkMonitor::admit_repair(std::uint64_t size_bytes) {
  const TimePoint now = loop_.get_time();
  const TimePoint start_time = scheduler_.reserve_repair(size_bytes, now);
  return start_time > now ? loop_.sleep_until(start_time) : Future<>::make_ready();
}

void LinkMonitor::start_measurement() {
  if (!measurement_.is_pending()) {
    measurement_ = measure_while_sending();
  }
}

Future<> LinkMonitor::measure_while_sending() {
  TimePoint previous_time = loop_.get_time();
  for (int remaining_count = kRoundSampleCount; remaining_count > 0; --remaining_count) {
    co_await loop_.sleep_for(kSampleInterval);
    const bool has_traffic = !sampled_streams_.empty() || traffic_.cost > 0;
    const TimePoint now = loop_.get_time();
    const bool has_queue = sample_streams(std::exchange(previous_time, now), now);
    if (has_queue && !has_traffic) {
      co_return;
    }
    remaining_count = has_queue ? kRoundSampleCount : remaining_count;
  }
  for (MonitoredStream* stream : std::exchange(sampled_streams_, {})) {
    stream->stop_sampling();
  }
  is_paused_ = true;
  co_await loop_.sleep_for(kPauseDuration);
  is_paused_ = false;
}

bool LinkMonitor::sample_streams(TimePoint previous_time, TimePoint now) {
  absl::InlinedVector<LinkScheduler::PeerDelay, kMaxSampledStreamCount> delays;
  std::erase_if(sampled_streams_, [&](MonitoredStream* stream) {
    if (const std::optional<Duration> delay = stream->sample_delay(previous_time, now)) {
      delays.push_back({stream->get_peer().name, *delay});
    }
    const bool is_finished = !stream->needs_sample(now);
    if (is_finished) {
      stream->stop_sampling();
    }
    return is_finished;
  });
  return scheduler_.record_measurement(delays, std::exchange(traffic_, {}), now);
}

}  // namespace twinblk::qos
