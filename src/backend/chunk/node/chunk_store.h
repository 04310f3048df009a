#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "backend/chunk/node/bad_block_reporter.h"
#include "backend/chunk/node/chunk_update.h"
#include "backend/chunk/node/store_loader.h"
#include "backend/chunk/node/zero_compactor.h"
#include "backend/node/common/monitored_device.h"
#include "backend/node/common/space_reclaimer.h"
#include "backend/node/common/space_waiting_device.h"
#include "qos/background_pacer.h"
#include "qos/device_scheduler.h"

namespace twinblk::storage {

class CommitRound;
struct DataWrite;

// The chunks on one device. Data is written in place; its metadata goes to the journal after the
// data is synced. So a crash can damage only blocks that an unacknowledged update was writing, and
// those keep their old version and fail their checksum. A protected update damages none: it
// overwrites blocks only after the journal refers to synced copies of them. It knows nothing of
// other replicas.
class ChunkStore {
 public:
  // `on_loss` runs when the store finds that it has lost a chunk of the group. The updates that
  // erase the chunk and the group's marker are queued by then.
  ChunkStore(EventLoop& loop, Device& device, std::unique_ptr<StoreMetadata> metadata,
             std::function<void(std::uint32_t group_index)> on_loss);

  // Completes when the updates, and all earlier ones, are durable and visible. Each update succeeds
  // or fails by itself; the result is one of the errors. Destroying the Future cancels nothing.
  Future<Status> commit_updates(std::vector<ChunkUpdate> updates, qos::RequestTag tag = {});
  // The same, but destroying the Future drops the updates that no round has taken yet.
  Future<Status> commit_cancellable_updates(std::vector<ChunkUpdate> updates, qos::RequestTag tag);
  Future<Status> commit_update(ChunkUpdate update, qos::RequestTag tag = {});
  Future<Status> wait_for_earlier_updates() { return commit_updates({}); }

  // Erases all markers, and makes the next sequence exceed `lost_sequence`.
  Future<Status> record_rollback(std::uint64_t lost_sequence);
  // Rewrites the superblock and all records from memory, and makes the journal obsolete.
  void request_full_checkpoint();

  // Returns the record's table, which may still be loading; null if it has none. Fails with
  // kUnavailable if the table is damaged.
  Result<TableReference> get_table(const ChunkRecord& record);
  // Waits until get_table() would not return a loading table, while the result is kept.
  Future<TableReference> load_table(ChunkKey key);
  Future<Result<Buffer>> read_slot(std::uint32_t slot_index, std::uint32_t first_block,
                                   std::uint32_t block_count, TimePoint deadline);
  // Completes when the data writes that are in progress have become visible.
  Future<> wait_for_current_round();

  const ChunkIndex& get_index() const { return metadata_->index; }
  qos::DeviceScheduler& get_scheduler() { return device_; }
  qos::BackgroundPacer& get_background_pacer() { return background_pacer_; }
  BadBlockReporter& get_bad_block_reporter() { return bad_block_reporter_; }
  ZeroCompactor& get_compactor() { return compactor_; }
  SpaceReclaimer& get_reclaimer() { return reclaimer_; }
  bool is_waiting_for_space() const { return waiting_device_.is_waiting(); }
  TableCache& get_tables() { return metadata_->tables; }
  const Geometry& get_geometry() const { return metadata_->superblock.geometry; }
  std::uint64_t get_sequence() const { return metadata_->journal.get_sequence(); }
  // After a device failure every update fails with this error.
  const Status& get_failure() const { return failure_; }
  // Also fails while the device completes no read.
  Status check_device() const;
  // Completes with an error once the device has completed none of its reads, or no operation since
  // the call, for `limit`. A long queue is no stall (I28).
  Future<Status> wait_for_stall(Duration limit);
  // It exceeds the device's latency, so that copies from a very slow device complete.
  Duration get_copy_stall_limit() const;
  // Counts the data received from other replicas.
  void add_copied_bytes(std::uint64_t size_bytes) { copied_bytes_ += size_bytes; }
  std::uint64_t get_copied_bytes() const { return copied_bytes_; }
  // Sets the fields that describe space and speed. If the device was slow at its last write, this
  // starts another one, so that a later call reports the present speed.
  void fill_status(proto::ShardStatus& status);
  void fill_space_status(proto::ShardStatus& status) const;

 private:
  struct Submission {
    std::vector<ChunkUpdate> updates;
    TimePoint submit_time;
    TimePoint deadline;
    std::uint64_t cost = 0;  // In paid I/Os.
    Promise<Status> promise;
    std::size_t staged_count = 0;
    Status error;
    bool is_cancellable = false;
  };

  void erase_markers();
  void verify_table(const ChunkRecord& record, BlockTable& table);
  void reclaim_free_space();
  void fail_device(const Status& cause);
  std::uint64_t compute_buffer_limit(std::optional<BackingSpace> space) const;
  void start_commit_loop();
  Future<> run_commit_loop();
  Result<TableReference> get_table_for_update(const ChunkUpdate& update);
  Future<std::vector<TableReference>> load_queued_tables();
  void stage_queued_updates(CommitRound& round);
  Future<Status> write_round(CommitRound& round);
  Future<Status> write_without_buffer(const CommitRound& round);
  Future<Status> write_data(std::vector<DataWrite> writes);
  Future<Status> vacate_overwrite_buffers();
  Future<Status> switch_journal_half();
  void complete_submissions();

  EventLoop& loop_;
  MonitoredDevice unscheduled_device_;
  qos::DeviceScheduler device_;
  SpaceWaitingDevice waiting_device_{loop_, device_};  // All writes pass through it.
  qos::BackgroundPacer background_pacer_;
  SpaceReclaimer reclaimer_;
  std::unique_ptr<StoreMetadata> metadata_;
  ZeroCompactor compactor_{metadata_->index};
  std::function<void(std::uint32_t)> on_loss_;
  std::deque<Submission> queue_;
  Status failure_;
  std::uint64_t copied_bytes_ = 0;
  bool is_speed_probe_requested_ = false;  // The next round writes a journal entry, even if empty.
  std::uint64_t uncommitted_cost_ = 0;
  int consecutive_read_error_count_ = 0;
  bool is_checkpoint_requested_ = false;
  bool are_buffers_occupied_ = metadata_->journal.has_replayed_buffer();
  // The last round's buffered blocks are durable only in the buffer that is not the next one.
  bool has_unsynced_overwrites_ = false;
  std::uint32_t next_buffer_index_ = 0;
  std::uint64_t used_buffer_bytes_ = 0;  // The most that one round has buffered.
  std::uint64_t buffer_limit_bytes_ = compute_buffer_limit(unscheduled_device_.get_backing_space());
  std::optional<TimePoint> last_refusal_time_;

  // The round that is writing; its operation count is zero otherwise.
  TimePoint round_start_time_;
  std::uint64_t round_operation_count_ = 0;
  Condition round_finished_;
  Duration operation_time_{};
  Duration last_queue_delay_{};
  TimePoint last_completion_time_;

  BadBlockReporter bad_block_reporter_{loop_, *this};
  Future<Status> checkpoint_ = Future<Status>::make_ready();
  Future<> commit_loop_;
};

}  // namespace twinblk::storage
