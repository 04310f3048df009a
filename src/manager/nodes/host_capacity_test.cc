#include "manager/test_fixture.h"

namespace twinblk {
namespace {

class HostCapacityTest : public ManagerTest {
 protected:
  HostCapacityTest() {
    FakeHost& host = *hosts[0];
    host.options.max_paid_iops = 30'000;
    host.options.incarnation += 2;
    EXPECT_TRUE(
        wait_for(host.client.register_shard(host.options, proto::NODE_ROLE_HOST, 1, 0)).is_ok());
  }
};

TEST_F(HostCapacityTest, UpdateDuringMigrationStaysWithinLimitOfDestination) {
  create_volume("volume");
  ASSERT_TRUE(wait_for(start_attach("volume", "host1")).is_ok());
  auto migration = make_named_request<api::MigrateVolumeRequest>("volume");
  migration.set_host("host0");
  // The fake host lacks the method that follows the commit.
  std::ignore = wait_for(get_manager().migrate_volume(migration, kTestTimeout));
  auto update = make_named_request<api::UpdateVolumeRequest>("volume");
  update.set_paid_iops(30'001);
  EXPECT_EQ(get_code(wait_for(get_manager().update_volume(update, kTestTimeout))),
            ErrorCode::kFailedPrecondition);
  update.set_paid_iops(30'000);
  EXPECT_TRUE(wait_for(get_manager().update_volume(update, kTestTimeout)).is_ok());
}

TEST_F(HostCapacityTest, OnlyAForcedAttachExceedsTheLimit) {
  auto creation = make_creation("volume");
  creation.set_paid_iops(30'001);
  ASSERT_TRUE(wait_for(get_manager().create_volume(creation, kTestTimeout)).is_ok());
  EXPECT_EQ(get_code(wait_for(start_attach("volume", "host0"))), ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(wait_for(start_attach("volume", "host0", true)).is_ok());
}

TEST_F(ManagerTest, WarningsOfHostsDoNotHideThoseOfGuests) {
  create_served_volume("guest");
  hosts[0]->report.mutable_volumes(0)->set_guest_problem("halted");
  for (int index = 1; index <= 100; ++index) {
    start_host(index + 2);
    auto creation = make_creation(fmt::format("v{}", index));
    creation.set_paid_iops(61'000);
    ASSERT_TRUE(wait_for(get_manager().create_volume(creation, kTestTimeout)).is_ok());
    ASSERT_TRUE(wait_for(start_attach(creation.name(), fmt::format("host{}", index + 2))).is_ok());
  }
  const api::ClusterStatus status = get_status();
  ASSERT_GE(status.warnings_size(), 100);
  EXPECT_EQ(std::ranges::count(status.warnings(), "volume guest: halted"), 1);
}

TEST_F(HostCapacityTest, ConcurrentAttachesThroughTwoManagersStayWithinLimit) {
  constexpr int kVolumeCount = 40;
  TestManager other(simulator, fabric, server, "manager1");
  for (int index = 0; index < kVolumeCount; ++index) {
    create_volume(fmt::format("v{}", index));
  }
  const Duration start_time = simulator.get_elapsed_time();
  std::vector<Future<Result<api::AttachVolumeResponse>>> attaches;
  for (int index = 0; index < kVolumeCount; ++index) {
    auto request = make_named_request<api::AttachVolumeRequest>(fmt::format("v{}", index));
    request.set_host("host0");
    attaches.push_back(
        (index % 2 == 0 ? get_manager() : *other.manager).attach_volume(request, kTestTimeout));
  }
  std::map<ErrorCode, int> counts;
  for (auto& attach : attaches) {
    ++counts[get_code(simulator.run_until_ready(attach))];
  }
  EXPECT_EQ(counts[ErrorCode::kOk], 30);
  EXPECT_EQ(counts[ErrorCode::kFailedPrecondition], 10);
  EXPECT_LT(simulator.get_elapsed_time() - start_time, std::chrono::seconds(2));
}

}  // namespace
}  // namespace twinblk
