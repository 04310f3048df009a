// After a host has ended, QEMU migrates a ring's used index as its position, and no inflight
// region.

#include <set>

#include "frontend/vhost_user/ring_table.h"
#include "frontend/vhost_user/test_fixture.h"
#include "simulation/random_source.h"

namespace twinblk::vhost_user {
namespace {

class LostInflightRegionTest : public VhostUserTest {
 protected:
  static constexpr std::uint16_t kRingSize = 8;

  LostInflightRegionTest() { replace_client({.ring_size = kRingSize}); }

  void store_heads_as_holder() {
    GuestMemory memory;
    ASSERT_TRUE(
        memory.add_region(client.get_memory_region(), client.get_memory_descriptor()).is_ok());
    const RingOptions ring{.size = kRingSize, .addresses = get_ring().get_addresses()};
    RingTable table;
    table.add_queue(
        &ring, memory,
        *SharedMapping::map_file(client.get_inflight_descriptor(), {InflightTracker::kQueueBytes}),
        nullptr);
    std::vector<FileDescriptor> files;
    files.push_back(*create_shared_file("table", 0));
    ASSERT_EQ(write(files.front().get(), table.bytes.data(), table.bytes.size()),
              std::ssize(table.bytes));
    for (const std::shared_ptr<SharedMapping>& file : table.files) {
      files.emplace_back(dup(file->get_descriptor()));
    }
    store_unfinished_heads(files);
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
    store_heads_as_holder();
    server.volume.set_full(false);
    client.drop_inflight_region();
    reconnect_client();
    take_completions();
    ASSERT_THAT(pending_heads, testing::IsEmpty()) << "round=" << round;
  }
}

}  // namespace
}  // namespace twinblk::vhost_user
