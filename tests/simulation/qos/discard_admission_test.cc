// Writes beside discards that cannot be destaged.

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class DiscardAdmissionTest : public ScriptedFixture {
 protected:
  void start_without_destage(std::uint64_t size_bytes) {
    volume_size_bytes = size_bytes;
    options.cache_size_bytes = 8 * kMiB;
    start_cluster();
    set_backend_reachable(*owner, false);
  }

  void start_discard(BlockRange range) {
    discards_.push_back(get_guest(*owner).discard_blocks(range));
  }

  // Resumes destage, and completes the discards and the write.
  bool is_write_prompt() {
    simulator->run_for(100ms);
    Future<Status> write = get_guest(*owner).write_blocks({0, 1}, 1);
    simulator->run_for(100ms);
    const bool is_prompt = write.is_ready();
    set_backend_reachable(*owner, true);
    EXPECT_TRUE(run_operation(std::move(write)).is_ok());
    for (Future<Status>& discard : std::exchange(discards_, {})) {
      EXPECT_TRUE(run_operation(std::move(discard)).is_ok());
    }
    return is_prompt;
  }

 private:
  std::vector<Future<Status>> discards_;
};

TEST_F(DiscardAdmissionTest, WriteDoesNotWaitForManyDiscards) {
  start_without_destage(256 * kMiB);
  for (std::uint64_t index = 1; index <= 40; ++index) {
    start_discard({index * 4 * kMiB / kBlockSize, 3840 * kKiB / kBlockSize});
  }
  EXPECT_TRUE(is_write_prompt());
}

TEST_F(DiscardAdmissionTest, WriteDoesNotWaitForADelayedDiscard) {
  start_without_destage(16 * kGiB);
  start_discard({1, 16 * kGiB / kBlockSize - 1});
  EXPECT_TRUE(is_write_prompt());
}

}  // namespace
}  // namespace twinblk
