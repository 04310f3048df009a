#include "backend/node/store/device_store.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "backend/api/group_directory.h"
#include "backend/node/store/sliced_transfer.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// The part of a write stall that the wait for the CPU may explain.
constexpr Duration kMaxSchedulingDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxReadStall = std::chrono::seconds(5);
constexpr Duration kMaxCommitStall = std::chrono::seconds(30);
constexpr Duration kSpaceCheckInterval = std::chrono::milliseconds(200);
constexpr std::size_t kMaxDeletionBatchCount = 512;
constexpr std::size_t kRecentDeletionCount = 32768;
constexpr int kReadAttemptCount = 3;
constexpr Duration kPartTimeout = std::chrono::seconds(10);

Future<> forward_status(Future<Status> operation, Promise<Status> result) {
  result.set_value(co_await operation);
}

Status make_absence_error(const StripeId& stripe_id) {
  return make_error(ErrorCode::kNotFound, "the drive has no unit of stripe_id={}", stripe_id);
}

// Replaces each of `checksums` by the page's XXH3 checksum, after verifying it.
Status verify_pages(const UnitDescriptor& unit, std::uint64_t page_count, BufferList& pages,
                    BlockChecksums& checksums) {
  RETURN_IF_ERROR(validate_descriptor(unit));
  if (checksums.size() != page_count || get_total_size(pages) != page_count * kBlockSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stripe_id={}: size_bytes={} and checksum_count={} do not match "
                      "page_count={}",
                      unit.stripe_id, get_total_size(pages), checksums.size(), page_count);
  }
  if (std::ranges::any_of(pages, [](const Buffer& part) { return part.get_size() % kBlockSize; })) {
    pages = {concatenate_buffers(pages)};
  }
  std::size_t index = 0;
  for (const Buffer& part : pages) {
    for (std::size_t offset = 0; offset < part.get_size(); offset += kBlockSize, ++index) {
      const std::span<const std::byte> page = part.get_bytes().subspan(offset, kBlockSize);
      const std::uint32_t checksum = compute_block_checksum(page);
      if (checksum != checksums[index] && !matches_block_checksum(page, checksums[index])) {
        return make_error(ErrorCode::kCorruption,
                          "stripe_id={}: page={} does not match its checksum", unit.stripe_id,
                          index);
      }
      checksums[index] = checksum;
    }
  }
  return {};
}

auto make_collector(std::vector<UnitDescriptor>& units, std::size_t max_count) {
  return [&units, max_count](const StoredUnit& unit) {
    if (units.size() < max_count) {
      units.push_back(unit.descriptor);
    }
    return units.size() < max_count;
  };
}

}  // namespace

Future<Status> DeviceStore::detach_operation(Future<Status> operation) {
  Promise<Status> promise;
  Future<Status> result = promise.get_future();
  tasks_.add_task(forward_status(std::move(operation), std::move(promise)));
  return result;
}

void DeviceStore::free_extent(BlockRange extent) {
  allocator_.free_pages(extent);
  reclaimer_.add_free_range(extent.first * kBlockSize, extent.get_size_bytes());
}

void DeviceStore::apply_effects(const OperationEffects& effects) {
  for (const StripeId& stripe_id : effects.removed_units) {
    if (const auto readers = readers_.find(stripe_id); readers != readers_.end()) {
      ++readers->second.removal_count;
    }
  }
  for (const BlockRange& extent : effects.freed_extents) {
    free_extent(extent);
  }
}

// The index and a sparse file's file system count as pages, so that the reserves apply to them too.
DriveSpace DeviceStore::get_space() const {
  DriveSpace space{allocator_.get_free_count(), data_page_count_};
  if (const std::optional<BackingSpace> backing = device_.get_backing_space()) {
    const std::uint64_t page_count = backing->available_bytes / kBlockSize;
    space.total_count = std::min(space.total_count, page_count + backing->used_bytes / kBlockSize);
    space.free_count =
        std::min(space.free_count, page_count - std::min(page_count, unwritten_page_count_));
  }
  const double index_fraction =
      static_cast<double>(get_state().get_index_bytes() + pending_index_bytes_) /
      static_cast<double>(committer_->get_max_index_bytes());
  space.free_count = std::min(space.free_count,
                              static_cast<std::uint64_t>(std::max(1 - index_fraction, 0.0) *
                                                         static_cast<double>(space.total_count)));
  return space;
}

std::uint64_t DeviceStore::get_available_bytes() const {
  return space_policy_.count_usable_pages(SpaceClass::kDestage, get_space()) * kBlockSize;
}

void DeviceStore::fill_status(proto::DriveStatus& status) {
  const qos::PriceController& price = scheduler_.update_price();
  status.set_is_saturated(price.get_congestion().price > 0);
  status.set_reservation_divisor(static_cast<float>(price.get_reported_divisor()));
  status.set_capacity_iops(static_cast<std::uint64_t>(scheduler_.get_net_capacity_iops()));
  status.set_completed_io_count(scheduler_.get_completed_cost());
  status.set_id(to_integer(get_drive_id()));
  status.set_session_id(session_id_);
  const Duration latency = std::max(committer_->measure_latency(),
                                    monitored_device_.get_write_stall() - kMaxSchedulingDelay);
  status.set_operation_time_us(static_cast<std::uint64_t>(latency / std::chrono::microseconds(1)));
  if (!get_failure().is_ok()) {
    status.set_error(std::string(get_failure().get_message()));
  } else if (monitored_device_.get_read_stall() > kMaxReadStall) {
    status.set_error("the drive completes no read");
  } else if (committer_->get_round_duration() > kMaxCommitStall) {
    status.set_error(waiting_device_.is_waiting() ? "the drive's file system is full"
                                                  : "the drive completes no write");
  }
  fill_space(status);
}

void DeviceStore::fill_space(proto::DriveStatus& status) const {
  const DriveSpace space = get_space();
  status.set_size_bytes(space.total_count * kBlockSize);
  status.set_allocated_bytes((space.total_count - space.free_count) * kBlockSize);
  status.set_available_bytes(space_policy_.count_usable_pages(SpaceClass::kDestage, space) *
                             kBlockSize);
}

Future<Status> DeviceStore::write_unit(UnitDescriptor unit, BufferList pages,
                                       BlockChecksums checksums, SpaceClass space_class,
                                       TimePoint deadline) {
  if (Status status = verify_pages(unit, unit.unit_page_count, pages, checksums); !status.is_ok()) {
    return Future<Status>::make_ready(std::move(status));
  }
  return detach_operation(store_unit({unit, compute_unit_digest(unit, checksums)}, std::move(pages),
                                     space_class, deadline));
}

Status DeviceStore::allocate_unit(StoredUnit& unit, SpaceClass space_class) {
  const std::uint64_t page_count = unit.descriptor.unit_page_count;
  const DriveSpace space = get_space();
  if (!space_policy_.admit_write(space_class, page_count, space)) {
    COUNT_PROBE("drive.write_refused_for_space");
    return make_error(
        ErrorCode::kNoSpace,
        "drive_id={:016x} has usable_page_count={} in space_class={}, but the unit has "
        "page_count={}",
        to_integer(get_drive_id()), space_policy_.count_usable_pages(space_class, space),
        to_integer(space_class), page_count);
  }
  unit.extents = allocator_.allocate_pages(page_count);
  if (unit.extents.size() > 1) {
    COUNT_PROBE("drive.unit_fragmented");
  }
  pending_index_bytes_ += count_unit_bytes(1, unit.extents.size());
  unwritten_page_count_ += page_count;
  return {};
}

Future<Status> DeviceStore::write_extents(Extents extents, BufferList pages, TimePoint deadline) {
  const std::uint64_t page_count = get_total_size(pages) / kBlockSize;
  // A divided write leaves room for other requests, so not all of it counts as their backlog.
  const std::uint64_t cost = std::min(count_paid_ios(page_count * kBlockSize),
                                      qos::kMaxIdleSliceCount * scheduler_.get_slice_cost());
  scheduler_.set_uncommitted_cost(uncommitted_cost_ += cost);
  for (const BlockRange& extent : extents) {
    co_await reclaimer_.claim_range(extent.first * kBlockSize, extent.get_size_bytes());
  }
  std::uint64_t position = 0;
  const auto write_slice = [&](BlockRange slice, TimePoint slice_deadline) {
    BufferList data = slice_buffers(pages, position, slice.get_size_bytes());
    position += slice.get_size_bytes();
    return scheduler_.write_by(slice_deadline, slice.first * kBlockSize, std::move(data));
  };
  // The pages may be reused only after every write has ended.
  auto writes = transfer_slices<Status>(loop_, scheduler_, extents, deadline, write_slice);
  const auto statuses = co_await writes;
  scheduler_.set_uncommitted_cost(uncommitted_cost_ -= cost);
  unwritten_page_count_ -= page_count;
  Status result;
  for (const Status& status : statuses) {
    if (!status.is_ok()) {
      result = status;
    }
    if (!status.is_ok() && status.get_code() != ErrorCode::kNoSpace) {
      committer_->fail_drive(status);
    }
  }
  co_return result;
}

Future<Status> DeviceStore::store_unit(StoredUnit unit, BufferList pages, SpaceClass space_class,
                                       TimePoint deadline) {
  const StripeId stripe_id = unit.descriptor.stripe_id;
  while (pending_units_.contains(stripe_id)) {
    co_await unit_completed_.wait();
  }
  CO_RETURN_IF_ERROR(get_failure());
  if (const std::optional<StoredUnit> stored = get_index().find_unit(stripe_id)) {
    const bool replaces_unverified_unit = stored->descriptor.is_damaged &&
                                          stored->digest == kUnknownUnitDigest &&
                                          !unit.descriptor.is_damaged;
    if (stored->digest != unit.digest && !replaces_unverified_unit) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "the drive has unit_index={} of stripe_id={}, which differs from the "
                           "written unit_index={}",
                           stored->descriptor.unit_index, stripe_id, unit.descriptor.unit_index);
    }
    if (!stored->descriptor.is_damaged) {
      co_return Status();
    }
    unit.descriptor.is_damaged = false;
  } else if (unit.descriptor.is_damaged) {
    unit.digest = kUnknownUnitDigest;
  }
  CO_RETURN_IF_ERROR(allocate_unit(unit, space_class));
  pending_units_.insert(stripe_id);
  Status status = co_await write_extents(unit.extents, std::move(pages), deadline);
  status = co_await commit_unit(unit, status);
  if (status.is_ok() && unit.descriptor.is_damaged) {
    // Without a later frame, a restart would delete the unit as torn.
    std::string operation;
    encode_unit_damage(unit, /*is_damaged=*/true, operation);
    status = co_await committer_->commit_operations(std::move(operation));
  }
  pending_units_.erase(stripe_id);
  unit_completed_.notify_all();
  co_return status;
}

Future<Status> DeviceStore::commit_unit(StoredUnit unit, Status write_status) {
  if (write_status.is_ok()) {
    std::string operation;
    encode_new_unit(unit, operation);
    if (const std::uint64_t count = space_policy_.get_used_repair_count();
        std::exchange(stored_repair_count_, count) != count) {
      encode_record_update(std::string(SpacePolicy::kRecordKey), std::to_string(count), operation);
    }
    write_status = co_await committer_->commit_operations(std::move(operation));
  } else {
    std::ranges::for_each(unit.extents, std::bind_front(&DeviceStore::free_extent, this));
  }
  pending_index_bytes_ -= count_unit_bytes(1, unit.extents.size());
  co_return write_status;
}

Future<Status> DeviceStore::write_unit_part(UnitDescriptor unit, std::uint32_t first_page,
                                            BufferList pages, BlockChecksums checksums,
                                            SpaceClass space_class, TimePoint deadline) {
  const BlockRange range{first_page, checksums.size()};
  CO_RETURN_IF_ERROR(verify_pages(unit, range.count, pages, checksums));
  CO_RETURN_IF_ERROR(get_failure());
  auto entry = partial_units_.find(unit.stripe_id);
  const bool is_new = entry == partial_units_.end();
  const std::size_t next_page = is_new ? 0 : entry->second.checksums.size();
  if (first_page != next_page || range.count == 0 || range.get_end() > unit.unit_page_count ||
      (!is_new && entry->second.unit.descriptor != unit)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "stripe_id={}: first_page={} page_count={} does not continue the unit at "
                         "next_page={}",
                         unit.stripe_id, first_page, range.count, next_page);
  }
  if (is_new) {
    StoredUnit stored{unit};
    CO_RETURN_IF_ERROR(allocate_unit(stored, space_class));
    entry = partial_units_.emplace(unit.stripe_id, PartialUnit{std::move(stored)}).first;
    entry->second.expiration = expire_partial_unit(entry->second);
  }
  PartialUnit& partial = entry->second;
  partial.checksums.insert(partial.checksums.end(), checksums.begin(), checksums.end());
  Future<Status> write = detach_operation(store_part(partial, range, std::move(pages), deadline));
  co_return co_await write;
}

Future<Status> DeviceStore::store_part(PartialUnit& partial, BlockRange range, BufferList pages,
                                       TimePoint deadline) {
  ++partial.write_count;
  Future<Status> write =
      write_extents(slice_extents(partial.unit.extents, range), std::move(pages), deadline);
  Status status = co_await write;
  if (!status.is_ok()) {
    partial.status = status;
  }
  if (range.get_end() < partial.unit.descriptor.unit_page_count) {
    --partial.write_count;
    partial.expiry = loop_.get_time() + kPartTimeout;
    unit_completed_.notify_all();
    co_return partial.status;
  }
  const StripeId stripe_id = partial.unit.descriptor.stripe_id;
  while (partial.write_count > 1 || pending_units_.contains(stripe_id)) {
    co_await unit_completed_.wait();
  }
  StoredUnit unit = std::move(partial.unit);
  unit.digest = compute_unit_digest(unit.descriptor, partial.checksums);
  // A write of the whole unit decides whether the stored one is the same.
  status = get_index().find_unit(stripe_id)
               ? make_error(ErrorCode::kFailedPrecondition, "stripe_id={} is stored", stripe_id)
               : partial.status;
  partial_units_.erase(stripe_id);
  pending_units_.insert(stripe_id);
  status = co_await commit_unit(std::move(unit), status);
  pending_units_.erase(stripe_id);
  unit_completed_.notify_all();
  co_return status;
}

Future<> DeviceStore::expire_partial_unit(PartialUnit& partial) {
  do {
    co_await loop_.sleep_for(kPartTimeout / 4);
  } while (partial.write_count > 0 || loop_.get_time() < partial.expiry);
  COUNT_PROBE("drive.partial_unit_expired");
  tasks_.add_task(free_partial_unit(partial_units_.extract(partial.unit.descriptor.stripe_id)));
}

Future<> DeviceStore::free_partial_unit(PartialUnits::node_type entry) {
  co_await loop_.yield();  // The entry owns the caller.
  const PartialUnit& partial = entry.mapped();
  unwritten_page_count_ -= partial.unit.descriptor.unit_page_count - partial.checksums.size();
  const Status timeout(ErrorCode::kTimeout, "the unit's last part did not arrive");
  std::ignore = co_await commit_unit(partial.unit, timeout);
}

Future<Result<Buffer>> DeviceStore::read_extents(Extents extents, TimePoint deadline) {
  const auto read_slice = [this](BlockRange slice, TimePoint slice_deadline) {
    return scheduler_.read_by(slice_deadline, slice.first * kBlockSize, slice.get_size_bytes());
  };
  auto reads = transfer_slices<Result<Buffer>>(loop_, scheduler_, extents, deadline, read_slice);
  auto results = co_await reads;
  BufferList parts;
  for (Result<Buffer>& part : results) {
    CO_RETURN_IF_ERROR(part);
    parts.push_back(*std::move(part));
  }
  co_return concatenate_buffers(parts);
}

Future<Result<Buffer>> DeviceStore::read_pages(StripeId stripe_id, std::uint32_t first_page,
                                               std::uint32_t page_count, TimePoint deadline) {
  UnitReaders& readers = readers_[stripe_id];
  ++readers.reader_count;
  const absl::Cleanup remove_reader = [&] {
    if (--readers.reader_count == 0) {
      readers_.erase(stripe_id);
    }
  };
  const BlockRange range{first_page, page_count};
  while (const std::optional<StoredUnit> unit = get_index().find_unit(stripe_id)) {
    if (page_count == 0 || range.get_end() > unit->descriptor.unit_page_count) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "first_page={} page_count={} is not within unit_page_count={}",
                           first_page, page_count, unit->descriptor.unit_page_count);
    }
    const std::uint64_t removal_count = readers.removal_count;
    Future<Result<Buffer>> read = read_extents(slice_extents(unit->extents, range), deadline);
    Result<Buffer> pages = co_await read;
    if (readers.removal_count == removal_count) {
      co_return pages;
    }
    COUNT_PROBE("drive.unit_removed_during_read");
  }
  co_return make_absence_error(stripe_id);
}

// Fails with kIoError if the unit stays unreadable.
Future<Result<BlockData>> DeviceStore::verify_unit(StoredUnit unit, TimePoint deadline) {
  const UnitDescriptor& descriptor = unit.descriptor;
  for (int attempt = 1;; ++attempt) {
    Result<Buffer> pages =
        co_await read_pages(descriptor.stripe_id, 0, descriptor.unit_page_count, deadline);
    if (pages.get_status().get_code() == ErrorCode::kIoError && attempt < kReadAttemptCount) {
      continue;
    }
    CO_RETURN_IF_ERROR(pages);
    BlockData data = BlockData::from_bytes(*std::move(pages));
    if (compute_unit_digest(descriptor, data.checksums) != unit.digest) {
      co_return make_error(ErrorCode::kCorruption, "its pages do not match its digest");
    }
    co_return std::move(data);
  }
}

Future<Result<BlockData>> DeviceStore::read_unit(StripeId stripe_id, TimePoint deadline) {
  const std::optional<StoredUnit> unit = get_index().find_unit(stripe_id);
  if (!unit) {
    co_return make_absence_error(stripe_id);
  }
  Result<BlockData> data = co_await verify_unit(*unit, deadline);
  const ErrorCode code = data.get_status().get_code();
  if (code == ErrorCode::kIoError) {
    // A device that reads nothing has failed, and its units may be intact.
    Result<Buffer> probe = co_await scheduler_.read(0, kBlockSize);
    if (!probe.is_ok()) {
      probe = co_await scheduler_.read(kBlockSize, kBlockSize);
    }
    if (!probe.is_ok()) {
      committer_->fail_drive(probe.get_status());
      co_return get_failure();
    }
  } else if (!data.is_ok() && code != ErrorCode::kCorruption) {
    co_return data;
  }
  if (data.is_ok() == unit->descriptor.is_damaged) {
    COUNT_PROBE("drive.unit_damage_changed");
    spdlog::warn("the unit of stripe_id={} on drive_id={:016x} is {}: {}", stripe_id,
                 to_integer(get_drive_id()), data.is_ok() ? "intact again" : "damaged",
                 data.get_status());
    std::string operation;
    encode_unit_damage(*unit, !data.is_ok(), operation);
    std::ignore = co_await committer_->commit_operations(std::move(operation));
  }
  if (!data.is_ok()) {
    co_return make_error(ErrorCode::kCorruption, "the unit of stripe_id={} is damaged: {}",
                         stripe_id, data.get_status());
  }
  co_return data;
}

Future<Status> DeviceStore::delete_units(std::vector<StripeId> stripe_ids) {
  std::erase_if(stripe_ids, [this](const StripeId& id) { return !get_index().find_unit(id); });
  return detach_operation(commit_deletions(std::move(stripe_ids)));
}

Future<Status> DeviceStore::commit_deletions(std::vector<StripeId> stripe_ids) {
  for (std::span<const StripeId> rest = stripe_ids; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kMaxDeletionBatchCount));
    rest = rest.subspan(batch.size());
    std::string operations;
    for (const StripeId& stripe_id : batch) {
      encode_unit_deletion(stripe_id, operations);
    }
    Future<Status> commit = committer_->commit_operations(std::move(operations));
    // If the log waits for a full file system, the units' pages are discarded first. A crash then
    // leaves damaged units that nobody needs (B7).
    while (!commit.is_ready()) {
      Future<> timer = loop_.sleep_for(kSpaceCheckInterval);
      co_await wait_for_any(commit, timer);
      if (!commit.is_ready() && waiting_device_.is_waiting()) {
        COUNT_PROBE("drive.discarded_before_deletion");
        for (const StripeId& stripe_id : batch) {
          const Extents extents = get_index().find_unit(stripe_id).value_or(StoredUnit()).extents;
          for (const BlockRange& extent : extents) {
            reclaimer_.add_free_range(extent.first * kBlockSize, extent.get_size_bytes());
          }
        }
      }
    }
    CO_RETURN_IF_ERROR(commit.get_value());
  }
  co_return get_failure();
}

std::optional<UnitDescriptor> DeviceStore::find_unit(const StripeId& stripe_id) const {
  const std::optional<StoredUnit> unit = get_index().find_unit(stripe_id);
  return unit ? std::optional(unit->descriptor) : std::nullopt;
}

std::vector<UnitDescriptor> DeviceStore::list_units(const StripeId& after,
                                                    std::size_t max_count) const {
  std::vector<UnitDescriptor> units;
  get_index().visit_units(after, make_collector(units, max_count));
  return units;
}

std::vector<UnitDescriptor> DeviceStore::list_group_units(GroupId group_id, const StripeId& after,
                                                          std::size_t max_count) const {
  std::vector<UnitDescriptor> units;
  get_index().visit_group_units(group_id, after, make_collector(units, max_count));
  return units;
}

std::uint64_t DeviceStore::get_group_version(GroupId group_id) const {
  const auto record = get_records().find(make_group_record_key(group_id));
  proto::StripeGroup group;
  return record != get_records().end() && group.ParseFromString(record->second) ? group.version()
                                                                                : 0;
}

void DeviceStore::record_recent_deletion(const StripeId& stripe_id) {
  if (recent_deletions_[0].size() >= kRecentDeletionCount) {
    recent_deletions_[1] = std::exchange(recent_deletions_[0], {});
  }
  recent_deletions_[0].insert(stripe_id);
}

Future<Status> DeviceStore::write_records(RecordUpdates updates) {
  std::string operations;
  std::uint64_t growth_bytes = 0;
  std::uint64_t erased_bytes = 0;
  std::uint64_t max_bytes = committer_->get_max_record_bytes();
  for (const auto& [key, value] : updates) {
    encode_record_update(key, value, operations);
    const auto stored = get_records().find(key);
    if (value && stored == get_records().end()) {
      growth_bytes += count_record_bytes(key, *value);
      max_bytes = committer_->get_max_record_bytes() * 7 / 8;
    } else if (value) {
      growth_bytes += value->size() - std::min(value->size(), stored->second.size());
    } else if (stored != get_records().end()) {
      erased_bytes += count_record_bytes(key, stored->second);
    }
  }
  growth_bytes -= std::min(growth_bytes, erased_bytes);
  if (updates.contains("") || operations.size() > committer_->get_max_update_bytes()) {
    return Future<Status>::make_ready(
        make_error(ErrorCode::kInvalidArgument,
                   "a record's key is empty, or the updates' size_bytes={} exceeds max_bytes={}",
                   operations.size(), committer_->get_max_update_bytes()));
  }
  if (growth_bytes > 0 &&
      get_state().get_record_bytes() + pending_record_bytes_ + growth_bytes > max_bytes) {
    return Future<Status>::make_ready(
        make_error(ErrorCode::kNoSpace, "the records of drive_id={:016x} would exceed max_bytes={}",
                   to_integer(get_drive_id()), max_bytes));
  }
  return detach_operation(commit_records(std::move(operations), growth_bytes));
}

Future<Status> DeviceStore::commit_records(std::string operations, std::uint64_t growth_bytes) {
  pending_record_bytes_ += growth_bytes;
  Status status = co_await committer_->commit_operations(std::move(operations));
  pending_record_bytes_ -= growth_bytes;
  co_return status;
}

Future<Status> DeviceStore::release_pages(BlockRange pages) {
  CHECK(is_valid_extent(pages, committer_->get_superblock().page_count), "first_page={} count={}",
        pages.first, pages.count);
  std::string operation;
  encode_page_release(pages, operation);
  return committer_->commit_operations(std::move(operation));
}

}  // namespace twinblk::stripe
