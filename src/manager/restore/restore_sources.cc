#include "manager/restore/restore_sources.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "manager/store/records.h"
#include "manager/store/replica_nodes.h"
#include "metadata/replica/metadata_replica.h"

namespace twinblk {
namespace {

// A shard reports about once a second.
constexpr Duration kMaxReportInterval = std::chrono::seconds(5);

// The first revision of `history` in a term that `other` lacks.
Revision find_end_of_common_terms(const MetadataHistory& history, const MetadataHistory& other) {
  std::set<std::uint64_t> other_ids;
  for (const proto::TermList::Term& term : other.terms.terms()) {
    other_ids.insert(term.id());
  }
  Revision end_revision = history.revision + 1;
  const auto& terms = history.terms.terms();
  for (auto term = terms.rbegin(); term != terms.rend() && !other_ids.contains(term->id());
       ++term) {
    end_revision = term->first_revision();
  }
  return end_revision;
}

// A position alone cannot show that a term after the end of `history` belongs to another branch.
void record_diverged_terms(const MetadataHistory& other, MetadataHistory& history) {
  if (other.generation.generation() != history.generation.generation() ||
      other.revision <= history.revision || other.contains_position(history.get_position())) {
    return;
  }
  const Revision branch_revision = find_end_of_common_terms(other, history);
  for (const proto::TermList::Term& term : other.terms.terms()) {
    if (term.first_revision() > history.revision) {
      history.diverged_terms[term.id()] = branch_revision;
    }
  }
}

// A node command and an accepted loss write other keys too. Commit 1e356d5 stored polled-replicas/.
bool changes_without_command(std::string_view key) {
  return key.starts_with(kHistoryKeyPrefix) || key.starts_with(kMarkKeyPrefix) ||
         key.starts_with(kNodeKeyPrefix) || key.starts_with("placement/") ||
         key == "node-version" || key.starts_with("polled-replicas/");
}

// The replica may show a branch that the position, in a term after the source's end, does not.
bool is_compatible_report(const RestoreSource& source, const proto::RestoreReportRequest& report) {
  return source.history.is_compatible_with(report.position()) &&
         source.history.is_compatible_with(report.replica_position());
}

RestoreSource make_source(proto::MetadataSnapshot snapshot, MetadataHistory history, bool is_etcd) {
  Revision command_revision = 0;
  for (const proto::MetadataEntry& entry : snapshot.entries()) {
    if (!changes_without_command(entry.key())) {
      command_revision = std::max(command_revision, entry.revision());
    }
  }
  ReplicaNodeConfiguration replica_nodes(find_snapshot_entry(snapshot, kReplicaNodesKey).value,
                                         list_snapshot_nodes(snapshot));
  return {std::move(snapshot), std::move(history), std::move(replica_nodes), is_etcd,
          command_revision};
}

Revision find_branch_revision(const MetadataHistory& first, const MetadataHistory& second) {
  return std::min(find_end_of_common_terms(first, second), find_end_of_common_terms(second, first));
}

void record_reported_branch(const MetadataHistory& reported, RestoreSource& source) {
  const Revision branch_revision = find_branch_revision(reported, source.history);
  if (reported.generation.generation() != source.history.generation.generation() ||
      branch_revision > std::min(reported.revision, source.history.revision)) {
    return;
  }
  const std::uint64_t term_id = reported.get_position().term_id();
  source.branch_revisions[term_id] = branch_revision;
  // The source may precede every reported term. The records of another branch can also follow those
  // of a branch without commands.
  if (branch_revision > reported.terms.terms(0).first_revision() &&
      source.command_revision >= branch_revision) {
    source.history.diverged_terms[term_id] = branch_revision;
  }
}

proto::RestoreReportRequest make_former_report(const proto::RestoreReportRequest& report,
                                               std::uint64_t restore_id) {
  proto::RestoreReportRequest former;
  if (!lists_refusal(report.position(), restore_id)) {
    former = report;
  } else if (report.former_reports().contains(restore_id)) {
    former = report.former_reports().at(restore_id);
  }
  former.clear_drive_positions();
  for (const proto::MetadataPosition& position : report.drive_positions()) {
    if (lists_refusal(position, restore_id)) {
      break;
    }
    *former.add_drive_positions() = position;
  }
  former.set_incarnation(report.incarnation());
  *former.mutable_log_epochs() = report.log_epochs();
  return former;
}

}  // namespace

std::vector<proto::NodeRecord> list_snapshot_nodes(const proto::MetadataSnapshot& snapshot) {
  std::vector<proto::NodeRecord> nodes;
  for (const proto::MetadataEntry& entry : snapshot.entries()) {
    if (proto::NodeRecord node;
        entry.key().starts_with(kNodeKeyPrefix) && node.ParseFromString(entry.value())) {
      resolve_own_revision(node, entry.revision());
      nodes.push_back(std::move(node));
    }
  }
  return nodes;
}

std::uint64_t find_term_id(const proto::TermList& terms, Revision revision) {
  for (const proto::TermList::Term& term : std::views::reverse(terms.terms())) {
    if (term.first_revision() <= revision) {
      return term.id();
    }
  }
  return 0;
}

bool are_diverged_at(const proto::MetadataPosition& first, const proto::MetadataPosition& second,
                     Revision revision) {
  revision = std::min({revision, first.revision(), second.revision()});
  const std::uint64_t first_id = find_term_id(first.terms(), revision);
  const std::uint64_t second_id = find_term_id(second.terms(), revision);
  return first_id != 0 && second_id != 0 && first_id != second_id;
}

bool has_current_replica(const proto::RestoreReportRequest& report) {
  return report.has_replica_position() &&
         std::ranges::all_of(report.drive_positions(), [&](const proto::MetadataPosition& stored) {
           return stored.revision() <= report.replica_position().revision();
         });
}

bool lists_refusal(const proto::MetadataPosition& position, std::uint64_t restore_id) {
  return std::ranges::count(position.refusals(), restore_id, &proto::Refusal::restore_id) > 0;
}

bool RestoreSource::contains_entry(const proto::MetadataEntry& entry) const {
  return entry.term_id() != 0 && entry.revision() <= history.revision &&
         find_term_id(history.terms, entry.revision()) == entry.term_id();
}

bool RestoreSource::follows_refusal_after(const proto::MetadataPosition& position) const {
  const auto& refusals = history.generation.refusals();
  return !refusals.empty() && !lists_refusal(position, refusals.rbegin()->restore_id());
}

void RestoreSources::add_reported_history(const proto::MetadataPosition& position) {
  if (position.cluster_id() != cluster_id_ || position.terms().terms().empty() ||
      reported_histories_.contains(position.term_id())) {
    return;
  }
  MetadataHistory& history = reported_histories_[position.term_id()];
  history.generation.set_generation(position.generation());
  history.terms = position.terms();
  history.revision = position.term_revision();
  for (RestoreSource& source : sources_) {
    record_reported_branch(history, source);
  }
}

void RestoreSources::add_snapshot(proto::MetadataSnapshot snapshot, bool is_etcd) {
  Result<MetadataHistory> history = MetadataHistory::parse_snapshot(snapshot);
  if (history.is_ok() && history->generation.cluster_id() == cluster_id_) {
    sources_.push_back(make_source(std::move(snapshot), *std::move(history), is_etcd));
    for (RestoreSource& other : sources_) {
      record_diverged_terms(other.history, sources_.back().history);
      record_diverged_terms(sources_.back().history, other.history);
    }
    for (const auto& [term_id, reported] : reported_histories_) {
      record_reported_branch(reported, sources_.back());
    }
  }
}

void RestoreSources::add_etcd_contents(const proto::GenerationRecord& generation,
                                       KeyValueList contents) {
  if (!generation.has_contents_revision()) {
    return;
  }
  const auto base = static_cast<Revision>(get_generation_base(generation.generation()));
  proto::MetadataSnapshot snapshot;
  snapshot.mutable_position()->set_revision(base + get_contents_revision(generation));
  for (KeyValue& entry : contents.entries) {
    entry.revision += base;
    *snapshot.add_entries() = encode_entry(std::move(entry));
  }
  add_snapshot(std::move(snapshot), /*is_etcd=*/true);
}

Status RestoreSources::add_report(const ReportingShard& shard, proto::RestoreReportRequest report,
                                  TimePoint now) {
  if (const auto known = reports_.find(shard);
      known != reports_.end() && now < report_times_[shard] + kMaxReportInterval &&
      known->second.position().latest_revision() > report.position().latest_revision()) {
    return make_error(ErrorCode::kAlreadyExists, "another process reports for node {}",
                      shard.first);
  }
  report_times_[shard] = now;
  const auto accept_positions = [this](proto::RestoreReportRequest& accepted) {
    add_reported_history(accepted.position());
    if (accepted.replica_position().cluster_id() != cluster_id_) {
      accepted.clear_replica_position();
    }
  };
  accept_positions(report);
  auto& drive_positions = *report.mutable_drive_positions();
  const auto is_foreign = [this](const proto::MetadataPosition& position) {
    return position.cluster_id() != cluster_id_;
  };
  drive_positions.erase(std::remove_if(drive_positions.begin(), drive_positions.end(), is_foreign),
                        drive_positions.end());
  for (auto& [restore_id, former] : *report.mutable_former_reports()) {
    accept_positions(former);
  }
  reports_[shard] = std::move(report);
  return {};
}

void RestoreSources::update_refusals() {
  const RestoreSource* source = select_source(Evidence::kCurrent);
  proto::MetadataPosition latest;
  if (source != nullptr) {
    latest = source->history.get_position();
  }
  for (const auto& [shard, report] : reports_) {
    if (report.position().generation() > latest.generation()) {
      latest = report.position();
    }
    for (const proto::MetadataPosition& position : report.drive_positions()) {
      if (position.generation() > latest.generation()) {
        latest = position;
      }
    }
  }
  refusals_.assign(latest.refusals().begin(), latest.refusals().end());
  former_reports_.clear();
  for (proto::Refusal& refusal : refusals_) {
    RestoreReports& reports = former_reports_[Evidence{refusal.restore_id()}];
    for (const auto& [shard, report] : reports_) {
      reports[shard] = make_former_report(report, refusal.restore_id());
    }
    record_unknown_deletion(reports, refusal);
  }
}

void record_unknown_deletion(const RestoreReports& reports, proto::Refusal& refusal) {
  const auto shows_deletion = [&refusal](const proto::MetadataPosition& position) {
    return position.deletion_revision() > refusal.source_revision();
  };
  for (const auto& [shard, report] : reports) {
    if (shows_deletion(report.position()) ||
        std::ranges::any_of(report.drive_positions(), shows_deletion)) {
      refusal.set_has_unknown_deletion(true);
    }
  }
}

Status RestoreSources::add_replica_page(const ReportingShard& shard, proto::MetadataSnapshot page) {
  proto::MetadataSnapshot& pages = partial_replicas_[shard];
  if (page.start_revision() == 0) {
    pages = std::move(page);
  } else if (!append_page(pages, page)) {
    return make_error(ErrorCode::kConflict, "the page has start_revision={}, expected {}",
                      page.start_revision(), pages.next_revision());
  }
  if (pages.next_revision() == 0) {
    // An invalid replica is not requested again.
    const proto::MetadataPosition& position =
        pages.has_position() ? pages.position() : reports_[shard].replica_position();
    received_replicas_.emplace(shard, position.revision());
    add_snapshot(std::move(pages));
    partial_replicas_.erase(shard);
  }
  return {};
}

RestoreSources::Votes RestoreSources::count_votes(const RestoreSource& source,
                                                  Evidence evidence) const {
  Votes votes;
  for (const auto& [shard, report] : get_reports(evidence)) {
    if (report.position().cluster_id() != cluster_id_) {
      continue;
    }
    const bool is_compatible = is_compatible_report(source, report);
    ++(is_compatible ? votes.supporting_count : votes.opposing_count);
    if (report.has_replica_position()) {
      votes.replica_balance += is_compatible ? 1 : -1;
      votes.has_later_replica |=
          is_compatible && report.replica_position().revision() > source.history.revision;
    }
  }
  return votes;
}

bool RestoreSources::is_candidate(const RestoreSource& source, Evidence evidence) const {
  const auto refusal =
      std::ranges::find(refusals_, to_integer(evidence), &proto::Refusal::restore_id);
  const proto::MetadataPosition position = source.history.get_position();
  return refusal == refusals_.end() || (position.generation() >= refusal->min_generation() &&
                                        !lists_refusal(position, refusal->restore_id()));
}

const RestoreSource* RestoreSources::find_source(const proto::MetadataPosition& position) const {
  const auto source = std::ranges::find_if(sources_, [&position](const RestoreSource& candidate) {
    return candidate.history.revision == position.revision() &&
           candidate.contains_position(position);
  });
  return source == sources_.end() ? nullptr : &*source;
}

// Replicas share a command that the source lacks only if they leave it at the same point.
bool RestoreSources::lacks_confirmed_command(const RestoreSource& source, Evidence evidence) const {
  std::map<std::pair<Revision, std::uint64_t>, std::set<std::string>> names_by_branch;
  for (const auto& [shard, report] : get_reports(evidence)) {
    if (!report.has_replica_position() || source.contains_position(report.replica_position())) {
      continue;
    }
    const RestoreSource* replica = find_source(report.replica_position());
    if (replica == nullptr) {
      continue;
    }
    const Revision revision = find_branch_revision(replica->history, source.history);
    if (replica->command_revision >= revision) {
      auto& names = names_by_branch[{revision, find_term_id(replica->history.terms, revision)}];
      names.insert(shard.first);
      if (source.replica_nodes.is_write_quorum(names) ||
          replica->replica_nodes.is_write_quorum(names)) {
        return true;
      }
    }
  }
  return false;
}

bool RestoreSources::has_write_quorum(const RestoreSource& source, Evidence evidence) const {
  std::set<std::string> names;
  for (const auto& [shard, report] : get_reports(evidence)) {
    if (report.has_replica_position() && is_compatible_report(source, report)) {
      names.insert(shard.first);
    }
  }
  return source.replica_nodes.is_write_quorum(names);
}

// A rollback makes the history branch, and the discarded branch can have the higher revisions. The
// replicas select the branch, because only one with a write quorum has confirmed commands. The
// witness only breaks ties: it may be a manager that appended a term to an old copy of etcd.
const RestoreSource* RestoreSources::select_source(Evidence evidence) const {
  const RestoreSource* selected = nullptr;
  std::tuple<bool, bool, bool, bool, std::size_t, bool, Revision, bool> selected_rank;
  for (const RestoreSource& source : sources_) {
    if (!is_candidate(source, evidence)) {
      continue;
    }
    const Votes votes = count_votes(source, evidence);
    const bool has_quorum = votes.opposing_count == 0 || has_write_quorum(source, evidence);
    const std::tuple rank(
        !lacks_confirmed_command(source, evidence), has_quorum || votes.replica_balance >= 0,
        !votes.has_later_replica, has_quorum, votes.supporting_count,
        evidence != Evidence::kCurrent || source.history.is_compatible_with(witness_),
        source.history.revision, source.is_etcd);
    if ((votes.supporting_count > 0 || votes.opposing_count == 0) &&
        (selected == nullptr || rank > selected_rank)) {
      selected = &source;
      selected_rank = rank;
    }
  }
  return selected;
}

bool RestoreSources::has_every_confirmed_command(const RestoreSource& source,
                                                 Evidence evidence) const {
  const RestoreReports& reports = get_reports(evidence);
  const auto is_replica_known = [&](const std::string& name) {
    const auto entry = reports.find({name, 0});
    if (entry == reports.end()) {
      return false;
    }
    const proto::RestoreReportRequest& report = entry->second;
    return has_current_replica(report) && !source.follows_refusal_after(report.position()) &&
           (source.contains_position(report.replica_position()) ||
            find_source(report.replica_position()) != nullptr);
  };
  const std::set<std::string> names = source.replica_nodes.list_members();
  return !names.empty() && std::ranges::all_of(names, is_replica_known) &&
         !lacks_confirmed_command(source, evidence);
}

std::set<std::string> RestoreSources::list_undrained_nodes(const RestoreSource& source) const {
  std::set<std::string> names;
  for (const auto& [shard, report] : reports_) {
    const RestoreSource* replica =
        report.has_replica_position() ? find_source(report.replica_position()) : nullptr;
    if (replica == nullptr || source.contains_position(report.replica_position())) {
      continue;
    }
    const Revision revision = find_branch_revision(replica->history, source.history);
    const std::string key = make_node_key(shard.first);
    const auto has_later_command = [&](const RestoreSource& branch) {
      return std::min(find_snapshot_entry(branch.snapshot, key).revision,
                      find_snapshot_entry(branch.snapshot, kFlagVersionKey).revision) >= revision;
    };
    const auto node = parse_record<proto::NodeRecord>(find_snapshot_entry(replica->snapshot, key));
    if (node.is_ok() && !node->is_draining() && has_later_command(*replica) &&
        !has_later_command(source)) {
      names.insert(shard.first);
    }
  }
  return names;
}

DiscardedRecords RestoreSources::list_discarded_records(const RestoreSource& source) const {
  DiscardedRecords records;
  for (const RestoreSource& other : sources_) {
    if (other.history.generation.generation() != source.history.generation.generation() ||
        source.contains_position(other.history.get_position())) {
      continue;
    }
    const Revision branch_revision = find_branch_revision(other.history, source.history);
    for (const proto::MetadataEntry& entry : other.snapshot.entries()) {
      if (entry.revision() < branch_revision || !entry.has_value()) {
        continue;
      }
      if (proto::NodeRecord node;
          entry.key().starts_with(kNodeKeyPrefix) && node.ParseFromString(entry.value())) {
        resolve_own_revision(node, entry.revision());
        const std::uint64_t term_id = find_term_id(other.history.terms, node.first_revision());
        records.nodes.push_back({std::move(node), term_id});
      } else if (proto::VolumeRecord volume; entry.key().starts_with(kVolumeKeyPrefix) &&
                                             volume.ParseFromString(entry.value())) {
        resolve_own_revision(volume, entry.revision());
        if (!volume.fragments().empty() && volume.last_fragment_revision() >= branch_revision) {
          records.volumes.push_back(std::move(volume));
        }
      }
    }
  }
  return records;
}

std::set<ReportingShard> RestoreSources::list_needed_replicas(Evidence evidence) const {
  const RestoreSource* selected = select_source(evidence);
  const bool is_unopposed = selected != nullptr &&
                            count_votes(*selected, evidence).opposing_count == 0 &&
                            selected->history.is_compatible_with(witness_);
  std::set<ReportingShard> shards;
  for (const auto& [shard, report] : get_reports(evidence)) {
    const proto::MetadataPosition& position = report.replica_position();
    if (report.has_replica_position() &&
        !received_replicas_.contains({shard, position.revision()}) &&
        !(is_unopposed && selected->contains_position(position)) &&
        find_source(position) == nullptr) {
      shards.insert(shard);
    }
  }
  return shards;
}

std::map<ReportingShard, Evidence> RestoreSources::list_replicas_to_request(
    const std::set<std::string>& lost_nodes, TimePoint now) const {
  std::map<ReportingShard, Evidence> replicas;
  const auto add_replicas = [&](Evidence evidence) {
    for (const ReportingShard& shard : list_needed_replicas(evidence)) {
      if (!lost_nodes.contains(shard.first) || now < report_times_.at(shard) + kMaxReportInterval) {
        replicas.emplace(shard, evidence);
      }
    }
  };
  add_replicas(Evidence::kCurrent);
  for (const auto& [evidence, reports] : former_reports_) {
    add_replicas(evidence);
  }
  return replicas;
}

}  // namespace twinblk
