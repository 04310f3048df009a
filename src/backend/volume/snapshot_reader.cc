#include "backend/volume/snapshot_reader.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "backend/api/layered_volume.h"
#include "backend/volume/block_reader.h"
#include "backend/volume/map_loader.h"
#include "backend/volume/root_pin.h"
#include "base/backoff.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// A reader whose attempt on a new root has failed pins its roots for this long.
constexpr Duration kPinningDuration = 1min;
constexpr Duration kIncompleteMapReloadInterval = 5s;

// The attempts of one load or operation. Any failure may stem from the lease holder's deletions.
struct Attempts {
  // Records the end of an attempt; kOk stands for one that was given up for a newer root. Returns
  // true if `error` has recurred under a root that was current after its first occurrence.
  bool record_failure(const Status& error) {
    const bool is_repeated = !error.is_ok() && error.get_message() == last_error.get_message();
    const bool is_final = is_repeated && needs_current_root;
    needs_current_root = is_repeated;
    last_error = error;
    ++failure_count;
    missing_unit_delay = std::min<Duration>(std::max<Duration>(2 * missing_unit_delay, 25ms), 1min);
    stall_backoff.take_delay();
    if (!error.is_ok()) {
      pin_backoff.take_delay();
    }
    return is_final;
  }

  int failure_count = 0;
  Status last_error;
  bool needs_current_root = false;
  // Both delays double, so that an attempt that is only slow completes.
  Duration missing_unit_delay{};
  Backoff stall_backoff{2s, 10min};
  // A pin lasts this long without progress. It does not grow while reads hang.
  Backoff pin_backoff{2s, 10min};
};

// The map of one root. Operations in progress keep it after a reload.
struct LoadedMap {
  LoadedMap(EventLoop& loop, StripeStore& store, RootRegister& root_register,
            const SnapshotReaderOptions& options, proto::Root root)
      : context(loop, store, root_register,
                {.volume_id = options.volume_id, .memory = options.memory}, std::move(root)) {}

  ReadSource get_source(StripeStore* payer_store) const {
    return {payer_store != nullptr ? *payer_store : context.store, generations};
  }

  bool is_incomplete() const {
    return !context.map.load_status.is_ok() || !context.map.tree->lost_index_pages.empty();
  }

  VolumeContext context;
  BlockReader reader{context};
  std::shared_ptr<const GenerationSet> generations;
  std::unique_ptr<RootPin> pin;  // May be null.
};

class OpenSnapshotReader final : public SnapshotReader {
 public:
  OpenSnapshotReader(EventLoop& loop, StripeStore& store, RootRegister& root_register,
                     SnapshotReaderOptions options)
      : loop_(loop), store_(store), root_register_(root_register), options_(std::move(options)) {}

  Future<Result<std::vector<Extent>>> read(BlockRange range, StripeStore* payer_store) override {
    return run_operation<std::vector<Extent>>(payer_store, [=](LoadedMap& map) {
      return map.reader.read_blocks(range, map.get_source(payer_store));
    });
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range,
                                                    StripeStore* payer_store) override {
    Future<Result<WrittenRanges>> query =
        run_operation<WrittenRanges>(payer_store, [=](LoadedMap& map) {
          return map.reader.find_written_ranges(range, map.get_source(payer_store));
        });
    co_await wait_for_any(query);
    // The layer above may hide the blocks of a lost leaf, so only their reads fail.
    if (query.get_value().get_status().get_code() == ErrorCode::kCorruption) {
      query = run_operation<WrittenRanges>(payer_store, [=](LoadedMap& map) {
        return map.reader.find_written_ranges_by_leaf(range, map.get_source(payer_store));
      });
    }
    co_return co_await query;
  }

  Future<Result<std::vector<BlockRange>>> find_changed_ranges(std::uint64_t other_snapshot_id,
                                                              BlockRange range) override {
    return run_operation<std::vector<BlockRange>>(nullptr, [=, this](LoadedMap& map) {
      Result<GenerationSet> other = list_generations(map, other_snapshot_id);
      return other.is_ok()
                 ? map.reader.find_changed_ranges(range, *map.generations, std::move(*other))
                 : Future<Result<std::vector<BlockRange>>>::make_ready(other.get_status());
    });
  }

  Future<Status> reload_root() override { return update_map(/*needs_current_root=*/true); }
  Future<Status> load_newer_root() override { return update_map(/*needs_current_root=*/false); }

  const proto::Root& get_root() const override { return map_->context.commits.get_root(); }
  const proto::SnapshotCatalog& get_catalog() const override { return *map_->context.map.catalog; }

 private:
  Status make_missing_snapshot_error(std::uint64_t snapshot_id) const {
    return make_error(ErrorCode::kNotFound, "volume_id={} has no snapshot_id={:x}",
                      options_.volume_id, snapshot_id);
  }

  Result<GenerationSet> list_generations(const LoadedMap& map, std::uint64_t snapshot_id) const {
    const proto::SnapshotCatalog& catalog = *map.context.map.catalog;
    if (const auto* snapshot = find_snapshot(catalog, snapshot_id)) {
      return list_snapshot_generations(catalog, *snapshot);
    }
    return make_missing_snapshot_error(snapshot_id);
  }

  RootVersion get_version() const { return map_ ? get_root_version(get_root()) : RootVersion(); }

  // A read of a deleted stripe waits while one of its drives is silent. So this completes if the
  // reads of `store` miss units or stall, and there is a root above `version`.
  Future<> wait_until_outdated(StripeStore& store, RootVersion version, const Attempts& attempts) {
    Future<> missing_unit =
        attempts.failure_count == 0 ? store.wait_for_missing_unit() : Future<>();
    for (Duration delay = attempts.missing_unit_delay;; delay = std::max<Duration>(delay, 100ms)) {
      if (delay > Duration::zero()) {
        co_await loop_.sleep_for(delay);
        missing_unit = store.wait_for_missing_unit();
      }
      for (std::uint64_t read_count = UINT64_MAX;
           !missing_unit.is_ready() && read_count != store.get_completed_read_count();) {
        read_count = store.get_completed_read_count();
        Future<> timer = loop_.sleep_for(attempts.stall_backoff.get_delay());
        co_await wait_for_any(missing_unit, timer);
      }
      const SnapshotRootQuery query{.known_version = version};
      const Result<proto::Root> root = co_await root_register_.read_snapshot_root(query);
      if (root.is_ok() && get_root_version(*root) > version) {
        COUNT_PROBE("stripe_volume.waiting_read_abandoned");
        co_return;
      }
    }
  }

  // Completes when `attempt` does, or should be given up.
  template <typename T>
  Future<> watch_attempt(Future<T>& attempt, LoadedMap& map, StripeStore& store,
                         const Attempts& attempts, bool extends_pin) {
    if (attempt.is_ready()) {
      co_return;
    }
    Future<> extension;
    if (map.pin && extends_pin) {
      extension = map.pin->extend_during_reads(store, attempts.pin_backoff.get_delay());
    }
    Future<> outdated =
        wait_until_outdated(store, get_root_version(map.context.commits.get_root()), attempts);
    co_await wait_for_any(attempt, outdated);
  }

  // Only repeated attempts extend a pin, so a steady stream of operations does not keep it.
  template <typename T>
  Future<Result<T>> run_operation(StripeStore* payer_store,
                                  std::function<Future<Result<T>>(LoadedMap&)> start_operation) {
    StripeStore& store = payer_store != nullptr ? *payer_store : store_;
    for (Attempts attempts;;) {
      const std::shared_ptr<LoadedMap> map = map_;
      Future<Result<T>> attempt = start_operation(*map);
      co_await watch_attempt(attempt, *map, store, attempts, attempts.failure_count > 0);
      const Status error = attempt.is_ready() ? attempt.get_value().get_status() : Status();
      if (attempt.is_ready() && error.is_ok()) {
        co_return attempt.take_value();
      }
      attempt = {};
      if (attempts.record_failure(error)) {
        co_return error;
      }
      if (attempts.failure_count > 1 && !attempts.needs_current_root) {
        start_pinning();
      }
      Future<Status> update = attempts.needs_current_root ? reload_root() : replace_map(map);
      const Status status = co_await update;
      CO_RETURN_IF_ERROR(status);
      if (map_ == map && !error.is_ok()) {
        co_await reload_incomplete_map(map);
      }
      if (map_ == map && !error.is_ok()) {
        co_return error;
      }
      COUNT_PROBE("stripe_volume.snapshot_reader_reloaded_root");
    }
  }

  void start_pinning() { pinning_end_time_ = loop_.get_time() + kPinningDuration; }

  // The operations that have failed on one map share the load of the next.
  Future<Status> replace_map(std::shared_ptr<LoadedMap> map) {
    const Semaphore::Permit permit = co_await load_mutex_.acquire();
    if (map_ != map) {
      co_return Status();
    }
    co_return co_await load_newer_map(std::nullopt);
  }

  // The missing pages may have returned, and an unchanged root causes no other load.
  Future<> reload_incomplete_map(std::shared_ptr<LoadedMap> map) {
    if (!map->is_incomplete() || options_.snapshot_id == kRemainingStateId) {
      co_return;
    }
    const Semaphore::Permit permit = co_await load_mutex_.acquire();
    if (map_ != map || loop_.get_time() < next_reload_time_) {
      co_return;
    }
    auto next = std::make_shared<LoadedMap>(loop_, store_, root_register_, options_, get_root());
    Future<Status> load = load_snapshot_map(next->context, options_.snapshot_id);
    const Attempts attempts;
    co_await watch_attempt(load, *next, store_, attempts, /*extends_pin=*/false);
    next_reload_time_ = loop_.get_time() + kIncompleteMapReloadInterval;
    if (load.is_ready() && load.get_value().is_ok()) {
      std::ignore = adopt_map(std::move(next), Duration());
    }
  }

  // The root may need a silent replica, so other loads proceed while it is read.
  Future<Status> update_map(bool needs_current_root) {
    const SnapshotRootQuery query{get_version(), needs_current_root || !map_};
    Result<proto::Root> root = co_await root_register_.read_snapshot_root(query);
    CO_RETURN_IF_ERROR(root);
    const Semaphore::Permit permit = co_await load_mutex_.acquire();
    if (map_ && get_root_version(*root) <= get_version()) {
      co_return Status();
    }
    std::optional<proto::Root> current_root;
    if (query.needs_current_root) {
      current_root = *std::move(root);
    }
    co_return co_await load_newer_map(std::move(current_root));
  }

  // Tries `current_root` first, if there is one. The caller holds load_mutex_. It keeps `map_`
  // after an error, or if no root is newer.
  Future<Status> load_newer_map(std::optional<proto::Root> current_root) {
    SnapshotRootQuery query{get_version(), current_root.has_value()};
    for (Attempts attempts;;) {
      const TimePoint start_time = loop_.get_time();
      std::unique_ptr<RootPin> pin;
      if (start_time < pinning_end_time_) {
        pin = std::make_unique<RootPin>(loop_, root_register_);
        pin->extend_by(attempts.pin_backoff.get_delay());
        current_root.reset();
      }
      query.pin_id = pin ? pin->get_id() : 0;
      Future<Result<proto::Root>> read =
          current_root
              ? Future<Result<proto::Root>>::make_ready(*std::exchange(current_root, std::nullopt))
              : root_register_.read_snapshot_root(query);
      Result<proto::Root> root = co_await read;
      CO_RETURN_IF_ERROR(root);
      CO_RETURN_IF_ERROR(validate_root(*root));
      const RootVersion version = get_root_version(*root);
      if (version <= query.known_version && !attempts.last_error.is_ok()) {
        co_return describe_read_error(options_.volume_id, kAllBlocks, attempts.last_error);
      }
      if (map_ && version <= get_version()) {
        co_return Status();
      }
      if (root->is_tombstone()) {
        co_return make_missing_snapshot_error(options_.snapshot_id);
      }
      auto map =
          std::make_shared<LoadedMap>(loop_, store_, root_register_, options_, std::move(*root));
      map->pin = std::move(pin);
      Future<Status> load = load_snapshot_map(map->context, options_.snapshot_id);
      co_await watch_attempt(load, *map, store_, attempts, /*extends_pin=*/true);
      const Status error = load.is_ready() ? load.get_value() : Status();
      if (load.is_ready() && error.is_ok()) {
        Status status = adopt_map(std::move(map), loop_.get_time() - start_time);
        // Only the current root shows that the snapshot is gone.
        if (!status.is_ok() && query.needs_current_root && root_register_.may_be_rolled_back()) {
          co_return make_error(ErrorCode::kUnavailable,
                               "{}, unless an absent drive has a newer root", status);
        }
        if (status.is_ok() || std::exchange(query.needs_current_root, true)) {
          co_return status;
        }
        attempts.last_error = {};
        continue;
      }
      if (attempts.record_failure(error)) {
        co_return describe_read_error(options_.volume_id, kAllBlocks, error);
      }
      start_pinning();
      query = {version, attempts.needs_current_root};
    }
  }

  Status adopt_map(std::shared_ptr<LoadedMap> map, Duration load_duration) {
    Result<GenerationSet> generations = list_generations(*map, options_.snapshot_id);
    RETURN_IF_ERROR(generations);
    map->generations = std::make_shared<GenerationSet>(std::move(*generations));
    // So the reader spends at most half of its time on loads.
    if (map->pin) {
      map->pin->extend_by(load_duration);
    }
    map_ = std::move(map);
    return {};
  }

  EventLoop& loop_;
  StripeStore& store_;
  RootRegister& root_register_;
  const SnapshotReaderOptions options_;
  Semaphore load_mutex_{1};
  std::shared_ptr<LoadedMap> map_;
  TimePoint pinning_end_time_ = TimePoint::min();
  TimePoint next_reload_time_ = TimePoint::min();  // Of an incomplete map.
};

}  // namespace

Future<Result<std::unique_ptr<SnapshotReader>>> open_snapshot_reader(
    EventLoop& loop, StripeStore& store, RootRegister& root_register,
    SnapshotReaderOptions options) {
  CHECK(options.memory != nullptr);
  auto reader =
      std::make_unique<OpenSnapshotReader>(loop, store, root_register, std::move(options));
  const Status status = co_await reader->reload_root();
  CO_RETURN_IF_ERROR(status);
  co_return std::move(reader);
}

}  // namespace twinblk::stripe
