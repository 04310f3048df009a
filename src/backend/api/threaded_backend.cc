#include "backend/api/threaded_backend.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "io/loop/inline_channel.h"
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
  // It removes the volume from `assignment`.
  ThreadedCommittingVolume(CallChannel& channel, ThreadAssignment& assignment, VolumeId volume_id)
      : ThreadedVolume(channel), assignment_(assignment), volume_id_(volume_id) {}
  ~ThreadedCommittingVolume() override { assignment_.remove_volume(volume_id_); }

  void set_rate(const VolumeRate& rate) override {
    if (std::exchange(paid_iops_, rate.paid_iops) != rate.paid_iops) {
      assignment_.set_paid_iops(volume_id_, rate.paid_iops);
    }
    ThreadedVolume::set_rate(rate);
  }

  Future<Result<RootState>> acquire_root(RootVersion anchor, Sequence trim_sequence) override {
    return get_channel().call<Result<RootState>>(
        [=, slot = get_slot()] { return (*slot)->acquire_root(anchor, trim_sequence); });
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

 private:
  ThreadAssignment& assignment_;
  VolumeId volume_id_;
  std::optional<std::uint64_t> paid_iops_;  // Of the latest set_rate().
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

// A snapshot that is open on every thread, so that a clone's pacer counts all reads of its image. A
// thread loads it at its first use.
class RoutedSnapshot final : public LayeredVolume {
 public:
  RoutedSnapshot(std::vector<std::unique_ptr<LayeredVolume>> views,
                 const ThreadAssignment& assignment)
      : assignment_(assignment),
        views_(std::move(views)),
        default_view_(*views_[assignment.get_default_thread()]) {}

  Future<Status> renew_access() override {
    std::vector<Future<Status>> renewals;
    renewals.reserve(views_.size());
    for (const std::unique_ptr<LayeredVolume>& view : views_) {
      renewals.push_back(view->renew_access());
    }
    Status first_error;
    for (Future<Status>& renewal : renewals) {
      const Status status = co_await renewal;
      first_error = first_error.is_ok() ? status : first_error;
    }
    co_return first_error;
  }

  Future<Result<std::vector<Extent>>> read_for_payer(BlockRange range, ReadPayer payer) override {
    return get_payer_view(payer).read_for_payer(range, payer);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges_for_payer(
      BlockRange range, ReadPayer payer) override {
    return get_payer_view(payer).find_allocated_ranges_for_payer(range, payer);
  }

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    return default_view_.read(range);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    return default_view_.find_allocated_ranges(range);
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return default_view_.find_written_ranges(range);
  }

  Future<Result<std::vector<BlockRange>>> find_changed_ranges(std::uint64_t other_snapshot_id,
                                                              BlockRange range) override {
    return default_view_.find_changed_ranges(other_snapshot_id, range);
  }

  Future<Result<bool>> check_for_lost_blocks() override {
    return default_view_.check_for_lost_blocks();
  }

  void set_rate(const VolumeRate& rate) override { default_view_.set_rate(rate); }

 private:
  LayeredVolume& get_payer_view(const ReadPayer& payer) const {
    return *views_[assignment_.find_payer_thread(payer.volume_id)];
  }

  const ThreadAssignment& assignment_;
  std::vector<std::unique_ptr<LayeredVolume>> views_;  // By thread.
  LayeredVolume& default_view_;
};

class ThreadedBackend final : public HostBackend {
 public:
  ThreadedBackend(std::vector<BackThreadLink> links, ThreadAssignment& assignment,
                  ShardBackend shard)
      : links_(std::move(links)),
        shard_link_{std::make_unique<InlineChannel>(), shard.backend},
        shard_index_(shard.shard_index),
        assignment_(assignment) {}

  void store_capability(const proto::SignedCapability& capability) override {
    for (const BackThreadLink& link : links_) {
      link.channel->post(
          [capability, backend = link.backend] { backend->store_capability(capability); });
    }
    if (shard_link_.backend != nullptr) {
      shard_link_.backend->store_capability(capability);
    }
  }

  std::unique_ptr<CommittingVolume> open_stripe_volume(VolumeId volume_id, Epoch epoch,
                                                       std::uint64_t root_group_id,
                                                       ThreadHint hint) override {
    // Other shards read a clone's image, and must reach the thread that has its pacer.
    const bool may_use_shard = shard_link_.backend != nullptr && !hint.has_parent;
    const std::size_t index =
        assignment_.add_volume(volume_id, hint.paid_iops, {shard_index_, may_use_shard});
    if (index == ThreadAssignment::kOwnShard) {
      spdlog::info(
          "volume_id={} does its backend work on its shard, since the back threads are full",
          volume_id);
    }
    const BackThreadLink& link = index == ThreadAssignment::kOwnShard ? shard_link_ : links_[index];
    auto volume = std::make_unique<ThreadedCommittingVolume>(*link.channel, assignment_, volume_id);
    link.channel->post([=, backend = link.backend, slot = volume->get_slot()] {
      *slot = backend->open_stripe_volume(volume_id, epoch, root_group_id, hint);
    });
    return volume;
  }

  std::unique_ptr<LayeredVolume> open_snapshot(SnapshotAddress snapshot) override {
    std::vector<std::unique_ptr<LayeredVolume>> views;
    for (const BackThreadLink& link : links_) {
      auto view = std::make_unique<ThreadedLayeredVolume>(*link.channel);
      link.channel->post([snapshot, backend = link.backend, slot = view->get_slot()] {
        *slot = backend->open_snapshot(snapshot);
      });
      views.push_back(std::move(view));
    }
    return std::make_unique<RoutedSnapshot>(std::move(views), assignment_);
  }

  std::unique_ptr<BackendVolume> open_legacy_layer(const proto::LegacyLayer& layer) override {
    const BackThreadLink& link = links_[assignment_.get_default_thread()];
    auto volume = std::make_unique<ThreadedVolume<BackendVolume>>(*link.channel);
    link.channel->post([layer, backend = link.backend, slot = volume->get_slot()] {
      *slot = backend->open_legacy_layer(layer);
    });
    return volume;
  }

 private:
  std::vector<BackThreadLink> links_;
  BackThreadLink shard_link_;
  std::uint32_t shard_index_;
  ThreadAssignment& assignment_;
};

}  // namespace

std::unique_ptr<HostBackend> create_threaded_backend(std::vector<BackThreadLink> links,
                                                     ThreadAssignment& assignment,
                                                     ShardBackend shard) {
  return std::make_unique<ThreadedBackend>(std::move(links), assignment, shard);
}

}  // namespace twinblk
