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
// If neither copy makes progress, the cause is probably shared, and a new fragment would stall too.
constexpr Duration kSharedStallTimeout = std::chrono::seconds(1);
constexpr Duration kMaxSlowTimeout = milliseconds(19'200);
// After this long without a record, the latency of earlier ones extends no timeout.
constexpr Duration kLatencyMemory = std::chrono::seconds(10);
// Abandoning a call makes its connection check whether it is silent.
constexpr Duration kSilentAppendTimeout = std::chrono::seconds(2);
// A copy is slow if it trails the other one by kMaxLag on every record for kMaxLagDuration, and
// its device or its round trip is the cause. For a device of varying latency, most records suffice.
constexpr Duration kMaxLag = milliseconds(25);
constexpr Duration kMaxLagDuration = std::chrono::seconds(1);
// A volume that rarely writes would otherwise be sealed for two unrelated delays.
constexpr std::uint64_t kMinLaggingRecordCount = 6;
constexpr int kSimilarSpeedFactor = 4;

const proto::Copy& get_fragment_copy(const proto::Fragment& fragment, int index) {
  CHECK(fragment.copies_size() == 2, "copy_count={}", fragment.copies_size());
  return fragment.copies(index);
}

// It stays zero unless earlier fragments have committed nothing.
ObservedTimeout create_observed_timeout(const FragmentWriterOptions& options) {
  return ObservedTimeout(options.initial_slow_timeout > Duration() ? kMaxSlowTimeout : Duration());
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
      copies_{
          {{{client, get_fragment_copy(fragment, 0), epoch_}, create_observed_timeout(options_)},
           {{client, get_fragment_copy(fragment, 1), epoch_}, create_observed_timeout(options_)}}},
      next_sequence_(Sequence{fragment.first_sequence()}),
      witness_(client, fragment, options_.on_unwitnessed_commit),
      commit_timeout_(create_observed_timeout(options_)) {
  for (std::size_t index = 0; index < kCopyCount; ++index) {
    tasks_.add_task(renew_lease_periodically(index));
  }
  tasks_.add_task(detect_stalls());
}

void FragmentWriter::append_record(const RecordHeader& header, const BlockData& data,
                                   const StageTicket& ticket, TimePoint now) {
  if (pending_.empty() && commit_timeout_.find_timeout() &&
      now - last_commit_time_ >= kLatencyMemory) {
    commit_timeout_.forget_latencies();
  }
  PendingRecord& pending = pending_.emplace_back(*this, next_sequence_, header, data, now);
  ++next_sequence_;
  const CopyAppender::Route route =
      ticket.epoch == epoch_ ? ticket.route
                             : CopyAppender::Route{client_.choose_channel(data.checksums.size())};
  start_append(pending.appends[1], route, now);
  start_append(pending.appends[0], route, now);
  record_appended_.notify_all();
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
    commit_timeout_.record_latency(last_commit_time_ - pending_.front().send_time,
                                   last_commit_time_);
    for (std::size_t index = 0; index < kCopyCount; ++index) {
      const TimePoint sync_time = *sync_times[index];
      Duration& net_lag = copies_[index].net_lag_duration;
      std::optional<TimePoint>& lag_start_time = copies_[index].lag_start_time;
      if (sync_time - *sync_times[1 - index] < kMaxLag) {
        lag_start_time.reset();
        copies_[index].lagging_record_count = 0;
        net_lag = std::max(net_lag - wait, Duration());
      } else {
        lag_start_time = lag_start_time.value_or(sync_time);
        ++copies_[index].lagging_record_count;
        net_lag = std::min(net_lag + wait, 2 * kMaxLagDuration);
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
  SchedulingDelayMeter& own_delay = client_.get_local_service().get_scheduling_delay();
  std::optional<TimePoint> silence_start_time;
  while (true) {
    const CallOptions options{.timeout = get_stall_timeout(copy_index) + kRenewalInterval};
    options_.describe_demand(request.body);
    if (client_.get_local_service().is_stopping()) {
      request.body.set_stopping_host(client_.get_local_host());
    }
    const TimePoint send_time = loop_.get_time();
    const auto response =
        co_await client_.call<proto::RenewLeaseResponse>(copy.host(), request, options);
    if (response.get_status().get_code() != ErrorCode::kTimeout) {
      silence_start_time.reset();
      state.renewal_status = response.get_status();
    } else {
      own_delay.record_expiry(send_time + options.timeout);
      silence_start_time = silence_start_time.value_or(send_time);
      // The timeout may have grown during the call.
      if (loop_.get_time() - *silence_start_time >=
          get_stall_timeout(copy_index) + kRenewalInterval) {
        state.renewal_status = response.get_status();
      }
    }
    if (response.is_ok()) {
      state.delays.record_response(response->body.load(), send_time, loop_.get_time(),
                                   own_delay.get_peak_delay());
      state.renewal_timeout.record_latency(loop_.get_time() - send_time, loop_.get_time());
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
    Future<> timer = loop_.sleep_for(interval - loop_.get_time().time_since_epoch() % interval);
    state.early_renewal = {};
    Future<> early_renewal = state.early_renewal.get_future();
    co_await wait_for_any(timer, early_renewal);
  }
}

Duration FragmentWriter::get_stall_timeout(std::size_t copy_index) const {
  const Duration own_delay = client_.get_local_service().get_scheduling_delay().get_peak_delay();
  const CopyDelays& delays = copies_[copy_index].delays;
  return std::max({options_.get_stall_timeout(), delays.get_scheduling_allowance(own_delay),
                   delays.get_backlog_allowance(),
                   copies_[copy_index].renewal_timeout.find_timeout().value_or(Duration())});
}

// A copy that completes other volumes' records has a queue. Replacing it would add to the load.
TimePoint FragmentWriter::get_progress_time(std::size_t copy_index) const {
  const CopyState& state = copies_[copy_index];
  const TimePoint start_time = std::max(pending_.front().send_time, last_commit_time_);
  const TimePoint progress_time =
      std::max(state.appender.get_progress_time(pending_.front().appends[copy_index].attempt),
               state.delays.get_backlog_time());
  return std::clamp(progress_time, start_time, start_time + kMaxQueueDuration);
}

TimePoint FragmentWriter::get_stall_deadline(std::size_t copy_index) const {
  const std::array<Append, kCopyCount>& appends = pending_.front().appends;
  if (appends[copy_index].sync_time) {
    return TimePoint::max();
  }
  const TimePoint progress_time = get_progress_time(copy_index);
  const Duration timeout = get_stall_timeout(copy_index);
  const bool is_shared = !appends[1 - copy_index].sync_time &&
                         get_progress_time(1 - copy_index) < progress_time + timeout / 2;
  // A paused or partitioned copy answers no renewal, so it does not get the slow timeout.
  const TimePoint slow_deadline = std::min(
      progress_time + get_slow_timeout(), copies_[copy_index].delays.get_response_time() + timeout);
  return std::max(progress_time + (is_shared ? std::max(timeout, kSharedStallTimeout) : timeout),
                  slow_deadline);
}

// Halfway to a stall, an early renewal asks whether the copy works on other hosts' records. Returns
// the time of the next call.
TimePoint FragmentWriter::poll_silent_copy(std::size_t copy_index) {
  CopyState& state = copies_[copy_index];
  if (pending_.front().appends[copy_index].sync_time) {
    return TimePoint::max();
  }
  const Duration timeout = get_stall_timeout(copy_index);
  TimePoint progress_time = get_progress_time(copy_index);
  if (get_slow_timeout() > timeout) {
    progress_time = std::max(progress_time, state.delays.get_response_time());
  }
  const TimePoint poll_time = progress_time + timeout / 2;
  if (loop_.get_time() < poll_time) {
    return poll_time;
  }
  if (std::exchange(state.polled_progress_time, progress_time) != progress_time) {
    state.early_renewal.set_value();
  }
  return loop_.get_time() + kRetryInterval;
}

Future<> FragmentWriter::detect_stalls() {
  while (true) {
    if (pending_.empty()) {
      co_await record_appended_.wait();
      continue;
    }
    const TimePoint poll_time = std::min(poll_silent_copy(0), poll_silent_copy(1));
    const TimePoint deadline = std::min(get_stall_deadline(0), get_stall_deadline(1));
    if (const TimePoint now = loop_.get_time(); now < deadline) {
      // An extended timeout may shrink meanwhile.
      const TimePoint wake_time =
          std::min({poll_time, deadline, now + options_.get_stall_timeout() / 2});
      co_await loop_.sleep_until(wake_time);
      client_.get_local_service().get_scheduling_delay().record_expiry(wake_time);
    } else {
      abandon_silent_appends();
      options_.on_change();
      co_await loop_.sleep_for(kRetryInterval);
    }
  }
}

void FragmentWriter::abandon_silent_appends() {
  const TimePoint now = loop_.get_time();
  for (Append& append : pending_.front().appends) {
    if (append.attempt.call && append.attempt.result.is_pending() &&
        now - append.attempt_time >= kSilentAppendTimeout &&
        now >= get_stall_deadline(append.copy_index)) {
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
  if (!pending_.empty() && loop_.get_time() >= get_stall_deadline(copy_index)) {
    return make_error(ErrorCode::kTimeout, "sequence={} is not synced after timeout_ms={}",
                      pending_.front().sequence, get_stall_timeout(copy_index) / milliseconds(1));
  }
  // Two saturated devices of similar speed differ only in the lengths of their queues.
  const Duration allowance = state.delays.get_backlog_allowance();
  const bool is_saturation_shared =
      allowance > Duration() &&
      kSimilarSpeedFactor * copies_[1 - copy_index].delays.get_peak_backlog_allowance() >=
          allowance;
  const bool always_trails =
      state.lag_start_time && state.lagging_record_count >= kMinLaggingRecordCount &&
      last_commit_time_ - *state.lag_start_time >= kMaxLagDuration && state.delays.is_slow();
  const bool mostly_trails = state.net_lag_duration >= kMaxLagDuration &&
                             state.delays.has_varying_latency() &&
                             !copies_[1 - copy_index].delays.has_varying_latency();
  if ((always_trails || mostly_trails) && loop_.get_time() - last_commit_time_ < kMaxLagDuration &&
      !is_saturation_shared) {
    COUNT_PROBE("mirror.slow_copy_detected");
    return make_error(ErrorCode::kTimeout, "it trails the other copy by more than lag_ms={}",
                      kMaxLag / milliseconds(1));
  }
  return {};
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
