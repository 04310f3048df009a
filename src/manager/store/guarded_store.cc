#include "manager/store/guarded_store.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <optional>

#include "base/probe.h"
#include "manager/store/image_table.h"
#include "manager/store/records.h"
#include "metadata/revocations.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using Generation = proto::GenerationRecord;

constexpr Duration kRetryDelay = 50ms;
// During a longer outage, other managers may have committed what a rollback then removed.
constexpr Duration kMaxOutageWithoutTerm = 1s;
constexpr Duration kMaxReplicaLag = 3s;        // Of a replica node that runs and reaches a manager.
constexpr Duration kMaxWitnessDelay = 2500ms;  // Until a running node sends its position.
constexpr int kMaxSentTermCount = 128;
// etcd's first write has revision 2, so no key has this one.
constexpr Revision kImpossibleRevision = 1;

Status describe_state(const Generation& generation) {
  if (generation.state() == Generation::STATE_ROLLED_BACK) {
    return make_error(ErrorCode::kRefused,
                      "etcd was emptied or rolled back: it lacks {}, which {} has seen. "
                      "Run `twinblk metadata restore`",
                      generation.lost_object().empty()
                          ? fmt::format("revision={}", generation.witness().latest_revision())
                          : generation.lost_object(),
                      generation.witness_name());
  }
  if (generation.state() != Generation::STATE_ACTIVE) {
    return make_error(ErrorCode::kRefused,
                      "a restore of the metadata is incomplete; wait for `twinblk metadata "
                      "restore`, or repeat it");
  }
  return {};
}

bool is_position_accepted(const MetadataHistory& history, const proto::MetadataPosition& position) {
  const Generation& generation = history.generation;
  if (position.generation() < generation.generation() &&
      position.restore_id() == generation.restore_id()) {
    return true;  // The node reported to the restore.
  }
  // The node missed the refusal, and the restore that admits it needs its journal for the lift.
  if (generation.is_unverified() && position.generation() < generation.generation() &&
      position.cluster_id() != 0 && !position.is_unverified()) {
    return false;
  }
  return history.contains_position(position) && (position.generation() < generation.generation() ||
                                                 position.restore_id() == generation.restore_id());
}

bool is_hidden_volume(const KeyValue& entry) {
  const auto volume = parse_record<proto::VolumeRecord>(entry);
  return volume.is_ok() && volume->deletion_phase() != proto::VolumeRecord::NOT_DELETED;
}

// A deleted volume may keep a hidden record, and a new image replaces an incomplete one in its
// record.
bool ends_object(const MetadataReplica& replica, const Transaction::Mutation& mutation) {
  if (mutation.key.starts_with(kVolumeKeyPrefix)) {
    // A hidden volume has already ended, so the removal of its record is no further deletion.
    return (!mutation.value || is_hidden_volume({mutation.key, mutation.value})) &&
           !is_hidden_volume(replica.find_entry(mutation.key));
  }
  if (!mutation.key.starts_with(kImageKeyPrefix)) {
    return false;
  }
  const auto previous = parse_record<proto::ImageRecord>(replica.find_entry(mutation.key));
  const auto next = parse_record<proto::ImageRecord>({mutation.key, mutation.value});
  return !previous.is_ok() || !next.is_ok() ||
         (previous->has_image() && previous->image().id() != next->image().id());
}

bool is_host_or_storage_node(const KeyValue& entry) {
  const auto node = parse_record<proto::NodeRecord>(entry);
  return entry.value && node.is_ok() && node->role() != proto::NODE_ROLE_MANAGER;
}

Status convert_to_unavailable(const Status& status) {
  return status.is_ok() ? status : make_error(ErrorCode::kUnavailable, "{}", status);
}

}  // namespace

GuardedStore::GuardedStore(EventLoop& loop, Network& network, MetadataStore& raw_store)
    : loop_(loop), raw_store_(loop, raw_store), signer_(network) {
  follow_task_ = follow_store();
}

Revision GuardedStore::get_base() const {
  return static_cast<Revision>(get_generation_base(history_.generation.generation()));
}

Revision GuardedStore::add_base(Revision raw_revision) const {
  return raw_revision == 0 ? 0 : raw_revision + get_base();
}

Status GuardedStore::check_state() const { return describe_state(history_.generation); }

Future<Status> GuardedStore::confirm_state() {
  if (check_state().is_ok()) {
    co_return Status();
  }
  const Result<MetadataHistory> history = co_await read_history();
  co_return history.is_ok() ? describe_state(history->generation) : check_state();
}

Future<Status> GuardedStore::wait_for_witnesses() {
  while (loop_.get_time() < load_time_ + kMaxWitnessDelay && !has_placement_map(replica_)) {
    co_await loop_.sleep_for(kRetryDelay);
    CO_RETURN_IF_ERROR(check_state());
  }
  co_return Status();
}

bool GuardedStore::is_term_recent() const {
  return loop_.get_time() < term_time_ + kMaxWitnessDelay;
}

proto::MetadataPosition GuardedStore::get_position() const {
  proto::MetadataPosition position = history_.get_position();
  position.set_latest_revision(latest_revision_);
  position.set_node_count(static_cast<std::uint32_t>(node_keys_.size()));
  position.set_is_provisional(!has_placement_map(replica_));
  position.set_deletion_revision(replica_.find_entry(kDeletionKey).revision);
  position.set_map_revision(latest_map_revision_);
  for (const auto& [version, delivery_time] : map_changes_) {
    if (loop_.get_time() >= delivery_time + kMaxReplicaLag) {
      position.set_map_version(version);
    }
  }
  return position;
}

proto::MetadataPosition GuardedStore::sign_position(const proto::MetadataPosition& node_position) {
  proto::MetadataPosition position = signer_.sign_position(get_position());
  if (position.term_id() != node_position.term_id()) {
    const auto& terms = history_.terms.terms();
    position.mutable_terms()->mutable_terms()->Add(
        terms.end() - std::min(terms.size(), kMaxSentTermCount), terms.end());
  }
  return position;
}

proto::MetadataPosition GuardedStore::sign_read_position() {
  proto::MetadataPosition position = get_position();
  if (read_position_.term_id() == position.term_id()) {
    position.set_revision(
        std::max(position.revision(), std::min(read_position_.revision(), latest_revision_)));
  }
  return signer_.sign_position(std::move(position));
}

proto::MetadataPosition GuardedStore::sign_earlier_position(Revision revision) {
  proto::MetadataPosition position = history_.get_position();
  position.set_revision(std::min(revision, history_.revision));
  position.set_latest_revision(position.revision());
  position.set_deletion_revision(
      std::min(replica_.find_entry(kDeletionKey).revision, position.revision()));
  for (const proto::TermList::Term& term : history_.terms.terms()) {
    if (term.first_revision() <= position.revision()) {
      position.set_term_id(term.id());
      position.set_term_revision(term.first_revision());
    }
  }
  return signer_.sign_position(std::move(position));
}

bool GuardedStore::is_usable() const {
  return is_verified_ && !needs_snapshot_ && history_.revision >= add_base(term_revision_);
}

// Replacing etcd's data breaks the watch, so a failed watch suspends all access until
// verify_store() has succeeded and get_position() includes the latest term.
Future<Status> GuardedStore::wait_until_usable() {
  while (!is_usable()) {
    co_await progress_.wait();
    CO_RETURN_IF_ERROR(watch_error_);
  }
  co_return convert_to_unavailable(check_state());
}

Status GuardedStore::finish_operation(Revision start_revision, Revision raw_revision,
                                      Revision raw_store_revision) {
  if (get_revision_generation(start_revision) != history_.generation.generation()) {
    return make_error(ErrorCode::kUnavailable, "the metadata was restored during the call");
  }
  RETURN_IF_ERROR(convert_to_unavailable(check_state()));
  // The watch may still wait for a member that has stopped, while another one answers.
  if (add_base(raw_store_revision) < start_revision) {
    return make_error(ErrorCode::kUnavailable, "etcd went back from revision={} to {}",
                      start_revision, add_base(raw_store_revision));
  }
  latest_revision_ = std::max(latest_revision_, add_base(raw_revision));
  return {};
}

Future<Result<Revision>> GuardedStore::commit_barrier() {
  const Status status = co_await wait_until_usable();
  CO_RETURN_IF_ERROR(status);
  const Revision start_revision = latest_revision_;
  const Result<Revision> revision = co_await raw_store_.commit_barrier();
  CO_RETURN_IF_ERROR(revision);
  CO_RETURN_IF_ERROR(finish_operation(start_revision, *revision, *revision));
  co_return add_base(*revision);
}

Future<Result<KeyValue>> GuardedStore::read_key(std::string key) {
  const Result<Revision> revision = co_await commit_barrier();
  CO_RETURN_IF_ERROR(revision);
  if (is_usable() && check_state().is_ok() && history_.revision >= *revision) {
    KeyValue watched_entry = replica_.find_entry(key);
    watched_entry.read_revision = history_.revision;
    co_return std::move(watched_entry);
  }
  const Revision start_revision = *revision;
  Result<KeyValue> entry =
      co_await raw_store_.read_key_at_least(std::move(key), start_revision - get_base());
  CO_RETURN_IF_ERROR(entry);
  CO_RETURN_IF_ERROR(finish_operation(start_revision, entry->revision, entry->read_revision));
  entry->revision = add_base(entry->revision);
  entry->read_revision = add_base(entry->read_revision);
  record_map_revision(*entry);  // A manager serves a map before its watch delivers it.
  co_return std::move(entry);
}

Future<Result<KeyValueList>> GuardedStore::read_prefix(std::string prefix) {
  const Status status = co_await wait_until_usable();
  CO_RETURN_IF_ERROR(status);
  const Revision start_revision = latest_revision_;
  Result<KeyValueList> list = co_await raw_store_.read_prefix(std::move(prefix));
  CO_RETURN_IF_ERROR(list);
  CO_RETURN_IF_ERROR(finish_operation(start_revision, list->revision, list->revision));
  list->revision = add_base(list->revision);
  for (KeyValue& entry : list->entries) {
    entry.revision = add_base(entry.revision);
  }
  co_return std::move(list);
}

Future<Result<Revision>> GuardedStore::commit(Transaction transaction) {
  const Status status = co_await wait_until_usable();
  CO_RETURN_IF_ERROR(status);
  const Revision base = get_base();
  const Revision start_revision = latest_revision_;
  // A manager whose watch lags must not write during or after a restore.
  transaction.comparisons.push_back({kGenerationKey, history_.generation.revision()});
  if (history_.generation.is_unverified() &&
      std::ranges::any_of(transaction.mutations,
                          std::bind_front(ends_object, std::cref(replica_)))) {
    transaction.mutations.push_back({kDeletionKey, "1"});
  }
  for (Transaction::Comparison& comparison : transaction.comparisons) {
    if (comparison.expected_revision != 0) {
      comparison.expected_revision =
          std::max(comparison.expected_revision - base, kImpossibleRevision);
    }
  }
  const Result<Revision> revision = co_await raw_store_.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  CO_RETURN_IF_ERROR(finish_operation(start_revision, *revision, *revision));
  co_return add_base(*revision);
}

Future<Result<KeyValueList>> GuardedStore::wait_for_changes(std::string prefix, Revision revision) {
  Status status = co_await wait_until_usable();
  CO_RETURN_IF_ERROR(status);
  // Only the watcher of all keys is told of a replaced history; the others verify their copies.
  if (revision >= history_.revision && !(prefix.empty() && has_replaced_history_)) {
    co_await progress_.wait();
    CO_RETURN_IF_ERROR(watch_error_);
    status = co_await wait_until_usable();
    CO_RETURN_IF_ERROR(status);
  }
  if ((prefix.empty() && std::exchange(has_replaced_history_, false)) ||
      revision < std::max(loaded_revision_, replica_.get_dropped_revision())) {
    co_return make_error(ErrorCode::kNotFound, "the changes after revision={} are gone", revision);
  }
  KeyValueList changes;
  changes.entries = replica_.list_changes({prefix}, revision);
  changes.revision = std::max(revision, history_.revision);
  co_return std::move(changes);
}

Future<Result<MetadataHistory>> GuardedStore::read_history() {
  const Result<KeyValueList> list = co_await raw_store_.read_prefix(std::string(kHistoryKeyPrefix));
  CO_RETURN_IF_ERROR(list);
  MetadataReplica records;
  for (const KeyValue& entry : list->entries) {
    records.apply_entry(entry);
  }
  const KeyValue generation_entry = records.find_entry(kGenerationKey);
  const Result<Generation> generation = parse_record<Generation>(generation_entry);
  CO_RETURN_IF_ERROR(generation);
  const auto base = static_cast<Revision>(get_generation_base(generation->generation()));
  KeyValue terms_entry = records.find_entry(kTermsKey);
  const Revision raw_terms_revision =
      std::exchange(terms_entry.revision, terms_entry.revision + base);
  Result<MetadataHistory> history =
      MetadataHistory::parse_entries(generation_entry, terms_entry, list->revision + base);
  CO_RETURN_IF_ERROR(history);
  history->terms.set_revision(raw_terms_revision);
  read_position_ = history->get_position();
  co_return std::move(history);
}

Future<Status> GuardedStore::verify_position(std::string node_name,
                                             proto::MetadataPosition position) {
  if (history_.revision == 0) {
    const Status status = co_await wait_until_usable();
    CO_RETURN_IF_ERROR(status);
  }
  CO_RETURN_IF_ERROR(check_state());
  const Status refusal = check_cluster_ids(node_name, position);
  const proto::MetadataPosition drive_position = position.drive_position();
  position.clear_drive_position();
  if (!refusal.is_ok() && !shows_emptied_etcd(position)) {
    if (shows_emptied_etcd(drive_position)) {
      const Status verdict = co_await verify_history(node_name, drive_position);
      CO_RETURN_IF_ERROR(verdict);
    }
    co_return refusal;
  }
  Status verdict = co_await verify_history(node_name, position);
  // A restore has superseded an earlier generation, so a node that it lacked needs only an empty
  // state directory.
  if (verdict.is_ok() && drive_position.cluster_id() == history_.generation.cluster_id() &&
      drive_position.generation() >= history_.generation.generation()) {
    verdict = co_await verify_history(node_name, drive_position);
  }
  CO_RETURN_IF_ERROR(verdict);
  co_return membership_.check_device_contents(history_.generation.cluster_id(), node_name,
                                              position.device(), loop_.get_time());
}

bool GuardedStore::shows_emptied_etcd(const proto::MetadataPosition& position) const {
  return position.cluster_id() != history_.generation.cluster_id() &&
         membership_.is_etcd_emptied(position.cluster_id(), loop_.get_time());
}

Status GuardedStore::check_cluster_ids(const std::string& node_name,
                                       const proto::MetadataPosition& position) {
  return membership_.check_cluster_ids(history_.generation, node_name, position, loop_.get_time());
}

Future<Status> GuardedStore::verify_history(std::string node_name,
                                            proto::MetadataPosition position) {
  if (position.latest_revision() <= latest_revision_) {
    proto::MetadataPosition watched_position = position;
    watched_position.clear_latest_revision();
    if (position.cluster_id() == 0 || is_position_accepted(history_, watched_position)) {
      co_return Status();
    }
  }
  // The node may have heard from a manager whose watch is ahead.
  const Result<MetadataHistory> history = co_await read_history();
  CO_RETURN_IF_ERROR(convert_to_unavailable(history.get_status()));
  // Whether a node is foreign or etcd was emptied was judged from the watch's state.
  if (history->generation.cluster_id() != history_.generation.cluster_id() ||
      (position.cluster_id() != history->generation.cluster_id() && position.cluster_id() != 0 &&
       history->revision != history_.revision)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the manager's watch at revision={} lags behind etcd at revision={}",
                         history_.revision, history->revision);
  }
  position.clear_device();
  co_return co_await compare_position(*history, std::move(node_name), std::move(position));
}

Status GuardedStore::verify_claim(const MetadataHistory& history, const std::string& node_name,
                                  const proto::MetadataPosition& position) {
  const Generation& generation = history.generation;
  const auto shows_rollback = [&](const proto::MetadataPosition& verified) {
    return verified.cluster_id() == generation.cluster_id() &&
           verified.generation() >= generation.generation() &&
           !is_position_accepted(history, verified);
  };
  // Another cluster id has already needed two nodes.
  if ((position.cluster_id() != 0 && position.cluster_id() != generation.cluster_id()) ||
      std::ranges::any_of(signer_.list_verified_positions(position), shows_rollback)) {
    return {};
  }
  const Status error = make_error(
      ErrorCode::kRefused,
      "node {} is refused: it claims revision={}, which etcd lacks and no manager has signed. If "
      "etcd was rolled back, run `twinblk metadata restore`; otherwise empty its state directory",
      node_name, position.latest_revision());
  return membership_.check_unverified_claim(node_name, error, loop_.get_time());
}

Future<Status> GuardedStore::report_lost_object(MetadataHistory history, std::string node_name,
                                                std::string lost_object) {
  CO_RETURN_IF_ERROR(describe_state(history.generation));
  const Status error = make_error(
      ErrorCode::kRefused,
      "node {} is refused: its device has {}, which etcd lacks. Run `twinblk metadata restore`",
      node_name, lost_object);
  CO_RETURN_IF_ERROR(membership_.check_unverified_claim(node_name, error, loop_.get_time()));
  *history.generation.mutable_witness() = history.get_position();
  history.generation.set_witness_name(std::move(node_name));
  history.generation.set_lost_object(std::move(lost_object));
  co_return co_await record_rollback(std::move(history.generation));
}

Future<Status> GuardedStore::compare_position(MetadataHistory history,
                                              std::optional<std::string> node_name,
                                              proto::MetadataPosition position) {
  Generation& generation = history.generation;
  CO_RETURN_IF_ERROR(describe_state(generation));
  if (is_position_accepted(history, position)) {
    co_return Status();
  }
  const std::string witness_name = node_name.value_or(kManagerWitnessName);
  if (position.generation() < generation.generation()) {
    const Status error = make_error(
        ErrorCode::kRefused,
        "{} did not report to the restore of generation={} and may have seen metadata "
        "that it lacks; {}",
        witness_name, generation.generation(),
        generation.is_unverified()
            ? "start the other absent nodes, and repeat `twinblk metadata restore`"
            : "if it did report and only its state directory is outdated, return the current one "
              "or empty it, and keep its device. If it was declared lost, empty its device too");
    co_return node_name ? membership_.refuse_member(*node_name, error, loop_.get_time()) : error;
  }
  if (node_name) {
    CO_RETURN_IF_ERROR(verify_claim(history, *node_name, position));
  }
  *generation.mutable_witness() = std::move(position);
  generation.set_witness_name(witness_name);
  co_return co_await record_rollback(std::move(generation));
}

Future<Status> GuardedStore::record_rollback(Generation generation) {
  generation.set_state(Generation::STATE_ROLLED_BACK);
  Transaction transaction;
  add_conditional_write(transaction, kGenerationKey, generation);
  const Result<Revision> revision = co_await raw_store_.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(convert_to_unavailable(revision.get_status()));
  COUNT_PROBE("manager.metadata_rollback_detected");
  spdlog::error("{}", describe_state(generation));
  needs_snapshot_ = true;
  reload_requested_.notify_all();
  co_return describe_state(generation);
}

Future<> GuardedStore::follow_store() {
  std::optional<TimePoint> outage_start_time;
  while (true) {
    Future<Status> step;
    if (!is_verified_) {
      needs_term_ = needs_term_ || (outage_start_time &&
                                    loop_.get_time() - *outage_start_time > kMaxOutageWithoutTerm);
      step = verify_store();
    } else {
      outage_start_time.reset();
      step = needs_snapshot_ ? load_snapshot() : apply_next_changes();
    }
    const Status status = co_await step;
    const bool is_compacted = status.get_code() == ErrorCode::kNotFound;
    needs_snapshot_ = needs_snapshot_ || is_compacted;
    // Another manager appended a term at the same time.
    const bool is_conflict = status.get_code() == ErrorCode::kConflict;
    watch_error_ = is_compacted || is_conflict ? Status() : convert_to_unavailable(status);
    is_verified_ = status.is_ok();
    progress_.notify_all();
    if (!watch_error_.is_ok()) {
      outage_start_time = outage_start_time.value_or(loop_.get_time());
      co_await loop_.sleep_for(kRetryDelay);
    }
  }
}

Future<Status> GuardedStore::verify_store() {
  const proto::MetadataPosition position = get_position();
  Result<MetadataHistory> history = co_await read_history();
  CO_RETURN_IF_ERROR(history);
  Status status = describe_state(history->generation);
  term_revision_ = history->terms.revision();
  // A provisional cluster has no guest data, and may stem from an etcd that lacked its disk.
  const bool is_witness =
      !position.is_provisional() || position.cluster_id() == history->generation.cluster_id();
  if (history_.revision != 0 && is_witness && check_state().is_ok()) {
    status = co_await compare_position(*history, std::nullopt, position);
    if (status.get_code() != ErrorCode::kRefused) {
      CO_RETURN_IF_ERROR(status);
    }
  }
  const bool is_replaced = !history->contains_position(position);
  has_replaced_history_ = has_replaced_history_ || is_replaced;
  needs_term_ = needs_term_ || is_replaced;
  needs_snapshot_ = needs_snapshot_ || is_replaced || !status.is_ok() || !check_state().is_ok() ||
                    history->generation.restore_id() != position.restore_id();
  if (needs_term_ && status.is_ok()) {
    Transaction transaction;
    if (history->generation.revision() == 0) {
      history->generation.set_cluster_id(loop_.generate_random() | 1);
      history->generation.set_format_version(to_integer(kCurrentRelease));
      add_conditional_write(transaction, kGenerationKey, history->generation);
    } else {
      transaction.comparisons.push_back({kGenerationKey, history->generation.revision()});
    }
    history->append_term(loop_.generate_random() | 1, 0);
    add_conditional_write(transaction, kTermsKey, history->terms);
    const Result<Revision> revision = co_await raw_store_.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
    term_revision_ = *revision;
  }
  needs_term_ = false;
  co_return Status();
}

// The removal of a replica node revokes it, so this shows its loss even if only removed nodes run.
bool GuardedStore::lacks_stored_revocations() const {
  const Revision revision = stored_revocations_.revision();
  return check_state().is_ok() &&
         stored_revocations_.cluster_id() == history_.generation.cluster_id() &&
         get_revision_generation(revision) == history_.generation.generation() &&
         revision > replica_.find_entry(kRevocationsKey).revision;
}

Future<Status> GuardedStore::load_snapshot() {
  Result<KeyValueList> list = co_await raw_store_.read_prefix("");
  CO_RETURN_IF_ERROR(list);
  Result<Generation> generation = find_generation_record(*list);
  CO_RETURN_IF_ERROR(generation);
  replica_ = {};
  history_ = {};
  map_changes_.clear();
  node_keys_.clear();
  latest_map_version_ = 0;
  latest_map_revision_ = 0;
  history_.generation = *generation;
  latest_revision_ = 0;
  load_time_ = loop_.get_time();
  loaded_revision_ = add_base(list->revision);
  CO_RETURN_IF_ERROR(apply_entries(*std::move(list)));
  if (lacks_stored_revocations()) {
    *generation->mutable_witness() = history_.get_position();
    generation->mutable_witness()->set_latest_revision(stored_revocations_.revision());
    generation->set_witness_name(kManagerWitnessName);
    const Status status = co_await record_rollback(*std::move(generation));
    co_return status.get_code() == ErrorCode::kRefused ? Status() : status;
  }
  needs_snapshot_ = false;
  co_return Status();
}

Future<Status> GuardedStore::apply_next_changes() {
  Future<Result<KeyValueList>> watch =
      raw_store_.wait_for_changes("", history_.revision - get_base());
  Future<> reload = reload_requested_.wait();
  co_await wait_for_any(watch, reload);
  if (needs_snapshot_) {
    co_return Status();
  }
  Result<KeyValueList> list = watch.take_value();
  CO_RETURN_IF_ERROR(list);
  // The generation, and so the base of every revision, may have changed.
  needs_snapshot_ =
      std::ranges::find(list->entries, kGenerationKey, &KeyValue::key) != list->entries.end();
  co_return needs_snapshot_ ? Status() : apply_entries(*std::move(list));
}

std::uint64_t GuardedStore::record_map_revision(const KeyValue& entry) {
  std::uint64_t version = 0;
  if (entry.key != "placement/version" || !absl::SimpleAtoi(entry.value.value_or(""), &version)) {
    return 0;
  }
  if (version > latest_map_version_) {
    latest_map_version_ = version;
    latest_map_revision_ = entry.revision;
  }
  return version;
}

void GuardedStore::record_map_delivery(std::uint64_t version) {
  const TimePoint now = loop_.get_time();
  map_changes_.emplace(version, now);
  while (map_changes_.size() > 1 &&
         now >= std::next(map_changes_.begin())->second + kMaxReplicaLag) {
    map_changes_.erase(map_changes_.begin());
  }
}

Status GuardedStore::apply_entries(KeyValueList list) {
  bool has_history_changed = false;
  for (KeyValue& entry : list.entries) {
    has_history_changed = has_history_changed || entry.key.starts_with(kHistoryKeyPrefix);
    entry.revision = add_base(entry.revision);
    if (const std::uint64_t version = record_map_revision(entry); version != 0) {
      record_map_delivery(version);
    }
    if (entry.key.starts_with(kNodeKeyPrefix) && !node_keys_.contains(entry.key) &&
        is_host_or_storage_node(entry)) {
      node_keys_.insert(entry.key);
    }
    replica_.apply_entry(std::move(entry));
  }
  history_.revision = std::max(history_.revision, add_base(list.revision));
  latest_revision_ = std::max(latest_revision_, history_.revision);
  if (has_history_changed) {
    Result<MetadataHistory> history = MetadataHistory::parse_entries(
        replica_.find_entry(kGenerationKey), replica_.find_entry(kTermsKey), history_.revision);
    RETURN_IF_ERROR(history);
    history_ = *std::move(history);
    term_time_ = loop_.get_time();
  }
  // An etcd without a placement map may have been emptied, and then has a new cluster's version.
  ClusterVersion& version = loop_.get_cluster_version();
  if (const Release release = decode_release(history_.generation.format_version());
      release != version.get_release() && check_state().is_ok() && has_placement_map(replica_)) {
    version.set_release(release);
  }
  return {};
}

}  // namespace twinblk
