#include "manager/restore/restore_plan.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <ranges>

#include "backend/conversion/freeze_record.h"
#include "base/probe.h"
#include "manager/conversion/conversion_keys.h"
#include "manager/placement/table_store.h"
#include "manager/restore/history_merger.h"
#include "manager/snapshots/snapshot_merger.h"
#include "manager/store/image_table.h"
#include "manager/store/records.h"
#include "manager/store/replica_nodes.h"
#include "manager/volumes/volume_catalog.h"
#include "metadata/incarnation.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/replica/metadata_replica.h"
#include "metadata/revocations.h"
#include "proto/image.pb.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxListedNodeCount = 10;

class RestorePlanner {
 public:
  explicit RestorePlanner(const RestoreInput& input) : input_(input) {
    plan_.history = input.source.history;
    const auto& refusals = plan_.history.generation.refusals();
    refusals_.assign(refusals.begin(), refusals.end());
    for (const proto::MetadataEntry& entry : input.source.snapshot.entries()) {
      if (entry.has_value() && !entry.key().starts_with(kStagedKeyPrefix) &&
          !entry.key().starts_with(kSnapshotKeyPrefix)) {
        plan_.values[entry.key()] = entry.value();
        revisions_[entry.key()] = entry.revision();
      }
    }
  }

  Result<RestorePlan> make_plan() {
    merge_recent_entries();
    RETURN_IF_ERROR(check_nodes());
    RETURN_IF_ERROR(check_node_count());
    copy_snapshots();
    undrain_nodes();
    if (generation_ > kMaxGeneration) {
      return make_error(ErrorCode::kFailedPrecondition, "generation={} exceeds the limit {}",
                        generation_, kMaxGeneration);
    }
    compare_map_versions();
    compare_drive_positions();
    compare_log_epochs();
    refuse_lost_logs();
    restore_images();
    advance_volumes();
    if (!general_cause_.empty()) {
      refuse_exports(plan_.values);
    }
    add_known_revocations();
    if (!general_cause_.empty()) {
      update_revocations([](proto::RevocationRecord& record) {
        for (proto::RevocationRecord::Entry& entry : *record.mutable_entries()) {
          entry.set_precedes_refusal(true);
        }
      });
    }
    advance_volume_ids();
    advance_group_table();
    plan_.is_source_verified = general_cause_.empty();
    if (input_.former_plans != nullptr) {
      update_refusals();
    }
    if (input_.abandons_refusals) {
      RETURN_IF_ERROR(abandon_refusals());
    }
    const bool needs_evidence = !refusals_.empty();
    find_unregistered_shards();
    mark_absent_nodes(needs_evidence);
    // The nodes that return for a lift could not become replica nodes before it.
    if (!plan_.is_source_verified || plan_.history.generation.is_unverified()) {
      store_record(plan_.values, kReplicaNodesKey, read_replica_nodes().make_selected_record());
    }
    if (!needs_evidence) {
      take_nested_values(plan_.values, kRefusalKeyPrefix);
      update_revocations(&proto::RevocationRecord::clear_reinstated_names);
    }
    advance_history(needs_evidence);
    return std::move(plan_);
  }

 private:
  struct ReportedEntry {
    const proto::MetadataEntry* entry;
    const proto::MetadataPosition* position;
    std::string_view node_name;
    Revision branch_revision = 0;  // Where a discarded branch left the source, if that is known.
  };

  // The nodes whose positions are in one term of a discarded branch.
  struct DiscardedTerm {
    const proto::MetadataPosition* position = nullptr;  // The one with the highest node_count.
    Revision shared_end = 0;
    std::set<std::string> node_names;
  };

  // They are most of the keys, and no journal has them. An attempt that waits for a node omits
  // them.
  void copy_snapshots() {
    auto next = plan_.values.end();
    for (const proto::MetadataEntry& entry : input_.source.snapshot.entries()) {
      if (entry.has_value() && entry.key().starts_with(kSnapshotKeyPrefix)) {
        next = std::next(plan_.values.insert_or_assign(next, entry.key(), entry.value()));
      }
    }
  }

  ReplicaNodeConfiguration read_replica_nodes() const {
    const auto entry = plan_.values.find(kReplicaNodesKey);
    return {entry == plan_.values.end() ? std::nullopt : std::optional(entry->second),
            list_records<proto::NodeRecord>(plan_.values, kNodeKeyPrefix)};
  }

  // A replica trails etcd by about a second. What a node did with a later record is in its journal.
  void merge_recent_entries() {
    const MetadataHistory& history = plan_.history;
    latest_revision_ = history.revision;
    generation_ = std::max(input_.used_generation, history.generation.generation()) + 1;
    std::vector<ReportedEntry> entries;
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
          entries.push_back({&entry, &position, shard.first});
        }
      }
      if (const std::optional<Revision> branch_revision = find_reported_branch(position)) {
        record_discarded_branch(shard.first, report, *branch_revision);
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
    std::ranges::sort(entries, {}, [](const auto& next) { return next.entry->revision(); });
    std::map<std::string_view, ReportedEntry> previous_entries;  // By key.
    for (const ReportedEntry& next : entries) {
      ReportedEntry& previous = previous_entries.emplace(next.entry->key(), next).first->second;
      // The history can also branch after the source's end.
      if (are_diverged_at(*previous.position, *next.position, previous.entry->revision())) {
        refuse_diverged_entry(next.node_name, *next.entry);
      }
      previous = next;
      merge_entry(*next.entry);
    }
    for (const auto& [key, branch_entries] : branch_entries_) {
      if (previous_entries.contains(key) || !adopt_branch_record(branch_entries)) {
        refuse_diverged_entry(branch_entries.back().node_name, *branch_entries.back().entry);
      }
    }
  }

  // True if neither branch has changed the host's record, so that a copy names the same process and
  // device in both.
  bool is_host_unchanged(const std::string& name, Revision branch_revision) const {
    const std::string key = make_node_key(name);
    const auto own = revisions_.find(key);
    auto report = input_.reports.find({name, 0});
    if (own == revisions_.end() || own->second >= branch_revision ||
        report == input_.reports.end()) {
      return false;
    }
    const auto is_later = [&](const proto::MetadataEntry& entry) {
      return entry.key() == key && entry.revision() > own->second;
    };
    for (; report != input_.reports.end() && report->first.first == name; ++report) {
      if (report->second.position().cluster_id() != plan_.history.generation.cluster_id() ||
          std::ranges::any_of(report->second.recent_entries(), is_later)) {
        return false;
      }
    }
    return true;
  }

  // `entries` have one key. Returns false unless the latest is a volume's record that continues the
  // source's, and one term of a discarded branch has made all changes.
  bool adopt_branch_record(const std::vector<ReportedEntry>& entries) {
    const ReportedEntry& latest = *std::ranges::max_element(
        entries, {}, [](const ReportedEntry& next) { return next.entry->revision(); });
    const std::string& key = latest.entry->key();
    const auto is_in_same_term = [&](const ReportedEntry& other) {
      return other.position->term_id() == latest.entry->term_id() &&
             other.entry->term_id() == latest.entry->term_id();
    };
    const auto is_unchanged = [&](const std::string& host) {
      return is_host_unchanged(host, latest.branch_revision);
    };
    proto::VolumeRecord volume;
    if (!input_.lost_nodes.empty() || !key.starts_with(kVolumeKeyPrefix) ||
        !plan_.values.contains(key) || update_revisions_[key] != 0 ||
        std::max(revisions_[key], revisions_[kUnchangedAttachmentKey]) >= latest.branch_revision ||
        !std::ranges::all_of(entries, is_in_same_term) || !latest.entry->has_value() ||
        !volume.ParseFromString(latest.entry->value()) ||
        !std::ranges::all_of(list_volume_hosts(volume), is_unchanged)) {
      return false;
    }
    COUNT_PROBE("manager.restore_adopted_branch_record");
    store_record(plan_.values, key, std::move(volume));
    return true;
  }

  // The histories share every earlier revision. If the report's terms do not reach back to the
  // branch, `branch_revision` is only a lower bound, which its entries can raise.
  Revision find_shared_end(const proto::RestoreReportRequest& report,
                           Revision branch_revision) const {
    const auto& terms = report.position().terms().terms();
    if (!terms.empty() &&
        find_term_id(input_.source.history.terms, terms[0].first_revision()) == terms[0].id()) {
      return branch_revision;
    }
    for (const proto::MetadataEntry& entry : report.recent_entries()) {
      if (input_.source.contains_entry(entry)) {
        branch_revision = std::max(branch_revision, entry.revision() + 1);
      }
    }
    return branch_revision;
  }

  void record_discarded_branch(const std::string& node_name,
                               const proto::RestoreReportRequest& report,
                               Revision branch_revision) {
    const proto::MetadataPosition& position = report.position();
    DiscardedTerm& term = discarded_terms_[position.term_id()];
    if (term.position == nullptr || position.node_count() > term.position->node_count()) {
      term.position = &position;
    }
    term.shared_end = std::max(term.shared_end, find_shared_end(report, branch_revision));
    term.node_names.insert(node_name);
    has_discarded_map_ |= position.map_revision() >= branch_revision;
  }

  void refuse_diverged_entry(std::string_view node_name, const proto::MetadataEntry& entry) {
    causes_[entry.key()] = fmt::format("{} changed it after the rollback", node_name);
  }

  // Empty unless the position's terms show that it may not continue the source.
  std::optional<Revision> find_reported_branch(const proto::MetadataPosition& position) const {
    const auto entry = input_.source.branch_revisions.find(position.term_id());
    return entry == input_.source.branch_revisions.end() ? std::nullopt
                                                         : std::optional(entry->second);
  }

  // A term after the source's end may belong to another branch, whose records cannot always
  // follow the source's.
  bool contradicts_source(const proto::RestoreReportRequest& report) const {
    if (report.position().term_revision() <= plan_.history.revision) {
      return false;
    }
    const auto cluster = find_record<proto::ClusterRecord>(plan_.values, std::string(kClusterKey));
    const std::optional<Revision> branch_revision = find_reported_branch(report.position());
    return std::ranges::any_of(report.recent_entries(), [&](const proto::MetadataEntry& entry) {
      if (const auto own = revisions_.find(entry.key());
          branch_revision && entry.key().starts_with(kVolumeKeyPrefix) &&
          entry.revision() >= *branch_revision &&
          (entry.revision() <= plan_.history.revision ||
           (own != revisions_.end() && own->second >= *branch_revision))) {
        return true;
      }
      proto::VolumeRecord later;
      if (entry.revision() <= plan_.history.revision || !entry.has_value() ||
          !entry.key().starts_with(kVolumeKeyPrefix) || !later.ParseFromString(entry.value())) {
        return false;
      }
      const auto volume = find_record<proto::VolumeRecord>(plan_.values, entry.key());
      if (!volume) {
        return cluster && is_volume_id_allocated(*cluster, later.id());
      }
      const bool was_renamed = later.rename_count() > volume->rename_count() &&
                               later.creation_time_ms() == volume->creation_time_ms();
      return (volume->name() != later.name() && !was_renamed) || volume->epoch() > later.epoch() ||
             volume->size_bytes() > later.size_bytes();
    });
  }

  // Returns false unless only `volume update` or a usage report has changed the record, which a
  // host alone may confirm.
  bool merge_parameters(const proto::MetadataEntry& entry) {
    const auto encode_state = [](proto::VolumeRecord record) {
      record.clear_size_bytes();
      record.clear_paid_iops();
      record.clear_weight();
      record.clear_limit_iops();
      record.clear_labels();
      record.clear_is_protected();
      record.clear_usage();
      record.clear_update_command_id();
      record.clear_revision();
      record.clear_last_fragment_revision();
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
    const std::optional<Revision> reported_branch = find_reported_branch(report.position());
    const Revision branch_revision =
        reported_branch.value_or(plan_.history.find_branch_revision(report.position()));
    record_discarded_branch(node_name, report, branch_revision);
    // Otherwise the histories may have diverged before the position's term.
    const bool is_branch_known =
        reported_branch || branch_revision > report.position().term_revision();
    for (const proto::MetadataEntry& entry : report.recent_entries()) {
      if (input_.source.contains_entry(entry) ||
          (is_branch_known && revisions_[entry.key()] < branch_revision &&
           merge_parameters(entry))) {
        continue;
      }
      if (entry.revision() >= branch_revision || entry.revision() > revisions_[entry.key()]) {
        branch_entries_[entry.key()].push_back(
            {&entry, &report.position(), node_name, is_branch_known ? branch_revision : 0});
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

  // A compatible report includes the shard's registration, so another incarnation in a verified
  // record is its successor (I25).
  void find_unregistered_shards() {
    for (const auto& [shard, report] : input_.reports) {
      if (report.incarnation() == 0) {
        continue;
      }
      const auto node = find_record<proto::NodeRecord>(plan_.values, make_node_key(shard.first));
      const bool has_missed_refusal =
          report.position().generation() < plan_.history.generation.generation() &&
          input_.source.follows_refusal_after(report.position());
      // merge_histories() clears the incarnation of a shard that has to register again.
      const bool is_verified = general_cause_.empty() && !has_missed_refusal &&
                               plan_.history.is_compatible_with(report.position()) &&
                               (!node || node->incarnation() != report.incarnation());
      if (!is_verified &&
          (!node || std::cmp_greater_equal(shard.second, node->shards_size()) ||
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

  void undrain_nodes() {
    for (const std::string& name : input_.undrained_nodes) {
      if (auto node = find_record<proto::NodeRecord>(plan_.values, make_node_key(name))) {
        node->set_is_draining(node->is_removed());
        store_record(plan_.values, make_node_key(name), *std::move(node));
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
      // The volume of a released version's image has no name, also before it is hidden.
      if (is_hidden(volume) || plan_.values.contains(make_pending_image_key(volume.id()))) {
        erase_object(plan_.values, entry.key());
      } else if (name.volume_id() != volume.id()) {
        erase_object(plan_.values, entry.key());
        release_name(name);
        name.Clear();
        name.set_volume_id(volume.id());
        store_record(plan_.values, name_key, name);
      }
      store_record(plan_.values, make_volume_key(volume.id()), volume);
    }
  }

  // The name's volume was deleted or renamed, and no node shows which. So its data is kept.
  void release_name(const proto::NameRecord& name) {
    const std::string key = make_volume_key(name.volume_id());
    std::optional<proto::VolumeRecord> volume = find_record<proto::VolumeRecord>(plan_.values, key);
    if (!volume) {
      return;
    }
    for (std::uint64_t suffix = volume->id(); plan_.values.contains(make_name_key(volume->name()));
         ++suffix) {
      volume->set_name(make_substitute_name(volume->name(), suffix));
    }
    if (!is_salvage_in_progress(name, *volume)) {
      end_exports(*volume);
    }
    store_record(plan_.values, make_name_key(volume->name()), name);
    store_record(plan_.values, key, *std::move(volume));
  }

  void delete_object(const std::string& volume_key) {
    deleted_keys_.insert(volume_key);
    replay_deletion(plan_.values, volume_key, generation_);
  }

  // Only the devices of all storage nodes show what another branch did to the map.
  bool is_only_confirmed_branch(const std::set<std::string>& replica_nodes,
                                bool has_write_quorum) const {
    const auto has_replica = [this](const std::string& name) {
      const auto report = input_.reports.find({name, 0});
      return report != input_.reports.end() && has_current_replica(report->second);
    };
    return input_.lost_nodes.empty() &&
           (input_.has_every_confirmed_command ||
            (has_write_quorum && std::ranges::all_of(replica_nodes, has_replica)));
  }

  bool has_contained_replica(const std::string& name) const {
    if (name == input_.presumed_replica_node) {
      return true;
    }
    const auto report = input_.reports.find({name, 0});
    // A state directory from before a refusal may have been absent while another one confirmed.
    return report != input_.reports.end() && has_current_replica(report->second) &&
           plan_.history.is_compatible_with(report->second.position()) &&
           !input_.source.follows_refusal_after(report->second.position()) &&
           input_.source.contains_position(report->second.replica_position());
  }

  // Those of the plan, and those that joined on a discarded branch.
  std::vector<proto::NodeRecord> list_known_nodes() const {
    std::map<std::string, proto::NodeRecord> added_nodes;
    for (const auto& [node, first_term_id] : input_.discarded.nodes) {
      if (!plan_.values.contains(make_node_key(node.name())) &&
          !added_nodes[node.name()].is_removed()) {
        added_nodes[node.name()] = node;
      }
    }
    auto nodes = list_records<proto::NodeRecord>(plan_.values, kNodeKeyPrefix);
    std::ranges::copy(std::views::values(added_nodes), std::back_inserter(nodes));
    return nodes;
  }

  // A node that joined on a discarded branch can have been emptied, and have begun a journal on
  // another one.
  bool has_journal(const std::string& name) const {
    const auto report = input_.reports.find({name, 0});
    if (report == input_.reports.end()) {
      return false;
    }
    const proto::MetadataPosition& position = report->second.position();
    const auto is_unknown_registration = [&](const DiscardedRecords::Node& node) {
      if (node.record.name() != name) {
        return false;
      }
      const std::uint64_t term_id = find_term_id(position.terms(), node.record.first_revision());
      return position.latest_revision() < node.record.first_revision() ||
             (term_id != 0 && term_id != node.first_term_id);
    };
    return position.cluster_id() == plan_.history.generation.cluster_id() &&
           std::ranges::none_of(input_.discarded.nodes, is_unknown_registration);
  }

  // The known hosts and storage nodes that had registered in the history of `term`. A lost node
  // that no source lists is taken for one of them.
  std::set<std::string> list_nodes_of_term(const DiscardedTerm& term) const {
    const proto::MetadataPosition& position = *term.position;
    std::set<std::string> names = input_.lost_nodes;
    for (const proto::NodeRecord& node : list_snapshot_nodes(input_.source.snapshot)) {
      if (node.role() != proto::NODE_ROLE_MANAGER && node.first_revision() < term.shared_end) {
        names.insert(node.name());
      } else {
        names.erase(node.name());
      }
    }
    for (const auto& [node, first_term_id] : input_.discarded.nodes) {
      const std::uint64_t term_id = find_term_id(position.terms(), node.first_revision());
      if (node.role() != proto::NODE_ROLE_MANAGER && node.first_revision() <= position.revision() &&
          (term_id == first_term_id || term_id == 0)) {
        names.insert(node.name());
      }
    }
    for (const DiscardedTerm& other : std::views::values(discarded_terms_)) {
      if (!are_diverged_at(position, *other.position, position.revision())) {
        names.insert(other.node_names.begin(), other.node_names.end());
      }
    }
    return names;
  }

  // A discarded branch may have had nodes that no source lists.
  Status check_node_count() const {
    for (const DiscardedTerm& term : std::views::values(discarded_terms_)) {
      const std::size_t known_count = list_nodes_of_term(term).size();
      if (known_count < term.position->node_count()) {
        return make_error(ErrorCode::kTimeout,
                          "{} node(s) that joined in a discarded history have not reported. Start "
                          "them, or pass --lost-node for each one that is lost for good",
                          term.position->node_count() - known_count);
      }
    }
    return {};
  }

  // The selected history cannot have a fragment that opened on another branch, whatever their
  // epochs are. Only the journals of all its hosts show whether it was used.
  void refuse_lost_logs() {
    for (const proto::VolumeRecord& volume : input_.discarded.volumes) {
      std::set<std::string> hosts = list_volume_hosts(volume);
      std::erase_if(hosts, std::bind_front(&RestorePlanner::has_journal, this));
      if (!hosts.empty()) {
        causes_.emplace(make_volume_key(volume.id()),
                        fmt::format("a discarded history has its log on hosts that are lost or "
                                    "lack their state directories: {}",
                                    fmt::join(hosts, ", ")));
      }
    }
  }

  Status check_nodes() {
    std::vector<std::string> missing_names;
    for (const proto::NodeRecord& node : list_known_nodes()) {
      if (!is_reporting_node(node)) {
        continue;
      }
      bool has_reported = true;
      for (std::uint32_t index = 0; std::cmp_less(index, node.shards_size()); ++index) {
        has_reported = has_reported && input_.reports.contains({node.name(), index});
      }
      if (!has_reported && !input_.lost_nodes.contains(node.name())) {
        missing_names.push_back(node.name());
      }
    }
    if (const std::size_t missing_count = missing_names.size(); missing_count > 0) {
      missing_names.resize(std::min(missing_count, kMaxListedNodeCount));
      return make_error(ErrorCode::kTimeout,
                        "{} node(s) have not reported, including {}. Start them, or pass "
                        "--lost-node for each one that is lost for good",
                        missing_count, fmt::join(missing_names, ", "));
    }
    // A lost replica node counts too: the survivors may have been down while it followed etcd.
    const ReplicaNodeConfiguration configuration = read_replica_nodes();
    const std::set<std::string> replica_nodes = configuration.list_members();
    std::set<std::string> names = replica_nodes;
    std::erase_if(names, [this](const std::string& name) { return !has_contained_replica(name); });
    if (!configuration.is_restore_quorum(names) &&
        !is_only_confirmed_branch(replica_nodes, configuration.is_write_quorum(names)) &&
        !is_etcd_intact()) {
      general_cause_ = fmt::format("only {} of {} storage nodes have a replica of the metadata",
                                   names.size(), replica_nodes.size());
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
    const bool is_map_outdated = std::ranges::any_of(input_.reports, [&](const auto& report) {
      const proto::MetadataPosition& position = report.second.position();
      return position.generation() > plan_.history.generation.generation() ||
             (position.map_version() > map_version && plan_.history.is_compatible_with(position));
    });
    std::set<std::string> names = input_.lost_nodes;  // Of storage nodes without their journals.
    for (const proto::NodeRecord& node : list_known_nodes()) {
      if (node.role() != proto::NODE_ROLE_STORAGE || node.is_removed() ||
          has_journal(node.name())) {
        names.erase(node.name());
      } else {
        names.insert(node.name());
      }
    }
    // Each write is on two storage nodes.
    const bool has_every_write = names.size() < 2;
    if (((is_map_outdated && !names.empty()) || (has_discarded_map_ && !has_every_write)) &&
        general_cause_.empty()) {
      general_cause_ = fmt::format(
          "no replica of the metadata has the latest placement map, and {} may have had the only "
          "current data",
          *names.begin());
    }
  }

  // A drive has only positions that a write quorum has stored. If the shard's replica has one too,
  // it has taken part in the selection of the source.
  void compare_drive_positions() {
    for (const auto& [shard, report] : input_.reports) {
      for (const proto::MetadataPosition& position : report.drive_positions()) {
        if (!has_current_replica(report) && !input_.source.contains_position(position)) {
          confirmed_revision_ = std::max(confirmed_revision_, position.revision());
          general_cause_ = fmt::format(
              "the drives of {} show a command at revision={}, which no state "
              "directory has",
              shard.first, position.revision());
        }
      }
    }
  }

  // A fragment opens only when a write quorum has its record. A later generation's ids precede no
  // refusal that this source could lift.
  bool is_unknown_log(const proto::ClusterRecord& cluster, std::uint64_t volume_id) const {
    const std::string key = make_volume_key(volume_id);
    return is_volume_id_ahead(cluster, volume_id) && !plan_.values.contains(key) &&
           !deleted_keys_.contains(key) && !causes_.contains(key) &&
           (input_.former_plans != nullptr ||
            get_id_generation(volume_id) <= plan_.history.generation.generation());
  }

  // If a device shows a change that no journal knows of, the journals are rolled back too, and
  // prove nothing about any volume.
  void compare_log_epochs() {
    const bool are_journals_silent = general_cause_.empty() && is_etcd_intact();
    if (are_journals_silent && !input_.lost_object.empty()) {
      general_cause_ = fmt::format("no state directory knows of {}", input_.lost_object);
    }
    const auto cluster = find_record<proto::ClusterRecord>(plan_.values, std::string(kClusterKey));
    for (const auto& [shard, report] : input_.reports) {
      for (const auto& [volume_id, epoch] : report.log_epochs()) {
        if (general_cause_.empty() && cluster && is_unknown_log(*cluster, volume_id)) {
          general_cause_ = fmt::format("no state directory knows of the log of volume_id={} on {}",
                                       volume_id, shard.first);
        }
        const std::string key = make_volume_key(volume_id);
        const auto volume = find_record<proto::VolumeRecord>(plan_.values, key);
        if (volume && epoch > volume->epoch() && !causes_.contains(key)) {
          causes_[key] =
              fmt::format("{} has writes of epoch {}, but the newest record has epoch {}",
                          shard.first, epoch, volume->epoch());
          if (are_journals_silent && !is_unverified(*volume)) {
            general_cause_ = fmt::format("no state directory knows of the log of volume {} on {}",
                                         volume->name(), shard.first);
          }
        }
      }
    }
    if (are_journals_silent && !general_cause_.empty()) {
      plan_.values.emplace(make_outdated_journals_key(input_.restore_id), "1");
    }
  }

  // Without a proof, an image may have been deleted with its snapshot, so it must get no new clone.
  void restore_images() {
    if (general_cause_.empty()) {
      return;
    }
    for (proto::ImageRecord& record :
         list_records<proto::ImageRecord>(plan_.values, kImageKeyPrefix)) {
      const std::string key = make_image_key(record.image().name());
      record.set_is_complete(false);
      record.clear_request_id();
      store_record(plan_.values, key, std::move(record));
    }
  }

  // The source may precede them. A name that they lack returns only with a lift, unless a command
  // has reinstated it during a refusal.
  void add_known_revocations() {
    const proto::RevocationRecord& known = input_.known_revocations;
    if (known.cluster_id() != plan_.history.generation.cluster_id() ||
        known.revision() <= revisions_[kRevocationsKey]) {
      return;
    }
    auto record = find_record<proto::RevocationRecord>(plan_.values, kRevocationsKey)
                      .value_or(proto::RevocationRecord());
    // Any name may stem from a command whose mark is lost, so no lift may drop it.
    const bool follows_refusal =
        !input_.refusals.empty() &&
        get_revision_generation(known.revision()) > input_.refusals.front().min_generation();
    *record.mutable_reinstated_names() = known.reinstated_names();
    for (const std::string& name : known.reinstated_names()) {
      plan_.values[make_revocation_update_key(name)] = std::to_string(known.revision());
      erase_revocation(record, name, /*is_only_removed=*/false);
    }
    for (const proto::RevocationRecord::Entry& entry : known.entries()) {
      if (follows_refusal) {
        plan_.values[make_revocation_update_key(entry.name())] = std::to_string(known.revision());
      }
      add_revocation(record, entry.name(), entry.is_only_removed());
    }
    store_record(plan_.values, kRevocationsKey, std::move(record));
  }

  void update_revocations(absl::FunctionRef<void(proto::RevocationRecord&)> update_record) {
    if (auto record = find_record<proto::RevocationRecord>(plan_.values, kRevocationsKey)) {
      update_record(*record);
      store_record(plan_.values, kRevocationsKey, *std::move(record));
    }
  }

  void advance_volumes() {
    for (proto::VolumeRecord& volume :
         list_records<proto::VolumeRecord>(plan_.values, kVolumeKeyPrefix)) {
      const std::string key = make_volume_key(volume.id());
      const auto cause = causes_.find(key);
      if (!is_unverified(volume) && (cause != causes_.end() || !general_cause_.empty())) {
        COUNT_PROBE("manager.restore_refused_volume");
        refuse_volume(volume, cause != causes_.end() ? cause->second : general_cause_);
      }
      if (!is_unverified(volume)) {
        volume.set_epoch(get_generation_base(generation_));
        // The lost history may have removed its last reference.
        volume.set_needs_root_lease(volume.needs_root_lease() || is_hidden(volume));
      }
      store_record(plan_.values, key, std::move(volume));
    }
  }

  // Ids that the lost history may have allocated are skipped: never reused, and deleted only
  // after abandon_refusals().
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
    // Only a node that is absent may know that an earlier restore began the same generation.
    const std::uint64_t random_offset =
        general_cause_.empty() ? 0 : input_.restore_id % (1U << (kIdGenerationShift - 1));
    const std::uint64_t end_id =
        (prefix << kVolumeCounterBits) + (generation_ << kIdGenerationShift) + random_offset;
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

  // The controllers then rebuild the table from what the groups' members store.
  void advance_group_table() {
    if (plan_.values.contains(stripe::kTableHeaderKey) ||
        plan_.values.contains(conversion::kChunkPlacementKey)) {
      plan_.values[stripe::kTableVersionKey] = std::to_string(get_generation_base(generation_));
    }
  }

  proto::Refusal describe_refusal() const {
    proto::Refusal refusal;
    refusal.set_restore_id(input_.restore_id);
    refusal.set_source_revision(plan_.history.revision);
    refusal.set_min_generation(get_revision_generation(latest_revision_));
    refusal.set_has_marked_commands(true);
    refusal.set_confirmed_revision(confirmed_revision_);
    record_unknown_deletion(input_.reports, refusal);
    return refusal;
  }

  // The latest refusal comes first, since its former records have the commands about earlier ones.
  void update_refusals() {
    refusals_ = input_.refusals;
    if (!plan_.is_source_verified) {
      // The source may precede the restore that used the stored records.
      take_nested_values(plan_.values, kFormerKeyPrefix);
      refusals_.push_back(describe_refusal());
    }
    bool has_unknown_deletion = false;  // The data of any earlier object may have been released.
    for (auto refusal = refusals_.end(); refusal != refusals_.begin();) {
      --refusal;
      if (lift_refusal(*refusal, has_unknown_deletion)) {
        refusal = refusals_.erase(refusal);
      } else {
        has_unknown_deletion |= refusal->has_unknown_deletion();
      }
    }
  }

  Status abandon_refusals() {
    if (!plan_.is_source_verified) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "this restore refuses every volume itself, because {}. Repeat it without "
                        "--abandon-refusals first",
                        general_cause_);
    }
    if (!refusals_.empty() && plan_.values.contains(conversion::kChunkPlacementKey)) {
      plan_.values.emplace(kAbandonedObjectsKey, "1");
    }
    const std::string key(kClusterKey);
    if (auto cluster = find_record<proto::ClusterRecord>(plan_.values, key);
        cluster && !refusals_.empty()) {
      cluster->set_abandoned_end_id(cluster->next_volume_id());
      store_record(plan_.values, key, *cluster);
    }
    refusals_.clear();
    return {};
  }

  // If it returns false, any verified former records are stored for a later restore.
  bool lift_refusal(const proto::Refusal& refusal, bool must_wait) {
    const std::uint64_t restore_id = refusal.restore_id();
    const std::string prefix = fmt::format("{}{:016x}/", kFormerKeyPrefix, restore_id);
    const PlanValues stored = take_nested_values(plan_.values, prefix);
    const auto former_plan = input_.former_plans->find(restore_id);
    if (former_plan != input_.former_plans->end()) {
      former_terms_.push_back(&former_plan->second.history.terms);
    } else if (stored.empty()) {
      return false;
    }
    plan_.has_former_records = true;
    const PlanValues& former = stored.empty() ? former_plan->second.values : stored;
    if (must_wait) {
      store_nested_values(plan_.values, prefix, former);
      return false;
    }
    merge_histories({former, input_.reports, generation_, refusal.source_revision(),
                     refusal.has_marked_commands()},
                    plan_.values);
    return true;
  }

  // Such a node is refused until the next restore, so it cannot keep a replica.
  void mark_absent_nodes(bool needs_evidence) {
    for (auto& node : list_records<proto::NodeRecord>(plan_.values, kNodeKeyPrefix)) {
      node.set_is_absent(node.role() == proto::NODE_ROLE_STORAGE &&
                         (needs_evidence || node.is_absent()) &&
                         !input_.reports.contains({node.name(), 0}));
      if (!plan_.is_source_verified) {
        node.clear_command_id();
      }
      store_record(plan_.values, make_node_key(node.name()), node);
    }
  }

  // True if no node has a name, a journal or a device of the source's cluster, which may still run.
  // With its id, their positions would prove a rollback to it, and its restore would merge them.
  bool is_new_cluster() const {
    const auto is_new_node = [this](const auto& entry) {
      const proto::MetadataPosition& position = entry.second.position();
      const proto::DeviceOrigin& device = position.device();
      const bool has_blank_device = position.has_device() && device.map_id() == 0 &&
                                    device.volume_ids().empty() && device.max_root_volume_id() == 0;
      return !revisions_.contains(make_node_key(entry.first.first)) && device.cluster_id() == 0 &&
             entry.second.drive_positions().empty() &&
             position.cluster_id() != plan_.history.generation.cluster_id() &&
             (position.is_provisional() || has_blank_device);
    };
    return input_.former_plans != nullptr && !input_.source.is_etcd && !input_.reports.empty() &&
           std::ranges::all_of(input_.reports, is_new_node);
  }

  void advance_history(bool needs_evidence) {
    const std::uint64_t cluster_id =
        is_new_cluster() ? input_.restore_id : plan_.history.generation.cluster_id();
    proto::GenerationRecord& record = plan_.history.generation;
    // The record's format version is the cluster version, which no restore lowers.
    std::uint32_t format_version = record.format_version();
    for (const auto& [shard, report] : input_.reports) {
      format_version = std::max(format_version, report.cluster_release());
    }
    record.Clear();
    record.set_format_version(format_version);
    record.set_is_unverified(needs_evidence);
    record.mutable_refusals()->Add(refusals_.begin(), refusals_.end());
    record.set_cluster_id(cluster_id);
    record.set_generation(generation_);
    record.set_restore_id(input_.restore_id);
    for (const auto& [first_revision, term_id] : later_terms_) {
      plan_.history.append_term(term_id, first_revision);
    }
    for (const proto::TermList* terms : former_terms_) {
      plan_.history.prepend_terms(*terms);
    }
    plan_.history.append_term(input_.restore_id, latest_revision_ + 1);
    store_record(plan_.values, kGenerationKey, record);
    store_record(plan_.values, kTermsKey, plan_.history.terms);
  }

  const RestoreInput& input_;
  RestorePlan plan_;
  std::map<std::string_view, Revision> revisions_;         // In the source, by key.
  std::map<std::string_view, Revision> update_revisions_;  // From other branches, by key.
  std::map<std::string_view, std::vector<ReportedEntry>> branch_entries_;  // Their other changes.
  std::uint64_t generation_ = 0;
  Revision latest_revision_ = 0;
  Revision confirmed_revision_ = 0;  // The highest on a drive that the source lacks.
  // The terms after the snapshot, by first revision. The nodes' positions stay in the history.
  std::map<Revision, std::uint64_t> later_terms_;
  std::vector<const proto::TermList*> former_terms_;  // Of the former plans that are used.
  std::vector<proto::Refusal> refusals_;
  std::set<std::string> deleted_keys_;
  // Why one volume, by key, or every volume is not verified to be current.
  std::map<std::string, std::string> causes_;
  std::string general_cause_;
  std::map<std::uint64_t, DiscardedTerm> discarded_terms_;  // By id.
  bool has_discarded_map_ = false;  // A discarded branch has changed the placement map.
};

}  // namespace

std::string make_outdated_journals_key(std::uint64_t restore_id) {
  return fmt::format("{}outdated/{:016x}", kRefusalKeyPrefix, restore_id);
}

Result<RestorePlan> plan_restore(const RestoreInput& input) {
  return RestorePlanner(input).make_plan();
}

}  // namespace twinblk
