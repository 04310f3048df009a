#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <optional>

#include "base/synchronization.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk::storage {

// Discards freed device ranges in the background, one at a time, so that a sparse file shrinks and
// no commit round waits for that. Its state is in memory, so a start adds all free ranges again.
class SpaceReclaimer {
 public:
  SpaceReclaimer(EventLoop& loop, Device& device) : loop_(loop), device_(device) {}

  // No durable metadata refers to the contents of the range any more.
  void add_free_range(std::uint64_t offset, std::uint64_t size_bytes);
  // Completes when no discard can affect a write to the range.
  Future<> claim_range(std::uint64_t offset, std::uint64_t size_bytes);

 private:
  using RangeSet = boost::icl::interval_set<std::uint64_t>;

  Future<> discard_free_ranges();

  EventLoop& loop_;
  Device& device_;
  RangeSet free_ranges_;
  std::optional<RangeSet::interval_type> discarding_range_;
  bool is_supported_ = true;
  Condition discard_completed_;
  Future<> task_;
};

}  // namespace twinblk::storage
