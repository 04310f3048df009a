#include "backend/volume/map/lost_leaves.h"

#include <algorithm>
#include <utility>

#include "backend/volume/map/map_loading_steps.h"

namespace twinblk::stripe {

Future<Result<std::vector<LostLeaf>>> find_lost_leaves(VolumeContext& context) {
  const MapTree& tree = *context.map.tree;
  std::vector<bool> is_page_readable(tree.leaves.size());
  const auto check_page = [&](std::size_t index, const Result<Buffer>& page) {
    const Status status =
        page.is_ok() ? decode_leaf(page->get_bytes()).get_status() : page.get_status();
    is_page_readable[index] = status.is_ok();
    return is_loss(status) ? Status() : status;
  };
  Future<Status> visit =
      visit_map_pages(context, context.stripes, tree.leaves, Traffic::kGuestRead, check_page);
  const Status status = co_await visit;
  CO_RETURN_IF_ERROR(status);
  std::vector<LostLeaf> leaves;
  for (std::size_t index = 0; index < tree.leaves.size();) {
    LostLeaf leaf{tree.get_leaf_range(index)};
    bool is_lost = true;
    for (const std::size_t end = tree.find_next_leaf(index); index < end; ++index) {
      is_lost = is_lost && !is_page_readable[index];
      leaf.max_generation =
          std::max(leaf.max_generation, tree.leaves[index].summary.max_generation);
    }
    if (is_lost) {
      leaves.push_back(leaf);
    }
  }
  co_return std::move(leaves);
}

std::span<const LostLeaf> select_lost_leaves(std::span<const LostLeaf> leaves, BlockRange range) {
  return {
      std::ranges::partition_point(
          leaves, [range](const LostLeaf& leaf) { return leaf.range.get_end() <= range.first; }),
      std::ranges::partition_point(
          leaves, [range](const LostLeaf& leaf) { return leaf.range.first < range.get_end(); })};
}

LoadedCommitRecord make_checkpoint_record(const Checkpoint& checkpoint) {
  LoadedCommitRecord loaded;
  for (const StripeDescriptor& stripe : checkpoint.live_stripes) {
    if (stripe.has_data()) {
      loaded.record.added_stripes.push_back(
          {stripe, PageBitmap::create_full(stripe.data_page_count)});
    }
  }
  return loaded;
}

Future<Status> remove_dead_pages(VolumeContext& context, CommitRecord& record) {
  const auto get_stripe_ordinal = [](const AddedStripe& stripe) {
    return stripe.descriptor.ordinal;
  };
  const auto apply_page = [&](std::size_t /*index*/, const Result<Buffer>& page) -> Status {
    const Result<std::vector<LiveBitmap>> bitmaps =
        page.is_ok() ? decode_bitmap_page(page->get_bytes()) : page.get_status();
    if (is_loss(bitmaps.get_status())) {
      return {};
    }
    RETURN_IF_ERROR(bitmaps);
    for (const LiveBitmap& bitmap : *bitmaps) {
      for (AddedStripe& stripe :
           std::ranges::equal_range(record.added_stripes, bitmap.ordinal, {}, get_stripe_ordinal)) {
        stripe.applied_pages = bitmap.pages;
      }
    }
    return {};
  };
  Future<Status> visit = visit_map_pages(context, context.stripes, context.map.tree->bitmap_pages,
                                         Traffic::kGuestRead, apply_page);
  co_return co_await visit;
}

}  // namespace twinblk::stripe
