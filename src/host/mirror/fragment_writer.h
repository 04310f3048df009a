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
#include "host/mirror/copy_delays.h"
#include "proto/metadata.pb.h"

namespace twinblk {

struct FragmentWriterOptions {
  // A copy is suspect if it lacks the oldest record and makes no progress for this long. The writer
  // extends that while either host waits for its CPU.
  std::function<Duration()> get_stall_timeout;
  // Positive if earlier fragments committed nothing within that timeout. A copy that answers its
  // renewals then has this long for the first record, and later as long as the observed latency
  // requires.
  Duration initial_slow_timeout{};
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
  // The copies that are failing, silent or slow now. A copy stops being suspect if it recovers.
  std::set<std::string> find_suspect_hosts() const;
  bool has_suspect_copy() const;
  bool has_failed_witness() const { return witness_.has_failed(); }
  // True if no copy has answered with an error.
  bool is_only_delayed() const;
  // The present timeout of a copy that answers its renewals; see initial_slow_timeout.
  Duration get_slow_timeout() const {
    return commit_timeout_.find_timeout().value_or(options_.initial_slow_timeout);
  }
  // Names the suspects and the causes; empty if there are none.
  std::string describe_problem() const;
  // Of the oldest uncommitted record, if there is one.
  std::optional<RecordProgress> find_oldest_progress() const;

 private:
  static constexpr std::size_t kCopyCount = 2;

  struct CopyState {
    CopyAppender appender;
    ObservedTimeout renewal_timeout;
    TimePoint lease_expiry;
    std::uint64_t budget_bytes = 0;
    std::uint64_t absent_bytes = 0;  // See proto::RenewLeaseResponse.
    Status append_status;
    Status renewal_status;
    // Set while every committed record reached this copy much later than the other one.
    std::optional<TimePoint> lag_start_time;
    std::uint64_t lagging_record_count = 0;  // Since lag_start_time.
    // The time in which it trailed the other copy, less the time in which it did not. Bounded.
    Duration net_lag_duration{};
    CopyDelays delays;
    TimePoint polled_progress_time;  // The progress time that last caused an early renewal.
    Promise<void> early_renewal;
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
  Future<> detect_stalls();
  TimePoint poll_silent_copy(std::size_t copy_index);
  void abandon_silent_appends();
  Duration get_stall_timeout(std::size_t copy_index) const;
  // These require an uncommitted record. The copy must lack the oldest one.
  TimePoint get_progress_time(std::size_t copy_index) const;
  // TimePoint::max() if the copy has the oldest record.
  TimePoint get_stall_deadline(std::size_t copy_index) const;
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
  ObservedTimeout commit_timeout_;
  Condition record_appended_;
  Future<> retries_;
  TaskSet tasks_;
};

}  // namespace twinblk
