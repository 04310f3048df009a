#include "manager/restore/restore_sources.h"

#include <algorithm>
#include <tuple>

#include "manager/store/records.h"
#include "manager/store/replica_keepers.h"
#include "metadata/metadata_replica.h"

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

// A node command and an accepted loss write other keys too.
bool changes_without_command(std::string_view key) {
  return key.starts_with(kHistoryKeyPrefix) || key.starts_with(kMarkKeyPrefix) ||
         key.starts_with(kNodeKeyPrefix) || key.starts_with("placement/") || key == "node-version";
}

}  // namespace

void RestoreSources::add_snapshot(proto::MetadataSnapshot snapshot, bool is_etcd) {
  Result<MetadataHistory> history = MetadataHistory::parse_snapshot(snapshot);
  if (history.is_ok() && history->generation.cluster_id() == cluster_id_) {
    sources_.push_back({std::move(snapshot), *std::move(history), is_etcd});
    for (RestoreSource& other : sources_) {
      record_diverged_terms(other.history, sources_.back().history);
      record_diverged_terms(sources_.back().history, other.history);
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
  proto::RestoreReportRequest& former = former_reports_[shard];
  former = report.position().is_unproven() ? report.former_report() : report;
  former.set_incarnation(report.incarnation());
  *former.mutable_log_epochs() = report.log_epochs();
  for (proto::RestoreReportRequest* stored : {&former, &(reports_[shard] = std::move(report))}) {
    if (stored->replica_position().cluster_id() != cluster_id_) {
      stored->clear_replica_position();
    }
  }
  return {};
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
    const bool is_compatible = source.history.is_compatible_with(report.position());
    ++(is_compatible ? votes.supporting_count : votes.opposing_count);
    if (report.has_replica_position()) {
      votes.replica_balance += is_compatible ? 1 : -1;
      votes.has_later_replica |=
          is_compatible && report.replica_position().revision() > source.history.revision;
    }
  }
  return votes;
}

bool RestoreSources::has_write_quorum(const RestoreSource& source, Evidence evidence) const {
  std::vector<proto::NodeRecord> nodes;
  for (const proto::MetadataEntry& entry : source.snapshot.entries()) {
    if (proto::NodeRecord node;
        entry.key().starts_with(kNodeKeyPrefix) && node.ParseFromString(entry.value())) {
      nodes.push_back(std::move(node));
    }
  }
  const std::set<std::string> keepers = select_replica_keepers(nodes);
  KeeperQuorum quorum;
  for (const proto::NodeRecord& node : nodes) {
    if (keepers.contains(node.name())) {
      quorum.add_keeper(node.name(), node.rack());
      const auto report = get_reports(evidence).find({node.name(), 0});
      if (report != get_reports(evidence).end() && report->second.has_replica_position() &&
          source.history.is_compatible_with(report->second.position())) {
        quorum.count_keeper(node.name());
      }
    }
  }
  return quorum.is_write_quorum();
}

// A rollback makes the history branch, and the discarded branch can have the higher revisions. The
// replicas select the branch, because only one with a write quorum has confirmed commands. The
// witness only breaks ties: it may be a manager that appended a term to an old copy of etcd.
const RestoreSource* RestoreSources::select_source(Evidence evidence) const {
  const RestoreSource* selected = nullptr;
  std::tuple<bool, bool, bool, std::size_t, bool, Revision, bool> selected_rank;
  for (const RestoreSource& source : sources_) {
    if (evidence == Evidence::kFormer && source.history.generation.is_unproven()) {
      continue;
    }
    const Votes votes = count_votes(source, evidence);
    const bool has_quorum = votes.opposing_count == 0 || has_write_quorum(source, evidence);
    const std::tuple rank(
        has_quorum || votes.replica_balance >= 0, !votes.has_later_replica, has_quorum,
        votes.supporting_count,
        evidence == Evidence::kFormer || source.history.is_compatible_with(witness_),
        source.history.revision, source.is_etcd);
    if ((votes.supporting_count > 0 || votes.opposing_count == 0) &&
        (selected == nullptr || rank > selected_rank)) {
      selected = &source;
      selected_rank = rank;
    }
  }
  return selected;
}

std::set<ReportingShard> RestoreSources::list_idle_branches(const RestoreSource& source) const {
  std::set<ReportingShard> shards;
  for (const RestoreSource& branch : sources_) {
    const Revision end_revision =
        std::min(find_end_of_common_terms(branch.history, source.history),
                 find_end_of_common_terms(source.history, branch.history));
    const bool is_idle = std::ranges::all_of(branch.snapshot.entries(), [&](const auto& entry) {
      return entry.revision() < end_revision || changes_without_command(entry.key());
    });
    for (const auto& [shard, report] : reports_) {
      if (is_idle && report.has_replica_position() &&
          branch.contains_position(report.replica_position())) {
        shards.insert(shard);
      }
    }
  }
  return shards;
}

bool RestoreSources::has_open_refusal() const {
  const proto::GenerationRecord& generation = select_source(Evidence::kCurrent)->history.generation;
  return generation.is_unproven() || std::ranges::any_of(reports_, [&](const auto& report) {
           const proto::MetadataPosition& position = report.second.position();
           return position.is_unproven() && position.generation() > generation.generation();
         });
}

std::set<ReportingShard> RestoreSources::list_needed_replicas(Evidence evidence) const {
  const RestoreSource* selected = select_source(evidence);
  const bool is_unopposed = selected != nullptr &&
                            count_votes(*selected, evidence).opposing_count == 0 &&
                            selected->history.is_compatible_with(witness_);
  std::set<ReportingShard> shards;
  for (const auto& [shard, report] : get_reports(evidence)) {
    const proto::MetadataPosition& position = report.replica_position();
    const auto is_at_position = [&position](const RestoreSource& source) {
      return source.history.revision == position.revision() && source.contains_position(position);
    };
    if (report.has_replica_position() &&
        !received_replicas_.contains({shard, position.revision()}) &&
        !(is_unopposed && selected->contains_position(position)) &&
        std::ranges::none_of(sources_, is_at_position)) {
      shards.insert(shard);
    }
  }
  return shards;
}

std::set<ReportingShard> RestoreSources::list_replicas_to_request(
    const std::set<std::string>& lost_nodes, TimePoint now) const {
  std::set<ReportingShard> shards = list_needed_replicas(Evidence::kFormer);
  shards.merge(list_needed_replicas(Evidence::kCurrent));
  std::erase_if(shards, [&](const ReportingShard& shard) {
    return lost_nodes.contains(shard.first) && now >= report_times_.at(shard) + kMaxReportInterval;
  });
  return shards;
}

}  // namespace twinblk
