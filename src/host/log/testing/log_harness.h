#pragma once

// A write log on a simulated device, for the tests of this component.

#include <cstring>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "base/synchronization.h"
#include "host/log/format/batch_header.h"
#include "host/log/write_log.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulator.h"

namespace twinblk::log_internal {

inline RecordKey make_key(std::uint64_t volume, std::uint64_t sequence, std::uint64_t epoch = 1) {
  return {VolumeId{volume}, Epoch{epoch}, Sequence{sequence}};
}

// Every sector of the data starts with this tag.
struct SectorTag {
  std::uint64_t magic = 0x5441474745445f5f;
  RecordKey key;
  std::uint64_t offset = 0;
};

// The contents depend only on the arguments. A `block_count` of zero gives a zero record.
inline Record make_record(const RecordKey& key, std::uint64_t block_count = 1) {
  const std::uint64_t first_block = to_integer(key.sequence) % 1000 * 100;
  if (block_count == 0) {
    return {key, {{first_block, kMaxRecordZeroBlocks}, true}};
  }
  Buffer bytes = Buffer::allocate_zeroed(block_count * kBlockSize);
  for (std::uint64_t offset = 0; offset < bytes.get_size(); offset += kSectorSize) {
    const SectorTag tag{.key = key, .offset = offset};
    std::memcpy(bytes.get_mutable_bytes().data() + offset, &tag, sizeof(tag));
  }
  return {key, {{first_block, block_count}}, BlockData::from_bytes(std::move(bytes))};
}

inline std::optional<RecordKey> find_tagged_key(const Buffer& page) {
  SectorTag tag;
  std::memcpy(static_cast<void*>(&tag), page.get_bytes().data(), sizeof(tag));
  return tag.magic == SectorTag().magic ? std::optional(tag.key) : std::nullopt;
}

inline bool are_equal(const BlockData& left, const BlockData& right) {
  return left.checksums == right.checksums && left.bytes.get_size() == right.bytes.get_size() &&
         std::memcmp(left.bytes.get_bytes().data(), right.bytes.get_bytes().data(),
                     left.bytes.get_size()) == 0;
}

// Observes and disturbs the log's device operations.
class InterceptingDevice final : public Device {
 public:
  explicit InterceptingDevice(SimulatedDevice& device) : device_(device) {}

  std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  bool has_atomic_sectors() const override { return is_sector_atomic; }
  Future<Status> sync() override {
    return is_sync_dropped ? Future<Status>::make_ready() : device_.sync();
  }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override {
    const auto includes_page_of = [&](const std::set<std::uint64_t>& pages) {
      const auto page = pages.lower_bound(offset / kBlockSize);
      return page != pages.end() && *page * kBlockSize < offset + size_bytes;
    };
    if (includes_page_of(unreadable_pages)) {
      return Future<Result<Buffer>>::make_ready(Status(ErrorCode::kIoError, "unreadable page"));
    }
    if (includes_page_of(hung_pages)) {
      return read_after_release(offset, size_bytes);
    }
    return device_.read(offset, size_bytes);
  }
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override {
    if (on_write) {
      on_write(offset, data, durability);
    }
    return device_.write(offset, std::move(data), durability);
  }

  std::function<void(std::uint64_t offset, const BufferList& data, Durability&)> on_write;
  std::set<std::uint64_t> unreadable_pages;
  std::set<std::uint64_t> hung_pages;  // A read of one waits for `reads_released`.
  Condition reads_released;
  bool is_sync_dropped = false;
  bool is_sector_atomic = true;

 private:
  Future<Result<Buffer>> read_after_release(std::uint64_t offset, std::uint64_t size_bytes) {
    co_await reads_released.wait();
    co_return co_await device_.read(offset, size_bytes);
  }

  SimulatedDevice& device_;
};

inline bool has_frame_type(const Buffer& bytes, FrameType type) {
  return peek_frame_page_count(bytes.get_bytes(), type) > 0;
}

struct LogHarness {
  explicit LogHarness(std::uint64_t size_bytes = 16 * kMiB, std::uint64_t seed = 1)
      : simulator(seed), device(loop, size_bytes), options{.initial_limit_bytes = size_bytes} {}

  Status open_log() {
    Result<std::unique_ptr<WriteLog>> opened =
        simulator.run_until_ready(open_write_log(loop, interceptor, options));
    RETURN_IF_ERROR(opened);
    log = *std::move(opened);
    // The first segments are stamped in the background.
    simulator.run_for(40 * device.get_options().max_latency);
    return {};
  }
  void crash(CrashMode mode = CrashMode::kDiscardUnsyncedWrites) {
    log.reset();
    device.crash(mode);
  }
  Status restart(CrashMode mode = CrashMode::kDiscardUnsyncedWrites) {
    crash(mode);
    return open_log();
  }

  Status append_record(const RecordKey& key, std::uint64_t block_count = 1) {
    return simulator.run_until_ready(log->append(make_record(key, block_count)));
  }
  // Appends one record per batch.
  Status append_records(std::uint64_t volume, std::uint64_t first, std::uint64_t last,
                        std::uint64_t block_count = 1) {
    for (std::uint64_t sequence = first; sequence <= last; ++sequence) {
      RETURN_IF_ERROR(append_record(make_key(volume, sequence), block_count));
    }
    return {};
  }
  Status trim_volume(std::uint64_t volume, std::uint64_t sequence) {
    return simulator.run_until_ready(log->trim(VolumeId{volume}, Sequence{sequence}));
  }

  // Returns kInternal if the log returns anything but the contents of make_record().
  Status verify_record(const RecordKey& key, std::uint64_t block_count = 1) {
    const Record expected = make_record(key, block_count);
    const std::optional<RecordHeader> header = log->find_header(key);
    if (!header) {
      return make_error(ErrorCode::kNotFound, "sequence={} is absent", key.sequence);
    }
    if (header->range != expected.header.range || header->is_zero != expected.header.is_zero) {
      return make_error(ErrorCode::kInternal, "sequence={} has a wrong header", key.sequence);
    }
    if (header->is_zero) {
      return {};
    }
    const Result<BlockData> data = simulator.run_until_ready(log->read(key, header->range));
    RETURN_IF_ERROR(data);
    if (!are_equal(*data, expected.data)) {
      return make_error(ErrorCode::kInternal, "sequence={} has wrong data", key.sequence);
    }
    return {};
  }

  Buffer get_page(std::uint64_t page) const {
    return device.get_contents(page * kBlockSize, kBlockSize);
  }
  std::vector<std::uint64_t> find_frame_pages(FrameType type) const {
    std::vector<std::uint64_t> pages = device.get_written_blocks();
    std::erase_if(pages, [&](std::uint64_t page) { return !has_frame_type(get_page(page), type); });
    return pages;
  }
  // Returns the lowest page that holds data of `key`.
  std::uint64_t find_data_page(const RecordKey& key) const {
    for (const std::uint64_t page : device.get_written_blocks()) {
      const std::optional<RecordKey> tag = find_tagged_key(get_page(page));
      if (tag && tag->volume_id == key.volume_id && tag->sequence == key.sequence) {
        return page;
      }
    }
    abort_on_failed_check(__FILE__, __LINE__, "the record has a data page");
  }
  void corrupt_page(std::uint64_t page) { device.corrupt_bytes(page * kBlockSize, kBlockSize); }
  void write_pages(std::uint64_t page, const Buffer& bytes) {
    CHECK(simulator.run_until_ready(device.write(page * kBlockSize, {bytes}, Durability::kSynced))
              .is_ok());
  }
  Geometry get_geometry() const {
    return *Geometry::create(device.get_size_bytes(), options.segment_size_bytes);
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedDevice device;
  InterceptingDevice interceptor{device};
  WriteLogOptions options;
  std::unique_ptr<WriteLog> log;
};

}  // namespace twinblk::log_internal
