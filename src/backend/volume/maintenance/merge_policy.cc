#include "backend/volume/maintenance/merge_policy.h"

#include <algorithm>

namespace twinblk::stripe {
namespace {

// Until a merge, a block that a change replaces in a leaf counts as live. So the unmerged blocks
// are limited to these parts of the live ones, and of the garbage allowance.
constexpr double kMaxBusyFraction = 1.0 / 8;
constexpr double kMaxIdleFraction = 1.0 / 64;
constexpr double kMaxAllowanceFraction = 0.5;
// The next holder loads the runs before its first read. On a saturated backend it has only the paid
// rate, at which the second limit takes 1.3 s.
constexpr std::uint64_t kMaxUnmergedBlockCount = 4'000'000;
constexpr std::uint64_t kMaxUnmergedBlocksPerPaidIops = 2000;
// A merge is cheap if it has this many blocks for each leaf beyond cheap_leaf_count.
constexpr std::uint64_t kCheapBlocksPerLeaf = 64;

std::uint64_t count_unmerged_blocks(const VolumeContext& context) {
  return context.map.frozen.count_blocks() + context.map.tree->deferred.count_blocks();
}

bool exceeds_block_limit(const VolumeContext& context, bool is_idle) {
  const double allowance =
      context.garbage.get_allowance(context.store.get_policy().garbage_allowance);
  const double fraction =
      std::min(is_idle ? kMaxIdleFraction : kMaxBusyFraction, kMaxAllowanceFraction * allowance);
  const auto live_count = static_cast<double>(context.stripes.get_totals().live_page_count);
  const std::uint64_t max_count =
      std::min({static_cast<std::uint64_t>(fraction * live_count), kMaxUnmergedBlockCount,
                kMaxUnmergedBlocksPerPaidIops * context.paid_iops});
  return count_unmerged_blocks(context) >=
         std::max(max_count, context.options.min_merged_block_count);
}

// Only a merge finds the overwritten blocks (B8).
bool is_space_needed(const VolumeContext& context) {
  const StorePolicy policy = context.store.get_policy();
  return policy.garbage_allowance <= kIdleGarbageAllowance || policy.is_full ||
         policy.lacks_space || policy.is_exhausted;
}

// A merge frees the stripes of the runs, and of the leaves whose blocks have moved.
Future<bool> has_map_stripe_in_closed_group(VolumeContext& context) {
  bool is_found = false;
  const auto check_stripe = [&](const LiveStripe& stripe) {
    is_found |= !stripe.descriptor.has_data() &&
                context.closed_groups.contains(stripe.descriptor.stored.pointer.group_id);
  };
  if (!context.closed_groups.empty()) {
    co_await context.stripes.visit_stripes(context.loop, check_stripe);
  }
  co_return is_found;
}

// A merge retries the pages that were unreadable.
bool has_damaged_pages(const MapTree& tree) {
  return !tree.lost_index_pages.empty() || tree.has_stale_leaves ||
         (!tree.has_runs() && !tree.deferred.is_empty());
}

// The leaves must have no entry that the checkpoint's catalog does not need.
bool has_removed_state(const VolumeContext& context, const proto::SnapshotCatalog& catalog) {
  return !list_affected_generations(*context.map.tree->catalog, catalog).empty() ||
         std::ranges::any_of(context.commits.get_records(), &ReplayedRecord::may_remove_state);
}

Future<bool> is_merge_cheap(const VolumeContext& context) {
  const MapTree& tree = *context.map.tree;
  const std::uint64_t max_leaf_count =
      count_unmerged_blocks(context) / kCheapBlocksPerLeaf + context.options.cheap_leaf_count;
  std::uint64_t block = 0;
  for (std::uint64_t leaf_count = 0; leaf_count <= max_leaf_count; ++leaf_count) {
    block =
        std::min(context.map.frozen.find_next_block(block), tree.deferred.find_next_block(block));
    if (block == kAllBlocks.count) {
      co_return true;
    }
    block = tree.get_leaf_range(tree.find_leaf(block)).get_end();
    if ((leaf_count + 1) % kSliceLength == 0) {
      co_await context.loop.yield_to_requests();
    }
  }
  co_return false;
}

}  // namespace

bool is_merge_due(const VolumeContext& context, bool is_idle) {
  return context.map.tree->has_runs() &&
         (is_space_needed(context) || exceeds_block_limit(context, is_idle));
}

Future<bool> should_merge_leaves(VolumeContext& context, const proto::SnapshotCatalog& catalog,
                                 bool is_idle) {
  if (!context.loop.get_cluster_version().allows(Release::kVersion2) ||
      count_unmerged_blocks(context) == 0 || has_damaged_pages(*context.map.tree) ||
      has_removed_state(context, catalog) || is_space_needed(context) ||
      exceeds_block_limit(context, is_idle)) {
    co_return true;
  }
  const bool must_leave_group = co_await has_map_stripe_in_closed_group(context);
  if (must_leave_group) {
    co_return true;
  }
  if (count_unmerged_blocks(context) < context.options.min_merged_block_count) {
    co_return false;
  }
  co_return co_await is_merge_cheap(context);
}

}  // namespace twinblk::stripe
