// The parts of DeviceStore that format and load a drive.

#include <absl/strings/numbers.h>

#include <functional>

#include "backend/node/common/sector_errors.h"
#include "backend/node/store/device_store.h"
#include "base/probe.h"

namespace twinblk::stripe {

DeviceStore::DeviceStore(EventLoop& loop, Device& device)
    : loop_(loop),
      device_(device),
      session_id_(loop.generate_random() | 1),
      startup_device_(loop, device),
      monitored_device_(loop, startup_device_),
      scheduler_(loop, monitored_device_),
      background_pacer_(loop, scheduler_),
      waiting_device_(loop, scheduler_),
      reclaimer_(loop, device) {}

Future<Result<std::unique_ptr<DeviceStore>>> DeviceStore::open_store(EventLoop& loop,
                                                                     Device& device) {
  std::unique_ptr<DeviceStore> store(new DeviceStore(loop, device));
  const Status status = co_await store->load_or_format_drive();
  CO_RETURN_IF_ERROR(status);
  co_return std::move(store);
}

Future<Result<std::unique_ptr<DeviceStore>>> DeviceStore::format_store(
    EventLoop& loop, Device& device, std::vector<BlockRange> excluded_pages,
    DriveState::Records records) {
  std::string operations;
  for (const BlockRange& pages : excluded_pages) {
    encode_page_exclusion(pages, operations);
  }
  for (const auto& [key, value] : records) {
    encode_record_update(key, value, operations);
  }
  std::unique_ptr<DeviceStore> store(new DeviceStore(loop, device));
  const Status status = co_await store->format_drive(std::move(operations));
  CO_RETURN_IF_ERROR(status);
  co_return std::move(store);
}

void DeviceStore::create_committer(const DriveSuperblock& superblock) {
  committer_.emplace(loop_, waiting_device_, device_, superblock,
                     std::bind_front(&DeviceStore::apply_effects, this));
}

Future<Status> DeviceStore::load_or_format_drive() {
  // Replay treats what it reads as durable, which a killed process's last writes may not be.
  const Status status = co_await scheduler_.sync();
  CO_RETURN_IF_ERROR(status);
  if (device_.get_size_bytes() < kMinDriveSizeBytes) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a drive needs size_bytes={} or more, but the device has {}",
                         kMinDriveSizeBytes, device_.get_size_bytes());
  }
  const Result<storage::MetadataRead> area =
      co_await storage::read_metadata(scheduler_, 0, kSuperblockCount * kBlockSize);
  CO_RETURN_IF_ERROR(area);
  const Result<DriveSuperblock> superblock = decode_superblocks(area->bytes);
  if (superblock.is_ok()) {
    co_return co_await load_drive(*superblock);
  }
  if (superblock.get_status().get_code() != ErrorCode::kNotFound) {
    co_return superblock.get_status();
  }
  if (!area->unreadable_offsets.empty()) {
    co_return make_error(ErrorCode::kIoError, "cannot read the drive's superblock at offset={}",
                         area->unreadable_offsets.front());
  }
  co_return co_await format_drive(std::string());
}

Future<Status> DeviceStore::format_drive(std::string operations) {
  create_committer(
      {.drive_id = DriveId{loop_.generate_random() | 1},
       .salt = loop_.generate_random(),
       .page_count = std::min(device_.get_size_bytes() / kBlockSize, kMaxDrivePageCount)});
  Result<PageAllocator> allocator = co_await committer_->format_drive(std::move(operations));
  CO_RETURN_IF_ERROR(allocator);
  finish_startup(*std::move(allocator));
  co_return Status();
}

Future<Status> DeviceStore::load_drive(DriveSuperblock superblock) {
  if (superblock.page_count > std::min(device_.get_size_bytes() / kBlockSize, kMaxDrivePageCount)) {
    co_return make_error(ErrorCode::kCorruption,
                         "the drive was formatted with page_count={} but now has size_bytes={}",
                         superblock.page_count, device_.get_size_bytes());
  }
  create_committer(superblock);
  std::vector<StripeId> last_new_units;
  Result<PageAllocator> allocator = co_await committer_->load_drive(last_new_units);
  CO_RETURN_IF_ERROR(allocator);
  finish_startup(*std::move(allocator));
  // The earlier process may have ended before it discarded what it had freed.
  for (const auto& [first_page, page_count] : allocator_.get_free_extents()) {
    reclaimer_.add_free_range(first_page * kBlockSize, page_count * kBlockSize);
  }
  co_return co_await delete_torn_units(std::move(last_new_units));
}

void DeviceStore::finish_startup(PageAllocator allocator) {
  startup_device_.finish_startup();
  allocator_ = std::move(allocator);
  if (const auto record = get_records().find(SpacePolicy::kRecordKey);
      record != get_records().end() && absl::SimpleAtoi(record->second, &stored_repair_count_)) {
    space_policy_ = SpacePolicy(stored_repair_count_);
  }
  data_page_count_ = allocator_.get_free_count() + get_index().get_page_count() +
                     get_state().get_excluded_page_count();
}

// One sync covers a round's frame and its units' pages, so the last frame may have outlived them.
// One commit settles all of them, because any later frame ends their verification.
Future<Status> DeviceStore::delete_torn_units(std::vector<StripeId> stripe_ids) {
  std::string operations;
  for (const StripeId& stripe_id : stripe_ids) {
    const std::optional<StoredUnit> unit = get_index().find_unit(stripe_id);
    if (!unit) {
      continue;
    }
    const Result<BlockData> pages = co_await verify_unit(*unit, loop_.get_time());
    if (pages.get_status().get_code() == ErrorCode::kCorruption) {
      COUNT_PROBE("drive.torn_unit_deleted");
      encode_unit_deletion(stripe_id, operations);
    } else if (!pages.is_ok()) {
      encode_unit_damage(*unit, /*is_damaged=*/true, operations);
    }
  }
  if (operations.empty()) {
    co_return Status();
  }
  co_return co_await committer_->commit_operations(std::move(operations));
}

}  // namespace twinblk::stripe
