#pragma once

#include <boost/icl/interval_set.hpp>
#include <memory>
#include <vector>

#include "base/synchronization.h"
#include "host/frontend/block_volume.h"

namespace twinblk {

// Records the blocks that an export's requests overwrite after a restart of the host, until the
// vhost-user frontend has repeated its unfinished writes. Such a write may have taken effect
// already, so it omits those blocks. That orders it before their overwrites, which is valid because
// it began before them.
class OverwriteTracker {
 public:
  // It records until every copy of the result is destroyed, which this object must outlive.
  std::shared_ptr<OverwriteTracker> start_tracking();

  // `modification` has just been submitted for `range`.
  Future<Status> track_modification(ByteRange range, Future<Status> modification) {
    if (!is_tracking_) [[likely]] {
      return modification;
    }
    return record_result(range, std::move(modification));
  }

  // True while an unfinished modification may still change the result of list_remaining_parts().
  bool has_pending_overwrite(ByteRange range) const;
  Future<> wait_for_change() { return changed_.wait(); }
  // The sorted parts of `range` in blocks that no successful modification has covered entirely.
  std::vector<ByteRange> list_remaining_parts(ByteRange range) const;

 private:
  using BlockSet = boost::icl::interval_set<std::uint64_t>;
  struct PendingOverwrite : internal::ListHook {
    BlockSet::interval_type blocks;
  };

  Future<Status> record_result(ByteRange range, Future<Status> modification);
  BlockSet find_remaining_blocks(ByteRange range) const;

  bool is_tracking_ = false;
  BlockSet overwritten_blocks_;
  internal::IntrusiveList<PendingOverwrite> pending_;
  Condition changed_;
};

}  // namespace twinblk
