// What a command costs in etcd, alone and among many.

#include "manager/operation.h"
#include "manager/test_fixture.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

class CommandStormTest : public ManagerTest {
 protected:
  static constexpr Duration kCommitLatency = 20ms;

  // Returns each command's code.
  template <typename Response>
  std::map<ErrorCode, int> count_results(std::vector<Future<Result<Response>>>& commands) {
    std::map<ErrorCode, int> counts;
    for (Future<Result<Response>>& command : commands) {
      ++counts[get_code(simulator.run_until_ready(command))];
    }
    return counts;
  }

  void create_volumes(int count) {
    std::vector<Future<Result<api::Volume>>> creations;
    creations.reserve(static_cast<std::size_t>(count));
    for (int index = 0; index < count; ++index) {
      creations.push_back(
          get_manager().create_volume(make_creation(get_name(index)), kTestTimeout));
    }
    ASSERT_EQ(count_results(creations)[ErrorCode::kOk], count);
  }

  static std::string get_name(int index) { return fmt::format("v{}", index); }
};

TEST_F(CommandStormTest, AttachSharesTheBarrierOfItsRevocationCheck) {
  create_volumes(1);
  simulator.run_for(1s);
  server.get_options().commit_latency = kCommitLatency;
  const Duration start_time = simulator.get_elapsed_time();
  const std::uint64_t commit_count = server.get_counters().commit_count;
  Future<Result<api::AttachVolumeResponse>> attach;
  ASSERT_TRUE(wait_for(get_manager().synchronize_revocations(false, kTestTimeout, [&] {
                attach = start_attach("v0", "host0");
              })).is_ok());
  ASSERT_TRUE(simulator.run_until_ready(attach).is_ok());
  EXPECT_EQ(server.get_counters().commit_count, commit_count + 1);
  EXPECT_LT(simulator.get_elapsed_time() - start_time, 3 * kCommitLatency);
}

TEST_F(CommandStormTest, CommandSeesEveryEarlierChangeAlthoughTheWatchLags) {
  create_volumes(1);
  TestManager other(simulator, fabric, server, "manager1");
  simulator.run_for(1s);
  server.get_options().stale_read_probability = 0.1;
  for (const Duration lag : {1ms, 30ms, 100ms, 1000ms}) {
    server.get_options().max_watch_lag = lag;
    for (int count = 0; count < 5; ++count) {
      auto request = make_named_request<api::AttachVolumeRequest>("v0");
      request.set_host("host1");
      request.set_force(true);
      ASSERT_TRUE(wait_for(other.manager->attach_volume(request, kTestTimeout)).is_ok());
      // On an outdated record, this would find nothing to change.
      ASSERT_TRUE(wait_for(start_attach("v0", "host0", /*force=*/true)).is_ok());
      const auto name = parse_record<proto::NameRecord>(server.read_key(make_name_key("v0")));
      ASSERT_EQ(read_record(name->volume_id()).attachment().host(), "host0");
    }
  }
}

TEST_F(CommandStormTest, AdmissionsToOneHostShareTheirCommits) {
  constexpr int kVolumeCount = 40;
  FakeHost& host = *hosts[0];
  host.options.max_paid_iops = 1'000'000;
  host.options.incarnation += 2;
  ASSERT_TRUE(
      wait_for(host.client.register_shard(host.options, proto::NODE_ROLE_HOST, 1, 0)).is_ok());
  create_volumes(kVolumeCount);
  server.get_options().commit_latency = kCommitLatency;
  const std::uint64_t commit_count = server.get_counters().commit_count;
  std::vector<Future<Result<api::AttachVolumeResponse>>> attaches;
  attaches.reserve(kVolumeCount);
  for (int index = 0; index < kVolumeCount; ++index) {
    attaches.push_back(start_attach(get_name(index), "host0"));
  }
  EXPECT_EQ(count_results(attaches)[ErrorCode::kOk], kVolumeCount);
  EXPECT_LE(server.get_counters().commit_count, commit_count + 5);
}

TEST_F(CommandStormTest, CreationsThroughTwoManagersGetDistinctIds) {
  constexpr int kVolumeCount = 200;
  create_volume("first");
  TestManager other(simulator, fabric, server, "manager1");
  simulator.run_for(1s);
  server.get_options().commit_latency = kCommitLatency;
  std::vector<Future<Result<api::Volume>>> creations;
  for (int index = 0; index < kVolumeCount; ++index) {
    creations.push_back((index % 2 == 0 ? get_manager() : *other.manager)
                            .create_volume(make_creation(get_name(index)), kTestTimeout));
    simulator.run_for(1ms);
  }
  std::set<std::uint64_t> ids;
  for (Future<Result<api::Volume>>& creation : creations) {
    const Result<api::Volume> volume = simulator.run_until_ready(creation);
    ASSERT_TRUE(volume.is_ok()) << volume.get_status().get_message();
    EXPECT_EQ(read_record(volume->id()).name(), volume->name());
    ids.insert(volume->id());
  }
  EXPECT_EQ(ids.size(), kVolumeCount);
}

TEST_F(CommandStormTest, ExcessCommandsQueueButNotBehindStalledOnes) {
  constexpr int kSlotCount = kMaxStormCommandCount;
  create_volumes(kSlotCount + 1);
  hosts[0]->answer = Status(ErrorCode::kTimeout, "not serving yet");
  std::vector<Future<Result<api::AttachVolumeResponse>>> stalled_attaches;
  stalled_attaches.reserve(kSlotCount);
  for (int index = 0; index < kSlotCount; ++index) {
    stalled_attaches.push_back(start_attach(get_name(index), "host0"));
  }
  Future<Result<api::AttachVolumeResponse>> attach = start_attach(get_name(kSlotCount), "host1");
  simulator.run_for(kMaxStormSlotDuration - 100ms);
  EXPECT_TRUE(hosts[1]->adopted_views.empty());
  simulator.run_for(200ms);
  ASSERT_TRUE(attach.is_ready());
  EXPECT_TRUE(attach.get_value().is_ok());
}

}  // namespace
}  // namespace twinblk
