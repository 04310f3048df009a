#pragma once

#include <boost/icl/interval_map.hpp>
#include <memory>
#include <vector>

#include "base/synchronization.h"
#include "host/frontend/block_volume.h"

namespace twinblk {

// Orders a repeated write among the others of its device. A higher one was fetched later.
enum class FetchCounter : std::uint64_t { kNotRepeated = UINT64_MAX };

// Records the blocks that an export's requests overwrite after a restart of the host, until the
// vhost-user frontend has repeated its unfinished writes. Such a write may have taken effect
// already, so it omits those blocks. That orders it before their overwrites, which is valid because
// it began before them.
class OverwriteTracker {
 public:
  // It records until every copy of the result is destroyed, which this object must outlive.
  std::shared_ptr<OverwriteTracker> start_tracking();

  // `modification` has just been submitted for `range`.
  Future<Status> track_modification(ByteRange range, Future<Status> modification,
                                    FetchCounter counter = FetchCounter::kNotRepeated) {
    if (!is_tracking_) [[likely]] {
      return modification;
    }
    return record_result(range, std::move(modification), counter);
  }

  // True while an unfinished modification may still change the result of list_remaining_parts().
  bool has_pending_overwrite(ByteRange range, FetchCounter counter) const;
  Future<> wait_for_change() { return changed_.wait(); }
  // The sorted parts of `range` in blocks that no successful modification above `counter` has
  // covered entirely.
  std::vector<ByteRange> list_remaining_parts(ByteRange range, FetchCounter counter) const;

 private:
  struct PendingOverwrite : internal::ListHook {
    ByteRange range;
    FetchCounter counter{};
  };

  Future<Status> record_result(ByteRange range, Future<Status> modification, FetchCounter counter);

  bool is_tracking_ = false;
  // The highest counter for each byte of an overwritten block.
  boost::icl::interval_map<std::uint64_t, std::uint64_t, boost::icl::partial_absorber, std::less,
                           boost::icl::inplace_max>
      counters_;
  internal::IntrusiveList<PendingOverwrite> pending_;
  Condition changed_;
};

}  // namespace twinblk
