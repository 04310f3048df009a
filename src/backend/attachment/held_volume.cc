#include "backend/attachment/held_volume.h"

#include <utility>

#include "backend/client/store_pacer.h"
#include "backend/layers/own_layers.h"
#include "backend/root/root_client.h"
#include "base/synchronization.h"

namespace twinblk::stripe {
namespace {

class HeldVolume final : public CommittingVolume {
 public:
  HeldVolume(HostClients clients, GroupId root_group_id, VolumeOptions options)
      : clients_(clients),
        options_(std::move(options)),
        store_(clients.stripe_client.open_store(options_.volume_id, options_.epoch)),
        root_register_(create_root_register(clients.loop, clients.rpc_client, clients.groups,
                                            options_.volume_id, root_group_id)) {}

  Future<Result<RootState>> acquire_root(RootVersion anchor, Sequence trim_sequence) override {
    Future<> capability = clients_.capability_fetcher.fetch_missing_capability(
        to_integer(options_.volume_id), to_integer(options_.epoch));
    // I16: the groups are read after the previous holder's log was fenced.
    co_await clients_.groups.read_current_groups();
    co_await capability;
    options_.requirement = {anchor, trim_sequence};
    Result<std::unique_ptr<StripeVolume>> volume =
        co_await open_stripe_volume(store_->get_loop(), *store_, *root_register_, options_);
    CO_RETURN_IF_ERROR(volume);
    volume_ = *std::move(volume);
    layers_.emplace(*volume_, clients_.legacy_client);
    if (rate_) {
      layers_->set_rate(*rate_);
      volume_->set_paid_iops(rate_->paid_iops);
    }
    co_return make_root_state();
  }

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    const StorePacer::GuestRead guest_read(store_->get_pacer(), range);
    co_return co_await layers_->read(range);
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return layers_->find_written_ranges(range);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    Result<WrittenRanges> ranges = co_await layers_->find_written_ranges(range);
    CO_RETURN_IF_ERROR(ranges);
    co_return std::move(ranges->allocated);
  }

  void begin_commit(Sequence sequence) override {
    commit_sequence_ = sequence;
    store_->get_pacer().begin_commit(sequence);
  }

  Future<Status> write(std::vector<Extent> extents) override {
    has_staged_extents_ = true;
    store_->get_pacer().record_destage(extents);
    return volume_->stage_extents(commit_sequence_, std::move(extents));
  }

  Future<Status> discard_writes() override {
    co_await volume_->discard_staged_extents();
    has_staged_extents_ = false;
    staging_ended_.notify_all();
    co_return volume_->get_failure();
  }

  Future<Result<RootState>> commit_writes(Sequence acknowledged_sequence,
                                          proto::RootChanges changes) override {
    const Semaphore::Permit permit = co_await commit_mutex_.acquire();
    co_return co_await commit_extents(commit_sequence_, acknowledged_sequence, std::move(changes));
  }

  Future<Result<ChangedRoot>> commit_changes(proto::RootChanges changes) override {
    if (!changes.added_snapshot_ids().empty()) {
      const Status status = co_await add_snapshots(changes);
      CO_RETURN_IF_ERROR(status);
      changes.clear_added_snapshot_ids();
    }
    // Even without a change, only a commit shows that no later holder has changed the catalog.
    const Result<CommitState> state = co_await volume_->commit_changes(std::move(changes));
    CO_RETURN_IF_ERROR(state);
    Result<proto::SnapshotCatalog> catalog = co_await volume_->get_catalog();
    CO_RETURN_IF_ERROR(catalog);
    co_return ChangedRoot{make_root_state(), *std::move(catalog)};
  }

  Future<Status> commit_acknowledged_sequence(Sequence sequence, bool may_lower) override {
    const Result<CommitState> state =
        co_await volume_->commit_acknowledged_sequence(sequence, may_lower);
    co_return state.get_status();
  }

  Future<Result<RootState>> commit_revert(std::uint64_t snapshot_id) override {
    const Sequence sequence = volume_->get_commit_state().destaged_sequence + 1;
    proto::RootChanges changes;
    changes.mutable_revert()->set_snapshot_id(snapshot_id);
    changes.mutable_revert()->set_request_id(to_integer(sequence));
    return commit_extents(sequence, sequence, std::move(changes));
  }

  Future<Result<std::vector<BlockRange>>> find_inherited_ranges(BlockRange range) override {
    return volume_->find_inherited_ranges(range);
  }

  Future<Result<RootState>> commit_base_extents(std::vector<Extent> extents) override {
    const Result<CommitState> state = co_await volume_->commit_base_extents(std::move(extents));
    CO_RETURN_IF_ERROR(state);
    co_return make_root_state();
  }

  Future<Result<RootState>> wait_for_change(RootState known) override {
    while (true) {
      CO_RETURN_IF_ERROR(volume_->get_failure());
      volume_->set_closed_groups(clients_.groups.list_closed_groups());
      const RootState state = make_root_state();
      const bool is_applying = volume_->is_applying_commit();
      if (!is_applying &&
          (state.version != known.version || state.host_share_bytes != known.host_share_bytes ||
           state.is_space_exhausted != known.is_space_exhausted ||
           state.map_status.is_ok() != known.map_status.is_ok())) {
        co_return state;
      }
      Future<CommitState> commit =
          volume_->wait_for_commit(is_applying ? RootVersion() : known.version);
      Future<> group_change = clients_.groups.wait_for_change();
      co_await wait_for_any(commit, group_change);
    }
  }

  void encrypt_plaintext_stripes(const VolumeKey& key) override {
    volume_->encrypt_plaintext_stripes(key);
  }
  Future<std::optional<std::uint64_t>> count_plaintext_bytes() override {
    co_return volume_->get_plaintext_bytes();
  }
  void record_anchor(RootVersion version) override { volume_->record_anchor(version); }
  Future<Status> collect_before_release() override { return volume_->collect_before_release(); }
  void set_rate(const VolumeRate& rate) override {
    store_->set_rate(rate);
    rate_ = rate;
    if (layers_) {
      layers_->set_rate(rate);
      volume_->set_paid_iops(rate.paid_iops);
    }
  }
  void record_split_reads(std::uint64_t paid_io_count) override {
    store_->get_pacer().get_guest_pacer().record_split_reads(static_cast<double>(paid_io_count),
                                                             clients_.loop.get_time());
  }
  Future<BackendThrottling> wait_for_throttling() override { return store_->wait_for_throttling(); }

 private:
  Future<Result<RootState>> commit_extents(Sequence destaged_sequence,
                                           Sequence acknowledged_sequence,
                                           proto::RootChanges changes) {
    changes.MergeFrom(std::exchange(waiting_snapshots_, {}));
    has_staged_extents_ = false;
    ++started_commit_count_;
    staging_ended_.notify_all();
    const Result<CommitState> state = co_await volume_->commit_extents(
        destaged_sequence, acknowledged_sequence, std::move(changes));
    CO_RETURN_IF_ERROR(state);
    co_return make_root_state();
  }

  // B3: a commit would publish the staged part of a span, so the snapshots then wait for its end.
  Future<Status> add_snapshots(const proto::RootChanges& changes) {
    waiting_snapshots_.mutable_added_snapshot_ids()->MergeFrom(changes.added_snapshot_ids());
    for (const std::uint64_t commit_count = started_commit_count_;;) {
      Semaphore::Permit permit = co_await commit_mutex_.acquire();
      if (started_commit_count_ != commit_count) {
        co_return volume_->get_failure();
      }
      if (!has_staged_extents_) {
        const CommitState state = volume_->get_commit_state();
        const proto::RootChanges no_changes;
        const Result<RootState> root = co_await commit_extents(
            state.destaged_sequence, state.acknowledged_sequence, no_changes);
        co_return root.get_status();
      }
      permit = {};
      co_await staging_ended_.wait();
    }
  }

  RootState make_root_state() const {
    const CommitState commit = volume_->get_commit_state();
    RootState state{commit.version, commit.destaged_sequence, commit.acknowledged_sequence,
                    clients_.groups.get_space().host_share_bytes};
    state.is_space_exhausted = clients_.groups.get_space().is_exhausted;
    if (const VolumeUsage usage = volume_->get_usage(); usage.is_known) {
      state.live_bytes = usage.live_bytes;
    }
    const proto::Root& root = volume_->get_root();
    state.key_id = root.key_id();
    state.size_bytes = root.size_bytes();
    state.has_lost_blocks = root.has_lost_blocks();
    if (const Status status = volume_->get_map_status(); !status.is_ok()) {
      state.map_status = Status(ErrorCode::kRefused, std::string(status.get_message()));
    }
    if (root.has_legacy_layer()) {
      state.legacy_layer = root.legacy_layer();
    }
    if (root.has_parent()) {
      state.parent = root.parent();
    }
    return state;
  }

  HostClients clients_;
  VolumeOptions options_;
  Sequence commit_sequence_{};
  bool has_staged_extents_ = false;
  proto::RootChanges waiting_snapshots_;  // For the next commit_extents().
  Semaphore commit_mutex_{1};
  std::uint64_t started_commit_count_ = 0;
  Condition staging_ended_;
  std::optional<VolumeRate> rate_;
  std::unique_ptr<PacedStripeStore> store_;
  std::unique_ptr<RootRegister> root_register_;
  std::unique_ptr<StripeVolume> volume_;  // Null until the root is acquired.
  std::optional<OwnLayers> layers_;
};

}  // namespace

std::unique_ptr<CommittingVolume> create_held_volume(HostClients clients, GroupId root_group_id,
                                                     VolumeOptions options) {
  return std::make_unique<HeldVolume>(clients, root_group_id, std::move(options));
}

}  // namespace twinblk::stripe
