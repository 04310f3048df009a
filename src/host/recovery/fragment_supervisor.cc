#include "host/recovery/fragment_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/witness_host.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kStallTimeout = milliseconds(150);
constexpr Duration kRetryInterval = milliseconds(50);
constexpr Duration kMaxRetryInterval = milliseconds(400);
constexpr Duration kShortFragmentLifetime = seconds(2);
constexpr unsigned kMaxBackoffExponent = 4;
// For fragments that are sealed before their first commit, although no copy has an error.
constexpr unsigned kMaxUncommittedBackoffExponent = 8;
constexpr Duration kFailureMemory = seconds(10);
// How long a fragment stays on two other hosts before this host's device is tried again. Most
// stalls are brief, but each attempt on a device that is still slow delays writes by kStallTimeout.
constexpr Duration kMinLocalRetryInterval = seconds(2);
constexpr Duration kMaxLocalRetryInterval = seconds(30);
constexpr Duration kDrainSearchInterval = seconds(1);

// The timeout grows while fragments keep failing early, as on an overloaded cluster.
Duration compute_backoff_timeout(unsigned short_fragment_count) {
  return kStallTimeout * (1U << (std::max(short_fragment_count, 1U) - 1));
}

template <typename Copies>
std::ptrdiff_t count_draining_mirrors(const CopyClient& client, const Copies& copies) {
  return std::ranges::count_if(
      copies, [&](const proto::Copy& copy) { return is_draining_mirror(client, copy.host()); });
}

bool has_same_copies(const proto::Fragment* fragment, const std::vector<proto::Copy>& copies) {
  const auto is_same = [](const proto::Copy& first, const proto::Copy& second) {
    return first.host() == second.host() && first.incarnation() == second.incarnation();
  };
  return fragment != nullptr &&
         std::is_permutation(copies.begin(), copies.end(), fragment->copies().begin(),
                             fragment->copies().end(), is_same);
}

}  // namespace

Future<Result<proto::VolumeRecord>> reconfigure_log(LeaseScope& scope, const DirtyIndex& index,
                                                    const std::vector<proto::Copy>& copies) {
  proto::UpdateLeaseRequest request;
  auto& reconfigure = *request.mutable_reconfigure();
  reconfigure.set_expected_epoch(scope.metadata.get_record().epoch());
  reconfigure.set_last_sequence(to_integer(index.get_committed_sequence()));
  reconfigure.mutable_copies()->Add(copies.begin(), copies.end());
  reconfigure.mutable_tail()->set_first_sequence(reconfigure.last_sequence() + 1);
  return scope.update_lease(std::move(request), index.get_destaged_sequence());
}

FragmentSupervisor::FragmentSupervisor(LeaseScope& scope, const DirtyIndex& index,
                                       CommitQueue& commit_queue, std::function<void()> on_commit)
    : scope_(scope),
      loop_(scope.context.loop),
      index_(index),
      commit_queue_(commit_queue),
      on_commit_(std::move(on_commit)),
      attachment_generation_(scope.metadata.get_local_generation()),
      task_(supervise_fragments()) {}

std::string FragmentSupervisor::describe_problem() const {
  if (writer_) {
    return writer_->describe_problem();
  }
  return status_.is_ok() ? "writes wait for a new fragment"
                         : fmt::format("writes wait: {}", status_);
}

bool FragmentSupervisor::needs_new_fragment() const {
  return !writer_ || writer_->has_suspect_copy() || is_local_retry_due();
}

bool FragmentSupervisor::is_local_retry_due() const {
  return !has_local_copy_ && loop_.get_time() - open_time_ >= local_retry_interval_ &&
         scope_.context.transport.local_service.can_store_records();
}

bool FragmentSupervisor::has_draining_mirror() const {
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  return open != nullptr && count_draining_mirrors(scope_.copies, open->copies()) > 0;
}

// A draining witness is given up even without a successor, since its host will be switched off.
bool FragmentSupervisor::needs_other_witness() const {
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  if (open == nullptr) {
    return false;
  }
  const HostDirectory& directory = scope_.copies.get_directory();
  if (writer_witness_.empty()) {
    return !list_witness_candidates(directory, open->copies(0).host(), open->copies(1).host())
                .empty();
  }
  return directory.is_draining(writer_witness_) || get_witness_host(*open) != writer_witness_ ||
         (writer_ && writer_->has_failed_witness()) ||
         !is_witness_device(*open, scope_.copies.get_registered_generation(writer_witness_));
}

bool FragmentSupervisor::is_drain_target(const std::vector<proto::Copy>& copies,
                                         const CopySelection& selection) const {
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  const auto is_avoided = [&](const proto::Copy& copy) {
    return selection.avoided_hosts.contains(copy.host());
  };
  if (open == nullptr || copies.empty() || std::ranges::any_of(copies, is_avoided)) {
    return false;
  }
  const auto order = count_draining_mirrors(scope_.copies, copies) <=>
                     count_draining_mirrors(scope_.copies, open->copies());
  // A failed witness without a successor is no reason to open a fragment on a draining mirror.
  if (std::is_eq(order) && has_draining_mirror() && copies.back().witness_host().empty() &&
      !scope_.copies.get_directory().is_draining(writer_witness_)) {
    return false;
  }
  const bool has_other_witness =
      copies.back().witness_host() != get_witness_host(*open) ||
      get_witness_host(*open) != writer_witness_ ||
      (!copies.back().witness_host().empty() &&
       !is_witness_device(*open, copies.back().witness_device_generation()));
  return std::is_lt(order) || (std::is_eq(order) && needs_other_witness() && has_other_witness);
}

// It runs beside the supervision, so that a search that finds nothing delays no failover.
Future<> FragmentSupervisor::search_drain_target() {
  const CopySelection selection = make_selection();
  const std::vector<proto::Copy> copies = co_await select_copies(scope_.copies, selection);
  has_drain_target_ = is_drain_target(copies, selection);
  scope_.metadata.notify_changed();
  co_await loop_.sleep_for(kDrainSearchInterval);
}

Future<> FragmentSupervisor::supervise_fragments() {
  // A migration opens the first fragment in the transaction that grants the lease.
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  if (open != nullptr && open->epoch() == to_integer(scope_.copies.get_lease_epoch()) + 1) {
    start_writer(*open);
  }
  Backoff backoff(kRetryInterval, kMaxRetryInterval);
  while (true) {
    if (!needs_new_fragment() && !std::exchange(has_drain_target_, false)) {
      if (!drain_search_.is_pending() && (has_draining_mirror() || needs_other_witness())) {
        drain_search_ = search_drain_target();
      }
      co_await scope_.metadata.wait_for_change();
      continue;
    }
    status_ = co_await replace_fragment();
    if (status_.is_ok()) {
      backoff.reset_delay();
    } else {
      co_await loop_.sleep_for(backoff.take_delay());
    }
  }
}

void FragmentSupervisor::close_log() {
  if (!std::exchange(is_closing_, true)) {
    drain_search_ = {};
    task_ = {};
    task_ = seal_last_fragment();
  }
}

Future<> FragmentSupervisor::seal_last_fragment() {
  // I8. The writer never has to resume, so no manager has to answer first.
  stop_writer();
  status_ = make_error(ErrorCode::kUnavailable, "the host is making a planned stop");
  const std::vector<proto::Copy> no_copies;
  while (true) {
    const auto record = co_await reconfigure_log(scope_, index_, no_copies);
    if (record.is_ok()) {
      COUNT_PROBE("host.sealed_for_planned_stop");
      co_return;
    }
    co_await loop_.sleep_for(kRetryInterval);
  }
}

CopySelection FragmentSupervisor::make_selection() {
  const TimePoint horizon = loop_.get_time() - kFailureMemory;
  std::erase_if(failure_times_, [&](const auto& entry) { return entry.second < horizon; });
  if (writer_ && is_local_retry_due()) {
    failure_times_.erase(scope_.copies.get_local_host());
  }
  CopySelection selection{.destaged_sequence = index_.get_destaged_sequence()};
  if (writer_) {
    selection.avoided_hosts = writer_->find_suspect_hosts();
  }
  // When both copies stall, the cause is more likely shared than the local device.
  if (selection.avoided_hosts.size() == 2) {
    selection.avoided_hosts.erase(scope_.copies.get_local_host());
  }
  selection.suspect_hosts = selection.avoided_hosts;
  for (const auto& [host, time] : failure_times_) {
    selection.avoided_hosts.insert(host);
  }
  for (const std::string& host : list_volume_hosts(scope_.metadata.get_record())) {
    if (is_draining_mirror(scope_.copies, host)) {
      selection.fallback_hosts.insert(host);
    }
  }
  return selection;
}

Future<Status> FragmentSupervisor::replace_fragment() {
  if (short_fragment_count_ > 1) {
    COUNT_PROBE("host.seal_backed_off");
    co_await loop_.sleep_until(open_time_ + kRetryInterval * (1U << get_backoff_exponent()));
  }
  const CopySelection selection = make_selection();
  Future<std::vector<proto::Copy>> selected = select_copies(scope_.copies, selection);
  if (writer_) {
    // I8: until a manager with a quorum answers, the writer stays and resumes if its copy returns.
    const Status status = co_await scope_.metadata.refresh_record();
    CO_RETURN_IF_ERROR(status);
  }
  std::vector<proto::Copy> copies = co_await selected;
  if (status_.get_code() == ErrorCode::kNoSpace) {
    // I12: the last attempt exceeded kMaxFragmentCount, and destage needs the seal.
    copies.clear();
  }
  if (!needs_new_fragment() && !is_drain_target(copies, selection)) {
    COUNT_PROBE("host.suspect_copy_recovered");
    co_return Status();
  }
  // Sending every record again to the same processes would only add to their load.
  if (writer_ && needs_new_fragment() && writer_->is_only_delayed() &&
      has_same_copies(find_open_fragment(scope_.metadata.get_record()), copies)) {
    COUNT_PROBE("host.slow_copy_kept");
    co_return make_error(ErrorCode::kUnavailable, "no other host can store a copy");
  }
  if (writer_) {
    record_failure(selection.avoided_hosts);
    stop_writer();
  }
  if (scope_.metadata.get_local_generation() != attachment_generation_) {
    co_return make_error(ErrorCode::kFenced, "the attachment has ended");
  }
  if (!copies.empty() || find_open_fragment(scope_.metadata.get_record()) != nullptr) {
    // Sealing alone lets the records be destaged and recovered from one copy.
    const auto record = co_await reconfigure_log(scope_, index_, copies);
    CO_RETURN_IF_ERROR(record);
    if (const proto::Fragment* open = find_open_fragment(*record)) {
      start_writer(*open);
      co_return Status();
    }
  }
  COUNT_PROBE("host.no_mirror_available");
  co_return make_error(ErrorCode::kUnavailable,
                       "fewer than two hosts in different racks can store a copy; start a host, or "
                       "end a drain with `twinblk node undrain`");
}

unsigned FragmentSupervisor::get_backoff_exponent() const {
  return std::min(short_fragment_count_, kMaxBackoffExponent);
}

bool FragmentSupervisor::has_committed_record() const {
  return index_.get_committed_sequence() >= writer_first_sequence_;
}

bool FragmentSupervisor::is_fragment_young() const {
  return loop_.get_time() - open_time_ < kShortFragmentLifetime * (1 + get_backoff_exponent()) ||
         (short_fragment_count_ > kMaxBackoffExponent && !has_committed_record());
}

void FragmentSupervisor::record_failure(const std::set<std::string>& suspects) {
  const std::string problem = writer_->describe_problem();
  const bool is_drain = problem.empty() && has_draining_mirror();
  if (is_drain) {
    COUNT_PROBE("host.draining_mirror_replaced");
  }
  const char* other_cause =
      is_local_retry_due() ? "the local cache device is usable again" : "it needs another witness";
  const char* planned_cause = is_drain ? "its mirror is draining" : other_cause;
  spdlog::warn("volume={}: sealing the open fragment: {}", scope_.metadata.get_record().name(),
               problem.empty() ? planned_cause : problem);
  COUNT_PROBE("host.live_fragment_sealed");
  const TimePoint now = loop_.get_time();
  for (const std::string& host : suspects) {
    failure_times_.try_emplace(host, now);
  }
  const bool has_pending_record = writer_->find_oldest_progress().has_value();
  const bool is_still_slow = has_pending_record && writer_->get_slow_timeout() >
                                                       compute_backoff_timeout(kMaxBackoffExponent);
  const bool is_short = is_still_slow || (!problem.empty() && is_fragment_young());
  unsigned max_count = is_still_slow ? short_fragment_count_ : kMaxBackoffExponent;
  // Each seal sends the records again, so none commits until the timeout exceeds the latency.
  if (has_pending_record && !has_committed_record() && writer_->is_only_delayed()) {
    max_count = kMaxUncommittedBackoffExponent;
  }
  short_fragment_count_ = is_short ? std::min(short_fragment_count_ + 1, max_count) : 0;
}

void FragmentSupervisor::start_writer(const proto::Fragment& fragment) {
  spdlog::info("volume={}: opened fragment epoch={} on {} and {}",
               scope_.metadata.get_record().name(), fragment.epoch(), fragment.copies(0).host(),
               fragment.copies(1).host());
  writer_epoch_ = Epoch{fragment.epoch()};
  writer_first_sequence_ = Sequence{fragment.first_sequence()};
  writer_witness_ = get_witness_host(fragment);
  open_time_ = loop_.get_time();
  has_local_copy_ = has_copy_on_host(fragment, scope_.copies.get_local_host());
  if (!has_local_copy_) {
    const bool is_repeated = open_time_ < local_backoff_end_time_;
    local_retry_interval_ = is_repeated
                                ? std::min(2 * local_retry_interval_, kMaxLocalRetryInterval)
                                : kMinLocalRetryInterval;
    local_backoff_end_time_ = open_time_ + local_retry_interval_ + kFailureMemory;
  }
  FragmentWriterOptions options{
      .get_stall_timeout =
          [this] {
            return is_fragment_young() ? compute_backoff_timeout(get_backoff_exponent())
                                       : kStallTimeout;
          },
      .initial_slow_timeout = short_fragment_count_ > kMaxBackoffExponent
                                  ? compute_backoff_timeout(short_fragment_count_)
                                  : Duration(),
      .describe_demand =
          [this, start = index_.get_committed_sequence()](proto::RenewLeaseRequest& request) {
            const Sequence committed = index_.get_committed_sequence();
            request.set_committed_sequence(
                committed > std::max(start, index_.get_destaged_sequence()) ? to_integer(committed)
                                                                            : 0);
            request.set_paid_iops(scope_.metadata.get_record().paid_iops());
            request.set_weight(scope_.metadata.get_record().weight());
            request.set_dirty_bytes(
                index_.get_cost_bytes(index_.get_trim_sequence(), index_.get_committed_sequence()));
            *request.mutable_usage() = scope_.metadata.get_usage().make_report();
            request.set_activity(commit_queue_.get_admission().get_activity(request.is_local()));
          },
      .on_window = std::bind_front(&VolumeAdmission::set_window, &commit_queue_.get_admission()),
      .on_commit =
          [this] {
            on_commit_();
            scope_.root_witness.record_commit(index_.get_committed_sequence());
          },
      .on_change =
          [this] {
            scope_.metadata.notify_changed();
            commit_queue_.notify_progress();
          },
      .get_sealed_bytes =
          [this, last_sequence = index_.get_committed_sequence()] {
            const Sequence trimmed = index_.get_trim_sequence();
            return trimmed < last_sequence ? index_.get_cost_bytes(trimmed, last_sequence) : 0;
          },
      .on_unwitnessed_commit =
          std::bind_front(&RootWitness::record_unwitnessed_commit, &scope_.root_witness)};
  writer_ = std::make_unique<FragmentWriter>(scope_.copies, fragment, std::move(options));
  commit_queue_.set_writer(*writer_, open_time_);
  scope_.metadata.notify_changed();
}

void FragmentSupervisor::stop_writer() {
  if (writer_) {
    scope_.metadata.set_committed_end({writer_epoch_, index_.get_committed_sequence()});
    if (!has_local_copy_) {
      scope_.context.transport.local_service.record_committed_end(
          {scope_.metadata.get_id(), writer_epoch_, index_.get_committed_sequence()});
    }
  }
  commit_queue_.remove_writer();
  writer_.reset();
}

}  // namespace twinblk
