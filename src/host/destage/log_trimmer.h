#pragma once

#include <functional>
#include <set>

#include "base/task_set.h"
#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"

namespace twinblk {

// Makes the destaged sequence the volume's trim point, and frees the log through it (I13). The trim
// point is recorded on both copies of the open fragment, or in etcd when that is not possible. The
// anchor of a volume on the stripe backend is recorded with it (B5).
class LogTrimmer {
 public:
  // `on_trimmed` gets the stored anchor whenever that or the index's trim sequence has risen.
  LogTrimmer(LeaseScope& scope, VolumeContents& contents,
             std::function<void(RootVersion)> on_trimmed);

  // Also stores the trim point in etcd once it has reached `sequence`.
  void request_stored_trim(Sequence sequence);

 private:
  Future<> trim_continuously();
  Future<> trim_through(Sequence sequence, RootVersion anchor);
  Future<Status> trim_open_fragment(proto::Fragment fragment, Sequence sequence,
                                    RootVersion anchor);
  Future<Status> store_trim_sequence();
  Future<> notify_copy(std::string host, Sequence sequence);
  Future<> remove_destaged_fragments();

  LeaseScope& scope_;
  EventLoop& loop_;
  VolumeContents& contents_;
  const DirtyIndex& index_;
  std::function<void(RootVersion)> on_trimmed_;
  RootVersion stored_anchor_;
  TimePoint next_store_time_;
  std::set<Sequence> requested_sequences_;
  Future<Status> fallback_store_;  // It outlasts attempts, so a silent manager delays none.
  TaskSet tasks_;
};

}  // namespace twinblk
