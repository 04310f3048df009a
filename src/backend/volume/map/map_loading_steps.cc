#include "backend/volume/map/map_loading_steps.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr std::size_t kMaxSummaryReadCount = 128;  // In progress.
constexpr std::size_t kMaxPageReadCount = 2048;

// The summary stays in the reference, so that later generations keep hiding the lost leaves.
void replace_index_page(MapTree& tree, std::size_t index, Generation generation) {
  PageReference& page = tree.index_pages[index];
  if (!page.summary.is_stale) {
    page.summary = {.max_generation = generation, .generation_mask = UINT32_MAX, .is_stale = true};
  }
  tree.lost_index_pages.push_back(page.location);
  tree.leaves.push_back(page);
  // The next index page may continue a leaf whose first pages this one listed.
  if (index + 1 < tree.index_pages.size()) {
    const PageReference& next = tree.index_pages[index + 1];
    const std::uint64_t leaf_key = make_leaf_key(next.get_first_block());
    if (page.first_key < leaf_key && leaf_key < next.first_key) {
      tree.leaves.emplace_back(page).first_key = leaf_key;
    }
  }
}

}  // namespace

Future<RecordChain> read_record_chain(VolumeContext& context, std::uint64_t checkpoint_number) {
  RecordChain chain;
  std::vector<LoadedCommitRecord>& records = chain.records;
  for (std::optional<StoredStripe> next = get_last_commit(context.commits.get_root()); next;) {
    Result<LoadedCommitRecord> loaded =
        co_await read_commit_record(context.store, *next, Traffic::kGuestRead);
    if (!loaded.is_ok()) {
      chain.status = loaded.get_status();
      break;
    }
    const std::uint64_t number = loaded->record.number;
    const bool is_oldest = number - 1 == checkpoint_number;
    next = is_oldest ? std::nullopt : loaded->record.predecessor;
    const bool is_consecutive = number > checkpoint_number &&
                                (records.empty() || number + 1 == records.back().record.number);
    if (is_consecutive) {
      records.push_back(std::move(*loaded));
    }
    if (!is_consecutive || (!is_oldest && !next)) {
      chain.status =
          make_error(ErrorCode::kCorruption, "volume_id={}: the commit records are not consecutive",
                     context.options.volume_id);
      break;
    }
  }
  std::ranges::reverse(records);
  co_return std::move(chain);
}

Future<Status> visit_record_entries(VolumeContext& context,
                                    std::span<const LoadedCommitRecord> records,
                                    EntryVisitor visit_entries) {
  std::vector<StripeDescriptor> stripes;
  for (const LoadedCommitRecord& loaded : records) {
    for (const AddedStripe& stripe : loaded.record.added_stripes) {
      stripes.push_back(stripe.descriptor);
    }
  }
  std::deque<Future<Result<std::vector<MapEntry>>>> reads;
  auto next_stripe = stripes.begin();
  for (const LoadedCommitRecord& loaded : records) {
    for (const AddedStripe& stripe : loaded.record.added_stripes) {
      while (reads.size() < kMaxSummaryReadCount && next_stripe != stripes.end()) {
        reads.push_back(read_summary(context.store, *next_stripe++, Traffic::kGuestRead));
      }
      Result<std::vector<MapEntry>> summary = co_await reads.front();
      reads.pop_front();
      if (is_loss(summary.get_status())) {
        visit_entries(loaded, summary);
        continue;
      }
      CO_RETURN_IF_ERROR(summary);
      std::erase_if(*summary, [&stripe](const MapEntry& entry) {
        return !stripe.applied_pages.has_page(get_page(entry.location));
      });
      visit_entries(loaded, summary);
      co_await context.loop.yield();
    }
    visit_entries(loaded, loaded.record.zero_entries);
  }
  co_return Status();
}

Future<ReplayedEntries> replay_records(VolumeContext& context,
                                       std::span<const LoadedCommitRecord> records, Overlay base) {
  ReplayedEntries result{.overlay = std::move(base)};
  const auto apply_entries = [&result](const LoadedCommitRecord& loaded,
                                       const Result<std::vector<MapEntry>>& entries) {
    if (entries.is_ok()) {
      for (const MapEntry& entry : *entries) {
        result.overlay.assign_entry(entry);
      }
      return;
    }
    result.status = entries.get_status();
    if (!is_relocation(loaded.record)) {
      result.first_incomplete_generation =
          std::min(result.first_incomplete_generation, loaded.record.generation);
    }
  };
  Future<Status> visit = visit_record_entries(context, records, apply_entries);
  const Status status = co_await visit;
  if (!status.is_ok()) {
    result.status = status;
  }
  co_return std::move(result);
}

Future<Status> visit_map_pages(
    VolumeContext& context, const StripeTable& stripes, std::span<const PageReference> pages,
    Traffic traffic, std::function<Status(std::size_t index, const Result<Buffer>&)> visit_page) {
  for (std::size_t index = 0; index < pages.size();) {
    std::vector<RunRequest> requests;
    for (const PageReference& page :
         pages.subspan(index, std::min(pages.size() - index, kMaxPageReadCount))) {
      requests.push_back(stripes.create_request(page.location, page.checksum));
    }
    const std::vector<Result<Buffer>> buffers =
        co_await read_runs(context.store, std::move(requests), traffic);
    for (const Result<Buffer>& buffer : buffers) {
      CO_RETURN_IF_ERROR(visit_page(index++, buffer));
      co_await context.loop.yield();
    }
  }
  co_return Status{};
}

Future<Result<std::shared_ptr<MapTree>>> read_tree(VolumeContext& context,
                                                   const Checkpoint& checkpoint,
                                                   std::optional<Generation> lost_page_generation) {
  StripeTable map_stripes(context.options.stripe_data_page_count);
  for (const StripeDescriptor& stripe : checkpoint.live_stripes) {
    if (!stripe.has_data()) {
      map_stripes.add_pointer(stripe.ordinal, stripe.stored.pointer, stripe.key_id);
    }
  }
  auto tree = std::make_shared<MapTree>(MapTree{.index_pages = checkpoint.index_pages,
                                                .bitmap_pages = checkpoint.bitmap_pages,
                                                .run_pages = checkpoint.run_pages});
  const auto add_leaves = [&](std::size_t index, const Result<Buffer>& page) -> Status {
    const Result<std::vector<PageReference>> leaves =
        page.is_ok() ? decode_index_page(page->get_bytes()) : page.get_status();
    if (lost_page_generation && is_loss(leaves.get_status())) {
      COUNT_PROBE("stripe_volume.lost_index_page");
      spdlog::warn("volume_id={}: the map's index page from block={} on is unreadable: {}",
                   context.options.volume_id, tree->index_pages[index].get_first_block(),
                   leaves.get_status());
      replace_index_page(*tree, index, *lost_page_generation);
      return {};
    }
    RETURN_IF_ERROR(leaves);
    for (const PageReference& leaf : *leaves) {
      // No checkpoint has pruned the leaves of a page while it was unreadable.
      tree->leaves.emplace_back(leaf).summary.is_stale |= tree->index_pages[index].summary.is_stale;
    }
    return {};
  };
  Future<Status> visit = visit_map_pages(context, map_stripes, checkpoint.index_pages,
                                         Traffic::kGuestRead, add_leaves);
  Status status = co_await visit;
  CO_RETURN_IF_ERROR(status);
  if (std::ranges::adjacent_find(tree->leaves, std::greater_equal(), &PageReference::first_key) !=
      tree->leaves.end()) {
    co_return make_error(ErrorCode::kCorruption, "volume_id={}: the map's leaves are not sorted",
                         context.options.volume_id);
  }
  tree->catalog = std::make_shared<proto::SnapshotCatalog>(checkpoint.catalog);
  tree->summarize_leaves();
  for (const MapEntry& entry : checkpoint.deferred_entries) {
    tree->deferred.assign_entry(entry);
  }
  const auto add_run_page = [&tree](std::size_t /*index*/, const Result<Buffer>& page) -> Status {
    RETURN_IF_ERROR(page);
    const Result<std::vector<MapEntry>> entries = decode_run_page(page->get_bytes());
    RETURN_IF_ERROR(entries);
    for (const MapEntry& entry : *entries) {
      tree->deferred.assign_entry(entry);
    }
    return {};
  };
  visit = visit_map_pages(context, map_stripes, checkpoint.run_pages, Traffic::kGuestRead,
                          add_run_page);
  status = co_await visit;
  CO_RETURN_IF_ERROR(status);
  co_return std::move(tree);
}

Generation find_checkpoint_generation(const proto::Root& root,
                                      std::span<const LoadedCommitRecord> records) {
  const auto first = std::ranges::find_if(records, [](const LoadedCommitRecord& loaded) {
    return loaded.record.generation != kBaseGeneration;
  });
  return first != records.end() ? first->record.generation : get_open_generation(root);
}

}  // namespace twinblk::stripe
