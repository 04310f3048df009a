#pragma once

#include <array>
#include <memory>
#include <utility>

#include "backend/volume/map/map_tree.h"
#include "backend/volume/map/snapshot_catalog.h"

namespace twinblk::stripe {

// A volume's map. The tree and the catalog are immutable versions that a commit replaces, so a
// reader may keep them.
//
// A block's entry of a generation is in the first of these layers that has one: staged, sealed,
// committed, frozen, tree->deferred and the tree's leaves. One task alternates between checkpoints
// and collection, so `tree` is constant, and `frozen` empty, during a round of collection.
struct MapLayers {
  void set_catalog(std::shared_ptr<const proto::SnapshotCatalog> next_catalog) {
    catalog = std::move(next_catalog);
    volume_generations = std::make_shared<GenerationSet>(list_volume_generations(*catalog));
  }

  // Both are in order of precedence.
  std::array<const Overlay*, 5> list_overlays() const {
    return {&staged, &sealed, &committed, &frozen, &tree->deferred};
  }
  std::array<const Overlay*, 3> list_committed_overlays() const {
    return {&committed, &frozen, &tree->deferred};
  }

  std::uint64_t get_memory_bytes() const {
    return staged.get_memory_bytes() + sealed.get_memory_bytes() + committed.get_memory_bytes() +
           frozen.get_memory_bytes() + (tree ? tree->get_memory_bytes() : 0);
  }

  Overlay staged;
  Overlay sealed;  // The guest's commit in progress.
  Overlay committed;
  Overlay frozen;  // Of the checkpoint in progress.
  bool is_merging_leaves = false;

  // These are null until the map is loaded. The catalog is that of the root.
  std::shared_ptr<const MapTree> tree;
  std::shared_ptr<const proto::SnapshotCatalog> catalog;
  std::shared_ptr<const GenerationSet> volume_generations;
  Status load_status;                // Of the last attempt.
  bool has_inexact_bitmaps = false;  // As in the root of the next checkpoint.
};

}  // namespace twinblk::stripe
