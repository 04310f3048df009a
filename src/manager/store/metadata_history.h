#pragma once

// The rules that decide whether etcd's history contains a position. They perform no I/O.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "metadata/generation.h"
#include "metadata/metadata_store.h"
#include "proto/restore.pb.h"

namespace twinblk {

inline constexpr std::string_view kHistoryKeyPrefix = "history/";
inline constexpr const char* kGenerationKey = "history/generation";
inline constexpr const char* kTermsKey = "history/terms";
// Each command that drains, undrains or removes a node writes it.
inline constexpr const char* kFlagVersionKey = "node-flag-version";
// Written once in each term in which a command confirms an attachment of an earlier term.
inline constexpr const char* kUnchangedAttachmentKey = "unchanged-attachment";
inline constexpr std::string_view kRefusalKeyPrefix = "refusal/";
// While the generation is unverified, each transaction that may end a volume or image writes it.
inline constexpr const char* kDeletionKey = "refusal/deletion";
inline constexpr std::string_view kUpdateKeyPrefix = "refusal/updates/";

// The key exists if a command has set that rate in an unverified generation. Its value is the
// revision of the record that the command replaced, which orders the commands of different
// histories.
std::string make_update_key(std::uint64_t volume_id, std::string_view field_name);

// The same for a command about a revoked name or a drive. The value is a revision of the command's
// generation.
std::string make_revocation_update_key(std::string_view name);
std::string make_drive_update_key(std::uint64_t drive_id);

// The key exists if a host's drain has completed in an unverified generation, so that its log has
// nothing of a refused or unlisted volume. Its value is the command_id of the host's record.
std::string make_drained_host_key(std::string_view name);

// The result exists if a command has deleted the name or image record `key` in an unverified
// generation. Its value is a revision of that generation.
std::string make_deleted_name_key(std::string_view key);

// The cluster of the nodes. An emptied etcd has another id until a restore begins.
std::uint64_t get_effective_cluster_id(const proto::GenerationRecord& generation);

inline constexpr std::uint64_t kMaxGeneration = kGenerationLimit - 1;

// The history records at one revision. All revisions include the generation's base.
struct MetadataHistory {
  // The revisions of the entries must include the base.
  static Result<MetadataHistory> parse_entries(const KeyValue& generation_entry,
                                               const KeyValue& terms_entry, Revision revision);
  static Result<MetadataHistory> parse_snapshot(const proto::MetadataSnapshot& snapshot);

  proto::MetadataPosition get_position() const;
  // True if the position's revision is a part of this history.
  bool contains_position(const proto::MetadataPosition& position) const;
  // True unless the position certainly belongs to a history that diverged from this one.
  bool has_matching_term(const proto::MetadataPosition& position) const;
  // The same, but also true for an earlier generation, whose reports a restore has already judged.
  bool is_compatible_with(const proto::MetadataPosition& position) const;
  // For a position that is not compatible: a revision from which on the two histories differ.
  Revision find_branch_revision(const proto::MetadataPosition& position) const;
  // A `first_revision` of zero stands for the revision that stores the list.
  void append_term(std::uint64_t term_id, Revision first_revision);
  // Begins the list with the terms of another branch, so that its positions are contained too.
  void prepend_terms(const proto::TermList& earlier_terms);

  proto::GenerationRecord generation;
  proto::TermList terms;
  Revision revision = 0;
  // The later terms that are known to continue another branch, by id, and where that one diverged.
  std::map<std::uint64_t, Revision> diverged_terms;
};

// A missing key gives an entry without a value.
KeyValue find_snapshot_entry(const proto::MetadataSnapshot& snapshot, const std::string& key);

// `contents` has etcd's own revisions. A missing key gives an empty record.
Result<proto::GenerationRecord> find_generation_record(const KeyValueList& contents);

// Resolves GenerationRecord.contents_revision. `generation` has etcd's own revision.
inline Revision get_contents_revision(const proto::GenerationRecord& generation) {
  return generation.contents_revision() != 0 ? generation.contents_revision()
                                             : generation.revision() - 1;
}

}  // namespace twinblk
