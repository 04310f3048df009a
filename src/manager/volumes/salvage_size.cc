#include "manager/volumes/salvage_size.h"

#include <algorithm>

#include "backend/root/root_client.h"
#include "backend/volume/data_end.h"
#include "manager/images/snapshot_access.h"
#include "manager/volumes/volume_roots.h"

namespace twinblk {
namespace {

Future<Result<std::uint64_t>> find_own_data_end(ManagerContext& context,
                                                const proto::VolumeRecord& source,
                                                const proto::Root& root, std::uint64_t min_block) {
  SnapshotAccess& access = context.volume_roots->get_snapshot_access();
  stripe::GroupDirectory& groups = context.volume_roots->get_groups();
  co_await groups.read_current_groups();
  const stripe::VolumeOptions options{.volume_id = VolumeId{source.id()}, .memory = access.memory};
  const auto store = access.stripe_client.open_store(options.volume_id, Epoch{0});
  const auto root_register =
      stripe::create_root_register(context.loop, context.rpc_client, groups, options.volume_id,
                                   stripe::GroupId{source.root_group_id()});
  const Result<std::uint64_t> data_end = co_await stripe::find_data_end(
      context.loop, *store, *root_register, options, root, min_block);
  // The collection under a root lease deletes stripes, which look lost under an older root.
  const Result<proto::Root> current = co_await root_register->read_root();
  CO_RETURN_IF_ERROR(current);
  if (current->commit_number() != root.commit_number()) {
    co_return make_error(ErrorCode::kConflict, "the root of volume {} has changed", source.name());
  }
  const ErrorCode code = data_end.get_status().get_code();
  if (code == ErrorCode::kCorruption || code == ErrorCode::kNotFound) {
    co_return min_block;
  }
  co_return data_end;
}

}  // namespace

Future<Result<std::uint64_t>> find_salvage_size(ManagerContext& context, proto::VolumeRecord source,
                                                proto::Root root) {
  if (!is_unverified(source)) {
    co_return source.size_bytes();
  }
  const std::uint64_t recorded_end = divide_rounding_up(source.size_bytes(), kBlockSize);
  Result<std::uint64_t> data_end = co_await find_own_data_end(context, source, root, recorded_end);
  CO_RETURN_IF_ERROR(data_end);
  if (const proto::LegacyLayer& layer = root.legacy_layer(); layer.block_count() > *data_end) {
    const std::unique_ptr<BackendVolume> chunks =
        context.volume_roots->get_snapshot_access().legacy_client->open_legacy_layer(layer);
    const BlockRange remainder{*data_end, layer.block_count() - *data_end};
    const auto allocated = co_await chunks->find_allocated_ranges(remainder);
    CO_RETURN_IF_ERROR(allocated);
    *data_end = allocated->empty() ? *data_end : allocated->back().get_end();
  }
  co_return *data_end > recorded_end ? *data_end* kBlockSize : source.size_bytes();
}

Future<Result<std::uint64_t>> find_full_copy_size(proto::VolumeRecord source,
                                                  BackendVolume& stripes, const SalvagedLog& log) {
  std::uint64_t size_bytes = source.size_bytes();
  if (!is_unverified(source)) {
    co_return size_bytes;
  }
  const std::uint64_t recorded_end = divide_rounding_up(size_bytes, kBlockSize);
  const BlockRange remainder{recorded_end, kMaxVolumeSizeBytes / kBlockSize - recorded_end};
  if (const std::vector<BlockRange> logged = log.list_ranges(remainder); !logged.empty()) {
    size_bytes = logged.back().get_end() * kBlockSize;
  }
  if (remainder.count == 0) {
    co_return size_bytes;
  }
  const auto allocated = co_await stripes.find_allocated_ranges(remainder);
  if (allocated.get_status().get_code() == ErrorCode::kCorruption) {
    co_return size_bytes;
  }
  CO_RETURN_IF_ERROR(allocated);
  for (const BlockRange& range : *allocated) {
    // A lost last leaf counts as allocated up to the last possible block.
    if (range.get_end() < remainder.get_end()) {
      size_bytes = std::max(size_bytes, range.get_end() * kBlockSize);
    }
  }
  co_return size_bytes;
}

}  // namespace twinblk
