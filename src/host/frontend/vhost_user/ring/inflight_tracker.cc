#include "host/frontend/vhost_user/ring/inflight_tracker.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace twinblk::vhost_user {
namespace {

constexpr std::uint16_t kFormatVersion = 1;
// Lower counters are those of an earlier release, which order only the fetches of one ring.
constexpr std::uint64_t kFirstDeviceCounter = std::uint64_t{1} << 62;

// In the header of the first queue.
constexpr std::size_t kNextCounterOffset = 0;
// In each header.
constexpr std::size_t kVersionOffset = 8;
constexpr std::size_t kEntryCountOffset = 10;
constexpr std::size_t kLastBatchHeadOffset = 12;
constexpr std::size_t kUsedIndexOffset = 14;
// In an entry.
constexpr std::size_t kIsInflightOffset = 0;
constexpr std::size_t kNextOffset = 6;
constexpr std::size_t kCounterOffset = 8;

}  // namespace

InflightTracker::InflightTracker(std::shared_ptr<SharedMapping> region, std::uint32_t queue_index)
    : region_(std::move(region)) {
  if (region_ && queue_index < region_->get_bytes().size() / kQueueBytes) {
    data_ = region_->get_bytes().data() + queue_index * kQueueBytes;
  }
}

bool InflightTracker::is_initialized() const {
  return data_ != nullptr && load_shared<std::uint16_t>(data_ + kVersionOffset) != 0;
}

bool InflightTracker::has_unfinished_requests() const {
  if (!is_initialized()) {
    return false;
  }
  for (std::uint16_t head = 0; head < kMaxRingSize; ++head) {
    if (load_shared<std::uint8_t>(get_entry(head) + kIsInflightOffset) != 0) {
      return true;
    }
  }
  return false;
}

Result<std::vector<std::uint16_t>> InflightTracker::recover_heads(std::uint16_t ring_size,
                                                                  std::uint16_t used_index) {
  std::vector<std::uint16_t> heads;
  if (data_ == nullptr) {
    return heads;
  }
  const auto version = load_shared<std::uint16_t>(data_ + kVersionOffset);
  if (version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "the inflight region has version={}, expected {}",
                      version, kFormatVersion);
  }
  if (version == kFormatVersion) {
    const auto batch_size = static_cast<std::uint16_t>(
        used_index - load_shared<std::uint16_t>(data_ + kUsedIndexOffset));
    auto head = load_shared<std::uint16_t>(data_ + kLastBatchHeadOffset);
    for (std::size_t count = 0; count < std::min(batch_size, ring_size) && head < ring_size;
         ++count) {
      COUNT_PROBE("vhost_user.last_batch_repaired");
      store_shared<std::uint8_t>(get_entry(head) + kIsInflightOffset, 0);
      head = load_shared<std::uint16_t>(get_entry(head) + kNextOffset);
    }
  }
  store_shared(data_ + kUsedIndexOffset, used_index);
  store_shared<std::uint16_t>(data_ + kEntryCountOffset, kMaxRingSize);
  store_shared(data_ + kVersionOffset, kFormatVersion);

  std::vector<std::pair<std::uint64_t, std::uint16_t>> entries;
  for (std::uint16_t head = 0; head < ring_size; ++head) {
    if (load_shared<std::uint8_t>(get_entry(head) + kIsInflightOffset) != 0) {
      entries.emplace_back(load_shared<std::uint64_t>(get_entry(head) + kCounterOffset), head);
    }
  }
  std::ranges::sort(entries);
  for (const auto& [counter, head] : entries) {
    heads.push_back(head);
    next_counter_ = counter + 1;
  }
  return heads;
}

void InflightTracker::record_fetch(std::uint16_t head) {
  if (data_ != nullptr) {
    std::byte* shared_counter = region_->get_bytes().data() + kNextCounterOffset;
    next_counter_ =
        std::max({next_counter_, kFirstDeviceCounter, load_shared<std::uint64_t>(shared_counter)});
    store_shared(get_entry(head) + kCounterOffset, next_counter_++);
    store_shared(shared_counter, next_counter_);
    store_shared<std::uint8_t>(get_entry(head) + kIsInflightOffset, 1);
  }
}

std::uint64_t InflightTracker::get_counter(std::uint16_t head) const {
  const auto counter = load_shared<std::uint64_t>(get_entry(head) + kCounterOffset);
  return counter < kFirstDeviceCounter ? 0 : counter;
}

void InflightTracker::start_batch(std::span<const std::uint16_t> heads) {
  if (data_ == nullptr) {
    return;
  }
  for (const std::uint16_t head : heads) {
    store_shared(get_entry(head) + kNextOffset,
                 load_shared<std::uint16_t>(data_ + kLastBatchHeadOffset));
    store_shared(data_ + kLastBatchHeadOffset, head);
  }
}

void InflightTracker::finish_batch(std::span<const std::uint16_t> heads, std::uint16_t used_index) {
  if (data_ == nullptr) {
    return;
  }
  for (const std::uint16_t head : heads) {
    store_shared<std::uint8_t>(get_entry(head) + kIsInflightOffset, 0);
  }
  store_shared(data_ + kUsedIndexOffset, used_index);
}

}  // namespace twinblk::vhost_user
