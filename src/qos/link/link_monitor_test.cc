#include "qos/link/link_monitor.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/task_set.h"
#include "qos/link/link_share.h"
#include "support/simulator/simulated_network.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kLinkBytesPerSecond = 10'000'000;
constexpr std::size_t kPeerCount = 3;
constexpr std::size_t kBulkBytes = 16 * kKiB;

// A host that holds bulk data, with two connections to each of its peers.
class LinkMonitorTest : public testing::Test {
 protected:
  struct Peer {
    Peer(LinkMonitorTest& test, const std::string& name)
        : network(test.fabric, test.loop, {name, "storage"}), listener(*network.listen(name)) {
      for (std::size_t index = 0; index < 2; ++index) {
        streams[index] = *test.simulator.run_until_ready(test.network.connect({name, name}));
        readers.add_task(read_stream(test.simulator.run_until_ready(listener->accept()), index));
      }
    }

    Future<> read_stream(std::unique_ptr<Stream> stream, std::size_t index) {
      for (Result<Buffer> data = co_await stream->receive(); data.is_ok();
           data = co_await stream->receive()) {
        received[index].insert(received[index].end(), data->get_bytes().begin(),
                               data->get_bytes().end());
      }
    }

    SimulatedNetwork network;
    std::unique_ptr<Listener> listener;
    std::array<std::unique_ptr<Stream>, 2> streams;  // The host's ends, for bulk and small data.
    std::array<std::vector<std::byte>, 2> received;
    std::vector<std::byte> sent_bulk_data;
    TaskSet readers;
  };

  LinkMonitorTest() {
    monitor.hold_bulk_data();
    fabric.set_fifo_rate("host", kLinkBytesPerSecond);
    while (peers.size() < kPeerCount) {
      peers.emplace_back(*this, fmt::format("peer{}", peers.size()));
    }
  }

  // Offers one and a half times the link's rate, as frames of a header and a payload.
  void overload_link(Duration duration) {
    for (; duration > 0s; duration -= 1ms) {
      Peer& peer = peers[++frame_count % kPeerCount];
      for (const std::size_t size_bytes : {std::size_t{40}, kBulkBytes}) {
        Buffer data = Buffer::allocate(size_bytes);
        std::ranges::fill(data.get_mutable_bytes(),
                          static_cast<std::byte>(frame_count + size_bytes));
        peer.sent_bulk_data.insert(peer.sent_bulk_data.end(), size_bytes, data.get_bytes()[0]);
        peer.streams[0]->send(std::move(data));
      }
      monitor.record_request(LinkDirection::kEgress, 1, {.neutral_price = 1, .is_paced = true},
                             loop.get_time());
      simulator.run_for(1ms);
    }
  }

  Simulator simulator{1};
  SimulatedEventLoop loop{simulator, "host"};
  SimulatedFabric fabric{simulator};
  SimulatedNetwork host_network{fabric, loop, {"host", "host"}};
  LinkScheduler scheduler;
  LinkMonitor monitor{loop, scheduler, read_simulated_send_queue};
  Network& network = monitor.wrap_network(host_network);
  std::deque<Peer> peers;
  std::size_t frame_count = 0;
};

TEST_F(LinkMonitorTest, SmallMessagePassesHeldDataThatArrivesInOrder) {
  overload_link(1s);
  EXPECT_GT(peers[0].streams[0]->get_unsent_bytes(), kMiB);
  peers[0].streams[1]->send(Buffer::allocate_zeroed(100));
  simulator.run_for(40ms);
  EXPECT_EQ(peers[0].received[1].size(), 100);

  // The link has been full all the time, so the rest takes 0.6 s.
  simulator.run_for(650ms);
  for (const Peer& peer : peers) {
    EXPECT_TRUE(peer.received[0] == peer.sent_bulk_data);
  }
}

TEST_F(LinkMonitorTest, WaitForSendingIncludesHeldData) {
  overload_link(500ms);
  Stream& stream = *peers[0].streams[0];
  Future<> sent = stream.wait_until_sent(kBulkBytes);
  EXPECT_FALSE(sent.is_ready());
  simulator.run_until_ready(sent);
  EXPECT_LE(stream.get_unsent_bytes(), kBulkBytes);
}

TEST_F(LinkMonitorTest, ClosedAndSilentPeersDoNotStopTheOthersData) {
  overload_link(1s);
  peers[0].streams[0].reset();
  fabric.set_isolated("peer1", true);
  simulator.run_for(650ms);
  EXPECT_TRUE(peers[2].received[0] == peers[2].sent_bulk_data);
}

TEST_F(LinkMonitorTest, ReadsCountTowardsTheShareButLeaveWritesAFifthOfIt) {
  overload_link(2s);
  const TimePoint start_time = loop.get_time();
  const double share_iops = 10'000 / scheduler.get_reservation_divisor(start_time);
  ASSERT_LT(share_iops, 5000);
  // The signal stays constant, because the simulation does not advance.
  const auto count_writes = [&](double reads_per_write) {
    LinkShare share;
    share.set_monitor(&monitor);
    share.set_rate(/*paid_iops=*/10'000, /*weight=*/1);
    double write_count = 0;
    for (TimePoint now = start_time; now < start_time + 4s; ++write_count) {
      while (share.find_write_time(now) > now) {
        now = share.find_write_time(now);
      }
      share.record_write(1, kPaidIoBytes, now);
      share.record_read(reads_per_write, now);
    }
    return write_count / (4 * share_iops);
  };
  EXPECT_NEAR(count_writes(0), 1, 0.1);
  EXPECT_NEAR(count_writes(1), 0.5, 0.05);
  EXPECT_NEAR(count_writes(100), 0.2, 0.02);
}

}  // namespace
}  // namespace twinblk::qos
