// What a host or a drive can read that it does not need; see docs/known-issues.md.

#include "backend/attachment/host_backend.h"
#include "clone_fixture.h"
#include "metadata/manager_client.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

class AccessLimitsTest : public CloneFixture {
 protected:
  std::shared_ptr<SimulatedNetwork> create_network(const std::string& host) {
    return std::make_shared<SimulatedNetwork>(cluster->get_fabric(), cluster->get_operator_loop(),
                                              PeerIdentity{host, "host"});
  }
};

TEST_F(AccessLimitsTest, HostOfACloneReadsNoLaterWriteOfItsParent) {
  start_cluster();
  create_snapshot("source@s");
  attach_new_clone("clone", "source@s", "host1");
  write_blocks("source", {1024, 8}, 2);
  apply_command(&Manager::destage_volume, "source");
  const proto::VolumeRecord source = read_volume_records(*cluster).at(0);
  const auto can_read_write = [&](const std::string& host) {
    const std::shared_ptr<HostBackend> backend = connect_to_backend(
        cluster->get_operator_loop(), create_network(host), cluster->get_manager_endpoints());
    const std::unique_ptr<LayeredVolume> parent =
        backend->open_snapshot({VolumeId{source.id()}, source.root_group_id(), kRemainingStateId});
    const Result<std::vector<Extent>> extents = simulator.run_until_ready(
        limit_duration(cluster->get_operator_loop(), 10s, parent->read({1024, 8})));
    return extents.is_ok() && !extents->front().is_zero();
  };
  // host2 has no clone, so its read exceeds the limit.
  const std::array<std::string, 2> hosts{"host1", "host2"};
  expect_at_most("reading_host_count",
                 static_cast<double>(std::ranges::count_if(hosts, can_read_write)), 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST_F(AccessLimitsTest, HostReadsNoRecordOfAVolumeThatItHasNeverServed) {
  start_cluster();
  const std::shared_ptr<SimulatedNetwork> network = create_network("unrelated");
  RpcClient client(cluster->get_operator_loop(), *network);
  ManagerClient manager(cluster->get_operator_loop(), client, cluster->get_manager_endpoints());
  proto::GetVolumeRequest request;
  request.set_volume_id(read_volume_records(*cluster).at(0).id());
  const auto view = simulator.run_until_ready(manager.call<proto::VolumeView>(request, kTimeout));
  EXPECT_FALSE(view.is_ok() && view->has_capability());
  expect_at_most("read_record_count", view.is_ok() && view->volume().name() == "source" ? 1 : 0, 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST_F(AccessLimitsTest, DrivesKeepNoWrappedKeyOfADeletedVolume) {
  start_cluster();
  simulator.run_for(3s);
  const std::string wrapped_key = read_volume_records(*cluster).at(0).log_key().wrapped_bytes();
  ASSERT_FALSE(wrapped_key.empty());
  delete_volume("source");
  expect_nothing_leaked();
  simulator.run_for(options.scrub_interval);
  const auto has_key = [&wrapped_key](const auto& block) {
    return !std::ranges::search(block.second.get_bytes(), std::as_bytes(std::span(wrapped_key)))
                .empty();
  };
  int drive_count = 0;
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    for (const std::unique_ptr<SimulatedDevice>& device : node->devices) {
      drive_count += std::ranges::any_of(device->take_snapshot(), has_key) ? 1 : 0;
    }
  }
  EXPECT_EQ(drive_count, 0);
}

}  // namespace
}  // namespace twinblk
