// Cache devices whose reads fail or hang.

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

// One record is dirty, and only on the two devices.
class UnreadableLogTest : public ScriptedFixture {
 protected:
  void SetUp() override {
    options.recent_data_bytes = 0;
    options.rack_count = 4;
    start_cluster();
    set_units_reachable_from_hosts(false);
    ASSERT_OK(write_block(*owner, 0, 1));
    simulator->run_for(1s);
  }

  void set_mirror_readable(bool is_readable) {
    mirror->devices.front()->get_options().read_error_probability = is_readable ? 0 : 1;
  }
};

TEST_F(UnreadableLogTest, TwoHungDevicesRefuseVolume) {
  set_device_latency(*owner, 1h);
  set_device_latency(*mirror, 1h);
  const Result<int> value = run_operation(get_guest(*owner).read_block(0), 16s);
  EXPECT_EQ(value.get_status().get_code(), ErrorCode::kRefused);
  EXPECT_EQ(write_block(*owner, 1, 1).get_code(), ErrorCode::kRefused);
}

TEST_F(UnreadableLogTest, CopyLeavesDeviceWhoseRewrittenRecordsAreUnreadable) {
  // The first blocks have the checkpoints, and stay readable.
  constexpr std::uint64_t kReadableBlockCount = 32;
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, kReadableBlockCount}, 1)));
  SimulatedDevice& device = *mirror->devices.front();
  const std::uint64_t block_count = device.get_size_bytes() / kBlockSize;
  const auto renew_fault_and_check_copies = [&] {
    for (std::uint64_t block = kReadableBlockCount;
         device.count_unreadable_blocks() < block_count - kReadableBlockCount; ++block) {
      device.make_block_unreadable(block);
    }
    return !has_copy_on_host(read_record(), mirror->name);
  };
  EXPECT_TRUE(simulator->run_until(renew_fault_and_check_copies, 80s));
}

TEST_F(UnreadableLogTest, RecordWhoseScrubReadHangsIsRepaired) {
  ASSERT_OK(write_block(*owner, 1, 1));
  SimulatedDevice& device = *owner->devices.front();
  // The destage has read the records by now, so the next read is the scrub's.
  simulator->run_for(45s);
  const std::uint64_t read_count = device.get_counters().read_count;
  set_device_latency(*owner, 1h);
  ASSERT_TRUE(simulator->run_until([&] { return device.get_counters().read_count > read_count; },
                                   kTimeout));
  set_device_latency(*owner, 100us);
  // The scrub begins with the newest record. Reads of the other keep the device healthy.
  for (int count = 0; count < 60; ++count) {
    ASSERT_EQ(read_block(*owner, 0), 1);
    simulator->run_for(1s);
  }
  admin::v1::ShowVolumeRequest request;
  request.set_name(kVolumeName);
  const auto volume = run_operation(cluster->call_manager(&Manager::show_volume, request, 20s));
  ASSERT_OK(volume.get_status());
  EXPECT_GT(volume->remirrored_bytes(), 0U);
}

TEST_F(UnreadableLogTest, CopyLeavesDeviceWithSeveralHungRecords) {
  constexpr std::uint64_t kHungRecordCount = 4;
  for (std::uint64_t block = 1; block <= kHungRecordCount; ++block) {
    ASSERT_OK(write_block(*owner, block, 1));
  }
  set_device_latency(*owner, 1h);
  const Future<Result<int>> read = get_guest(*owner).read_blocks({1, kHungRecordCount});
  simulator->run_for(2ms);
  set_device_latency(*owner, 100us);
  for (int count = 0; count < 14; ++count) {
    ASSERT_EQ(read_block(*owner, 0), 1);
    simulator->run_for(1s);
  }
  EXPECT_FALSE(has_copy_on_host(read_record(), owner->name));
}

TEST_F(UnreadableLogTest, TransientReadErrorOfLastCopyDoesNotRefuseVolume) {
  set_mirror_readable(false);
  cluster->wipe_node(*owner);
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  simulator->run_for(1s);
  const SimulatedNode& new_owner = find_spare_host();
  Future<Status> attach = attach_volume(new_owner);
  simulator->run_for(1s);
  set_mirror_readable(true);
  ASSERT_OK(run_operation(std::move(attach)));
  EXPECT_EQ(read_block(new_owner, 0), 1);
}

}  // namespace
}  // namespace twinblk
