#include <deque>
#include <functional>

#include "backend/attachment/host_backend.h"
#include "manager/binding_request.h"
#include "manager/test_fixture.h"
#include "proto/migration.pb.h"
#include "proto/root_lease.pb.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMethodCount = 12;

class CommandBindingTest : public ManagerTest {
 protected:
  struct Call {
    std::string method_name;
    std::uint64_t command_id = 0;
    std::function<bool()> run;  // Returns whether it succeeded.
  };

  CommandBindingTest() { start_storage_nodes(3); }

  template <typename Request>
  Request bind_request(Request request) {
    *request.mutable_binding() =
        *wait_for(get_manager().bind_command(make_binding_request(request), kTestTimeout));
    return request;
  }

  template <typename Request, typename Response>
  Call make_call(Future<Result<Response>> (Manager::*method)(Request, Duration),
                 const std::string& name, Request request = {}) {
    request.set_name(name);
    if (uses_bindings) {
      request = bind_request(request);
    }
    return {Request::descriptor()->name(), request.binding().command_id(),
            [=, this] { return wait_for((get_manager().*method)(request, 1s)).is_ok(); }};
  }

  Call choose_call() {
    RandomSource& random = simulator.get_random();
    const std::string volume = fmt::format("volume{}", random.generate_below(2));
    const std::string host = fmt::format("host{}", random.generate_below(3));
    api::AttachVolumeRequest attachment;
    attachment.set_host(host);
    attachment.set_force(random.generate_bool(0.5));
    api::MigrateVolumeRequest migration;
    migration.set_host(host);
    api::UpdateVolumeRequest update;
    update.set_paid_iops(1000 + random.generate_below(2));
    api::CreateImageRequest image;
    image.set_volume_name(volume);
    api::DrainNodeRequest drain;
    drain.set_mode(api::DrainNodeRequest::START);
    const std::vector<Call> calls{make_call(&Manager::create_volume, volume, make_creation(volume)),
                                  make_call(&Manager::attach_volume, volume, attachment),
                                  make_call(&Manager::detach_volume, volume),
                                  make_call(&Manager::migrate_volume, volume, migration),
                                  make_call(&Manager::abort_migration, volume),
                                  make_call(&Manager::update_volume, volume, update),
                                  make_call(&Manager::delete_volume, volume),
                                  make_call(&Manager::create_image, "image", image),
                                  make_call(&Manager::delete_image, "image"),
                                  make_call(&Manager::drain_node, "host0", drain),
                                  make_call(&Manager::undrain_node, "host0"),
                                  make_call(&Manager::remove_node, "host0")};
    return random.choose_element(calls);
  }

  std::map<std::string, Revision> list_record_revisions() {
    std::map<std::string, Revision> revisions;
    for (const char* prefix : {"volumes/", "images/", "nodes/"}) {
      for (const KeyValue& entry : server.read_prefix(prefix).entries) {
        KeyValue& known = known_entries[entry.key];
        if (entry.revision != known.revision && !is_root_lease_grant(known, entry)) {
          counted_revisions[entry.key] = entry.revision;
        }
        known = entry;
        revisions[entry.key] = counted_revisions[entry.key];
      }
    }
    return revisions;
  }

  // The managers grant root leases in the background, so one can coincide with a late call.
  static bool is_root_lease_grant(const KeyValue& earlier, const KeyValue& later) {
    if (!earlier.key.starts_with(kVolumeKeyPrefix)) {
      return false;
    }
    proto::VolumeRecord expected = *parse_record<proto::VolumeRecord>(earlier);
    const proto::VolumeRecord actual = *parse_record<proto::VolumeRecord>(later);
    if (!expected.lease().host().empty() || actual.lease().host().empty()) {
      return false;
    }
    expected.set_epoch(expected.epoch() + 1);
    expected.mutable_lease()->set_host(actual.lease().host());
    expected.mutable_lease()->set_epoch(expected.epoch());
    expected.set_needs_root_lease(true);
    expected.set_shard_key(actual.shard_key());
    expected.set_revision(actual.revision());
    return expected.SerializeAsString() == actual.SerializeAsString();
  }

  // An image needs a real snapshot.
  Future<Result<Message<proto::ChangeRootResponse>>> commit_root_changes(
      proto::ChangeRootRequest request) {
    if (!request.changes().added_snapshot_ids().empty()) {
      const auto volume = backend->open_stripe_volume(
          VolumeId{request.volume_id()}, Epoch{++root_epoch},
          read_record(request.volume_id()).root_group_id(), ThreadHint());
      const Result<RootState> root = co_await volume->acquire_root(RootVersion(), Sequence());
      CO_RETURN_IF_ERROR(root);
      const Result<ChangedRoot> changed = co_await volume->commit_changes(request.changes());
      CO_RETURN_IF_ERROR(changed);
    }
    co_return Message<proto::ChangeRootResponse>();
  }

  // The root leases that follow a command change records too. A real host releases them itself.
  void finish_root_leases() {
    simulator.run_for(1500ms);
    for (const KeyValue& entry : server.read_prefix(std::string(kVolumeKeyPrefix)).entries) {
      const proto::VolumeRecord record = *parse_record<proto::VolumeRecord>(entry);
      if (const std::string& host = record.lease().host(); !host.empty()) {
        const int host_index = host.back() - '0';
        std::ignore = acquire_lease(host_index, record.id());
        proto::UpdateLeaseRequest request = make_lease_update(host_index, record.id());
        request.mutable_release();
        std::ignore = call_manager<proto::VolumeView>(host_index, request);
      }
    }
  }

  // Runs random commands, and repeats the calls of completed ones at later times. Returns the
  // methods whose late calls changed a record.
  std::set<std::string> find_effective_late_calls() {
    for (const auto& [index, host] : hosts) {
      host->add_method<proto::AwaitDestinationRequest, proto::AdoptVolumeResponse>(
          [](auto&) { return proto::AdoptVolumeResponse(); });
      host->server.register_method<proto::ChangeRootRequest, proto::ChangeRootResponse>(
          {"manager"}, [this](const PeerIdentity&, Message<proto::ChangeRootRequest> request) {
            return commit_root_changes(std::move(request.body));
          });
    }
    std::set<std::string> method_names;
    std::deque<Call> completed_calls;
    for (int index = 0; index < 1500 && method_names.size() < kMethodCount; ++index) {
      if (const Call call = choose_call(); call.run()) {
        completed_calls.push_front(call);
        completed_calls.resize(std::min<std::size_t>(completed_calls.size(), 20));
      }
      finish_root_leases();
      for (const Call& call : completed_calls) {
        if (simulator.get_random().generate_bool(0.2)) {
          const auto revisions = list_record_revisions();
          call.run();
          if (list_record_revisions() != revisions) {
            method_names.insert(call.method_name);
          }
        }
      }
    }
    return method_names;
  }

  bool uses_bindings = true;
  std::map<std::string, KeyValue> known_entries;
  std::map<std::string, Revision> counted_revisions;
  SimulatedEventLoop backend_loop{simulator, "committer"};
  std::shared_ptr<HostBackend> backend =
      connect_to_backend(backend_loop,
                         std::make_shared<SimulatedNetwork>(fabric, backend_loop,
                                                            PeerIdentity{"committer", "manager"}),
                         {{"manager0", "manager0"}});
  std::uint64_t root_epoch = 0;
};

TEST_F(CommandBindingTest, LateCallsOfCompletedCommandsChangeNothing) {
  EXPECT_THAT(find_effective_late_calls(), ::testing::IsEmpty());
}

TEST_F(CommandBindingTest, LateCallDoesNotRecreateADeletedSchedule) {
  create_volume("volume0");
  api::SetSnapshotScheduleRequest creation;
  creation.mutable_schedule()->set_name("volume0@hourly");
  creation.mutable_schedule()->set_interval_seconds(3600);
  creation.mutable_schedule()->set_keep_count(1);
  creation = bind_request(creation);
  ASSERT_TRUE(wait_for(get_manager().set_snapshot_schedule(creation, kTestTimeout)).is_ok());
  ASSERT_TRUE(make_call(&Manager::delete_snapshot_schedule, "volume0@hourly").run());
  EXPECT_EQ(get_code(wait_for(get_manager().set_snapshot_schedule(creation, kTestTimeout))),
            ErrorCode::kFenced);
  EXPECT_THAT(server.read_prefix("snapshot_schedules/").entries, ::testing::IsEmpty());
}

TEST_F(CommandBindingTest, LateCallsOfEveryMethodTakeEffectWithoutBindings) {
  uses_bindings = false;
  EXPECT_THAT(find_effective_late_calls(), ::testing::SizeIs(kMethodCount));
}

TEST_F(CommandBindingTest, RepeatedCallSucceedsAndSupersededCallMayBeBoundAgain) {
  create_volume("volume");
  auto update = make_named_request<api::UpdateVolumeRequest>("volume");
  update.set_paid_iops(2000);
  const api::UpdateVolumeRequest first = bind_request(update);
  update.set_paid_iops(3000);
  const api::UpdateVolumeRequest second = bind_request(update);
  EXPECT_TRUE(wait_for(get_manager().update_volume(first, kTestTimeout)).is_ok());
  EXPECT_TRUE(wait_for(get_manager().update_volume(first, kTestTimeout)).is_ok());
  EXPECT_EQ(get_code(wait_for(get_manager().update_volume(second, kTestTimeout))),
            ErrorCode::kFenced);
  EXPECT_EQ(wait_for(get_manager().update_volume(bind_request(second), kTestTimeout))->paid_iops(),
            3000U);
}

TEST_F(CommandBindingTest, LateCallsOfEndedCommandsChangeNothing) {
  for (int index = 0; index < 300; ++index) {
    const Call late_call = choose_call();
    api::BindCommandRequest request;
    request.set_ended_command_id(late_call.command_id);
    ASSERT_TRUE(wait_for(get_manager().bind_command(request, kTestTimeout)).is_ok());
    const auto revisions = list_record_revisions();
    late_call.run();
    ASSERT_EQ(list_record_revisions(), revisions) << late_call.method_name;
    choose_call().run();
  }
}

TEST_F(CommandBindingTest, LateAbandonDoesNotAcceptALaterLoss) {
  create_volume("volume");
  api::AbandonStorageRequest request;
  request.set_accept_data_loss(true);
  for (const char* name : {"storage0", "storage1", "storage2"}) {
    request.add_node_names(name);
  }
  request = bind_request(request);
  ASSERT_EQ(wait_for(get_manager().abandon_storage(request, kTestTimeout))->lost_group_count(), 0U);
  storage_nodes.clear();
  start_storage_node(0);
  simulator.run_for(10s);
  const Status status = wait_for(get_manager().abandon_storage(request, kTestTimeout)).get_status();
  EXPECT_EQ(status.get_code(), ErrorCode::kFenced) << status.get_message();
  EXPECT_GT(wait_for(get_manager().abandon_storage(bind_request(request), kTestTimeout))
                ->lost_group_count(),
            0U);
}

TEST_F(CommandBindingTest, TwoCallsOfOneImageCreationDoNotRestartEachOther) {
  create_volume("volume");
  TestManager other(simulator, fabric, server, "manager1");
  auto request = make_named_request<api::CreateImageRequest>("image");
  request.set_volume_name("volume");
  request.set_request_id(7);
  const auto get_next_id = [&] {
    return parse_record<proto::ClusterRecord>(server.read_key("cluster"))->next_volume_id();
  };
  const std::uint64_t first_id = get_next_id();
  for (const auto& [index, host] : hosts) {
    host->add_method<proto::ChangeRootRequest, proto::ChangeRootResponse>(
        [](auto&) { return Status(ErrorCode::kTimeout, "the destage has not finished"); });
  }
  const auto abandoned_call = get_manager().create_image(request, kTestTimeout);
  simulator.run_for(3s);
  const auto repeated_call = other.manager->create_image(request, kTestTimeout);
  simulator.run_for(10s);
  EXPECT_EQ(get_next_id() - first_id, 1U);
  EXPECT_TRUE(abandoned_call.is_pending());
  EXPECT_TRUE(repeated_call.is_pending());
}

TEST_F(ManagerTest, ConcurrentDrainsThroughTwoManagersLeaveThreeRacks) {
  start_storage_nodes(4);
  TestManager other(simulator, fabric, server, "manager1");
  simulator.run_for(1s);
  server.get_options().min_latency = server.get_options().max_latency = 50ms;
  // These two are the only nodes of rack0.
  auto request = make_named_request<api::DrainNodeRequest>("storage0");
  request.set_mode(api::DrainNodeRequest::START);
  auto first = get_manager().drain_node(request, kTestTimeout);
  request.set_name("storage3");
  const bool is_second_accepted =
      wait_for(other.manager->drain_node(request, kTestTimeout)).is_ok();
  EXPECT_NE(wait_for(std::move(first)).is_ok(), is_second_accepted);
}

TEST_F(ManagerTest, UpdateDuringMigrationReachesTheDestination) {
  create_served_volume("volume");
  auto migration = make_named_request<api::MigrateVolumeRequest>("volume");
  migration.set_host("host2");
  // The fake host lacks the method that follows the commit.
  std::ignore = wait_for(get_manager().migrate_volume(migration, kTestTimeout));
  for (const auto& [index, host] : hosts) {
    host->add_method<proto::ChangeRootRequest, proto::ChangeRootResponse>(
        [](auto&) { return proto::ChangeRootResponse(); });
  }
  auto update = make_named_request<api::UpdateVolumeRequest>("volume");
  update.set_size_bytes(8 * kGiB);
  ASSERT_TRUE(wait_for(get_manager().update_volume(update, kTestTimeout)).is_ok());
  EXPECT_EQ(hosts[2]->adopted_views.back().volume().size_bytes(), 8 * kGiB);
}

}  // namespace
}  // namespace twinblk
