#include "manager/restore/restore_plan.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/probe.h"
#include "manager/restore/history_merger.h"
#include "manager/store/image_table.h"
#include "manager/store/records.h"
#include "manager/store/replica_keepers.h"
#include "metadata/incarnation.h"
#include "metadata/metadata_replica.h"
#include "placement/group_holders.h"
#include "placement/placement_map.h"
#include "proto/image.pb.h"
#include "proto/placement.pb.h"

namespace twinblk {
namespace {

// Each generation allocates ids from its own part of the counter's range.
constexpr int kIdGenerationShift = 30;
constexpr std::size_t kMaxListedNodeCount = 10;

class RestorePlanner {
 public:
  explicit RestorePlanner(const RestoreInput& input) : input_(input) {
    plan_.history = input.source.history;
    for (const proto::MetadataEntry& entry : input.source.snapshot.entries()) {
      if (entry.has_value() && !entry.key().starts_with(kStagedKeyPrefix)) {
        plan_.values[entry.key()] = entry.value();
        revisions_[entry.key()] = entry.revision();
      }
    }
  }

  Result<RestorePlan> make_plan() {
    merge_recent_entries();
    RETURN_IF_ERROR(check_nodes());
    if (generation_ > kMaxGeneration) {
      return make_error(ErrorCode::kFailedPrecondition, "generation={} exceeds the limit {}",
                        generation_, kMaxGeneration);
    }
    compare_map_versions();
    compare_log_epochs();
    restore_images();
    advance_volumes();
    advance_volume_ids();
    RETURN_IF_ERROR(advance_placement_map());
    plan_.is_source_proven = general_cause_.empty();
    const bool needs_evidence = !lift_refusals() && may_be_lifted_later();
    find_unregistered_shards();
    mark_absent_nodes(needs_evidence);
    if (!needs_evidence) {
      plan_.values.erase(kDeletionKey);
      take_nested_values(plan_.values, kUpdateKeyPrefix);
    }
    advance_history(needs_evidence);
    return std::move(plan_);
  }

 private:
  bool follows_refusal() const { return input_.source.history.generation.is_unproven(); }

  // A replica trails etcd by about a second. What a node did with a later record is in its journal.
  void merge_recent_entries() {
    const MetadataHistory& history = plan_.history;
    latest_revision_ = history.revision;
    generation_ = std::max(input_.used_generation, history.generation.generation()) + 1;
    std::vector<const proto::MetadataEntry*> entries;
    for (const auto& [shard, report] : input_.reports) {
      const proto::MetadataPosition& position = report.position();
      generation_ = std::max(generation_, position.generation() + 1);
      // A later generation is never a discarded branch: it may have released data.
      if ((!history.is_compatible_with(position) || contradicts_source(report)) &&
          position.generation() == history.generation.generation()) {
        refuse_diverged_entries(shard.first, report);
        continue;
      }
      for (const proto::MetadataEntry& entry : report.recent_entries()) {
        if (entry.revision() > history.revision) {
          entries.push_back(&entry);
        }
      }
      latest_revision_ = std::max(latest_revision_, position.latest_revision());
      if (position.term_revision() > history.revision) {
        later_terms_[position.term_revision()] = position.term_id();
      }
      if (report.dropped_revision() > history.revision ||
          position.generation() > history.generation.generation()) {
        general_cause_ = fmt::format("{} has seen changes that no node has kept", shard.first);
      }
    }
    std::ranges::sort(entries, {}, &proto::MetadataEntry::revision);
    for (const proto::MetadataEntry* entry : entries) {
      merge_entry(*entry);
    }
  }

  // A term after the source's end may belong to another branch, which only its records can show.
  bool contradicts_source(const proto::RestoreReportRequest& report) const {
    if (report.position().term_revision() <= plan_.history.revision) {
      return false;
    }
    const auto cluster = find_record<proto::ClusterRecord>(plan_.values, std::string(kClusterKey));
    return std::ranges::any_of(report.recent_entries(), [&](const proto::MetadataEntry& entry) {
      proto::VolumeRecord later;
      if (entry.revision() <= plan_.history.revision || !entry.has_value() ||
          !entry.key().starts_with(kVolumeKeyPrefix) || !later.ParseFromString(entry.value())) {
        return false;
      }
      const auto volume = find_record<proto::VolumeRecord>(plan_.values, entry.key());
      if (!volume) {
        return cluster && is_volume_id_allocated(*cluster, later.id());
      }
      return volume->name() != later.name() || volume->epoch() > later.epoch() ||
             volume->size_bytes() > later.size_bytes();
    });
  }

  // Returns false unless only `volume update` has changed the record, which a host alone may
  // confirm.
  bool merge_parameters(const proto::MetadataEntry& entry) {
    const auto encode_state = [](proto::VolumeRecord record) {
      record.clear_size_bytes();
      record.clear_paid_iops();
      record.clear_weight();
      record.clear_limit_iops();
      record.clear_update_command_id();
      record.clear_revision();
      return record.SerializeAsString();
    };
    proto::VolumeRecord updated;
    if (!entry.key().starts_with(kVolumeKeyPrefix) || !updated.ParseFromString(entry.value())) {
      return false;
    }
    const auto volume = find_record<proto::VolumeRecord>(plan_.values, entry.key());
    if (!volume || encode_state(*volume) != encode_state(updated)) {
      return false;
    }
    Revision& merged_revision = update_revisions_[entry.key()];
    if (entry.revision() > std::max(merged_revision, revisions_[entry.key()])) {
      merged_revision = entry.revision();
      updated.set_size_bytes(std::max(updated.size_bytes(), volume->size_bytes()));
      store_record(plan_.values, entry.key(), std::move(updated));
      return true;
    }
    return updated.size_bytes() <= volume->size_bytes();
  }

  // The node has acted on a branch of the history that the restore discards.
  void refuse_diverged_entries(const std::string& node_name,
                               const proto::RestoreReportRequest& report) {
    if (report.position().cluster_id() != plan_.history.generation.cluster_id()) {
      return;
    }
    has_discarded_branch_ = true;
    const Revision branch_revision = plan_.history.find_branch_revision(report.position());
    // Otherwise the histories may have diverged before the position's term.
    const bool is_branch_known = branch_revision > report.position().term_revision();
    for (const proto::MetadataEntry& entry : report.recent_entries()) {
      if (is_branch_known && revisions_[entry.key()] < branch_revision && merge_parameters(entry)) {
        continue;
      }
      if (entry.revision() >= branch_revision || entry.revision() > revisions_[entry.key()]) {
        causes_[entry.key()] = fmt::format("{} changed it after the rollback", node_name);
      }
    }
    if (report.dropped_revision() >= branch_revision) {
      general_cause_ = fmt::format("{} has seen changes that no node has kept", node_name);
    }
  }

  // The managers would go on using such an etcd, so a restore needs no replica to confirm it.
  bool is_etcd_intact() const {
    const auto is_contained = [this](const auto& report) {
      return report.second.position().is_provisional() ||
             input_.source.contains_position(report.second.position());
    };
    return input_.source.is_etcd && input_.source.contains_position(input_.witness) &&
           std::ranges::all_of(input_.reports, is_contained);
  }

  // A compatible report includes the shard's registration, so another incarnation in a proven
  // record is its successor (I25).
  void find_unregistered_shards() {
    for (const auto& [shard, report] : input_.reports) {
      if (report.incarnation() == 0) {
        continue;
      }
      const auto node = find_record<proto::NodeRecord>(plan_.values, make_node_key(shard.first));
      const bool has_missed_refusal =
          follows_refusal() &&
          report.position().generation() < plan_.history.generation.generation() &&
          !report.position().is_unproven();
      // merge_histories() clears the incarnation of a shard that has to register again.
      const bool is_proven = general_cause_.empty() && !has_missed_refusal &&
                             plan_.history.is_compatible_with(report.position()) &&
                             (!node || node->incarnation() != report.incarnation());
      if (!is_proven && (!node || std::cmp_greater_equal(shard.second, node->shards_size()) ||
                         !is_registered_process(*node, node->shards(static_cast<int>(shard.second)),
                                                report.incarnation()))) {
        plan_.unregistered_shards.insert(shard);
      }
    }
  }

  // A registration also writes the shard's mark, which no journal has.
  void merge_node(const proto::NodeRecord& node) {
    store_record(plan_.values, make_node_key(node.name()), node);
    for (std::uint32_t index = 0; std::cmp_less(index, node.shards_size()); ++index) {
      const proto::ShardRecord& shard = node.shards(static_cast<int>(index));
      const std::string key = make_mark_key(node.name(), index);
      auto mark = find_record<proto::HighWaterMarkRecord>(plan_.values, key)
                      .value_or(proto::HighWaterMarkRecord());
      if (mark.incarnation() != shard.incarnation()) {
        mark.set_incarnation(shard.incarnation());
        mark.set_high_water_mark(shard.high_water_mark());
        store_record(plan_.values, key, std::move(mark));
      }
    }
  }

  void merge_entry(const proto::MetadataEntry& entry) {
    proto::NodeRecord node;
    proto::VolumeRecord volume;
    if (entry.key().starts_with(kNodeKeyPrefix)) {
      if (entry.has_value() && node.ParseFromString(entry.value())) {
        merge_node(node);
      }
    } else if (!entry.has_value()) {
      delete_object(entry.key());
    } else if (volume.ParseFromString(entry.value()) && !deleted_keys_.contains(entry.key())) {
      COUNT_PROBE("manager.restore_used_recent_entry");
      const std::string name_key = make_name_key(volume.name());
      proto::NameRecord name =
          find_record<proto::NameRecord>(plan_.values, name_key).value_or(proto::NameRecord());
      if (name.volume_id() != volume.id()) {
        // A name is free only after its volume was deleted.
        delete_object(make_volume_key(name.volume_id()));
        name.Clear();
        name.set_volume_id(volume.id());
        store_record(plan_.values, name_key, name);
      }
      store_record(plan_.values, make_volume_key(volume.id()), volume);
    }
  }

  void delete_object(const std::string& volume_key) {
    deleted_keys_.insert(volume_key);
    erase_object(plan_.values, volume_key);
  }

  // Only the devices of all storage nodes show what another branch did to the map.
  bool is_only_confirmed_branch(const std::set<std::string>& keepers,
                                const KeeperQuorum& quorum) const {
    const auto is_outranked = [&](const std::string& name) {
      const auto report = input_.reports.find({name, 0});
      return report != input_.reports.end() && report->second.has_replica_position() &&
             (quorum.is_write_quorum() || input_.idle_branches.contains(report->first));
    };
    return !keepers.empty() && input_.lost_nodes.empty() &&
           std::ranges::all_of(keepers, is_outranked);
  }

  Status check_nodes() {
    std::vector<std::string> missing_names;
    KeeperQuorum quorum;
    std::size_t replica_count = 0;
    const auto nodes = list_records<proto::NodeRecord>(plan_.values, kNodeKeyPrefix);
    const std::set<std::string> keepers = select_replica_keepers(nodes);
    for (const proto::NodeRecord& node : nodes) {
      if (node.is_removed() || node.role() == proto::NODE_ROLE_MANAGER) {
        continue;
      }
      bool has_reported = true;
      bool has_replica = false;
      for (std::uint32_t index = 0; std::cmp_less(index, node.shards_size()); ++index) {
        const auto report = input_.reports.find({node.name(), index});
        has_reported = has_reported && report != input_.reports.end();
        has_replica =
            has_replica || (has_reported && report->second.has_replica_position() &&
                            plan_.history.is_compatible_with(report->second.position()) &&
                            input_.source.contains_position(report->second.replica_position()));
      }
      if (!has_reported && !input_.lost_nodes.contains(node.name())) {
        missing_names.push_back(node.name());
      }
      // A lost keeper counts too: the survivors may have been down while it followed etcd.
      if (keepers.contains(node.name())) {
        quorum.add_keeper(node.name(), node.rack());
        if (has_replica) {
          quorum.count_keeper(node.name());
          ++replica_count;
        }
      }
    }
    if (const std::size_t missing_count = missing_names.size(); missing_count > 0) {
      missing_names.resize(std::min(missing_count, kMaxListedNodeCount));
      return make_error(ErrorCode::kTimeout,
                        "{} node(s) have not reported, including {}. Start them, or pass "
                        "--lost-node for each one that is lost for good",
                        missing_count, fmt::join(missing_names, ", "));
    }
    if (!quorum.is_restore_quorum() && !is_only_confirmed_branch(keepers, quorum) &&
        !is_etcd_intact()) {
      general_cause_ = fmt::format("only {} of {} storage nodes have a replica of the metadata",
                                   replica_count, keepers.size());
    }
    return {};
  }

  // A change of the map does not wait for the replicas, so even a majority of them can have missed
  // one. Only the storage nodes that it favoured would then know of it.
  void compare_map_versions() {
    const auto entry = plan_.values.find("placement/version");
    std::uint64_t map_version = 0;
    if (entry == plan_.values.end() || !absl::SimpleAtoi(entry->second, &map_version)) {
      return;
    }
    is_map_outdated_ = std::ranges::any_of(input_.reports, [&](const auto& report) {
      const proto::MetadataPosition& position = report.second.position();
      return position.generation() > plan_.history.generation.generation() ||
             (position.map_version() > map_version && plan_.history.is_compatible_with(position));
    });
    std::set<std::string> names = input_.lost_nodes;  // Of storage nodes without their journals.
    for (const auto& node : list_records<proto::NodeRecord>(plan_.values, kNodeKeyPrefix)) {
      const auto report = input_.reports.find({node.name(), 0});
      if (node.role() != proto::NODE_ROLE_STORAGE || node.is_removed() ||
          (report != input_.reports.end() &&
           report->second.position().cluster_id() == plan_.history.generation.cluster_id())) {
        names.erase(node.name());
      } else {
        names.insert(node.name());
      }
    }
    has_every_storage_journal_ = names.empty();
    if (is_map_outdated_ && !names.empty() && general_cause_.empty()) {
      general_cause_ = fmt::format(
          "no replica of the metadata has the latest placement map, and {} may have had the only "
          "current data",
          *names.begin());
    }
    // A discarded branch may have moved data too.
    is_map_outdated_ |= names.empty() && has_discarded_branch_;
  }

  void compare_log_epochs() {
    for (const auto& [shard, report] : input_.reports) {
      for (const auto& [volume_id, epoch] : report.log_epochs()) {
        const std::string key = make_volume_key(volume_id);
        const auto volume = find_record<proto::VolumeRecord>(plan_.values, key);
        if (volume && epoch > volume->epoch() && !causes_.contains(key)) {
          causes_[key] =
              fmt::format("{} has writes of epoch {}, but the newest record has epoch {}",
                          shard.first, epoch, volume->epoch());
        }
      }
    }
  }

  // The journals hold no image record, but they show a deletion, and a proven clone shows a
  // completion.
  void restore_images() {
    for (const proto::VolumeRecord& volume :
         list_records<proto::VolumeRecord>(plan_.values, kVolumeKeyPrefix)) {
      const std::string key = make_image_key(volume.image().name());
      auto record =
          find_record<proto::ImageRecord>(plan_.values, key).value_or(proto::ImageRecord());
      if (volume.has_image() && !is_unproven(volume) &&
          volume.image().id() >= record.image().id()) {
        *record.mutable_image() = volume.image();
        record.set_is_complete(true);
        store_record(plan_.values, key, std::move(record));
      }
    }
    for (proto::ImageRecord& record :
         list_records<proto::ImageRecord>(plan_.values, kImageKeyPrefix)) {
      const std::string key = make_image_key(record.image().name());
      if (deleted_keys_.contains(make_volume_key(record.image().id()))) {
        plan_.values.erase(key);
      } else if (!general_cause_.empty()) {
        // Its chunks may have been released, so it must get no new clone.
        record.set_is_complete(false);
        record.clear_request_id();
        store_record(plan_.values, key, std::move(record));
      }
    }
  }

  void advance_volumes() {
    for (proto::VolumeRecord& volume :
         list_records<proto::VolumeRecord>(plan_.values, kVolumeKeyPrefix)) {
      const std::string key = make_volume_key(volume.id());
      const auto cause = causes_.find(key);
      if (!is_unproven(volume) && (cause != causes_.end() || !general_cause_.empty())) {
        COUNT_PROBE("manager.restore_refused_volume");
        refuse_volume(volume, cause != causes_.end() ? cause->second : general_cause_);
      }
      if (is_unproven(volume)) {
        ++unproven_volume_count_;
      } else {
        volume.set_epoch(get_generation_base(generation_));
      }
      ++volume_count_;
      store_record(plan_.values, key, std::move(volume));
    }
  }

  // Ids that the lost history may have allocated are skipped: never reused, and never deleted.
  void advance_volume_ids() {
    std::vector<std::uint64_t> ids;
    for (const auto& [id, object_key] : list_object_keys(plan_.values)) {
      ids.push_back(id);
    }
    const std::string key(kClusterKey);
    std::optional<proto::ClusterRecord> cluster =
        find_record<proto::ClusterRecord>(plan_.values, key);
    if (!cluster && (ids.empty() || plan_.values.contains(key))) {
      return;
    }
    if (!cluster) {
      cluster.emplace();
      cluster->set_first_volume_id(ids[0] >> kVolumeCounterBits << kVolumeCounterBits);
      cluster->set_next_volume_id(cluster->first_volume_id());
    }
    const std::uint64_t prefix = cluster->next_volume_id() >> kVolumeCounterBits;
    const std::uint64_t end_id =
        (prefix << kVolumeCounterBits) + (generation_ << kIdGenerationShift);
    ids.push_back(end_id);
    std::uint64_t next_id = cluster->next_volume_id();
    for (const std::uint64_t volume_id : ids) {
      if (volume_id > next_id) {
        proto::ClusterRecord::IdRange& range = *cluster->add_skipped_ranges();
        range.set_first_id(next_id);
        range.set_end_id(volume_id);
      }
      next_id = std::max(next_id, volume_id + 1);
    }
    cluster->set_next_volume_id(std::max(end_id, cluster->next_volume_id()));
    store_record(plan_.values, key, *cluster);
  }

  Status advance_placement_map() {
    if (!plan_.values.contains(kMapKey)) {
      return {};
    }
    proto::PlacementMap map = read_map(plan_.values);
    if (map.map_id() == 0) {
      return make_error(ErrorCode::kCorruption, "the newest snapshot has an invalid placement map");
    }
    if (!general_cause_.empty() || is_map_outdated_) {
      placement::mark_map_unproven(map);
      // Any replica may have been in sync in a later map.
      for (proto::PlacementGroup& group : *map.mutable_groups()) {
        for (const proto::Replica& replica : group.replicas()) {
          if (!placement::is_in_sync(replica)) {
            placement::retain_shard(group, replica.shard_id(), map.version());
          }
        }
      }
    }
    // A node that returns with its state directory may bring its device too, and a removed one may
    // have been released without a merge.
    for (proto::PlacementShard& shard : *map.mutable_shards()) {
      const auto report = input_.reports.find({shard.node_name(), shard.shard_index()});
      const auto node =
          find_record<proto::NodeRecord>(plan_.values, make_node_key(shard.node_name()));
      if (follows_refusal() &&
          ((report != input_.reports.end() && !report->second.position().is_unproven()) ||
           (node && node->is_removed()))) {
        shard.set_needs_inventory(true);
      }
    }
    store_map(plan_.values, std::move(map), generation_);
    return {};
  }

  // The object's data may have been released, so no former record can be trusted any more.
  bool has_unknown_deletion() const {
    return !general_cause_.empty() && std::ranges::any_of(input_.reports, [&](const auto& report) {
      return report.second.position().deletion_revision() > input_.source.history.revision;
    });
  }

  bool may_be_lifted_later() const {
    const bool were_all_deleted =
        unproven_volume_count_ == 0 && volume_count_ > 0 && plan_.values.contains(kDeletionKey);
    return !has_unknown_deletion() && (!general_cause_.empty() || plan_.has_former_records ||
                                       (follows_refusal() && !were_all_deleted));
  }

  bool lift_refusals() {
    const PlanValues stored = take_nested_values(plan_.values, kFormerKeyPrefix);
    // An unproven source may precede the restore that used the stored records.
    const bool is_stored_valid = !stored.empty() && follows_refusal() && general_cause_.empty();
    if ((input_.former_plan == nullptr && !is_stored_valid) || has_unknown_deletion()) {
      return false;
    }
    plan_.has_former_records = true;
    const PlanValues& former = is_stored_valid ? stored : input_.former_plan->values;
    if (merge_histories(
            {former, input_.reports, generation_, is_map_outdated_, has_every_storage_journal_},
            plan_.values)) {
      return true;
    }
    COUNT_PROBE("manager.restore_deferred_lift");
    store_nested_values(plan_.values, kFormerKeyPrefix, former);
    for (auto& volume : list_records<proto::VolumeRecord>(plan_.values, kVolumeKeyPrefix)) {
      if (const std::string key = make_volume_key(volume.id()); is_unproven(volume)) {
        refuse_volume(volume,
                      "a placement group has not merged the storage devices that it had before the "
                      "refusal; start their nodes, and then repeat `twinblk metadata restore`");
        store_record(plan_.values, key, std::move(volume));
      }
    }
    return false;
  }

  // Such a node is refused until the next restore, so it cannot keep a replica.
  void mark_absent_nodes(bool needs_evidence) {
    for (auto& node : list_records<proto::NodeRecord>(plan_.values, kNodeKeyPrefix)) {
      node.set_is_absent(node.role() == proto::NODE_ROLE_STORAGE &&
                         (needs_evidence || node.is_absent()) &&
                         !input_.reports.contains({node.name(), 0}));
      if (needs_evidence && !follows_refusal()) {
        node.clear_command_id();
      }
      store_record(plan_.values, make_node_key(node.name()), node);
    }
  }

  void advance_history(bool needs_evidence) {
    proto::GenerationRecord& record = plan_.history.generation;
    const std::uint64_t cluster_id = record.cluster_id();
    record.Clear();
    record.set_is_unproven(needs_evidence);
    record.set_cluster_id(cluster_id);
    record.set_generation(generation_);
    record.set_restore_id(input_.restore_id);
    for (const auto& [first_revision, term_id] : later_terms_) {
      plan_.history.append_term(term_id, first_revision);
    }
    if (input_.former_plan != nullptr && plan_.has_former_records) {
      plan_.history.prepend_terms(input_.former_plan->history.terms);
    }
    plan_.history.append_term(input_.restore_id, latest_revision_ + 1);
    store_record(plan_.values, kGenerationKey, record);
    store_record(plan_.values, kTermsKey, plan_.history.terms);
  }

  const RestoreInput& input_;
  RestorePlan plan_;
  std::map<std::string_view, Revision> revisions_;         // In the source, by key.
  std::map<std::string_view, Revision> update_revisions_;  // From other branches, by key.
  std::uint64_t generation_ = 0;
  Revision latest_revision_ = 0;
  // The terms after the snapshot, by first revision. The nodes' positions stay in the history.
  std::map<Revision, std::uint64_t> later_terms_;
  std::set<std::string> deleted_keys_;
  // Why one volume, by key, or every volume is not proven to be current.
  std::map<std::string, std::string> causes_;
  std::string general_cause_;
  // Before any refusal is lifted.
  std::size_t volume_count_ = 0;
  std::size_t unproven_volume_count_ = 0;
  bool is_map_outdated_ = false;
  bool has_discarded_branch_ = false;
  bool has_every_storage_journal_ = true;
};

}  // namespace

Result<RestorePlan> plan_restore(const RestoreInput& input) {
  return RestorePlanner(input).make_plan();
}

}  // namespace twinblk
