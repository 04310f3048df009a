#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/task_set.h"
#include "io/device.h"
#include "io/event_loop.h"

namespace twinblk {

// Copies each write of many pages into huge pages before it passes it on. With O_DIRECT, the kernel
// pins every page of a write and the device transfers every physically contiguous run separately,
// which costs more than the copy (journal/bulk-throughput.md). A write that finds no free staging
// memory is passed on unchanged. Destruction drops the writes that are still being copied.
class StagingDevice final : public Device {
 public:
  static constexpr std::uint64_t kCapacityBytes = 6 * kMiB;
  static constexpr std::uint64_t kMinStagedBytes = 20 * kKiB;

  StagingDevice(EventLoop& loop, std::unique_ptr<Device> device);

  std::uint64_t get_size_bytes() const override { return device_->get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override {
    return device_->read(offset, size_bytes);
  }
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override;
  Future<Status> sync() override { return device_->sync(); }
  Future<Status> discard(std::uint64_t offset, std::uint64_t size_bytes) override {
    return device_->discard(offset, size_bytes);
  }

 private:
  struct StagedWrite {
    std::uint64_t offset;
    BufferList data;
    Durability durability;
    BlockRange memory_pages;
    Promise<Status> result;
  };

  Future<> copy_and_write(StagedWrite write);

  EventLoop& loop_;
  std::unique_ptr<Device> device_;
  Buffer memory_;
  std::vector<BlockRange> used_ranges_;  // Of memory_, sorted.
  TaskSet writes_;
};

}  // namespace twinblk
