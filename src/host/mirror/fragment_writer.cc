#include "host/mirror/fragment_writer.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;

// The holder's view of a grant is shorter than the grantor's, to allow for clock drift.
constexpr Duration kUsableLeasePeriod = kLeasePeriod * 9 / 10;
constexpr Duration kRetryInterval = milliseconds(25);
// After this long, a record takes its sequence and follows its staged data on the same connection.
// Only then does a silent copy count as stalled.
constexpr Duration kMaxStageWait = milliseconds(20);
// How long other volumes' progress shows that a record is only waiting in a queue.
constexpr Duration kMaxQueueDuration = std::chrono::seconds(10);
// A device is stalled if it completes nothing for this many times a recent latency: its own, which
// a queue may explain up to a limit, or that of the other copy, since all devices may be slow.
constexpr int kStallLatencyFactor = 4;
constexpr Duration kMaxDeviceQueueTimeout = std::chrono::seconds(2);
constexpr Duration kMaxSlowDeviceTimeout = milliseconds(18'000);
constexpr Duration kBacklogMemory = milliseconds(500);
constexpr Duration kMaxLinkQueueTimeout = milliseconds(3500);
// For two devices that complete nothing, or a copy that answers heartbeats but receives no record.
constexpr Duration kUnexplainedStallTimeout = std::chrono::seconds(1);
constexpr unsigned kMaxUnexplainedExponent = 4;
// From this many fragments without a commit, no partner is likely to have a faster device.
constexpr unsigned kMinSlowDeviceExponent = 4;
// A renewal that is this late starts heartbeats.
constexpr Duration kLateRenewalDelay = milliseconds(100);
// Without a record, only the lease depends on a copy, and it lasts longer.
constexpr Duration kIdleSilenceTimeout = milliseconds(300);
constexpr Duration kSlownessLifetime = std::chrono::seconds(10);
// Abandoning a call makes its connection check whether it is silent.
constexpr Duration kSilentAppendTimeout = std::chrono::seconds(2);

const proto::Copy& get_fragment_copy(const proto::Fragment& fragment, int index) {
  CHECK(fragment.copies_size() == 2, "copy_count={}", fragment.copies_size());
  return fragment.copies(index);
}

Future<StageTicket> wait_for_transfer(EventLoop& loop, StageTicket ticket,
                                      Future<Status> transfer) {
  Future<> timer = loop.sleep_for(kMaxStageWait);
  co_await wait_for_any(transfer, timer);
  if (!transfer.is_ready()) {
    COUNT_PROBE("mirror.record_follows_staged_data");
  } else if (transfer.get_value().is_ok()) {
    ticket.route.channel = Channel::kSmallWrites;
  } else {
    ticket = {};
  }
  co_return ticket;
}

}  // namespace

FragmentWriter::FragmentWriter(const CopyClient& client, const proto::Fragment& fragment,
                               FragmentWriterOptions options)
    : client_(client),
      loop_(client.get_loop()),
      epoch_(Epoch{fragment.epoch()}),
      options_(std::move(options)),
      copies_{{{{client, get_fragment_copy(fragment, 0), epoch_},
                client.get_peer(get_fragment_copy(fragment, 0).host())},
               {{client, get_fragment_copy(fragment, 1), epoch_},
                client.get_peer(get_fragment_copy(fragment, 1).host())}}},
      next_sequence_(Sequence{fragment.first_sequence()}),
      witness_(client, fragment, options_.on_unwitnessed_commit) {
  for (std::size_t index = 0; index < kCopyCount; ++index) {
    tasks_.add_task(renew_lease_periodically(index));
  }
  tasks_.add_task(watch_copies());
}

void FragmentWriter::append_record(const RecordHeader& header, const BlockData& data,
                                   const StageTicket& ticket, TimePoint now) {
  PendingRecord& pending = pending_.emplace_back(*this, next_sequence_, header, data, now);
  ++next_sequence_;
  const CopyAppender::Route route =
      ticket.epoch == epoch_ ? ticket.route
                             : CopyAppender::Route{client_.choose_channel(data.checksums.size())};
  start_append(pending.appends[1], route, now);
  start_append(pending.appends[0], route, now);
  wait_started_.notify_all();
}

Future<StageTicket> FragmentWriter::stage_data(const BlockData& data) {
  const CopyAppender::Route route{client_.choose_channel(data.checksums.size()), ++last_stage_id_};
  Promise<Status> result;
  Future<Status> transfer = result.get_future();
  tasks_.add_task(transfer_data(data, route, std::move(result)));
  return wait_for_transfer(loop_, {epoch_, route}, std::move(transfer));
}

Future<> FragmentWriter::transfer_data(const BlockData& data, CopyAppender::Route route,
                                       Promise<Status> result) {
  Future<Status> first = copies_[0].appender.stage_data(data, route);
  Future<Status> second = copies_[1].appender.stage_data(data, route);
  const Status first_status = co_await first;
  const Status second_status = co_await second;
  result.set_value(first_status.is_ok() ? second_status : first_status);
}

void FragmentWriter::start_append(Append& append, CopyAppender::Route route, TimePoint now) {
  const PendingRecord& record = append.record;
  CopyAppender& appender = copies_[append.copy_index].appender;
  append.attempt_time = now;
  append.is_staged = route.stage_id != 0 && !appender.is_local();
  append.needs_retry = false;
  appender.start_append(append.attempt, record.sequence, record.header, record.data, route, now);
  append.wait_for(append.attempt.result);
}

void FragmentWriter::repeat_append(Append& append) {
  const bool is_small = append.record.data.checksums.size() <= kMaxSmallBlockCount;
  start_append(append, {is_small ? Channel::kSmallWrites : Channel::kBulk}, loop_.get_time());
}

void FragmentWriter::handle_result(Append& append) {
  CopyState& state = copies_[append.copy_index];
  const Status status = state.appender.finish_append(append.attempt, append.record.sequence);
  if (status.is_ok()) {
    state.append_status = status;
    append.sync_time = loop_.get_time();
    state.peer.state.record_acknowledgement(append.attempt_time, *append.sync_time);
    commit_synced_records();
  } else if (append.is_staged && status.get_code() == ErrorCode::kNotFound) {
    repeat_append(append);
  } else {
    record_failure(append, status);
  }
}

void FragmentWriter::record_failure(Append& append, const Status& status) {
  COUNT_PROBE("mirror.append_retried");
  copies_[append.copy_index].append_status = status;
  append.needs_retry = true;
  if (!retries_.is_pending()) {
    retries_ = retry_failed_appends();
  }
  options_.on_change();
}

Future<> FragmentWriter::retry_failed_appends() {
  co_await loop_.sleep_for(kRetryInterval);
  for (PendingRecord& record : pending_) {
    for (Append& append : record.appends) {
      if (append.needs_retry) {
        repeat_append(append);
      }
    }
  }
}

void FragmentWriter::commit_synced_records() {
  while (!pending_.empty() && pending_.front().appends[0].sync_time &&
         pending_.front().appends[1].sync_time) {
    const std::array sync_times{pending_.front().appends[0].sync_time,
                                pending_.front().appends[1].sync_time};
    const TimePoint start_time = std::max(last_commit_time_, pending_.front().send_time);
    last_commit_time_ = std::max({last_commit_time_, *sync_times[0], *sync_times[1]});
    const Duration wait = last_commit_time_ - start_time;
    for (std::size_t index = 0; index < kCopyCount; ++index) {
      Peer& peer = copies_[index].peer;
      copies_[index].record_stall.reset_duration(last_commit_time_);
      peer.state.record_commit(wait, *sync_times[index] - *sync_times[1 - index],
                               last_commit_time_);
      if (peer.state.is_lagging()) {
        client_.get_peer_monitor().start_comparison(peer, copies_[1 - index].peer,
                                                    client_.get_shard_key());
      }
    }
    witness_.record_commit(pending_.front().sequence);
    pending_.pop_front();
    options_.on_commit();
  }
}

Future<> FragmentWriter::renew_lease_periodically(std::size_t copy_index) {
  CopyState& state = copies_[copy_index];
  const proto::Copy& copy = state.appender.get_copy();
  Message<proto::RenewLeaseRequest> request;
  request.body.set_volume_id(to_integer(client_.get_volume_id()));
  request.body.set_epoch(to_integer(epoch_));
  request.body.set_incarnation(copy.incarnation());
  request.body.set_is_local(state.appender.is_local());
  PeerState& peer_state = state.peer.state;
  while (true) {
    options_.describe_demand(request.body);
    if (client_.get_local_service().is_stopping()) {
      request.body.set_stopping_host(client_.get_local_host());
    }
    const TimePoint send_time = loop_.get_time();
    const CallOptions options{.timeout =
                                  peer_state.get_silence_timeout(send_time) + kUsableLeasePeriod};
    const PeerState::RoundTrip round_trip = peer_state.start_round_trip(send_time);
    auto call = client_.call<proto::RenewLeaseResponse>(copy.host(), request, options);
    if (!call.is_ready()) {
      Future<> timer = loop_.sleep_for(kLateRenewalDelay);
      co_await wait_for_any(call, timer);
    }
    if (!call.is_ready()) {
      state.renewal_start_time = state.renewal_start_time.value_or(send_time);
      wait_started_.notify_all();
    }
    const auto response = co_await call;
    // A timeout is no verdict: the heartbeats decide whether the copy is silent.
    if (response.get_status().get_code() != ErrorCode::kTimeout) {
      state.renewal_start_time.reset();
      state.renewal_stall.reset_duration(send_time);
      state.renewal_status = response.get_status();
    }
    if (response.is_ok()) {
      const TimePoint now = loop_.get_time();
      peer_state.record_round_trip(round_trip, now);
      peer_state.record_load(response->body.load(), now);
      state.lease_expiry = send_time + kUsableLeasePeriod;
      state.budget_bytes = response->body.dirty_budget_bytes();
      state.absent_bytes = std::min(response->body.absent_bytes(), state.budget_bytes);
      options_.on_window(request.body.is_local(), response->body.window_bytes());
      if (response->body.is_stopping()) {
        client_.get_local_service().record_stop_notice(client_.get_volume_id(), copy.host());
        // The fragment must be sealed before its mirror exits. The grant remains valid.
        if (!request.body.is_local()) {
          state.renewal_status = make_error(ErrorCode::kUnavailable, "it is making a planned stop");
        }
      }
    }
    options_.on_change();
    // All volumes renew at the same instants, so each pair of shards exchanges one packet.
    const Duration interval = response.is_ok() ? kRenewalInterval : kRetryInterval;
    co_await loop_.sleep_for(interval - loop_.get_time().time_since_epoch() % interval);
  }
}

Future<> FragmentWriter::watch_copies() {
  while (true) {
    if (pending_.empty() && !copies_[0].renewal_start_time && !copies_[1].renewal_start_time) {
      co_await wait_started_.wait();
    }
    co_await client_.get_peer_monitor().wait_for_poll();
    watch_copy(0);
    watch_copy(1);
    if (has_suspect_copy()) {
      abandon_silent_appends();
      options_.on_change();
    }
  }
}

void FragmentWriter::watch_copy(std::size_t copy_index) {
  CopyState& state = copies_[copy_index];
  TimePoint start_time = state.renewal_start_time.value_or(TimePoint::max());
  if (state.renewal_start_time) {
    state.renewal_stall.record_observation(start_time, loop_.get_time());
  }
  if (lacks_oldest_record(copy_index)) {
    start_time = std::min(start_time, pending_.front().send_time);
    const TimePoint progress_time = get_progress_time(copy_index);
    if (std::exchange(state.progress_time, progress_time) < progress_time) {
      state.record_stall.reset_duration(progress_time);
    }
    state.record_stall.record_observation(progress_time, loop_.get_time());
  }
  if (start_time != TimePoint::max()) {
    client_.get_peer_monitor().poll_peer(state.peer, start_time, client_.get_shard_key());
  }
}

// A copy that completes other volumes' records has a queue. Replacing it would add to the load.
TimePoint FragmentWriter::get_progress_time(std::size_t copy_index) const {
  const CopyState& state = copies_[copy_index];
  const TimePoint start_time = std::max(pending_.front().send_time, last_commit_time_);
  const TimePoint progress_time =
      std::max(state.appender.get_progress_time(pending_.front().appends[copy_index].attempt),
               state.peer.state.get_backlog_time());
  return std::clamp(progress_time, start_time, start_time + kMaxQueueDuration);
}

Duration FragmentWriter::get_unexplained_stall_timeout() const {
  const bool has_committed = last_commit_time_ != TimePoint();
  return kUnexplainedStallTimeout *
         (1U << (has_committed
                     ? 0
                     : std::min(options_.initial_backoff_exponent, kMaxUnexplainedExponent)));
}

// It allows for two retransmission timeouts of TCP, and for the queues that records have met.
Duration FragmentWriter::compute_path_timeout(const PeerState& peer, TimePoint now) const {
  return std::max({get_unexplained_stall_timeout(), peer.get_silence_timeout(now),
                   std::min(kStallLatencyFactor * peer.get_peak_acknowledgement_gap(now),
                            kMaxLinkQueueTimeout)});
}

Duration FragmentWriter::compute_device_timeout(std::size_t copy_index, TimePoint now) const {
  const PeerState& peer = copies_[copy_index].peer.state;
  const PeerState& other = copies_[1 - copy_index].peer.state;
  // If neither device makes progress, the cause is probably shared, and another would stall too.
  const bool is_shared = lacks_oldest_record(1 - copy_index) &&
                         2 * other.get_device_stall() >= peer.get_device_stall();
  const Duration queue_timeout =
      std::min(kStallLatencyFactor * peer.get_peak_device_latency(now), kMaxDeviceQueueTimeout);
  // An earlier delay of the other device counts only while that device or this one is slow too.
  Duration other_latency = other.get_peak_device_latency(now);
  if (const std::optional<TimePoint>& time = pending_.front().appends[1 - copy_index].sync_time) {
    other_latency =
        std::min(other_latency, std::max(*time - pending_.front().send_time,
                                         kStallLatencyFactor * peer.get_peak_device_latency(now)));
  }
  Duration slow_timeout = kStallLatencyFactor * other_latency;
  if (const unsigned exponent = options_.initial_backoff_exponent;
      exponent >= kMinSlowDeviceExponent) {
    slow_timeout = std::max(
        slow_timeout, last_commit_time_ == TimePoint()
                          ? kUnexplainedStallTimeout * (1U << (exponent - kMinSlowDeviceExponent))
                          : kStallLatencyFactor * peer.get_peak_device_latency(now));
  }
  const bool has_queue = now < peer.get_backlog_time() + kBacklogMemory + queue_timeout;
  return std::max({peer.get_silence_timeout(now), has_queue ? queue_timeout : Duration(),
                   std::min(slow_timeout, kMaxSlowDeviceTimeout),
                   is_shared ? get_unexplained_stall_timeout() : Duration()});
}

Status FragmentWriter::get_progress_status(std::size_t copy_index, TimePoint now) const {
  const CopyState& state = copies_[copy_index];
  const PeerState& peer = state.peer.state;
  const Duration device_timeout = compute_device_timeout(copy_index, now);
  const Duration record_stall = state.record_stall.get_duration();
  // Heartbeats begin up to two polls after the record.
  if (std::min(peer.get_device_stall() + 2 * kPeerPollInterval, record_stall) >= device_timeout) {
    COUNT_PROBE("mirror.stalled_device_detected");
    return make_error(ErrorCode::kTimeout,
                      "its cache device has completed no record within timeout_ms={}",
                      device_timeout / milliseconds(1));
  }
  const Duration path_timeout =
      std::max(compute_path_timeout(peer, now), device_timeout + 2 * kPeerPollInterval);
  // The silence rule decides about a copy that does not answer.
  if (record_stall >= path_timeout && !peer.is_overdue(now)) {
    COUNT_PROBE("mirror.blocked_path_detected");
    return make_error(ErrorCode::kTimeout,
                      "it answers heartbeats, but sequence={} is not synced after timeout_ms={}",
                      pending_.front().sequence, path_timeout / milliseconds(1));
  }
  return {};
}

void FragmentWriter::abandon_silent_appends() {
  if (pending_.empty()) {
    return;
  }
  const TimePoint now = loop_.get_time();
  for (Append& append : pending_.front().appends) {
    if (append.attempt.call && append.attempt.result.is_pending() &&
        now - append.attempt_time >= kSilentAppendTimeout &&
        !get_copy_status(append.copy_index).is_ok()) {
      append.attempt.call.reset();
      record_failure(append, make_error(ErrorCode::kTimeout, "no response within timeout_ms={}",
                                        kSilentAppendTimeout / milliseconds(1)));
    }
  }
}

bool FragmentWriter::has_valid_lease() const {
  return loop_.get_time() < std::min(copies_[0].lease_expiry, copies_[1].lease_expiry);
}

std::uint64_t FragmentWriter::get_budget_bytes() const {
  // I12: trimming a record that a copy lacks frees no space there.
  const auto get_budget = [this](const auto& copy) {
    return copy.absent_bytes == 0 ? copy.budget_bytes
                                  : copy.budget_bytes - copy.absent_bytes +
                                        std::min(copy.absent_bytes, options_.get_sealed_bytes());
  };
  return std::min(get_budget(copies_[0]), get_budget(copies_[1]));
}

Status FragmentWriter::get_copy_status(std::size_t copy_index) const {
  const CopyState& state = copies_[copy_index];
  RETURN_IF_ERROR(state.renewal_status);
  RETURN_IF_ERROR(state.append_status);
  const PeerState& peer = state.peer.state;
  const bool lacks_record = lacks_oldest_record(copy_index);
  if (!lacks_record && !state.renewal_start_time) {
    return {};
  }
  const TimePoint now = loop_.get_time();
  if (peer.is_silent(now) && (lacks_record || peer.get_silence() >= kIdleSilenceTimeout)) {
    COUNT_PROBE("mirror.silent_copy_detected");
    return make_error(ErrorCode::kTimeout, "it has answered no heartbeat within timeout_ms={}",
                      peer.get_silence_timeout(now) / milliseconds(1));
  }
  if (const Duration timeout = compute_path_timeout(peer, now);
      state.renewal_stall.get_duration() >= timeout && !peer.is_overdue(now)) {
    COUNT_PROBE("mirror.blocked_path_detected");
    return make_error(ErrorCode::kTimeout,
                      "it answers other requests, but no lease renewal within timeout_ms={}",
                      timeout / milliseconds(1));
  }
  return lacks_record ? get_progress_status(copy_index, now) : Status();
}

// A verdict that precedes the fragment has been weighed in the choice of its copies.
const Peer* FragmentWriter::find_slow_copy() const {
  const Peer* slow_copy = nullptr;
  for (const CopyState& state : copies_) {
    const std::optional<Slowness>& slowness = state.peer.slowness;
    if (slowness && slowness->time > open_time_ &&
        loop_.get_time() < slowness->time + kSlownessLifetime &&
        (slow_copy == nullptr || !slowness->faster_hosts.empty())) {
      slow_copy = &state.peer;
    }
  }
  return slow_copy;
}

std::set<std::string> FragmentWriter::find_suspect_hosts() const {
  std::set<std::string> hosts;
  for (std::size_t index = 0; index < kCopyCount; ++index) {
    if (!get_copy_status(index).is_ok()) {
      hosts.insert(copies_[index].appender.get_copy().host());
    }
  }
  return hosts;
}

bool FragmentWriter::has_suspect_copy() const {
  return !get_copy_status(0).is_ok() || !get_copy_status(1).is_ok();
}

bool FragmentWriter::is_only_delayed() const {
  const auto is_working = [this](std::size_t copy_index) {
    const ErrorCode code = get_copy_status(copy_index).get_code();
    return code == ErrorCode::kOk || code == ErrorCode::kTimeout;
  };
  return is_working(0) && is_working(1);
}

std::optional<FragmentWriter::RecordProgress> FragmentWriter::find_oldest_progress() const {
  if (pending_.empty()) {
    return std::nullopt;
  }
  RecordProgress progress{pending_.front().send_time};
  for (std::size_t index = 0; index < kCopyCount; ++index) {
    if (!pending_.front().appends[index].sync_time) {
      (copies_[index].appender.is_local() ? progress.awaits_local_copy
                                          : progress.awaits_remote_copy) = true;
    }
  }
  return progress;
}

std::string FragmentWriter::describe_problem() const {
  std::string problem;
  for (std::size_t index = 0; index < kCopyCount; ++index) {
    if (const Status status = get_copy_status(index); !status.is_ok()) {
      problem += fmt::format("{}the copy on {} is failing: {}", problem.empty() ? "" : "; ",
                             copies_[index].appender.get_copy().host(), status);
    }
  }
  return problem;
}

}  // namespace twinblk
