#include "backend/api/threaded_backend.h"

#include <utility>

#include "proto/security.pb.h"

namespace twinblk {
namespace {

// `Volume` is BackendVolume or an extension of it.
template <typename Volume>
class ThreadedVolume : public Volume {
 public:
  explicit ThreadedVolume(CallChannel& channel) : channel_(channel), volume_(channel) {}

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

  void set_rate(const VolumeRate& rate) override {
    if (std::exchange(rate_, rate) != rate) {
      channel_.post([rate, slot = volume_.get_slot()] { (*slot)->set_rate(rate); });
    }
  }

  Future<BackendThrottling> wait_for_throttling() override {
    return channel_.call<BackendThrottling>(
        [slot = volume_.get_slot()] { return (*slot)->wait_for_throttling(); });
  }

  CallChannel& get_channel() const { return channel_; }
  std::unique_ptr<Volume>* get_slot() const { return volume_.get_slot(); }

 private:
  CallChannel& channel_;
  WorkerObject<std::unique_ptr<Volume>> volume_;
  VolumeRate rate_;
};

class ThreadedCommittingVolume final : public ThreadedVolume<CommittingVolume> {
 public:
  using ThreadedVolume::ThreadedVolume;

  Future<Result<RootState>> acquire_root(RootVersion anchor, Sequence trim_sequence,
                                         bool has_latest_anchor) override {
    return get_channel().call<Result<RootState>>([=, slot = get_slot()] {
      return (*slot)->acquire_root(anchor, trim_sequence, has_latest_anchor);
    });
  }

  void begin_commit(Sequence sequence) override {
    get_channel().post([sequence, slot = get_slot()] { (*slot)->begin_commit(sequence); });
  }

  Future<Status> discard_writes() override {
    return get_channel().call<Status>([slot = get_slot()] { return (*slot)->discard_writes(); });
  }

  Future<Result<RootState>> commit_writes(Sequence acknowledged_sequence,
                                          proto::RootChanges changes) override {
    return get_channel().call<Result<RootState>>(
        [=, slot = get_slot()] { return (*slot)->commit_writes(acknowledged_sequence, changes); });
  }

  Future<Result<ChangedRoot>> commit_changes(proto::RootChanges changes) override {
    return get_channel().call<Result<ChangedRoot>>(
        [changes, slot = get_slot()] { return (*slot)->commit_changes(changes); });
  }

  Future<Status> commit_acknowledged_sequence(Sequence sequence, bool may_lower) override {
    return get_channel().call<Status>([=, slot = get_slot()] {
      return (*slot)->commit_acknowledged_sequence(sequence, may_lower);
    });
  }

  Future<Result<RootState>> commit_revert(std::uint64_t snapshot_id) override {
    return get_channel().call<Result<RootState>>(
        [snapshot_id, slot = get_slot()] { return (*slot)->commit_revert(snapshot_id); });
  }

  Future<Result<std::vector<BlockRange>>> find_inherited_ranges(BlockRange range) override {
    return get_channel().call<Result<std::vector<BlockRange>>>(
        [range, slot = get_slot()] { return (*slot)->find_inherited_ranges(range); });
  }

  Future<Result<RootState>> commit_base_extents(std::vector<Extent> extents) override {
    return get_channel().call<Result<RootState>>(
        [extents = std::move(extents), slot = get_slot()]() mutable {
          return (*slot)->commit_base_extents(std::move(extents));
        });
  }

  Future<Result<RootState>> wait_for_change(RootState known) override {
    return get_channel().call<Result<RootState>>(
        [known, slot = get_slot()] { return (*slot)->wait_for_change(known); });
  }

  void encrypt_plaintext_stripes(const VolumeKey& key) override {
    get_channel().post([key, slot = get_slot()] { (*slot)->encrypt_plaintext_stripes(key); });
  }

  Future<std::optional<std::uint64_t>> count_plaintext_bytes() override {
    return get_channel().call<std::optional<std::uint64_t>>(
        [slot = get_slot()] { return (*slot)->count_plaintext_bytes(); });
  }

  void record_anchor(RootVersion version) override {
    get_channel().post([version, slot = get_slot()] { (*slot)->record_anchor(version); });
  }

  Future<Status> collect_before_release() override {
    return get_channel().call<Status>(
        [slot = get_slot()] { return (*slot)->collect_before_release(); });
  }
};

class ThreadedLayeredVolume final : public ThreadedVolume<LayeredVolume> {
 public:
  using ThreadedVolume::ThreadedVolume;

  Future<Status> renew_access() override {
    return get_channel().call<Status>([slot = get_slot()] { return (*slot)->renew_access(); });
  }

  Future<Result<bool>> check_for_lost_blocks() override {
    return get_channel().call<Result<bool>>(
        [slot = get_slot()] { return (*slot)->check_for_lost_blocks(); });
  }

  Future<Result<std::vector<BlockRange>>> find_changed_ranges(std::uint64_t other_snapshot_id,
                                                              BlockRange range) override {
    return get_channel().call<Result<std::vector<BlockRange>>>(
        [=, slot = get_slot()] { return (*slot)->find_changed_ranges(other_snapshot_id, range); });
  }
};

class ThreadedBackend final : public HostBackend {
 public:
  ThreadedBackend(std::unique_ptr<CallChannel> channel, HostBackend& backend)
      : channel_(std::move(channel)), backend_(backend) {}

  void store_capability(const proto::SignedCapability& capability) override {
    channel_->post([capability, backend = &backend_] { backend->store_capability(capability); });
  }

  std::unique_ptr<CommittingVolume> open_stripe_volume(VolumeId volume_id, Epoch epoch,
                                                       std::uint64_t root_group_id) override {
    auto volume = std::make_unique<ThreadedCommittingVolume>(*channel_);
    channel_->post([=, backend = &backend_, slot = volume->get_slot()] {
      *slot = backend->open_stripe_volume(volume_id, epoch, root_group_id);
    });
    return volume;
  }

  std::unique_ptr<LayeredVolume> open_snapshot(SnapshotAddress snapshot) override {
    auto volume = std::make_unique<ThreadedLayeredVolume>(*channel_);
    channel_->post([snapshot, backend = &backend_, slot = volume->get_slot()] {
      *slot = backend->open_snapshot(snapshot);
    });
    return volume;
  }

  std::unique_ptr<BackendVolume> open_legacy_layer(const proto::LegacyLayer& layer) override {
    auto volume = std::make_unique<ThreadedVolume<BackendVolume>>(*channel_);
    channel_->post([layer, backend = &backend_, slot = volume->get_slot()] {
      *slot = backend->open_legacy_layer(layer);
    });
    return volume;
  }

 private:
  std::unique_ptr<CallChannel> channel_;
  HostBackend& backend_;
};

}  // namespace

std::unique_ptr<HostBackend> create_threaded_backend(std::unique_ptr<CallChannel> channel,
                                                     HostBackend& backend) {
  return std::make_unique<ThreadedBackend>(std::move(channel), backend);
}

}  // namespace twinblk
