// Silence, stalls and slowness of the hosts that store copies. See docs/design/failover.md.

#include <gmock/gmock.h>

#include "base/probe.h"
#include "metadata/lease/witness_host.h"
#include "proto/mirror.pb.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

class HeartbeatTest : public ScriptedFixture {
 protected:
  void start_hosts(std::size_t host_count, std::size_t rack_count) {
    options.host_count = host_count;
    options.rack_count = rack_count;
    options.storage_rack_count = 3;
    start_cluster();
    ASSERT_OK(write_block(*owner, 0, 1));
    simulator->run_for(3s);
    initial_counts_ = get_probe_counts();
  }

  std::uint64_t count_events(const std::string& probe_name) {
    return get_probe_counter(probe_name) - initial_counts_[probe_name];
  }
  std::uint64_t count_seals() { return count_events("host.live_fragment_sealed"); }

  Duration measure_write() {
    const Duration start_time = simulator->get_elapsed_time();
    EXPECT_TRUE(write_block(*owner, 0, 2).is_ok());
    return simulator->get_elapsed_time() - start_time;
  }

  // Writes every 10 ms, and calls `before_write` with the time since the start.
  void write_serially(Duration duration, const std::function<void(Duration)>& before_write = {}) {
    const Duration start_time = simulator->get_elapsed_time();
    Future<Status> write;
    for (Duration elapsed_time{}; elapsed_time < duration; elapsed_time += 10ms) {
      if (before_write) {
        before_write(elapsed_time);
      }
      if (!write.is_pending() && SimulatedCluster::is_running(*owner)) {
        write = get_guest(*owner).write_blocks({0, 1}, 2);
      }
      simulator->run_for(start_time + elapsed_time + 10ms - simulator->get_elapsed_time());
    }
  }

  void pause_periodically(SimulatedNode& host, Duration pause, Duration period, Duration duration) {
    write_serially(duration, [&](Duration elapsed_time) {
      cluster->set_paused(host, elapsed_time % period < pause);
    });
    cluster->set_paused(host, false);
  }

  void set_latency_of_other_hosts(Duration latency) {
    for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      cluster->get_fabric().set_extra_latency(host->name, host == owner ? 0ms : latency);
    }
  }

  void expect_report(const testing::Matcher<std::string>& matcher) {
    const Result<admin::v1::ClusterStatus> status = run_operation(cluster->get_status());
    EXPECT_THAT(status->warnings(), Contains(matcher));
    admin::v1::ShowVolumeRequest request;
    request.set_name(kVolumeName);
    const auto volume = run_operation(cluster->call_manager(&Manager::show_volume, request, 5s));
    EXPECT_THAT(volume->problem(), matcher);
  }

 private:
  decltype(get_probe_counts()) initial_counts_;
};

TEST_F(HeartbeatTest, IdleAndTimelyHostsSendNoHeartbeat) {
  start_hosts(6, 3);
  simulator->run_for(10s);
  write_serially(10s);
  EXPECT_EQ(count_events("mirror.heartbeat_sent"), 0U);
}

class SilentMirrorTest : public HeartbeatTest, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override { start_hosts(GetParam(), 3); }

  void expect_replacement() {
    EXPECT_LT(measure_write() / 1ms, 200);
    EXPECT_NE(&find_current_mirror(), mirror);
    EXPECT_EQ(count_seals(), 1U);
  }
};
INSTANTIATE_TEST_SUITE_P(HostCounts, SilentMirrorTest, testing::Values(3, 12));

TEST_P(SilentMirrorTest, PauseStallsAWriteForLessThan200Ms) {
  cluster->set_paused(*mirror, true);
  expect_replacement();
}

TEST_P(SilentMirrorTest, PartitionOfRequestsStallsAWriteForLessThan200Ms) {
  cluster->get_fabric().set_link_blocked(owner->name, mirror->name, true);
  expect_replacement();
}

TEST_P(SilentMirrorTest, PartitionOfResponsesStallsAWriteForLessThan200Ms) {
  cluster->get_fabric().set_link_blocked(mirror->name, owner->name, true);
  expect_replacement();
}

TEST_P(SilentMirrorTest, LossOfItsRackStallsAWriteForLessThan200Ms) {
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    if (host->rack == mirror->rack) {
      cluster->crash_node(*host, CrashMode::kPowerLoss);
    }
  }
  expect_replacement();
  EXPECT_EQ(count_events("mirror.manager_asked_about_silence"), 0U);
}

TEST_P(SilentMirrorTest, SchedulingDelaysBelow100MsSealNothing) {
  pause_periodically(*mirror, 99ms, 2530ms, 15s);
  pause_periodically(*mirror, 99ms, 410ms, 5s);
  pause_periodically(*owner, 99ms, 110ms, 5s);
  EXPECT_GT(count_events("mirror.heartbeat_sent"), 0U);
  EXPECT_EQ(count_seals(), 0U);
  EXPECT_EQ(count_events("host.lease_taken_over"), 0U);
}

TEST_P(SilentMirrorTest, SuddenDelayOfAllPartnersSealsNothing) {
  set_latency_of_other_hosts(200ms);
  write_serially(10s);
  EXPECT_EQ(count_seals(), 0U);
}

TEST_P(SilentMirrorTest, OneEarlierDelayDoesNotLengthenTheStall) {
  cluster->get_fabric().set_extra_latency(mirror->name, 55ms);
  ASSERT_GT(measure_write(), 100ms);
  cluster->get_fabric().set_extra_latency(mirror->name, {});
  write_serially(300ms);
  cluster->set_paused(*mirror, true);
  expect_replacement();
}

// It cannot tell the mirror's silence from a queue in its own link.
TEST_P(SilentMirrorTest, OwnerThatHearsNobodyKeepsItsFragment) {
  cluster->get_fabric().set_extra_latency(owner->name, 200ms);
  write_serially(10s);
  EXPECT_GT(count_events("mirror.silence_not_confirmed"), 0U);
  EXPECT_EQ(count_seals(), 0U);
}

TEST_F(HeartbeatTest, OwnerThatHearsFewPartnersAsksAManagerWithin200Ms) {
  start_hosts(6, 6);
  const SimulatedNode& spare = find_spare_host();
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    cluster->get_fabric().set_link_blocked(owner->name, host->name,
                                           host != owner && host != &spare);
  }
  EXPECT_LT(measure_write() / 1ms, 200);
  EXPECT_EQ(&find_current_mirror(), &spare);
  EXPECT_GT(count_events("mirror.manager_asked_about_silence"), 0U);
}

TEST_F(HeartbeatTest, PauseAfterTheLossOfTheThirdRackStallsAWriteForLessThan200Ms) {
  start_hosts(9, 3);
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    if (host->rack != mirror->rack && host->rack != owner->rack) {
      cluster->crash_node(*host, CrashMode::kPowerLoss);
    }
  }
  cluster->set_paused(*mirror, true);
  EXPECT_LT(measure_write() / 1ms, 200);
}

TEST_F(HeartbeatTest, OnlyOtherHostIsSealedOnceAndUsedAgainAfterItsPause) {
  start_hosts(2, 2);
  cluster->set_paused(*mirror, true);
  Future<Status> write = get_guest(*owner).write_blocks({0, 1}, 3);
  simulator->run_for(1500ms);
  EXPECT_FALSE(write.is_ready());
  EXPECT_EQ(count_seals(), 1U);
  EXPECT_GT(count_events("mirror.manager_asked_about_silence"), 0U);
  cluster->set_paused(*mirror, false);
  ASSERT_OK(run_operation(std::move(write), 1s));
  write_serially(5s);
  EXPECT_EQ(count_seals(), 1U);
}

TEST_F(HeartbeatTest, SlowLinkToTheOnlyOtherHostIsReportedWithBothHosts) {
  start_hosts(2, 2);
  set_latency_of_other_hosts(30ms);
  write_serially(10s);
  EXPECT_EQ(count_seals(), 0U);
  expect_report(HasSubstr("the link and the CPU time of host0 and host1"));
}

TEST_F(HeartbeatTest, HungDeviceThatAnswersHeartbeatsStallsAWriteForLessThan200Ms) {
  start_hosts(3, 3);
  // An earlier delay of the other copy's device does not excuse it.
  set_device_latency(*owner, 100ms);
  ASSERT_GE(measure_write(), 100ms);
  owner->devices.front()->get_options() = {};
  write_serially(500ms);
  set_device_latency(*mirror, 1h);
  EXPECT_LT(measure_write() / 1ms, 200);
  EXPECT_GT(count_events("mirror.stalled_device_detected"), 0U);
  EXPECT_EQ(count_events("mirror.silent_copy_detected"), 0U);
}

TEST_F(HeartbeatTest, MirrorThatHasRecoveredReplacesAHungLocalDevice) {
  start_hosts(3, 3);
  cluster->set_paused(*mirror, true);
  ASSERT_OK(write_block(*owner, 0, 2));
  cluster->set_paused(*mirror, false);
  write_serially(3s);
  set_device_latency(*owner, 1h);
  EXPECT_LT(measure_write() / 1ms, 250);
}

TEST_F(HeartbeatTest, WritesCompleteAlthoughTheDevicesOfAllPartnersTakeSeconds) {
  start_hosts(18, 9);
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    set_device_latency(*host, host == owner ? 100us : 2500ms);
  }
  EXPECT_LT(measure_write() / 1s, 19);
  EXPECT_LT(measure_write() / 1ms, 2600);
}

TEST_F(HeartbeatTest, MirrorWithASlowLinkIsReplacedOnceAndNamed) {
  start_hosts(3, 3);
  cluster->get_fabric().set_extra_latency(mirror->name, 10ms);
  write_serially(5s);
  EXPECT_NE(&find_current_mirror(), mirror);
  write_serially(20s);
  EXPECT_EQ(count_seals(), 1U);
  expect_report(HasSubstr("a copy was replaced, because the link to " + mirror->name));
}

TEST_F(HeartbeatTest, ThrottledMirrorIsReplacedOnceAndNamed) {
  start_hosts(3, 3);
  pause_periodically(*mirror, 50ms, 100ms, 5s);
  EXPECT_NE(&find_current_mirror(), mirror);
  pause_periodically(*mirror, 50ms, 100ms, 20s);
  EXPECT_EQ(count_seals(), 1U);
  expect_report(HasSubstr(mirror->name + " is short of CPU time"));
}

TEST_F(HeartbeatTest, MirrorWithASlowDeviceIsReplacedOnceAndNamed) {
  start_hosts(3, 3);
  set_device_latency(*mirror, 40ms);
  write_serially(5s);
  EXPECT_NE(&find_current_mirror(), mirror);
  write_serially(20s);
  EXPECT_EQ(count_seals(), 1U);
  expect_report(HasSubstr("the cache device of " + mirror->name));
  simulator->run_for(60s);
  EXPECT_THAT(run_operation(cluster->get_status())->warnings(), testing::IsEmpty());
}

TEST_F(HeartbeatTest, OnePauseDuringAComparisonDoesNotMakeAMirrorSlow) {
  start_hosts(3, 3);
  cluster->get_fabric().set_extra_latency(mirror->name, 10ms);
  while (count_events("mirror.peers_compared") == 0) {
    ASSERT_OK(write_block(*owner, 0, 2));
  }
  cluster->get_fabric().set_extra_latency(mirror->name, {});
  simulator->run_for(100ms);
  cluster->get_fabric().set_partitioned(owner->name, mirror->name, true);
  simulator->run_for(500ms);
  cluster->get_fabric().heal_partitions();
  simulator->run_for(4s);
  EXPECT_EQ(count_events("mirror.slow_copy_detected"), 0U);
}

TEST_F(HeartbeatTest, SlowLinkOfTheOwnerReplacesNothingAndNamesTheOwner) {
  start_hosts(4, 4);
  cluster->get_fabric().set_extra_latency(owner->name, 20ms);
  write_serially(30s);
  EXPECT_EQ(count_seals(), 0U);
  EXPECT_LE(count_events("mirror.peers_compared"), 6U);
  expect_report(testing::EndsWith("check the link and the CPU time of host0"));
}

TEST_F(HeartbeatTest, ReplacementsBackOffWhileEachNewMirrorBecomesSlow) {
  start_hosts(3, 3);
  write_serially(60s, [this](Duration elapsed_time) {
    if (elapsed_time % 100ms == 0ms) {
      set_latency_of_other_hosts({});
      cluster->get_fabric().set_extra_latency(find_current_mirror().name, 10ms);
    }
  });
  EXPECT_THAT(count_seals(), AllOf(testing::Ge(3U), testing::Le(6U)));
}

TEST_F(HeartbeatTest, MissingWitnessIsAddedWithoutASealAndLearnsTheLastCommit) {
  start_hosts(2, 2);
  const proto::Fragment before = *find_open_fragment(read_record());
  ASSERT_EQ(get_witness_host(before), "");
  SimulatedNode& third_host = cluster->add_node(NodeType::kHost, "rack2");
  simulator->run_for(5s);
  const proto::Fragment after = *find_open_fragment(read_record());
  EXPECT_EQ(after.epoch(), before.epoch());
  EXPECT_EQ(get_witness_host(after), third_host.name);
  EXPECT_EQ(count_seals(), 0U);

  proto::InspectCopyRequest request;
  request.set_volume_id(read_record().id());
  const auto report = run_operation(observer->rpc_client.call<proto::CopyReport>(
      {third_host.name, third_host.name + ":7000"}, request, {.timeout = 1s}));
  ASSERT_OK(report.get_status());
  ASSERT_EQ(report->body.fragments_size(), 1);
  EXPECT_EQ(report->body.fragments(0).committed_sequence(), before.first_sequence());
}

// The manager's ping of the holder fails, so only the mirror's heartbeats show that it runs. Its
// own connections to the mirror fail, so no renewal arrives.
TEST_F(HeartbeatTest, HolderThatAnswersHeartbeatsKeepsItsLeaseForThreeMoreSeconds) {
  start_hosts(2, 2);
  // The mirror has found the holder silent once, for longer than a heartbeat waits.
  cluster->get_fabric().set_partitioned(owner->name, mirror->name, true);
  simulator->run_for(7s);
  cluster->get_fabric().heal_partitions();
  ASSERT_OK(write_block(*owner, 0, 1));
  simulator->run_for(5s);
  for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->get_fabric().set_partitioned(owner->name, manager->name, true);
  }
  cluster->get_fabric().set_refusing_connections(mirror->name, true);
  cluster->get_fabric().reset_connections(owner->name, mirror->name);
  simulator->run_for(4s);
  EXPECT_EQ(count_events("host.lease_taken_over"), 0U);
  simulator->run_for(1500ms);
  EXPECT_EQ(count_events("host.lease_taken_over"), 1U);
}

TEST_F(HeartbeatTest, SilentHolderLosesItsLeaseWithinTwoSeconds) {
  start_hosts(3, 3);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  simulator->run_for(1900ms);
  EXPECT_EQ(read_record().lease().host(), mirror->name);
}

// Until the takeover, a crash of the mirror would leave the volume refused.
TEST_F(HeartbeatTest, EarlierPauseOfADeadHolderDoesNotDelayTheTakeover) {
  start_hosts(2, 2);
  // Only an active shard measures its scheduling delay.
  write_serially(300ms);
  // Without renewals, the mirror sends heartbeats, whose responses report the pause.
  for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->get_fabric().set_partitioned(owner->name, manager->name, true);
  }
  cluster->get_fabric().set_refusing_connections(mirror->name, true);
  cluster->get_fabric().reset_connections(owner->name, mirror->name);
  cluster->set_paused(*owner, true);
  simulator->run_for(1100ms);
  cluster->set_paused(*owner, false);
  simulator->run_for(300ms);
  cluster->get_fabric().set_refusing_connections(mirror->name, false);
  ASSERT_EQ(count_events("host.lease_taken_over"), 0U);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  simulator->run_for(1900ms);
  EXPECT_EQ(count_events("host.lease_taken_over"), 1U);
}

// A ping reports no device.
TEST_F(HeartbeatTest, HungDeviceIsReplacedWithoutHeartbeatsBeforeTheUpgradeIsFinalized) {
  options.is_finalized = false;
  start_hosts(3, 3);
  set_device_latency(*mirror, 1h);
  EXPECT_LT(measure_write() / 1ms, 1200);
  EXPECT_EQ(count_events("mirror.stalled_device_detected"), 0U);
}

TEST_F(HeartbeatTest, HostWhoseDeviceHasRecoveredIsACandidateBeforeTheUpgradeIsFinalized) {
  options.is_finalized = false;
  start_hosts(3, 3);
  for (int round = 0; round < 2; ++round) {
    SimulatedNode& slow_host = find_current_mirror();
    set_device_latency(slow_host, 60ms);
    write_serially(5s);
    EXPECT_NE(&find_current_mirror(), &slow_host) << "round=" << round;
    slow_host.devices.front()->get_options() = {};
    write_serially(15s);
  }
}

TEST_F(HeartbeatTest, PausedMirrorIsReplacedByPingsBeforeTheUpgradeIsFinalized) {
  options.is_finalized = false;
  start_hosts(3, 3);
  cluster->set_paused(*mirror, true);
  EXPECT_LT(measure_write() / 1ms, 200);
}

}  // namespace
}  // namespace twinblk
