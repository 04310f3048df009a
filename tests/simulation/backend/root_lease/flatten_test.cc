#include "manager/volumes/root_leases.h"
#include "simulation/backend/root_lease/root_lease_fixture.h"

namespace twinblk {
namespace {

class FlattenTest : public RootLeaseFixture {
 protected:
  static constexpr std::uint64_t kDataBlockCount = 2048;

  // "clone" is the only user of a deleted volume, whose data has the value 1.
  void SetUp() override {
    start_cluster();
    for (std::uint64_t first = 256; first < kDataBlockCount; first += 256) {
      write_blocks("source", {first, 256}, 1);
    }
    create_snapshot("source@base");
    attach_new_clone("clone", "source@base");
    delete_volume("source");
  }

  void start_flattening() {
    auto request = make_request<admin::v1::FlattenVolumeRequest>("clone");
    request.set_returns_after_start(true);
    EXPECT_TRUE(run_command(&Manager::flatten_volume, request)->is_flattening());
  }

  void expect_parent_freed() {
    ASSERT_TRUE(wait_until([&] { return read_record("source").id() == 0; }));
    simulator.run_for(10s);
    EXPECT_FALSE(read_record("clone").has_released_parent());
  }

  void expect_inherited_blocks(std::uint64_t first_block) {
    for (std::uint64_t first = first_block; first < kDataBlockCount; first += 64) {
      ASSERT_EQ(read_blocks("clone", {first, 64}), 1) << "first=" << first;
    }
    EXPECT_EQ(read_blocks("clone", {kDataBlockCount, 64}), 0);
  }
};

TEST_F(FlattenTest, B6ConcurrentWritesAndDiscardsWinAndTheGuestKeepsItsLease) {
  const std::uint64_t epoch = read_record("clone").epoch();
  EXPECT_EQ(read_blocks("clone", {0, 256}), 1);
  start_flattening();
  for (std::uint64_t block = 0; block < 64; ++block) {
    write_blocks("clone", {block, 1}, block < 32 ? 2 : 0);
    if (block % 8 == 0) {
      apply_command(&Manager::destage_volume, "clone");
    }
  }
  EXPECT_FALSE(apply_command(&Manager::flatten_volume, "clone").is_flattening());
  expect_parent_freed();
  EXPECT_EQ(read_record("clone").epoch(), epoch);
  for (const char* host : {"host1", "host2"}) {
    attach_volume("clone", host);
    EXPECT_EQ(read_blocks("clone", {0, 32}), 2);
    EXPECT_EQ(read_blocks("clone", {32, 32}), 0);
    expect_inherited_blocks(64);
  }
  check_volume("clone");
}

TEST_F(FlattenTest, CopyThatProgressesHasNoProblem) {
  start_flattening();
  ASSERT_TRUE(wait_for_probe("host.base_extents_committed"));
  const admin::v1::Volume clone = apply_command(&Manager::show_volume, "clone");
  ASSERT_TRUE(clone.is_flattening());
  EXPECT_EQ(clone.problem(), "");
}

TEST_F(FlattenTest, B9SnapshotKeepsAnInheritedBlockThatTheCloneHasOverwritten) {
  create_snapshot("clone@before");
  write_blocks("clone", {0, 64}, 2);
  detach_and_release("clone");
  apply_command(&Manager::flatten_volume, "clone");
  expect_parent_freed();
  ASSERT_OK(revert_volume("clone", "before"));
  attach_volume("clone", "host2");
  expect_inherited_blocks(0);
}

TEST_F(FlattenTest, AnotherHostResumesTheCopyAndAnAttachTakesItOver) {
  detach_and_release("clone");
  const std::uint64_t commit_count = get_probe_counter("host.base_extents_committed");
  start_flattening();
  ASSERT_TRUE(wait_for_probe("host.base_extents_committed"));
  ASSERT_TRUE(wait_for_probe("host.base_extents_committed"));
  cluster->crash_node(find_holder("clone"), CrashMode::kPowerLoss);
  const std::uint64_t commit_bytes = check_volume("clone").live_bytes() / 2;
  ASSERT_TRUE(wait_for_probe("host.base_extents_committed"));
  ASSERT_TRUE(read_record("clone").has_parent());
  attach_volume("clone", find_running_host());
  expect_parent_freed();
  expect_inherited_blocks(0);
  EXPECT_LE(get_probe_counter("host.base_extents_committed") - commit_count,
            kDataBlockCount * kBlockSize / commit_bytes + 1);
}

class FullFlattenTest : public FlattenTest {
 protected:
  void fill_cluster() {
    auto request = make_request<admin::v1::CreateVolumeRequest>("filler");
    request.set_size_bytes(kGiB);
    request.set_paid_iops(1000);
    ASSERT_OK(get_status(run_command(&Manager::create_volume, request)));
    attach_volume("filler", "host2");
    for (std::uint64_t first = 0;; first += 64) {
      const Future<Status> write = guests.at("filler")->write_blocks({first, 64}, 5);
      if (!simulator.run_until([&] { return write.is_ready(); }, 5s)) {
        break;
      }
    }
  }
};

TEST_F(FullFlattenTest, B8CopyWaitsInAFullClusterAndDoesNotKeepItFromBeingEmptied) {
  fill_cluster();
  start_flattening();
  simulator.run_for(10s);
  const admin::v1::Volume volume = apply_command(&Manager::show_volume, "clone");
  EXPECT_GT(volume.flatten_remaining_bytes(), 0);
  EXPECT_THAT(volume.problem(), testing::HasSubstr("full"));
  EXPECT_EQ(check_volume("clone").live_bytes(), 0);

  delete_volume("filler");
  expect_parent_freed();
  expect_inherited_blocks(0);
}

TEST_F(FullFlattenTest, B8WaitingCopiesLeaveARootLeaseForADeletion) {
  create_image("many", "clone");
  std::vector<std::string> names;
  for (std::size_t index = 0; index < 4 * kMaxLeaseCountForCollection; ++index) {
    attach_new_clone(names.emplace_back(fmt::format("copy{}", index)), "many",
                     fmt::format("host{}", index % 4));
  }
  fill_cluster();
  for (const std::string& name : names) {
    auto request = make_request<admin::v1::FlattenVolumeRequest>(name);
    request.set_returns_after_start(true);
    ASSERT_OK(get_status(run_command(&Manager::flatten_volume, request)));
    apply_command(&Manager::detach_volume, name);
  }
  // A volume that has had a reference is hidden by its deletion, and needs a root lease.
  create_image("temporary", "filler");
  apply_command(&Manager::delete_image, "temporary");
  detach_and_release("filler");
  simulator.run_for(10s);
  delete_volume("filler");
  EXPECT_TRUE(wait_until([&] { return read_record("filler").id() == 0; }));
}

TEST_F(FlattenTest, B10DeletionDuringTheCopyLeaksNothing) {
  detach_and_release("clone");
  start_flattening();
  ASSERT_TRUE(wait_for_probe("host.base_extents_committed"));
  delete_volume("clone");
  expect_nothing_leaked();
}

}  // namespace
}  // namespace twinblk
