#include "host/volume/lease_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "host/migration/lease_confirmer.h"
#include "host/mirror/recovery_plan.h"
#include "host/recovery/log_recovery.h"
#include "host/recovery/tail_append.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/lease/root_lease_transitions.h"
#include "metadata/lease/witness_host.h"

namespace twinblk {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(200);
constexpr std::size_t kMaxDestageCuts = 64;

}  // namespace

LeaseSession::LeaseSession(ShardContext& context, VolumeMetadata& metadata, Epoch lease_epoch,
                           CommitQueue* commit_queue, VolumeStatistics& statistics,
                           std::optional<Handover> handover)
    : scope_(context, metadata, lease_epoch),
      commit_queue_(commit_queue),
      statistics_(statistics),
      refusal_tracker_(scope_),
      task_(run_session(std::move(handover))) {}

bool LeaseSession::is_over() const {
  return scope_.is_ended || scope_.metadata.is_deleted() ||
         Epoch{scope_.metadata.get_record().lease().epoch()} != get_lease_epoch();
}

const FragmentWriter* LeaseSession::get_writer() const {
  return supervisor_ ? supervisor_->get_writer() : nullptr;
}

bool LeaseSession::is_serving() const {
  const FragmentWriter* writer = get_writer();
  return writer != nullptr && writer->has_valid_lease() && encryption_->is_ready() &&
         !commit_queue_->is_resending();
}

bool LeaseSession::has_too_many_fragments() const {
  return scope_.metadata.get_record().fragments_size() > kMaxWritableFragmentCount;
}

std::optional<DirtyUsage> LeaseSession::get_usage() const {
  const FragmentWriter* writer = get_writer();
  if (writer == nullptr || has_too_many_fragments() || !encryption_->is_ready()) {
    return std::nullopt;
  }
  const DirtyIndex& index = contents_->get_index();
  const Sequence trimmed = index.get_trim_sequence();
  const Sequence committed = index.get_committed_sequence();
  DirtyUsage usage{writer->get_budget_bytes(), index.get_cost_bytes(trimmed, committed),
                   committed - trimmed, destager_ && destager_->is_backend_full()};
  usage.is_backend_saturated = destager_ && destager_->get_pacer().is_backend_saturated();
  if (destager_) {
    destager_->adjust_usage(usage);
  }
  usage.record_allowance =
      record_allowance_.update_allowance(usage, scope_.metadata.get_rate().paid_iops);
  return usage;
}

// The storage nodes free the released chunks' metadata only after the last volume is converted.
Future<> LeaseSession::convert_while_refused() {
  while (scope_.metadata.get_record().has_legacy_layer()) {
    co_await scope_.context.loop.sleep_for(std::chrono::seconds(1));
    if (!refusal_tracker_.get_availability().is_ok()) {
      root_session_->start_without_log();
    }
  }
}

Future<> LeaseSession::run_session(std::optional<Handover> handover) {
  // The owner stores the session before a fence or a callback can reach it.
  co_await scope_.context.loop.yield();
  const TimePoint start_time = scope_.context.loop.get_time();
  const proto::VolumeRecord& record = scope_.metadata.get_record();
  // A volume of an earlier release gets its root from the managers.
  while (record.root_group_id() == 0) {
    co_await scope_.metadata.wait_for_change();
  }
  root_session_.emplace(scope_, acquisition_.emplace(scope_), [this] { layers_.drop_parent(); });
  if (is_hidden(record) || is_unverified(record)) {
    root_session_->start_without_log();
    root_session_->release_when_idle(Sequence{0});
    co_return;
  }
  RecoveredLog recovered;
  if (handover) {
    recovered = co_await acquire_root_for_log(scope_, refusal_tracker_, *acquisition_,
                                              std::move(handover->index));
  } else {
    const Future<> conversion = convert_while_refused();
    recovered = co_await recover_log(scope_, refusal_tracker_, statistics_, *acquisition_);
  }
  spdlog::info("volume={}: lease_epoch={} recovered trim_sequence={} last_sequence={}",
               record.name(), get_lease_epoch(), recovered.index.get_trim_sequence(),
               recovered.index.get_committed_sequence());
  stripe_volume_ = recovered.root.volume.get();
  std::unique_ptr<BackendVolume> backend =
      layers_.wrap_backend(scope_.context, record, recovered.index.get_committed_sequence(),
                           std::move(recovered.root.volume),
                           handover ? std::move(handover->cache_view) : nullptr, statistics_.reads);
  contents_.emplace(scope_.context, scope_.log_reader, std::move(recovered.index), record,
                    std::move(backend), statistics_.reads, scope_.metadata.get_keys());
  contents_->get_backend().set_rate(scope_.metadata.get_rate());
  if (commit_queue_ != nullptr) {
    encryption_.emplace(scope_, *commit_queue_, *stripe_volume_, recovered.root.state,
                        root_session_->get_root(), contents_->get_index().get_committed_sequence());
    std::function<void()> on_commit = [this] { handle_commit(); };
    supervisor_.emplace(scope_, contents_->get_index(), *commit_queue_, std::move(on_commit));
  }
  if (has_unsealed_recovered_fragment()) {
    co_await seal_recovered_fragment();
  }
  if (is_over()) {
    // Another holder may have sealed the fragment before the end of this index (I3).
    co_return;
  }
  scope_.context.recovery_durations.record_duration(scope_.context.loop.get_time() - start_time);
  start_background_work(recovered.root.state);
  Future<> record_updates = follow_record();
  if (commit_queue_ == nullptr) {
    co_await release_when_empty();
  } else {
    std::function<bool()> has_budget = [this] {
      const std::optional<DirtyUsage> usage = get_usage();
      return usage && usage->cost_bytes + commit_queue_->get_cost_bytes() < usage->budget_bytes;
    };
    co_await append_pending_tails(scope_, *contents_, *commit_queue_, std::move(has_budget));
  }
  co_await record_updates;
}

bool LeaseSession::has_unsealed_recovered_fragment() const {
  const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
  return open != nullptr && Epoch{open->epoch()} <= get_lease_epoch();
}

// I3: the recovered records are committed only once their fragment is sealed.
Future<> LeaseSession::seal_recovered_fragment() {
  const std::vector<proto::Copy> no_copies;
  while (has_unsealed_recovered_fragment()) {
    if (supervisor_) {
      co_await scope_.metadata.wait_for_change();
      continue;
    }
    const auto record = co_await reconfigure_log(scope_, contents_->get_index(), no_copies);
    if (!record.is_ok()) {
      co_await scope_.context.loop.sleep_for(kRetryInterval);
    }
  }
}

void LeaseSession::notify_progress() {
  if (commit_queue_ != nullptr) {
    commit_queue_->notify_progress();
  }
}

void LeaseSession::start_background_work(const RootState& root) {
  repairer_.emplace(scope_, contents_->get_index(), refusal_tracker_, statistics_);
  trimmer_.emplace(scope_, *contents_, [this](RootVersion anchor) {
    if (root_session_) {
      root_session_->record_anchor(anchor);
    }
    scope_.metadata.notify_changed();
    notify_progress();
  });
  Destager::Callbacks callbacks{
      .get_usage = [this] { return get_usage().value_or(DirtyUsage()); },
      .get_overhead_ratio =
          [this] {
            return commit_queue_ != nullptr ? commit_queue_->get_admission().get_overhead_ratio()
                                            : 0;
          },
      .on_usage_change = [this] { notify_progress(); },
      .is_log_available = [this] { return refusal_tracker_.get_availability().is_ok(); }};
  destager_ = std::make_unique<Destager>(scope_, *contents_, statistics_, std::move(callbacks),
                                         *stripe_volume_, root);
  root_session_->start_with_log(root);
  scope_.metadata.notify_changed();
}

Future<> LeaseSession::follow_record() {
  while (true) {
    destager_->handle_new_work();
    refusal_tracker_.set_map_status(root_session_->get_root()->map_status);
    // A later holder may have dropped a tail that this index has.
    if (!is_over()) {
      contents_->get_hidden_blocks().apply_record(scope_.metadata.get_record());
    }
    co_await scope_.metadata.wait_for_change();
  }
}

Future<> LeaseSession::release_when_empty() {
  const DirtyIndex& index = contents_->get_index();
  while (index.get_destaged_sequence() < index.get_committed_sequence()) {
    co_await scope_.metadata.wait_for_change();
  }
  co_await destager_->wait_for_loss_verification();
  co_await store_recovered_usage(scope_.metadata);
  while (may_lease_for_reads(scope_.context, scope_.metadata)) {
    if (!std::exchange(is_held_for_reads_, true)) {
      scope_.metadata.notify_changed();
    }
    co_await scope_.metadata.wait_for_change();
  }
  is_held_for_reads_ = false;
  root_session_->release_when_idle(index.get_destaged_sequence());
}

void LeaseSession::handle_commit() {
  const bool was_resending = commit_queue_->is_resending();
  CommitQueue::Entry entry = commit_queue_->pop_record(write_pause_);
  statistics_.write_bytes += entry.is_tail_copy ? 0 : entry.data.bytes.get_size();
  if (entry.data.key_id == 0 && !entry.header.is_zero) {
    const Sequence sequence = contents_->get_index().get_committed_sequence() + 1;
    encryption_->record_plaintext_commit(sequence);
    if (destager_) {
      destager_->record_plaintext_commit(sequence);
    }
  }
  contents_->add_record(entry.header, std::move(entry.data));
  dirty_age_.record_commit(contents_->get_index(), scope_.context.monitor.get_sample_count());
  write_pause_.complete_write(entry.completion);
  has_written_ = true;
  if (feed_) {
    feed_->record_commit(entry.header);
  }
  if (destager_) {
    destager_->handle_commit();
  }
  if (was_resending && !commit_queue_->is_resending()) {
    scope_.metadata.notify_changed();
  }
}

bool LeaseSession::can_hand_over() const {
  return get_writer() != nullptr && destager_ && !is_over();
}

MigrationFeed& LeaseSession::open_feed(std::uint64_t stream_id) {
  if (!feed_ || feed_->get_stream_id() != stream_id) {
    feed_.emplace(scope_, *contents_, layers_.get_cache().get_hot_set(), stream_id);
  }
  return *feed_;
}

void LeaseSession::stop_activity() {
  task_ = {};
  feed_.reset();
  supervisor_.reset();
  encryption_.reset();
  destager_.reset();
  trimmer_.reset();
  repairer_.reset();
}

bool LeaseSession::is_redundant(const proto::Fragment& fragment) const {
  const FragmentWriter* writer = get_writer();
  return repairer_ && repairer_->is_redundant(fragment) &&
         (fragment.is_sealed() || (writer != nullptr && !writer->has_suspect_copy()));
}

bool LeaseSession::poll_destage(std::uint64_t operation_id) {
  if (!destager_) {
    return false;
  }
  const DirtyIndex& index = contents_->get_index();
  if (destage_cuts_.size() >= kMaxDestageCuts && !destage_cuts_.contains(operation_id)) {
    destage_cuts_.erase(std::ranges::min_element(destage_cuts_, {},
                                                 [](const auto& entry) { return entry.second; }));
  }
  const Sequence cut =
      destage_cuts_.try_emplace(operation_id, index.get_committed_sequence()).first->second;
  if (index.get_destaged_sequence() < cut) {
    destager_->request_cut(cut);
  }
  // No rollback of the copies can then bring back a record before the cut.
  trimmer_->request_stored_trim(cut);
  return std::min(index.get_trim_sequence(),
                  Sequence{scope_.metadata.get_record().trim_sequence()}) >= cut;
}

Result<RootSession*> LeaseSession::prepare_root_change(std::uint64_t destage_operation_id,
                                                       Sequence min_destaged_sequence) {
  if (!root_session_) {
    return nullptr;
  }
  if (!destager_ && !refusal_tracker_.get_availability().is_ok()) {
    root_session_->start_without_log();
  }
  const bool is_destaged = destage_operation_id == 0 || poll_destage(destage_operation_id);
  const std::optional<RootState>& root = root_session_->get_root();
  if (root) {
    refusal_tracker_.set_map_status(root->map_status);
    RETURN_IF_ERROR(refusal_tracker_.get_map_status());
  }
  if (is_destaged && root && root->destaged_sequence >= min_destaged_sequence) {
    return &*root_session_;
  }
  if (destager_) {
    destager_->request_cut(
        std::min(min_destaged_sequence, contents_->get_index().get_committed_sequence()));
  }
  RETURN_IF_ERROR(root ? get_refusal() : acquisition_->get_refusal());
  return nullptr;
}

void LeaseSession::close_log() {
  if (supervisor_) {
    supervisor_->close_log();
  }
}

bool LeaseSession::can_open_fragment() const {
  if (supervisor_) {
    return !supervisor_->is_log_closed();
  }
  return commit_queue_ != nullptr && scope_.recovery_wait == RecoveryWait::kNone &&
         refusal_tracker_.get_availability().is_ok();
}

void LeaseSession::keep_cached_blocks() {
  if (destager_ && commit_queue_ != nullptr && !is_over() &&
      contents_->get_hidden_blocks().is_empty()) {
    layers_.keep_cached_blocks(scope_.metadata.get_record(), contents_->get_index(),
                               *commit_queue_);
  }
}

std::string LeaseSession::describe_problem() const {
  for (const Status* status :
       {&refusal_tracker_.get_availability(), &refusal_tracker_.get_map_status()}) {
    if (!status->is_ok()) {
      return std::string(status->get_message());
    }
  }
  if (const proto::Fragment* open = find_open_fragment(scope_.metadata.get_record());
      open != nullptr && scope_.recovery_wait == RecoveryWait::kWitness) {
    return fmt::format(
        "both hosts of the write log have crashed, so its recovery waits for its witness {0}; "
        "start {0} with the cache device that it had, or run `twinblk node remove {0} "
        "--accept-rollback-risk` if that is lost",
        get_witness_host(*open));
  }
  if (scope_.recovery_wait == RecoveryWait::kRoot) {
    return "the recovery of the write log waits for the storage nodes";
  }
  if (!destager_) {
    return "the lease holder is recovering the write log";
  }
  if (encryption_ && !encryption_->is_ready()) {
    return encryption_->describe_problem();
  }
  if (std::string problem = supervisor_ ? supervisor_->describe_problem() : ""; !problem.empty()) {
    return problem;
  }
  // No repair can copy a record that is damaged on every copy.
  if (!repairer_->get_status().is_ok() && !is_log_damage(destager_->get_status())) {
    return fmt::format("a second copy cannot be restored: {}", repairer_->get_status());
  }
  if (!destager_->get_status().is_ok()) {
    return fmt::format("destage is stalled: {}", destager_->get_status());
  }
  if (destager_->is_backend_full()) {
    return "writes wait because the backend is full";
  }
  if (has_too_many_fragments()) {
    return fmt::format("writes wait until a merge or destage has reduced fragment_count to {}",
                       kMaxWritableFragmentCount);
  }
  const Status loss = destager_->get_loss_status();
  return loss.is_ok() ? std::string() : std::string(loss.get_message());
}

void LeaseSession::fill_report(proto::VolumeReport& report) const {
  report.set_is_serving(is_serving());
  report.set_problem(describe_problem());
  if (supervisor_ && report.guest_problem().empty()) {
    report.set_guest_problem(supervisor_->describe_slowness());
  }
  report.set_dirty_budget_bytes(get_usage().value_or(DirtyUsage()).budget_bytes);
  if (destager_ && destager_->is_backend_full()) {
    report.add_throttle_reasons("backend_full");
  }
  const auto throttling = destager_ ? destager_->get_pacer().get_throttling() : std::nullopt;
  if (destager_ && destager_->get_pacer().is_latency_bound() &&
      report.delivered_iops() < scope_.metadata.get_rate().paid_iops &&
      !(throttling && throttling->has_transit_queue)) {
    report.add_throttle_reasons("backend_latency");
  }
  if (throttling) {
    const char* saturation = throttling->is_host_saturated ? "host_saturated" : "backend_saturated";
    report.add_throttle_reasons(throttling->is_oversubscribed ? "backend_oversubscribed"
                                                              : saturation);
    // The ShardMonitor sees neither the backend's thread nor the links, for which destage waits.
    const auto& reasons = report.throttle_reasons();
    const VolumeRate rate = scope_.metadata.get_rate();
    if (throttling->has_transit_queue && std::ranges::count(reasons, "dirty_budget") > 0 &&
        std::ranges::count(reasons, "limit") + std::ranges::count(reasons, "host_oversubscribed") ==
            0 &&
        static_cast<double>(report.delivered_iops()) * qos::kOversubscribedReservationDivisor <
            static_cast<double>(rate.paid_iops)) {
      report.add_throttle_reasons("host_oversubscribed");
    }
  }
  if (root_session_) {
    root_session_->fill_report(report);
  }
  if (encryption_) {
    encryption_->fill_report(report);
  }
  if (!contents_) {
    return;
  }
  const DirtyIndex& index = contents_->get_index();
  const Sequence destaged = index.get_destaged_sequence();
  const Sequence committed = index.get_committed_sequence();
  report.mutable_activity()->set_oldest_dirty_age_ms(
      static_cast<std::uint64_t>(dirty_age_.get_age(index) / std::chrono::milliseconds(1)));
  report.set_dirty_bytes(index.get_data_bytes(index.get_trim_sequence(), committed));
  for (const proto::Fragment& fragment : scope_.metadata.get_record().fragments()) {
    SequenceRange range = get_untrimmed_range(fragment, destaged, committed);
    range.last = std::min(range.last, committed);
    if (!range.is_empty() && !is_redundant(fragment)) {
      report.set_single_copy_bytes(report.single_copy_bytes() +
                                   index.get_data_bytes(range.first - 1, range.last));
    }
  }
}

}  // namespace twinblk
