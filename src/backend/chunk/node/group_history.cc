#include "backend/chunk/node/group_history.h"

#include "base/probe.h"

namespace twinblk::storage {
namespace {

using Kind = ChunkUpdate::Kind;

constexpr std::size_t kEraseBatchSize = 1024;

// The loss marker changes last, so a crash leaves no record under the wrong one.
std::vector<ChunkUpdate> plan_next_updates(const ChunkIndex& index, std::uint32_t group_index,
                                           std::uint64_t loss_version) {
  std::vector<ChunkUpdate> updates;
  if (index.is_complete(group_index)) {
    updates.push_back({Kind::kErase, ChunkKey::make_marker(group_index)});
  }
  for (const ChunkRecord* record :
       index.list_records({.group_index = group_index}, kEraseBatchSize)) {
    COUNT_PROBE("storage.record_of_lost_group_erased");
    updates.push_back({Kind::kErase, record->get_key()});
  }
  if (updates.empty()) {
    const ChunkKey key = ChunkKey::make_loss_marker(group_index);
    updates.push_back(index.find_record(key) != nullptr
                          ? ChunkUpdate{Kind::kErase, key}
                          : ChunkUpdate{Kind::kMerge, key, {BlockVersion{loss_version, 0}}});
  }
  return updates;
}

}  // namespace

std::uint64_t get_stored_loss_version(const ChunkIndex& index, std::uint32_t group_index) {
  const ChunkRecord* marker = index.find_record(ChunkKey::make_loss_marker(group_index));
  return marker == nullptr ? 0 : marker->zero_version.epoch.value();
}

Future<Status> adopt_loss_version(ChunkStore& store, std::uint32_t group_index,
                                  std::uint64_t loss_version) {
  // Earlier writes, or the marker of a cancelled call, may still be queued.
  Status status = co_await store.wait_for_earlier_updates();
  const ChunkIndex& index = store.get_index();
  if (const std::uint64_t stored_version = get_stored_loss_version(index, group_index);
      stored_version > loss_version) {
    co_return make_error(
        ErrorCode::kRefused,
        "group_index={} has loss_version={} on the device, but {} in the restored map", group_index,
        stored_version, loss_version);
  }
  while (status.is_ok() && get_stored_loss_version(index, group_index) != loss_version) {
    Future<Status> commit =
        store.commit_updates(plan_next_updates(index, group_index, loss_version));
    status = co_await commit;
  }
  co_return status;
}

}  // namespace twinblk::storage
