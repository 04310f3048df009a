#include "manager/restore/merge_rules.h"

#include <utility>

namespace twinblk {
namespace {

// By prefix. The first match counts.
constexpr std::pair<std::string_view, MergeRule> kRules[] = {
    {"cluster", MergeRule::kMerged},
    {"names/", MergeRule::kMerged},
    {"volumes/", MergeRule::kMerged},
    {"images/", MergeRule::kMerged},
    {"snapshots/", MergeRule::kMerged},
    {"snapshot_removals/", MergeRule::kMerged},
    {"snapshot_exports/", MergeRule::kMerged},
    {"snapshot_export_removals/", MergeRule::kMerged},
    {"snapshot_schedules/", MergeRule::kMerged},
    {"nodes/", MergeRule::kMerged},
    {"marks/", MergeRule::kMerged},
    {"revocations", MergeRule::kMerged},
    {"placement/map", MergeRule::kMerged},
    {"placement/drives/", MergeRule::kMerged},
    {"conversion/freeze", MergeRule::kMerged},
    // Unfinished work, and what the lift of an earlier refusal needs.
    {"released_images/", MergeRule::kUnion},
    {"pending_tombstones/", MergeRule::kUnion},
    {"conversion/images/", MergeRule::kUnion},
    {"conversion/abandoned", MergeRule::kUnion},
    {"refusal/", MergeRule::kUnion},
    {"backup_repositories/", MergeRule::kUnion},  // Never erased.
    // The restore writes these, and the controllers rebuild the group table from the drives.
    {"history/", MergeRule::kCurrent},
    {"keepers", MergeRule::kCurrent},
    {"placement/", MergeRule::kCurrent},
    // These order transactions or fence bound commands, all of which a restore ends.
    {"tombstones/", MergeRule::kCurrent},
    {"command-fences/", MergeRule::kCurrent},
    {"removal-fences/", MergeRule::kCurrent},
    {"reservations/", MergeRule::kCurrent},
    {"root-leases/", MergeRule::kCurrent},
    {"node-version", MergeRule::kCurrent},
    {"node-flag-version", MergeRule::kCurrent},
    {"unchanged-attachment", MergeRule::kCurrent},
    {"polled-replicas/", MergeRule::kCurrent},
};

}  // namespace

std::optional<MergeRule> find_merge_rule(std::string_view key) {
  for (const auto& [prefix, rule] : kRules) {
    if (key.starts_with(prefix)) {
      return rule;
    }
  }
  return std::nullopt;
}

}  // namespace twinblk
