#include "backend/threaded_backend.h"

#include <utility>

namespace twinblk {
namespace {

Future<Status> open_into_slot(Backend& backend, VolumeId volume_id, Epoch epoch,
                              std::unique_ptr<BackendVolume>* slot) {
  *slot = co_await backend.open_volume(volume_id, epoch);
  co_return Status();
}

class ThreadedVolume final : public BackendVolume {
 public:
  explicit ThreadedVolume(CallChannel& channel) : channel_(channel), volume_(channel) {}

  Future<Status> open_volume(Backend* backend, VolumeId volume_id, Epoch epoch) {
    return channel_.call<Status>([=, slot = volume_.get_slot()] {
      return open_into_slot(*backend, volume_id, epoch, slot);
    });
  }

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    return channel_.call<Result<std::vector<Extent>>>(
        [range, slot = volume_.get_slot()] { return (*slot)->read(range); });
  }

  Future<Result<std::vector<Extent>>> read_for_payer(BlockRange range, ReadPayer payer) override {
    return channel_.call<Result<std::vector<Extent>>>([range, payer, slot = volume_.get_slot()] {
      return (*slot)->read_for_payer(range, payer);
    });
  }

  void charge_image_reads(std::uint64_t paid_io_count) override {
    channel_.post(
        [paid_io_count, slot = volume_.get_slot()] { (*slot)->charge_image_reads(paid_io_count); });
  }

  void record_split_reads(std::uint64_t paid_io_count) override {
    channel_.post(
        [paid_io_count, slot = volume_.get_slot()] { (*slot)->record_split_reads(paid_io_count); });
  }

  Future<Status> write(std::vector<Extent> extents) override {
    return channel_.call<Status>(
        [extents = std::move(extents), slot = volume_.get_slot()]() mutable {
          return (*slot)->write(std::move(extents));
        });
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    return channel_.call<Result<std::vector<BlockRange>>>(
        [range, slot = volume_.get_slot()] { return (*slot)->find_allocated_ranges(range); });
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges_for_payer(
      BlockRange range, ReadPayer payer) override {
    return channel_.call<Result<std::vector<BlockRange>>>(
        [range, payer, slot = volume_.get_slot()] {
          return (*slot)->find_allocated_ranges_for_payer(range, payer);
        });
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return channel_.call<Result<WrittenRanges>>(
        [range, slot = volume_.get_slot()] { return (*slot)->find_written_ranges(range); });
  }

  Future<CommitEvidence> find_latest_commit(std::vector<BlockRange> ranges) override {
    return channel_.call<CommitEvidence>([ranges = std::move(ranges), slot = volume_.get_slot()] {
      return (*slot)->find_latest_commit(ranges);
    });
  }

  void set_image_size(std::uint64_t block_count) override {
    channel_.post(
        [block_count, slot = volume_.get_slot()] { (*slot)->set_image_size(block_count); });
  }

  void set_rate(const VolumeRate& rate) override {
    if (std::exchange(rate_, rate) != rate) {
      channel_.post([rate, slot = volume_.get_slot()] { (*slot)->set_rate(rate); });
    }
  }

  Future<BackendThrottling> wait_for_throttling() override {
    return channel_.call<BackendThrottling>(
        [slot = volume_.get_slot()] { return (*slot)->wait_for_throttling(); });
  }

 private:
  CallChannel& channel_;
  WorkerObject<std::unique_ptr<BackendVolume>> volume_;
  VolumeRate rate_;
};

class ThreadedBackend final : public Backend {
 public:
  ThreadedBackend(std::unique_ptr<CallChannel> channel, Backend& backend)
      : channel_(std::move(channel)), backend_(backend) {}

  Future<std::unique_ptr<BackendVolume>> open_volume(VolumeId volume_id, Epoch epoch) override {
    auto volume = std::make_unique<ThreadedVolume>(*channel_);
    Future<Status> opened = volume->open_volume(&backend_, volume_id, epoch);
    co_await wait_for_any(opened);
    co_return std::move(volume);
  }

 private:
  std::unique_ptr<CallChannel> channel_;
  Backend& backend_;
};

}  // namespace

std::unique_ptr<Backend> create_threaded_backend(std::unique_ptr<CallChannel> channel,
                                                 Backend& backend) {
  return std::make_unique<ThreadedBackend>(std::move(channel), backend);
}

}  // namespace twinblk
