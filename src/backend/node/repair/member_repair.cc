#include "backend/node/repair/member_repair.h"

#include <bit>
#include <utility>

#include "backend/node/repair/row_repair.h"
#include "base/probe.h"
#include "proto/stripe_repair.pb.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// The units of a stripe arrive, and are deleted, at slightly different times.
constexpr Duration kArrivalTimeout = 400ms;
// A stripe with too few units is nearly always a write in progress. Had it been completed, the
// members that lost their units would report them.
constexpr Duration kIncompleteStripeTimeout = 60s;
constexpr Duration kLossDelay = 2s;
constexpr Duration kMinExclusionInterval = 1s;
constexpr Duration kMaxExclusionInterval = 30s;
constexpr std::size_t kExclusionBatchSize = 256;
// Under load a group's digests often differ, so listing may take only a small share of the time.
constexpr Duration kListingIntervalPerEntry = 20us;
// The managers expect a missing unit's report after two rounds, so a difference is sampled again
// within its round.
constexpr int kMaxSampleCount = 8;
constexpr Duration kSampleInterval = 8ms;
constexpr Duration kSamplingTimeout = 100ms;

MemberMask select_members(const UnitGroup& group, proto::GroupMember::State state) {
  MemberMask members = 0;
  for (std::size_t index = 0; index < group.members.size(); ++index) {
    members |= group.members[index].state == state ? MemberMask{1} << index : 0;
  }
  return members;
}

}  // namespace

const GroupSummary& get_group_summary(const DriveStore& drive, GroupId group_id) {
  static const GroupSummary empty_summary;
  const auto summary = drive.get_group_summaries().find(group_id);
  return summary == drive.get_group_summaries().end() ? empty_summary : summary->second;
}

MemberRepair::MemberRepair(DriveRepairContext& context, UnitGroup group)
    : context_(context),
      group_(std::move(group)),
      own_index_(group_.find_member(context.drive.get_drive_id())->unit_index),
      known_differences_(group_.members.size()) {}

bool MemberRepair::needs_fenced_listing() const {
  return std::ranges::any_of(group_.members, [this](const UnitLocation& member) {
    return member.unit_index == own_index_ && member.state != proto::GroupMember::IN_SYNC;
  });
}

// An old image of the drive has the units of its index at that time, which no digest shows.
std::uint64_t MemberRepair::count_unusable_units() const {
  const GroupSummary& summary = get_group_summary(context_.drive, group_.id);
  std::uint64_t count = summary.damaged_unit_count;
  for (const auto& [unit_index, unit_count] : summary.intact_unit_counts) {
    count += unit_index != own_index_ ? unit_count : 0;
  }
  return count;
}

bool MemberRepair::is_listing_incomplete() const {
  const bool has_new_member = (answering_members_ & ~listed_members_) != 0;
  return is_listing_outdated_ || count_unusable_units() != known_unusable_count_ ||
         (has_new_member && (needs_fenced_listing() || !entries_.empty()));
}

bool MemberRepair::is_difference_known(std::size_t member_index, std::uint64_t digest) const {
  const std::uint64_t difference = digest - get_group_summary(context_.drive, group_.id).digest;
  return difference == known_differences_[member_index] || (difference == 0 && entries_.empty());
}

MemberMask MemberRepair::find_differing_members(const Digests& digests) const {
  // Joining and outgoing members always differ, so they count only if the others are too few.
  MemberMask members = select_members(group_, proto::GroupMember::IN_SYNC) | MemberMask{1}
                                                                                 << own_index_;
  members &= answering_members_;
  if (!covers_completed_writes(group_, members)) {
    members = answering_members_;
  }
  for (std::size_t index = 0; index < group_.members.size(); ++index) {
    if ((members >> index & 1) != 0 &&
        (index == own_index_ || is_difference_known(index, *digests[index]))) {
      members &= ~(MemberMask{1} << index);
    }
  }
  return members;
}

// A missing unit changes every later sample, so one with the known difference rules it out.
Future<bool> MemberRepair::check_difference_repeats(std::size_t member_index) {
  ServerContext& server = context_.server;
  const DriveId drive_id = group_.members[member_index].drive_id;
  proto::GetGroupDigestsRequest request;
  auto& member = *request.add_members();
  member.set_drive_id(to_integer(drive_id));
  member.set_group_id(to_integer(group_.id));
  const CallOptions options{.timeout = 1s};
  for (int count = 0; count < kMaxSampleCount; ++count) {
    co_await server.loop.sleep_for(kSampleInterval);
    if (server.groups.find_drive(drive_id) == nullptr) {
      break;
    }
    auto call = server.rpc_client.call<proto::GetGroupDigestsResponse>(
        server.groups.get_endpoint(drive_id), request, options);
    const Result<Message<proto::GetGroupDigestsResponse>> response = co_await call;
    if (response.is_ok() && response->body.digests_size() == 1 &&
        response->body.digests(0).is_available() &&
        is_difference_known(member_index, response->body.digests(0).digest())) {
      co_return false;
    }
  }
  co_return true;
}

Future<bool> MemberRepair::check_differences_repeat(MemberMask members) {
  Future<> timer = context_.server.loop.sleep_for(kSamplingTimeout);
  std::vector<Future<bool>> checks;
  for (std::size_t index = 0; index < group_.members.size(); ++index) {
    if ((members >> index & 1) != 0) {
      checks.push_back(check_difference_repeats(index));
    }
  }
  for (Future<bool>& check : checks) {
    co_await wait_for_any(check, timer);
    if (!check.is_ready() || check.get_value()) {
      co_return true;
    }
  }
  co_return false;
}

void MemberRepair::compare_digests(const Digests& digests) {
  answering_members_ = MemberMask{1} << own_index_;
  for (std::size_t index = 0; index < digests.size(); ++index) {
    answering_members_ |= digests[index] ? MemberMask{1} << index : 0;
  }
  const bool is_covered = covers_completed_writes(group_, answering_members_);
  is_compared_ &= is_covered;
  if (update_.is_pending()) {
    return;
  }
  for (auto entry = entries_.begin(); queue_.empty() && entry != entries_.end();) {
    erase_if_resolved(entry++);
  }
  const MemberMask differing_members = find_differing_members(digests);
  const bool is_different = is_listing_incomplete() || differing_members != 0;
  is_compared_ |= is_covered && !is_different;
  // The queued rebuilds finish first, unless a source has failed.
  const bool is_due = (context_.server.loop.get_time() >= next_listing_time_ &&
                       (queue_.empty() || is_listing_outdated_)) ||
                      (is_covered && !is_compared_);
  update_ = update_missing_units(is_different && is_due,
                                 is_compared_ && !is_listing_incomplete() ? differing_members : 0);
}

Future<> MemberRepair::update_missing_units(bool lists_members, MemberMask doubtful_members) {
  const TimePoint start_time = context_.server.loop.get_time();
  if (lists_members && doubtful_members != 0) {
    lists_members = co_await check_differences_repeat(doubtful_members);
  }
  const Duration delay = context_.server.loop.get_time() - start_time;
  if (lists_members) {
    const Semaphore::Permit permit = co_await context_.listings.acquire();
    COUNT_PROBE("repair.group_listed");
    is_listing_outdated_ = false;
    auto call = list_group(context_.server, group_, own_index_, answering_members_);
    Result<GroupListing> listing = co_await call;
    if (!listing.is_ok()) {
      is_listing_outdated_ = true;
      co_return;
    }
    apply_listing(*std::move(listing), delay);
  }
  co_await check_exclusions();
}

void MemberRepair::apply_listing(GroupListing listing, Duration delay) {
  const TimePoint now = context_.server.loop.get_time();
  next_listing_time_ =
      now + kListingIntervalPerEntry * static_cast<std::int64_t>(listing.entry_count);
  listed_members_ = listing.listed_members;
  for (std::size_t index = 0; index < group_.members.size(); ++index) {
    const bool is_listed = (listed_members_ >> index & 1) != 0;
    known_differences_[index] =
        is_listed ? listing.digests[index] - listing.digests[own_index_] : 0;
  }
  Entries previous_entries = std::exchange(entries_, {});
  queue_.clear();
  known_unusable_count_ = 0;
  for (const auto& [id, unit] : listing.missing_units) {
    known_unusable_count_ += unit.is_unusable() ? 1 : 0;
    auto previous = previous_entries.extract(id);
    Entry entry = previous ? previous.mapped() : Entry{.discovery_time = now - delay};
    if (entry.stage == Stage::kQueued || (unit.sources & ~entry.unit.sources) != 0) {
      entry.next_check_time = now;
    }
    entry.stage = entry.stage == Stage::kQueued ? Stage::kNeeded : entry.stage;
    entry.unit = unit;
    if (compute_margin(unit) >= 0) {
      entry.loss_evidence = LossEvidence::kNone;
    } else if (entry.loss_evidence == LossEvidence::kChecked) {
      entry.loss_evidence = LossEvidence::kRelisted;
      entry.next_check_time = now;
    }
    entry.is_overdue |= !is_compared_ || unit.is_unusable();
    erase_if_resolved(entries_.emplace_hint(entries_.end(), id, entry));
  }
  // A rebuilt unit is listed before it is read back.
  for (const auto& [id, entry] : previous_entries) {
    if (entry.stage == Stage::kRebuilding) {
      entries_.emplace(id, entry);
    }
  }
  is_compared_ = covers_completed_writes(group_, listed_members_);
}

bool MemberRepair::erase_if_resolved(Entries::iterator entry) {
  const StripeId id = entry->first;
  const std::optional<UnitDescriptor> stored = context_.drive.find_unit(id);
  const bool is_stored = stored && !stored->is_damaged && stored->group_id == group_.id &&
                         stored->unit_index == own_index_;
  if (entry->second.stage == Stage::kRebuilding ||
      (!is_stored && !context_.drive.was_recently_deleted(id))) {
    return false;
  }
  if (is_stored) {
    for (std::uint64_t& difference : known_differences_) {
      difference -= entry->second.unit.has_other_index ? 0 : hash_stripe_id(id);
    }
    known_unusable_count_ -= entry->second.unit.is_unusable() ? 1 : 0;
  }
  entries_.erase(entry);
  return true;
}

int MemberRepair::compute_margin(const MissingUnit& unit) const {
  const UnitMask units = get_member_units(group_, unit.sources & answering_members_);
  const int margin = std::popcount(units) - static_cast<int>(group_.code.data_count);
  return (units >> own_index_ & 1) != 0 ? std::max(margin, 0) : margin;
}

MemberMask MemberRepair::get_row_sources(const Entry& entry) const {
  const MemberMask sources = (entry.unit.sources | entry.unit.damaged_sources) & answering_members_;
  const int margin = compute_margin({.sources = sources & ~(MemberMask{1} << own_index_)});
  return margin >= 0 && sources != entry.failed_row_sources ? sources : 0;
}

// A member that missed a deletion, or a writer that was fenced, leaves what looks like a loss (B7).
Future<> MemberRepair::check_exclusions() {
  EventLoop& loop = context_.server.loop;
  const TimePoint start_time = loop.get_time();
  std::vector<std::pair<int, StripeId>> candidates;
  for (const auto& [id, entry] : entries_) {
    if (entry.stage <= Stage::kNeeded && start_time >= entry.next_check_time &&
        (entry.is_overdue || start_time >= entry.discovery_time + kArrivalTimeout)) {
      candidates.emplace_back(compute_margin(entry.unit), id);
    }
  }
  std::ranges::sort(candidates, {},
                    [](const auto& entry) { return std::pair(entry.first < 0, entry); });
  for (std::size_t first = 0; first < candidates.size(); first += kExclusionBatchSize) {
    std::vector<StripeId> ids;
    for (std::size_t index = first; index < candidates.size() && ids.size() < kExclusionBatchSize;
         ++index) {
      ids.push_back(candidates[index].second);
    }
    const std::vector<StripeId> excluded_ids =
        co_await context_.exclusions.find_excluded_stripes(ids);
    for (const StripeId& id : excluded_ids) {
      COUNT_PROBE("repair.excluded_stripe_ignored");
      entries_.erase(id);
    }
    co_await check_references(ids);
    const TimePoint now = loop.get_time();
    for (const StripeId& id : ids) {
      const auto entry = entries_.find(id);
      if (entry == entries_.end() || erase_if_resolved(entry)) {
        continue;
      }
      const int margin = compute_margin(entry->second.unit);
      const bool is_repairable = margin >= 0 || get_row_sources(entry->second) != 0;
      entry->second.stage = is_repairable ? Stage::kQueued : Stage::kNeeded;
      entry->second.next_check_time =
          now + std::clamp((now - entry->second.discovery_time) / 4, kMinExclusionInterval,
                           kMaxExclusionInterval);
      if (is_repairable) {
        queue_.emplace(margin, id);
      }
    }
    context_.work_added.notify_all();
  }
  for (const auto& [margin, id] : candidates) {
    co_await compare_outgoing_units(id);
  }
}

// A lost stripe does not keep an outgoing drive once this one has all that it can read (B11).
Future<> MemberRepair::compare_outgoing_units(StripeId id) {
  const MemberMask outgoing_members = select_members(group_, proto::GroupMember::OUTGOING);
  for (std::size_t index = 0; index < group_.members.size(); ++index) {
    auto entry = entries_.find(id);
    if (entry == entries_.end() || entry->second.stage != Stage::kNeeded) {
      co_return;
    }
    const MissingUnit unit = entry->second.unit;
    const MemberMask members = unit.damaged_sources & outgoing_members & answering_members_ &
                               ~entry->second.copied_members;
    // The last unit of a stripe stays, since it is the only evidence of the loss.
    if ((members >> index & 1) == 0 || group_.members[index].unit_index != own_index_ ||
        (unit.holders & ~outgoing_members) == 0) {
      continue;
    }
    const Status status = co_await compare_unit_rows(
        context_.server, id, group_.code.get_unit_page_count(unit.stripe_page_count),
        group_.members[index], group_.members[own_index_]);
    entry = entries_.find(id);
    if (status.is_ok() && entry != entries_.end()) {
      COUNT_PROBE("repair.damaged_unit_compared");
      entry->second.copied_members |= MemberMask{1} << index;
    }
  }
}

// An interrupted write or deletion leaves too few units, and only a later checkpoint excludes it.
// An idle volume has none, so the root decides whether such a stripe is a loss.
Future<> MemberRepair::check_references(std::vector<StripeId> ids) {
  const TimePoint now = context_.server.loop.get_time();
  std::erase_if(ids, [&](const StripeId& id) {
    const auto entry = entries_.find(id);
    return entry == entries_.end() || compute_margin(entry->second.unit) >= 0 ||
           (!entry->second.is_overdue &&
            now < entry->second.discovery_time + kIncompleteStripeTimeout / 2);
  });
  const std::map<StripeId, bool> references = co_await context_.exclusions.check_references(ids);
  for (const StripeId& id : ids) {
    if (const auto entry = entries_.find(id); entry != entries_.end()) {
      const auto reference = references.find(id);
      record_reference(entry->second, reference != references.end()
                                          ? std::optional(reference->second)
                                          : std::nullopt);
    }
  }
}

void MemberRepair::record_reference(Entry& entry, std::optional<bool> is_referenced) {
  const bool was_referenced = std::exchange(entry.is_referenced, is_referenced) == true;
  if (entry.loss_evidence == LossEvidence::kProven && is_referenced != false) {
    return;
  }
  if (is_referenced == true && was_referenced && entry.loss_evidence == LossEvidence::kRelisted) {
    entry.loss_evidence = LossEvidence::kProven;
  } else if (is_referenced == false && are_silent_members_in_one_rack()) {
    entry.loss_evidence = LossEvidence::kNone;
  } else if (is_referenced == true || entry.loss_evidence != LossEvidence::kRelisted) {
    entry.loss_evidence = LossEvidence::kChecked;
    is_listing_outdated_ = true;
  }
}

// Without a proof, the report only keeps the silent members that could complete the stripe.
bool MemberRepair::is_reported_as_lost(const Entry& entry) const {
  const MemberMask silent_members = ~(listed_members_ & answering_members_);
  const UnitMask silent_units = get_member_units(group_, silent_members);
  const UnitMask units = get_member_units(group_, entry.unit.sources | entry.unit.damaged_sources);
  return entry.loss_evidence == LossEvidence::kProven ||
         (entry.loss_evidence == LossEvidence::kRelisted && silent_units != 0 &&
          std::cmp_greater_equal(std::popcount(units | silent_units), group_.code.data_count));
}

bool MemberRepair::are_silent_members_in_one_rack() const {
  std::set<std::string> racks;
  for (std::size_t index = 0; index < group_.members.size(); ++index) {
    if (((listed_members_ & answering_members_) >> index & 1) == 0) {
      const proto::Drive* drive = context_.server.groups.find_drive(group_.members[index].drive_id);
      racks.insert(drive != nullptr ? drive->rack() : std::string());
    }
  }
  return racks.size() <= 1;
}

std::optional<int> MemberRepair::get_next_margin() const {
  return queue_.empty() ? std::nullopt : std::optional(queue_.begin()->first);
}

std::optional<RebuildRequest> MemberRepair::take_rebuild() {
  const StripeId id = queue_.extract(queue_.begin()).value().second;
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || erase_if_resolved(entry)) {
    return std::nullopt;
  }
  const MissingUnit& unit = entry->second.unit;
  const bool decodes_by_rows = compute_margin(unit) < 0;
  const MemberMask sources =
      decodes_by_rows ? get_row_sources(entry->second) : unit.sources & answering_members_;
  const std::uint32_t page_count = unit.stripe_page_count;
  if (sources == 0 || page_count == 0) {
    entry->second.stage = Stage::kNeeded;
    return std::nullopt;
  }
  entry->second.stage = Stage::kRebuilding;
  RebuildRequest request{.unit = {id, group_.id, static_cast<std::uint32_t>(own_index_), page_count,
                                  group_.code.get_unit_page_count(page_count)},
                         .code = group_.code,
                         .verifies_result = needs_fenced_listing(),
                         .decodes_by_rows = decodes_by_rows};
  // The rotation spreads the reads over all members.
  for (std::size_t offset = 0; offset < group_.members.size(); ++offset) {
    const std::size_t index = (hash_stripe_id(id) / 2 + offset) % group_.members.size();
    if ((sources >> index & 1) != 0) {
      request.sources.push_back(group_.members[index]);
    }
  }
  // A silent member may return while the others hang.
  for (std::size_t index = 0; !decodes_by_rows && index < group_.members.size(); ++index) {
    if ((((listed_members_ & answering_members_) | sources) >> index & 1) == 0) {
      request.sources.push_back(group_.members[index]);
    }
  }
  return request;
}

void MemberRepair::finish_rebuild(const StripeId& stripe_id, const Status& result) {
  const ErrorCode code = result.get_code();
  is_listing_outdated_ |= !result.is_ok();
  lacks_space_ = code == ErrorCode::kNoSpace;
  if (const auto entry = entries_.find(stripe_id); entry != entries_.end()) {
    if ((code == ErrorCode::kCorruption || code == ErrorCode::kAlreadyExists) &&
        compute_margin(entry->second.unit) < 0) {
      entry->second.failed_row_sources = get_row_sources(entry->second);
    }
    entry->second.stage = Stage::kNeeded;
    erase_if_resolved(entry);
  }
}

void MemberRepair::describe_member(proto::GroupStatus& status) const {
  const TimePoint now = context_.server.loop.get_time();
  const std::uint64_t unusable_count = count_unusable_units();
  std::uint64_t missing_count = unusable_count - std::min(unusable_count, known_unusable_count_);
  std::uint64_t unobtainable_count = 0;
  std::uint64_t lost_count = 0;
  bool has_unchecked_entry = false;
  bool has_repairable_loss = false;
  // Otherwise an unreferenced stripe may be a completed write whose commit is yet to come (B7).
  const bool ignores_unreferenced = !entries_.empty() && are_silent_members_in_one_rack();
  MemberMask uncopied_members = ~(listed_members_ & answering_members_);
  const UnitMask silent_units = get_member_units(
      group_, uncopied_members & ~select_members(group_, proto::GroupMember::OUTGOING));
  for (const auto& [id, entry] : entries_) {
    const Duration age = now - entry.discovery_time;
    uncopied_members |= entry.unit.sources;
    const bool may_be_complete =
        std::cmp_greater_equal(
            std::popcount(get_member_units(group_, entry.unit.sources) | silent_units),
            group_.code.data_count) ||
        compute_margin(entry.unit) >= 0;
    if (entry.stage == Stage::kFound) {
      // The check for an exclusion can take long, and the stripe may be committed meanwhile.
      has_unchecked_entry |= entry.is_overdue || (age >= kArrivalTimeout && may_be_complete &&
                                                  !context_.drive.find_unit(id) &&
                                                  !context_.drive.was_recently_deleted(id));
    } else if (entry.stage != Stage::kNeeded || compute_margin(entry.unit) >= 0) {
      ++missing_count;
    } else if (entry.is_referenced == false && ignores_unreferenced) {
      COUNT_PROBE("repair.unreferenced_stripe_ignored");
    } else if (entry.is_overdue || age >= kIncompleteStripeTimeout) {
      ++missing_count;
      // A stored unit is not in transit, and each version of the group resets the age.
      if (age >= kLossDelay || entry.unit.is_damaged) {
        ++unobtainable_count;
        lost_count += is_reported_as_lost(entry) ? 1U : 0U;
      }
      uncopied_members |= entry.unit.holders & ~entry.copied_members;
      has_repairable_loss |= get_row_sources(entry) != 0;
    } else {
      has_unchecked_entry |= may_be_complete;
    }
  }
  uncopied_members &= select_members(group_, proto::GroupMember::OUTGOING);
  for (std::size_t index = 0; index < group_.members.size(); ++index) {
    if ((uncopied_members >> index & 1) != 0 && group_.members[index].unit_index == own_index_) {
      status.add_uncopied_drive_ids(to_integer(group_.members[index].drive_id));
    }
  }
  status.set_is_caught_up(is_compared_ && !has_unchecked_entry && missing_count == 0);
  const bool are_all_listed =
      std::cmp_equal(std::popcount(listed_members_ & answering_members_), group_.members.size());
  status.set_lacks_only_lost_units(is_compared_ && !has_unchecked_entry && are_all_listed &&
                                   !has_repairable_loss && unobtainable_count > 0 &&
                                   missing_count == unobtainable_count);
  status.set_missing_unit_count(missing_count);
  status.set_lost_unit_count(lost_count);
  status.set_lacks_space(lacks_space_ && missing_count > 0);
}

}  // namespace twinblk::stripe
