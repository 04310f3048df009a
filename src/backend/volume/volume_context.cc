#include "backend/volume/volume_context.h"

#include <algorithm>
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
      root(std::move(acquired_root)),
      stripes(options.stripe_data_page_count),
      next_ordinal(std::max<std::uint64_t>(root.next_stripe_ordinal(), 1)) {}

Future<Status> VolumeContext::confirm_added_stripes() {
  constexpr std::size_t kMaxConcurrentCount = 32;
  std::deque<Future<Status>> confirmations;
  for (std::size_t index = 0; index < added_stripes.size() || !confirmations.empty();) {
    while (index < added_stripes.size() && confirmations.size() < kMaxConcurrentCount) {
      confirmations.push_back(store.confirm_stripe(added_stripes[index++]));
    }
    const Status status = co_await confirmations.front();
    if (!status.is_ok()) {
      co_return make_error(ErrorCode::kFenced, "volume_id={}: an uncommitted stripe is gone: {}",
                           options.volume_id, status);
    }
    confirmations.pop_front();
  }
  co_return Status{};
}

void VolumeContext::record_failure(Status status) {
  if (failure.is_ok()) {
    failure = std::move(status);
    changed.notify_all();
  }
}

Future<Status> VolumeContext::publish_root(proto::Root next_root,
                                           std::span<const StripeDescriptor> new_stripes,
                                           std::span<const StoredStripe> record_stripes) {
  CO_RETURN_IF_ERROR(failure);
  next_root.set_next_stripe_ordinal(next_ordinal);
  added_stripes.clear();
  for (const StripeDescriptor& stripe : new_stripes) {
    added_stripes.push_back(stripe.stored.pointer);
  }
  for (const StoredStripe& stripe : record_stripes) {
    added_stripes.push_back(stripe.pointer);
  }
  Result<proto::Root> result = co_await root_register.commit_root(std::move(next_root));
  if (!result.is_ok()) {
    record_failure(result.get_status());
    co_return failure;
  }
  root = std::move(*result);
  changed.notify_all();
  co_return Status{};
}

void VolumeContext::retire_stripes(const std::vector<Ordinal>& live_ordinals,
                                   const std::vector<StoredStripe>& record_stripes) {
  RetiredStripes entry{get_root_version(root), ++read_generation};
  for (const Ordinal ordinal : live_ordinals) {
    entry.stripes.push_back(stripes.remove_stripe(ordinal));
  }
  for (const StoredStripe& stripe : record_stripes) {
    entry.stripes.push_back({.stored = stripe});
  }
  if (!entry.stripes.empty()) {
    retired.push_back(std::move(entry));
  }
  changed.notify_all();
}

void VolumeContext::add_record(const LoadedCommitRecord& loaded) {
  const CommitRecord& record = loaded.record;
  ReplayedRecord replayed{record.number, record.zero_entries.size(), 0, loaded.record_stripes};
  for (const auto& [descriptor, applied_pages] : record.added_stripes) {
    stripes.add_stripe(descriptor, applied_pages, record.number);
    replayed.entry_count += descriptor.data_page_count;
  }
  for (const MapEntry& entry : record.zero_entries) {
    replayed.zeroed_block_count += entry.block_count;
  }
  const proto::RootChanges& changes = record.changes;
  replayed.may_remove_state = changes.has_revert() || changes.deletes_volume() ||
                              !changes.deleted_snapshot_ids().empty() ||
                              !changes.removed_references().empty();
  records.push_back(std::move(replayed));
  retire_stripes(record.removed_stripes, {});
}

void VolumeContext::set_catalog(std::shared_ptr<const proto::SnapshotCatalog> next_catalog) {
  catalog = std::move(next_catalog);
  volume_generations = std::make_shared<GenerationSet>(list_volume_generations(*catalog));
}

void VolumeContext::update_memory_usage() {
  // No checkpoint frees the runs of a reader, which has no epoch. Those of a merge in progress
  // must not make other volumes merge too.
  const bool can_free_runs =
      tree && tree->has_runs() && options.epoch != Epoch{0} && !is_merging_leaves;
  const std::uint64_t run_bytes = can_free_runs ? tree->deferred.get_memory_bytes() : 0;
  memory.set_index_usage(committed.get_memory_bytes() + run_bytes,
                         staged.get_memory_bytes() + sealed.get_memory_bytes() +
                             frozen.get_memory_bytes() + stripes.get_memory_bytes() +
                             (tree ? tree->get_memory_bytes() : 0) - run_bytes);
}

std::uint64_t VolumeContext::count_replayed_entries() const {
  std::uint64_t count = 0;
  for (const ReplayedRecord& record : records) {
    count += record.entry_count;
  }
  return count;
}

std::size_t VolumeContext::count_undersized_stripes() const {
  std::size_t count = stripes.get_undersized_ordinals().size();
  for (const ReplayedRecord& record : records) {
    count += record.record_stripes.empty() ? 0 : 1;
  }
  return count;
}

}  // namespace twinblk::stripe
