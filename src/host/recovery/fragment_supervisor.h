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
// fails, is slow or drains, opens the next, and connects its writer to the CommitQueue.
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
  // Names a copy that is slow, or was recently replaced for that; empty if there is none.
  std::string describe_slowness() const;

  // For a planned stop: seals the open fragment and opens no other. Repeated calls have no effect.
  void close_log();
  // True once that seal has committed, which also excludes a late commit of an earlier request.
  bool is_log_closed() const { return is_closing_ && task_.is_ready(); }

 private:
  Future<> supervise_fragments();
  Future<> seal_last_fragment();
  bool needs_new_fragment() const;
  bool is_local_retry_due() const;
  // True if `copies` has no host that is avoided, and improves on the open fragment: it has a
  // faster copy, fewer draining mirrors or a better witness.
  bool is_move_target(const std::vector<proto::Copy>& copies, const CopySelection& selection) const;
  // Null unless a partner is measurably faster than one of the copies.
  const Peer* find_replaceable_copy() const;
  bool has_draining_mirror() const;
  // True if the writer has no witness, although some host could be one.
  bool is_witness_missing() const;
  bool can_add_witness() const;
  // True if only a new fragment can get the witness that it needs.
  bool needs_other_witness() const;
  void follow_witness();
  Future<> add_witness();
  Future<> search_move_target();
  CopySelection make_selection();
  Future<Status> replace_fragment();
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
  // Consecutive fragments that committed nothing, although no copy had an error.
  unsigned uncommitted_fragment_count_ = 0;
  std::optional<Slowness> replaced_slowness_;
  std::string writer_witness_;  // A manager may have removed it from the record since.
  Epoch writer_epoch_{};
  Sequence writer_first_sequence_{};
  TimePoint open_time_;
  bool has_local_copy_ = false;
  Duration local_retry_interval_{};
  // A fragment that opens without a local copy before this time doubles local_retry_interval_.
  TimePoint local_backoff_end_time_;
  bool has_move_target_ = false;
  bool is_closing_ = false;
  Status status_;
  std::unique_ptr<FragmentWriter> writer_;
  Future<> move_search_;
  Future<> witness_addition_;
  Future<> task_;
};

// Commits one Reconfigure transition that seals the open fragment, if any, at the index's last
// record, and opens the next one on `copies` unless that is empty.
Future<Result<proto::VolumeRecord>> reconfigure_log(LeaseScope& scope, const DirtyIndex& index,
                                                    const std::vector<proto::Copy>& copies);

}  // namespace twinblk
