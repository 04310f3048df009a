// A clone has no reference until its parent is destaged, so nothing may depend on it before (B10).

#include "clone_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

// "first" is a clone of source@a whose creation has timed out.
class IncompleteCloneTest : public CloneFixture {
 protected:
  void SetUp() override {
    start_cluster();
    set_destage_enabled(false);
    create_snapshot("source@a");
    ASSERT_EQ(run_briefly(&Manager::create_volume, make_clone_request("first", "source@a")),
              ErrorCode::kTimeout);
  }

  void set_destage_enabled(bool is_enabled) {
    cluster->set_units_reachable(cluster->get_node("host0"), is_enabled);
  }

  template <typename Request, typename Response>
  ErrorCode run_briefly(SimulatedCluster::AdminMethod<Request, Response> method,
                        const Request& request) {
    return simulator.run_until_ready(cluster->call_manager(method, request, 3s))
        .get_status()
        .get_code();
  }
};

TEST_F(IncompleteCloneTest, IsShownAsIncompleteAndItsSnapshotWaitsForItsReference) {
  EXPECT_EQ(apply_command(&Manager::show_volume, "first").state(), "incomplete");
  api::CreateSnapshotsRequest request;
  request.add_names("first@b");
  ASSERT_EQ(run_briefly(&Manager::create_snapshots, request), ErrorCode::kTimeout);

  set_destage_enabled(true);
  create_snapshot("first@b");
  EXPECT_EQ(apply_command(&Manager::show_volume, "first").state(), "detached");
  attach_new_clone("second", "first@b");
  apply_command(&Manager::delete_snapshot, "source@a");
  simulator.run_for(20s);
  EXPECT_EQ(read_blocks("second", {0, 256}), 1);
}

TEST_F(IncompleteCloneTest, FailingCreationKeepsTheVolumeThatHasTakenItsName) {
  // An earlier release let an export give it a reference, so that its record outlives its deletion.
  const std::string key = make_volume_key(apply_command(&Manager::show_volume, "first").id());
  SimulatedMetadataServer& etcd = cluster->get_metadata_server();
  proto::VolumeRecord record;
  ASSERT_TRUE(record.ParseFromString(*etcd.read_key(key).value));
  record.set_may_have_references(true);
  Transaction transaction{.mutations = {{key, record.SerializeAsString()}}};
  ASSERT_OK(get_status(etcd.commit(transaction)));
  auto creation = make_request<api::CreateVolumeRequest>("data");
  creation.set_size_bytes(kMiB);
  creation.set_paid_iops(1000);
  const std::uint64_t data_id = run_command(&Manager::create_volume, creation)->id();

  auto repetition = cluster->call_manager(&Manager::create_volume,
                                          make_clone_request("first", "source@a"), kTimeout);
  simulator.run_for(100ms);
  apply_command(&Manager::delete_snapshot, "source@a");
  // The lease holder learns of the deletion, and so never adds the snapshot.
  simulator.run_for(2s);
  apply_command(&Manager::delete_volume, "first");
  auto rename = make_request<api::RenameVolumeRequest>("data");
  rename.set_new_name("first");
  ASSERT_OK(get_status(run_command(&Manager::rename_volume, rename)));
  ASSERT_FALSE(repetition.is_ready());
  set_destage_enabled(true);
  const Status error = simulator.run_until_ready(std::move(repetition)).get_status();
  EXPECT_EQ(error.get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(error.get_message(), testing::HasSubstr("a concurrent command deleted"));
  ASSERT_TRUE(etcd.read_key(key).value) << "the hidden record has not outlasted the creation";

  simulator.run_for(10s);
  const auto shown =
      run_command(&Manager::show_volume, make_request<api::ShowVolumeRequest>("first"));
  ASSERT_OK(get_status(shown));
  EXPECT_EQ(shown->id(), data_id);
}

}  // namespace
}  // namespace twinblk
