#include "host/recovery/fragment_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/backoff.h"
#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/witness_host.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kRetryInterval = milliseconds(50);
constexpr Duration kMaxRetryInterval = milliseconds(400);
constexpr Duration kShortFragmentLifetime = seconds(2);
constexpr unsigned kMaxBackoffExponent = 4;
constexpr unsigned kMaxUncommittedBackoffExponent = 8;
constexpr Duration kReplacementReportDuration = seconds(60);
constexpr Duration kFailureMemory = seconds(10);
// How long a fragment stays on two other hosts before this host's device is tried again. Most
// stalls are brief, but each attempt on a device that is still slow stalls writes again.
constexpr Duration kMinLocalRetryInterval = seconds(2);
constexpr Duration kMaxLocalRetryInterval = seconds(30);
constexpr Duration kMoveSearchInterval = seconds(1);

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

std::string FragmentSupervisor::describe_slowness() const {
  if (const Peer* slow_copy = writer_ ? writer_->find_slow_copy() : nullptr) {
    return fmt::format("writes are slow, because {}", slow_copy->slowness->description);
  }
  if (replaced_slowness_ &&
      loop_.get_time() < replaced_slowness_->time + kReplacementReportDuration) {
    return fmt::format("a copy was replaced, because {}", replaced_slowness_->description);
  }
  return {};
}

const Peer* FragmentSupervisor::find_replaceable_copy() const {
  const Peer* slow_copy = writer_ ? writer_->find_slow_copy() : nullptr;
  return slow_copy != nullptr && !slow_copy->slowness->faster_hosts.empty() ? slow_copy : nullptr;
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

bool FragmentSupervisor::is_witness_missing() const {
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  return open != nullptr && writer_witness_.empty() &&
         !list_witness_candidates(scope_.copies.get_directory(), open->copies(0).host(),
                                  open->copies(1).host())
              .empty();
}

bool FragmentSupervisor::can_add_witness() const {
  return loop_.get_cluster_version().allows(Release::kVersion2);
}

// The record decides, since an addition can commit after its call has failed.
void FragmentSupervisor::follow_witness() {
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  if (open == nullptr || Epoch{open->epoch()} != writer_epoch_ || !writer_witness_.empty()) {
    return;
  }
  writer_witness_ = get_witness_host(*open);
  if (!writer_witness_.empty()) {
    COUNT_PROBE("host.witness_added");
    writer_->set_witness(*open);
  } else if (can_add_witness() && !witness_addition_.is_pending() && is_witness_missing()) {
    witness_addition_ = add_witness();
  }
}

Future<> FragmentSupervisor::add_witness() {
  const proto::Fragment open = *find_open_fragment(scope_.metadata.get_record());
  std::vector<proto::Copy> copies(open.copies().begin(), open.copies().end());
  co_await select_witness(scope_.copies, copies);
  const proto::Fragment* current = find_open_fragment(scope_.metadata.get_record());
  if (!copies.back().witness_host().empty() && current != nullptr &&
      current->epoch() == open.epoch()) {
    proto::UpdateLeaseRequest request;
    auto& replacement = *request.mutable_replace_copies();
    replacement.set_fragment_epoch(open.epoch());
    // The request must not replace the copies of the fragment once that is sealed.
    replacement.set_expected_revision(scope_.metadata.get_record().revision());
    replacement.mutable_copies()->Add(copies.begin(), copies.end());
    std::ignore = co_await scope_.update_lease(std::move(request), index_.get_destaged_sequence());
  }
  co_await loop_.sleep_for(kMoveSearchInterval);
}

// A draining witness is given up even without a successor, since its host will be switched off.
bool FragmentSupervisor::needs_other_witness() const {
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  if (open == nullptr) {
    return false;
  }
  const HostDirectory& directory = scope_.copies.get_directory();
  if (writer_witness_.empty()) {
    return !can_add_witness() && is_witness_missing();
  }
  return directory.is_draining(writer_witness_) || get_witness_host(*open) != writer_witness_ ||
         (writer_ && writer_->has_failed_witness()) ||
         !is_witness_device(*open, scope_.copies.get_registered_generation(writer_witness_));
}

bool FragmentSupervisor::is_move_target(const std::vector<proto::Copy>& copies,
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
  const auto is_preferred = [&](const proto::Copy& copy) {
    return selection.preferred_hosts.contains(copy.host());
  };
  if (std::is_lteq(order) && find_replaceable_copy() != nullptr &&
      std::ranges::all_of(copies, is_preferred)) {
    return true;
  }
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
Future<> FragmentSupervisor::search_move_target() {
  if (find_replaceable_copy() != nullptr) {
    co_await scope_.copies.get_peer_monitor().wait_for_replacement_turn();
  }
  const CopySelection selection = make_selection();
  const std::vector<proto::Copy> copies = co_await select_copies(scope_.copies, selection);
  has_move_target_ = is_move_target(copies, selection);
  scope_.metadata.notify_changed();
  co_await loop_.sleep_for(kMoveSearchInterval);
}

Future<> FragmentSupervisor::supervise_fragments() {
  // A migration opens the first fragment in the transaction that grants the lease.
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  if (open != nullptr && open->epoch() == to_integer(scope_.copies.get_lease_epoch()) + 1) {
    start_writer(*open);
  }
  Backoff backoff(kRetryInterval, kMaxRetryInterval);
  while (true) {
    if (!needs_new_fragment() && !std::exchange(has_move_target_, false)) {
      follow_witness();
      if (!move_search_.is_pending() &&
          (has_draining_mirror() || needs_other_witness() || find_replaceable_copy() != nullptr)) {
        move_search_ = search_move_target();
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
    move_search_ = {};
    witness_addition_ = {};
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
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  if (const Peer* slow_copy = find_replaceable_copy(); slow_copy != nullptr && open != nullptr) {
    selection.avoided_hosts.insert(slow_copy->endpoint.name);
    selection.preferred_hosts = list_copy_hosts(*open);
    selection.preferred_hosts.insert(scope_.copies.get_local_host());
    const std::set<std::string>& faster_hosts = slow_copy->slowness->faster_hosts;
    selection.preferred_hosts.insert(faster_hosts.begin(), faster_hosts.end());
  }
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
    co_await loop_.sleep_until(open_time_ + kRetryInterval * (1U << short_fragment_count_));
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
  if (!needs_new_fragment() && !is_move_target(copies, selection)) {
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

void FragmentSupervisor::record_failure(const std::set<std::string>& suspects) {
  const std::string problem = writer_->describe_problem();
  const bool is_drain = problem.empty() && has_draining_mirror();
  if (is_drain) {
    COUNT_PROBE("host.draining_mirror_replaced");
  }
  std::string cause = problem;
  if (const Peer* slow_copy = find_replaceable_copy(); slow_copy != nullptr && problem.empty()) {
    COUNT_PROBE("host.slow_copy_replaced");
    replaced_slowness_ = slow_copy->slowness;
    cause = replaced_slowness_->description;
  } else if (is_drain) {
    cause = "its mirror is draining";
  } else if (problem.empty()) {
    cause = is_local_retry_due() ? "the local cache device is usable again"
                                 : "it needs another witness";
  }
  spdlog::warn("volume={}: sealing the open fragment: {}", scope_.metadata.get_record().name(),
               cause);
  COUNT_PROBE("host.live_fragment_sealed");
  const TimePoint now = loop_.get_time();
  for (const std::string& host : suspects) {
    failure_times_.try_emplace(host, now);
  }
  const auto count_if_repeated = [](bool is_repeated, unsigned& count, unsigned max_count) {
    count = is_repeated ? std::min(count + 1, max_count) : 0;
  };
  // Each seal sends the records again, so none commits until the timeout exceeds the latency.
  count_if_repeated(writer_->find_oldest_progress() && writer_->is_only_delayed() &&
                        index_.get_committed_sequence() < writer_first_sequence_,
                    uncommitted_fragment_count_, kMaxUncommittedBackoffExponent);
  count_if_repeated(
      !problem.empty() && now - open_time_ < kShortFragmentLifetime * (1 + short_fragment_count_),
      short_fragment_count_, kMaxBackoffExponent);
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
      .initial_backoff_exponent = uncommitted_fragment_count_,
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
