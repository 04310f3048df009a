#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "backend/api/backend.h"
#include "base/synchronization.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// A clone's destaged data: its own layers (`object`), and its parent snapshot (`image`) wherever
// those are unwritten.
//
// The object decides which blocks are unwritten. To spare that request it remembers them, in
// at most 32 KiB for each GiB of the image. So a block that it has read may afterwards be written
// only through it.
class CloneVolume final : public BackendVolume {
 public:
  // With `loop`, write() works in background slices.
  CloneVolume(std::unique_ptr<BackendVolume> object, std::unique_ptr<BackendVolume> image,
              std::uint64_t image_size_bytes, EventLoop* loop = nullptr);

  Future<Result<std::vector<Extent>>> read(BlockRange range) override;
  Future<Status> write(std::vector<Extent> extents) override;
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override;
  void set_rate(const VolumeRate& rate) override;
  Future<BackendThrottling> wait_for_throttling() override {
    return object_->wait_for_throttling();
  }

  // States that flattening has given the object every block of the image, and that its later reads
  // return them. An earlier read that fails, because the image is gone, is repeated.
  void drop_image() { image_range_ = {}; }

 private:
  using ReadResult = Result<std::vector<Extent>>;
  static constexpr std::uint64_t kRegionBlockCount = 64 * kMiB / kBlockSize;
  // Bounds the messages to the backend's thread.
  static constexpr std::uint64_t kSplitIosPerReport = 4;

  // Once it is loaded, a block without a bit is unwritten. Loads and writes only set bits, so their
  // order does not matter.
  struct Region {
    std::unique_ptr<std::bitset<kRegionBlockCount>> bits;  // Null if none is set.
    bool is_loaded = false;
    Future<> load;
  };

  bool is_known_unwritten(std::uint64_t block) const;
  void mark_blocks(BlockRange range, bool may_be_written);
  // Returns true if a read of `range` need not wait for a load.
  bool start_loads(BlockRange range);
  Future<> load_region(std::uint64_t region_index);
  Future<ReadResult> read_after_loads(BlockRange range);
  Future<ReadResult> read_image(BlockRange range);
  Future<ReadResult> read_through_object(BlockRange range);

  std::unique_ptr<BackendVolume> object_;
  std::unique_ptr<BackendVolume> image_;
  BlockRange image_range_;
  EventLoop* loop_;
  std::uint64_t started_write_count_ = 0;
  std::uint64_t completed_write_count_ = 0;
  std::uint64_t split_io_count_ = 0;  // Not yet reported.
  bool are_loads_throttled_ = false;  // If so, reads ask the object instead of waiting for them.
  // The object serves its queries in order, so the other loads wait here and not ahead of a
  // guest's.
  Semaphore active_loads_{2};
  Condition region_loaded_;
  std::map<std::uint64_t, Region> regions_;
};

}  // namespace twinblk
