#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "support/stamped_blocks.h"
#include "test_holder.h"

namespace twinblk::stripe::testing {

using twinblk::testing::Stamps;

// Writes and reads one volume at random through a series of lease holders, and checks every result
// against the contract of StripeVolume.
class ModelVolume {
 public:
  ModelVolume(StripeCluster& cluster, VolumeId volume_id, std::uint64_t block_count);

  // Moves the lease to `host`. The previous holder's write is abandoned, or continues if
  // `keeps_previous_write`.
  void move_lease(TestClient& host, bool keeps_previous_write);
  // Call before a host is destroyed, and then move the lease if it was the holder.
  bool release_host(const TestClient& host);

  // While it is false, the holder only finishes the outstanding blocks.
  void set_writing(bool is_writing) { is_writing_ = is_writing; }

  bool is_destaged() const { return dirty_blocks_.empty() && !holders_.back()->readers.empty(); }
  std::uint64_t get_completed_read_count() const { return completed_read_count_; }
  const Status& get_violation() const { return violation_; }

  // Compares every block with the model, and verifies every unit. Requires is_destaged().
  Status verify_volume();

 private:
  struct Holder {
    TestClient* host;
    bool is_current = true;
    std::unique_ptr<TestHolder> lease;
    std::vector<Future<>> readers;
    Future<> writer;
  };
  struct Block {
    Stamps history{0};                // The contents of every write that was started.
    std::size_t completed_index = 0;  // The latest of them that has completed.
  };

  Future<> run_holder(Holder& holder);
  Future<Status> write_under_lease(Holder& holder);
  Future<> run_reader(Holder& holder);
  BlockRange generate_range();
  void dirty_random_ranges();
  std::vector<Extent> start_batch(std::map<std::uint64_t, std::uint64_t>& batch);
  Status check_block(std::uint64_t block_index, std::size_t first_index, std::uint64_t stamp) const;
  Status check_read(BlockRange range, const std::vector<std::size_t>& first_indexes,
                    const Result<std::vector<Extent>>& result) const;
  Status check_allocation(BlockRange range, const std::vector<std::size_t>& first_indexes,
                          const Result<WrittenRanges>& result) const;
  void record_result(const Status& status);

  StripeCluster& cluster_;
  RandomSource& random_;
  TestVolumeRecord record_;
  std::vector<Block> blocks_;
  std::map<std::uint64_t, std::uint64_t> dirty_blocks_;  // The untrimmed stamp, by block index.
  std::uint64_t last_stamp_;
  std::uint64_t completed_read_count_ = 0;
  bool is_writing_ = true;
  Status violation_;
  std::vector<std::unique_ptr<Holder>> holders_;
};

}  // namespace twinblk::stripe::testing
