#include "host/recovery/tail_append.h"

#include <algorithm>

#include "base/probe.h"
#include "metadata/lease/migration_transitions.h"

namespace twinblk {
namespace {

constexpr Duration kManagerCheckInterval = std::chrono::seconds(1);

// I11: a record of the destination would keep the volume from returning to its source.
bool may_return_to_source(const proto::VolumeRecord& record) {
  return is_migration_open(record.migration()) &&
         record.migration().phase() != proto::Migration::PREPARED;
}

// True if a new record with the data of `extent` would change no block.
bool is_latest_version(const DirtyExtent& extent, const DirtyIndex& index,
                       const CommitQueue& commit_queue) {
  const DirtyExtents current = index.find_extents(extent.range);
  return !current.empty() && current.front().range == extent.range &&
         current.front().sequence == extent.sequence &&
         std::ranges::none_of(commit_queue.get_entries(), [&](const CommitQueue::Entry& entry) {
           return entry.header.range.overlaps(extent.range);
         });
}

// Skips what it cannot append at present. One small record at a time stays within the margin that
// recovery adds to kMaxUncommittedBytes.
Future<> append_record_blocks(LeaseScope& scope, VolumeContents& contents,
                              CommitQueue& commit_queue, const std::function<bool()>& has_budget,
                              Sequence sequence) {
  const DirtyIndex& index = contents.get_index();
  const auto may_append = [&] {
    return has_budget() && commit_queue.get_cost_bytes() < kMaxUncommittedBytes &&
           !may_return_to_source(scope.metadata.get_record());
  };
  const BlockRange range = index.get_header(sequence).range;
  for (std::uint64_t block = range.first; block < range.get_end() && may_append();) {
    const DirtyExtents extents = index.find_extents(range.intersect({block, kMaxSmallBlockCount}));
    if (extents.empty()) {
      co_return;
    }
    const DirtyExtent extent = extents.front();
    block = extent.range.get_end();
    if (extent.sequence != sequence) {
      continue;
    }
    Result<Extent> stored = co_await contents.read_dirty_extent(extent);
    if (!stored.is_ok() || !may_append() || !is_latest_version(extent, index, commit_queue)) {
      continue;
    }
    CommitQueue::Entry entry{
        .header = {extent.range}, .data = std::move(stored->data), .is_tail_copy = true};
    Future<Status> completion = entry.completion.get_future();
    commit_queue.push_record(std::move(entry), {}, scope.context.loop.get_time());
    COUNT_PROBE("host.pending_tail_appended");
    co_await wait_for_any(completion);
  }
}

}  // namespace

Future<> append_pending_tails(LeaseScope& scope, VolumeContents& contents,
                              CommitQueue& commit_queue, std::function<bool()> has_budget) {
  HiddenBlocks& hidden_blocks = contents.get_hidden_blocks();
  const DirtyIndex& index = contents.get_index();
  while (!hidden_blocks.list_tails().empty()) {
    co_await scope.context.loop.sleep_for(kManagerCheckInterval);
    const Status status = co_await scope.metadata.refresh_record();
    if (status.is_ok()) {
      continue;
    }
    const std::vector<SequenceRange> tails = hidden_blocks.list_tails();
    for (SequenceRange tail : tails) {
      for (; !tail.is_empty(); ++tail.first) {
        if (tail.first > index.get_destaged_sequence() && !index.get_header(tail.first).is_zero) {
          co_await append_record_blocks(scope, contents, commit_queue, has_budget, tail.first);
          hidden_blocks.notify_overwrite();
        }
      }
    }
  }
}

}  // namespace twinblk
