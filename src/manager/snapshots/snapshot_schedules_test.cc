#include "manager/test_fixture.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class SnapshotSchedulesTest : public ManagerTest {
 protected:
  // The manager's wall clock shows 1970-01-01T01:00:00Z at the end.
  SnapshotSchedulesTest() {
    create_volume("a");
    const auto get_unix_time_ms = [this, start = first_manager->loop.get_time()] {
      return (1h + clock_offset + (first_manager->loop.get_time() - start)) / 1ms;
    };
    first_manager->manager.reset();
    first_manager->manager =
        *start_manager(first_manager->loop, first_manager->network, first_manager->store,
                       {.node_name = "manager0",
                        .listen_address = "manager0",
                        .has_metadata_replicas = false,
                        .get_unix_time_ms = get_unix_time_ms});
  }

  void set_schedule(const std::string& name, std::uint64_t interval_seconds = 60) {
    api::SetSnapshotScheduleRequest request;
    request.mutable_schedule()->set_name(name);
    request.mutable_schedule()->set_interval_seconds(interval_seconds);
    request.mutable_schedule()->set_keep_count(100);
    ASSERT_TRUE(wait_for(get_manager().set_snapshot_schedule(request, kTestTimeout)).is_ok());
  }

  // `time` is HHMMSS.
  void create_scheduled_snapshot(std::string_view time) {
    api::CreateSnapshotsRequest request;
    request.add_names(fmt::format("a@auto-19700101T{}Z", time));
    ASSERT_TRUE(wait_for(get_manager().create_snapshots(request, kTestTimeout)).is_ok());
  }

  std::vector<std::string> list_snapshot_times() {
    std::vector<std::string> times;
    for (const KeyValue& entry : server.read_prefix("snapshots/").entries) {
      times.push_back(entry.key.substr(entry.key.size() - 7, 6));
    }
    return times;
  }

  Duration clock_offset{};
};

TEST_F(SnapshotSchedulesTest, IntervalWhoseNameWasUsedEarlierGetsASnapshot) {
  create_scheduled_snapshot("010100");
  set_schedule("a@auto");
  simulator.run_for(150s);
  EXPECT_THAT(list_snapshot_times(), ElementsAre("010000", "010100", "010101", "010200"));
}

TEST_F(SnapshotSchedulesTest, ClockThatStaysAheadCausesNoSurplusSnapshot) {
  create_scheduled_snapshot("010100");
  set_schedule("a@auto");
  simulator.run_for(30s);
  create_scheduled_snapshot("010200");
  simulator.run_for(60s);
  create_scheduled_snapshot("010300");
  simulator.run_for(60s);
  EXPECT_THAT(list_snapshot_times(), ElementsAre("010000", "010100", "010200", "010300"));
}

TEST_F(SnapshotSchedulesTest, ScheduleContinuesAfterTheClockIsCorrected) {
  clock_offset = 5h;
  set_schedule("a@auto");
  simulator.run_for(70s);
  clock_offset = 0s;
  simulator.run_for(120s);
  EXPECT_THAT(list_snapshot_times(), ElementsAre("010100", "010200", "010300", "060000", "060100"));
}

TEST_F(SnapshotSchedulesTest, ClockThatStepsBackWithinAnIntervalCausesNoSurplusSnapshot) {
  set_schedule("a@auto");
  simulator.run_for(90s);
  clock_offset = -20s;
  simulator.run_for(60s);
  EXPECT_THAT(list_snapshot_times(), ElementsAre("010000", "010100", "010200"));
}

// A FakeHost takes no snapshot.
TEST_F(SnapshotSchedulesTest, StatusReportsAFailedSnapshotUntilItsScheduleIsDeleted) {
  create_served_volume("b");
  set_schedule("b@auto");
  simulator.run_for(20s);
  EXPECT_THAT(get_status().warnings(), Contains(HasSubstr("snapshot schedule b@auto failed")));
  ASSERT_TRUE(run_command(&Manager::delete_snapshot_schedule, "b@auto").is_ok());
  simulator.run_for(20s);
  EXPECT_THAT(get_status().warnings(), ::testing::Not(Contains(HasSubstr("snapshot schedule"))));
}

TEST_F(SnapshotSchedulesTest, SchedulesThatWaitForTheirHostsDelayNoOther) {
  for (int index = 0; index < 200; ++index) {
    const std::string name = fmt::format("b{}", index / 50);
    if (index % 50 == 0) {
      create_served_volume(name);
    }
    set_schedule(fmt::format("{}@s{}", name, index), /*interval_seconds=*/3600);
  }
  create_volume("c");
  set_schedule("c@auto", /*interval_seconds=*/2);
  const auto count_snapshots = [this] {
    return std::ranges::count_if(
        server.read_prefix("snapshots/").entries,
        [](const KeyValue& entry) { return entry.key.find("auto-") != std::string::npos; });
  };
  simulator.run_for(10s);
  const std::int64_t initial_count = count_snapshots();
  EXPECT_GT(initial_count, 0);
  simulator.run_for(90s);
  EXPECT_GE(count_snapshots() - initial_count, 45);
}

}  // namespace
}  // namespace twinblk
