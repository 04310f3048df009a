#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "host/frontend/vhost_user/ring/guest_memory.h"
#include "host/frontend/vhost_user/ring/inflight_tracker.h"

namespace twinblk::vhost_user {

// Validated, non-empty guest memory.
struct Segment {
  std::span<std::byte> bytes;
  std::uint64_t guest_address = 0;
};
using SegmentList = absl::InlinedVector<Segment, 2>;

// The buffers of one request.
struct DescriptorChain {
  std::uint16_t head = 0;
  std::uint16_t descriptor_count = 0;
  SegmentList readable;
  SegmentList writable;
  std::shared_ptr<const GuestMemory> memory;  // Keeps the segments mapped.
};

struct RingOptions {
  std::uint32_t size = 0;
  std::uint16_t base = 0;  // The position in the available ring at which fetching starts.
  std::uint64_t features = 0;
  RingAddresses addresses;
};

// All that polling reads of a ring without requests.
struct IdleRing {
  bool is_unchanged() const {
    // The guest stores the entry first, so this overlaps the two cache misses.
    __builtin_prefetch(next_entry);
    return load_shared<std::uint16_t>(index_address) == index;
  }

  std::byte* index_address = nullptr;  // In the available ring.
  std::byte* next_entry = nullptr;
  std::uint16_t index = 0;
};

// The device's side of a split virtqueue. It trusts nothing in guest memory, and makes no system
// calls. Call every function while a MappedAccess exists.
class SplitRing {
 public:
  // `log` outlives the ring. The requests that `tracker` lists are fetched again first. It fails
  // with kRefused, and changes nothing, if the ring has migrated without a confirmed stop.
  static Result<SplitRing> start_ring(const RingOptions& options,
                                      std::shared_ptr<const GuestMemory> memory,
                                      const DirtyLog& log, InflightTracker tracker);

  // After an error the ring stays at its previous addresses.
  Status set_addresses(const RingAddresses& addresses, std::shared_ptr<const GuestMemory> memory);

  bool has_resubmissions() const { return !resubmissions_.empty(); }
  bool has_request() {
    if (next_available_ == available_index_) {
      available_index_ = load_shared<std::uint16_t>(available_ + kRingIndexOffset);
    }
    return next_available_ != available_index_ || has_resubmissions();
  }
  // Requires !has_request(). It is valid until the addresses change.
  IdleRing get_idle_ring() const {
    return {available_ + kRingIndexOffset,
            available_ + get_available_offset(next_available_ & (size_ - 1U)), next_available_};
  }
  // Requires has_request(). Fills the empty `chain`; the request stays in the ring.
  Status read_request(const std::shared_ptr<const GuestMemory>& memory, DescriptorChain& chain);
  // Removes the request that was read last.
  void consume_request(std::uint16_t head);
  // For an unfinished request that an earlier process has fetched.
  std::uint64_t get_fetch_counter(std::uint16_t head) const { return tracker_.get_counter(head); }

  // The guest sees it after publish_completions().
  void add_completion(std::uint16_t head, std::uint32_t written_bytes);
  // Returns true if the guest expects an interrupt.
  bool publish_completions();

  // Check has_request() after enabling them.
  void set_notifications_enabled(bool is_enabled);

  // True once has_request() has seen a request that the guest submitted after the start.
  bool has_new_request() const { return available_index_ != first_available_index_; }

  // Requires that every fetched request is published. Returns the `base` for a later start, which
  // needs no inflight region. `is_log_complete` confirms that the frontend can migrate the ring.
  std::uint16_t stop_ring(bool is_log_complete, std::uint16_t size_tag = 0);
  // What the previous stop has stored. Nothing if the ring was not stopped.
  std::optional<std::uint16_t> get_size_tag() const { return size_tag_; }

 private:
  SplitRing(const RingOptions& options, const DirtyLog& log, InflightTracker tracker);

  void store_resubmissions();
  void store_flags(std::uint16_t flags);
  std::uint16_t load_head(std::uint16_t position) const;
  void prefetch_requests(const GuestMemory& memory);
  Status read_chain(DescriptorChain& chain) const;
  template <typename T>
  void store_used(std::size_t offset, T value);

  std::uint16_t size_;
  std::uint64_t features_;
  const DirtyLog* log_;
  RingAddresses addresses_;
  std::shared_ptr<const GuestMemory> memory_;  // Keeps the following three mapped.
  std::byte* descriptors_ = nullptr;
  std::byte* available_ = nullptr;
  std::byte* used_ = nullptr;
  std::uint16_t next_available_;
  std::uint16_t available_index_ = 0;  // As last read.
  std::uint16_t first_available_index_ = 0;
  std::uint16_t prefetched_count_ = 0;  // Of the requests after the one that was read last.
  std::uint16_t used_index_ = 0;        // As published.
  std::vector<bool> is_inflight_;       // By head.
  std::vector<std::uint16_t> unpublished_heads_;
  std::vector<std::uint16_t> resubmissions_;  // The next one is last.
  InflightTracker tracker_;
  std::optional<std::uint16_t> size_tag_;
};

}  // namespace twinblk::vhost_user
