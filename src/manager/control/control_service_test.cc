#include "manager/nodes/device_history.h"
#include "manager/test_fixture.h"

namespace twinblk {
namespace {

using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

class ControlServiceTest : public ManagerTest {
 protected:
  proto::SyncHostRequest make_sync(int host_index, std::uint64_t mark = 0) {
    auto request = make_named_request<proto::SyncHostRequest>(hosts[host_index]->options.node_name);
    request.set_incarnation(hosts[host_index]->options.incarnation);
    request.set_high_water_mark(mark);
    return request;
  }

  proto::SyncHostResponse sync_host(int host_index, const proto::SyncHostRequest& request) {
    simulator.run_for(std::chrono::milliseconds(20));
    return *call_manager<proto::SyncHostResponse>(host_index, request);
  }

  proto::RegisterShardRequest make_registration(std::uint64_t incarnation) {
    auto request = make_named_request<proto::RegisterShardRequest>("host0");
    request.set_role(proto::NODE_ROLE_HOST);
    request.set_rack("rack0");
    request.set_shard_count(1);
    request.mutable_shard()->set_address("host0");
    request.mutable_shard()->set_incarnation(incarnation);
    return request;
  }

  std::vector<std::uint64_t> find_deleted(const std::vector<std::uint64_t>& volume_ids) {
    simulator.run_for(std::chrono::milliseconds(20));
    proto::FindDeletedVolumesRequest request;
    request.mutable_volume_ids()->Add(volume_ids.begin(), volume_ids.end());
    const auto response = *call_manager<proto::FindDeletedVolumesResponse>(0, request);
    return {response.deleted_volume_ids().begin(), response.deleted_volume_ids().end()};
  }

  Result<proto::VolumeView> get_volume(std::uint64_t volume_id) {
    proto::GetVolumeRequest request;
    request.set_volume_id(volume_id);
    return call_manager<proto::VolumeView>(0, request);
  }
};

TEST_F(ControlServiceTest, GenerationIncreasesForNewOrRolledBackDevice) {
  EXPECT_EQ(hosts[0]->device_generation, 1U);
  const Revision node_revision = server.read_key(make_node_key("host0")).revision;
  sync_host(0, make_sync(0, 50));
  simulator.run_for(seconds(11));
  EXPECT_EQ(server.read_key(make_node_key("host0")).revision, node_revision);

  EXPECT_EQ(start_host(0, 1, 50), 1U);
  EXPECT_EQ(start_host(0, 1, 49), 2U);
  // The rolled-back device has raised its mark as the response asked.
  const std::uint64_t raised_mark = std::uint64_t{2} << kMarkCounterBits;
  EXPECT_EQ(start_host(0, 1, raised_mark), 2U);
  EXPECT_EQ(start_host(0, 2, 49), 3U);

  EXPECT_EQ(start_host(0, 1, 60), 1U);
  EXPECT_EQ(start_host(0, 1, raised_mark + 70), 2U);
  EXPECT_EQ(start_host(0, 2, 48), 4U);
  EXPECT_EQ(start_host(0, 1, 59), 5U);
  EXPECT_EQ(start_host(0, 2, 49), 3U);
  // An image that stopped before it raised its mark regains no generation.
  EXPECT_EQ(start_host(0, 1, 59), 6U);
  EXPECT_EQ(start_host(0, 1, 59), 7U);
}

TEST_F(ControlServiceTest, StartWithoutDeviceKeepsGenerationAndMark) {
  EXPECT_EQ(start_host(0, 1, 50), 1U);
  EXPECT_EQ(start_host(0, 0, 0), 0U);
  EXPECT_EQ(start_host(0, 1, 50), 1U);
  EXPECT_EQ(start_host(0, 0, 0), 0U);
  EXPECT_EQ(start_host(0, 1, 49), 2U);
  EXPECT_EQ(start_host(0, 0, 0), 0U);
  EXPECT_EQ(start_host(0, 2, 49), 3U);
}

TEST_F(ControlServiceTest, MarksAreBatchedAndWrittenOnlyWhenChanged) {
  start_storage_nodes(3);
  const Revision revision = server.get_revision();
  for (int second = 0; second < 30; ++second) {
    for (int index = 0; index < 3; ++index) {
      sync_host(index, make_sync(index, 7));
    }
    simulator.run_for(seconds(1));
  }
  EXPECT_EQ(server.get_revision(), revision + 1);
}

TEST_F(ControlServiceTest, OlderIncarnationOverridesNeitherRegistrationNorMark) {
  proto::RegisterShardRequest delayed = make_registration(77);
  delayed.set_replaced_incarnation(hosts[0]->options.incarnation);
  const proto::SyncHostRequest old_sync = make_sync(0, 90);
  sync_host(0, old_sync);
  EXPECT_EQ(start_host(0, 2, 0), 2U);
  const Revision revision = server.get_revision();

  EXPECT_TRUE(call_manager<proto::RegisterShardResponse>(0, delayed)->has_replaced_incarnation());
  sync_host(0, old_sync);
  simulator.run_for(seconds(25));
  EXPECT_EQ(server.get_revision(), revision);
}

TEST_F(ControlServiceTest, ShardsRegisterConcurrentlyThroughLostReplies) {
  server.get_options().lost_reply_probability = 0.1;
  server.get_options().late_commit_probability = 0.1;
  FakeHost host(simulator, fabric, "wide", "rack0");
  host.options.shard_count = 32;
  std::vector<Future<Result<proto::RegisterShardResponse>>> registrations;
  for (; host.options.shard_index < 32; ++host.options.shard_index) {
    registrations.push_back(host.client.register_shard(host.options, proto::NODE_ROLE_HOST, 1, 0));
  }
  for (auto& registration : registrations) {
    EXPECT_EQ(simulator.run_until_ready(registration)->device_generation(), 1U);
  }
  EXPECT_TRUE(is_fully_registered(*parse_record<proto::NodeRecord>(server.read_key("nodes/wide"))));
}

TEST_F(ControlServiceTest, LayoutChangesOnlyAfterRemoval) {
  proto::RegisterShardRequest request = make_registration(77);
  request.set_replaced_incarnation(hosts[0]->options.incarnation);
  request.set_shard_count(2);
  request.mutable_shard()->set_format_id(1);
  EXPECT_EQ(get_code(call_manager<proto::RegisterShardResponse>(0, request)),
            ErrorCode::kInvalidArgument);
  ASSERT_TRUE(run_command(&Manager::remove_node, "host0").is_ok());
  EXPECT_EQ(call_manager<proto::RegisterShardResponse>(0, request)->device_generation(), 2U);
}

TEST_F(ControlServiceTest, RequestMustMatchCertificate) {
  proto::RegisterShardRequest registration = make_registration(77);
  EXPECT_EQ(get_code(call_manager<proto::RegisterShardResponse>(1, registration)),
            ErrorCode::kPermissionDenied);
  registration.set_role(proto::NODE_ROLE_STORAGE);
  EXPECT_EQ(get_code(call_manager<proto::RegisterShardResponse>(0, registration)),
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_code(call_manager<proto::SyncHostResponse>(1, make_sync(0))),
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_code(call_manager<proto::VolumeView>(1, make_lease_update(0, create_volume("a")))),
            ErrorCode::kPermissionDenied);
}

TEST_F(ControlServiceTest, SyncReturnsOnlyWhatTheHostLacks) {
  const std::uint64_t volume_id = create_served_volume("a");
  EXPECT_THAT(sync_host(2, make_sync(2)).volumes(), IsEmpty());
  proto::SyncHostRequest request = make_sync(1);
  const proto::SyncHostResponse first = sync_host(1, request);
  ASSERT_EQ(first.volumes_size(), 1);
  EXPECT_THAT(first.partners(), UnorderedElementsAre("host0", "host2"));
  (*request.mutable_known_volume_revisions())[volume_id] = first.volumes(0).revision();
  for (const proto::NodeRecord& node : first.nodes()) {
    (*request.mutable_known_node_revisions())[node.name()] = node.revision();
  }
  EXPECT_THAT(sync_host(1, request).volumes(), IsEmpty());
  EXPECT_THAT(sync_host(1, request).nodes(), IsEmpty());

  ASSERT_TRUE(run_command(&Manager::drain_node, "host2").is_ok());
  const proto::SyncHostResponse last = sync_host(1, request);
  EXPECT_THAT(last.partners(), ElementsAre("host0"));
  EXPECT_EQ(last.nodes_size(), 1);
}

TEST_F(ControlServiceTest, OnlyAllocatedAndDeletedIdsAreReported) {
  EXPECT_THAT(find_deleted({0, 1}), IsEmpty());
  const std::uint64_t deleted_id = create_volume("a");
  const std::uint64_t live_id = create_volume("b");
  const std::uint64_t unreadable_id = create_volume("c");
  ASSERT_TRUE(server.commit({.mutations = {{make_volume_key(unreadable_id), "\xff"}}}).is_ok());
  ASSERT_TRUE(run_command(&Manager::delete_volume, "a").is_ok());
  const std::uint64_t foreign_id = deleted_id ^ (std::uint64_t{1} << kVolumeCounterBits);

  EXPECT_THAT(find_deleted({deleted_id, live_id, unreadable_id, unreadable_id + 1, foreign_id}),
              ElementsAre(deleted_id));
  EXPECT_EQ(get_code(get_volume(deleted_id)), ErrorCode::kNotFound);
  EXPECT_EQ(get_code(get_volume(foreign_id)), ErrorCode::kUnavailable);
  proto::SyncHostRequest request = make_sync(0);
  (*request.mutable_known_volume_revisions())[deleted_id] = 1;
  EXPECT_THAT(sync_host(0, request).deleted_volume_ids(), ElementsAre(deleted_id));
}

TEST_F(ControlServiceTest, RecentDeletionIsReportedWithoutBeingRequested) {
  const std::uint64_t deleted_id = create_volume("a");
  create_served_volume("b");
  ASSERT_TRUE(run_command(&Manager::delete_volume, "a").is_ok());
  simulator.run_for(seconds(1));
  const auto response =
      call_manager<proto::FindDeletedVolumesResponse>(0, proto::FindDeletedVolumesRequest());
  EXPECT_THAT(response->recently_deleted_ids(), ElementsAre(deleted_id));
}

TEST_F(ControlServiceTest, LaggingCacheNeverReportsNewVolumeAsDeleted) {
  server.get_options().max_watch_lag = seconds(1);
  for (int index = 0; index < 20; ++index) {
    EXPECT_THAT(find_deleted({create_volume(fmt::format("v{}", index))}), IsEmpty());
  }
}

TEST_F(ControlServiceTest, CacheRecoversFromOutageAndCompaction) {
  TestManager other(simulator, fabric, server, "manager1");
  const std::uint64_t volume_id = create_volume("a");
  first_manager->store.set_available(false);
  simulator.run_for(seconds(10));
  EXPECT_EQ(get_code(call_manager<proto::SyncHostResponse>(0, make_sync(0))),
            ErrorCode::kUnavailable);
  const auto deletion = make_named_request<api::DeleteVolumeRequest>("a");
  ASSERT_TRUE(wait_for(other.manager->delete_volume(deletion, kTestTimeout)).is_ok());
  server.compact_history();
  first_manager->store.set_available(true);
  simulator.run_for(seconds(10));
  EXPECT_THAT(find_deleted({volume_id}), ElementsAre(volume_id));
}

TEST_F(ControlServiceTest, MirrorTakesLeaseOnlyFromSilentHolder) {
  const std::uint64_t volume_id = create_served_volume("a");
  EXPECT_EQ(get_code(acquire_lease(1, volume_id)), ErrorCode::kFailedPrecondition);
  hosts[0]->loop.pause();
  EXPECT_EQ(get_code(acquire_lease(2, volume_id)), ErrorCode::kPermissionDenied);
  const proto::VolumeView view = *acquire_lease(1, volume_id);
  EXPECT_EQ(view.volume().lease().host(), "host1");
  EXPECT_EQ(view.volume().revision(), read_record(volume_id).revision());
  hosts[0]->loop.resume();
  EXPECT_EQ(get_code(reconfigure_log(0, volume_id, 5, {0, 2})), ErrorCode::kFenced);
}

TEST_F(ControlServiceTest, LeaseUpdateTakesOneStoreRoundTrip) {
  const std::uint64_t volume_id = create_served_volume("a");
  constexpr Duration kLatency = std::chrono::milliseconds(50);
  server.get_options().min_latency = server.get_options().max_latency = kLatency;
  const Duration start_time = simulator.get_elapsed_time();
  ASSERT_TRUE(reconfigure_log(0, volume_id, 5, {0, 2}).is_ok());
  ASSERT_TRUE(reconfigure_log(0, volume_id, 9, {0, 1}).is_ok());
  EXPECT_LT(simulator.get_elapsed_time() - start_time, 5 * kLatency);
}

TEST_F(ControlServiceTest, LeaseUpdateReturnsCurrentRecordsDespiteOutdatedCache) {
  const std::uint64_t volume_id = create_served_volume("a");
  simulator.run_for(seconds(1));
  server.get_options().max_watch_lag = seconds(1000);
  auto node = *parse_record<proto::NodeRecord>(server.read_key("nodes/host1"));
  node.mutable_shards(0)->set_device_generation(9);
  ASSERT_TRUE(server.commit({.mutations = {{"nodes/host1", node.SerializeAsString()}}}).is_ok());
  EXPECT_EQ(acquire_lease(0, volume_id)->nodes(1).shards(0).device_generation(), 9U);

  proto::VolumeRecord record = read_record(volume_id);
  record.set_epoch(100);
  ASSERT_TRUE(
      server.commit({.mutations = {{make_volume_key(volume_id), record.SerializeAsString()}}})
          .is_ok());
  EXPECT_EQ(acquire_lease(0, volume_id)->volume().epoch(), 101U);
}

TEST_F(ControlServiceTest, ClientLeavesDeadManagerAtOnceAndPausedOneAfterTimeout) {
  TestManager paused(simulator, fabric, server, "manager1");
  paused.loop.pause();
  for (int client_index = 0; client_index < 10; ++client_index) {
    ManagerClient client(hosts[0]->loop, hosts[0]->rpc_client,
                         {{"dead", "dead"}, {"manager1", "manager1"}, {"manager0", "manager0"}});
    const auto call = [&] {
      return wait_for(client.call<proto::SyncHostResponse>(make_sync(0), seconds(1)));
    };
    EXPECT_THAT(get_code(call()), ::testing::AnyOf(ErrorCode::kOk, ErrorCode::kTimeout));
    EXPECT_TRUE(call().is_ok());
  }
}

TEST_F(ControlServiceTest, RegistrationDeliversTheRevocationsThatTheNodeHasMissed) {
  auto revocation = make_named_request<api::UpdateRevocationRequest>("stolen");
  revocation.set_is_revoked(true);
  ASSERT_TRUE(wait_for(get_manager().update_revocation(revocation, kTestTimeout)).is_ok());
  RevocationStore store;
  ShardOptions options = hosts[0]->options;
  options.revocations = &store;
  const auto register_shard = [&] {
    return wait_for(hosts[0]->client.register_shard(options, proto::NODE_ROLE_HOST, 1, 0));
  };
  EXPECT_TRUE(register_shard()->has_revocations());
  EXPECT_THAT(list_revoked_names(store.get_record()), ::testing::ElementsAre("stolen"));
  EXPECT_FALSE(register_shard()->has_revocations());
}

}  // namespace
}  // namespace twinblk
