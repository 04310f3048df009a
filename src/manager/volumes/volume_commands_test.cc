#include <set>

#include "manager/test_fixture.h"
#include "proto/root_lease.pb.h"

namespace twinblk {
namespace {

using std::chrono::seconds;
using ::testing::AllOf;
using ::testing::HasSubstr;
using VolumeCommandsTest = ManagerTest;

TEST_F(VolumeCommandsTest, CreateRejectsBadParameters) {
  const auto create = [&](const api::CreateVolumeRequest& request) {
    return get_code(wait_for(get_manager().create_volume(request, kTestTimeout)));
  };
  for (const std::string& name :
       std::vector<std::string>{"", "..", "-a", "a/b", "a b", "a?b", "\xc3\xa9",
                                std::string("a\0b", 3), std::string(65, 'a')}) {
    EXPECT_EQ(create(make_creation(name)), ErrorCode::kInvalidArgument) << name;
  }
  api::CreateVolumeRequest request = make_creation("a");
  for (const std::uint64_t size_bytes : {0UL, 513UL, kMaxVolumeSizeBytes + 512}) {
    request.set_size_bytes(size_bytes);
    EXPECT_EQ(create(request), ErrorCode::kInvalidArgument) << size_bytes;
  }
  request.set_size_bytes(512);
  request.set_limit_iops(999);
  EXPECT_EQ(create(request), ErrorCode::kInvalidArgument);
}

TEST_F(VolumeCommandsTest, CreateIsRepeatableAndNeverReusesAnId) {
  const std::uint64_t volume_id = create_volume("a");
  EXPECT_NE(volume_id >> kVolumeCounterBits, 0U);
  EXPECT_EQ(create_volume("a"), volume_id);
  api::CreateVolumeRequest different = make_creation("a");
  different.set_weight(5);
  EXPECT_EQ(get_code(wait_for(get_manager().create_volume(different, kTestTimeout))),
            ErrorCode::kAlreadyExists);
  EXPECT_TRUE(run_command(&Manager::delete_volume, "a")->was_present());
  EXPECT_FALSE(run_command(&Manager::delete_volume, "a")->was_present());
  EXPECT_EQ(get_code(run_command(&Manager::show_volume, "a")), ErrorCode::kNotFound);
  EXPECT_EQ(create_volume("a"), volume_id + 1);
}

TEST_F(VolumeCommandsTest, ConcurrentCreationsWithLostRepliesAreListedOnce) {
  TestManager other(simulator, fabric, server, "manager1");
  server.get_options().lost_reply_probability = 0.05;
  server.get_options().late_commit_probability = 0.05;
  std::vector<Future<Result<api::Volume>>> creations;
  for (int index = 0; index < 50; ++index) {
    for (Manager* manager : {&get_manager(), other.manager.get()}) {
      creations.push_back(
          manager->create_volume(make_creation(fmt::format("v{}", index)), kTestTimeout));
    }
  }
  std::set<std::uint64_t> ids;
  for (auto& creation : creations) {
    ids.insert(simulator.run_until_ready(creation)->id());
  }
  EXPECT_EQ(ids.size(), 50U);
  EXPECT_EQ(*ids.rbegin() - *ids.begin(), 49U);

  api::ListVolumesRequest request;
  request.set_page_size(10);
  do {
    const auto page = *wait_for(get_manager().list_volumes(request, kTestTimeout));
    EXPECT_EQ(page.volumes_size(), 10);
    for (const api::Volume& volume : page.volumes()) {
      EXPECT_EQ(ids.erase(volume.id()), 1U);
    }
    request.set_page_token(page.next_page_token());
  } while (!request.page_token().empty());
  EXPECT_TRUE(ids.empty());
}

TEST_F(VolumeCommandsTest, AttachToUnusableHostChangesNothing) {
  const std::uint64_t volume_id = create_volume("a");
  ASSERT_TRUE(run_command(&Manager::drain_node, "host1").is_ok());
  hosts[2]->loop.pause();
  EXPECT_THAT(wait_for(start_attach("a", "host9")).get_status().get_message(),
              HasSubstr("no host"));
  EXPECT_EQ(get_code(wait_for(start_attach("a", "manager0"))), ErrorCode::kNotFound);
  EXPECT_THAT(wait_for(start_attach("a", "host1")).get_status().get_message(),
              HasSubstr("draining"));
  EXPECT_THAT(wait_for(start_attach("a", "host2")).get_status().get_message(),
              HasSubstr("unreachable"));
  EXPECT_EQ(read_record(volume_id).attachment().generation(), 0U);
  ASSERT_TRUE(run_command(&Manager::undrain_node, "host1").is_ok());
  EXPECT_TRUE(wait_for(start_attach("a", "host1")).is_ok());
}

TEST_F(VolumeCommandsTest, SecondAttachmentNeedsForceAndTellsPreviousHost) {
  const std::uint64_t volume_id = create_volume("a");
  EXPECT_EQ(wait_for(start_attach("a", "host0"))->nbd_uri(),
            "nbd+unix:///a?socket=/run/a%20b%26c/a");
  ASSERT_TRUE(wait_for(start_attach("a", "host0", true)).is_ok());
  EXPECT_EQ(read_record(volume_id).attachment().generation(), 1U);
  EXPECT_THAT(wait_for(start_attach("a", "host1")).get_status().get_message(),
              AllOf(HasSubstr("host0"), HasSubstr("--force")));
  ASSERT_TRUE(wait_for(start_attach("a", "host1", true)).is_ok());
  simulator.run_for(std::chrono::milliseconds(10));
  EXPECT_EQ(hosts[0]->adopted_views.back().volume().attachment().host(), "host1");
}

TEST_F(VolumeCommandsTest, AttachWaitsUntilHostServesOrRefuses) {
  create_volume("a");
  hosts[0]->answer = {ErrorCode::kTimeout, "recovering"};
  EXPECT_THAT(wait_for(start_attach("a", "host0")).get_status().get_message(),
              HasSubstr("does not serve it yet"));
  auto attach = start_attach("a", "host0");
  simulator.run_for(seconds(5));
  hosts[0]->answer = {ErrorCode::kRefused, "no copy on host1 or host2"};
  EXPECT_EQ(get_code(simulator.run_until_ready(attach)), ErrorCode::kRefused);
}

TEST_F(VolumeCommandsTest, SupersededForcedAttachDoesNotAttachAgain) {
  const std::uint64_t volume_id = create_volume("a");
  hosts[0]->answer = {ErrorCode::kTimeout, "recovering"};
  auto first_attach = start_attach("a", "host0", true);
  simulator.run_for(seconds(1));
  ASSERT_TRUE(wait_for(start_attach("a", "host1", true)).is_ok());
  EXPECT_EQ(get_code(simulator.run_until_ready(first_attach)), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(read_record(volume_id).attachment().host(), "host1");
}

TEST_F(VolumeCommandsTest, DetachReturnsOnlyAfterOpenFragmentIsSealed) {
  const std::uint64_t volume_id = create_served_volume("a");
  hosts[0]->loop.pause();
  auto detach =
      get_manager().detach_volume(make_named_request<api::DetachVolumeRequest>("a"), kTestTimeout);
  simulator.run_for(seconds(20));
  ASSERT_TRUE(acquire_lease(1, volume_id).is_ok());
  simulator.run_for(seconds(5));
  EXPECT_FALSE(detach.is_ready());
  ASSERT_TRUE(reconfigure_log(1, volume_id, 5, {}).is_ok());
  EXPECT_EQ(simulator.run_until_ready(detach)->state(), "detached");
  EXPECT_TRUE(run_command(&Manager::detach_volume, "a").is_ok());
}

TEST_F(VolumeCommandsTest, VolumeWithoutCopiesIsRefusedButCanBeDeleted) {
  create_served_volume("a");
  EXPECT_EQ(get_code(run_command(&Manager::delete_volume, "a")), ErrorCode::kFailedPrecondition);
  hosts.erase(0);
  hosts.erase(1);
  const api::Volume volume = *run_command(&Manager::show_volume, "a");
  EXPECT_EQ(volume.state(), "refused");
  EXPECT_FALSE(volume.has_statistics());
  EXPECT_THAT(volume.problem(), HasSubstr("host0 or host1"));
  EXPECT_EQ(get_code(run_command(&Manager::destage_volume, "a")), ErrorCode::kRefused);
  // Silent hosts may still be serving, so the detach is recorded but does not report success.
  EXPECT_EQ(get_code(run_command(&Manager::detach_volume, "a")), ErrorCode::kRefused);
  EXPECT_TRUE(run_command(&Manager::delete_volume, "a").is_ok());
}

TEST_F(VolumeCommandsTest, ShowCombinesRecordAndHostReport) {
  create_served_volume("a");
  const api::Volume volume = *run_command(&Manager::show_volume, "a");
  EXPECT_EQ(volume.state(), "attached");
  EXPECT_EQ(volume.lease_holder(), "host0");
  EXPECT_EQ(volume.mirror_host(), "host1");
  EXPECT_EQ(volume.weight(), 1000U);
  EXPECT_EQ(volume.dirty_bytes(), kMiB);
  EXPECT_EQ(volume.problem(), "");
}

TEST_F(VolumeCommandsTest, DestageFollowsTheLease) {
  create_volume("clean");
  EXPECT_TRUE(run_command(&Manager::destage_volume, "clean").is_ok());
  const std::uint64_t volume_id = create_served_volume("a");
  hosts[0]->answer = {ErrorCode::kTimeout, "ask again"};
  auto destage = get_manager().destage_volume(make_named_request<api::DestageVolumeRequest>("a"),
                                              kTestTimeout);
  simulator.run_for(seconds(1));
  hosts[0]->loop.pause();
  ASSERT_TRUE(acquire_lease(1, volume_id).is_ok());
  EXPECT_TRUE(simulator.run_until_ready(destage, seconds(3)).is_ok());
  EXPECT_THAT(hosts[0]->destage_operation_ids,
              ::testing::Each(hosts[1]->destage_operation_ids.at(0)));
}

TEST_F(VolumeCommandsTest, UpdateGrowsVolumeAndNeverShrinksIt) {
  for (const auto& [index, host] : hosts) {
    host->add_method<proto::ChangeRootRequest, proto::ChangeRootResponse>(
        [](auto&) { return proto::ChangeRootResponse(); });
  }
  create_volume("a");
  auto request = make_named_request<api::UpdateVolumeRequest>("a");
  const auto update = [&] { return wait_for(get_manager().update_volume(request, kTestTimeout)); };
  request.set_size_bytes(kGiB);
  EXPECT_EQ(get_code(update()), ErrorCode::kInvalidArgument);
  request.set_size_bytes(8 * kGiB);
  EXPECT_EQ(update()->size_bytes(), 8 * kGiB);
  ASSERT_TRUE(wait_for(start_attach("a", "host0")).is_ok());
  request.set_paid_iops(2000);
  EXPECT_EQ(update()->weight(), 2000U);
  request.set_weight(7);
  EXPECT_EQ(update()->weight(), 7U);
  request.clear_weight();
  request.set_paid_iops(3000);
  EXPECT_EQ(update()->weight(), 7U);
  request.set_size_bytes(9 * kGiB);
  EXPECT_EQ(update()->size_bytes(), 9 * kGiB);
}

TEST_F(VolumeCommandsTest, ManagerWithoutStoreGivesUpSoThatClientFailsOver) {
  first_manager->store.set_available(false);
  const Status error = run_command(&Manager::show_volume, "a").get_status();
  EXPECT_EQ(error.get_code(), ErrorCode::kUnavailable);
  EXPECT_THAT(error.get_message(), HasSubstr("etcd"));
}

TEST_F(VolumeCommandsTest, OnlyManagerIsNotDrained) {
  simulator.run_for(seconds(1));
  EXPECT_THAT(run_command(&Manager::drain_node, "manager0").get_status().get_message(),
              HasSubstr("no manager remains"));
}

}  // namespace
}  // namespace twinblk
