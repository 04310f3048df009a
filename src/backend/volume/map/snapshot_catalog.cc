#include "backend/volume/map/snapshot_catalog.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "backend/api/root_register.h"
#include "base/block_ranges.h"

namespace twinblk::stripe {
namespace {

using Snapshot = proto::SnapshotCatalog::Snapshot;
using HiddenRange = proto::SnapshotCatalog::HiddenRange;
using ReferenceKey = std::tuple<std::uint64_t, proto::SnapshotReference::Kind, std::uint64_t>;

constexpr int kMaxRevertIdCount = 64;

ReferenceKey get_reference_key(const proto::SnapshotReference& reference) {
  return {reference.snapshot_id(), reference.kind(), reference.owner_id()};
}

Status make_missing_snapshot_error(std::uint64_t snapshot_id) {
  return make_error(ErrorCode::kNotFound, "the volume has no snapshot_id={:x}", snapshot_id);
}

Status add_snapshots(const proto::RootChanges& changes, Sequence sequence, Generation generation,
                     proto::SnapshotCatalog& catalog) {
  for (const std::uint64_t id : changes.added_snapshot_ids()) {
    if (id == 0) {
      return make_error(ErrorCode::kInvalidArgument, "an added snapshot has snapshot_id=0");
    }
    if (!catalog.is_volume_deleted() && find_snapshot(catalog, id) == nullptr) {
      Snapshot& snapshot = *catalog.add_snapshots();
      snapshot.set_id(id);
      snapshot.set_sequence(to_integer(sequence));
      snapshot.set_generation(generation);
    }
  }
  return {};
}

Status change_references(const proto::RootChanges& changes, proto::SnapshotCatalog& catalog) {
  absl::btree_set<ReferenceKey> keys;
  for (const proto::SnapshotReference& reference : catalog.references()) {
    keys.insert(keys.end(), get_reference_key(reference));
  }
  for (const proto::SnapshotReference& reference : changes.added_references()) {
    if (reference.kind() == proto::SnapshotReference::KIND_UNSPECIFIED) {
      return make_error(ErrorCode::kInvalidArgument, "the reference of owner_id={} has no kind",
                        reference.owner_id());
    }
    if (find_snapshot(catalog, reference.snapshot_id()) == nullptr) {
      return make_missing_snapshot_error(reference.snapshot_id());
    }
    keys.insert(get_reference_key(reference));
  }
  for (const proto::SnapshotReference& reference : changes.removed_references()) {
    keys.erase(get_reference_key(reference));
  }
  catalog.clear_references();
  for (const auto& [snapshot_id, kind, owner_id] : keys) {
    proto::SnapshotReference& reference = *catalog.add_references();
    reference.set_snapshot_id(snapshot_id);
    reference.set_kind(kind);
    reference.set_owner_id(owner_id);
  }
  return {};
}

Status revert_volume(const proto::RootChanges::Revert& revert, Generation generation,
                     proto::SnapshotCatalog& catalog) {
  auto& request_ids = *catalog.mutable_recent_revert_ids();
  if (revert.request_id() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "a revert has request_id=0");
  }
  if (std::count(request_ids.begin(), request_ids.end(), revert.request_id()) > 0) {
    return {};
  }
  const Snapshot* target = find_snapshot(catalog, revert.snapshot_id());
  if (target == nullptr || target->is_hidden()) {
    return make_missing_snapshot_error(revert.snapshot_id());
  }
  HiddenRange& range = *catalog.add_hidden_ranges();
  range.set_target_generation(target->generation());
  range.set_next_generation(generation + 1);
  request_ids.Add(revert.request_id());
  if (request_ids.size() > kMaxRevertIdCount) {
    request_ids.erase(request_ids.begin());
  }
  return {};
}

void delete_snapshots(const proto::RootChanges& changes, proto::SnapshotCatalog& catalog) {
  catalog.set_is_volume_deleted(catalog.is_volume_deleted() || changes.deletes_volume());
  const absl::flat_hash_set<std::uint64_t> deleted_ids(changes.deleted_snapshot_ids().begin(),
                                                       changes.deleted_snapshot_ids().end());
  absl::flat_hash_set<std::uint64_t> referenced_ids;
  for (const proto::SnapshotReference& reference : catalog.references()) {
    referenced_ids.insert(reference.snapshot_id());
  }
  auto& snapshots = *catalog.mutable_snapshots();
  for (Snapshot& snapshot : snapshots) {
    if (changes.deletes_volume() || deleted_ids.contains(snapshot.id())) {
      snapshot.set_is_hidden(true);
    }
  }
  const auto is_unused = [&referenced_ids](const Snapshot& snapshot) {
    return snapshot.is_hidden() && !referenced_ids.contains(snapshot.id());
  };
  snapshots.erase(std::remove_if(snapshots.begin(), snapshots.end(), is_unused), snapshots.end());
}

// Keeps the ranges whose next generation some state sees.
void remove_unused_hidden_ranges(proto::SnapshotCatalog& catalog) {
  absl::btree_set<Generation> generations = {kMaxGeneration};
  for (const Snapshot& snapshot : catalog.snapshots()) {
    generations.insert(snapshot.generation());
  }
  auto& ranges = *catalog.mutable_hidden_ranges();
  for (int index = ranges.size() - 1; index >= 0; --index) {
    const auto first = generations.lower_bound(ranges[index].next_generation());
    if (first == generations.end()) {
      ranges.DeleteSubrange(index, 1);
    } else {
      generations.erase(first, generations.end());
      generations.insert(ranges[index].target_generation());
    }
  }
}

GenerationSet list_generations(const proto::SnapshotCatalog& catalog, std::uint64_t highest) {
  GenerationSet generations;
  for (int index = catalog.hidden_ranges_size() - 1; index >= 0; --index) {
    if (const HiddenRange& range = catalog.hidden_ranges(index);
        range.next_generation() <= highest) {
      generations.push_back({range.next_generation(), highest + 1 - range.next_generation()});
      highest = range.target_generation();
    }
  }
  generations.push_back({kBaseGeneration, highest + 1});
  std::ranges::reverse(generations);
  return generations;
}

Status change_keys(const proto::RootChanges& changes, proto::Root& root) {
  if (changes.has_own_key() && root.key_id() == 0) {
    if (root.reference_count() > 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume_id={} cannot be encrypted while it has reference_count={}; flatten "
                        "or delete its clones, delete its images and detach its snapshots",
                        root.volume_id(), root.reference_count());
    }
    root.set_key_id(changes.own_key().id());
    *root.add_keys() = changes.own_key();
  }
  for (const proto::WrappedKey& key : changes.stored_keys()) {
    const auto stored = std::ranges::find(*root.mutable_keys(), key.id(), &proto::WrappedKey::id);
    if (stored == root.mutable_keys()->end()) {
      *root.add_keys() = key;
    } else if (key.rotation_count() > stored->rotation_count()) {
      *stored = key;
    }
  }
  if (root.keys_size() > kMaxRootKeyCount) {
    return make_error(ErrorCode::kFailedPrecondition, "volume_id={} would exceed key_count={}",
                      root.volume_id(), kMaxRootKeyCount);
  }
  return {};
}

}  // namespace

std::uint64_t get_lower_block_count(const proto::Root& root) {
  return std::min(kAllBlocks.count,
                  std::max(root.parent().block_count(), root.legacy_layer().block_count()));
}

const Snapshot* find_snapshot(const proto::SnapshotCatalog& catalog, std::uint64_t snapshot_id) {
  for (const Snapshot& snapshot : catalog.snapshots()) {
    if (snapshot.id() == snapshot_id) {
      return &snapshot;
    }
  }
  return nullptr;
}

Status apply_catalog_changes(const proto::RootChanges& changes, Sequence sequence,
                             Generation generation, proto::SnapshotCatalog& catalog) {
  if (changes.ByteSizeLong() == 0) {
    return {};
  }
  if (generation < kFirstGeneration ||
      (!catalog.snapshots().empty() && catalog.snapshots().rbegin()->generation() >= generation) ||
      (!catalog.hidden_ranges().empty() &&
       catalog.hidden_ranges().rbegin()->next_generation() > generation)) {
    return make_error(ErrorCode::kCorruption, "the snapshot catalog has closed generation={}",
                      generation);
  }
  RETURN_IF_ERROR(add_snapshots(changes, sequence, generation, catalog));
  RETURN_IF_ERROR(change_references(changes, catalog));
  if (changes.has_revert()) {
    RETURN_IF_ERROR(revert_volume(changes.revert(), generation, catalog));
  }
  delete_snapshots(changes, catalog);
  remove_unused_hidden_ranges(catalog);
  return {};
}

Status apply_root_changes(const proto::RootChanges& changes, proto::Root& root,
                          proto::SnapshotCatalog& catalog) {
  RETURN_IF_ERROR(apply_catalog_changes(changes, Sequence{root.destaged_sequence()},
                                        get_open_generation(root), catalog));
  if (closes_generation(changes)) {
    root.set_closed_generation_count(root.closed_generation_count() + 1);
  }
  root.set_snapshot_count(static_cast<std::uint32_t>(catalog.snapshots_size()));
  root.set_reference_count(static_cast<std::uint32_t>(catalog.references_size()));
  if (changes.completes_clone() && root.has_parent()) {
    root.mutable_parent()->clear_is_incomplete();
  }
  if (changes.removes_legacy_layer()) {
    root.clear_legacy_layer();
  }
  if (changes.removes_parent() && root.has_parent()) {
    if (root.has_legacy_layer()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume_id={}: the legacy layer must be flattened before the parent",
                        root.volume_id());
    }
    root.clear_parent();
  }
  RETURN_IF_ERROR(change_keys(changes, root));
  set_required_features(root);
  return {};
}

GenerationSet list_snapshot_generations(const proto::SnapshotCatalog& catalog,
                                        const Snapshot& snapshot) {
  return list_generations(catalog, snapshot.generation());
}

GenerationSet list_volume_generations(const proto::SnapshotCatalog& catalog) {
  return catalog.is_volume_deleted() ? GenerationSet() : list_generations(catalog, kMaxGeneration);
}

GenerationSet list_differing_generations(const GenerationSet& first, const GenerationSet& second) {
  GenerationSet generations = subtract_ranges(first, second);
  std::ranges::copy(subtract_ranges(second, first), std::back_inserter(generations));
  return merge_ranges(std::move(generations));
}

GenerationSet list_affected_generations(const proto::SnapshotCatalog& previous,
                                        const proto::SnapshotCatalog& next) {
  const GenerationSet volume = list_volume_generations(next);
  GenerationSet affected = list_differing_generations(list_volume_generations(previous), volume);
  auto successor = next.snapshots().begin();
  for (const Snapshot& snapshot : previous.snapshots()) {
    while (successor != next.snapshots().end() && successor->generation() < snapshot.generation()) {
      ++successor;
    }
    // Any remaining state would be correct. The next one usually differs least.
    const GenerationSet remaining =
        successor == next.snapshots().end() ? volume : list_snapshot_generations(next, *successor);
    std::ranges::copy(
        list_differing_generations(list_snapshot_generations(previous, snapshot), remaining),
        std::back_inserter(affected));
  }
  return merge_ranges(std::move(affected));
}

}  // namespace twinblk::stripe
