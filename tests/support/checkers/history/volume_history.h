#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "base/types.h"
#include "host/frontend/block_volume.h"
#include "support/checkers/history/linearizability.h"
#include "support/checkers/history/write_contents.h"

namespace twinblk {

enum class SessionId : std::size_t {};
enum class RequestId : std::size_t {};

enum class WriteOrder : std::uint8_t {
  kAny,
  kCallOrder,  // Overlapping modifications of the session take effect in the order they began.
};

// Two results of VolumeHistory::advance_time().
struct SnapshotInterval {
  std::uint64_t start_time = 0;
  std::uint64_t end_time = 0;
};

// Records what the clients of one initially empty volume send and receive, and checks that:
//  - each block is linearizable, which excludes stale reads, lost writes and torn blocks;
//  - a write without an acknowledgement takes effect in each block once or never, and not after a
//    later session has completed a request;
//  - an image holds exactly the writes up to one instant of its creation;
//  - block status reports a hole only where a read could have returned zeroes;
//  - a write that begins after its session was fenced is neither acknowledged nor visible;
//  - after require_single_writer(), sessions do not write in turns.
//
// The order of the calls defines real time: call begin_* before sending a request and complete_*
// after its reply. Ranges are aligned to kCellSize. It is not thread-safe.
class VolumeHistory {
 public:
  struct Write {
    RequestId id;
    Buffer data;
  };

  // `volume_salt` differs between volumes. `get_time` only labels requests in messages.
  explicit VolumeHistory(std::uint64_t volume_salt, std::function<Duration()> get_time = {});

  // A session is all connections of one guest to one host process.
  SessionId open_session(std::string name, WriteOrder write_order = WriteOrder::kAny);
  // Its connections are closed, or its host process has ended.
  void close_session(SessionId session_id);
  // A detach, or an attach to another host, that began after the session opened has completed.
  void fence_session(SessionId session_id);
  bool is_fenced(SessionId session_id) const;
  // From now on, a write that is acknowledged or visible fences every other session that had a
  // write acknowledged before it began. So the source of a migration must not write once the
  // destination has.
  void require_single_writer() { is_single_writer_required_ = true; }

  Write begin_write(SessionId session_id, ByteRange range);
  // For a history that was recorded elsewhere. The write's ContentId is its RequestId plus 1.
  RequestId begin_write_without_data(SessionId session_id, ByteRange range);
  RequestId begin_zeroing(SessionId session_id, ByteRange range);
  RequestId begin_read(SessionId session_id, ByteRange range);
  RequestId begin_block_status(SessionId session_id, ByteRange range);

  // Call these only on success. A request that fails needs no call.
  void complete_modification(RequestId request_id);
  void complete_read(RequestId request_id, const BufferList& data);
  void complete_decoded_read(RequestId request_id, std::vector<ContentRun> runs);
  void complete_block_status(RequestId request_id, const std::vector<ByteRange>& allocated_ranges);

  std::uint64_t advance_time() { return ++logical_time_; }
  // `data` is the whole of an image that was created during `interval`.
  void complete_snapshot(SnapshotInterval interval, const Buffer& data);
  // These extend the check to a group, through the labels: each member's cut follows the start of
  // every write that any member holds. The first returns the latest such start in `data`.
  Duration find_latest_write_start(const Buffer& data) const;
  // Returns a value of advance_time() that follows every completion before `time`.
  std::uint64_t convert_to_logical_time(Duration time) const;
  // Makes this empty history that of a clone, whose image of `source` holds `data`.
  void inherit_contents(const VolumeHistory& source, const Buffer& data);

  std::size_t get_request_count() const { return requests_.size(); }

  // Returns the first violation, with the nearby requests on its block.
  Status check_history() const;

 private:
  static constexpr std::uint64_t kNever = std::numeric_limits<std::uint64_t>::max();

  enum class RequestType : std::uint8_t { kWrite, kZeroing, kRead, kBlockStatus };
  struct Session {
    std::string name;
    WriteOrder write_order;
    std::uint64_t fence_time = kNever;
    std::uint64_t end_time = kNever;  // When it was closed or fenced, whichever is first.
    std::uint64_t first_acknowledgement_time = kNever;
  };
  struct Request {
    RequestType type;
    SessionId session_id;
    ByteRange range;
    std::uint64_t start_time;
    std::uint64_t completion_time = kNever;
    Duration start_label{0};
    Duration completion_label{0};
    std::vector<ContentRun> runs;  // Written or observed.

    bool is_modification() const {
      return type == RequestType::kWrite || type == RequestType::kZeroing;
    }
  };

  struct Snapshot {
    SnapshotInterval interval;
    std::vector<ContentRun> runs;
  };

  Status check_snapshot(const Snapshot& snapshot) const;
  RequestId begin_request(RequestType type, SessionId session_id, ByteRange range);
  Request& complete_request(RequestId request_id);
  void fence_earlier_writers(const Request& modification);
  void record_violation(RequestId request_id, std::string_view reason);
  std::vector<std::uint64_t> compute_session_deadlines() const;
  std::map<std::uint64_t, std::vector<BlockOperation>> split_by_block() const;
  std::string describe_request(std::size_t request_index, ByteRange window) const;
  std::string describe_block(std::uint64_t block_index,
                             const std::vector<BlockOperation>& operations,
                             std::size_t blocking_request_index) const;

  std::uint64_t volume_salt_;
  std::function<Duration()> get_time_;
  std::uint64_t logical_time_ = 0;
  bool is_single_writer_required_ = false;
  std::vector<Session> sessions_;
  std::vector<Request> requests_;  // The write with index i has ContentId i + 1.
  std::vector<Snapshot> snapshots_;
  Status first_violation_;
};

}  // namespace twinblk
