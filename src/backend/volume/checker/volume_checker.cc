#include "backend/volume/volume_checker.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "backend/volume/checker/map_verifier.h"
#include "backend/volume/root_pin.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr int kMaxAttemptCount = 20;
constexpr std::size_t kMaxConcurrentStripeCount = 8;
constexpr std::uint32_t kUndersizedPageCount = kMaxDataPageCount / 4;

constexpr Duration kPinProgressTimeout = std::chrono::seconds(10);

// Reads the roots of successive attempts, and pins each but the first until the next or end_pin().
class PinningRootReader {
 public:
  PinningRootReader(StripeStore& store, RootRegister& root_register, EventLoop* loop)
      : store_(store), root_register_(root_register), loop_(loop) {}

  Future<Result<proto::Root>> read_next_root() {
    end_pin();
    if (!std::exchange(has_read_, true) || loop_ == nullptr) {
      return root_register_.read_root();
    }
    extension_ =
        pin_.emplace(*loop_, root_register_).extend_during_reads(store_, kPinProgressTimeout);
    return root_register_.read_snapshot_root(
        {.needs_current_root = true, .pin_id = pin_->get_id()});
  }
  void end_pin() {
    extension_ = {};
    pin_.reset();
  }

 private:
  StripeStore& store_;
  RootRegister& root_register_;
  EventLoop* loop_;
  bool has_read_ = false;
  std::optional<RootPin> pin_;
  Future<> extension_;
};

// One attempt to check one root.
class RootChecker {
 public:
  RootChecker(StripeStore& store, RootRegister& root_register, CheckOptions options)
      : plain_store_(store), store_(store), root_register_(root_register), options_(options) {}

  Future<Result<CheckReport>> check_root(proto::Root root, PinningRootReader& reader) {
    Result<Catalog> catalog = co_await load_catalog(store_, root);
    CO_RETURN_IF_ERROR(catalog);
    catalog_ = std::move(*catalog);
    describe_catalog();
    Status status = co_await check_unneeded_stripes();
    CO_RETURN_IF_ERROR(status);
    Result<std::map<Ordinal, StripeReferences>> references =
        co_await verify_map(store_, catalog_, report_);
    CO_RETURN_IF_ERROR(references);
    const Result<bool> is_map_deleted = co_await drop_obsolete_findings();
    CO_RETURN_IF_ERROR(is_map_deleted);
    if (*is_map_deleted) {
      co_return make_error(ErrorCode::kUnavailable, "the writer replaced the map during the check");
    }
    reader.end_pin();
    std::deque<Future<>> checks;
    for (const auto& [ordinal, stripe] : catalog_.stripes) {
      checks.push_back(check_stripe(stripe, (*references)[ordinal]));
      if (checks.size() == kMaxConcurrentStripeCount) {
        co_await checks.front();
        checks.pop_front();
      }
    }
    for (Future<>& check : checks) {
      co_await check;
    }
    const Result<bool> dropped = co_await drop_obsolete_findings();
    CO_RETURN_IF_ERROR(dropped);
    add_findings();
    co_return std::move(report_);
  }

 private:
  void describe_catalog() {
    const proto::Root& root = catalog_.root;
    report_.state = {get_root_version(root), Sequence{root.destaged_sequence()},
                     Sequence{root.acknowledged_sequence()}};
    report_.is_tombstone = root.is_tombstone();
    report_.map_digest.version = report_.state.version;
    report_.commit_record_count = catalog_.records.size();
    const auto add_stripe = [this](const StoredStripe& stripe) {
      report_.usage.stored_bytes += stripe.pointer.page_count * kBlockSize;
      report_.usage.raw_bytes += stripe.code.get_raw_bytes(stripe.pointer.page_count);
      ++report_.usage.stripe_count;
      report_.undersized_stripe_count += stripe.pointer.page_count < kUndersizedPageCount ? 1 : 0;
    };
    std::ranges::for_each(catalog_.record_stripes, add_stripe);
    for (const auto& [ordinal, stripe] : catalog_.stripes) {
      add_stripe(stripe.stored);
      if (to_integer(ordinal) >= root.next_stripe_ordinal()) {
        add_inconsistency(report_, fmt::format("ordinal={} is not below next_stripe_ordinal={}",
                                               ordinal, root.next_stripe_ordinal()));
      }
    }
  }

  // Verifies that no evidence excludes a needed stripe (B7), and classifies the others.
  Future<Status> check_unneeded_stripes() {
    Result<DeletionEvidence> evidence = co_await load_deletion_evidence(store_, catalog_.root);
    if (!evidence.is_ok()) {
      store_.get_findings()[decode_stripe_id(catalog_.root.anchored_checkpoint().id())]
          .record_error(evidence.get_status());
      evidence = DeletionEvidence{};
    }
    for (const StripeId& id : catalog_.needed_ids) {
      if (evidence->excludes_stripe(id)) {
        add_inconsistency(report_, fmt::format("the anchored checkpoint excludes stripe={}", id));
      }
    }
    for (const CommitRecord& record : catalog_.records) {
      for (const AddedStripe& stripe : record.added_stripes) {
        const StripeId& id = stripe.descriptor.stored.pointer.id;
        if (catalog_.root.has_checkpoint() && catalog_.checkpoint.watermark.covers_stripe(id)) {
          add_inconsistency(report_, fmt::format("stripe={} was added below the watermark", id));
        }
      }
    }
    const Result<StripeListing> listing = co_await store_.list_stripes();
    CO_RETURN_IF_ERROR(listing);
    report_.unreachable_drive_count = listing->unreachable_drive_count;
    for (const ListedStripe& stripe : listing->stripes) {
      if (catalog_.needed_ids.contains(stripe.id)) {
        continue;
      }
      const bool is_excluded = evidence->excludes_stripe(stripe.id);
      StripeTotals& uncovered = options_.is_released ? report_.leaked : report_.pending;
      add_to_totals(is_excluded ? report_.garbage : uncovered, stripe.unit_count, stripe.raw_bytes);
      if (!is_excluded && options_.is_released) {
        add_problem(report_, fmt::format("stripe={} is neither needed nor excluded", stripe.id));
      }
    }
    co_return Status{};
  }

  Future<> check_stripe(StripeDescriptor stripe, StripeReferences references) {
    const StripePointer& pointer = stripe.stored.pointer;
    const Status inspection = co_await store_.inspect_stripe(pointer);
    if (references.pages.count_pages() == 0) {
      co_return;
    }
    Result<std::vector<MapEntry>> summary = std::vector<MapEntry>();
    if (inspection.is_ok()) {
      summary = co_await read_summary(store_, stripe, Traffic::kBackground);
    }
    if (!inspection.is_ok() || !summary.is_ok()) {
      record_lost_blocks(pointer.id, inspection.is_ok() ? summary.get_status() : inspection,
                         references.pages.count_pages());
      co_return;
    }
    std::vector<RunRequest> requests;
    std::uint64_t hash_sum = 0;
    for (const MapEntry& entry : *summary) {
      requests.push_back({pointer, {get_page(entry.location), {entry.checksum}}});
      hash_sum += references.pages.has_page(get_page(entry.location)) ? hash_entry(entry) : 0;
    }
    if (hash_sum != references.hash_sum) {
      add_inconsistency(report_,
                        fmt::format("the map differs from the summary of stripe={}", pointer.id));
    }
    if (!options_.reads_data) {
      co_return;
    }
    const std::vector<Result<Buffer>> pages =
        co_await read_runs(store_, std::move(requests), Traffic::kBackground);
    for (std::uint32_t page = 0; page < pages.size(); ++page) {
      if (!pages[page].is_ok() && references.pages.has_page(page)) {
        record_lost_blocks(pointer.id, pages[page].get_status(), 1);
      }
    }
  }

  void record_lost_blocks(const StripeId& id, const Status& status, std::uint64_t block_count) {
    StripeFinding& finding = store_.get_findings()[id];
    finding.record_error(status);
    finding.lost_block_count += finding.is_lost ? block_count : 0;
  }

  // Forgets the defects of stripes that the current root does not need, since its writer may have
  // deleted them. Returns true if one of them had an unreadable page.
  Future<Result<bool>> drop_obsolete_findings() {
    std::map<StripeId, StripeFinding>& findings = store_.get_findings();
    std::erase_if(findings, [](const auto& entry) { return entry.second.is_healthy(); });
    Result<Catalog> current = Catalog{};
    PinningRootReader reader(plain_store_, root_register_, options_.loop);
    for (int attempt = 0; attempt < kMaxAttemptCount && !findings.empty(); ++attempt) {
      const Result<proto::Root> root = co_await reader.read_next_root();
      CO_RETURN_IF_ERROR(root);
      if (get_root_version(*root) == report_.state.version) {
        break;
      }
      InspectingStore store(plain_store_);
      current = co_await load_catalog(store, *root);
      if (current.is_ok()) {
        bool has_dropped_error = false;
        std::erase_if(findings, [&](const auto& entry) {
          const bool is_obsolete = !current->needed_ids.contains(entry.first);
          has_dropped_error |= is_obsolete && !entry.second.error.is_ok();
          return is_obsolete;
        });
        COUNT_PROBE("stripe_volume.checker_reloaded_root");
        co_return has_dropped_error;
      }
    }
    CO_RETURN_IF_ERROR(current);
    co_return false;
  }

  void add_findings() {
    for (const auto& [id, finding] : store_.get_findings()) {
      report_.missing_unit_count += finding.missing_unit_count;
      report_.damaged_unit_count += finding.damaged_unit_count;
      report_.unreachable_unit_count += finding.unreachable_unit_count;
      report_.lost_stripe_count += finding.is_lost ? 1 : 0;
      report_.unavailable_stripe_count += finding.is_unavailable ? 1 : 0;
      report_.lost_block_count += finding.lost_block_count;
      report_.lost_map_page_count += finding.lost_map_page_count;
      if (!finding.error.is_ok()) {
        add_problem(report_, fmt::format("stripe={} is {}: {}", id,
                                         finding.is_lost ? "lost" : "unavailable", finding.error));
      }
    }
  }

  StripeStore& plain_store_;
  InspectingStore store_;
  RootRegister& root_register_;
  CheckOptions options_;
  Catalog catalog_;
  CheckReport report_;
};

}  // namespace

Future<Result<CheckReport>> check_volume(StripeStore& store, RootRegister& root_register,
                                         CheckOptions options) {
  PinningRootReader reader(store, root_register, options.loop);
  Result<proto::Root> root = co_await reader.read_next_root();
  for (int attempt = 1;; ++attempt) {
    CO_RETURN_IF_ERROR(root);
    const RootVersion version = get_root_version(*root);
    RootChecker checker(store, root_register, options);
    Result<CheckReport> report = co_await checker.check_root(*root, reader);
    if (report.is_ok() || attempt == kMaxAttemptCount) {
      co_return std::move(report);
    }
    root = co_await reader.read_next_root();
    if (root.is_ok() && get_root_version(*root) == version) {
      co_return std::move(report);
    }
    COUNT_PROBE("stripe_volume.checker_restarted");
  }
}

}  // namespace twinblk::stripe
