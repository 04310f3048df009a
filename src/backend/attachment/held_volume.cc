#include "backend/attachment/held_volume.h"

#include <utility>

#include "backend/root/root_client.h"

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
    Future<> capability =
        clients_.capability_fetcher.fetch_capability(to_integer(options_.volume_id));
    // I16: the groups are read after the previous holder's log was fenced.
    co_await clients_.groups.read_current_groups();
    co_await capability;
    options_.requirement = {anchor, trim_sequence};
    Result<std::unique_ptr<StripeVolume>> volume =
        co_await open_stripe_volume(clients_.loop, *store_, *root_register_, options_);
    CO_RETURN_IF_ERROR(volume);
    volume_ = *std::move(volume);
    co_return make_root_state();
  }

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    return volume_->read(range);
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return volume_->find_written_ranges(range);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    Result<WrittenRanges> ranges = co_await volume_->find_written_ranges(range);
    CO_RETURN_IF_ERROR(ranges);
    co_return std::move(ranges->allocated);
  }

  void begin_commit(Sequence sequence) override { commit_sequence_ = sequence; }

  Future<Status> write(std::vector<Extent> extents) override {
    return volume_->stage_extents(commit_sequence_, std::move(extents));
  }

  Future<Result<RootState>> commit_writes(Sequence acknowledged_sequence) override {
    const Result<CommitState> state =
        co_await volume_->commit_extents(commit_sequence_, acknowledged_sequence);
    CO_RETURN_IF_ERROR(state);
    co_return make_root_state();
  }

  Future<Result<RootState>> wait_for_change(RootState known) override {
    while (true) {
      CO_RETURN_IF_ERROR(volume_->get_failure());
      const RootState state = make_root_state();
      if (state.version != known.version || state.host_share_bytes != known.host_share_bytes) {
        co_return state;
      }
      Future<CommitState> commit = volume_->wait_for_commit(known.version);
      Future<> group_change = clients_.groups.wait_for_change();
      co_await wait_for_any(commit, group_change);
    }
  }

  void record_anchor(RootVersion version) override { volume_->record_anchor(version); }
  Future<Status> collect_before_release() override { return volume_->collect_before_release(); }
  void set_rate(const VolumeRate& rate) override { store_->set_rate(rate); }
  Future<BackendThrottling> wait_for_throttling() override { return store_->wait_for_throttling(); }

 private:
  RootState make_root_state() const {
    const CommitState state = volume_->get_commit_state();
    return {state.version, state.destaged_sequence, state.acknowledged_sequence,
            clients_.groups.get_space().host_share_bytes};
  }

  HostClients clients_;
  VolumeOptions options_;
  Sequence commit_sequence_{};
  std::unique_ptr<PacedStripeStore> store_;
  std::unique_ptr<RootRegister> root_register_;
  std::unique_ptr<StripeVolume> volume_;  // Null until the root is acquired.
};

}  // namespace

std::unique_ptr<CommittingVolume> create_held_volume(HostClients clients, GroupId root_group_id,
                                                     VolumeOptions options) {
  return std::make_unique<HeldVolume>(clients, root_group_id, std::move(options));
}

}  // namespace twinblk::stripe
