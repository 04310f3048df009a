#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "backend/api/exclusion_checker.h"
#include "backend/node/repair/group_listing.h"
#include "backend/node/repair/unit_rebuild.h"
#include "base/synchronization.h"

namespace twinblk::stripe {

// It is empty for a group without units.
const GroupSummary& get_group_summary(const DriveStore& drive, GroupId group_id);

// What the members on one drive share.
struct DriveRepairContext {
  ServerContext& server;
  ExclusionChecker& exclusions;
  Semaphore& listings;  // Of the whole shard.
  DriveStore& drive;
  Condition work_added;
  std::uint64_t rebuilt_bytes = 0;
};

// Finds the units that one current member lacks under one version of its group.
class MemberRepair {
 public:
  // By member. A member that did not answer has none.
  using Digests = std::vector<std::optional<std::uint64_t>>;

  // `group` has `context.drive` as a current member.
  MemberRepair(DriveRepairContext& context, UnitGroup group);

  const UnitGroup& get_group() const { return group_; }

  // Starts a listing if the members' digests show a difference that the previous one did not,
  // and that is not only a stripe in transit.
  void compare_digests(const Digests& digests);
  // After a pause, this member may have been skipped for long.
  void require_comparison() { is_compared_ = false; }

  // True for a replacement, on whose report the managers promote or release a member.
  bool needs_fenced_listing() const;

  // The number of source units beyond those that decoding needs, for the next rebuild.
  std::optional<int> get_next_margin() const;
  // Requires get_next_margin(). Returns nothing if that unit needs no rebuild any more.
  std::optional<RebuildRequest> take_rebuild();
  void finish_rebuild(const StripeId& stripe_id, const Status& result);

  void describe_member(proto::GroupStatus& status) const;

 private:
  enum class Stage : std::uint8_t {
    kFound,   // It may be garbage, or still in transit.
    kNeeded,  // No evidence excluded it.
    kQueued,
    kRebuilding,
  };
  // The steps that prove the loss of a stripe with too few units. A listing alone may have seen it
  // in transit or during its deletion, so it must lie between two checks that find it referenced.
  enum class LossEvidence : std::uint8_t {
    kNone,
    kChecked,   // Its root was asked.
    kRelisted,  // A listing that began afterwards has too few units too.
    kProven,
  };
  struct Entry {
    MissingUnit unit;
    TimePoint discovery_time;
    TimePoint next_check_time;  // When to ask for its exclusion.
    Stage stage = Stage::kFound;
    // It was missing when this member could not assume that it had all earlier writes.
    bool is_overdue = false;
    LossEvidence loss_evidence = LossEvidence::kNone;
    std::optional<bool> is_referenced;  // At its latest check, unless that failed.
    MemberMask failed_row_sources = 0;  // Decoding by rows from these has failed for good.
    MemberMask copied_members = 0;      // It has each readable page of their damaged units.
  };
  using Entries = std::map<StripeId, Entry>;

  // The stored units that are damaged or have another index.
  std::uint64_t count_unusable_units() const;
  // True if it needs a listing whatever the digests show.
  bool is_listing_incomplete() const;
  bool is_difference_known(std::size_t member_index, std::uint64_t digest) const;
  MemberMask find_differing_members(const Digests& digests) const;
  Future<bool> check_difference_repeats(std::size_t member_index);
  // False if each of the members soon shows its known difference again.
  Future<bool> check_differences_repeat(MemberMask members);
  // Negative if the unit cannot be obtained from the members that answer.
  int compute_margin(const MissingUnit& unit) const;
  // The sources with which decoding by rows may repair a unit of negative margin, or none.
  MemberMask get_row_sources(const Entry& entry) const;
  // True if every completed write that has lost no unit can be decoded from the listed members.
  bool are_silent_members_in_one_rack() const;
  // Erases the entry, and returns true, if the unit has arrived or its stripe was deleted.
  bool erase_if_resolved(Entries::iterator entry);
  // It omits the listing if `doubtful_members` are its only reason and their differences end.
  Future<> update_missing_units(bool lists_members, MemberMask doubtful_members);
  // The listing began `delay` after the comparison.
  void apply_listing(GroupListing listing, Duration delay);
  Future<> check_exclusions();
  Future<> compare_outgoing_units(StripeId id);
  Future<> check_references(std::vector<StripeId> ids);
  void record_reference(Entry& entry, std::optional<bool> is_referenced);
  // For an entry of negative margin.
  bool is_reported_as_lost(const Entry& entry) const;

  DriveRepairContext& context_;
  UnitGroup group_;
  std::size_t own_index_;
  MemberMask answering_members_ = 0;
  // Since it last could have been skipped, it has compared itself with enough members.
  bool is_compared_ = false;
  bool lacks_space_ = false;

  // These describe the latest listing.
  MemberMask listed_members_ = 0;
  // By member: its digest minus this member's. Writes and deletions on both do not change that.
  std::vector<std::uint64_t> known_differences_;
  std::uint64_t known_unusable_count_ = 0;
  bool is_listing_outdated_ = false;
  TimePoint next_listing_time_;

  Entries entries_;
  std::set<std::pair<int, StripeId>> queue_;  // With the margin.
  Future<> update_;
};

}  // namespace twinblk::stripe
