#include "support/simulator/simulated_device.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace twinblk {
namespace {

// The share of sectors that an interrupted write stores. Both extremes must be frequent.
constexpr std::array kKeepProbabilities{0.0, 0.5, 0.95, 1.0};

void copy_bytes(const Buffer& source, Buffer& destination, std::uint64_t destination_offset) {
  std::copy_n(source.get_bytes().data(), source.get_size(),
              destination.get_mutable_bytes().data() + destination_offset);
}

Buffer get_block_slice(const Buffer& bytes, std::uint64_t block_index) {
  return bytes.get_slice(block_index * kBlockSize, kBlockSize);
}

template <typename T>
void deliver_result(SimulatedProcess& process, Promise<T> promise, T result) {
  process.deliver_event([promise = std::move(promise), result = std::move(result)]() mutable {
    promise.set_value(std::move(result));
  });
}

}  // namespace

SimulatedDevice::SimulatedDevice(SimulatedEventLoop& loop, std::uint64_t size_bytes,
                                 SimulatedDeviceOptions options)
    : simulator_(loop.get_simulator()),
      process_(&loop.get_process()),
      size_bytes_(size_bytes),
      options_(options) {}

void SimulatedDevice::validate_range(std::uint64_t offset, std::uint64_t size_bytes) const {
  CHECK((offset | size_bytes) % kBlockSize == 0 && offset <= size_bytes_ &&
            size_bytes <= size_bytes_ - offset,
        "offset={} size_bytes={} is misaligned or exceeds device_size_bytes={}", offset, size_bytes,
        size_bytes_);
}

Duration SimulatedDevice::reserve_quota(Quota& quota) {
  const Duration now = simulator_.get_elapsed_time();
  if (options_.quota_count == 0) {
    return now;
  }
  if (now >= quota.period_start + options_.quota_period) {
    quota = {now, 0};
  } else if (quota.used_count >= options_.quota_count) {
    quota = {quota.period_start + options_.quota_period, 0};
  }
  ++quota.used_count;
  return std::max(quota.period_start, now);
}

void SimulatedDevice::schedule_completion(Quota& quota, std::uint64_t size_bytes,
                                          SimulatedCallback callback, Duration extra_latency) {
  const Duration now = simulator_.get_elapsed_time();
  const auto operation_count =
      std::max<std::uint64_t>(divide_rounding_up(size_bytes, 16 * kKiB), 1);
  const Duration service_time = options_.service_time * operation_count;
  counters_.service_time += service_time;
  busy_until_ = std::max({busy_until_, now, options_.hang_end_time}) + service_time;
  Duration quota_time{};
  for (std::uint64_t index = 0; index < operation_count; ++index) {
    quota_time = reserve_quota(quota);
  }
  simulator_.schedule_event(
      std::max(busy_until_, quota_time) - now + extra_latency +
          random_.generate_duration(options_.min_latency, options_.max_latency),
      [token = std::weak_ptr(lifetime_token_), callback = std::move(callback)]() mutable {
        if (!token.expired()) {
          callback();
        }
      });
}

Future<Result<Buffer>> SimulatedDevice::read(std::uint64_t offset, std::uint64_t size_bytes) {
  validate_range(offset, size_bytes);
  ++counters_.read_count;
  counters_.read_bytes += size_bytes;
  Promise<Result<Buffer>> promise;
  Future<Result<Buffer>> future = promise.get_future();
  if (const auto block = hung_blocks_.lower_bound(offset / kBlockSize);
      block != hung_blocks_.end() && *block * kBlockSize < offset + size_bytes) {
    return future;
  }
  schedule_completion(
      read_quota_, size_bytes,
      [this, process = process_, offset, size_bytes, promise = std::move(promise)]() mutable {
        deliver_result(*process, std::move(promise), complete_read(offset, size_bytes));
      });
  return future;
}

std::uint64_t SimulatedDevice::count_stored_bytes() const {
  std::uint64_t block_count = durable_blocks_.size();
  for (const auto& [block_index, versions] : unsynced_blocks_) {
    block_count += durable_blocks_.contains(block_index) ? 0U : 1U;
  }
  return block_count * kBlockSize;
}

bool SimulatedDevice::has_space(std::uint64_t offset, std::uint64_t size_bytes) const {
  if (!options_.file_system_bytes) {
    return true;
  }
  std::uint64_t new_bytes = 0;
  for (std::uint64_t position = offset; position < offset + size_bytes; position += kBlockSize) {
    new_bytes += is_stored(position / kBlockSize) ? 0 : kBlockSize;
  }
  return new_bytes == 0 || count_stored_bytes() + new_bytes <= *options_.file_system_bytes;
}

std::optional<BackingSpace> SimulatedDevice::get_backing_space() const {
  if (!options_.file_system_bytes) {
    return std::nullopt;
  }
  const std::uint64_t used_bytes = count_stored_bytes();
  const std::uint64_t limit_bytes = *options_.file_system_bytes / 8 * 7;
  return BackingSpace{used_bytes, limit_bytes - std::min(limit_bytes, used_bytes)};
}

Future<Status> SimulatedDevice::write(std::uint64_t offset, BufferList data,
                                      Durability durability) {
  Buffer bytes = concatenate_buffers(data);
  validate_range(offset, bytes.get_size());
  if (has_failed_) {
    return Future<Status>::make_ready(
        make_error(ErrorCode::kIoError, "write at offset={} follows a device failure", offset));
  }
  if (!has_space(offset, bytes.get_size())) {
    return Future<Status>::make_ready(
        make_error(ErrorCode::kNoSpace, "write at offset={} exceeds the file system", offset));
  }
  const std::uint64_t write_id = ++counters_.write_count;
  const std::uint64_t size_bytes = bytes.get_size();
  counters_.written_bytes += size_bytes;
  counters_.synced_write_count += durability == Durability::kSynced ? 1 : 0;
  pending_writes_.emplace(write_id, PendingWrite{offset / kBlockSize, std::move(bytes)});
  Promise<Status> promise;
  Future<Status> future = promise.get_future();
  schedule_completion(
      write_quota_, size_bytes,
      [this, process = process_, write_id, durability, promise = std::move(promise)]() mutable {
        deliver_result(*process, std::move(promise), complete_write(write_id, durability));
      },
      durability == Durability::kVolatile ? Duration::zero() : options_.sync_latency);
  return future;
}

Future<Status> SimulatedDevice::sync() {
  ++counters_.sync_count;
  Promise<Status> promise;
  Future<Status> future = promise.get_future();
  schedule_completion(
      write_quota_, 0,
      [this, process = process_, last_write_number = last_write_number_,
       promise = std::move(promise)]() mutable {
        deliver_result(*process, std::move(promise), complete_sync(last_write_number));
      },
      options_.sync_latency);
  return future;
}

Future<Status> SimulatedDevice::discard(std::uint64_t offset, std::uint64_t size_bytes) {
  validate_range(offset, size_bytes);
  Promise<Status> promise;
  Future<Status> future = promise.get_future();
  schedule_completion(
      write_quota_, 0,
      [this, process = process_, offset, size_bytes, promise = std::move(promise)]() mutable {
        for (std::uint64_t position = offset; position < offset + size_bytes;
             position += kBlockSize) {
          durable_blocks_.erase(position / kBlockSize);
          unsynced_blocks_.erase(position / kBlockSize);
        }
        deliver_result(*process, std::move(promise), Status());
      });
  return future;
}

Result<Buffer> SimulatedDevice::complete_read(std::uint64_t offset, std::uint64_t size_bytes) {
  const BlockRange read_range{offset / kBlockSize, size_bytes / kBlockSize};
  if (random_.generate_bool(options_.read_error_probability) ||
      unreadable_blocks_.lower_bound(read_range.first) !=
          unreadable_blocks_.lower_bound(read_range.get_end())) {
    return make_error(ErrorCode::kIoError, "injected read error at offset={}", offset);
  }
  bool is_zero = options_.is_zero_elided && pending_writes_.empty();
  for (std::uint64_t block = read_range.first; is_zero && block < read_range.get_end(); ++block) {
    is_zero = !durable_blocks_.contains(block) && !unsynced_blocks_.contains(block);
  }
  if (is_zero) {
    BufferList zeroes;
    append_zeroes(zeroes, size_bytes);
    return concatenate_buffers(zeroes);
  }
  Buffer result = get_contents(offset, size_bytes);
  for (const auto& [write_id, write] : pending_writes_) {
    const BlockRange write_range{write.first_block, write.bytes.get_size() / kBlockSize};
    if (!write_range.overlaps(read_range)) {
      continue;
    }
    const BlockRange overlap = write_range.intersect(read_range);
    const double new_probability = random_.choose_element(kKeepProbabilities);
    for (std::uint64_t block = overlap.first; block < overlap.get_end(); ++block) {
      copy_bytes(
          mix_sectors(get_current_block(block),
                      get_block_slice(write.bytes, block - write.first_block), new_probability),
          result, (block - read_range.first) * kBlockSize);
    }
  }
  return result;
}

Status SimulatedDevice::complete_write(std::uint64_t write_id, Durability durability) {
  const PendingWrite write = std::move(pending_writes_.extract(write_id).mapped());
  if (random_.generate_bool(options_.write_error_probability)) {
    has_failed_ = true;
    apply_partial_write(write);
    return make_error(ErrorCode::kIoError, "injected write error at offset={}",
                      write.first_block * kBlockSize);
  }
  ++last_write_number_;
  for (std::uint64_t index = 0; index < write.bytes.get_size() / kBlockSize; ++index) {
    const std::uint64_t block = write.first_block + index;
    unreadable_blocks_.erase(block);
    if (durability == Durability::kSynced) {
      store_durable_block(block, get_block_slice(write.bytes, index));
      unsynced_blocks_.erase(block);
    } else {
      unsynced_blocks_[block].push_back({get_block_slice(write.bytes, index), last_write_number_});
    }
  }
  return {};
}

Status SimulatedDevice::complete_sync(std::uint64_t last_write_number) {
  if (has_failed_ || random_.generate_bool(options_.sync_error_probability)) {
    has_failed_ = true;
    return make_error(ErrorCode::kIoError, "injected sync error or earlier device failure");
  }
  for (auto entry = unsynced_blocks_.begin(); entry != unsynced_blocks_.end();) {
    std::vector<UnsyncedVersion>& versions = entry->second;
    const auto synced_end =
        std::ranges::upper_bound(versions, last_write_number, {}, &UnsyncedVersion::write_number);
    if (synced_end != versions.begin()) {
      store_durable_block(entry->first, std::prev(synced_end)->bytes);
      versions.erase(versions.begin(), synced_end);
    }
    entry = versions.empty() ? unsynced_blocks_.erase(entry) : std::next(entry);
  }
  return {};
}

Buffer SimulatedDevice::get_durable_block(std::uint64_t block_index) const {
  static const Buffer zero_block = Buffer::allocate_zeroed(kBlockSize);
  const auto entry = durable_blocks_.find(block_index);
  return entry == durable_blocks_.end() ? zero_block : entry->second;
}

void SimulatedDevice::store_durable_block(std::uint64_t block_index, Buffer bytes) {
  static constexpr std::array<std::byte, kBlockSize> kZeroes{};
  if (!options_.is_zero_elided) {
    durable_blocks_[block_index] = std::move(bytes);
  } else if (std::memcmp(bytes.get_bytes().data(), kZeroes.data(), kBlockSize) == 0) {
    durable_blocks_.erase(block_index);
  } else if (const Buffer previous = get_durable_block(block_index - 1);
             std::memcmp(bytes.get_bytes().data(), previous.get_bytes().data(), kBlockSize) == 0) {
    // A log stamps whole segments with one pattern.
    durable_blocks_[block_index] = previous;
  } else {
    // A slice would keep the whole write in memory.
    durable_blocks_[block_index] = Buffer::copy_from(bytes.get_bytes());
  }
}

Buffer SimulatedDevice::get_current_block(std::uint64_t block_index) const {
  const auto entry = unsynced_blocks_.find(block_index);
  return entry == unsynced_blocks_.end() ? get_durable_block(block_index)
                                         : entry->second.back().bytes;
}

Buffer SimulatedDevice::mix_sectors(const Buffer& old_bytes, const Buffer& new_bytes,
                                    double new_probability) {
  Buffer result = Buffer::copy_from(old_bytes.get_bytes());
  for (std::uint64_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    if (random_.generate_bool(new_probability)) {
      copy_bytes(new_bytes.get_slice(offset, kSectorSize), result, offset);
    }
  }
  return result;
}

void SimulatedDevice::apply_partial_write(const PendingWrite& write) {
  ++last_write_number_;
  const double new_probability = random_.choose_element(kKeepProbabilities);
  for (std::uint64_t index = 0; index < write.bytes.get_size() / kBlockSize; ++index) {
    const std::uint64_t block = write.first_block + index;
    Buffer bytes =
        mix_sectors(get_current_block(block), get_block_slice(write.bytes, index), new_probability);
    unsynced_blocks_[block].push_back({std::move(bytes), last_write_number_});
  }
}

void SimulatedDevice::resolve_unsynced_blocks(bool has_torn_sectors) {
  const double keep_probability = random_.choose_element(kKeepProbabilities);
  const bool has_atomic_blocks = random_.generate_bool(0.3);
  for (const auto& [block, versions] : unsynced_blocks_) {
    Buffer bytes = get_durable_block(block);
    for (const UnsyncedVersion& version : versions) {
      if (has_atomic_blocks) {
        bytes = random_.generate_bool(keep_probability) ? version.bytes : bytes;
        continue;
      }
      bytes = mix_sectors(bytes, version.bytes, keep_probability);
      if (has_torn_sectors) {
        copy_bytes(version.bytes.get_slice(0, random_.generate_below(kBlockSize)), bytes, 0);
      }
    }
    durable_blocks_[block] = std::move(bytes);
  }
}

void SimulatedDevice::crash(CrashMode mode) {
  lifetime_token_ = std::make_shared<bool>();
  has_failed_ = false;
  for (const auto& [write_id, write] : std::exchange(pending_writes_, {})) {
    apply_partial_write(write);
  }
  if (mode == CrashMode::kProcessKill) {
    return;
  }
  if (mode != CrashMode::kDiscardUnsyncedWrites) {
    resolve_unsynced_blocks(mode == CrashMode::kPowerLossWithTornSectors);
  }
  unsynced_blocks_.clear();
}

Buffer SimulatedDevice::get_contents(std::uint64_t offset, std::uint64_t size_bytes) const {
  Buffer result = Buffer::allocate(size_bytes);
  for (std::uint64_t copied_bytes = 0; copied_bytes < size_bytes;) {
    const std::uint64_t position = offset + copied_bytes;
    const std::uint64_t part_bytes =
        std::min(size_bytes - copied_bytes, kBlockSize - position % kBlockSize);
    copy_bytes(
        get_current_block(position / kBlockSize).get_slice(position % kBlockSize, part_bytes),
        result, copied_bytes);
    copied_bytes += part_bytes;
  }
  return result;
}

std::vector<std::uint64_t> SimulatedDevice::get_written_blocks() const {
  std::vector<std::uint64_t> blocks;
  blocks.reserve(durable_blocks_.size() + unsynced_blocks_.size());
  for (const auto& [block, bytes] : durable_blocks_) {
    blocks.push_back(block);
  }
  for (const auto& [block, versions] : unsynced_blocks_) {
    if (!durable_blocks_.contains(block)) {
      blocks.push_back(block);
    }
  }
  std::ranges::sort(blocks);
  return blocks;
}

void SimulatedDevice::corrupt_bytes(std::uint64_t offset, std::uint64_t size_bytes) {
  const std::uint64_t end = offset + size_bytes;
  const auto mask = static_cast<std::byte>(random_.generate_between(1, 255));
  for (std::uint64_t block = offset / kBlockSize; block * kBlockSize < end; ++block) {
    const auto make_corrupt_copy = [&](const Buffer& bytes) {
      Buffer copy = Buffer::copy_from(bytes.get_bytes());
      const std::uint64_t block_end = std::min(end, (block + 1) * kBlockSize);
      for (std::uint64_t position = std::max(offset, block * kBlockSize); position < block_end;
           ++position) {
        copy.get_mutable_bytes()[position % kBlockSize] ^= mask;
      }
      return copy;
    };
    durable_blocks_[block] = make_corrupt_copy(get_durable_block(block));
    if (const auto entry = unsynced_blocks_.find(block); entry != unsynced_blocks_.end()) {
      for (UnsyncedVersion& version : entry->second) {
        version.bytes = make_corrupt_copy(version.bytes);
      }
    }
  }
}

void SimulatedDevice::restore_snapshot(Snapshot snapshot) {
  crash(CrashMode::kDiscardUnsyncedWrites);
  durable_blocks_ = std::move(snapshot);
}

}  // namespace twinblk
