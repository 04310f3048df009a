#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>
#include <set>
#include <string>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/log/format/record.h"
#include "host/mirror/commit_witness.h"
#include "host/mirror/copy_appender.h"
#include "proto/metadata.pb.h"

namespace twinblk {

struct FragmentWriterOptions {
  // The number of preceding fragments that committed nothing. It extends the timeouts of stalls.
  unsigned initial_backoff_exponent = 0;
  // Sets the paid rate, weight, activity, dirty bytes and committed sequence of a request whose
  // is_local is set.
  std::function<void(proto::RenewLeaseRequest&)> describe_demand;
  std::function<void(bool is_local_copy, std::uint64_t window_bytes)> on_window;
  // Called once per record, in order, when it is durable on both copies (I2).
  std::function<void()> on_commit;
  // Called when the lease, the budget or the suspects may have changed.
  std::function<void()> on_change;
  // The cost of the untrimmed records of earlier fragments.
  std::function<std::uint64_t()> get_sealed_bytes = [] { return std::uint64_t{0}; };
  std::function<void(Sequence)> on_unwitnessed_commit = [](Sequence) {};  // See WitnessSender.
};

// Names data that was sent ahead of its record. Only the writer that returned it uses it.
struct StageTicket {
  Epoch epoch{};
  CopyAppender::Route route;
};

// Replicates the records of one open fragment and renews its read lease. Destroying it stops
// acknowledgements and discards the lease (I8). The callbacks must not destroy it.
class FragmentWriter {
 public:
  struct RecordProgress {
    TimePoint send_time;
    bool awaits_local_copy = false;
    bool awaits_remote_copy = false;
  };

  FragmentWriter(const CopyClient& client, const proto::Fragment& fragment,
                 FragmentWriterOptions options);

  // Assigns the next sequence and sends the record to both copies. `data` stays valid until the
  // record commits or this object is destroyed.
  void append_record(const RecordHeader& header, const BlockData& data, const StageTicket& ticket,
                     TimePoint now);
  // Sends a large record's data ahead, so that later records need not wait for its transfer. The
  // result may outlive this object. It is ready after a bounded time, and the record is correct
  // whatever became of the transfer.
  Future<StageTicket> stage_data(const BlockData& data);

  // I6. Both copies must have granted it, so that fencing either one ends it.
  bool has_valid_lease() const;
  // The smaller of the two copies' grants.
  std::uint64_t get_budget_bytes() const;
  // The copies that are failing, silent or stalled now. A copy stops being suspect if it recovers.
  std::set<std::string> find_suspect_hosts() const;
  bool has_suspect_copy() const;
  void set_witness(const proto::Fragment& fragment) { witness_.set_witness(fragment); }
  bool has_failed_witness() const { return witness_.has_failed(); }
  // True if no copy has answered with an error.
  bool is_only_delayed() const;
  // A copy that a comparison has recently found slow, or null. One with a faster partner is first.
  const Peer* find_slow_copy() const;
  // Names the suspects and the causes; empty if there are none.
  std::string describe_problem() const;
  // Of the oldest uncommitted record, if there is one.
  std::optional<RecordProgress> find_oldest_progress() const;

 private:
  static constexpr std::size_t kCopyCount = 2;

  struct CopyState {
    CopyAppender appender;
    Peer& peer;
    TimePoint lease_expiry;
    std::uint64_t budget_bytes = 0;
    std::uint64_t absent_bytes = 0;  // See proto::RenewLeaseResponse.
    Status append_status;
    Status renewal_status;
    // Set while a renewal is late.
    std::optional<TimePoint> renewal_start_time;
    ObservedDuration renewal_stall;
    // For how long the oldest record has waited for this copy without any progress there.
    ObservedDuration record_stall;
    TimePoint progress_time;  // At the latest poll.
  };

  struct PendingRecord;

  // One record on its way to one copy.
  struct Append final : Continuation {
    Append(PendingRecord& owner, std::size_t index) : record(owner), copy_index(index) {}
    void resume() override { record.writer.handle_result(*this); }

    PendingRecord& record;
    std::size_t copy_index;
    std::optional<TimePoint> sync_time;
    TimePoint attempt_time;
    bool is_staged = false;
    bool needs_retry = false;
    CopyAppender::Attempt attempt;
  };

  struct PendingRecord {
    PendingRecord(FragmentWriter& owner, Sequence record_sequence,
                  const RecordHeader& record_header, const BlockData& record_data, TimePoint now)
        : writer(owner),
          sequence(record_sequence),
          header(record_header),
          data(record_data),
          send_time(now) {}

    FragmentWriter& writer;
    Sequence sequence;
    RecordHeader header;
    const BlockData& data;
    TimePoint send_time;
    std::array<Append, kCopyCount> appends{{{*this, 0}, {*this, 1}}};
  };

  void start_append(Append& append, CopyAppender::Route route, TimePoint now);
  void repeat_append(Append& append);
  void handle_result(Append& append);
  void record_failure(Append& append, const Status& status);
  Future<> retry_failed_appends();
  Future<> transfer_data(const BlockData& data, CopyAppender::Route route, Promise<Status> result);
  void commit_synced_records();
  Future<> renew_lease_periodically(std::size_t copy_index);
  Future<> watch_copies();
  void watch_copy(std::size_t copy_index);
  void abandon_silent_appends();
  bool lacks_oldest_record(std::size_t copy_index) const {
    return !pending_.empty() && !pending_.front().appends[copy_index].sync_time;
  }
  Duration get_unexplained_stall_timeout() const;
  Duration compute_path_timeout(const PeerState& peer, TimePoint now) const;
  // These require that the copy lacks the oldest record.
  TimePoint get_progress_time(std::size_t copy_index) const;
  Duration compute_device_timeout(std::size_t copy_index, TimePoint now) const;
  Status get_progress_status(std::size_t copy_index, TimePoint now) const;
  Status get_copy_status(std::size_t copy_index) const;

  const CopyClient& client_;
  EventLoop& loop_;
  Epoch epoch_;
  FragmentWriterOptions options_;
  std::array<CopyState, kCopyCount> copies_;
  Sequence next_sequence_;
  WitnessSender witness_;
  std::uint64_t last_stage_id_ = 0;
  std::list<PendingRecord, PoolAllocator<PendingRecord>> pending_;
  TimePoint last_commit_time_;
  TimePoint open_time_ = loop_.get_time();
  Condition wait_started_;
  Future<> retries_;
  TaskSet tasks_;
};

}  // namespace twinblk
