#include "host/frontend/vhost_user/ring/split_ring.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/probe.h"

namespace twinblk::vhost_user {
namespace {

// Also ends a chain that loops.
constexpr std::size_t kMaxChainLength = kMaxRingSize;
// A descriptor has one segment for each region that it touches.
constexpr std::size_t kMaxSegmentCount = 2 * kMaxChainLength;
constexpr std::uint16_t kMaxPrefetchedRequestCount = 16;

template <typename... Arguments>
Status make_ring_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

Result<std::byte*> find_ring_part(const GuestMemory& memory, std::string_view name,
                                  std::uint64_t address, std::size_t size_bytes,
                                  std::size_t alignment) {
  const std::span<std::byte> bytes = memory.find_frontend_bytes(address);
  if (bytes.size() < size_bytes ||
      reinterpret_cast<std::uintptr_t>(bytes.data()) % alignment != 0) {
    return make_ring_error("{}={:#x} with size_bytes={} is misaligned or not in one memory region",
                           name, address, size_bytes);
  }
  return bytes.data();
}

// The barrier keeps the compiler from reading guest memory again after the validation.
vring_desc copy_descriptor(const std::byte* table, std::size_t index) {
  vring_desc descriptor;
  std::memcpy(&descriptor, table + index * sizeof(descriptor), sizeof(descriptor));
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return descriptor;
}

Status append_spanning_segments(const vring_desc& descriptor, const GuestMemory& memory,
                                SegmentList& segments) {
  for (std::uint64_t offset = 0; offset < descriptor.len; offset += segments.back().bytes.size()) {
    const std::span<std::byte> bytes = memory.find_guest_bytes(descriptor.addr + offset);
    if (bytes.empty()) {
      return make_ring_error("the buffer with guest_address={:#x} length={} is not in guest memory",
                             descriptor.addr, descriptor.len);
    }
    if (segments.size() == kMaxSegmentCount) {
      return make_ring_error("a request has more than {} segments", kMaxSegmentCount);
    }
    segments.push_back(
        {bytes.first(std::min(bytes.size(), descriptor.len - offset)), descriptor.addr + offset});
  }
  return {};
}

// Returns false unless the buffer is one valid segment.
bool append_single_segment(const vring_desc& descriptor, const GuestMemory& memory,
                           SegmentList& segments) {
  const std::span<std::byte> bytes = memory.find_guest_bytes(descriptor.addr);
  if (descriptor.len == 0 || descriptor.len > bytes.size() || segments.size() == kMaxSegmentCount) {
    return false;
  }
  // The misses of the header, the data and the status then overlap.
  __builtin_prefetch(bytes.data());
  segments.push_back({bytes.first(descriptor.len), descriptor.addr});
  return true;
}

// Returns an indirect table. One that spans memory regions is assembled in `copy`.
Result<std::span<const std::byte>> find_indirect_table(const vring_desc& descriptor,
                                                       const GuestMemory& memory,
                                                       std::vector<std::byte>& copy) {
  const std::span<const std::byte> bytes = memory.find_guest_bytes(descriptor.addr);
  const bool is_contiguous = descriptor.len <= bytes.size();
  if (descriptor.len % sizeof(vring_desc) != 0 ||
      (!is_contiguous && descriptor.len > kMaxChainLength * sizeof(vring_desc))) {
    return make_ring_error(
        "the indirect table with guest_address={:#x} length={} has a partial descriptor or is too "
        "long",
        descriptor.addr, descriptor.len);
  }
  if (is_contiguous) {
    return bytes.first(descriptor.len);
  }
  SegmentList parts;
  RETURN_IF_ERROR(append_spanning_segments(descriptor, memory, parts));
  for (const Segment& part : parts) {
    copy.insert(copy.end(), part.bytes.begin(), part.bytes.end());
  }
  return std::span<const std::byte>(copy);
}

}  // namespace

SplitRing::SplitRing(const RingOptions& options, const DirtyLog& log, InflightTracker tracker)
    : size_(static_cast<std::uint16_t>(options.size)),
      features_(options.features),
      log_(&log),
      next_available_(options.base),
      is_inflight_(options.size),
      tracker_(std::move(tracker)) {}

Result<SplitRing> SplitRing::start_ring(const RingOptions& options,
                                        std::shared_ptr<const GuestMemory> memory,
                                        const DirtyLog& log, InflightTracker tracker) {
  if (!std::has_single_bit(options.size) || options.size > kMaxRingSize) {
    return make_ring_error("ring_size={} is not a power of two up to {}", options.size,
                           kMaxRingSize);
  }
  SplitRing ring(options, log, std::move(tracker));
  RETURN_IF_ERROR(ring.set_addresses(options.addresses, std::move(memory)));
  ring.used_index_ = load_shared<std::uint16_t>(ring.used_ + kRingIndexOffset);
  const bool was_tracked = ring.tracker_.is_initialized();
  if (const auto flags = load_shared<std::uint16_t>(ring.used_ + kRingFlagsOffset);
      (flags & kUsedFlagServed) == 0) {
    ring.size_tag_ = flags & kUsedSizeTagMask;
  } else if (ring.tracker_.is_unused()) {
    COUNT_PROBE("vhost_user.unconfirmed_ring_refused");
    return Status(ErrorCode::kRefused, "the migration's source has not confirmed the ring's stop");
  }
  const auto heads = ring.tracker_.recover_heads(ring.size_, ring.used_index_);
  RETURN_IF_ERROR(heads);
  if (!heads->empty()) {
    COUNT_PROBE("vhost_user.requests_resubmitted");
    ring.resubmissions_.assign(heads->rbegin(), heads->rend());
  }
  if (was_tracked || !heads->empty()) {
    // Every request that was fetched is either in the used ring or in `heads`. A frontend that
    // closed its connection may have read `options.base` before the last completions.
    ring.next_available_ = static_cast<std::uint16_t>(ring.used_index_ + heads->size());
  }
  ring.available_index_ = ring.next_available_;
  ring.first_available_index_ = load_shared<std::uint16_t>(ring.available_ + kRingIndexOffset);
  ring.store_flags(0);
  return ring;
}

std::uint16_t SplitRing::stop_ring(bool is_log_complete, std::uint16_t size_tag) {
  store_resubmissions();
  set_notifications_enabled(true);
  if (is_log_complete) {
    store_used(kRingFlagsOffset, size_tag);
  }
  return static_cast<std::uint16_t>(next_available_ - resubmissions_.size());
}

// Requests complete out of order, so the entries before `next_available_` may have other heads.
void SplitRing::store_resubmissions() {
  const std::size_t count = resubmissions_.size();
  const auto get_entry = [&](std::size_t index) {
    return available_ + get_available_offset((next_available_ - 1U - index) & (size_ - 1U));
  };
  std::vector<std::uint16_t> present_heads(count);
  for (std::size_t index = 0; index < count; ++index) {
    present_heads[index] = load_shared<std::uint16_t>(get_entry(index));
  }
  if (std::ranges::is_permutation(present_heads, resubmissions_)) {
    return;
  }
  // The driver cannot reuse these entries before the used index has passed them.
  for (std::size_t index = 0; index < count; ++index) {
    store_shared(get_entry(index), resubmissions_[index]);
  }
  const MemoryRegion& region = memory_->find_frontend_region(addresses_.available_address)->region;
  log_->mark_written(region.guest_address + addresses_.available_address - region.frontend_address,
                     get_available_offset(size_));
}

void SplitRing::store_flags(std::uint16_t flags) {
  store_used<std::uint16_t>(kRingFlagsOffset,
                            tracker_.is_recording() ? flags | kUsedFlagServed : flags);
}

Status SplitRing::set_addresses(const RingAddresses& addresses,
                                std::shared_ptr<const GuestMemory> memory) {
  // Logging must start even while the ring's region is being replaced.
  addresses_.flags = addresses.flags;
  addresses_.log_address = addresses.log_address;
  const auto descriptors =
      find_ring_part(*memory, "descriptor_address", addresses.descriptor_address,
                     size_ * sizeof(vring_desc), VRING_DESC_ALIGN_SIZE);
  const auto available = find_ring_part(*memory, "available_address", addresses.available_address,
                                        get_available_offset(size_) + 2, VRING_AVAIL_ALIGN_SIZE);
  const auto used = find_ring_part(*memory, "used_address", addresses.used_address,
                                   get_used_offset(size_) + 2, VRING_USED_ALIGN_SIZE);
  RETURN_IF_ERROR(descriptors);
  RETURN_IF_ERROR(available);
  RETURN_IF_ERROR(used);
  addresses_ = addresses;
  descriptors_ = *descriptors;
  available_ = *available;
  used_ = *used;
  memory_ = std::move(memory);
  return {};
}

std::uint16_t SplitRing::load_head(std::uint16_t position) const {
  return load_shared<std::uint16_t>(available_ + get_available_offset(position & (size_ - 1U)));
}

// A request's descriptor, indirect table and buffers are three dependent cache misses. Those of
// several requests overlap in these short loops. Nothing that they read is used later.
void SplitRing::prefetch_requests(const GuestMemory& memory) {
  if (prefetched_count_ > 0) {
    --prefetched_count_;
    return;
  }
  const auto count = std::min<std::uint16_t>(
      static_cast<std::uint16_t>(available_index_ - next_available_), kMaxPrefetchedRequestCount);
  if (count < 2) {
    return;
  }
  prefetched_count_ = count - 1;
  std::array<std::span<const std::byte>, kMaxPrefetchedRequestCount> tables;
  for (std::uint16_t index = 0; index < count; ++index) {
    const std::uint16_t head = load_head(static_cast<std::uint16_t>(next_available_ + index));
    const vring_desc descriptor = copy_descriptor(descriptors_, head & (size_ - 1U));
    const std::span<const std::byte> bytes = memory.find_guest_bytes(descriptor.addr);
    __builtin_prefetch(bytes.data());
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      tables[index] = bytes.first(std::min<std::size_t>(bytes.size(), descriptor.len));
    }
  }
  for (const std::span<const std::byte> table : std::span(tables).first(count)) {
    // The header and the first data segment.
    for (std::size_t index = 0; index < 2 && index < table.size() / sizeof(vring_desc); ++index) {
      __builtin_prefetch(memory.find_guest_bytes(copy_descriptor(table.data(), index).addr).data());
    }
  }
}

Status SplitRing::read_request(const std::shared_ptr<const GuestMemory>& memory,
                               DescriptorChain& chain) {
  if (has_resubmissions()) {
    chain.head = resubmissions_.back();
  } else if (static_cast<std::uint16_t>(available_index_ - next_available_) > size_) {
    return make_ring_error("available_index={} is more than ring_size={} ahead of position={}",
                           std::exchange(available_index_, next_available_), size_,
                           next_available_);
  } else {
    prefetch_requests(*memory);
    chain.head = load_head(next_available_);
  }
  if (chain.head >= size_ || is_inflight_[chain.head]) {
    return make_ring_error("head={} is in use or not below ring_size={}", chain.head, size_);
  }
  chain.memory = memory;
  return read_chain(chain);
}

Status SplitRing::read_chain(DescriptorChain& chain) const {
  const std::byte* table = descriptors_;
  std::size_t table_size = size_;
  std::vector<std::byte> table_copy;
  bool is_indirect_allowed = (features_ & kFeatureIndirect) != 0;
  std::size_t index = chain.head;
  for (std::size_t length = 0; length <= kMaxChainLength; ++length) {
    if (index >= table_size) {
      return make_ring_error("descriptor_index={} is not below table_size={}", index, table_size);
    }
    const vring_desc descriptor = copy_descriptor(table, index);
    const bool has_next = (descriptor.flags & VRING_DESC_F_NEXT) != 0;
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) == 0) {
      const bool is_writable = (descriptor.flags & VRING_DESC_F_WRITE) != 0;
      if (!is_writable && !chain.writable.empty()) {
        return make_ring_error("a readable descriptor follows a writable one");
      }
      SegmentList& segments = is_writable ? chain.writable : chain.readable;
      if (!append_single_segment(descriptor, *chain.memory, segments)) [[unlikely]] {
        RETURN_IF_ERROR(append_spanning_segments(descriptor, *chain.memory, segments));
      }
      if (!has_next) {
        chain.descriptor_count = static_cast<std::uint16_t>(length + 1);
        return {};
      }
      index = descriptor.next;
      continue;
    }
    if (!std::exchange(is_indirect_allowed, false) || has_next) {
      return make_ring_error("an indirect descriptor is nested, not last or not negotiated");
    }
    const auto bytes = find_indirect_table(descriptor, *chain.memory, table_copy);
    RETURN_IF_ERROR(bytes);
    table = bytes->data();
    table_size = bytes->size() / sizeof(vring_desc);
    index = 0;
  }
  return make_ring_error("the chain at head={} loops or has more than {} descriptors", chain.head,
                         kMaxChainLength);
}

void SplitRing::consume_request(std::uint16_t head) {
  is_inflight_[head] = true;
  if (has_resubmissions()) {
    resubmissions_.pop_back();
  } else {
    tracker_.record_fetch(head);
    ++next_available_;
  }
}

template <typename T>
void SplitRing::store_used(std::size_t offset, T value) {
  store_shared(used_ + offset, value);
  if ((addresses_.flags & kRingFlagLog) != 0) {
    log_->mark_written(addresses_.log_address + offset, sizeof(value));
  }
}

void SplitRing::add_completion(std::uint16_t head, std::uint32_t written_bytes) {
  // publish_completions() reads it after a fence, which would serialize the miss.
  __builtin_prefetch(available_ + get_available_offset(size_));
  const std::size_t offset =
      get_used_offset((used_index_ + unpublished_heads_.size()) & (size_ - 1U));
  store_used<std::uint32_t>(offset + offsetof(vring_used_elem, id), head);
  store_used(offset + offsetof(vring_used_elem, len), written_bytes);
  unpublished_heads_.push_back(head);
}

bool SplitRing::publish_completions() {
  if (unpublished_heads_.empty()) {
    return false;
  }
  const std::uint16_t previous_index = used_index_;
  used_index_ = static_cast<std::uint16_t>(used_index_ + unpublished_heads_.size());
  tracker_.start_batch(unpublished_heads_);
  store_used(kRingIndexOffset, used_index_);
  tracker_.finish_batch(unpublished_heads_, used_index_);
  for (const std::uint16_t head : unpublished_heads_) {
    is_inflight_[head] = false;
  }
  unpublished_heads_.clear();
  // Either the guest sees the new index, or this sees its request for an interrupt.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if ((features_ & kFeatureEventIndex) != 0) {
    const auto event_index = load_shared<std::uint16_t>(available_ + get_available_offset(size_));
    return vring_need_event(event_index, used_index_, previous_index) != 0;
  }
  const auto flags = load_shared<std::uint16_t>(available_ + kRingFlagsOffset);
  return (flags & VRING_AVAIL_F_NO_INTERRUPT) == 0;
}

void SplitRing::set_notifications_enabled(bool is_enabled) {
  if ((features_ & kFeatureEventIndex) != 0) {
    // The guest notifies when it passes this position, so an earlier one suppresses notifications.
    store_used(get_used_offset(size_),
               static_cast<std::uint16_t>(next_available_ - (is_enabled ? 0 : 1)));
  } else {
    store_flags(is_enabled ? 0 : VRING_USED_F_NO_NOTIFY);
  }
  if (is_enabled) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }
}

}  // namespace twinblk::vhost_user
