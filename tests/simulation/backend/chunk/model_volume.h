#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "backend_cluster.h"
#include "support/stamped_blocks.h"

namespace twinblk::testing {

// Writes and reads one volume at random through a series of lease holders, and checks every result
// against the contract of BackendVolume.
class ModelVolume {
 public:
  ModelVolume(BackendCluster& cluster, VolumeId volume_id, std::uint64_t block_count);

  // Moves the lease to `host`. The previous holder's write is abandoned, or continues if
  // `keeps_previous_write`.
  void move_lease(TestHost& host, bool keeps_previous_write);
  // Call before a host is destroyed, and then move the lease if it was the holder.
  bool release_host(const TestHost& host);

  // While it is false, the holder only finishes the outstanding blocks.
  void set_writing(bool is_writing) { is_writing_ = is_writing; }
  // Allows reads to fail with kCorruption; they must still not return wrong data.
  void set_corruption_allowed(bool is_allowed) { is_corruption_allowed_ = is_allowed; }
  // The same, while devices are absent. find_allocated_ranges() must succeed even then.
  void set_group_loss_allowed(bool is_allowed) { is_group_loss_allowed_ = is_allowed; }
  bool is_destaged() const { return dirty_blocks_.empty(); }
  std::uint64_t get_completed_read_count() const { return completed_read_count_; }
  const Status& get_violation() const { return violation_; }

  // Compares every in-sync replica with the model. Requires is_destaged().
  Status verify_replicas();

 private:
  struct Holder {
    TestHost* host;
    bool is_current = true;
    std::unique_ptr<BackendVolume> volume;
    std::vector<Future<>> readers;
    Future<> writer;
  };
  struct Block {
    Stamps history{0};                // The contents of every write that was started.
    std::size_t completed_index = 0;  // The latest of them that has completed.
  };

  Future<> run_holder(Holder& holder, Epoch epoch);
  Future<> run_reader(Holder& holder);
  BlockRange generate_range();
  void dirty_random_ranges();
  std::vector<Extent> start_batch(std::map<std::uint64_t, std::uint64_t>& batch);
  Status check_block(std::uint64_t block_index, std::size_t first_index, std::uint64_t stamp) const;
  Status check_read(BlockRange range, const std::vector<std::size_t>& first_indexes,
                    const Result<std::vector<Extent>>& result) const;
  // Volumes with an even id are clones of an image of two thirds of their size.
  std::uint64_t get_image_block_count() const {
    return to_integer(volume_id_) % 2 == 0 ? 2 * blocks_.size() / 3 : 0;
  }
  Status check_unwritten_blocks(const std::vector<Extent>& extents,
                                const std::vector<std::size_t>& first_indexes) const;
  Status check_allocation(BlockRange range, const std::vector<std::size_t>& first_indexes,
                          const Result<std::vector<BlockRange>>& result) const;
  void record_result(const Status& status);

  BackendCluster& cluster_;
  RandomSource& random_;
  VolumeId volume_id_;
  std::vector<Block> blocks_;
  std::map<std::uint64_t, std::uint64_t> dirty_blocks_;  // The untrimmed stamp, by block index.
  std::uint64_t last_stamp_;
  std::uint64_t last_epoch_ = 0;
  std::uint64_t completed_read_count_ = 0;
  bool is_writing_ = true;
  bool is_corruption_allowed_ = false;
  bool is_group_loss_allowed_ = false;
  Status violation_;
  std::vector<std::unique_ptr<Holder>> holders_;
};

}  // namespace twinblk::testing
