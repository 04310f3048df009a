#include "backend/volume/volume_context.h"

#include <utility>

namespace twinblk::stripe {

VolumeContext::VolumeContext(EventLoop& event_loop, StripeStore& stripe_store,
                             RootRegister& volume_register, VolumeOptions volume_options,
                             proto::Root acquired_root)
    : loop(event_loop),
      store(stripe_store),
      root_register(volume_register),
      options(std::move(volume_options)),
      memory(options.memory, changed),
      commits(options.volume_id, store, root_register, changed, std::move(acquired_root)),
      stripes(options.stripe_data_page_count) {}

void VolumeContext::retire_stripes(const std::vector<Ordinal>& live_ordinals,
                                   const std::vector<StoredStripe>& record_stripes) {
  DeletionQueue::RetiredStripes retired{deletions.create_barrier(commits.get_version())};
  for (const Ordinal ordinal : live_ordinals) {
    retired.stripes.push_back(stripes.remove_stripe(ordinal));
  }
  for (const StoredStripe& stripe : record_stripes) {
    retired.stripes.push_back({.stored = stripe});
  }
  deletions.add_stripes(std::move(retired));
}

void VolumeContext::add_record(const LoadedCommitRecord& loaded) {
  for (const auto& [descriptor, applied_pages] : loaded.record.added_stripes) {
    stripes.add_stripe(descriptor, applied_pages, loaded.record.number);
  }
  commits.add_record(loaded);
  retire_stripes(loaded.record.removed_stripes, {});
}

void VolumeContext::update_memory_usage() {
  // No checkpoint frees the runs of a reader, which has no epoch. Those of a merge in progress
  // must not make other volumes merge too.
  const bool can_free_runs =
      map.tree && map.tree->has_runs() && options.epoch != Epoch{0} && !map.is_merging_leaves;
  const std::uint64_t overlay_bytes = map.committed.get_memory_bytes() +
                                      (can_free_runs ? map.tree->deferred.get_memory_bytes() : 0);
  memory.set_index_usage(overlay_bytes,
                         map.get_memory_bytes() + stripes.get_memory_bytes() - overlay_bytes);
}

std::size_t VolumeContext::count_undersized_stripes() const {
  std::size_t count = stripes.get_undersized_ordinals().size();
  for (const ReplayedRecord& record : commits.get_records()) {
    count += record.record_stripes.empty() ? 0 : 1;
  }
  return count;
}

}  // namespace twinblk::stripe
