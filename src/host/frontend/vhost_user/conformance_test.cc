// Valid behaviour of frontends and drivers that QEMU with a Linux guest does not normally show.

#include "host/frontend/vhost_user/test_fixture.h"

namespace twinblk::vhost_user {
namespace {

using enum MessageType;
using VhostUserConformanceTest = VhostUserTest;

// QEMU reads the used index when it closes a connection, and the server may publish more after
// that.
TEST_F(VhostUserConformanceTest, StaleRingBaseDoesNotRepeatCompletedRequests) {
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_OUT), VIRTIO_BLK_S_OK);
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_OUT), VIRTIO_BLK_S_OK);
  ASSERT_EQ(stop_ring(0), 2U);
  send_command(kSetRingBase, encode_payload(RingState{0, 1}));
  send_command(kSetRingKick, encode_payload<std::uint64_t>(0),
               get_ring().get_kick_descriptor().get());
  EXPECT_EQ(collect_completions(1), Heads{});
  EXPECT_EQ(server.volume.get_request_count(), 2U);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
}

// UEFI firmware negotiates neither size limit.
TEST_F(VhostUserConformanceTest, RequestAboveTheVolumesLimitIsSplitAtABlockBoundary) {
  constexpr std::uint64_t kSizeBytes = kMaxRequestBytes + kMiB;
  constexpr std::uint64_t kSector = 3;
  const Buffer data = make_random_buffer(kSizeBytes, 1);
  store_in_guest(0, data.get_bytes());
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_OUT, kSector, {{7, 0}, {kSizeBytes - 7, 7}}),
            VIRTIO_BLK_S_OK);
  EXPECT_EQ(server.volume.get_last_written_buffer().get_size(), kMiB + kSector * kSectorBytes);
  EXPECT_TRUE(have_equal_bytes(read_volume({kSector * kSectorBytes + kMiB, kMaxRequestBytes}),
                               data.get_slice(kMiB, kMaxRequestBytes)));
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN, kSector, {{kSizeBytes, 11}}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(last_written_bytes, kSizeBytes + 1);
  EXPECT_TRUE(have_equal_bytes(load_from_guest({kSizeBytes, 11}), data));

  const std::uint64_t request_count = server.volume.get_request_count();
  server.volume.set_error({ErrorCode::kFenced, "the attachment has ended"});
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN, 0, {{kSizeBytes, 0}}), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(server.volume.get_request_count(), request_count + 1);
}

// QEMU offers this feature to a legacy driver whatever the server has offered.
TEST_F(VhostUserConformanceTest, LegacyDriverMayAcceptAnyLayout) {
  send_command(kSetFeatures, encode_payload(kFeatureProtocolFeatures | kFeatureIndirect |
                                            kFeatureEventIndex | make_bit(VIRTIO_F_ANY_LAYOUT)));
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
}

TEST_F(VhostUserConformanceTest, IndirectTableMaySpanTwoRegions) {
  const MemoryRegion whole = client.get_memory_region();
  const auto change_region = [&](MessageType type, const MemoryRegion& region) {
    send_command(type, encode_payload(SingleRegion{.region = region}),
                 client.get_memory_descriptor());
  };
  change_region(kRemoveMemoryRegion, whole);
  change_region(kAddMemoryRegion, {0, kMiB, whole.frontend_address, 0});
  change_region(kAddMemoryRegion,
                {kMiB, whole.size_bytes - kMiB, whole.frontend_address + kMiB, kMiB});
  constexpr std::uint64_t kTableAddress = kMiB - 24;
  store_in_guest(kTableAddress, std::as_bytes(get_ring().prepare_request(0, VIRTIO_BLK_T_IN, 0,
                                                                         {&kFirstPage, 1})));
  get_ring().get_descriptors()[0].addr = kTableAddress;
  get_ring().submit_request(0);
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(get_ring().get_status(0), VIRTIO_BLK_S_OK);
}

TEST_F(VhostUserConformanceTest, UsedLengthCountsOnlyAWrittenPrefix) {
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_GET_ID), VIRTIO_BLK_S_OK);
  EXPECT_EQ(last_written_bytes, VIRTIO_BLK_ID_BYTES);
  server.volume.set_error({ErrorCode::kFenced, "the attachment has ended"});
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(last_written_bytes, 0U);
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_OUT), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(last_written_bytes, 1U);
}

TEST_F(VhostUserConformanceTest, ConfigurationIsAlsoReadAtTheMmioOffset) {
  const std::array<ConfigHeader, 2> header_and_space{{{0x100, sizeof(ConfigHeader)}, {}}};
  const auto reply = client.call_server(kGetConfig, encode_payload(header_and_space));
  ASSERT_TRUE(reply.is_ok());
  const std::uint64_t sector_count = client.read_config()->capacity;
  EXPECT_EQ(*reply->decode_part<std::uint64_t>(sizeof(ConfigHeader)), sector_count);
}

TEST_F(VhostUserConformanceTest, WriteToTheConfigurationIsRefusedAndTheConnectionStays) {
  const auto write_config = [&](std::uint32_t flags) {
    const ConfigHeader header{offsetof(virtio_blk_config, wce), 1, flags};
    return client.send_command(kSetConfig, encode_payload(header) + '\1').is_ok();
  };
  EXPECT_FALSE(write_config(0));
  EXPECT_TRUE(write_config(kConfigFlagMigration));
  EXPECT_EQ(client.read_config()->wce, 0);
}

}  // namespace
}  // namespace twinblk::vhost_user
