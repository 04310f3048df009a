#include "host/volume/hidden_blocks.h"

#include <algorithm>

#include "base/block_ranges.h"
#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

std::vector<BlockRange> decode_ranges(const proto::BlockSet& blocks) {
  std::vector<BlockRange> ranges;
  const int range_count = std::min(blocks.first_blocks_size(), blocks.block_counts_size());
  ranges.reserve(static_cast<std::size_t>(range_count));
  for (int index = 0; index < range_count; ++index) {
    ranges.push_back({blocks.first_blocks(index), blocks.block_counts(index)});
  }
  return merge_ranges(std::move(ranges));
}

std::vector<BlockRange> find_clean_ranges(BlockRange range, const DirtyExtents& extents) {
  std::vector<BlockRange> dirty_ranges;
  for (const DirtyExtent& extent : extents) {
    dirty_ranges.push_back(extent.range);
  }
  return subtract_ranges({range}, dirty_ranges);
}

}  // namespace

HiddenBlocks::HiddenBlocks(const DirtyIndex& index, const proto::VolumeRecord& record)
    : index_(index) {
  for (const proto::Fragment& fragment : record.fragments()) {
    const Sequence last{fragment.last_sequence()};
    if (has_pending_tail(record, fragment)) {
      tails_.push_back({{Sequence{fragment.tail().first_sequence()}, last},
                        decode_ranges(fragment.tail().blocks())});
    }
  }
}

bool HiddenBlocks::has_block_in(BlockRange range) const {
  if (is_empty()) {
    return false;
  }
  const DirtyExtents extents = index_.find_extents(range);
  const std::vector<BlockRange> clean_ranges = find_clean_ranges(range, extents);
  const auto overlaps_range = [&](const Tail& tail) {
    return have_common_block(clean_ranges, tail.ranges) ||
           std::ranges::any_of(extents, [&](const DirtyExtent& extent) {
             return tail.sequences.first <= extent.sequence &&
                    extent.sequence <= tail.sequences.last &&
                    !index_.get_header(extent.sequence).is_zero;
           });
  };
  return std::ranges::any_of(tails_, overlaps_range);
}

Future<> HiddenBlocks::wait_until_visible(BlockRange range) {
  while (has_block_in(range)) {
    COUNT_PROBE("host.read_waited_for_hidden_block");
    co_await changed_.wait();
  }
}

std::vector<SequenceRange> HiddenBlocks::list_tails() const {
  std::vector<SequenceRange> sequences(tails_.size());
  std::ranges::transform(tails_, sequences.begin(), &Tail::sequences);
  return sequences;
}

void HiddenBlocks::apply_record(const proto::VolumeRecord& record) {
  const auto is_visible = [&](const Tail& tail) {
    const proto::Fragment* fragment = find_fragment(record, tail.sequences.last);
    return tail.sequences.last <= index_.get_trim_sequence() || fragment == nullptr ||
           !has_pending_tail(record, *fragment);
  };
  if (std::erase_if(tails_, is_visible) > 0) {
    changed_.notify_all();
  }
}

}  // namespace twinblk
