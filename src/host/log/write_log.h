#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/future.h"
#include "base/root_version.h"
#include "base/status.h"
#include "host/log/format/record.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// The durable records of one (volume, epoch) above the volume's trim point.
struct FragmentContents {
  Epoch epoch{};
  // Sorted and maximal. While the process runs, only trim() and discard_records() remove a
  // sequence: a record that fails verification stays here and also appears in `damaged`.
  std::vector<SequenceRange> ranges;
  std::vector<Sequence> damaged;
};

struct WriteLoad {
  Duration write_latency{};  // Of the latest batch. It excludes the wait in the log's queue.
  // When a full batch was last submitted while more records were waiting.
  std::optional<TimePoint> backlog_time;
  // Since when writes have been in flight without any completion.
  std::optional<TimePoint> stall_start_time;
  // The batches that ended long after a later one of at least their size. No queue explains that.
  std::uint32_t overtaken_write_count = 0;
};

// The write log of one shard: the records of every volume that it owns or mirrors, on a prefix of
// the shard's device. Used by one thread. Destroying a returned Future does not cancel the
// operation, and operations may be outstanding when the log is destroyed.
class WriteLog {
 public:
  virtual ~WriteLog() = default;

  // Random, assigned when the device is formatted.
  virtual std::uint64_t get_format_id() const = 0;
  // Increases with durable writes and never decreases across a crash, so a lower value than one
  // reported earlier shows that the device was rolled back.
  virtual std::uint64_t get_high_water_mark() const = 0;
  // Completes when the mark is durably at least `mark`, or when the device has failed.
  virtual Future<> raise_high_water_mark(std::uint64_t mark) = 0;
  // The error of the first failed write or sync. All later append() and trim() calls return it.
  virtual Status get_device_status() const = 0;
  virtual WriteLoad get_write_load() const = 0;
  // Since when every read has been pending or has failed with a device error.
  virtual std::optional<TimePoint> find_read_stall_start_time() const = 0;
  // The fewest bad pages that explain the reads which failed with kTimeout and are still pending.
  virtual std::size_t count_hung_locations() const = 0;

  // Completes when the record is durable. Concurrent appends share one device write. Records may
  // arrive in any order and with gaps. A duplicate completes when the original is durable, or
  // replaces it if it is damaged. A record at or below the trim point is ignored. Waits while space
  // is being reclaimed, and fails with kNoSpace if live records fill the space limit or the pending
  // appends cost more than the device size. A duplicate with other contents gets kAlreadyExists.
  virtual Future<Status> append(Record record) = 0;

  // Durably raises the volume's trim point and only then frees its records through `sequence`, in
  // all epochs. It succeeds even if the log is full. A shard holds at least 240 trim points (4,000
  // from 256 MiB on); one more volume gets kNoSpace. `anchor` (B5) is merged into the volume's and
  // becomes durable with the trim point, even if that does not rise.
  virtual Future<Status> trim(VolumeId volume_id, Sequence sequence, RootVersion anchor = {}) = 0;
  // Stores evidence that the records of the key's volume and epoch through its sequence were
  // committed. Replay then lists such a record as damaged even if it seems torn.
  // It is durable after the next batch, if the log has space.
  virtual void raise_commit_mark(const RecordKey& mark) = 0;
  // The volume's latest mark, unless it is trimmed.
  virtual std::optional<RecordKey> find_commit_mark(VolumeId volume_id) const = 0;
  // Frees the records of one epoch above `last_kept`. They may reappear after a restart.
  virtual void discard_records(VolumeId volume_id, Epoch epoch, Sequence last_kept) = 0;
  // Frees the volume's records, trim point, anchor and commit mark. Each may reappear after a
  // restart.
  virtual void remove_volume(VolumeId volume_id) = 0;

  // Sorted; includes volumes that have only a trim point, an anchor or a commit mark.
  virtual std::vector<VolumeId> list_volumes() const = 0;
  virtual Sequence get_trim_sequence(VolumeId volume_id) const = 0;
  virtual RootVersion get_anchor(VolumeId volume_id) const = 0;
  // The last few earlier writers of which replay found a corrupt batch header. Unknown records that
  // they acknowledged may be absent. A record of any other writer is absent only if it was never
  // acknowledged or has been freed, or if the device has undone a synced write.
  virtual std::vector<std::uint64_t> list_incomplete_writers() const = 0;
  virtual bool has_pending_trim(VolumeId volume_id) const = 0;
  // Sorted by epoch. The time is proportional to the size of the result.
  virtual std::vector<FragmentContents> list_fragments(VolumeId volume_id) const = 0;
  // Answers from memory, for durable records only.
  virtual std::optional<RecordHeader> find_header(const RecordKey& key) const = 0;
  virtual bool is_damaged(const RecordKey& key) const = 0;
  // Returns blocks of a data record, verified against their checksums and identity. `range` is in
  // volume blocks. Fails with kNotFound, kInvalidArgument, kIoError, kCorruption, or kTimeout if it
  // hangs on a device that completes later reads; the last three mark the record as damaged.
  // Freeing the record does not affect a read that has started.
  virtual Future<Result<BlockData>> read(RecordKey key, BlockRange range) = 0;
  // Returns the verified data of each whole record, or no bytes if it cannot; read() then names the
  // cause. Consecutive keys whose records are close on the device share one device read.
  virtual Future<std::vector<BlockData>> read_records(std::vector<RecordKey> keys) = 0;

  // The sum of get_cost_bytes() over the live and pending records of one volume, or of all.
  virtual std::uint64_t get_cost_bytes(VolumeId volume_id) const = 0;
  virtual std::uint64_t get_total_cost_bytes() const = 0;

  // The log lends the end of the device to the read cache. It allocates only below the limit,
  // lowest offsets first. get_used_end() is the end of the space that it still occupies; it falls
  // to a lowered limit as records are freed or relocated. The limit starts at the larger of
  // get_used_end() and WriteLogOptions::initial_limit_bytes. Read get_used_end() after lowering
  // the limit: it includes the space that relocation still needs, which is below the old limit.
  virtual void set_space_limit(std::uint64_t limit_bytes) = 0;
  virtual std::uint64_t get_used_end() const = 0;
  // Under a limit of `limit_bytes`, appends succeed while get_total_cost_bytes() is at most this
  // value, whatever volumes have stopped trimming. With the default segment size and a limit of at
  // least a quarter of the device, it exceeds 75% of the limit on a device of 256 MiB or more. On a
  // device below 64 MiB it is about 47% of (limit_bytes - 820 KiB). Zero guarantees nothing.
  virtual std::uint64_t get_guaranteed_cost_bytes(std::uint64_t limit_bytes) const = 0;
};

struct WriteLogOptions {
  std::uint64_t initial_limit_bytes = 0;
  // Used when formatting: whole blocks, 272 KiB to 1 GiB. Zero selects a size that suits the
  // device.
  std::uint64_t segment_size_bytes = 0;
  std::uint64_t writer_id = 0;  // Identifies this process in a later list_incomplete_writers().
};

// Formats a blank device or replays an existing log. Replayed records are durable when it returns.
// A device is blank if its first MiB is zero. The smallest usable device and limit are 1 MiB.
Future<Result<std::unique_ptr<WriteLog>>> open_write_log(EventLoop& loop, Device& device,
                                                         WriteLogOptions options);

}  // namespace twinblk
