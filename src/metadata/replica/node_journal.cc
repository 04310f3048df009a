#include "metadata/replica/node_journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "base/probe.h"
#include "metadata/generation.h"
#include "metadata/lease/legacy_refusal.h"
#include "metadata/record_keys.h"
#include "metadata/replica/replica_slices.h"
#include "proto/host_poll.pb.h"
#include "proto/stripe_placement.pb.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// A shard without a replica syncs only if no other response has come for this long.
constexpr Duration kMaxSilence = 1500ms;
constexpr Duration kMaxWriteWait = 1s;
constexpr Duration kHungWriteDuration = 10s;
constexpr Duration kWriteRetryInterval = 5s;
constexpr std::size_t kMaxRecentEntryCount = 1024;
constexpr std::size_t kMinReplacedFileBytes = 256 * kKiB;
constexpr std::size_t kMaxUnwrittenBytes = 16 * kMiB;

template <typename Records>
void add_node_entries(proto::JournalUpdate& update, const Records& nodes) {
  for (const proto::NodeRecord& node : nodes) {
    *update.add_recent_entries() =
        encode_entry({make_node_key(node.name()), node.SerializeAsString(), node.revision()});
  }
}

void add_volume_entry(proto::JournalUpdate& update, const proto::VolumeRecord& volume) {
  *update.add_recent_entries() =
      encode_entry({make_volume_key(volume.id()), volume.SerializeAsString(), volume.revision()});
}

template <typename Ids>
void add_deletions(proto::JournalUpdate& update, const Ids& volume_ids, Revision revision) {
  for (const std::uint64_t volume_id : volume_ids) {
    *update.add_recent_entries() =
        encode_entry({make_volume_key(volume_id), std::nullopt, revision});
  }
}

proto::JournalUpdate list_response_entries(const google::protobuf::MessageLite& body,
                                           const proto::MetadataPosition& position) {
  if (const auto* poll = dynamic_cast<const proto::PollHostResponse*>(&body)) {
    return list_response_entries(poll->sync(), position);
  }
  const Revision latest_revision = position.latest_revision();
  proto::JournalUpdate update;
  if (const auto* view = dynamic_cast<const proto::VolumeView*>(&body)) {
    add_volume_entry(update, view->volume());
    add_node_entries(update, view->nodes());
  } else if (const auto* sync = dynamic_cast<const proto::SyncHostResponse*>(&body)) {
    for (const proto::VolumeRecord& volume : sync->volumes()) {
      add_volume_entry(update, volume);
    }
    add_node_entries(update, sync->nodes());
    add_deletions(update, sync->deleted_volume_ids(), latest_revision);
  } else if (const auto* registration = dynamic_cast<const proto::RegisterShardResponse*>(&body);
             registration != nullptr && registration->has_node()) {
    // A restore must not bring back the node's previous process (I25).
    add_node_entries(update, std::span(&registration->node(), 1));
  } else if (const auto* found = dynamic_cast<const proto::FindDeletedVolumesResponse*>(&body)) {
    add_deletions(update, found->deleted_volume_ids(), latest_revision);
  }
  for (proto::MetadataEntry& entry : *update.mutable_recent_entries()) {
    entry.set_term_id(position.term_id());
  }
  return update;
}

void convert_legacy_refusal(proto::JournalUpdate& update) {
  add_legacy_refusal(*update.mutable_position());
  if (update.has_legacy_former_report()) {
    proto::FormerContents& contents = *update.add_former_contents();
    contents.set_restore_id(kLegacyRefusalId);
    *contents.mutable_report() = update.legacy_former_report();
    *contents.mutable_replica() = update.legacy_former_replica();
  }
}

}  // namespace

NodeJournal::NodeJournal(EventLoop& loop, RpcClient& rpc_client, const ShardOptions& shard,
                         NodeJournalOptions options)
    : loop_(loop),
      rpc_client_(rpc_client),
      managers_(shard.managers),
      shard_index_(shard.shard_index),
      incarnation_(shard.incarnation),
      file_(shard.journal_file),
      revocations_(shard.revocations),
      binding_(shard.cluster_binding),
      options_(std::move(options)),
      replica_sync_time_(loop.get_time()),
      next_sync_time_(loop.get_time() + kSyncInterval),
      reports_(managers_.size()) {
  if (file_ != nullptr && !managers_.empty()) {
    load_file();
    write_task_ = write_continuously();
    sync_task_ = sync_continuously();
  }
}

void NodeJournal::load_file() {
  const std::string contents = file_->take_contents();
  std::string_view remainder = contents;
  while (!remainder.empty()) {
    proto::JournalUpdate update;
    if (const Status status = take_file_frame(remainder, update); !status.is_ok()) {
      COUNT_PROBE("metadata.journal_tail_dropped");
      spdlog::warn("ignoring the last size_bytes={} of the metadata journal: {}", remainder.size(),
                   status);
      return;
    }
    convert_legacy_refusal(update);
    apply_update(update);
  }
}

proto::MetadataPosition NodeJournal::make_position_with_terms() const {
  proto::MetadataPosition position = position_;
  *position.mutable_terms() = terms_;
  return position;
}

proto::RestoreReportRequest NodeJournal::describe_contents() const {
  proto::RestoreReportRequest report;
  *report.mutable_position() = make_position_with_terms();
  if (replica_position_.revision() != 0) {
    *report.mutable_replica_position() = replica_position_;
  }
  for (const auto& [key, entry] : recent_entries_) {
    *report.add_recent_entries() = entry;
  }
  report.set_dropped_revision(dropped_revision_);
  return report;
}

void NodeJournal::update_former_contents(const proto::JournalUpdate& update) {
  std::map<std::uint64_t, FormerContents> known_contents = std::exchange(former_contents_, {});
  for (const proto::FormerContents& stored : update.former_contents()) {
    FormerContents& contents = known_contents[stored.restore_id()];
    contents.report = stored.report();
    contents.replica.apply_snapshot(stored.replica());
  }
  for (const proto::Refusal& refusal : update.position().refusals()) {
    if (auto known = known_contents.extract(refusal.restore_id())) {
      former_contents_.insert(std::move(known));
    } else {
      former_contents_[refusal.restore_id()] = {describe_contents(), replica_};
    }
  }
}

void NodeJournal::apply_update(const proto::JournalUpdate& update) {
  update_former_contents(update);
  if (update.position().has_terms() || update.position().term_id() != position_.term_id()) {
    terms_ = update.position().terms();
  }
  if (update.position().generation() != position_.generation()) {
    recent_entries_.clear();
    dropped_revision_ = 0;
  }
  position_ = update.position();
  position_.clear_terms();
  dropped_revision_ = std::max(dropped_revision_, update.dropped_revision());
  if (update.has_replica_changes()) {
    replica_.apply_snapshot(update.replica_changes());
    replica_position_ = update.replica_changes().position();
  }
  for (const proto::MetadataEntry& entry : update.recent_entries()) {
    recent_entries_[entry.key()] = entry;
  }
  while (recent_entries_.size() > kMaxRecentEntryCount) {
    const auto oldest = std::ranges::min_element(
        recent_entries_, {}, [](const auto& entry) { return entry.second.revision(); });
    dropped_revision_ = std::max(dropped_revision_, oldest->second.revision());
    recent_entries_.erase(oldest);
  }
}

void NodeJournal::record_update(proto::JournalUpdate update) {
  if (!update.has_position()) {
    *update.mutable_position() = position_;
  }
  apply_update(update);
  needs_replacement_ = needs_replacement_ || unwritten_frames_.size() > kMaxUnwrittenBytes;
  if (!needs_replacement_) {
    append_file_frame(unwritten_frames_, update);
  }
  ++update_count_;
  updated_.notify_all();
}

proto::JournalUpdate NodeJournal::make_complete_update(Revision revision) const {
  proto::JournalUpdate update;
  *update.mutable_position() = make_position_with_terms();
  update.set_dropped_revision(dropped_revision_);
  for (const auto& [restore_id, contents] : former_contents_) {
    proto::FormerContents& stored = *update.add_former_contents();
    stored.set_restore_id(restore_id);
    *stored.mutable_report() = contents.report;
    *stored.mutable_replica() =
        contents.replica.make_snapshot(contents.report.replica_position(), 0);
  }
  if (replica_position_.revision() != 0) {
    proto::MetadataSnapshot& changes = *update.mutable_replica_changes();
    changes = replica_.make_snapshot(replica_position_, revision);
    changes.set_is_complete(true);
    changes.clear_start_revision();
  }
  for (const auto& [key, entry] : recent_entries_) {
    *update.add_recent_entries() = entry;
  }
  return update;
}

Future<> NodeJournal::write_continuously() {
  std::size_t file_bytes = 0;
  std::size_t max_file_bytes = 0;
  while (true) {
    while (attempted_update_count_ == update_count_ && write_status_.is_ok()) {
      co_await updated_.wait();
    }
    if (attempted_update_count_ == update_count_) {
      co_await wait_at_most(loop_, kWriteRetryInterval, updated_.wait());
    }
    std::optional<FileFrameBuilder> replacement;
    if (needs_replacement_ || file_bytes + unwritten_frames_.size() > max_file_bytes) {
      const Revision revision = co_await encode_replica_pages(
          loop_, replica_, replica_replacement_count_, replacement.emplace());
      replacement->append_message(make_complete_update(revision));
    }
    const std::uint64_t update_count = update_count_;
    const Revision replica_revision =
        (options_.keeps_replica ? replica_position_ : position_).revision();
    std::string frames = std::exchange(unwritten_frames_, {});
    file_bytes += frames.size();
    Future<Status> write;
    if (replacement) {
      needs_replacement_ = false;
      frames = replacement->take_frame();
      file_bytes = frames.size();
      max_file_bytes = std::max(4 * file_bytes, kMinReplacedFileBytes);
      write = file_->replace_contents(std::move(frames));
    } else {
      write = file_->append_contents(std::move(frames));
    }
    write_start_time_ = loop_.get_time();
    const Status status = co_await write;
    write_start_time_.reset();
    needs_replacement_ = needs_replacement_ || !status.is_ok();
    if (std::exchange(write_status_, status).is_ok() && !status.is_ok()) {
      spdlog::error("cannot write the metadata journal: {}", status);
    }
    if (status.is_ok()) {
      durable_replica_revision_ = replica_revision;
    }
    attempted_update_count_ = update_count;
    written_.notify_all();
  }
}

Status NodeJournal::get_write_status() const {
  const Duration duration = write_start_time_ ? loop_.get_time() - *write_start_time_ : Duration();
  if (duration >= kHungWriteDuration) {
    return make_error(ErrorCode::kTimeout, "a write has been pending for duration_s={}",
                      duration / 1s);
  }
  return write_status_;
}

// Other nodes record the same facts, so a failed or stalled file does not stop this one.
Future<> NodeJournal::wait_until_written() {
  const std::uint64_t update_count = update_count_;
  Future<> timer = loop_.sleep_for(kMaxWriteWait);
  while (attempted_update_count_ < update_count && !timer.is_ready()) {
    Future<> written = written_.wait();
    co_await wait_for_any(written, timer);
  }
}

proto::MetadataPosition NodeJournal::make_request_position() const {
  proto::MetadataPosition position = position_;
  if (binding_ != nullptr && binding_->get_cluster_id() != 0) {
    position.mutable_device()->set_cluster_id(binding_->get_cluster_id());
  } else if (!is_registered_ && options_.describe_device) {
    *position.mutable_device() = options_.describe_device();
  }
  if (!is_registered_) {
    if (std::vector<proto::MetadataPosition> stored = list_drive_positions(); !stored.empty()) {
      *position.mutable_drive_position() = std::move(stored.back());
    }
  }
  return position;
}

std::vector<proto::MetadataPosition> NodeJournal::list_drive_positions() const {
  return options_.drive_positions != nullptr ? options_.drive_positions->list_positions()
                                             : std::vector<proto::MetadataPosition>();
}

proto::StoredObjects NodeJournal::describe_stored_objects() const {
  proto::StoredObjects objects;
  if (options_.list_log_epochs) {
    const std::map<std::uint64_t, std::uint64_t> epochs = options_.list_log_epochs();
    objects.mutable_log_epochs()->insert(epochs.begin(), epochs.end());
  }
  if (options_.describe_device) {
    objects.set_max_root_volume_id(options_.describe_device().max_root_volume_id());
  }
  return objects;
}

// The registration shows that a manager has accepted the device's contents.
void NodeJournal::bind_device() {
  if (binding_ != nullptr && is_registered_ && !position_.is_provisional() &&
      !std::exchange(is_device_bound_, true) && options_.describe_device().format_id() != 0) {
    binding_->confirm_cluster(position_.cluster_id());
  }
}

Status NodeJournal::accept_position(const proto::MetadataPosition& position) {
  if (position_.cluster_id() != 0 && position.cluster_id() != position_.cluster_id() &&
      !(position_.is_provisional() && position.generation() > position_.generation())) {
    return make_error(ErrorCode::kUnavailable,
                      "the manager has cluster_id={:x}, but the state directory has {:x}",
                      position.cluster_id(), position_.cluster_id());
  }
  const bool is_new_generation =
      position_.cluster_id() == 0 || position.generation() > position_.generation();
  const bool is_same_restore = position.restore_id() == position_.restore_id();
  // The restore was not told what such a response contains.
  if (!is_new_generation && (!is_same_restore || position.generation() < position_.generation())) {
    COUNT_PROBE("metadata.superseded_response_dropped");
    return make_error(ErrorCode::kUnavailable,
                      "the manager answered from generation={}, which a restore supersedes",
                      position.generation());
  }
  const Revision latest_revision =
      std::max(position.latest_revision(), position_.latest_revision());
  const bool is_later = is_new_generation || position.revision() > position_.revision();
  const std::uint64_t map_version =
      std::max(position.map_version(), is_new_generation ? 0 : position_.map_version());
  const Revision map_revision =
      std::max(position.map_revision(), is_new_generation ? 0 : position_.map_revision());
  if (is_later || latest_revision > position_.latest_revision() ||
      map_version > position_.map_version() || map_revision > position_.map_revision()) {
    proto::JournalUpdate update;
    *update.mutable_position() = is_later ? position : position_;
    if (update.position().latest_revision() < latest_revision) {
      const proto::MetadataPosition& other = is_later ? position_ : position;
      update.mutable_position()->set_latest_revision(latest_revision);
      *update.mutable_position()->mutable_latest_proof() =
          other.has_latest_proof() ? other.latest_proof() : other.proof();
    }
    update.mutable_position()->set_map_version(map_version);
    update.mutable_position()->set_map_revision(map_revision);
    record_update(std::move(update));
  }
  if (!options_.keeps_replica) {
    next_sync_time_ = loop_.get_time() + kMaxSilence;
  }
  bind_device();
  return {};
}

Future<Status> NodeJournal::accept_response(Endpoint manager,
                                            const google::protobuf::MessageLite& body,
                                            BufferList payload) {
  if (file_ == nullptr) {
    co_return Status();
  }
  // A change of the groups makes the shard release data, and comes without a position.
  if (const auto* update = dynamic_cast<const proto::GroupTableUpdate*>(&body);
      update != nullptr && !update->groups().empty()) {
    co_return co_await sync_with_manager(std::move(manager));
  }
  proto::MetadataPosition position;
  if (payload.empty() || !decode_payload(payload, position)) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(accept_position(position));
  if (const auto* registration = dynamic_cast<const proto::RegisterShardResponse*>(&body);
      registration != nullptr && !registration->has_replaced_incarnation()) {
    is_registered_ = true;
    bind_device();
  }
  proto::JournalUpdate update = list_response_entries(body, position);
  const bool has_deletion =
      !std::ranges::all_of(update.recent_entries(), &proto::MetadataEntry::has_value);
  record_new_entries(std::move(update));
  // A volume whose data was released must not return with a restore.
  if (has_deletion) {
    co_await wait_until_written();
  }
  co_return Status();
}

// A manager begins a term before it uses an etcd that may have been rolled back.
bool NodeJournal::accept_pushed_view(const proto::VolumeView& view, const BufferList& payload) {
  if (file_ == nullptr) {
    return true;
  }
  proto::MetadataPosition position;
  if (payload.empty() || !decode_payload(payload, position) ||
      position.term_id() != position_.term_id() ||
      position.latest_revision() < position_.revision() ||
      get_revision_generation(view.volume().revision()) != position.generation() ||
      !accept_position(position).is_ok()) {
    COUNT_PROBE("metadata.pushed_view_rejected");
    return false;
  }
  record_new_entries(list_response_entries(view, position));
  return true;
}

void NodeJournal::record_new_entries(proto::JournalUpdate update) {
  auto& entries = *update.mutable_recent_entries();
  const auto is_known = [this](const proto::MetadataEntry& entry) {
    const auto known = recent_entries_.find(entry.key());
    return known != recent_entries_.end() &&
           (!known->second.has_value() || known->second.revision() >= entry.revision());
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_known), entries.end());
  if (!entries.empty()) {
    record_update(std::move(update));
  }
}

}  // namespace twinblk
