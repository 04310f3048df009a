#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <tuple>

#include "base/synchronization.h"
#include "base/task_set.h"
#include "host/log/write_log.h"
#include "host/mirror/detection/copy_load.h"
#include "host/mirror/record_receiver.h"
#include "host/mirror/usage_journal.h"
#include "io/loop/event_loop.h"
#include "proto/control.pb.h"
#include "proto/heartbeat.pb.h"
#include "proto/mirror.pb.h"
#include "qos/admission/budget_allocator.h"
#include "qos/admission/window_allocator.h"
#include "rpc/message.h"

namespace twinblk {

// How long a copy's grant lasts, on the grantor's clock.
inline constexpr Duration kLeasePeriod = std::chrono::seconds(1);
inline constexpr Duration kRenewalInterval = kLeasePeriod / 4;

// An owner admits no write while its uncommitted records cost this much. Recovery depends on it.
inline constexpr std::uint64_t kMaxUncommittedBytes = 4 * kMiB;
// It leaves room for the parts of the last admitted request.
inline constexpr std::uint64_t kMaxUncommittedRecords = 2 * kMaxUncommittedBytes / kBlockSize;

struct CopyServiceOptions {
  std::uint64_t incarnation = 0;
  std::uint64_t device_generation = 0;
  std::uint32_t shard_index = 0;
  std::uint32_t shard_count = 1;
  std::uint64_t pool_bytes = 0;         // See BudgetAllocator.
  std::uint64_t total_limit_bytes = 0;  // See BudgetAllocator. It also limits repairs.
  // Completes when the log's space limit has room for this many more bytes, if it can grow.
  std::function<Future<>(std::uint64_t cost_bytes)> reserve_space;
  // Must stop this shard's use of any lease below `epoch` before it returns.
  std::function<void(VolumeId volume_id, Epoch epoch)> release_lease;
  UsageJournal* usage_journal = nullptr;  // It outlives the service. Null only in tests.
};

// A new record names the receiver's process, and a repair the sender's lease.
struct AppendAuthority {
  std::uint64_t incarnation = 0;
  std::optional<Epoch> repair_lease_epoch;
};

// One shard's copies of volume logs: it stores records, grants leases and enforces fences. A lease
// holder uses the same methods for its own copy and, through RPC, for remote ones.
//
// Fences live in memory. I5 holds across a restart because appends and renewals name the
// incarnation that their fragment was opened with.
class CopyService {
 public:
  template <typename Response>
  using Reply = Future<Result<Message<Response>>>;

  // `log` is the error if the device could not be opened.
  CopyService(EventLoop& loop, Result<WriteLog*> log, CopyServiceOptions options);

  void register_methods(RpcServer& server);

  Reply<proto::EmptyResponse> handle_request(Message<proto::RepairRecordRequest> request);
  Reply<proto::RenewLeaseResponse> handle_request(Message<proto::RenewLeaseRequest> request);
  Reply<proto::CopyReport> handle_request(Message<proto::InspectCopyRequest> request);
  Reply<proto::ListRecordsResponse> handle_request(Message<proto::ListRecordsRequest> request);
  Reply<proto::ReadRecordResponse> handle_request(Message<proto::ReadRecordRequest> request);
  Reply<proto::EmptyResponse> handle_request(Message<proto::TrimLogRequest> request);
  Reply<proto::EmptyResponse> handle_request(Message<proto::WitnessCommitRequest> request);

  // An append of verified data has two steps, so that it needs no coroutine. The record counts as
  // stored only if finish_append(), called with the value of the Future, succeeds.
  Future<Status> start_append(Record record, const AppendAuthority& authority);
  Status finish_append(const RecordKey& key, const AppendAuthority& authority, Status status);
  // When an append of any volume last succeeded.
  TimePoint get_progress_time() const { return progress_time_; }
  proto::HeartbeatResponse create_heartbeat() const;

  // Frees the records that `record` shows to be trimmed or outside a seal. An outdated record is
  // safe to pass: it frees less.
  void free_obsolete_records(const proto::VolumeRecord& record);
  void remove_deleted_volume(VolumeId volume_id);
  void remove_expired_claims();
  // Counts the transfer of a volume's hot set as one more volume above its paid rate, for a lease
  // period, and returns its window. Zero is unlimited.
  std::uint64_t claim_transfer_window(VolumeId volume_id, std::uint64_t weight);

  // Makes the renewals that this shard sends and answers announce a planned stop. Completes when
  // every open fragment has had one.
  Future<> announce_stop();
  bool is_stopping() const { return is_stopping_; }
  void record_stop_notice(VolumeId volume_id, const std::string& host);
  // True if `host` has recently announced a planned stop in a renewal for this volume.
  bool is_restart_expected(VolumeId volume_id, const std::string& host) const;

  // I9. States the last commit of a fragment that this host has written without having a copy.
  void record_committed_end(const RecordKey& end) { volumes_[end.volume_id].committed_end = end; }

  // When a holder of a lease that is not fenced here last renewed it or inspected the copy.
  TimePoint get_last_contact_time(VolumeId volume_id) const;
  Status get_device_status() const;
  // The same, but also an error for as long as the device completes no write or no read. Its copies
  // are then replaced, and it gets no new one.
  Status get_health_status() const;
  // Null if the device could not be opened.
  WriteLog* find_log() const { return log_.is_ok() ? *log_ : nullptr; }
  bool can_store_records() const { return get_health_status().is_ok() && !is_full(); }

 private:
  // Kept for the life of the process, since a fenced owner may return at any time.
  struct VolumeState {
    Epoch fence_epoch{};
    TimePoint lease_expiry;
    TimePoint last_contact_time;
    std::string stopping_host;
    TimePoint restart_deadline;
    std::optional<RecordKey> committed_end;
  };

  bool has_stalled_reads() const;
  Status validate_readable() const;
  Status validate_epoch(VolumeId volume_id, Epoch epoch) const;
  Status validate_open_fragment(VolumeId volume_id, Epoch epoch, std::uint64_t incarnation) const;
  Status validate_append(const RecordKey& key, const AppendAuthority& authority) const;
  Future<Status> append_after(Future<> space, Record record);
  Future<Status> verify_rewrite(RecordKey key, BlockRange range);
  Future<> track_rewrite(RecordKey key, Future<Status> verification, Promise<Status> result);
  bool is_full() const;
  bool is_growth_stalled() const;
  void describe_contents(VolumeId volume_id, proto::CopyReport& report) const;

  EventLoop& loop_;
  Result<WriteLog*> log_;
  CopyServiceOptions options_;
  TimePoint start_time_;
  TimePoint progress_time_;
  std::uint64_t completed_append_count_ = 0;
  // Damaged records whose rewrite has not been read back. They are still reported as damaged.
  std::set<std::tuple<VolumeId, Epoch, Sequence>> unverified_rewrites_;
  // Of the latest series of failures in verify_rewrite().
  TimePoint first_rewrite_failure_time_ = TimePoint::min();
  TimePoint last_rewrite_failure_time_ = TimePoint::min();
  SchedulingDelayMeter scheduling_delay_{loop_};
  bool is_stopping_ = false;
  Future<> growth_;  // Pending while an append has waited for space, even a cancelled one.
  TimePoint growth_start_time_;
  BudgetAllocator budgets_;
  WindowAllocator windows_;
  // Bounds the background reads and repair writes that a guest's request can find ahead of it on
  // the device. Three of the largest records keep the device busy; see
  // journal/decisions/fleet-scale.md.
  Semaphore background_bytes_{768 * kKiB};
  absl::flat_hash_map<VolumeId, VolumeState> volumes_;
  RecordReceiver receiver_{loop_, *this};
  TaskSet verifications_;
};

}  // namespace twinblk
