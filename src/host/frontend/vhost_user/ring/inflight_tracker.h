#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "host/frontend/vhost_user/ring/guest_memory.h"

namespace twinblk::vhost_user {

// Records the unfinished requests of one ring in memory that the frontend keeps across a restart of
// the server. docs/reference/formats/inflight-region.md has the layout. The state is consistent
// after each store, so the process may be killed anywhere.
class InflightTracker {
 public:
  static constexpr std::size_t kHeaderBytes = 16;
  static constexpr std::size_t kEntryBytes = 16;
  // A guest may choose a larger ring than the frontend announced, so there is room for any size.
  static constexpr std::size_t kQueueBytes = 64 + kMaxRingSize * kEntryBytes;

  // Records nothing.
  InflightTracker() = default;
  // `region` is null or 8-byte aligned. Records nothing if it does not contain the queue.
  InflightTracker(std::shared_ptr<SharedMapping> region, std::uint32_t queue_index);

  bool is_recording() const { return data_ != nullptr; }
  // True if a ring was started with this region before, so that it lists every unfinished request.
  bool is_initialized() const;
  bool is_unused() const { return is_recording() && !is_initialized(); }
  // It may also be true if only a finished batch is listed.
  bool has_unfinished_requests() const;
  // Returns the heads that were fetched and are not in the used ring, in the order of fetching.
  Result<std::vector<std::uint16_t>> recover_heads(std::uint16_t ring_size,
                                                   std::uint16_t used_index);

  void record_fetch(std::uint16_t head);
  // Orders the fetches of all rings of the region. It is zero after an earlier release's fetch.
  // Requires is_recording().
  std::uint64_t get_counter(std::uint16_t head) const;
  // Call these before and after the used index that covers `heads` is stored.
  void start_batch(std::span<const std::uint16_t> heads);
  void finish_batch(std::span<const std::uint16_t> heads, std::uint16_t used_index);

 private:
  std::byte* get_entry(std::uint16_t head) const {
    return data_ + kHeaderBytes + head * kEntryBytes;
  }

  std::shared_ptr<SharedMapping> region_;
  std::byte* data_ = nullptr;
  std::uint64_t next_counter_ = 0;
};

}  // namespace twinblk::vhost_user
