// Valid and malformed requests, and notifications.

#include <functional>

#include "host/frontend/vhost_user/ring/block_request.h"
#include "host/frontend/vhost_user/test_fixture.h"

namespace twinblk::vhost_user {
namespace {

using VhostUserRequestTest = VhostUserTest;

TEST_F(VhostUserRequestTest, ScatteredWriteIsReadBackThroughAnotherQueue) {
  for (const std::uint64_t size_bytes : {512 * 3UL, 300 * kKiB, kMaxRequestBytes}) {
    const Buffer data = make_random_buffer(size_bytes, 1);
    store_in_guest(kMaxRequestBytes + 1, data.get_bytes().first(7));
    store_in_guest(3, data.get_bytes().subspan(7));
    ASSERT_EQ(execute_request(VIRTIO_BLK_T_OUT, 5,
                              {{7, kMaxRequestBytes + 1}, {0, 0}, {size_bytes - 7, 3}}),
              VIRTIO_BLK_S_OK);
    EXPECT_EQ(last_written_bytes, 1U);
    EXPECT_TRUE(have_equal_bytes(read_volume({5 * kSectorBytes, size_bytes}), data));
    ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN, 5, {{1000, 11}, {size_bytes - 1000, 1011}}, 1),
              VIRTIO_BLK_S_OK);
    EXPECT_EQ(last_written_bytes, size_bytes + 1);
    EXPECT_TRUE(have_equal_bytes(load_from_guest({size_bytes, 11}), data));
  }
}

TEST_F(VhostUserRequestTest, HeaderAndStatusMayShareDescriptorsWithData) {
  const Buffer data = make_random_buffer(kSectorBytes, 2);
  virtio_blk_outhdr header{.type = VIRTIO_BLK_T_OUT, .sector = 9};
  store_in_guest(0, std::as_bytes(std::span(&header, 1)));
  store_in_guest(sizeof(header), data.get_bytes());
  const std::span<vring_desc> descriptors = get_ring().get_descriptors();
  descriptors[0] = {0, 5, VRING_DESC_F_NEXT, 7};
  descriptors[7] = {5, 11 + kSectorBytes, VRING_DESC_F_NEXT, 3};
  descriptors[3] = {kBlockSize, 1, VRING_DESC_F_WRITE, 0};
  get_ring().submit_request(0);
  ASSERT_EQ(collect_completions(1), Heads{0});

  header.type = VIRTIO_BLK_T_IN;
  store_in_guest(0, std::as_bytes(std::span(&header, 1)));
  client.get_memory()[kBlockSize + kSectorBytes] = std::byte{0xff};
  descriptors[7].len = 11;
  descriptors[3].len = kSectorBytes + 1;
  get_ring().submit_request(0);
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_TRUE(have_equal_bytes(load_from_guest({kSectorBytes, kBlockSize}), data));
  EXPECT_EQ(client.get_memory()[kBlockSize + kSectorBytes], std::byte{VIRTIO_BLK_S_OK});
}

TEST_F(VhostUserRequestTest, PayloadThatChangesInFlightDoesNotChangeTheWrite) {
  const Buffer data = make_random_buffer(kBlockSize, 3);
  store_in_guest(0, data.get_bytes());
  server.volume.set_stalled(true);
  submit_request(0, VIRTIO_BLK_T_OUT);
  server.run_iterations();
  store_in_guest(0, make_random_buffer(kBlockSize, 4).get_bytes());
  EXPECT_TRUE(have_equal_bytes(server.volume.get_last_written_buffer(), data));
}

TEST_F(VhostUserRequestTest, DiscardAndWriteZeroesClearTheirRangeAndCheckFlags) {
  const auto zero_range = [&](std::uint32_t type, virtio_blk_discard_write_zeroes range,
                              std::uint64_t range_count = 1) {
    store_in_guest(kMiB, std::as_bytes(std::span(&range, 1)));
    return execute_request(type, 0, {{range_count * sizeof(range), kMiB}});
  };
  Buffer expected = make_random_buffer(kBlockSize, 5);
  store_in_guest(0, expected.get_bytes());
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_OUT), VIRTIO_BLK_S_OK);
  EXPECT_EQ(zero_range(VIRTIO_BLK_T_DISCARD, {1, 2, 0}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(zero_range(VIRTIO_BLK_T_WRITE_ZEROES, {3, 1, 1}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(zero_range(VIRTIO_BLK_T_DISCARD, {0, 0, 0}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(zero_range(VIRTIO_BLK_T_DISCARD, {0, 8, 1}), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(zero_range(VIRTIO_BLK_T_WRITE_ZEROES, {0, 8, 2}), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(zero_range(VIRTIO_BLK_T_DISCARD, {0, 8, 0}, 2), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(zero_range(VIRTIO_BLK_T_DISCARD, {0, kMaxSectorCount + 1, 0}), VIRTIO_BLK_S_IOERR);
  std::ranges::fill(expected.get_mutable_bytes().subspan(512, 1536), std::byte{0});
  EXPECT_TRUE(have_equal_bytes(read_volume({0, kBlockSize}), expected));
}

TEST_F(VhostUserRequestTest, FlushSucceedsAndSerialNumberNamesTheVolume) {
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_FLUSH, 0, {}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_GET_ID, 0, {}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_GET_ID), VIRTIO_BLK_S_OK);
  EXPECT_STREQ(reinterpret_cast<char*>(client.get_memory().data()), "disk");
  const std::string prefix(30, 'v');
  EXPECT_FALSE(
      have_equal_bytes(make_serial_number(prefix + "1"), make_serial_number(prefix + "2")));
}

TEST_F(VhostUserRequestTest, InvalidRequestFailsAndTheQueueContinues) {
  constexpr std::uint64_t kSectorCount = TestServer::kVolumeBytes / kSectorBytes;
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_OUT, kSectorCount - 7), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN, make_bit(55)), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_OUT, 0, {{513, 0}}), VIRTIO_BLK_S_IOERR);
  std::vector<FileRange> excessive_buffers(kGiB / kDataBytes, {kDataBytes});
  excessive_buffers.push_back({kSectorBytes});
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN, 0, excessive_buffers), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_SCSI_CMD), VIRTIO_BLK_S_UNSUPP);
  get_ring().prepare_request(0, VIRTIO_BLK_T_OUT, 0, {&kFirstPage, 1})[1].flags |=
      VRING_DESC_F_WRITE;
  get_ring().submit_request(0);
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(get_ring().get_status(0), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(server.volume.get_request_count(), 0U);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_OUT, kSectorCount - 8), VIRTIO_BLK_S_OK);
  server.volume.set_error({ErrorCode::kFenced, "the attachment has ended"});
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_OUT), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_IOERR);
}

TEST_F(VhostUserRequestTest, MalformedChainHaltsOnlyItsQueue) {
  using Table = std::span<vring_desc>;
  using Mutation = std::function<void(vring_desc&, Table)>;
  const std::uint64_t memory_bytes = client.get_memory().size();
  const std::vector<Mutation> mutations = {
      [&](vring_desc&, Table table) { table[1].addr = memory_bytes; },
      [&](vring_desc&, Table table) { table[1].addr = memory_bytes - 1; },
      [](vring_desc&, Table table) { table[1].addr = UINT64_MAX; },
      [](vring_desc&, Table table) { table[1].len = UINT32_MAX; },
      [](vring_desc&, Table table) { table[1].next = 1; },
      [](vring_desc&, Table table) { table[1] = {0, 0, VRING_DESC_F_NEXT, 1}; },
      [](vring_desc&, Table table) { table[1].next = 3; },
      [](vring_desc& head, Table table) { table[1] = head; },
      [](vring_desc&, Table table) { table[0].flags |= VRING_DESC_F_WRITE; },
      [](vring_desc&, Table table) { table[0].len = 15, table[1].len = 0; },
      [](vring_desc&, Table table) { table[2].len = 0; },
      [](vring_desc&, Table table) { table[2].flags = 0; },
      [](vring_desc& head, Table) { head.len = 0; },
      [](vring_desc& head, Table) { head.len += 1; },
      [&](vring_desc& head, Table) { head.addr = memory_bytes - 16; },
      [](vring_desc& head, Table) { head.flags |= VRING_DESC_F_NEXT; },
      [](vring_desc& head, Table) { head = {0, 16, VRING_DESC_F_NEXT, 128}; }};
  for (std::size_t index = 0; index < 2 * mutations.size(); ++index) {
    SCOPED_TRACE(index);
    replace_client();
    const FileDescriptor error(eventfd(0, EFD_NONBLOCK));
    send_command(MessageType::kSetRingError, encode_payload<std::uint64_t>(0), error.get());
    const Table table = get_ring().prepare_request(0, VIRTIO_BLK_T_OUT, 0, {&kFirstPage, 1});
    mutations[index / 2](get_ring().get_descriptors()[0], table);
    // Behind a valid request, the chain is also prefetched.
    const std::size_t valid_count = index % 2;
    if (valid_count > 0) {
      submit_request(1, VIRTIO_BLK_T_FLUSH, 0, {});
    }
    get_ring().submit_request(0);
    EXPECT_TRUE(server.run_until([&] { return take_event(error); }));
    EXPECT_EQ(execute_request(VIRTIO_BLK_T_FLUSH, 0, {}, 1), VIRTIO_BLK_S_OK);
    EXPECT_EQ(stop_ring(0), valid_count);
  }
  EXPECT_EQ(server.volume.get_request_count(), 0U);
}

TEST_F(VhostUserRequestTest, InvalidHeadOrAvailableIndexHaltsTheQueue) {
  server.volume.set_stalled(true);
  submit_request(0, VIRTIO_BLK_T_OUT);
  get_ring().submit_request(0);
  client.get_ring(1).submit_request(128);
  server.run_iterations();
  server.volume.set_stalled(false);
  EXPECT_EQ(stop_ring(0), 1U);
  EXPECT_EQ(stop_ring(1), 0U);

  replace_client();
  for (int count = 0; count < 129; ++count) {
    submit_request(0, VIRTIO_BLK_T_OUT);
  }
  server.run_iterations();
  EXPECT_EQ(stop_ring(0), 0U);
}

TEST_F(VhostUserRequestTest, RequestsAboveTheBudgetStayInTheRingAndNoQueueStarves) {
  server.volume.set_stalled(true);
  for (std::uint16_t head = 0; head < 20; ++head) {
    submit_request(head, VIRTIO_BLK_T_IN, 0, {{16 * kMiB, 0}});
  }
  server.run_iterations();
  submit_request(0, VIRTIO_BLK_T_IN, 0, {kFirstPage}, 1);
  server.run_iterations();
  EXPECT_EQ(server.volume.get_request_count(), 4U);
  server.volume.set_stalled(false);
  while (client.get_ring(1).get_used_index() == 0) {
    ASSERT_LT(get_ring().get_used_index(), 12);
    wait_for(loop->yield());
  }
  EXPECT_EQ(collect_completions(20).size(), 20U);
}

class VhostUserNotificationTest : public VhostUserTest, public testing::WithParamInterface<bool> {
 protected:
  VhostUserNotificationTest() {
    replace_client({.ring_size = 8,
                    .features = ClientOptions().features & ~(GetParam() ? 0 : kFeatureEventIndex)});
  }
};

TEST_P(VhostUserNotificationTest, PollingShardNeedsNoKickAndIndexesWrap) {
  for (int count = 0; count < 70000; ++count) {
    ASSERT_EQ(execute_request(VIRTIO_BLK_T_FLUSH, 0, {}), VIRTIO_BLK_S_OK);
  }
  // An event index that is not updated is passed once for each wrap.
  EXPECT_LE(get_ring().get_kick_count(), 1U);
}

TEST_P(VhostUserNotificationTest, ShardAsksForKicksBeforeItSleepsAndAfterIdlePolling) {
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  ASSERT_TRUE(loop->get_reactor()->get_pollers().prepare_to_sleep());
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  EXPECT_EQ(get_ring().get_kick_count(), 1U);
  server.run_iterations(20000);
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  EXPECT_EQ(get_ring().get_kick_count(), 2U);
  // No kick announces this one.
  submit_request(0, VIRTIO_BLK_T_IN);
  EXPECT_FALSE(loop->get_reactor()->get_pollers().prepare_to_sleep());
  EXPECT_EQ(collect_completions(1), Heads{0});
}

TEST_P(VhostUserNotificationTest, BatchOfCompletionsCausesOneInterrupt) {
  const FileDescriptor& call = get_ring().get_call_descriptor();
  take_event(call);
  server.volume.set_stalled(true);
  for (std::uint16_t head = 0; head < 8; ++head) {
    submit_request(head, VIRTIO_BLK_T_OUT);
  }
  server.run_iterations();
  EXPECT_FALSE(take_event(call));
  server.volume.set_stalled(false);
  server.run_iterations();
  eventfd_t interrupt_count = 0;
  eventfd_read(call.get(), &interrupt_count);
  EXPECT_EQ(interrupt_count, 1U);
  // The guest has not consumed the batch, so with an event index it expects no interrupt.
  submit_request(0, VIRTIO_BLK_T_OUT);
  server.run_iterations();
  EXPECT_EQ(take_event(call), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(EventIndex, VhostUserNotificationTest, testing::Bool());

}  // namespace
}  // namespace twinblk::vhost_user
