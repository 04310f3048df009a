// What one frontend can take from the host's other guests.

#include <fcntl.h>

#include <future>

#include "host/frontend/vhost_user/test_fixture.h"

namespace twinblk::vhost_user {
namespace {

using namespace std::chrono_literals;
using enum MessageType;
using VhostUserIsolationTest = VhostUserTest;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

TEST_F(VhostUserIsolationTest, FirstFrontendKeepsTheVolumeAcrossRestart) {
  Client first = std::move(client);
  replace_client();
  submit_request(0, VIRTIO_BLK_T_OUT);
  for (int count = 0; count < 2; ++count) {
    server.restart_server();
    reconnect_client();
    ASSERT_EQ(collect_completions(1), Heads{});
  }
  EXPECT_THAT(server.get_export().describe_guest_problem(), testing::HasSubstr("waits"));
  std::swap(client, first);
  reconnect_client();
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  client.close_connection();
  std::swap(client, first);
  EXPECT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(server.get_export().describe_guest_problem(), "");
}

TEST_F(VhostUserIsolationTest, HaltedQueueIsReportedUntilItStops) {
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN, 0, {{kBlockSize, kTiB}}), -1);
  EXPECT_THAT(server.get_export().describe_guest_problem(), testing::HasSubstr("halted"));
  stop_ring(0);
  EXPECT_EQ(server.get_export().describe_guest_problem(), "");
}

TEST_F(VhostUserIsolationTest, FullBlockingCallEventfdDoesNotBlockTheServer) {
  const FileDescriptor call(eventfd(0, 0));
  send_command(kSetRingCall, encode_payload<std::uint64_t>(0), call.get());
  ASSERT_TRUE(take_event(call));
  ASSERT_EQ(fcntl(call.get(), F_SETFL, 0), 0);
  ASSERT_EQ(eventfd_write(call.get(), UINT64_MAX - 1), 0);
  std::promise<void> completed;
  std::future<bool> was_blocked =
      std::async(std::launch::async, [&, future = completed.get_future()] {
        return future.wait_for(60s) == std::future_status::timeout && take_event(call);
      });
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  completed.set_value();
  EXPECT_FALSE(was_blocked.get());
}

TEST_F(VhostUserIsolationTest, ConnectionsOfOneVolumeShareItsAddressSpaceLimit) {
  constexpr std::uint64_t kRegionBytes = 3 * kTiB;
  const FileDescriptor file = *create_shared_file("sparse", kRegionBytes);
  std::vector<Client> clients;
  std::size_t accepted_count = 0;
  for (int count = 0; count < 7; ++count) {
    const Status status =
        clients.emplace_back(server.connect_client())
            .send_command(kAddMemoryRegion, encode_payload(SingleRegion{0, {0, kRegionBytes}}),
                          file.get());
    accepted_count += status.is_ok() ? 1U : 0U;
  }
  EXPECT_EQ(accepted_count, 5U);
}

TEST(MappingBudgetTest, LargeFrontendsLeaveAddressSpaceAndMappingsForOtherVolumes) {
  struct Case {
    std::size_t volume_count;
    std::uint64_t mapping_bytes;
    std::size_t guaranteed_count;
  };
  for (const Case& test : {Case{32, 16 * kGiB, 64}, Case{512, 16 * kGiB, 4},
                           Case{32, kBlockSize, 512}, Case{512, kBlockSize, 32}}) {
    std::vector<MappingBudget> budgets(test.volume_count);
    std::vector<MappingBudget*> reservations;
    for (MappingBudget& budget : budgets) {
      const std::size_t initial_count = reservations.size();
      while (budget.reserve_mapping(test.mapping_bytes).is_ok()) {
        reservations.push_back(&budget);
      }
      EXPECT_GE(reservations.size() - initial_count, test.guaranteed_count);
    }
    EXPECT_LE(reservations.size(), 40960U);
    EXPECT_LE(reservations.size() * test.mapping_bytes, 112 * kTiB);
    for (MappingBudget* budget : reservations) {
      budget->release_mapping(test.mapping_bytes);
    }
  }
}

// Both times are this thread's CPU time, so the machine's speed and load cancel out.
TEST_F(VhostUserIsolationTest, ServerThreadDoesNotFreeTheMemoryOfAnExitedGuest) {
  constexpr std::uint64_t kMemoryBytes = 512 * kMiB;
  const auto allocate_memory = [] {
    FileDescriptor file = *create_shared_file("guest", kMemoryBytes);
    EXPECT_EQ(fallocate(file.get(), 0, 0, kMemoryBytes), 0);
    return file;
  };
  const std::string region = encode_payload(SingleRegion{0, {kGiB, kMemoryBytes}});
  Duration freeing_time = Duration::max();
  Duration server_time = Duration::max();
  for (int count = 0; count < 3; ++count) {
    FileDescriptor file = allocate_memory();
    Duration start_time = read_thread_cpu_time();
    file = {};
    freeing_time = std::min(freeing_time, read_thread_cpu_time() - start_time);

    send_command(kAddMemoryRegion, region, allocate_memory().get());
    start_time = read_thread_cpu_time();
    client.close_connection();
    server.run_iterations(10);
    server_time = std::min(server_time, read_thread_cpu_time() - start_time);
    reconnect_client();
  }
  EXPECT_LT(server_time, freeing_time / 2);
}

TEST_F(VhostUserIsolationTest, RequestsThatReachNoVolumeAreRateLimited) {
  // Each is charged at least 16 microseconds, and the first 50 ms are free.
  constexpr int kRequestCount = 20'000;
  const TimePoint start_time = loop->get_time();
  for (int count = 0; count < kRequestCount; ++count) {
    submit_request(0, VIRTIO_BLK_T_GET_ID);
    while (collect_completions(1).empty()) {
      ASSERT_LT(loop->get_time() - start_time, 5min);
    }
  }
  EXPECT_GE(loop->get_time() - start_time, kRequestCount * 16us - 50ms);
}

}  // namespace
}  // namespace twinblk::vhost_user
