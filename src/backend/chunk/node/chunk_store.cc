#include "backend/chunk/node/chunk_store.h"

#include <spdlog/spdlog.h>

#include "backend/chunk/node/commit_round.h"
#include "backend/chunk/node/write_pipeline.h"
#include "backend/chunk/placement/discard_cost.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

using namespace std::chrono_literals;
using Kind = ChunkUpdate::Kind;

// These bound the time for which a round occupies the thread and delays later updates.
constexpr std::size_t kMaxRoundUpdateCount = 1024;
constexpr std::uint64_t kMaxRoundDataBytes = 16 * kMiB;
// With the one update that exceeds it, a round still fits in the smallest journal half.
constexpr std::uint64_t kMaxRoundJournalBytes = 64 * kKiB;
constexpr int kMaxConsecutiveReadErrorCount = 32;
constexpr Duration kMaxReadStall = 5s;
constexpr int kStallCheckCount = 10;
// On a full file system, the journal stays in this part of each half instead of filling holes.
constexpr std::uint64_t kFullJournalBytes = 128 * kKiB;
// Each overwrite buffer of a node's shards may take this fraction of the available space.
constexpr std::uint64_t kBufferSpaceDivisor = 64;
// Or it takes this fraction of the file's allocated size, within bounds, from the free margin.
constexpr std::uint64_t kFullBufferDivisor = 256;
constexpr std::uint64_t kMinFullBufferBytes = 128 * kKiB;
constexpr std::uint64_t kMaxFullBufferBytes = 2 * kMiB;
constexpr Duration kStatusWindow = 2s;
// For operation_time_us, a round costs its writes, its two syncs and one operation for this size.
constexpr std::uint64_t kOperationBytes = 64 * kKiB;

std::uint64_t compute_cost(const std::vector<ChunkUpdate>& updates) {
  std::uint64_t cost = 0;
  for (const ChunkUpdate& update : updates) {
    for (const BlockRun& run : update.contents.runs) {
      cost += run.kind == BlockRun::Kind::kZero
                  ? placement::count_partial_discard_ios(run.block_count)
                  : count_paid_ios(run.block_count * kBlockSize);
    }
  }
  return cost;
}

// Keeps `running_time` at or above the time for which the process has run since the call. A pause
// adds at most one step.
Future<> count_running_time(EventLoop& loop, Duration& running_time) {
  constexpr Duration kStep = 50ms;
  while (true) {
    running_time += kStep;
    co_await loop.sleep_for(kStep);
  }
}

void prefetch_entries(const BlockTable& table, const ChunkContents& contents) {
  for (const BlockRun& run : contents.runs) {
    if (run.first_block < table.entries.size()) {
      __builtin_prefetch(&table.entries[run.first_block]);
    }
  }
}

}  // namespace

ChunkStore::ChunkStore(EventLoop& loop, Device& device, std::unique_ptr<StoreMetadata> metadata,
                       std::function<void(std::uint32_t)> on_loss)
    : loop_(loop),
      unscheduled_device_(loop, device),
      device_(loop, unscheduled_device_),
      background_pacer_(loop, device_),
      reclaimer_(loop, device),
      metadata_(std::move(metadata)),
      on_loss_(std::move(on_loss)) {
  metadata_->tables.set_device(waiting_device_);
  metadata_->journal.set_device(waiting_device_);
  if (metadata_->journal.get_half_start().half_index !=
      metadata_->superblock.replay_position.half_index) {
    checkpoint_ = write_checkpoint(waiting_device_, *metadata_);
  }
  reclaim_free_space();
  if (metadata_->journal.has_lost_entries()) {
    COUNT_PROBE("storage.damaged_journal");
    spdlog::error(
        "the storage device's journal is damaged after sequence={}; all groups will catch up",
        get_sequence());
    erase_markers();
  }
  if (metadata_->invalid_record_indexes.empty()) {
    return;
  }
  // An invalid record may have belonged to any group.
  COUNT_PROBE("storage.invalid_record");
  spdlog::error("the storage device has invalid_record_count={}; all groups will catch up",
                metadata_->invalid_record_indexes.size());
  erase_markers();
  std::vector<ChunkUpdate> updates;
  for (const std::uint32_t record_index : std::exchange(metadata_->invalid_record_indexes, {})) {
    updates.push_back({Kind::kClearInvalidRecord, {kNoIndex, kMarkerVolumeId, record_index}});
  }
  static_cast<void>(commit_updates(std::move(updates)));
}

// The previous process may not have discarded what it freed. Allocators reuse indexes first, so
// none beyond the number of records, and those of one round, was ever used.
void ChunkStore::reclaim_free_space() {
  if (get_sequence() <= 1) {
    return;
  }
  const DeviceLayout& layout = get_index().get_layout();
  const auto reclaim_pool = [this](const IndexAllocator& pool, std::uint64_t capacity,
                                   std::uint64_t offset, std::uint64_t size_bytes) {
    for (const std::uint32_t index : pool.get_released()) {
      reclaimer_.add_free_range(offset + index * size_bytes, size_bytes);
    }
    const std::uint64_t first = pool.get_next_unused();
    const std::uint64_t end =
        std::clamp(get_index().get_record_count() + kMaxRoundUpdateCount, first, capacity);
    reclaimer_.add_free_range(offset + first * size_bytes, (end - first) * size_bytes);
  };
  const Allocators& allocators = get_index().get_allocators();
  reclaim_pool(allocators.tables, layout.table_capacity, layout.tables_offset, layout.table_bytes);
  reclaim_pool(allocators.slots, layout.slot_capacity, layout.slots_offset, layout.slot_bytes);
}

void ChunkStore::erase_markers() {
  std::vector<ChunkUpdate> updates;
  for (std::uint32_t group_index = 0; group_index < get_geometry().group_count; ++group_index) {
    if (get_index().is_complete(group_index)) {
      updates.push_back({Kind::kErase, ChunkKey::make_marker(group_index)});
    }
  }
  static_cast<void>(commit_updates(std::move(updates)));
}

// The sequence moves last. Until then, a restart detects the rollback again.
Future<Status> ChunkStore::record_rollback(std::uint64_t lost_sequence) {
  erase_markers();
  const Status status = co_await wait_for_earlier_updates();
  metadata_->journal.skip_past_sequence(lost_sequence);
  co_return status;
}

void ChunkStore::request_full_checkpoint() {
  metadata_->index.mark_all_pages_dirty();
  is_checkpoint_requested_ = true;
  start_commit_loop();
}

Future<Status> ChunkStore::commit_update(ChunkUpdate update, qos::RequestTag tag) {
  std::vector<ChunkUpdate> updates;
  updates.push_back(std::move(update));
  return commit_updates(std::move(updates), tag);
}

// The RPC server bounds the memory of queued writes, and each background task queues one at a time.
Future<Status> ChunkStore::commit_updates(std::vector<ChunkUpdate> updates, qos::RequestTag tag) {
  if (!failure_.is_ok() || (updates.empty() && queue_.empty())) {
    return Future<Status>::make_ready(failure_);
  }
  const std::uint64_t cost = compute_cost(updates);
  split_protected_updates(updates, buffer_limit_bytes_);
  // A whole round takes its earliest deadline, which therefore must not overtake the floor reads.
  tag.slack = std::max<Duration>(tag.slack, 0s) + qos::DeviceScheduler::kWriteDelay;
  queue_.push_back({std::move(updates), loop_.get_time(), device_.admit_request(cost, tag), cost});
  device_.set_uncommitted_cost(uncommitted_cost_ += cost);
  Future<Status> result = queue_.back().promise.get_future();
  start_commit_loop();
  return result;
}

Future<Status> ChunkStore::commit_cancellable_updates(std::vector<ChunkUpdate> updates,
                                                      qos::RequestTag tag) {
  Future<Status> result = commit_updates(std::move(updates), tag);
  if (result.is_pending()) {
    queue_.back().is_cancellable = true;
  }
  return result;
}

std::uint64_t ChunkStore::compute_buffer_limit(std::optional<BackingSpace> space) const {
  const std::uint64_t buffer_bytes = get_index().get_layout().get_buffer_bytes();
  if (!space) {
    return buffer_bytes;
  }
  const std::uint64_t margin_bytes =
      std::clamp(space->used_bytes / kFullBufferDivisor, kMinFullBufferBytes, kMaxFullBufferBytes);
  return std::min(buffer_bytes, std::max({space->available_bytes / kBufferSpaceDivisor,
                                          margin_bytes, used_buffer_bytes_}));
}

void ChunkStore::start_commit_loop() {
  if (!commit_loop_.is_pending()) {
    commit_loop_ = run_commit_loop();
  }
}

void ChunkStore::fail_device(const Status& cause) {
  if (failure_.is_ok()) {
    COUNT_PROBE("storage.device_failed");
    spdlog::error("the storage device failed: {}", cause);
    failure_ = make_error(ErrorCode::kIoError, "{}", cause);
  }
}

Future<> ChunkStore::run_commit_loop() {
  do {
    // Collects the updates that arrive together, and lets woken readers go first.
    co_await loop_.yield();
    Status status;
    if (std::exchange(is_checkpoint_requested_, false) || metadata_->tables.needs_checkpoint()) {
      status = co_await switch_journal_half();
    }
    // A running checkpoint has to finish before the next one is due.
    device_.set_metadata_urgency(
        std::max(metadata_->journal.get_used_fraction(), metadata_->tables.get_dirty_fraction()));
    const std::vector<TableReference> pinned_tables = co_await load_queued_tables();
    const std::optional<BackingSpace> space = unscheduled_device_.get_backing_space();
    buffer_limit_bytes_ = compute_buffer_limit(space);
    CommitRound round(metadata_->index, metadata_->tables,
                      space ? space->available_bytes : UINT64_MAX, buffer_limit_bytes_);
    if (status.is_ok() && failure_.is_ok()) {
      stage_queued_updates(round);
      status = co_await write_round(round);
    }
    is_checkpoint_requested_ |= space && space->available_bytes == 0 &&
                                metadata_->journal.get_used_bytes() >= kFullJournalBytes;
    if (!status.is_ok()) {
      fail_device(status);
    }
    round_operation_count_ = 0;
    round_finished_.notify_all();
    complete_submissions();
  } while (!queue_.empty());
}

Result<TableReference> ChunkStore::get_table_for_update(const ChunkUpdate& update) {
  const ChunkRecord* record = get_index().find_record(update.key);
  if (record == nullptr || !CommitRound::needs_table(*record, update)) {
    return TableReference();
  }
  return get_table(*record);
}

// The queue is indexed because get_table() appends to it when it finds damage.
Future<std::vector<TableReference>> ChunkStore::load_queued_tables() {
  std::vector<TableReference> tables;
  std::size_t update_count = 0;
  for (std::size_t position = 0; position < queue_.size() && update_count < kMaxRoundUpdateCount;
       ++position) {
    const Submission& submission = queue_[position];
    for (std::size_t index = submission.staged_count;
         index < submission.updates.size() && update_count++ < kMaxRoundUpdateCount; ++index) {
      const ChunkUpdate& update = submission.updates[index];
      Result<TableReference> table = get_table_for_update(update);
      if (table.is_ok() && *table) {
        prefetch_entries(**table, update.contents);
        tables.push_back(*std::move(table));
      }
    }
  }
  for (const TableReference& table : tables) {
    while (table->state == BlockTable::State::kLoading) {
      co_await table->loaded.wait();
    }
  }
  co_return tables;
}

void ChunkStore::stage_queued_updates(CommitRound& round) {
  std::size_t update_count = 0;
  // NOLINTNEXTLINE(modernize-loop-convert): get_table() may append to the queue.
  for (std::size_t position = 0; position < queue_.size(); ++position) {
    Submission& submission = queue_[position];
    if (submission.is_cancellable && !submission.promise.has_future()) {
      submission.staged_count = submission.updates.size();
    }
    for (; submission.staged_count < submission.updates.size(); ++submission.staged_count) {
      if (update_count++ == kMaxRoundUpdateCount || round.get_data_bytes() >= kMaxRoundDataBytes ||
          round.get_journal_bytes() >= kMaxRoundJournalBytes) {
        return;
      }
      const ChunkUpdate& update = submission.updates[submission.staged_count];
      Result<TableReference> table = get_table_for_update(update);
      if (table.is_ok() && ((*table && (*table)->state == BlockTable::State::kLoading) ||
                            !round.can_stage(update, *table))) {
        return;
      }
      const Status status =
          table.is_ok() ? round.stage_update(update, *std::move(table)) : table.get_status();
      if (status.get_code() == ErrorCode::kNoSpace) {
        last_refusal_time_ = loop_.get_time();
      }
      if (!status.is_ok() && submission.error.get_code() != ErrorCode::kFenced) {
        submission.error = status;
      }
    }
  }
}

Future<Status> ChunkStore::write_round(CommitRound& round) {
  if (!std::exchange(is_speed_probe_requested_, false) && round.is_empty()) {
    co_return Status();
  }
  const std::vector<std::byte> payload = round.encode_journal_payload(next_buffer_index_);
  Status status;
  if (std::exchange(are_buffers_occupied_, false)) {
    status = co_await vacate_overwrite_buffers();
    CO_RETURN_IF_ERROR(status);
  }
  if (!metadata_->journal.has_space(payload.size())) {
    status = co_await switch_journal_half();
    CO_RETURN_IF_ERROR(status);
  }
  std::vector<DataWrite> writes = round.list_data_writes(next_buffer_index_);
  std::vector<DataWrite> overwrites = round.list_buffered_writes();
  round_start_time_ = loop_.get_time();
  Duration running_time{};
  const Future<> counter = count_running_time(loop_, running_time);
  round_operation_count_ =
      writes.size() + overwrites.size() + 2 + round.get_data_bytes() / kOperationBytes;
  for (const BlockRange& table : round.list_new_tables()) {
    co_await reclaimer_.claim_range(table.first * kBlockSize, table.get_size_bytes());
  }
  // A start restores only the buffered blocks of the last entry.
  if (!writes.empty() || has_unsynced_overwrites_) {
    status = co_await write_data(std::move(writes));
    if (status.get_code() == ErrorCode::kNoSpace) {
      overwrites.clear();
      status = co_await write_without_buffer(round);
    }
    CO_RETURN_IF_ERROR(status);
    status = co_await device_.sync();
    CO_RETURN_IF_ERROR(status);
  }
  status = co_await metadata_->journal.append_entry(payload);
  CO_RETURN_IF_ERROR(status);
  has_unsynced_overwrites_ = !overwrites.empty();
  if (has_unsynced_overwrites_) {
    next_buffer_index_ ^= 1;
    used_buffer_bytes_ = std::max(used_buffer_bytes_, round.get_buffered_bytes());
    device_.record_overhead(count_paid_ios(round.get_buffered_bytes()));
    status = co_await write_data(std::move(overwrites));
    CO_RETURN_IF_ERROR(status);
  }
  for (const BlockRange& range : round.list_freed_ranges()) {
    reclaimer_.add_free_range(range.first * kBlockSize, range.get_size_bytes());
  }
  round.apply_changes();
  const Duration round_time = std::min(loop_.get_time() - round_start_time_, running_time);
  operation_time_ +=
      (round_time / static_cast<std::int64_t>(round_operation_count_) - operation_time_) / 2;
  co_return Status();
}

// Waiting for space would also stop the discards that free it. The journal entry still names the
// buffer, which is harmless because a start restores only copies that match their checksums.
Future<Status> ChunkStore::write_without_buffer(const CommitRound& round) {
  std::vector<DataWrite> writes = round.list_data_writes(next_buffer_index_);
  std::erase_if(writes, std::mem_fn(&DataWrite::is_to_buffer));
  std::ranges::move(round.list_buffered_writes(), std::back_inserter(writes));
  return write_data(std::move(writes));
}

// Only a write to an overwrite buffer fails with kNoSpace.
Future<Status> ChunkStore::write_data(std::vector<DataWrite> writes) {
  const TimePoint deadline = std::ranges::min_element(queue_, {}, &Submission::deadline)->deadline;
  for (const DataWrite& write : writes) {
    co_await reclaimer_.claim_range(write.offset, write.size_bytes);
  }
  WritePipeline pipeline;
  for (DataWrite& write : writes) {
    Future<> turn = pipeline.add_write(
        write.is_to_buffer
            ? device_.write_by(deadline, write.offset, std::move(write.data))
            : waiting_device_.write_by(deadline, write.offset, std::move(write.data)));
    co_await turn;
  }
  co_return co_await pipeline.wait_for_all();
}

// Makes the replayed entries obsolete.
Future<Status> ChunkStore::vacate_overwrite_buffers() {
  const Status status = co_await switch_journal_half();
  CO_RETURN_IF_ERROR(status);
  device_.set_metadata_urgency(1);
  co_await wait_for_any(checkpoint_);
  co_return checkpoint_.get_value();
}

// The next half is free once the previous checkpoint has finished.
Future<Status> ChunkStore::switch_journal_half() {
  device_.set_metadata_urgency(1);
  co_await wait_for_any(checkpoint_);
  device_.set_metadata_urgency(0);
  CO_RETURN_IF_ERROR(checkpoint_.get_value());
  metadata_->journal.switch_half();
  checkpoint_ = write_checkpoint(waiting_device_, *metadata_);
  co_return Status();
}

void ChunkStore::complete_submissions() {
  while (!queue_.empty() &&
         (!failure_.is_ok() || queue_.front().staged_count == queue_.front().updates.size())) {
    Submission& submission = queue_.front();
    last_completion_time_ = loop_.get_time();
    last_queue_delay_ = last_completion_time_ - submission.submit_time;
    submission.promise.set_value(failure_.is_ok() ? submission.error : failure_);
    uncommitted_cost_ -= submission.cost;
    queue_.pop_front();
  }
  device_.set_uncommitted_cost(uncommitted_cost_);
}

Future<> ChunkStore::wait_for_current_round() {
  return round_operation_count_ == 0 ? Future<>::make_ready() : round_finished_.wait();
}

void ChunkStore::verify_table(const ChunkRecord& record, BlockTable& table) {
  const ChunkKey key = record.get_key();
  std::uint64_t digest = hash_chunk(key, record.zero_version.decode());
  std::uint32_t data_block_count = 0;
  for (std::uint32_t index = 0; index < table.entries.size(); ++index) {
    digest += hash_entry(key, index, table.entries[index]);
    data_block_count += table.entries[index].has_data() ? 1U : 0U;
  }
  if (digest == record.digest.value() && data_block_count == record.data_block_count.value()) {
    table.state = BlockTable::State::kValid;
    return;
  }
  COUNT_PROBE("storage.damaged_table");
  spdlog::error(
      "the block table of volume_id={} chunk_index={} is damaged; copying the chunk again",
      key.volume_id, key.chunk_index);
  table.state = BlockTable::State::kDamaged;
  static_cast<void>(commit_updates(
      {{Kind::kErase, ChunkKey::make_marker(key.group_index)}, {Kind::kErase, key}}));
  on_loss_(key.group_index);
}

Result<TableReference> ChunkStore::get_table(const ChunkRecord& record) {
  if (!record.has_table()) {
    return TableReference();
  }
  TableReference table = metadata_->tables.get_table(record.table_index.value());
  if (table->state == BlockTable::State::kUnverified) {
    verify_table(record, *table);
  }
  if (table->state == BlockTable::State::kUnreadable) {
    fail_device(
        make_error(ErrorCode::kIoError, "cannot read table_index={}", record.table_index.value()));
    return failure_;
  }
  if (table->state == BlockTable::State::kDamaged) {
    return make_error(ErrorCode::kUnavailable, "volume_id={} chunk_index={} has a damaged table",
                      record.volume_id.value(), record.chunk_index.value());
  }
  return table;
}

Future<TableReference> ChunkStore::load_table(ChunkKey key) {
  const ChunkRecord* record = get_index().find_record(key);
  if (record == nullptr || !record->has_table()) {
    co_return nullptr;
  }
  TableReference table = metadata_->tables.get_table(record->table_index.value());
  while (table->state == BlockTable::State::kLoading) {
    co_await table->loaded.wait();
  }
  co_return table;
}

Future<Result<Buffer>> ChunkStore::read_slot(std::uint32_t slot_index, std::uint32_t first_block,
                                             std::uint32_t block_count, TimePoint deadline) {
  const DeviceLayout& layout = get_index().get_layout();
  Result<Buffer> bytes = co_await device_.read_by(
      deadline, layout.slots_offset + slot_index * layout.slot_bytes + first_block * kBlockSize,
      block_count * kBlockSize);
  // A round that shares the device with many reads is not a sign of a slow device.
  round_operation_count_ +=
      round_operation_count_ == 0 ? 0 : 1 + block_count * kBlockSize / kOperationBytes;
  consecutive_read_error_count_ = bytes.is_ok() ? 0 : consecutive_read_error_count_ + 1;
  if (consecutive_read_error_count_ == kMaxConsecutiveReadErrorCount) {
    // A run of unreadable sectors must cost only its own blocks.
    const Result<Buffer> superblock = co_await device_.read(0, kBlockSize);
    consecutive_read_error_count_ = 0;
    if (!superblock.is_ok()) {
      fail_device(bytes.get_status());
    }
  }
  co_return bytes;
}

Status ChunkStore::check_device() const {
  if (const Duration stall = unscheduled_device_.get_read_stall();
      failure_.is_ok() && stall > kMaxReadStall) {
    return make_error(ErrorCode::kIoError, "it has completed no read for duration_s={}",
                      stall / 1s);
  }
  return failure_;
}

Future<Status> ChunkStore::wait_for_stall(Duration limit) {
  int idle_count = 0;
  while (idle_count < kStallCheckCount && unscheduled_device_.get_read_stall() < limit) {
    const std::uint64_t completed_cost = device_.get_completed_cost();
    co_await loop_.sleep_for(limit / kStallCheckCount);
    idle_count = completed_cost == device_.get_completed_cost() ? idle_count + 1 : 0;
  }
  co_return make_error(ErrorCode::kUnavailable, "the device is stalled for duration_ms={}",
                       limit / 1ms);
}

Duration ChunkStore::get_copy_stall_limit() const {
  return std::max(kMaxReadStall, 2 * unscheduled_device_.get_last_read_latency());
}

void ChunkStore::fill_space_status(proto::ShardStatus& status) const {
  const DeviceLayout& layout = get_index().get_layout();
  const Allocators& allocators = get_index().get_allocators();
  const std::uint32_t free_count = allocators.slots.get_free_count();
  double fraction =
      std::max(allocators.tables.get_used_fraction(), get_index().get_used_record_fraction());
  if (const std::optional<BackingSpace> space = unscheduled_device_.get_backing_space()) {
    const std::uint64_t total_bytes =
        std::max(space->used_bytes + space->available_bytes, kBlockSize);
    fraction = std::max(fraction, 1 - static_cast<double>(space->available_bytes) /
                                          static_cast<double>(total_bytes));
    status.set_backing_capacity_bytes(total_bytes);
    status.set_backing_used_bytes(space->used_bytes);
  }
  status.set_allocated_bytes((layout.slot_capacity - free_count) * layout.slot_bytes);
  status.set_other_fill_fraction(fraction);
  status.set_record_count(get_index().get_chunk_count());
  status.set_is_nearly_full(free_count <= layout.slot_capacity / 20 || fraction >= 0.95);
  status.set_is_out_of_space(
      waiting_device_.is_waiting() ||
      (last_refusal_time_ && loop_.get_time() < *last_refusal_time_ + kStatusWindow));
}

void ChunkStore::fill_status(proto::ShardStatus& status) {
  fill_space_status(status);
  const TimePoint now = loop_.get_time();
  Duration queue_delay = now < last_completion_time_ + kStatusWindow ? last_queue_delay_ : 0s;
  if (!queue_.empty()) {
    queue_delay = std::max(queue_delay, now - queue_.front().submit_time);
  }
  Duration operation_time = operation_time_;
  if (!queue_.empty()) {
    // A device that hangs completes nothing, whichever operation the loop is waiting for.
    const TimePoint progress_time =
        std::max({last_completion_time_, round_start_time_, queue_.front().submit_time});
    const auto operation_count = static_cast<std::int64_t>(
        round_operation_count_ == 0 ? kMaxRoundUpdateCount : round_operation_count_);
    operation_time = std::max(operation_time, (now - progress_time) / operation_count);
  }
  status.set_queue_delay_us(static_cast<std::uint64_t>(queue_delay / 1us));
  status.set_operation_time_us(static_cast<std::uint64_t>(operation_time / 1us));
  if (queue_.empty() && failure_.is_ok() &&
      operation_time_ > placement::kMaxReadmissionOperationTime) {
    COUNT_PROBE("storage.speed_probed");
    is_speed_probe_requested_ = true;
    queue_.push_back({.submit_time = now, .deadline = now});
    start_commit_loop();
  }

  const qos::PriceController& price = device_.update_price();
  status.set_completed_io_count(device_.get_completed_cost());
  status.set_capacity_iops(static_cast<std::uint64_t>(device_.get_net_capacity_iops()));
  status.set_is_saturated(price.get_congestion().price > 0);
  status.set_floor_divisor(static_cast<float>(price.get_reported_divisor()));
}

}  // namespace twinblk::storage
