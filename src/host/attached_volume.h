#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>

#include "frontend/block_volume.h"
#include "host/lease_session.h"
#include "host/write_scheduler.h"

namespace twinblk {

// One attachment of a volume to this host. Guest requests wait in it while the lease is elsewhere
// or being recovered, so the guest sees only a delay.
class AttachedVolume final : public BlockVolume {
 public:
  AttachedVolume(EventLoop& loop, VolumeMetadata& metadata);

  std::uint64_t get_generation() const { return generation_; }
  CommitQueue& get_commit_queue() { return commit_queue_; }
  // Call with null before a session is destroyed. Reads in progress start again under the next one.
  void set_session(LeaseSession* session);
  // Fails waiting and new requests, until it is called with success.
  void set_error(const Status& error);
  void fill_report(proto::VolumeReport& report) const { throttle_.fill_report(report); }

  std::uint64_t get_size_bytes() const override { return metadata_.get_record().size_bytes(); }
  Future<> wait_for_growth() override { return metadata_.wait_for_change(); }
  Future<Result<BufferList>> read(ByteRange range) override;
  Future<Status> write(std::uint64_t offset, Buffer data) override;
  Future<Status> write_zeroes(ByteRange range) override;
  Future<Result<std::vector<ByteRange>>> find_allocated_ranges(ByteRange range) override;

 private:
  // A query that uses the session, and the means to cancel it.
  struct ActiveQuery : internal::ListHook {
    std::function<void()> cancel;
  };

  template <typename T>
  using Query = Future<Result<T>> (VolumeContents::*)(BlockRange);

  template <typename T>
  Future<Result<T>> query_under_lease(Query<T> query, BlockRange range);
  // `size_bytes` is what the guest asked for.
  Future<Result<BufferList>> read_within_share(BlockRange range, std::uint64_t size_bytes);
  Future<Result<BufferList>> read_in_slices(BlockRange range, FairShare::ReadSchedule schedule);
  void cancel_queries();
  Future<Status> modify_range(ByteRange range, Buffer data);
  Future<> follow_rate();

  EventLoop& loop_;
  VolumeMetadata& metadata_;
  std::uint64_t generation_;
  LeaseSession* session_ = nullptr;
  Status error_;
  VolumeThrottle throttle_;
  internal::IntrusiveList<ActiveQuery> active_queries_;
  CommitQueue commit_queue_;
  WriteScheduler scheduler_;
  Future<> rate_updates_;
};

}  // namespace twinblk
