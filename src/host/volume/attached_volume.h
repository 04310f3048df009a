#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>

#include "host/frontend/block_volume.h"
#include "host/migration/lease_confirmer.h"
#include "host/volume/lease_session.h"
#include "host/write/write_scheduler.h"

namespace twinblk {

// One export of a volume on this host. Guest requests wait in it while the lease is elsewhere or
// being recovered, so the guest sees only a delay. While the other host of a migration has the
// attachment, reads are forwarded there and writes wait for the attachment to move. If that host is
// silent, this one takes the lease of the destaged volume for the reads.
class AttachedVolume final : public BlockVolume {
 public:
  AttachedVolume(ShardContext& context, VolumeMetadata& metadata, const ReadStatistics& reads,
                 std::function<void()> on_guest_start, std::function<void()> drop_closed_writes);

  std::uint64_t get_export_id() const { return export_id_; }
  CommitQueue& get_commit_queue() { return commit_queue_; }
  // Call with null before a session is destroyed. Reads in progress start again under the next one.
  void set_session(LeaseSession* session);
  // For a session of this host without the attachment. set_session() resets it.
  void set_unattached_session(LeaseSession* session) { unattached_session_ = session; }
  // True while a read waits that the other host of a migration has failed to answer.
  bool has_unanswered_read() const { return unanswered_read_count_ > 0; }
  // Fails waiting and new requests, until it is called with success.
  void set_error(const Status& error);
  VolumeRequestStatistics get_request_statistics() const { return tracker_.get_statistics(); }
  void fill_report(proto::VolumeReport& report) const {
    admission_.fill_report(report);
    tracker_.fill_report(report);
  }
  bool has_pending_writes() const {
    return commit_queue_.get_record_count() > 0 || scheduler_.has_waiting_writes();
  }
  // True if a write needs a migration's attachment to come to this host.
  bool is_attachment_needed() const {
    return !is_guest_possibly_stopped_ && commit_queue_.get_writer() == nullptr &&
           (commit_queue_.get_record_count() > 0 || scheduler_.has_uncancelled_writes());
  }
  // I11: the other host of a migration serves later requests that this export never sees. So from
  // then until this host admits writes again, those of its closed connections are dropped.
  void drop_superseded_writes();

  // These serve the other host of a migration. They never forward, and may outlive this object.
  Future<Result<BufferList>> read_for_peer(BlockRange range);
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges_for_peer(BlockRange range);

  std::uint64_t get_size_bytes() const override { return metadata_.get_record().size_bytes(); }
  Future<> wait_for_growth() override { return metadata_.wait_for_change(); }
  Future<> refresh_size() override { return metadata_.refresh_size(); }
  void set_guest_size_bytes(std::uint64_t size_bytes) override;
  bool is_migration_destination() const override;
  std::uint64_t get_incoming_guest_size_bytes() const override;
  Future<Result<BufferList>> read(ByteRange range) override;
  Future<Status> write(std::uint64_t offset, Buffer data) override;
  Future<Status> write_zeroes(ByteRange range) override;
  Future<Status> modify_range(ByteRange range, Buffer data, SubmitterId submitter_id) override;
  void cancel_waiting_modifications(SubmitterId submitter_id, ByteRange range) override {
    scheduler_.cancel_waiting_pieces(submitter_id, range);
    commit_queue_.abandon_records(submitter_id);
  }
  Future<Result<std::vector<ByteRange>>> find_allocated_ranges(ByteRange range) override;
  void notify_guest_start() override { on_guest_start_(); }
  void set_guest_possibly_stopped(bool is_possibly_stopped) override {
    if (std::exchange(is_guest_possibly_stopped_, is_possibly_stopped) != is_possibly_stopped) {
      metadata_.notify_changed();
    }
  }

 private:
  // A query that uses the session, and the means to cancel it.
  struct ActiveQuery : internal::ListHook {
    ActiveQuery(internal::IntrusiveList<ActiveQuery>& queries, std::function<void()> on_cancel)
        : cancel(std::move(on_cancel)) {
      queries.push_back(*this);
    }

    std::function<void()> cancel;
    Promise<void> cancellation;
    Future<> cancelled = cancellation.get_future();
  };

  template <typename T>
  using Query = Future<Result<T>> (VolumeContents::*)(BlockRange);

  template <typename T>
  using ForwardedQuery = Future<Result<T>> (MigrationLink::*)(ByteRange) const;

  // `forward` is null for a query that must be answered here. `result` is the first attempt, if the
  // caller has started it.
  template <typename T>
  Future<Result<T>> query_under_lease(Query<T> query, ForwardedQuery<T> forward, ByteRange range,
                                      Future<Result<T>> result = {});
  // Makes one attempt, like a ForwardedQuery. Requires can_read_without_attachment().
  template <typename T>
  Future<Result<T>> query_unattached_session(Query<T> query, BlockRange blocks);
  bool can_read_without_attachment() const {
    return unattached_session_ != nullptr && unattached_session_->is_held_for_reads();
  }
  template <typename T>
  Future<Result<T>> query_for_peer(Query<T> query, BlockRange range);
  template <typename T>
  Future<> answer_peer(Future<Result<T>> query, Promise<Result<T>> promise);
  // These return the blocks that cover `range`.
  Future<Result<BufferList>> read_blocks(ByteRange range);
  Future<Result<BufferList>> forward_in_slices(ByteRange range);
  Future<Result<BufferList>> read_within_share(ByteRange range, TimePoint now);
  Future<Result<BufferList>> read_partial_block(BlockRange range);
  bool predict_image_miss(std::uint64_t size_bytes);
  Future<Result<BufferList>> read_with_permit(ByteRange range, ReadWindow::Permit permit);
  Future<Result<BufferList>> read_after_admission(ByteRange range, RequestTimer timer,
                                                  Future<> admission);
  Future<Result<BufferList>> read_admitted_range(ByteRange range, RequestTimer& timer,
                                                 TimePoint now);
  Future<Result<BufferList>> wait_for_read(ByteRange range, RequestTimer timer,
                                           Future<Result<BufferList>> result);
  // Records the request, and reduces the blocks in `buffers` to `range`.
  void finish_read(ByteRange range, RequestTimer& timer, Result<BufferList>& buffers);
  bool is_serving() const { return session_ != nullptr && session_->is_serving(); }
  void cancel_queries();
  // As drop_superseded_writes(), for the records that were admitted before the volume moved away.
  // `has_lost_lease` tells that the other host may have held the lease since the previous session.
  void drop_superseded_records(bool has_lost_lease = false);
  Future<> follow_rate();
  // These three are in request_stages.cc.
  RequestStage find_stage(const RequestTimer::State& request) const;
  RequestStage find_read_stage(ByteRange range) const;
  RequestStage find_write_stage(ByteRange range) const;

  EventLoop& loop_;
  VolumeMetadata& metadata_;
  const ReadStatistics& reads_;
  std::uint64_t credited_miss_bytes_ = 0;
  std::uint64_t miss_credit_bytes_ = 0;
  MigrationLink link_;
  Semaphore forwarded_blocks_{8 * kMiB / kBlockSize};  // In flight to the other host.
  std::function<void()> on_guest_start_;
  std::function<void()> drop_closed_writes_;
  bool is_waiting_for_move_ = false;
  bool is_guest_possibly_stopped_ = false;
  std::uint64_t export_id_;
  LeaseSession* session_ = nullptr;
  LeaseSession* unattached_session_ = nullptr;
  LeaseConfirmer confirmer_{loop_, metadata_};
  int unanswered_read_count_ = 0;
  std::uint64_t session_generation_ = 0;  // The attachment's, when the latest session started.
  Status error_;
  VolumeAdmission admission_;
  RequestTracker tracker_;
  internal::IntrusiveList<ActiveQuery> active_queries_;
  CommitQueue commit_queue_{admission_};
  WriteScheduler scheduler_;
  Future<> rate_updates_;
  TaskSet peer_queries_;
};

}  // namespace twinblk
