#include "backend/node/conversion/device_freeze.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "backend/conversion/frozen_store.h"
#include "backend/node/common/sector_errors.h"

namespace twinblk::conversion {
namespace {

using stripe::DeviceStore;
using stripe::SpacePolicy;

// The hosts admit nothing while a 64th of the capacity and 2 MiB for each volume remain, the latter
// up to a quarter of it. As much again holds what is copied but not yet freed.
constexpr std::uint64_t kCapacityDivisor = 32;
constexpr std::uint64_t kPagesPerObject = 4 * kMiB / kBlockSize;
constexpr std::uint64_t kMaxObjectMarginDivisor = 3;
// Summaries, maps and commit records make replicated stripes larger than full chunks.
constexpr std::uint64_t kOverheadDivisor = 32;

std::uint64_t count_reserved_pages(std::uint64_t total_count) {
  return SpacePolicy::count_commit_reserve(total_count) +
         SpacePolicy::count_repair_reserve(total_count) + total_count / kCapacityDivisor;
}

// Returns null for a store that has only its superblocks, and kNotFound for any other device.
Future<Result<std::unique_ptr<FrozenStore>>> load_chunk_store(Device& device) {
  const Result<storage::MetadataRead> area =
      co_await storage::read_metadata(device, 0, kSuperblockAreaBytes);
  CO_RETURN_IF_ERROR(area);
  const Status drive_status = stripe::decode_superblocks(area->bytes).get_status();
  if (drive_status.get_code() == ErrorCode::kUnsupported) {
    co_return drive_status;
  }
  if (drive_status.is_ok()) {
    co_return make_error(ErrorCode::kNotFound, "the device is a drive");
  }
  const Result<Superblock> superblock = decode_superblocks(area->bytes.get_bytes());
  CO_RETURN_IF_ERROR(superblock);
  if (superblock->map_id.value() == 0) {
    co_return std::unique_ptr<FrozenStore>();
  }
  co_return co_await FrozenStore::load_store(device, *superblock);
}

}  // namespace

Future<Status> check_conversion_space(std::vector<Device*> drives, std::uint64_t uncreated_bytes) {
  std::uint64_t total_count = uncreated_bytes / kBlockSize;
  std::uint64_t free_count = total_count;
  std::uint64_t required_count = count_reserved_pages(total_count);
  std::set<std::uint64_t> object_ids;
  for (Device* drive : drives) {
    const Result<std::unique_ptr<FrozenStore>> store = co_await load_chunk_store(*drive);
    if (store.get_status().get_code() == ErrorCode::kUnsupported) {
      co_return store.get_status();
    }
    if (!store.is_ok() && store.get_status().get_code() != ErrorCode::kNotFound) {
      continue;
    }
    const std::uint64_t page_count = drive->get_size_bytes() / kBlockSize;
    stripe::DriveSpace space{page_count, page_count};
    const bool has_chunks = store.is_ok() && *store != nullptr;
    if (has_chunks) {
      for (const BlockRange& pages : (*store)->list_used_pages()) {
        space.free_count -= pages.count;
      }
      required_count += (*store)->count_data_blocks() / kOverheadDivisor;
      std::ranges::copy((*store)->list_object_ids(), std::inserter(object_ids, object_ids.end()));
    }
    const std::uint64_t log_count = 2 * stripe::compute_log_half_page_count(page_count);
    space.free_count -= std::min(space.free_count, log_count);
    if (const std::optional<BackingSpace> backing = drive->get_backing_space()) {
      space.free_count = std::min(space.free_count, backing->available_bytes / kBlockSize);
      space.total_count =
          std::min(page_count, (backing->available_bytes + backing->used_bytes) / kBlockSize);
    }
    if (has_chunks && space.free_count < kMiB / kBlockSize) {
      co_return make_error(ErrorCode::kNoSpace,
                           "a shard's region is too full for the conversion to stripes, whose "
                           "metadata needs required_bytes={} there. Keep the previous version "
                           "running, and delete volumes, discard blocks or add storage nodes",
                           log_count * kBlockSize + kMiB);
    }
    total_count += space.total_count;
    free_count += space.free_count;
    required_count += count_reserved_pages(space.total_count);
  }
  required_count +=
      std::min(object_ids.size() * kPagesPerObject, total_count / kMaxObjectMarginDivisor);
  if (!object_ids.empty() && free_count < required_count) {
    co_return make_error(ErrorCode::kNoSpace,
                         "the node is too full for the conversion to stripes: it has free_bytes={} "
                         "and needs required_bytes={}. Keep the previous version running, and "
                         "delete volumes, discard blocks or add storage nodes; or list its device "
                         "and an empty one under [[drives]]",
                         free_count * kBlockSize, required_count * kBlockSize);
  }
  co_return Status();
}

Future<Result<std::unique_ptr<DeviceStore>>> open_or_freeze_store(EventLoop& loop, Device& device) {
  // It syncs the device first, so what the chunk store shows is durable.
  Result<std::unique_ptr<DeviceStore>> drive = co_await DeviceStore::open_store(loop, device);
  if (drive.get_status().get_code() != ErrorCode::kFailedPrecondition) {
    co_return std::move(drive);
  }
  StartupDevice startup_device(loop, device);
  const Result<std::unique_ptr<FrozenStore>> store = co_await load_chunk_store(startup_device);
  CO_RETURN_IF_ERROR(store);
  std::vector<BlockRange> used_pages;
  stripe::DriveState::Records records;
  if (*store != nullptr) {
    used_pages = (*store)->list_used_pages();
    stripe::append_object(records[kFrozenStoreKey], (*store)->get_superblock());
    stripe::append_object(records[kFrozenStoreKey], LittleUint64((*store)->get_digest()));
    spdlog::info("freezing the chunk store with format_id={:x} and data_bytes={}",
                 (*store)->get_superblock().format_id.value(),
                 (*store)->count_data_blocks() * kBlockSize);
  }
  auto formatting =
      DeviceStore::format_store(loop, device, std::move(used_pages), std::move(records));
  co_return co_await formatting;
}

}  // namespace twinblk::conversion
