// The managers' wall clock stays at the start of 1970.

#include <gmock/gmock.h>

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::Contains;
using testing::ElementsAre;

class ScheduleRetentionTest : public ScriptedFixture {
 protected:
  void write_and_create_snapshot(int value) {
    ASSERT_OK(write_block(*owner, 0, value));
    api::CreateSnapshotsRequest request;
    request.add_names(fmt::format("{}@auto-1969010{}T000000Z", kVolumeName, value));
    ASSERT_OK(
        get_status(run_operation(cluster->call_manager(&Manager::create_snapshots, request, 20s))));
  }

  // Each call starts a run.
  void run_schedule() {
    api::SetSnapshotScheduleRequest request;
    request.mutable_schedule()->set_name(fmt::format("{}@auto", kVolumeName));
    request.mutable_schedule()->set_interval_seconds(60);
    request.mutable_schedule()->set_keep_count(1);
    ASSERT_OK(get_status(
        run_operation(cluster->call_manager(&Manager::set_snapshot_schedule, request, 20s))));
    simulator->run_for(20s);
  }

  std::vector<std::string> list_snapshot_dates() {
    std::vector<std::string> dates;
    for (const KeyValue& entry : cluster->get_metadata_server().read_prefix("snapshots/").entries) {
      dates.push_back(entry.key.substr(entry.key.size() - 16, 8));
    }
    return dates;
  }
};

TEST_F(ScheduleRetentionTest, LastDestagedSnapshotIsKeptUntilALaterOneIsDestaged) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_and_create_snapshot(1));
  ASSERT_NO_FATAL_FAILURE(write_and_create_snapshot(2));
  ASSERT_OK(run_operation(destage_volume()));
  set_units_reachable_from_hosts(false);
  ASSERT_NO_FATAL_FAILURE(write_and_create_snapshot(3));
  ASSERT_NO_FATAL_FAILURE(run_schedule());
  EXPECT_THAT(list_snapshot_dates(), Contains("19690102"));
  EXPECT_THAT(list_snapshot_dates(), Contains("19700101"));

  set_units_reachable_from_hosts(true);
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(write_block(*owner, 0, 4));
  ASSERT_NO_FATAL_FAILURE(run_schedule());
  EXPECT_THAT(list_snapshot_dates(), ElementsAre("19700101"));
}

TEST_F(ScheduleRetentionTest, SchedulesThatWaitForDestageStopNoOther) {
  start_cluster();
  set_units_reachable_from_hosts(false);
  ASSERT_OK(write_block(*owner, 0, 1));
  const auto set_schedule = [&](const std::string& name) {
    api::SetSnapshotScheduleRequest request;
    request.mutable_schedule()->set_name(name);
    request.mutable_schedule()->set_interval_seconds(2);
    request.mutable_schedule()->set_keep_count(1);
    EXPECT_TRUE(run_operation(cluster->call_manager(&Manager::set_snapshot_schedule, request, 20s))
                    .is_ok());
  };
  constexpr int kScheduleCount = 160;
  // The simulation's wall clock stands still, so each schedule runs once.
  for (int index = 0; index < kScheduleCount; ++index) {
    for (const int day : {1, 2}) {
      api::CreateSnapshotsRequest request;
      request.add_names(fmt::format("{}@s{}-1969010{}T000000Z", kVolumeName, index, day));
      ASSERT_TRUE(
          run_operation(cluster->call_manager(&Manager::create_snapshots, request, 20s)).is_ok());
    }
  }
  for (int index = 0; index < kScheduleCount; ++index) {
    set_schedule(fmt::format("{}@s{}", kVolumeName, index));
  }
  simulator->run_for(6s);
  EXPECT_EQ(std::ranges::count(list_snapshot_dates(), "19700101"), kScheduleCount);
}

TEST_F(ScheduleRetentionTest, RetentionDoesNotWaitForTheDestageDelay) {
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(write_and_create_snapshot(1));
  ASSERT_OK(write_block(*owner, 0, 2));
  ASSERT_NO_FATAL_FAILURE(run_schedule());
  EXPECT_THAT(list_snapshot_dates(), ElementsAre("19700101"));
}

TEST_F(ScheduleRetentionTest, StagingVolumeGetsNoSchedule) {
  start_cluster();
  api::CreateVolumeRequest creation;
  creation.set_name("incomplete-" + std::string(32, '0'));
  creation.set_size_bytes(kMiB);
  creation.set_paid_iops(100);
  ASSERT_OK(
      get_status(run_operation(cluster->call_manager(&Manager::create_volume, creation, 20s))));
  api::SetSnapshotScheduleRequest request;
  request.mutable_schedule()->set_name(creation.name() + "@auto");
  request.mutable_schedule()->set_interval_seconds(60);
  request.mutable_schedule()->set_keep_count(1);
  const Status status = get_status(
      run_operation(cluster->call_manager(&Manager::set_snapshot_schedule, request, 20s)));
  EXPECT_EQ(status.get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(status.get_message(), testing::HasSubstr("unfinished restore or import"));
}

}  // namespace
}  // namespace twinblk
