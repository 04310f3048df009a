#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "backend/node/common/space_waiting_device.h"
#include "backend/node/store/drive_format.h"
#include "backend/node/store/page_allocator.h"

namespace twinblk::stripe {

// A new log allocates this many pages of each half in a sparse file, for generations that a full
// file system must still hold.
inline constexpr std::uint64_t kPreallocatedLogPageCount = 32;

// The size of each half of a new drive's log.
std::uint64_t compute_log_half_page_count(std::uint64_t drive_page_count);

// A drive's superblocks and its log of frames. Each generation of the log fills one of two halves
// from its start. Replay starts with the superblock's generation, and continues with the next one.
// At most one operation may be in progress.
class MetadataLog {
 public:
  // `starts_generation` is true for the first frame of each generation.
  using FrameHandler = std::function<Status(std::string_view payload, bool starts_generation)>;

  MetadataLog(storage::SpaceWaitingDevice& device, const DriveSuperblock& superblock);

  const DriveSuperblock& get_superblock() const { return superblock_; }
  // The pages of the superblocks, the layout frame and the log.
  std::vector<BlockRange> list_extents() const;
  std::uint64_t get_half_page_count() const { return half_page_count_; }
  // Of the current half.
  std::uint64_t get_used_page_count() const { return position_; }
  // False while replay needs the previous generation.
  bool is_generation_published() const { return generation_ == superblock_.generation; }

  // For a new drive: takes the log's pages from `allocator`, and writes the layout frame. The
  // drive exists once the first generation is published.
  Future<Status> create_log(PageAllocator& allocator);
  // For an existing drive: passes every frame to `handler`, and rewrites single invalid pages.
  // Fails if a frame that was durable is lost.
  Future<Status> replay_frames(FrameHandler handler);

  // The frame is durable after the device's next sync, which must precede the next call.
  Future<Status> append_frame(TimePoint deadline, std::string payload);
  // Continues in the other half. Requires is_generation_published().
  void start_generation();
  // Durably makes the current generation the start of the replay.
  Future<Status> publish_generation();
  // The frame never changes, so a crash during a rewrite is harmless.
  Future<Status> write_layout();
  Future<Status> write_superblocks();

  // The pages of earlier generations hold deleted records, such as the wrapped keys in roots. An
  // erasure overwrites them slice by slice, which requires is_generation_published().
  void start_erasure() { erasure_position_ = 0; }
  bool is_erasing() const { return erasure_position_.has_value(); }
  Future<Status> erase_next_slice();

 private:
  class PageReader;

  Extents get_half_extents(std::uint64_t generation, BlockRange pages) const;
  Future<Status> load_layout();
  Future<Status> replay_generation(std::uint64_t generation, const FrameHandler& handler);
  Future<Status> check_log_end(PageReader& reader, FrameAddress address, std::uint64_t page_count);
  Future<Status> repair_page(std::uint64_t device_page, Buffer page);

  storage::SpaceWaitingDevice& device_;
  DriveSuperblock superblock_;
  std::vector<BlockRange> log_extents_;
  std::string layout_;  // Their encoding.
  std::uint64_t half_page_count_ = 0;
  std::uint64_t generation_;
  std::uint64_t first_sequence_;  // Of generation_.
  std::uint64_t next_sequence_;
  std::uint64_t position_ = 0;
  std::optional<std::uint64_t> erasure_position_;  // In both halves.
};

}  // namespace twinblk::stripe
