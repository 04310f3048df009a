#include "host/log/format/device_label.h"

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

class DeviceLabelTest : public testing::Test, protected LogHarness {
 protected:
  Result<DeviceLayout> open_layout() {
    return simulator.run_until_ready(open_device_layout(device, request));
  }
  void expect_refusal(ErrorCode expected_code, const std::string& expected_text) {
    const std::uint64_t write_count = device.get_counters().write_count;
    const Status status = open_layout().get_status();
    EXPECT_TRUE(has_code(status, expected_code));
    EXPECT_THAT(std::string(status.get_message()), testing::HasSubstr(expected_text));
    EXPECT_EQ(device.get_counters().write_count, write_count);
  }
  Result<DeviceLayout> open_resized_copy(std::uint64_t size_bytes) {
    SimulatedDevice resized_device(loop, size_bytes);
    resized_device.restore_snapshot(device.take_snapshot());
    return simulator.run_until_ready(open_device_layout(resized_device, request));
  }

  DeviceLabelRequest request{DeviceRole::kCache, "host-0", 3};
};

TEST_F(DeviceLabelTest, ExistingShardCountAndSizeTakePrecedence) {
  const std::vector<ShardExtent> shards = open_layout()->shards;
  EXPECT_THAT(shards, testing::ElementsAre(ShardExtent{64 * kKiB, 5440 * kKiB},
                                           ShardExtent{5504 * kKiB, 5440 * kKiB},
                                           ShardExtent{10944 * kKiB, 5440 * kKiB}));
  crash();
  request.shard_count = 1000;
  EXPECT_EQ(open_layout()->shards, shards);
  EXPECT_EQ(open_resized_copy(32 * kMiB)->shards, shards);
  EXPECT_TRUE(has_code(open_resized_copy(15 * kMiB), ErrorCode::kFailedPrecondition));
}

TEST_F(DeviceLabelTest, OtherNodeOrRoleIsRefused) {
  ASSERT_TRUE(is_ok(open_layout()));
  request.role = DeviceRole::kStorage;
  expect_refusal(ErrorCode::kFailedPrecondition, "role=cache");
  request = {DeviceRole::kCache, "host-1", 3};
  expect_refusal(ErrorCode::kFailedPrecondition, "host-0");
}

TEST_F(DeviceLabelTest, OtherFormatVersionIsRefused) {
  Buffer page = encode_frame({FrameType::kDeviceLabel}, {});
  page.get_mutable_bytes()[8] = std::byte{4};
  const std::uint32_t checksum = compute_crc32c(page.get_bytes().subspan(4, kFrameHeaderSize - 4));
  std::memcpy(page.get_mutable_bytes().data(), &checksum, sizeof(checksum));
  write_pages(0, page);
  expect_refusal(ErrorCode::kUnsupported, "format_version=4");
}

TEST_F(DeviceLabelTest, LabelOfVersion1OpensAndIsRewrittenAsVersion2) {
  ByteWriter body;
  body.write_uint32(to_integer(DeviceRole::kCache));
  body.write_uint32(2);
  body.write_uint64(device.get_size_bytes());
  body.write_bytes(std::as_bytes(std::span(request.node_name)));
  for (const std::uint64_t page : {0UL, 15UL}) {
    write_pages(page, encode_frame({.type = FrameType::kDeviceLabel, .page = page, .version = 1},
                                   body.get_bytes()));
  }
  const Result<DeviceLayout> layout = open_layout();
  ASSERT_TRUE(is_ok(layout));
  EXPECT_EQ(layout->shards.size(), 2U);
  EXPECT_EQ(layout->cluster_id, 0U);
  for (const std::uint64_t page : {0UL, 15UL}) {
    EXPECT_EQ(device.get_contents(page * kBlockSize, kBlockSize).get_bytes()[8], std::byte{2});
  }
}

TEST_F(DeviceLabelTest, ClusterIdIsInBothCopiesAndIsNeverReplaced) {
  const std::vector<ShardExtent> shards = open_layout()->shards;
  ASSERT_TRUE(is_ok(simulator.run_until_ready(bind_device_label(device, 7))));
  crash(CrashMode::kPowerLoss);
  EXPECT_TRUE(has_code(simulator.run_until_ready(bind_device_label(device, 9)),
                       ErrorCode::kFailedPrecondition));
  for (const std::uint64_t page : {0UL, 15UL}) {
    corrupt_page(page);
    const Result<DeviceLayout> layout = open_layout();
    EXPECT_EQ(layout->cluster_id, 7U);
    EXPECT_EQ(layout->shards, shards);
  }
}

TEST_F(DeviceLabelTest, ClusterVersionIsTheFormatVersionOfBothCopiesAndIsNeverLowered) {
  EXPECT_EQ(open_layout()->release, Release::kVersion1);
  const Buffer earlier_copy = device.get_contents(15 * kBlockSize, kBlockSize);
  ASSERT_TRUE(is_ok(simulator.run_until_ready(raise_label_release(device, Release::kVersion2))));
  ASSERT_TRUE(is_ok(simulator.run_until_ready(raise_label_release(device, Release::kVersion1))));
  ASSERT_TRUE(is_ok(simulator.run_until_ready(bind_device_label(device, 0))));
  // As after a crash between the two writes.
  write_pages(15, earlier_copy);
  EXPECT_EQ(open_layout()->release, Release::kVersion2);
  corrupt_page(0);
  EXPECT_EQ(open_layout()->release, Release::kVersion2);
  for (const std::uint64_t page : {0UL, 15UL}) {
    EXPECT_EQ(device.get_contents(page * kBlockSize, kBlockSize).get_bytes()[8], std::byte{3});
  }
}

TEST_F(DeviceLabelTest, ForeignDataInTheFirstMiBIsRefused) {
  write_pages(255, make_record(make_key(1, 1)).data.bytes);
  expect_refusal(ErrorCode::kFailedPrecondition, "not zero");
}

TEST_F(DeviceLabelTest, InvalidRequestsAreRefused) {
  request.shard_count = 16;
  expect_refusal(ErrorCode::kInvalidArgument, "too small");
  request.shard_count = 0;
  expect_refusal(ErrorCode::kInvalidArgument, "shard_count=0");
  request.node_name.assign(256, 'a');
  expect_refusal(ErrorCode::kInvalidArgument, "node_name");
}

TEST_F(DeviceLabelTest, EitherCopyRepairsTheOther) {
  const std::vector<ShardExtent> shards = open_layout()->shards;
  request.shard_count = 1;
  for (const std::uint64_t page : {0UL, 15UL, 0UL}) {
    corrupt_page(page);
    EXPECT_EQ(open_layout()->shards, shards);
  }
  corrupt_page(0);
  corrupt_page(15);
  expect_refusal(ErrorCode::kFailedPrecondition, "no valid twinblk label");
  write_pages(16, encode_frame({FrameType::kCheckpoint}, {}));
  expect_refusal(ErrorCode::kCorruption, "no valid twinblk label");
}

TEST_F(DeviceLabelTest, DamagedLabelsAreNotMistakenForForeignData) {
  ASSERT_TRUE(open_layout().is_ok());
  corrupt_page(0);
  device.corrupt_bytes(60 * kKiB + kFrameHeaderSize);
  expect_refusal(ErrorCode::kCorruption, "no valid twinblk label");
  device.get_options().read_error_probability = 1;
  expect_refusal(ErrorCode::kIoError, "read");
}

TEST_F(DeviceLabelTest, CrashWhileLabellingLeavesNoOlderDataAtAShardStart) {
  write_pages(kMiB / kBlockSize, make_record(make_key(1, 1), 15 * kMiB / kBlockSize).data.bytes);
  const SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  for (int delay_us = 0; delay_us < 1500; delay_us += 30) {
    device.restore_snapshot(snapshot);
    {
      const Future<Result<DeviceLayout>> opening = open_device_layout(device, request);
      simulator.run_for(std::chrono::microseconds(delay_us));
    }
    crash(CrashMode::kPowerLoss);
    const Result<DeviceLayout> layout = open_layout();
    ASSERT_TRUE(is_ok(layout));
    crash();
    for (const ShardExtent& shard : layout->shards) {
      EXPECT_TRUE(is_all_zero(device.get_contents(shard.offset, kMiB).get_bytes()));
    }
  }
}

}  // namespace
}  // namespace twinblk::log_internal
