#include "backend/volume/checker/map_verifier.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "backend/volume/map/block_versions.h"
#include "backend/volume/map/snapshot_catalog.h"
#include "base/interval_map.h"

namespace twinblk::stripe {
namespace {

constexpr std::size_t kMaxProblemCount = 100;
constexpr std::size_t kMaxPageReadCount = 1024;
constexpr std::size_t kMaxSummaryReadCount = 16;

class MapVerifier {
 public:
  MapVerifier(InspectingStore& store, const Catalog& catalog, CheckReport& report)
      : store_(store), catalog_(catalog), checkpoint_(catalog.checkpoint), report_(report) {}

  Future<Result<std::map<Ordinal, StripeReferences>>> verify_entries() {
    for (const MapEntry& entry : checkpoint_.deferred_entries) {
      add_change(entry);
    }
    Status status = co_await replay_runs();
    CO_RETURN_IF_ERROR(status);
    visit_changes(&MapVerifier::add_checkpoint_entry);
    for (const CommitRecord& record : catalog_.records) {
      status = co_await replay_record(record);
      CO_RETURN_IF_ERROR(status);
    }
    visit_changes(&MapVerifier::add_current_entry);
    verify_snapshots();
    co_await visit_pages(checkpoint_.index_pages, &MapVerifier::verify_index_page);
    co_await visit_pages(leaves_, &MapVerifier::verify_leaf);
    co_await visit_pages(checkpoint_.bitmap_pages, &MapVerifier::verify_bitmap_page);
    if (is_map_complete_ && !catalog_.root.has_inexact_bitmaps()) {
      verify_live_list();
    }
    co_return std::move(references_);
  }

 private:
  // The keys of a page are from `first` up to `end`.
  struct KeyRange {
    std::uint64_t first = 0;
    std::uint64_t end = 0;
  };
  using PageVerifier = Status (MapVerifier::*)(std::span<const std::byte>, KeyRange);

  void add_change(const MapEntry& entry) {
    assign_range(changes_[entry.generation], entry.get_range(), entry);
  }

  void visit_changes(void (MapVerifier::*visit_entry)(const MapEntry&)) {
    for (const auto& [generation, intervals] : changes_) {
      for (auto [last_block, entry] : intervals) {
        entry.block_count = last_block - entry.first_block + 1;
        (this->*visit_entry)(entry);
      }
    }
  }

  // Without a page of a run, any entry of the leaves may be stale, so that is an error.
  Future<Status> replay_runs() {
    const std::span<const PageReference> pages = checkpoint_.run_pages;
    for (std::size_t first = 0; first < pages.size(); first += kMaxPageReadCount) {
      const std::vector<Result<Buffer>> buffers =
          co_await read_runs(store_, create_requests(pages.subspan(first)), Traffic::kBackground);
      for (const Result<Buffer>& buffer : buffers) {
        CO_RETURN_IF_ERROR(buffer);
        const Result<std::vector<MapEntry>> entries = decode_run_page(buffer->get_bytes());
        CO_RETURN_IF_ERROR(entries);
        for (const MapEntry& entry : *entries) {
          add_change(entry);
        }
      }
    }
    co_return Status{};
  }

  // A tombstone trusts the root's counts (B10), and a write must not reach a snapshot (B9).
  void verify_snapshots() {
    const proto::Root& root = catalog_.root;
    const proto::SnapshotCatalog& snapshots = catalog_.snapshots;
    report_.snapshot_count = static_cast<std::uint32_t>(snapshots.snapshots_size());
    report_.reference_count = static_cast<std::uint32_t>(snapshots.references_size());
    if (!root.is_tombstone() && (root.snapshot_count() != report_.snapshot_count ||
                                 root.reference_count() != report_.reference_count)) {
      add_inconsistency(report_, fmt::format("the root has snapshot_count={} and "
                                             "reference_count={}, and its catalog has {} and {}",
                                             root.snapshot_count(), root.reference_count(),
                                             report_.snapshot_count, report_.reference_count));
    }
    for (const auto& snapshot : snapshots.snapshots()) {
      if (snapshot.generation() >= get_open_generation(root)) {
        add_inconsistency(report_,
                          fmt::format("snapshot_id={:x} has generation={}, which is not closed",
                                      snapshot.id(), snapshot.generation()));
      }
    }
  }

  Future<Status> replay_record(const CommitRecord& record) {
    std::deque<Future<Result<std::vector<MapEntry>>>> reads;
    auto next = record.added_stripes.begin();
    for (const AddedStripe& stripe : record.added_stripes) {
      for (; next != record.added_stripes.end() && reads.size() < kMaxSummaryReadCount; ++next) {
        reads.push_back(read_summary(store_, next->descriptor, Traffic::kBackground));
      }
      const Result<std::vector<MapEntry>> summary = co_await reads.front();
      reads.pop_front();
      CO_RETURN_IF_ERROR(summary);
      for (std::uint32_t page = 0; page < summary->size(); ++page) {
        if (stripe.applied_pages.has_page(page)) {
          add_change((*summary)[page]);
        }
      }
    }
    for (const MapEntry& entry : record.zero_entries) {
      add_change(entry);
    }
    co_return Status{};
  }

  Future<> visit_pages(std::span<const PageReference> pages, PageVerifier verify_page) {
    for (std::size_t first = 0; first < pages.size(); first += kMaxPageReadCount) {
      const std::vector<RunRequest> requests = create_requests(pages.subspan(first));
      const std::vector<Result<Buffer>> buffers =
          co_await read_runs(store_, requests, Traffic::kBackground);
      for (std::size_t offset = 0; offset < buffers.size(); ++offset) {
        const std::size_t index = first + offset;
        const KeyRange keys{pages[index].first_key,
                            index + 1 < pages.size() ? pages[index + 1].first_key : UINT64_MAX};
        if (!buffers[offset].is_ok()) {
          is_map_complete_ = false;
          StripeFinding& finding = store_.get_findings()[requests[offset].stripe.id];
          finding.record_error(buffers[offset].get_status());
          finding.lost_map_page_count += finding.is_lost ? 1 : 0;
        } else if (const Status status = (this->*verify_page)(buffers[offset]->get_bytes(), keys);
                   !status.is_ok()) {
          is_map_complete_ = false;
          add_inconsistency(report_, fmt::format("the map page at key={}: {}", keys.first, status));
        }
      }
    }
  }

  // For the first kMaxPageReadCount of `pages`.
  std::vector<RunRequest> create_requests(std::span<const PageReference> pages) {
    std::vector<RunRequest> requests;
    for (const PageReference& page : pages.first(std::min(kMaxPageReadCount, pages.size()))) {
      requests.push_back(create_request(page));
    }
    return requests;
  }

  RunRequest create_request(const PageReference& page) {
    RunRequest request{.run = {get_page(page.location), {page.checksum}}};
    const auto stripe = catalog_.stripes.find(get_ordinal(page.location));
    if (stripe != catalog_.stripes.end() && !stripe->second.has_data()) {
      request.stripe = stripe->second.stored.pointer;
      map_stripes_.insert(stripe->first);
    } else {
      add_inconsistency(report_, fmt::format("a map page is in ordinal={}, which is no map stripe",
                                             get_ordinal(page.location)));
    }
    return request;
  }

  static Status verify_keys(KeyRange actual, KeyRange limit) {
    if (actual.first < limit.first || actual.end > limit.end) {
      return make_error(ErrorCode::kCorruption, "its keys from {} to {} are not its parent's",
                        actual.first, actual.end - 1);
    }
    return {};
  }

  Status verify_index_page(std::span<const std::byte> page, KeyRange keys) {
    const Result<std::vector<PageReference>> leaves = decode_index_page(page);
    RETURN_IF_ERROR(leaves);
    RETURN_IF_ERROR(verify_keys({leaves->front().first_key, leaves->back().first_key + 1}, keys));
    for (const PageReference& leaf : *leaves) {
      leaves_.push_back(leaf);
      report_.usage.snapshot_bytes += leaf.summary.snapshot_block_count * kBlockSize;
    }
    return {};
  }

  Status verify_leaf(std::span<const std::byte> page, KeyRange keys) {
    const Result<std::vector<MapEntry>> entries = decode_leaf(page);
    RETURN_IF_ERROR(entries);
    if (entries->empty()) {
      return make_error(ErrorCode::kCorruption, "it is empty");
    }
    RETURN_IF_ERROR(add_leaf_page(*entries, keys));
    for (const MapEntry& entry : *entries) {
      add_checkpoint_entry(entry);
      const IntervalMap<MapEntry>& changes = changes_[entry.generation];
      std::uint64_t next_block = entry.first_block;
      for (auto change = changes.lower_bound(entry.first_block); next_block < entry.get_end();
           ++change) {
        const bool is_last = change == changes.end();
        const std::uint64_t end = is_last ? entry.get_end() : change->second.first_block;
        if (end > next_block) {
          add_current_entry(entry.clip_to_range({next_block, end - next_block}));
        }
        if (is_last) {
          break;
        }
        next_block = change->first + 1;
      }
    }
    return {};
  }

  // Verifies a leaf at its last page, unless another of its pages is unreadable.
  Status add_leaf_page(const std::vector<MapEntry>& entries, KeyRange keys) {
    const KeyRange blocks{keys.first >> kLeafPageBits, keys.end >> kLeafPageBits};
    if (std::exchange(leaf_block_, blocks.first) != blocks.first) {
      leaf_pages_.clear();
    }
    leaf_pages_.push_back(entries);
    if (blocks.end == blocks.first ||
        keys.first + 1 != make_leaf_key(blocks.first) + leaf_pages_.size()) {
      return {};
    }
    std::vector<MapEntry> leaf_entries;
    for (const std::vector<MapEntry>& page : leaf_pages_) {
      for (const MapEntry& entry : page) {
        RETURN_IF_ERROR(verify_keys({entry.first_block, entry.get_end()}, blocks));
        if (leaf_pages_.size() > 1 && !leaf_entries.empty() &&
            (entry.get_range() != leaf_entries.back().get_range() ||
             entry.generation >= leaf_entries.back().generation)) {
          return make_error(ErrorCode::kCorruption, "its leaf has several pages and segments");
        }
        leaf_entries.push_back(entry);
      }
    }
    verify_versions(leaf_entries);
    return {};
  }

  // Reads, diffs and deletions trust the summaries, and no checkpoint revisits an unneeded entry.
  void verify_versions(const std::vector<MapEntry>& leaf_entries) {
    const std::span<const PageReference> pages(
        std::ranges::lower_bound(leaves_, make_leaf_key(leaf_block_), {},
                                 &PageReference::first_key),
        leaf_pages_.size());
    const bool is_stale = pages.back().summary.is_stale;
    for (std::size_t index = 0, offset = 0; index < pages.size();
         offset += leaf_pages_[index++].size()) {
      const LeafSummary& stored = pages[index].summary;
      const LeafSummary expected =
          summarize_leaf_page(std::span(leaf_entries).subspan(offset, leaf_pages_[index].size()),
                              leaf_entries, volume_generations_);
      if (stored.max_generation != expected.max_generation ||
          stored.generation_mask != expected.generation_mask || (!is_stale && stored != expected)) {
        add_inconsistency(
            report_, fmt::format("the leaf of block={} differs from its summary", leaf_block_));
      }
    }
    visit_segments(leaf_entries, [&](BlockRange segment, Versions versions) {
      if (!is_stale && generation_tree_.select_needed_versions(versions).size() < versions.size()) {
        add_inconsistency(
            report_,
            fmt::format("block={} has an entry that neither the volume nor a snapshot needs",
                        segment.first));
      }
    });
  }

  Status verify_bitmap_page(std::span<const std::byte> page, KeyRange keys) {
    const Result<std::vector<LiveBitmap>> bitmaps = decode_bitmap_page(page);
    RETURN_IF_ERROR(bitmaps);
    for (const LiveBitmap& bitmap : *bitmaps) {
      RETURN_IF_ERROR(
          verify_keys({to_integer(bitmap.ordinal), to_integer(bitmap.ordinal) + 1}, keys));
      stored_bitmaps_[bitmap.ordinal] = bitmap.pages;
    }
    return {};
  }

  void add_checkpoint_entry(const MapEntry& entry) {
    if (entry.has_data()) {
      checkpoint_pages_[get_ordinal(entry.location)].add_page(get_page(entry.location));
    }
  }

  void add_current_entry(const MapEntry& entry) {
    report_.map_digest.value += hash_entry(entry);
    if (entry.generation > get_open_generation(catalog_.root)) {
      add_inconsistency(report_,
                        fmt::format("block={} has generation={}, which is above the root's",
                                    entry.first_block, entry.generation));
    }
    if (entry.location == Location::kLost) {
      report_.lost_block_count += entry.block_count;
      add_problem(report_, fmt::format("block={} count={} was unreadable in the write log",
                                       entry.first_block, entry.block_count));
    }
    if (!entry.has_data()) {
      return;
    }
    report_.usage.live_bytes += kBlockSize;
    const std::uint32_t page = get_page(entry.location);
    const auto stripe = catalog_.stripes.find(get_ordinal(entry.location));
    if (stripe == catalog_.stripes.end() || page >= stripe->second.data_page_count ||
        references_[stripe->first].pages.has_page(page)) {
      add_inconsistency(report_,
                        fmt::format("block={} refers to ordinal={} page={}, which is not live or "
                                    "belongs to another block",
                                    entry.first_block, get_ordinal(entry.location), page));
      return;
    }
    references_[stripe->first].pages.add_page(page);
    references_[stripe->first].hash_sum += hash_entry(entry);
  }

  // Collection trusts the bitmaps, and the list keeps its stripes from being deleted.
  void verify_live_list() {
    for (const StripeDescriptor& stripe : checkpoint_.live_stripes) {
      const auto stored = stored_bitmaps_.extract(stripe.ordinal);
      const auto referenced = checkpoint_pages_.find(stripe.ordinal);
      if (referenced == checkpoint_pages_.end()) {
        if (!map_stripes_.contains(stripe.ordinal)) {
          add_to_totals(report_.leaked, stripe.stored.code.get_unit_count(),
                        stripe.get_raw_bytes());
          add_problem(report_, fmt::format("stripe={} is listed as live, but is not referenced",
                                           stripe.stored.pointer.id));
        }
      } else if (referenced->second !=
                 (stored ? stored.mapped() : PageBitmap::create_full(stripe.data_page_count))) {
        add_inconsistency(report_, fmt::format("the live bitmap of stripe={} differs from the map",
                                               stripe.stored.pointer.id));
      }
    }
    for (const auto& [ordinal, bitmap] : stored_bitmaps_) {
      add_inconsistency(report_, fmt::format("ordinal={} has a bitmap, but is not live", ordinal));
    }
  }

  InspectingStore& store_;
  const Catalog& catalog_;
  const Checkpoint& checkpoint_;
  CheckReport& report_;
  std::map<Generation, IntervalMap<MapEntry>> changes_;  // They replace the leaves' entries.
  GenerationTree generation_tree_{checkpoint_.catalog};
  const GenerationSet volume_generations_ = list_volume_generations(checkpoint_.catalog);
  // The first block of the current leaf, and the entries of its pages so far.
  std::uint64_t leaf_block_ = 0;
  std::vector<std::vector<MapEntry>> leaf_pages_;
  std::vector<PageReference> leaves_;
  std::set<Ordinal> map_stripes_;
  std::map<Ordinal, PageBitmap> checkpoint_pages_;
  std::map<Ordinal, PageBitmap> stored_bitmaps_;
  std::map<Ordinal, StripeReferences> references_;
  bool is_map_complete_ = true;
};

}  // namespace

void add_problem(CheckReport& report, std::string problem) {
  if (report.problems.size() < kMaxProblemCount) {
    report.problems.push_back(std::move(problem));
  }
}

void add_inconsistency(CheckReport& report, std::string problem) {
  ++report.inconsistency_count;
  add_problem(report, std::move(problem));
}

void add_to_totals(StripeTotals& totals, std::uint32_t unit_count, std::uint64_t raw_bytes) {
  ++totals.stripe_count;
  totals.unit_count += unit_count;
  totals.raw_bytes += raw_bytes;
}

Future<Result<std::map<Ordinal, StripeReferences>>> verify_map(InspectingStore& store,
                                                               const Catalog& catalog,
                                                               CheckReport& report) {
  MapVerifier verifier(store, catalog, report);
  co_return co_await verifier.verify_entries();
}

}  // namespace twinblk::stripe
