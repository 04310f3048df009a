#include "manager/store/metadata_history.h"

#include <algorithm>
#include <utility>

#include "manager/store/records.h"
#include "metadata/lease/legacy_refusal.h"
#include "metadata/replica/metadata_replica.h"

namespace twinblk {
namespace {

constexpr int kMaxTermCount = 4096;

}  // namespace

std::string make_update_key(std::uint64_t volume_id, std::string_view field_name) {
  return fmt::format("{}{:016x}/{}", kUpdateKeyPrefix, volume_id, field_name);
}

std::string make_revocation_update_key(std::string_view name) {
  return fmt::format("{}revocations/{}", kUpdateKeyPrefix, name);
}

std::string make_drive_update_key(std::uint64_t drive_id) {
  return fmt::format("{}drives/{:016x}", kUpdateKeyPrefix, drive_id);
}

std::uint64_t get_effective_cluster_id(const proto::GenerationRecord& generation) {
  return generation.state() == proto::GenerationRecord::STATE_ROLLED_BACK &&
                 generation.witness().cluster_id() != 0
             ? generation.witness().cluster_id()
             : generation.cluster_id();
}

std::string make_drained_host_key(std::string_view name) {
  return fmt::format("{}drained/{}", kRefusalKeyPrefix, name);
}

std::string make_deleted_name_key(std::string_view key) {
  return fmt::format("{}deleted/{}", kRefusalKeyPrefix, key);
}

Result<MetadataHistory> MetadataHistory::parse_entries(const KeyValue& generation_entry,
                                                       const KeyValue& terms_entry,
                                                       Revision revision) {
  Result<proto::GenerationRecord> generation =
      parse_record<proto::GenerationRecord>(generation_entry);
  RETURN_IF_ERROR(generation);
  add_legacy_refusal(*generation);
  Result<proto::TermList> terms = parse_record<proto::TermList>(terms_entry);
  RETURN_IF_ERROR(terms);
  if (!terms->terms().empty() && terms->terms().rbegin()->first_revision() == 0) {
    terms->mutable_terms()->rbegin()->set_first_revision(terms->revision());
  }
  return MetadataHistory{*std::move(generation), *std::move(terms), revision};
}

KeyValue find_snapshot_entry(const proto::MetadataSnapshot& snapshot, const std::string& key) {
  const auto entry = std::ranges::find(snapshot.entries(), key, &proto::MetadataEntry::key);
  return entry == snapshot.entries().end() ? KeyValue{.key = key} : decode_entry(*entry);
}

Result<MetadataHistory> MetadataHistory::parse_snapshot(const proto::MetadataSnapshot& snapshot) {
  return parse_entries(find_snapshot_entry(snapshot, kGenerationKey),
                       find_snapshot_entry(snapshot, kTermsKey), snapshot.position().revision());
}

proto::MetadataPosition MetadataHistory::get_position() const {
  proto::MetadataPosition position;
  position.set_cluster_id(generation.cluster_id());
  position.set_generation(generation.generation());
  position.set_restore_id(generation.restore_id());
  position.set_is_unverified(generation.is_unverified());
  *position.mutable_refusals() = generation.refusals();
  if (!terms.terms().empty()) {
    position.set_term_id(terms.terms().rbegin()->id());
    position.set_term_revision(terms.terms().rbegin()->first_revision());
  }
  position.set_revision(revision);
  position.set_latest_revision(revision);
  return position;
}

bool MetadataHistory::contains_position(const proto::MetadataPosition& position) const {
  return position.cluster_id() == 0 ||
         (std::max(position.revision(), position.latest_revision()) <= revision &&
          has_matching_term(position));
}

bool MetadataHistory::is_compatible_with(const proto::MetadataPosition& position) const {
  return position.generation() < generation.generation() || has_matching_term(position);
}

bool MetadataHistory::has_matching_term(const proto::MetadataPosition& position) const {
  if (position.cluster_id() != generation.cluster_id()) {
    return position.cluster_id() == 0;
  }
  const auto& list = terms.terms();
  const auto term =
      std::ranges::find(list.rbegin(), list.rend(), position.term_id(), &proto::TermList::Term::id);
  if (term == list.rend()) {
    if (diverged_terms.contains(position.term_id())) {
      return false;
    }
    return position.term_revision() > revision || (terms.is_truncated() && !list.empty() &&
                                                   position.revision() < list[0].first_revision());
  }
  return term == list.rbegin() || position.revision() < std::prev(term)->first_revision();
}

Revision MetadataHistory::find_branch_revision(const proto::MetadataPosition& position) const {
  for (int index = 0; index + 1 < terms.terms_size(); ++index) {
    if (terms.terms(index).id() == position.term_id()) {
      return terms.terms(index + 1).first_revision();
    }
  }
  const auto known = diverged_terms.find(position.term_id());
  return known != diverged_terms.end() ? known->second : position.term_revision();
}

void MetadataHistory::append_term(std::uint64_t term_id, Revision first_revision) {
  if (terms.terms_size() >= kMaxTermCount) {
    terms.mutable_terms()->erase(terms.terms().begin());
    terms.set_is_truncated(true);
  }
  proto::TermList::Term& term = *terms.add_terms();
  term.set_id(term_id);
  term.set_first_revision(first_revision);
}

void MetadataHistory::prepend_terms(const proto::TermList& earlier_terms) {
  const proto::TermList later_terms = std::exchange(terms, earlier_terms);
  for (const proto::TermList::Term& term : later_terms.terms()) {
    if (std::ranges::count(earlier_terms.terms(), term.id(), &proto::TermList::Term::id) == 0) {
      append_term(term.id(), term.first_revision());
    }
  }
}

Result<proto::GenerationRecord> find_generation_record(const KeyValueList& contents) {
  const auto entry = std::ranges::find(contents.entries, kGenerationKey, &KeyValue::key);
  return parse_record<proto::GenerationRecord>(entry == contents.entries.end() ? KeyValue()
                                                                               : *entry);
}

}  // namespace twinblk
