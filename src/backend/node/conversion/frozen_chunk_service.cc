#include "backend/node/conversion/frozen_chunk_service.h"

#include <spdlog/spdlog.h>

#include "backend/node/conversion/device_freeze.h"
#include "metadata/manager_client.h"

namespace twinblk::conversion {
namespace {

constexpr Duration kProgressInterval = std::chrono::milliseconds(500);
constexpr Duration kProgressTimeout = std::chrono::seconds(5);

}  // namespace

FrozenChunkService::FrozenChunkService(stripe::ServerContext& context) : context_(context) {
  context_.rpc_server.register_method<proto::GetFrozenInventoryRequest, proto::FrozenInventory>(
      {"manager"}, [this](const PeerIdentity&, const auto& request) {
        return Future<Result<Message<proto::FrozenInventory>>>::make_ready(
            describe_stores(request.body));
      });
  context_.rpc_server.register_method<proto::ReadFrozenChunkRequest, proto::FrozenBlocks>(
      {"host", "manager"},
      [this](const PeerIdentity&, const auto& request) { return read_chunk(request.body); });
}

Future<> FrozenChunkService::add_drive(stripe::DeviceStore& drive) {
  const auto record = drive.get_records().find(kFrozenStoreKey);
  if (record == drive.get_records().end()) {
    co_return;
  }
  std::span<const std::byte> input = std::as_bytes(std::span(record->second));
  Superblock superblock;
  LittleUint64 digest{0};
  storage::read_object(input, superblock);
  storage::read_object(input, digest);
  SharedDrive& shared = drives_.emplace_back(SharedDrive{drive, superblock.map_id.value()});
  if (drive.get_state().get_excluded_page_count() == 0) {
    co_return;  // Only the record is left.
  }
  Result<std::unique_ptr<FrozenStore>> store =
      co_await FrozenStore::load_store(drive.get_scheduler(), superblock);
  if (!store.is_ok()) {
    spdlog::error("cannot load the frozen chunks of drive_id={:016x}: {}",
                  to_integer(drive.get_drive_id()), store.get_status());
    co_return;
  }
  shared.store = *std::move(store);
  shared.is_unchanged = shared.store->get_digest() == digest.value();
  for (const std::uint64_t object_id : shared.store->list_object_ids()) {
    shared.freed_block_counts[object_id] = 0;
  }
}

Result<Message<proto::FrozenInventory>> FrozenChunkService::describe_stores(
    const proto::GetFrozenInventoryRequest& request) const {
  if (request.object_ids_size() > kMaxRequestObjectCount) {
    return make_error(ErrorCode::kInvalidArgument, "object_count={} exceeds {}",
                      request.object_ids_size(), kMaxRequestObjectCount);
  }
  Message<proto::FrozenInventory> response;
  proto::FrozenInventory& inventory = response.body;
  std::vector<const FrozenStore*> stores;
  for (const SharedDrive& shared : drives_) {
    inventory.set_remaining_object_count(inventory.remaining_object_count() +
                                         shared.freed_block_counts.size());
    inventory.set_remaining_bytes(inventory.remaining_bytes() +
                                  shared.drive.get_state().get_excluded_page_count() * kBlockSize);
    if (shared.store) {
      stores.push_back(shared.store.get());
      inventory.set_digest(inventory.digest() + shared.store->get_digest());
    }
  }
  for (const FrozenStore* store : stores) {
    if (!request.has_known_digest() || request.known_digest() != inventory.digest()) {
      *inventory.add_stores() = store->describe_groups();
    }
  }
  for (const std::uint64_t object_id : request.object_ids()) {
    BlockVersion version;
    std::uint64_t data_end_block = 0;
    for (const FrozenStore* store : stores) {
      version = std::max(version, store->find_latest_version(object_id));
      data_end_block = std::max(data_end_block, store->find_data_end_block(object_id));
    }
    inventory.add_data_end_blocks(data_end_block);
    proto::ChunkVersion& added = *inventory.add_latest_versions();
    added.set_epoch(version.epoch);
    added.set_batch_number(version.batch_number);
  }
  return response;
}

Future<Result<Message<proto::FrozenBlocks>>> FrozenChunkService::read_chunk(
    proto::ReadFrozenChunkRequest request) {
  const auto shared = std::ranges::find_if(drives_, [&request](const SharedDrive& candidate) {
    return candidate.store && candidate.store->has_replica(request);
  });
  if (shared == drives_.end()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the shard has no frozen replica with group_digest={:x}",
                         request.group_digest());
  }
  const std::shared_ptr<FrozenStore> store = shared->store;
  stripe::DeviceStore& drive = shared->drive;
  auto read = store->read_chunk(drive.get_scheduler(), std::move(request), [&drive](auto page) {
    return !drive.get_state().is_page_excluded(page);
  });
  co_return co_await read;
}

Future<> FrozenChunkService::free_converted_chunks() {
  while (!drives_.empty()) {
    co_await context_.loop.sleep_for(kProgressInterval);
    for (auto shared = drives_.begin(); shared != drives_.end();) {
      const Result<bool> is_finished = co_await apply_progress(*shared);
      if (!is_finished.is_ok()) {
        spdlog::debug("cannot free converted chunks: {}", is_finished.get_status());
      }
      shared = is_finished.is_ok() && *is_finished ? drives_.erase(shared) : std::next(shared);
    }
  }
}

Future<Status> FrozenChunkService::free_chunks(SharedDrive& shared, std::uint64_t object_id,
                                               BlockRange blocks) {
  std::vector<Future<Status>> releases;
  if (shared.is_unchanged) {
    for (const BlockRange& pages : shared.store->list_slot_pages(object_id, blocks)) {
      if (shared.drive.get_state().is_page_excluded(pages.first)) {
        releases.push_back(shared.drive.release_pages(pages));
      }
    }
  }
  for (Future<Status>& release : releases) {
    const Status status = co_await release;
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Future<Result<bool>> FrozenChunkService::apply_progress(SharedDrive& shared) {
  proto::GetConversionProgressRequest request;
  request.set_map_id(shared.map_id);
  auto& freed_counts = shared.freed_block_counts;
  auto object = freed_counts.lower_bound(shared.next_object_id);
  for (; object != freed_counts.end() && request.object_ids_size() < kMaxRequestObjectCount;
       ++object) {
    request.add_object_ids(object->first);
  }
  shared.next_object_id = object != freed_counts.end() ? object->first : 0;
  const Result<proto::ConversionProgress> progress =
      co_await context_.manager_client->call<proto::ConversionProgress>(request, kProgressTimeout);
  CO_RETURN_IF_ERROR(progress);
  const int count = std::min(request.object_ids_size(), progress->converted_block_counts_size());
  for (int index = 0; index < count; ++index) {
    const std::uint64_t object_id = request.object_ids(index);
    const std::uint64_t block_count = progress->converted_block_counts(index);
    if (block_count > freed_counts[object_id]) {
      const BlockRange blocks{0, block_count};
      const Status status = co_await free_chunks(shared, object_id, blocks);
      CO_RETURN_IF_ERROR(status);
    }
    freed_counts[object_id] = block_count;
    if (block_count == kAllBlocks) {
      freed_counts.erase(object_id);
    }
  }
  for (const proto::ConversionProgress::ConvertedRange& range : progress->converted_ranges()) {
    const BlockRange blocks{range.first_block(), range.block_count()};
    const Status status = co_await free_chunks(shared, range.object_id(), blocks);
    CO_RETURN_IF_ERROR(status);
  }
  // Until then, the metadata tells which blocks of any object are unwritten.
  if (!progress->is_finished() || !freed_counts.empty()) {
    co_return false;
  }
  const std::uint64_t page_count = shared.drive.get_state().get_page_count();
  const BlockRange all_pages{stripe::kSuperblockCount, page_count - stripe::kSuperblockCount};
  Status status = co_await shared.drive.release_pages(all_pages);
  CO_RETURN_IF_ERROR(status);
  stripe::DriveStore::RecordUpdates updates{{kFrozenStoreKey, std::nullopt}};
  status = co_await shared.drive.write_records(std::move(updates));
  CO_RETURN_IF_ERROR(status);
  spdlog::info("drive_id={:016x} has no frozen chunk left",
               to_integer(shared.drive.get_drive_id()));
  co_return true;
}

}  // namespace twinblk::conversion
