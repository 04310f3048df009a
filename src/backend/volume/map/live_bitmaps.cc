#include "backend/volume/map/live_bitmaps.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "backend/volume/map/map_loading_steps.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// Returns false if a page is lost. Its stripes then keep all their pages.
Future<Result<bool>> read_stored_bitmaps(VolumeContext& context) {
  bool is_complete = true;
  const auto apply_page = [&](std::size_t /*index*/, const Result<Buffer>& page) -> Status {
    const Result<std::vector<LiveBitmap>> bitmaps =
        page.is_ok() ? decode_bitmap_page(page->get_bytes()) : page.get_status();
    if (is_loss(bitmaps.get_status())) {
      spdlog::warn("volume_id={}: a bitmap page of the map is unreadable: {}",
                   context.options.volume_id, bitmaps.get_status());
      is_complete = false;
      return {};
    }
    RETURN_IF_ERROR(bitmaps);
    for (const LiveBitmap& bitmap : *bitmaps) {
      if (LiveStripe* stripe = context.stripes.find_stripe(bitmap.ordinal)) {
        context.stripes.set_live_pages(*stripe, bitmap.pages);
      }
    }
    return {};
  };
  Future<Status> visit = visit_map_pages(context, context.stripes, context.map.tree->bitmap_pages,
                                         Traffic::kBackground, apply_page);
  const Status status = co_await visit;
  CO_RETURN_IF_ERROR(status);
  co_return is_complete;
}

Future<Status> rebuild_bitmaps(VolumeContext& context) {
  COUNT_PROBE("stripe_volume.rebuilt_bitmaps");
  const auto tree = std::make_shared<MapTree>(*context.map.tree);
  OverlayContents contents = co_await summarize_overlay(context.loop, tree->deferred);
  bool is_exact = true;
  const auto add_leaf = [&](std::size_t /*index*/, const Result<Buffer>& page) -> Status {
    const Result<std::vector<MapEntry>> entries =
        page.is_ok() ? decode_leaf(page->get_bytes()) : page.get_status();
    if (is_loss(entries.get_status())) {
      is_exact = false;
      return {};
    }
    RETURN_IF_ERROR(entries);
    for (const MapEntry& entry : *entries) {
      if (entry.has_data()) {
        contents.referenced_pages[get_ordinal(entry.location)].add_page(get_page(entry.location));
      }
    }
    return {};
  };
  Future<Status> visit =
      visit_map_pages(context, context.stripes, tree->leaves, Traffic::kBackground, add_leaf);
  const Status status = co_await visit;
  CO_RETURN_IF_ERROR(status);
  context.map.has_inexact_bitmaps = false;
  const auto update_stripe = [&](LiveStripe& stripe) {
    if (stripe.record_number > context.commits.get_checkpoint_record_number()) {
      return;
    }
    const PageBitmap pages = contents.get_referenced_pages(stripe.descriptor.ordinal);
    if (is_exact) {
      context.stripes.set_live_pages(stripe, pages);
    } else if (stripe.live_pages.intersect(pages) != stripe.live_pages) {
      // B6: the relocation of a dead page would replace a block's newer contents.
      stripe.retry_time = TimePoint::max();
      context.map.has_inexact_bitmaps = true;
    }
  };
  co_await context.stripes.visit_stripes(context.loop, update_stripe);
  // The next checkpoint then writes all bitmaps.
  tree->bitmap_pages.clear();
  context.map.tree = tree;
  co_return Status{};
}

}  // namespace

Future<Status> load_live_bitmaps(VolumeContext& context) {
  const Result<bool> is_complete = co_await read_stored_bitmaps(context);
  CO_RETURN_IF_ERROR(is_complete);
  if (*is_complete && !context.commits.get_root().has_inexact_bitmaps()) {
    co_return Status{};
  }
  co_return co_await rebuild_bitmaps(context);
}

}  // namespace twinblk::stripe
