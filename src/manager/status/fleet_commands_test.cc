#include "manager/test_fixture.h"

namespace twinblk {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

class FleetCommandsTest : public ManagerTest {
 protected:
  FleetCommandsTest() { start_storage_nodes(4); }

  void expect_problem(const std::string& expected_health, const std::string& expected_text) {
    const api::ClusterStatus status = get_status();
    EXPECT_EQ(status.health(), expected_health) << expected_text;
    EXPECT_THAT(status.problems(), Contains(HasSubstr(expected_text)));
  }
};

TEST_F(ManagerTest, StatusWithoutStorageNodesIsNotReady) {
  EXPECT_FALSE(get_status().is_backend_ready());
  EXPECT_EQ(get_status().health(), "critical");
}

TEST_F(FleetCommandsTest, HealthyClusterListsEveryNode) {
  create_served_volume("a");
  const api::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "ok");
  EXPECT_TRUE(status.is_backend_ready());
  EXPECT_EQ(status.dirty_bytes(), kMiB);
  EXPECT_EQ(status.nodes_size(), 8);
  EXPECT_THAT(status.nodes(), ::testing::Each(::testing::Property(&api::Node::state, "up")));
}

TEST_F(FleetCommandsTest, HolderReportCanDegradeHealth) {
  create_served_volume("a");
  proto::VolumeReport& report = *hosts[0]->report.mutable_volumes(0);
  report.set_single_copy_bytes(4096);
  expect_problem("degraded", "4096 dirty bytes have one copy");
  report.set_problem("the mirror is slow");
  expect_problem("degraded", "the mirror is slow");
  hosts[0]->report.clear_volumes();
  expect_problem("degraded", "host0 has not recovered");
}

TEST_F(FleetCommandsTest, UnverifiedCopyDegradesHealth) {
  create_served_volume("a");
  hosts[1]->report.set_device_error("I/O error");
  expect_problem("degraded", "failed cache device");
  start_host(1);
  expect_problem("degraded", "host1 is not verified");
  start_host(1, 2);
  expect_problem("degraded", "replaced or rolled back");
  hosts.erase(0);
  expect_problem("critical", "volume a is refused");
}

TEST_F(FleetCommandsTest, StatusAnswersWithoutStore) {
  server.set_available(false);
  expect_problem("degraded", "etcd");
  EXPECT_FALSE(get_status().is_metadata_available());
  EXPECT_EQ(get_status().nodes_size(), 8);
}

TEST_F(FleetCommandsTest, RemovingDeadHostRestoresHealth) {
  hosts.erase(2);
  expect_problem("degraded", "host2 is down");
  EXPECT_EQ(run_command(&Manager::remove_node, "host2")->state(), "removed");
  EXPECT_TRUE(run_command(&Manager::remove_node, "host2").is_ok());
  EXPECT_EQ(get_status().health(), "ok");
  EXPECT_EQ(get_code(run_command(&Manager::remove_node, "host9")), ErrorCode::kNotFound);
}

TEST_F(FleetCommandsTest, HostWithCopiesIsRemovedOnlyAtOperatorsRisk) {
  const std::uint64_t volume_id = create_served_volume("a");
  hosts.erase(1);
  const Revision revision = server.get_revision();
  EXPECT_EQ(get_code(run_command(&Manager::remove_node, "host1")), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(server.get_revision(), revision);

  auto request = make_named_request<api::RemoveNodeRequest>("host1");
  request.set_accept_rollback_risk(true);
  ASSERT_TRUE(wait_for(get_manager().remove_node(request, kTestTimeout)).is_ok());
  EXPECT_TRUE(read_record(volume_id).fragments(0).is_rollback_risk_accepted());
}

TEST_F(FleetCommandsTest, StorageNodeCanBeSwitchedOffAfterRemoval) {
  EXPECT_THAT(run_command(&Manager::drain_node, "storage1").get_status().get_message(),
              HasSubstr("2 racks"));
  restart_manager();
  ASSERT_TRUE(run_command(&Manager::remove_node, "storage0").is_ok());
  storage_nodes[0].reset();
  // The members confirm the groups' last versions. No replacement begins this early.
  simulator.run_for(std::chrono::seconds(1));
  EXPECT_THAT(get_status().problems(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace twinblk
