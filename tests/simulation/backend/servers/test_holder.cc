#include "test_holder.h"

#include <fmt/ranges.h>

#include "backend/root/root_client.h"

namespace twinblk::stripe::testing {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(60);

std::unique_ptr<RootRegister> open_register(TestClient& client, const TestVolumeRecord& record) {
  return create_root_register(client.loop, client.rpc_client, *client.groups, record.id,
                              record.root_group_id);
}

}  // namespace

TestVolumeRecord create_test_volume(StripeCluster& cluster, VolumeId volume_id) {
  const TestVolumeRecord record{volume_id, *cluster.get_controller().choose_root_group()};
  const auto client = cluster.create_client("operator", "manager");
  const Status status =
      cluster.get_simulator().run_until_ready(open_register(*client, record)->create_root());
  CHECK(status.is_ok(), "{}", status);
  return record;
}

Status delete_test_volume(StripeCluster& cluster, const TestVolumeRecord& record) {
  const auto client = cluster.create_client("operator", "manager");
  return cluster.get_simulator().run_until_ready(
      limit_duration(client->loop, kTimeout,
                     commit_tombstone(client->loop, client->rpc_client, *client->groups, record.id,
                                      record.root_group_id)));
}

Status check_test_volume(StripeCluster& cluster, const TestVolumeRecord& record) {
  const auto client = cluster.create_client("operator", "manager");
  const auto store = client->stripes.open_store(record.id, Epoch{});
  const auto root_register = open_register(*client, record);
  const Result<CheckReport> report = cluster.get_simulator().run_until_ready(
      limit_duration(client->loop, kTimeout, check_volume(*store, *root_register)));
  RETURN_IF_ERROR(report);
  if (!report->is_consistent() || !report->is_fully_redundant()) {
    return make_error(ErrorCode::kCorruption, "volume_id={} has missing_unit_count={}: {}",
                      record.id, report->missing_unit_count, fmt::join(report->problems, "; "));
  }
  return {};
}

TestHolder::TestHolder(TestClient& client, TestVolumeRecord& record)
    : client_(client),
      record_(record),
      epoch_(record.epoch = Epoch{to_integer(record.epoch) + 1}),
      store_(client.stripes.open_store(record.id, epoch_)),
      root_register_(open_register(client, record)) {
  store_->set_rate({.paid_iops = 10'000, .weight = 10'000});
}

Future<Status> TestHolder::acquire_root() {
  co_await client_.groups->read_current_groups();
  const VolumeOptions options{.volume_id = record_.id,
                              .epoch = epoch_,
                              .requirement = record_.requirement,
                              .memory = create_map_memory(64 * kMiB),
                              .stripe_data_page_count = record_.stripe_data_page_count};
  Result<std::unique_ptr<StripeVolume>> volume =
      co_await open_stripe_volume(client_.loop, *store_, *root_register_, options);
  CO_RETURN_IF_ERROR(volume);
  volume_ = *std::move(volume);
  anchoring_ = anchor_commits();
  co_return Status();
}

Future<Status> TestHolder::commit_extents(std::vector<Extent> extents) {
  const Sequence sequence{to_integer(volume_->get_commit_state().destaged_sequence) + 1};
  const Status status = co_await volume_->stage_extents(sequence, std::move(extents));
  CO_RETURN_IF_ERROR(status);
  Future<Result<CommitState>> commit = volume_->commit_extents(sequence, sequence);
  const Result<CommitState> state = co_await commit;
  store_anchor();
  co_return state.get_status();
}

void TestHolder::store_anchor() {
  if (record_.epoch == epoch_) {
    const CommitState state = volume_->get_commit_state();
    record_.requirement = {state.version, state.destaged_sequence};
    volume_->record_anchor(state.version);
  }
}

Future<> TestHolder::anchor_commits() {
  while (volume_->get_failure().is_ok()) {
    store_anchor();
    volume_->set_closed_groups(client_.groups->list_closed_groups());
    Future<CommitState> commit = volume_->wait_for_commit(volume_->get_commit_state().version);
    Future<> group_change = client_.groups->wait_for_change();
    co_await wait_for_any(commit, group_change);
  }
}

}  // namespace twinblk::stripe::testing
