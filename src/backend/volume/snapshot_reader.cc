#include "backend/volume/snapshot_reader.h"

#include <utility>

#include "backend/volume/block_reader.h"
#include "backend/volume/map_loader.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// An attempt is repeated only if the writer has committed meanwhile.
constexpr int kMaxAttemptCount = 20;

// The map of one root. Operations in progress keep it after a reload.
struct LoadedMap {
  LoadedMap(EventLoop& loop, StripeStore& store, RootRegister& root_register,
            const SnapshotReaderOptions& options, proto::Root root)
      : context(loop, store, root_register,
                {.volume_id = options.volume_id, .memory = options.memory}, std::move(root)) {}

  ReadSource get_source(StripeStore* payer_store) const {
    return {payer_store != nullptr ? *payer_store : context.store, generations};
  }

  VolumeContext context;
  BlockReader reader{context};
  std::shared_ptr<const GenerationSet> generations;
};

class OpenSnapshotReader final : public SnapshotReader {
 public:
  OpenSnapshotReader(EventLoop& loop, StripeStore& store, RootRegister& root_register,
                     SnapshotReaderOptions options)
      : loop_(loop), store_(store), root_register_(root_register), options_(std::move(options)) {}

  Future<Result<std::vector<Extent>>> read(BlockRange range, StripeStore* payer_store) override {
    return run_operation<std::vector<Extent>>(
        [=](LoadedMap& map) { return map.reader.read_blocks(range, map.get_source(payer_store)); });
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range,
                                                    StripeStore* payer_store) override {
    return run_operation<WrittenRanges>([=](LoadedMap& map) {
      return map.reader.find_written_ranges(range, map.get_source(payer_store));
    });
  }

  Future<Result<std::vector<BlockRange>>> find_changed_ranges(std::uint64_t other_snapshot_id,
                                                              BlockRange range) override {
    return run_operation<std::vector<BlockRange>>([=, this](LoadedMap& map) {
      Result<GenerationSet> other = list_generations(map, other_snapshot_id);
      return other.is_ok()
                 ? map.reader.find_changed_ranges(range, *map.generations, std::move(*other))
                 : Future<Result<std::vector<BlockRange>>>::make_ready(other.get_status());
    });
  }

  Future<Status> reload_root() override {
    const Semaphore::Permit permit = co_await load_mutex_.acquire();
    co_return co_await load_current_map();
  }

  const proto::Root& get_root() const override { return map_->context.root; }
  const proto::SnapshotCatalog& get_catalog() const override { return *map_->context.catalog; }

 private:
  Status make_missing_snapshot_error(std::uint64_t snapshot_id) const {
    return make_error(ErrorCode::kNotFound, "volume_id={} has no snapshot_id={:x}",
                      options_.volume_id, snapshot_id);
  }

  Result<GenerationSet> list_generations(const LoadedMap& map, std::uint64_t snapshot_id) const {
    const proto::SnapshotCatalog& catalog = *map.context.catalog;
    if (const auto* snapshot = find_snapshot(catalog, snapshot_id)) {
      return list_snapshot_generations(catalog, *snapshot);
    }
    return make_missing_snapshot_error(snapshot_id);
  }

  // An error is final only if the root that it came from is still the current one.
  template <typename T>
  Future<Result<T>> run_operation(std::function<Future<Result<T>>(LoadedMap&)> start_operation) {
    for (int attempt = 1;; ++attempt) {
      const std::shared_ptr<LoadedMap> map = map_;
      Result<T> result = co_await start_operation(*map);
      if (result.is_ok() || attempt == kMaxAttemptCount) {
        co_return std::move(result);
      }
      const Semaphore::Permit permit = co_await load_mutex_.acquire();
      if (map_ == map) {
        const Status status = co_await load_current_map();
        CO_RETURN_IF_ERROR(status);
      }
      if (map_ == map) {
        co_return std::move(result);
      }
      COUNT_PROBE("stripe_volume.snapshot_reader_reloaded_root");
    }
  }

  // The caller holds load_mutex_. It keeps `map_` after an error, or if the root is unchanged.
  Future<Status> load_current_map() {
    std::optional<RootVersion> failed_version;
    Status status;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      Result<proto::Root> root = co_await root_register_.read_root();
      CO_RETURN_IF_ERROR(root);
      CO_RETURN_IF_ERROR(validate_root(*root));
      if (root->is_tombstone()) {
        co_return make_missing_snapshot_error(options_.snapshot_id);
      }
      const RootVersion version = get_root_version(*root);
      if (map_ && version == get_root_version(get_root())) {
        co_return Status{};
      }
      if (std::exchange(failed_version, version) == version) {
        co_return describe_read_error(options_.volume_id, kAllBlocks, status);
      }
      auto map =
          std::make_shared<LoadedMap>(loop_, store_, root_register_, options_, std::move(*root));
      status = co_await load_snapshot_map(map->context, options_.snapshot_id);
      if (status.is_ok()) {
        Result<GenerationSet> generations = list_generations(*map, options_.snapshot_id);
        CO_RETURN_IF_ERROR(generations);
        map->generations = std::make_shared<GenerationSet>(std::move(*generations));
        map_ = std::move(map);
        co_return Status{};
      }
    }
    co_return make_error(ErrorCode::kUnavailable,
                         "volume_id={}: the root changed during each of {} failed loads: {}",
                         options_.volume_id, kMaxAttemptCount, status);
  }

  EventLoop& loop_;
  StripeStore& store_;
  RootRegister& root_register_;
  const SnapshotReaderOptions options_;
  Semaphore load_mutex_{1};
  std::shared_ptr<LoadedMap> map_;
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
