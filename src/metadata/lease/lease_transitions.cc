#include "metadata/lease/lease_transitions.h"

#include <algorithm>
#include <tuple>

#include "base/root_version.h"
#include "metadata/incarnation.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {
namespace {

using Copies = google::protobuf::RepeatedPtrField<proto::Copy>;
using Request = proto::UpdateLeaseRequest;

Status validate_epoch(const proto::VolumeRecord& record, std::uint64_t expected_epoch) {
  if (record.epoch() != expected_epoch) {
    return make_error(ErrorCode::kConflict, "volume={}: expected_epoch={} differs from epoch={}",
                      record.name(), expected_epoch, record.epoch());
  }
  return {};
}

Status validate_holder(const proto::VolumeRecord& record, const Request& request) {
  const proto::Lease& lease = record.lease();
  if (lease.host() != request.caller().host() ||
      lease.incarnation() != request.caller().incarnation() ||
      lease.epoch() != request.lease_epoch()) {
    return make_error(ErrorCode::kFenced,
                      "volume={}: host={} with lease_epoch={} does not hold the lease",
                      record.name(), request.caller().host(), request.lease_epoch());
  }
  return {};
}

// I1.
Status validate_copies(const Copies& copies, const RackLookup& find_rack) {
  if (copies.size() != 2) {
    return make_error(ErrorCode::kInvalidArgument, "a fragment needs 2 copies, not copy_count={}",
                      copies.size());
  }
  const std::optional<std::string> first_rack = find_rack(copies[0].host());
  const std::optional<std::string> second_rack = find_rack(copies[1].host());
  if (!first_rack || !second_rack || *first_rack == *second_rack) {
    return make_error(ErrorCode::kInvalidArgument,
                      "copies on {} and {} are not on known hosts in different racks",
                      copies[0].host(), copies[1].host());
  }
  return {};
}

Status acquire_lease(proto::VolumeRecord& record, const Request& request) {
  RETURN_IF_ERROR(validate_epoch(record, request.acquire().expected_epoch()));
  const std::string& host = request.caller().host();
  if (host.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "caller.host is empty");
  }
  if (host != record.attachment().host()) {
    // The other host of a migration serves its reads from the backend.
    const bool is_reader = record.fragments().empty() && get_export_id(record, host) != 0;
    if (host != record.lease().host() && !has_copy_on_host(record, host) && !is_reader) {
      return make_error(ErrorCode::kPermissionDenied,
                        "volume={}: host={} is not attached and holds neither the lease nor a copy",
                        record.name(), host);
    }
    record.set_takeover_count(record.takeover_count() + 1);
  }
  grant_lease(record, request.caller());
  return {};
}

// Keeps those from `min_sequence` through `max_sequence`.
void limit_pending_snapshots(proto::VolumeRecord& record, std::uint64_t min_sequence,
                             std::uint64_t max_sequence) {
  auto& snapshots = *record.mutable_pending_snapshots();
  const auto is_outside = [&](const proto::PendingSnapshot& snapshot) {
    return snapshot.sequence() < min_sequence || snapshot.sequence() > max_sequence;
  };
  snapshots.erase(std::remove_if(snapshots.begin(), snapshots.end(), is_outside), snapshots.end());
}

// I7.
Status seal_open_fragment(proto::VolumeRecord& record, std::uint64_t last_sequence) {
  const std::uint64_t last_sealed = to_integer(get_last_sealed_sequence(record));
  const bool is_open = find_open_fragment(record) != nullptr;
  if (last_sequence < std::max(last_sealed, record.trim_sequence()) ||
      (!is_open && last_sequence != last_sealed)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume={}: last_sequence={} contradicts last_sealed_sequence={} or "
                      "trim_sequence={}",
                      record.name(), last_sequence, last_sealed, record.trim_sequence());
  }
  if (is_open) {
    proto::Fragment& fragment = *record.mutable_fragments()->rbegin();
    fragment.set_last_sequence(last_sequence);
    fragment.set_is_sealed(true);
    // B9: after an accepted loss of the log's end, other writes take those sequences.
    limit_pending_snapshots(record, 0, last_sequence);
  }
  return {};
}

void remove_trimmed_fragments(proto::VolumeRecord& record) {
  auto& fragments = *record.mutable_fragments();
  const auto is_trimmed = [&](const proto::Fragment& fragment) {
    return fragment.is_sealed() && (fragment.last_sequence() <= record.trim_sequence() ||
                                    fragment.last_sequence() < fragment.first_sequence());
  };
  fragments.erase(std::remove_if(fragments.begin(), fragments.end(), is_trimmed), fragments.end());
}

Status raise_trim_sequence(proto::VolumeRecord& record, std::uint64_t trim_sequence) {
  if (find_open_fragment(record) == nullptr &&
      Sequence{trim_sequence} > get_last_sealed_sequence(record)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume={}: trim_sequence={} exceeds last_sequence={}", record.name(),
                      trim_sequence, get_last_sealed_sequence(record));
  }
  if (trim_sequence > record.trim_sequence()) {
    record.set_trim_sequence(trim_sequence);
    limit_pending_snapshots(record, trim_sequence, UINT64_MAX);
    record.set_takeover_count(0);
  }
  remove_trimmed_fragments(record);
  return {};
}

// Two hosts of one rack still survive the loss of a machine.
Status validate_tail_copies(const Copies& copies, const RackLookup& find_rack) {
  return validate_copies(copies, [&](const std::string& host) {
    return find_rack(host) ? std::optional(host) : std::nullopt;
  });
}

Status validate_tail_blocks(std::uint64_t first_block, std::uint64_t block_count) {
  // That of the largest zero record, and more than all data records of a tail have.
  constexpr std::uint64_t kMaxBlockCount = kGiB / kBlockSize;
  if (block_count == 0 || block_count > kMaxBlockCount ||
      first_block > kMaxVolumeSizeBytes / kBlockSize - block_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a tail cannot have first_block={} with block_count={}", first_block,
                      block_count);
  }
  return {};
}

Status record_tail(proto::VolumeRecord& record, const proto::FragmentTail& tail,
                   const RackLookup& find_rack) {
  if (!tail.copies().empty()) {
    RETURN_IF_ERROR(validate_tail_copies(tail.copies(), find_rack));
  }
  const proto::BlockSet& blocks = tail.blocks();
  for (int index = 0; index < blocks.first_blocks_size(); ++index) {
    const std::uint64_t count = index < blocks.block_counts_size() ? blocks.block_counts(index) : 0;
    RETURN_IF_ERROR(validate_tail_blocks(blocks.first_blocks(index), count));
  }
  for (const proto::ZeroRecord& zero_record : tail.zero_records()) {
    RETURN_IF_ERROR(validate_tail_blocks(zero_record.first_block(), zero_record.block_count()));
  }
  *record.mutable_fragments()->rbegin()->mutable_tail() = tail;
  return {};
}

Status reconfigure_log(proto::VolumeRecord& record, const Request& request,
                       const RackLookup& find_rack) {
  const Request::Reconfigure& transition = request.reconfigure();
  const proto::Fragment* previous = find_open_fragment(record);
  RETURN_IF_ERROR(seal_open_fragment(record, transition.last_sequence()));
  if (previous != nullptr && transition.has_tail()) {
    RETURN_IF_ERROR(record_tail(record, transition.tail(), find_rack));
  }
  const bool has_returned = previous != nullptr && decide_migration_by_seal(record, *previous);
  remove_trimmed_fragments(record);
  record.set_epoch(record.epoch() + 1);
  if (transition.copies().empty() || has_returned) {
    return {};
  }
  if (record.attachment().host() != request.caller().host()) {
    return make_error(ErrorCode::kFenced, "volume={} is not attached to host={}", record.name(),
                      request.caller().host());
  }
  if (record.fragments_size() >= kMaxFragmentCount) {
    return make_error(ErrorCode::kNoSpace, "volume={} has fragment_count={}; destage must catch up",
                      record.name(), record.fragments_size());
  }
  RETURN_IF_ERROR(validate_copies(transition.copies(), find_rack));
  for (proto::Fragment& sealed : *record.mutable_fragments()) {
    if (has_pending_tail(record, sealed)) {
      sealed.mutable_tail()->set_hidden_through_epoch(record.epoch());
    }
  }
  proto::Fragment& fragment = *record.add_fragments();
  fragment.set_epoch(record.epoch());
  record.set_last_fragment_epoch(record.epoch());
  record.clear_last_fragment_revision();
  fragment.set_first_sequence(transition.last_sequence() + 1);
  *fragment.mutable_copies() = transition.copies();
  *fragment.mutable_owner() = request.caller();
  fragment.set_lease_epoch(record.lease().epoch());
  fragment.set_attachment_generation(record.attachment().generation());
  record.set_takeover_count(0);
  return {};
}

Status validate_revision(const proto::VolumeRecord& record, std::int64_t expected_revision) {
  if (record.revision() != expected_revision) {
    return make_error(ErrorCode::kConflict,
                      "volume={}: expected_revision={} differs from revision={}", record.name(),
                      expected_revision, record.revision());
  }
  return {};
}

void set_empty_tail(proto::Fragment& fragment) {
  fragment.clear_tail();
  fragment.mutable_tail()->set_first_sequence(fragment.last_sequence() + 1);
}

// I7.
Status resolve_tail(proto::VolumeRecord& record, const Request::ResolveTail& transition) {
  RETURN_IF_ERROR(validate_revision(record, transition.expected_revision()));
  const std::uint64_t last_kept = transition.last_kept_sequence();
  for (proto::Fragment& fragment : *record.mutable_fragments()) {
    if (fragment.epoch() != transition.fragment_epoch()) {
      continue;
    }
    if (!fragment.is_sealed() || Sequence{last_kept} > get_last_kept_sequence(fragment) ||
        last_kept + 1 < std::max(fragment.first_sequence(), fragment.tail().first_sequence())) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume={}: last_kept_sequence={} is not in a sealed tail of "
                        "fragment_epoch={}",
                        record.name(), last_kept, fragment.epoch());
    }
    if (last_kept < fragment.last_sequence() && fragment.tail().is_copy_pending()) {
      *fragment.mutable_zero_records() = fragment.tail().zero_records();
      *fragment.mutable_dropped_blocks() = fragment.tail().blocks();
    }
    if (Sequence{last_kept} < get_last_kept_sequence(fragment)) {
      fragment.set_drop_epoch(record.epoch());
    }
    fragment.set_dropped_record_count(fragment.last_sequence() - last_kept);
    set_empty_tail(fragment);
  }
  return {};
}

Status set_tail_copies(proto::VolumeRecord& record, const Request::SetTailCopies& transition,
                       const RackLookup& find_rack) {
  RETURN_IF_ERROR(validate_tail_copies(transition.copies(), find_rack));
  for (proto::Fragment& fragment : *record.mutable_fragments()) {
    if (fragment.epoch() == transition.fragment_epoch() && has_single_copy_tail(fragment)) {
      proto::FragmentTail tail;
      tail.set_first_sequence(fragment.tail().first_sequence());
      *tail.mutable_copies() = transition.copies();
      *fragment.mutable_tail() = std::move(tail);
    }
  }
  return {};
}

// I9. Only a process that has run since the fragment opened has every committed record.
void record_copy_end(proto::VolumeRecord& record, const Request& request) {
  const Request::ReportCopyEnd& report = request.report_copy_end();
  const auto is_caller = [&](const proto::Copy& copy) {
    return copy.host() == request.caller().host() &&
           copy.incarnation() == request.caller().incarnation();
  };
  for (proto::Fragment& fragment : *record.mutable_fragments()) {
    if (fragment.epoch() == report.fragment_epoch() && has_pending_tail(record, fragment) &&
        std::ranges::any_of(fragment.copies(), is_caller) &&
        (!fragment.tail().has_max_committed_sequence() ||
         report.last_sequence() < fragment.tail().max_committed_sequence())) {
      fragment.mutable_tail()->set_max_committed_sequence(report.last_sequence());
    }
  }
}

// I9. Copies that were rolled back together must not lower it.
void record_observed_end(proto::VolumeRecord& record, const Request::SetObservedEnd& transition) {
  for (proto::Fragment& fragment : *record.mutable_fragments()) {
    if (fragment.epoch() == transition.fragment_epoch() && !fragment.is_sealed()) {
      fragment.set_observed_last_sequence(
          std::max(fragment.observed_last_sequence(), transition.last_sequence()));
    }
  }
}

// I9. The copies of an open fragment can only gain a witness, which adds evidence and removes none.
Status add_witness(const proto::VolumeRecord& record, proto::Fragment& open, const Copies& copies) {
  const auto is_same = [](const proto::Copy& first, const proto::Copy& second) {
    return first.host() == second.host() && first.incarnation() == second.incarnation();
  };
  const proto::Copy& requested = *copies.rbegin();
  proto::Copy& copy = *open.mutable_copies()->rbegin();
  if (!std::ranges::equal(copies, open.copies(), is_same) || !copy.witness_host().empty() ||
      requested.witness_host().empty() || has_copy_on_host(open, requested.witness_host())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume={}: fragment_epoch={} is open, so it can only gain a missing witness",
                      record.name(), open.epoch());
  }
  copy.set_witness_host(requested.witness_host());
  copy.set_witness_device_generation(requested.witness_device_generation());
  return {};
}

// I9.
Status replace_copies(proto::VolumeRecord& record, const Request::ReplaceCopies& transition,
                      const RackLookup& find_rack) {
  RETURN_IF_ERROR(validate_revision(record, transition.expected_revision()));
  RETURN_IF_ERROR(validate_copies(transition.copies(), find_rack));
  auto& fragments = *record.mutable_fragments();
  const auto fragment =
      std::ranges::find(fragments, transition.fragment_epoch(), &proto::Fragment::epoch);
  if (fragment == fragments.end()) {
    return {};
  }
  if (!fragment->is_sealed()) {
    return add_witness(record, *fragment, transition.copies());
  }
  *fragment->mutable_copies() = transition.copies();
  set_empty_tail(*fragment);
  // The request's trim point may have removed the predecessor.
  if (transition.absorbs_predecessor() && fragment != fragments.begin()) {
    fragment->set_first_sequence(std::prev(fragment)->first_sequence());
    fragments.erase(std::prev(fragment));
  }
  return {};
}

Status release_lease(proto::VolumeRecord& record) {
  if (!record.fragments().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume={} still has fragment_count={}",
                      record.name(), record.fragments_size());
  }
  end_lease(record);
  return {};
}

Status advance_migration(proto::VolumeRecord& record, const Request& request,
                         const RackLookup& find_rack) {
  RETURN_IF_ERROR(apply_migration_step(record, request.migration_step(), request.caller().host()));
  if (request.migration_step().phase() != proto::Migration::MOVED) {
    return {};
  }
  if (!request.has_reconfigure()) {
    grant_lease(record, request.caller());
    return {};
  }
  // I7 and I8: the source released the lease at expected_epoch, and nobody has held it since.
  RETURN_IF_ERROR(validate_epoch(record, request.reconfigure().expected_epoch()));
  grant_lease(record, request.caller());
  RETURN_IF_ERROR(raise_trim_sequence(record, request.trim_sequence()));
  return reconfigure_log(record, request, find_rack);
}

}  // namespace

const proto::Fragment* find_open_fragment(const proto::VolumeRecord& record) {
  if (record.fragments().empty() || record.fragments().rbegin()->is_sealed()) {
    return nullptr;
  }
  return &*record.fragments().rbegin();
}

const proto::Fragment* find_fragment(const proto::VolumeRecord& record, Sequence sequence) {
  for (const proto::Fragment& fragment : record.fragments()) {
    if (sequence >= Sequence{fragment.first_sequence()} &&
        (!fragment.is_sealed() || sequence <= Sequence{fragment.last_sequence()})) {
      return &fragment;
    }
  }
  return nullptr;
}

Sequence get_last_sealed_sequence(const proto::VolumeRecord& record) {
  if (record.fragments().empty()) {
    return Sequence{record.trim_sequence()};
  }
  const proto::Fragment& last = *record.fragments().rbegin();
  return Sequence{last.is_sealed() ? last.last_sequence() : last.first_sequence() - 1};
}

Sequence get_last_kept_sequence(const proto::Fragment& fragment) {
  return Sequence{fragment.last_sequence() - fragment.dropped_record_count()};
}

bool has_unresolved_tail(const proto::Fragment& fragment) {
  return fragment.has_tail() && fragment.tail().first_sequence() <= fragment.last_sequence();
}

bool has_single_copy_tail(const proto::Fragment& fragment) {
  return has_unresolved_tail(fragment) && fragment.tail().copies().empty();
}

// A read needs an open fragment.
bool has_pending_tail(const proto::VolumeRecord& record, const proto::Fragment& fragment) {
  const proto::FragmentTail& tail = fragment.tail();
  return has_single_copy_tail(fragment) && tail.is_copy_pending() &&
         std::max(fragment.epoch(), tail.hidden_through_epoch()) == record.last_fragment_epoch();
}

const Copies& get_record_copies(const proto::Fragment& fragment, Sequence sequence) {
  const proto::FragmentTail& tail = fragment.tail();
  return !tail.copies().empty() && sequence >= Sequence{tail.first_sequence()} ? tail.copies()
                                                                               : fragment.copies();
}

std::set<std::string> list_copy_hosts(const proto::Fragment& fragment) {
  std::set<std::string> hosts;
  for (const Copies* copies : {&fragment.copies(), &fragment.tail().copies()}) {
    for (const proto::Copy& copy : *copies) {
      hosts.insert(copy.host());
    }
  }
  return hosts;
}

bool has_copy_on_host(const proto::Fragment& fragment, const std::string& host) {
  const auto is_on_host = [&](const proto::Copy& copy) { return copy.host() == host; };
  return std::ranges::any_of(fragment.copies(), is_on_host) ||
         std::ranges::any_of(fragment.tail().copies(), is_on_host);
}

bool has_copy_on_host(const proto::VolumeRecord& record, const std::string& host) {
  return std::ranges::any_of(record.fragments(), [&](const proto::Fragment& fragment) {
    return has_copy_on_host(fragment, host);
  });
}

std::set<std::string> list_volume_hosts(const proto::VolumeRecord& record) {
  std::set<std::string> hosts{record.attachment().host(), record.lease().host()};
  for (const proto::Fragment& fragment : record.fragments()) {
    hosts.merge(list_copy_hosts(fragment));
    if (!fragment.is_sealed()) {
      hosts.insert(fragment.owner().host());
    }
  }
  if (is_migration_open(record.migration())) {
    hosts.insert({record.migration().source(), record.migration().destination()});
  }
  hosts.erase("");
  return hosts;
}

void set_attachment(proto::VolumeRecord& record, const std::string& host) {
  record.mutable_attachment()->set_host(host);
  record.mutable_attachment()->set_generation(record.attachment().generation() + 1);
  record.set_epoch(record.epoch() + 1);
  record.mutable_attachment()->set_export_id(make_export_id(record.epoch()));
  record.clear_migration();
  release_idle_lease(record);
}

bool release_idle_lease(proto::VolumeRecord& record) {
  return record.root_group_id() == 0 && !record.lease().host().empty() &&
         release_collection_lease(record, record.lease().host());
}

bool release_collection_lease(proto::VolumeRecord& record, const std::string& host) {
  if (!is_without_hosts(record) || record.lease().host() != host) {
    return false;
  }
  end_lease(record);
  record.set_needs_root_lease(record.root_group_id() != 0);
  return true;
}

bool abandon_host(proto::VolumeRecord& record, const std::string& host) {
  bool has_changed = release_idle_lease(record) || release_collection_lease(record, host);
  for (proto::Fragment& fragment : *record.mutable_fragments()) {
    const auto abandon_copies = [&](Copies& copies) {
      for (proto::Copy& copy : copies) {
        if (copy.host() == host && !copy.is_abandoned()) {
          copy.set_is_abandoned(true);
          fragment.set_is_rollback_risk_accepted(true);
          has_changed = true;
        }
      }
    };
    abandon_copies(*fragment.mutable_copies());
    if (fragment.has_tail()) {
      abandon_copies(*fragment.mutable_tail()->mutable_copies());
    }
  }
  return has_changed;
}

bool requires_silent_holder(const proto::VolumeRecord& record, const Request& request) {
  const std::string& host = request.caller().host();
  return request.has_acquire() && !record.lease().host().empty() && host != record.lease().host() &&
         host != record.attachment().host();
}

bool remove_outdated_copies(Request& request, const proto::VolumeView& view) {
  const auto is_outdated = [&](const proto::Copy& copy) {
    const auto node = std::ranges::find(view.nodes(), copy.host(), &proto::NodeRecord::name);
    if (node == view.nodes().end() || node->shards().empty()) {
      return false;
    }
    const auto shard_count = static_cast<std::uint32_t>(node->shards_size());
    const auto shard_index = static_cast<int>(view.volume().shard_key() % shard_count);
    const bool is_stopping =
        node->stopping_incarnation() != 0 && node->stopping_incarnation() == copy.incarnation();
    return is_stopping ||
           !is_registered_process(*node, node->shards(shard_index), copy.incarnation());
  };
  if (std::ranges::none_of(request.reconfigure().copies(), is_outdated)) {
    return false;
  }
  request.mutable_reconfigure()->clear_copies();
  return true;
}

Status apply_lease_update(proto::VolumeRecord& record, const Request& request,
                          const RackLookup& find_rack) {
  // B5: the version of a completed commit is an anchor under any lease.
  encode_root_anchor(merge_anchors(decode_root_anchor(record), decode_root_anchor(request)),
                     record);
  if (request.has_migration_step()) {
    return advance_migration(record, request, find_rack);
  }
  if (request.has_acquire()) {
    // I7: the caller's last trim may be only on a silent copy, and a drop would invalidate it.
    if (request.trim_sequence() > record.trim_sequence() &&
        validate_holder(record, request).is_ok()) {
      std::ignore = raise_trim_sequence(record, request.trim_sequence());
    }
    return acquire_lease(record, request);
  }
  if (request.has_report_copy_end()) {
    record_copy_end(record, request);
    return {};
  }
  RETURN_IF_ERROR(validate_holder(record, request));
  RETURN_IF_ERROR(raise_trim_sequence(record, request.trim_sequence()));
  if (request.has_reconfigure()) {
    RETURN_IF_ERROR(validate_epoch(record, request.reconfigure().expected_epoch()));
    return reconfigure_log(record, request, find_rack);
  }
  if (request.has_replace_copies()) {
    return replace_copies(record, request.replace_copies(), find_rack);
  }
  if (request.has_resolve_tail()) {
    return resolve_tail(record, request.resolve_tail());
  }
  if (request.has_set_tail_copies()) {
    return set_tail_copies(record, request.set_tail_copies(), find_rack);
  }
  if (request.has_remove_layers()) {
    remove_layers(record, request.remove_layers());
    return {};
  }
  if (request.has_release()) {
    complete_root_work(record, request.release());
    return release_lease(record);
  }
  if (request.has_set_observed_end()) {
    record_observed_end(record, request.set_observed_end());
  }
  if (request.has_set_lost_ranges()) {
    *record.mutable_lost_ranges() = request.set_lost_ranges().ranges();
    record.set_has_had_lost_blocks(true);
  }
  if (request.has_set_refusal()) {
    record.set_refusal(request.set_refusal().refusal());
  }
  return {};
}

}  // namespace twinblk
