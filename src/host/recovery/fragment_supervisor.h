#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "host/mirror/copy_selection.h"
#include "host/volume/dirty_index.h"
#include "host/volume/lease_scope.h"
#include "host/write/commit_queue.h"

namespace twinblk {

// Keeps a fragment with two working copies open for an attachment. It seals a fragment whose copy
// fails or drains, opens the next, and connects its writer to the CommitQueue.
class FragmentSupervisor {
 public:
  // `on_commit` must pop the CommitQueue's oldest record and add it to `index`. No fragment is
  // opened once the attachment's generation differs from the present one.
  FragmentSupervisor(LeaseScope& scope, const DirtyIndex& index, CommitQueue& commit_queue,
                     std::function<void()> on_commit);
  FragmentSupervisor(const FragmentSupervisor&) = delete;
  FragmentSupervisor& operator=(const FragmentSupervisor&) = delete;
  ~FragmentSupervisor() { stop_writer(); }

  // Null while no fragment is open.
  const FragmentWriter* get_writer() const { return writer_.get(); }
  // Why writes are delayed; empty if they are not.
  std::string describe_problem() const;

  // For a planned stop: seals the open fragment and opens no other. Repeated calls have no effect.
  void close_log();
  // True once that seal has committed, which also excludes a late commit of an earlier request.
  bool is_log_closed() const { return is_closing_ && task_.is_ready(); }

 private:
  Future<> supervise_fragments();
  Future<> seal_last_fragment();
  bool needs_new_fragment() const;
  bool is_local_retry_due() const;
  // True if `copies` has fewer draining mirrors than the open fragment, and no host that is
  // avoided.
  bool is_drain_target(const std::vector<proto::Copy>& copies,
                       const CopySelection& selection) const;
  bool has_draining_mirror() const;
  bool needs_other_witness() const;
  Future<> search_drain_target();
  CopySelection make_selection();
  Future<Status> replace_fragment();
  unsigned get_backoff_exponent() const;
  // These describe the latest writer's fragment. A young one has the backoff's stall timeout.
  bool has_committed_record() const;
  bool is_fragment_young() const;
  void record_failure(const std::set<std::string>& suspects);
  void start_writer(const proto::Fragment& fragment);
  void stop_writer();

  LeaseScope& scope_;
  EventLoop& loop_;
  const DirtyIndex& index_;
  CommitQueue& commit_queue_;
  std::function<void()> on_commit_;
  std::uint64_t attachment_generation_;
  std::map<std::string, TimePoint> failure_times_;
  // Consecutive fragments that failed soon after they were opened.
  unsigned short_fragment_count_ = 0;
  std::string writer_witness_;  // A manager may have removed it from the record since.
  Epoch writer_epoch_{};
  Sequence writer_first_sequence_{};
  TimePoint open_time_;
  bool has_local_copy_ = false;
  Duration local_retry_interval_{};
  // A fragment that opens without a local copy before this time doubles local_retry_interval_.
  TimePoint local_backoff_end_time_;
  bool has_drain_target_ = false;
  bool is_closing_ = false;
  Status status_;
  std::unique_ptr<FragmentWriter> writer_;
  Future<> drain_search_;
  Future<> task_;
};

// Commits one Reconfigure transition that seals the open fragment, if any, at the index's last
// record, and opens the next one on `copies` unless that is empty.
Future<Result<proto::VolumeRecord>> reconfigure_log(LeaseScope& scope, const DirtyIndex& index,
                                                    const std::vector<proto::Copy>& copies);

}  // namespace twinblk
