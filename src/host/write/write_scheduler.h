#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <list>
#include <optional>

#include "backend/api/backend.h"
#include "base/task_set.h"
#include "host/frontend/block_volume.h"
#include "host/write/commit_queue.h"
#include "io/loop/event_loop.h"
#include "qos/admission/volume_admission.h"

namespace twinblk {

// Turns guest modifications into whole-block records: it splits them, admits them in call order,
// merges partial blocks, and keeps overlapping ones in order. The frontend bounds its queue.
//
// A record waits for all earlier ones of its volume (I2). So a large one takes its sequence only
// after its checksums are computed and, while the volume also has small writes, after its data has
// reached the mirror. Writes that do not overlap it pass it until then
// (journal/decisions/write-path.md).
//
// While the backend is full, a discard passes the waiting writes that it does not overlap, because
// they may be waiting for the space that it frees.
class WriteScheduler {
 public:
  struct Callbacks {
    // Nothing while no fragment is open. Excludes the CommitQueue's records.
    std::function<std::optional<DirtyUsage>()> get_usage;
    // Reads committed contents, waiting through faults.
    std::function<Future<Result<BufferList>>(BlockRange)> read_blocks;
    // UINT64_MAX without a valid lease, since another host may have written under a larger size.
    std::function<std::uint64_t()> get_volume_size_bytes = [] { return UINT64_MAX; };
    // Precedes each attempt to admit a waiting piece. It may call cancel_waiting_pieces().
    std::function<void()> prepare_admission = [] {};
    // Returns the plaintext of an encrypted extent.
    std::function<Future<Result<BufferList>>(Extent)> decrypt_extent;
  };

  WriteScheduler(EventLoop& loop, CommitQueue& commit_queue, RequestTracker& tracker,
                 Callbacks callbacks);

  // Empty `data` writes zeroes. Destroying the Future does not cancel the modification.
  Future<Status> modify_range(ByteRange range, Buffer data,
                              SubmitterId submitter_id = SubmitterId::kNone);
  // See BlockVolume::cancel_waiting_modifications().
  void cancel_waiting_pieces(SubmitterId submitter_id, ByteRange range = kWholeVolume);
  // Fails the modifications that are not yet in the CommitQueue.
  void fail_waiting_writes(const Status& error);
  bool has_waiting_writes() const { return !waiting_.empty() || !blocked_ranges_.empty(); }
  bool has_uncancelled_writes() const {
    return !waiting_.empty() || !std::ranges::all_of(blocked_ranges_, &BlockedRange::is_cancelled);
  }
  // Why the first waiting piece was not admitted. Nothing if it waits only for earlier records.
  std::optional<VolumeAdmission::Reason> find_delay_reason() const {
    return waiting_.empty() ? std::nullopt : delay_reason_;
  }

 private:
  // The modification that a piece belongs to.
  struct Origin {
    SubmitterId submitter_id = SubmitterId::kNone;
    ByteRange range;
  };
  // The part of a modification that becomes one record.
  struct Piece {
    ByteRange range;
    Buffer data;  // Empty for zeroes, which cover whole blocks.
    std::uint64_t limit_position = 0;
    Origin origin;
    RequestTimer timer;  // Set if the piece is a whole request.
    Promise<Status> completion;
    bool is_discard_edge = false;  // The partial first or last block of a discard.
    bool is_abandoned = false;     // It was cancelled too late to be dropped.

    BlockRange get_blocks() const;
    bool is_partial() const { return (range.offset | range.size_bytes) % kBlockSize != 0; }
    bool is_large() const { return data.get_size() > kMaxSmallBytes; }
  };
  struct BlockedRange {
    BlockRange range;
    Origin origin;
    Condition unblocked;
    Promise<Status> cancellation;  // Ends the wait for the edge reads or for earlier pieces.
    bool is_cancelled = false;
  };
  using BlockedRanges = std::list<BlockedRange>;

  Future<Status> enqueue_piece(ByteRange range, Buffer data, Origin origin, TimePoint now,
                               RequestTimer timer = {});
  void drop_piece(Piece& piece, const Status& error);
  // Admits the piece, or returns when to try again; TimePoint::max() means after
  // progress.
  std::optional<TimePoint> try_admit_piece(Piece& piece, TimePoint now, bool has_waited);
  Future<> admit_waiting_pieces();
  void admit_discards_early();
  // Returns false if the piece must keep waiting.
  bool admit_edge_early(Piece& piece, std::vector<BlockRange>& earlier_ranges);
  Future<> complete_after(std::vector<Future<Status>> completions, Piece piece);
  // Returns the last element before `end` that overlaps `range`, or null.
  BlockedRange* find_blocked_range(BlockRange range, BlockedRanges::iterator end);
  Future<> wait_for_earlier_pieces(BlockRange range, BlockedRanges::iterator position);
  Future<> prepare_and_submit(Piece piece);
  Future<Result<BufferList>> read_edge_block(std::uint64_t block, BlockedRanges::iterator position);
  Future<Status> merge_partial_blocks(Piece& piece, BlockedRanges::iterator position);
  void submit_small_piece(Piece& piece, TimePoint now);
  void submit_piece(Piece& piece, BlockData data, const StageTicket& ticket, TimePoint now);

  EventLoop& loop_;
  CommitQueue& commit_queue_;
  VolumeAdmission& admission_;
  RequestTracker& tracker_;
  Callbacks callbacks_;
  std::deque<Piece> waiting_;
  std::optional<VolumeAdmission::Reason> delay_reason_;
  Condition piece_enqueued_;
  TimePoint last_small_write_time_ = TimePoint::min();
  // Admitted pieces that wait for a read, a transfer or an earlier one that does, in call order.
  BlockedRanges blocked_ranges_;
  std::uint64_t blocked_cost_bytes_ = 0;
  std::uint64_t early_discard_bytes_ = 0;  // Their cost since the last admission in call order.
  std::uint64_t prepared_bytes_ = 0;       // Of the large pieces among them.
  std::uint64_t failure_count_ = 0;        // Calls of fail_waiting_writes().
  Status last_failure_;
  TaskSet tasks_;
};

}  // namespace twinblk
