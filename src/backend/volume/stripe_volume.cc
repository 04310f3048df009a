#include "backend/volume/stripe_volume.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "backend/api/extents.h"
#include "backend/volume/block_reader.h"
#include "backend/volume/committer.h"
#include "backend/volume/maintenance/maintenance_scheduler.h"
#include "backend/volume/maintenance/stripe_deleter.h"
#include "backend/volume/map/map_loading_steps.h"
#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk::stripe {
namespace {

Status validate_extents(const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) {
    const BlockRange range = extent.range;
    const BlockData& data = extent.data;
    if (range.first > kAllBlocks.count || range.count > kAllBlocks.count - range.first ||
        (!extent.is_zero() && (data.bytes.get_size() != range.get_size_bytes() ||
                               data.checksums.size() != range.count))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the extent at block={} has count={} and size_bytes={}", range.first,
                        range.count, data.bytes.get_size());
    }
  }
  return {};
}

// Appends as many blocks from `offset` on as fit in the open stripe, and returns their number.
std::uint64_t append_next_blocks(const Extent& extent, std::uint64_t offset, Generation generation,
                                 StripeBatch& batch, Overlay& entries) {
  batch.select_key(extent.data.key_id);
  const std::uint64_t count =
      std::min<std::uint64_t>(extent.range.count - offset, batch.get_free_page_count());
  batch.append_blocks(extent.range.first + offset, generation, extent.data.get_slice(offset, count),
                      entries);
  return count;
}

class OpenStripeVolume final : public StripeVolume {
 public:
  OpenStripeVolume(EventLoop& loop, StripeStore& store, RootRegister& root_register,
                   VolumeOptions options, proto::Root root)
      : context_(loop, store, root_register, std::move(options), std::move(root)) {
    root_register.set_commit_check([this] { return context_.commits.confirm_added_stripes(); });
  }
  ~OpenStripeVolume() override { context_.root_register.set_commit_check(nullptr); }

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    return reader_.read_blocks(range, {context_.store, context_.map.volume_generations});
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    return reader_.find_written_ranges(range, {context_.store, context_.map.volume_generations});
  }

  // A snapshot ends a commit, so an entry needs only its generation.
  Future<Status> stage_extents(Sequence /*sequence*/, std::vector<Extent> extents) override {
    return fail_if_abandoned(stage_in_order(std::move(extents)));
  }

  Future<> discard_staged_extents() override {
    const Semaphore::Permit permit = co_await staging_mutex_.acquire();
    context_.map.staged = {};
    context_.update_memory_usage();
    if (batch_) {
      discarded_batches_.add_task(delete_uncommitted_stripes(context_, std::move(batch_)));
    }
  }

  Future<Result<CommitState>> commit_extents(Sequence destaged_sequence,
                                             Sequence acknowledged_sequence,
                                             proto::RootChanges changes) override {
    return fail_if_abandoned(
        seal_and_commit(destaged_sequence, acknowledged_sequence, std::move(changes)));
  }

  Future<Result<CommitState>> commit_changes(proto::RootChanges changes) override {
    return continue_if_abandoned(commit_changes_alone(std::move(changes)));
  }

  Future<Result<CommitState>> commit_acknowledged_sequence(Sequence sequence,
                                                           bool may_lower) override {
    return continue_if_abandoned(store_acknowledged_sequence(sequence, may_lower));
  }

  Future<Result<std::vector<BlockRange>>> find_inherited_ranges(BlockRange range) override {
    return reader_.find_inherited_ranges(range);
  }

  Future<Result<CommitState>> commit_base_extents(std::vector<Extent> extents) override {
    return continue_if_abandoned(insert_base_extents(std::move(extents)));
  }

  Future<Result<proto::SnapshotCatalog>> get_catalog() override {
    const Status status = co_await reader_.prepare_lookup(kAllBlocks);
    CO_RETURN_IF_ERROR(status);
    co_return *context_.map.catalog;
  }

  const proto::Root& get_root() const override { return context_.commits.get_root(); }

  CommitState get_commit_state() const override {
    return stripe::get_commit_state(context_.commits.get_root());
  }

  Status get_failure() const override { return context_.commits.get_failure(); }

  Status get_map_status() const override {
    return !context_.map.tree && is_loss(context_.map.load_status) ? context_.map.load_status
                                                                   : Status();
  }

  Future<CommitState> wait_for_commit(RootVersion version) override {
    const ErrorCode map_code = get_map_status().get_code();
    while ((context_.commits.get_version() <= version || is_applying_commit()) &&
           context_.commits.get_failure().is_ok() && get_map_status().get_code() == map_code) {
      co_await context_.changed.wait();
    }
    co_return get_commit_state();
  }

  void set_paid_iops(std::uint64_t paid_iops) override { context_.paid_iops = paid_iops; }

  void set_closed_groups(std::set<GroupId> group_ids) override {
    if (group_ids != context_.closed_groups) {
      context_.closed_groups = std::move(group_ids);
      context_.changed.notify_all();
    }
  }

  void encrypt_plaintext_stripes(const VolumeKey& key) override {
    context_.cipher.emplace(key);
    context_.changed.notify_all();
  }

  std::optional<std::uint64_t> get_plaintext_bytes() const override {
    const std::uint64_t size_bytes =
        context_.stripes.get_totals().plaintext_page_count * kBlockSize;
    return context_.map.tree ? std::optional(size_bytes) : std::nullopt;
  }

  bool is_applying_commit() const override { return context_.commits.is_applying_record(); }

  void record_anchor(RootVersion version) override {
    // Another holder's anchor says nothing about this one's commits.
    const RootVersion current = context_.commits.get_version();
    if (version.epoch == current.epoch && version <= current) {
      context_.deletions.record_anchor(version);
    }
  }

  Future<Status> collect_before_release() override { return scheduler_.collect_before_release(); }

  VolumeUsage get_usage() const override {
    const StripeTable::Totals& totals = context_.stripes.get_totals();
    VolumeUsage usage{totals.live_page_count * kBlockSize,
                      totals.page_count * kBlockSize,
                      totals.data_raw_bytes + totals.map_raw_bytes,
                      context_.stripes.get_stripe_count(),
                      context_.map.tree ? context_.map.tree->snapshot_block_count * kBlockSize : 0,
                      context_.map.tree != nullptr};
    const auto add_stripe = [&usage](const StoredStripe& stripe) {
      usage.stored_bytes += stripe.pointer.page_count * kBlockSize;
      usage.raw_bytes += stripe.code.get_raw_bytes(stripe.pointer.page_count);
      ++usage.stripe_count;
    };
    for (const ReplayedRecord& record : context_.commits.get_records()) {
      std::ranges::for_each(record.record_stripes, add_stripe);
    }
    std::ranges::for_each(context_.deletions.get_last_checkpoint_stripes(), add_stripe);
    return usage;
  }

  Future<Result<MapDigest>> compute_map_digest() override { return reader_.compute_map_digest(); }

 private:
  // A part of an abandoned call's extents may be staged, or its root may be committed later.
  template <typename T>
  Future<T> fail_if_abandoned(Future<T> operation) {
    const absl::Cleanup detect_abandonment = [this, &operation] {
      if (!operation.is_ready()) {
        context_.commits.record_failure(make_error(
            ErrorCode::kFailedPrecondition, "volume_id={}: a write or a commit was abandoned",
            context_.options.volume_id));
      }
    };
    co_return co_await operation;
  }

  Future<Result<CommitState>> continue_if_abandoned(Future<Result<CommitState>> commit) {
    Promise<Result<CommitState>> promise;
    Future<Result<CommitState>> result = promise.get_future();
    independent_commits_.add_task(forward_result(std::move(commit), std::move(promise)));
    return result;
  }

  static Future<> forward_result(Future<Result<CommitState>> commit,
                                 Promise<Result<CommitState>> promise) {
    Result<CommitState> state = co_await commit;
    promise.set_value(std::move(state));
  }

  // Completes when the map is loaded, or with the volume's failure.
  Future<Status> wait_for_map() {
    while (!context_.map.tree && context_.commits.get_failure().is_ok()) {
      co_await context_.changed.wait();
    }
    co_return context_.commits.get_failure();
  }

  Future<Result<CommitState>> commit_changes_alone(proto::RootChanges changes) {
    if (closes_generation(changes)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "volume_id={}: a snapshot or a revert must end a commit of writes",
                           context_.options.volume_id);
    }
    const Semaphore::Permit permit = co_await changes_mutex_.acquire();
    const Status status = co_await wait_for_map();
    CO_RETURN_IF_ERROR(status);
    co_await scheduler_.wait_for_commit_capacity(/*adds_entries=*/false);
    co_return co_await commit_root_changes(context_, changes);
  }

  Future<Result<CommitState>> store_acknowledged_sequence(Sequence sequence, bool may_lower) {
    // The load reads the root, which must not change meanwhile.
    Status status = co_await wait_for_map();
    CO_RETURN_IF_ERROR(status);
    const Semaphore::Permit permit = co_await context_.commits.acquire_mutex();
    if (may_lower || to_integer(sequence) > context_.commits.get_root().acknowledged_sequence()) {
      proto::Root root = context_.commits.get_root();
      root.set_acknowledged_sequence(to_integer(sequence));
      status = co_await context_.commits.publish_root(std::move(root));
      CO_RETURN_IF_ERROR(status);
    }
    co_return get_commit_state();
  }

  Future<Result<CommitState>> insert_base_extents(std::vector<Extent> extents) {
    const Semaphore::Permit permit = co_await base_mutex_.acquire();
    std::erase_if(extents, [](const Extent& extent) { return extent.is_unwritten; });
    CO_RETURN_IF_ERROR(validate_extents(extents));
    Status status = co_await wait_for_map();
    CO_RETURN_IF_ERROR(status);
    Result<std::vector<BlockRange>> inherited = merge_ranges(list_ranges(extents));
    if (!inherited->empty()) {
      const BlockRange range{inherited->front().first,
                             inherited->back().get_end() - inherited->front().first};
      inherited = co_await reader_.find_inherited_ranges(range);
      CO_RETURN_IF_ERROR(inherited);
    }
    StripeBatch batch(context_, StripeBatch::Contents::kBaseBlocks);
    Overlay entries;
    for (const Extent& extent : extents) {
      for (const BlockRange& part : clip_ranges(*inherited, extent.range)) {
        co_await append_base_extent(slice_extent(extent, part), batch, entries);
      }
    }
    if (!entries.is_empty()) {
      batch.close_stripe();
      co_await batch.wait_for_writes();
      co_await scheduler_.wait_for_commit_capacity(/*adds_entries=*/true);
      status = co_await commit_relocations(context_, batch, entries, std::vector<Ordinal>());
      CO_RETURN_IF_ERROR(status);
    }
    co_return get_commit_state();
  }

  Future<> append_base_extent(Extent extent, StripeBatch& batch, Overlay& entries) {
    if (extent.is_zero()) {
      entries.assign_entry({narrow_to_32_bits(extent.range.first),
                            narrow_to_32_bits(extent.range.count), Location::kZeroed, 0,
                            kBaseGeneration});
      co_return;
    }
    for (std::uint64_t offset = 0; offset < extent.range.count;) {
      offset += append_next_blocks(extent, offset, kBaseGeneration, batch, entries);
      co_await batch.wait_for_capacity();
      co_await context_.loop.yield_to_requests();
    }
  }

  Future<Status> stage_in_order(std::vector<Extent> extents) {
    const Semaphore::Permit permit = co_await staging_mutex_.acquire();
    CO_RETURN_IF_ERROR(validate_extents(extents));
    for (std::size_t index = 0; index < extents.size() && context_.commits.get_failure().is_ok();
         ++index) {
      if (const BlockRange range = extents[index].range; extents[index].is_lost) {
        context_.map.staged.assign_entry({narrow_to_32_bits(range.first),
                                          narrow_to_32_bits(range.count), Location::kLost, 0,
                                          staging_generation_});
      } else if (extents[index].is_zero()) {
        stage_zeroes(extents[index].range);
      } else {
        co_await stage_blocks(std::move(extents[index]));
      }
      if ((index + 1) % kSliceLength == 0) {
        co_await context_.loop.yield_to_requests();
      }
    }
    context_.update_memory_usage();
    co_return context_.commits.get_failure();
  }

  void stage_zeroes(BlockRange range) {
    const std::uint32_t first = narrow_to_32_bits(range.first);
    const std::uint32_t end = narrow_to_32_bits(range.get_end());
    const std::uint32_t boundary = narrow_to_32_bits(
        std::clamp<std::uint64_t>(get_lower_block_count(context_.commits.get_root()), first, end));
    context_.map.staged.assign_entry(
        {first, boundary - first, Location::kZeroed, 0, staging_generation_});
    context_.map.staged.assign_entry(
        {boundary, end - boundary, Location::kUnwritten, 0, staging_generation_});
  }

  Future<> stage_blocks(Extent extent) {
    for (std::uint64_t offset = 0; offset < extent.range.count;) {
      while (!context_.destage_throttle.has_credit() && context_.commits.get_failure().is_ok()) {
        COUNT_PROBE("stripe_volume.delayed_staging");
        co_await context_.changed.wait();
      }
      StripeBatch& batch = get_batch();
      const std::uint64_t count =
          append_next_blocks(extent, offset, staging_generation_, batch, context_.map.staged);
      offset += count;
      context_.guest_block_count += count;
      context_.destage_throttle.consume_credit(count);
      if (!batch.has_open_stripe()) {
        co_await batch.wait_for_capacity();
        co_await context_.loop.yield_to_requests();
      }
    }
  }

  StripeBatch& get_batch() {
    if (!batch_) {
      batch_ = std::make_unique<StripeBatch>(context_, StripeBatch::Contents::kGuestBlocks);
    }
    return *batch_;
  }

  // Validates `changes`, which then stay valid while the result exists.
  Future<Result<Semaphore::Permit>> reserve_changes(const proto::RootChanges& changes) {
    Semaphore::Permit permit = co_await changes_mutex_.acquire();
    const Status status = co_await wait_for_map();
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(validate_changes(context_, changes));
    // Only these need a snapshot that commit_changes() could delete.
    if (changes.has_revert() || !changes.added_references().empty()) {
      co_return std::move(permit);
    }
    co_return Semaphore::Permit();
  }

  Future<Result<CommitState>> seal_and_commit(Sequence destaged_sequence,
                                              Sequence acknowledged_sequence,
                                              proto::RootChanges changes) {
    // The size is no change of the catalog, and needs no commit record.
    const std::uint64_t size_bytes = changes.size_bytes();
    changes.clear_size_bytes();
    Result<Semaphore::Permit> changes_permit = Semaphore::Permit();
    {
      const Semaphore::Permit permit = co_await staging_mutex_.acquire();
      CO_RETURN_IF_ERROR(context_.commits.get_failure());
      CHECK(!sealed_batch_, "a commit is already in progress");
      if (to_integer(destaged_sequence) < context_.commits.get_root().destaged_sequence()) {
        co_return make_error(ErrorCode::kInvalidArgument,
                             "destaged_sequence={} is below the root's {}", destaged_sequence,
                             context_.commits.get_root().destaged_sequence());
      }
      if (changes.ByteSizeLong() > 0) {
        changes_permit = co_await reserve_changes(changes);
        CO_RETURN_IF_ERROR(changes_permit);
      }
      staging_generation_ += closes_generation(changes) ? 1 : 0;
      get_batch();
      sealed_batch_ = std::move(batch_);
      context_.map.sealed = std::exchange(context_.map.staged, {});
    }
    const Status status = co_await wait_for_map();
    CO_RETURN_IF_ERROR(status);
    if (!context_.map.sealed.is_empty() || changes.ByteSizeLong() > 0) {
      co_await scheduler_.wait_for_commit_capacity(!context_.map.sealed.is_empty());
    }
    Result<CommitState> state = co_await commit_guest_blocks(
        context_, *sealed_batch_, destaged_sequence, acknowledged_sequence, size_bytes, changes);
    if (state.is_ok()) {
      sealed_batch_.reset();
      context_.map.sealed = {};
      context_.update_memory_usage();
    }
    co_return std::move(state);
  }

  VolumeContext context_;
  Semaphore staging_mutex_{1};
  Semaphore changes_mutex_{1};
  Semaphore base_mutex_{1};
  Generation staging_generation_ = get_open_generation(context_.commits.get_root());
  std::unique_ptr<StripeBatch> batch_;
  std::unique_ptr<StripeBatch> sealed_batch_;
  BlockReader reader_{context_};
  MaintenanceScheduler scheduler_{context_};
  Future<> deletions_ = delete_retired_stripes(context_);
  Future<> anchored_checkpoints_ = publish_anchored_checkpoints(context_);
  TaskSet discarded_batches_;
  TaskSet independent_commits_;
};

}  // namespace

Future<Result<std::unique_ptr<StripeVolume>>> open_stripe_volume(EventLoop& loop,
                                                                 StripeStore& store,
                                                                 RootRegister& root_register,
                                                                 VolumeOptions options) {
  CHECK(options.memory != nullptr && options.stripe_data_page_count - 1 < kMaxDataPageCount);
  Result<proto::Root> root =
      co_await root_register.acquire_root(options.epoch, options.requirement);
  CO_RETURN_IF_ERROR(root);
  CO_RETURN_IF_ERROR(validate_root(*root));
  if (root->is_tombstone() || VolumeId{root->volume_id()} != options.volume_id) {
    co_return make_error(ErrorCode::kRefused,
                         "volume_id={}: the root has volume_id={} and is_tombstone={}",
                         options.volume_id, root->volume_id(), root->is_tombstone());
  }
  co_return std::make_unique<OpenStripeVolume>(loop, store, root_register, std::move(options),
                                               std::move(*root));
}

}  // namespace twinblk::stripe
