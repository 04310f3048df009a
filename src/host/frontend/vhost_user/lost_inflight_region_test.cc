// A migration's destination has the guest's memory and the ring's base, but no inflight region.

#include <set>

#include "host/frontend/vhost_user/ring/split_ring.h"
#include "host/frontend/vhost_user/test_fixture.h"
#include "support/simulator/random_source.h"

namespace twinblk::vhost_user {
namespace {

class LostInflightRegionTest : public VhostUserTest {
 protected:
  static constexpr std::uint16_t kRingSize = 8;

  LostInflightRegionTest() { replace_client({.queue_count = 2, .ring_size = kRingSize}); }

  void stop_ring_as_holder(std::uint32_t index) {
    const auto memory = std::make_shared<GuestMemory>();
    ASSERT_TRUE(
        memory->add_region(client.get_memory_region(), client.get_memory_descriptor()).is_ok());
    const DirtyLog log;
    const auto region = *SharedMapping::map_file(client.get_inflight_descriptor(),
                                                 {2 * InflightTracker::kQueueBytes});
    Result<SplitRing> ring = SplitRing::start_ring(
        {.size = kRingSize, .addresses = client.get_ring(index).get_addresses()}, memory, log,
        InflightTracker(region, index));
    ASSERT_EQ(ring->stop_ring(/*is_log_complete=*/true), client.get_ring(index).get_used_index());
  }

  void start_as_destination() {
    server.restart_server();
    client.drop_inflight_region();
    reconnect_client();
  }

  // Neither queue serves a request, the volume does not move, and the operator is told.
  void expect_refusal() {
    const std::uint64_t start_count = server.volume.get_guest_start_count();
    start_as_destination();
    EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN, 0, {kFirstPage}, 0), -1);
    EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN, 0, {kFirstPage}, 1), -1);
    EXPECT_EQ(server.volume.get_guest_start_count(), start_count);
    EXPECT_THAT(server.get_export().describe_guest_problem(), testing::HasSubstr("is refused"));
  }

  ErrorCode read_device_status() {
    return client.call_server(MessageType::kGetStatus).get_status().get_code();
  }
};

TEST_F(LostInflightRegionTest, EachRequestCompletesExactlyOnce) {
  RandomSource random(1);
  std::set<std::uint32_t> pending_heads;
  const auto take_completions = [&] {
    server.run_iterations(5);
    while (const auto used = get_ring().take_completion()) {
      ASSERT_EQ(pending_heads.erase(used->id), 1U) << "head=" << used->id;
    }
  };
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    // Reads pass the writes, often for more than one length of the ring.
    server.volume.set_full(true);
    for (int step = 0; step < 40; ++step) {
      const auto head = static_cast<std::uint16_t>(random.generate_below(kRingSize));
      if (pending_heads.insert(head).second) {
        submit_request(head, random.generate_bool(0.2) ? VIRTIO_BLK_T_OUT : VIRTIO_BLK_T_IN);
      }
      if (random.generate_bool(0.5)) {
        take_completions();
      } else if (random.generate_bool(0.03)) {
        server.restart_server();
        reconnect_client();
      }
    }
    server.restart_server();
    stop_ring_as_holder(0);
    stop_ring_as_holder(1);
    server.volume.set_full(false);
    client.drop_inflight_region();
    reconnect_client();
    take_completions();
    ASSERT_THAT(pending_heads, testing::IsEmpty()) << "round=" << round;
  }
}

TEST_F(LostInflightRegionTest, RingsThatTheSourceHasStoppedAreServed) {
  stop_ring(0);
  stop_ring(1);
  start_as_destination();
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
}

TEST_F(LostInflightRegionTest, StatusIsWithheldOnlyWithoutAConfirmedStop) {
  EXPECT_EQ(read_device_status(), ErrorCode::kOk);
  stop_ring(0);
  stop_ring(1);
  start_as_destination();
  EXPECT_EQ(read_device_status(), ErrorCode::kOk);
  stop_ring(0);
  start_as_destination();
  EXPECT_EQ(read_device_status(), ErrorCode::kTimeout);
}

TEST_F(LostInflightRegionTest, RingsWithoutAStopAreRefusedAlsoInALaterMigration) {
  expect_refusal();
  stop_ring(0);
  stop_ring(1);
  expect_refusal();
}

// Its restore from a file could not be blocked. QEMU saves a VM only with kFeatureLogAll.
TEST_F(LostInflightRegionTest, FrontendWithoutStatusCannotSaveItsGuest) {
  for (const std::uint64_t status_feature : {kProtocolStatus, std::uint64_t{0}}) {
    client.close_connection();
    server.run_iterations();
    replace_client({.protocol_features = (kProtocolFeatures & ~kProtocolStatus) | status_feature});
    const auto features =
        client.call_server(MessageType::kGetFeatures)->decode_payload<std::uint64_t>();
    EXPECT_EQ((*features & kFeatureLogAll) != 0, status_feature != 0);
    EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  }
}

// A restore from a file has no open migration, and this frontend lacks kProtocolStatus.
// A later QEMU, or one that connected to an earlier release, can have saved the guest.
TEST_F(LostInflightRegionTest, OldFrontendDoesNotResumeASavedGuestWithoutAConfirmedStop) {
  client.close_connection();
  server.run_iterations();
  replace_client({.protocol_features = kProtocolFeatures & ~kProtocolStatus});
  client.close_connection();
  server.run_iterations();
  client.drop_inflight_region();
  ASSERT_TRUE(client.connect_to_server(server.get_socket_path()).is_ok());
  // QEMU loads a guest only if it can offer each feature that the guest has negotiated.
  const auto features =
      client.call_server(MessageType::kGetFeatures)->decode_payload<std::uint64_t>();
  EXPECT_EQ(*features & make_bit(VIRTIO_BLK_F_BLK_SIZE), 0);
  ASSERT_TRUE(client.start_device().is_ok());
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), -1);
}

TEST_F(LostInflightRegionTest, OneRingWithoutAStopRefusesTheDevice) {
  replace_client({.queue_count = 2,
                  .ring_size = kRingSize,
                  .features = kFeatureProtocolFeatures | kFeatureIndirect});
  stop_ring(0);
  expect_refusal();
}

TEST_F(LostInflightRegionTest, StopIsNotConfirmedWhileADiscardedLogIsUnrepaired) {
  replace_client({.queue_count = 2, .ring_size = kRingSize, .features = kFeatures});
  server.restart_server();
  reconnect_client();
  stop_ring(0);
  stop_ring(1);
  expect_refusal();
}

}  // namespace
}  // namespace twinblk::vhost_user
