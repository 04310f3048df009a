#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "host/frontend/overwrite_tracker.h"

namespace twinblk::vhost_user {

// A write that an earlier process of the host may have executed. It omits the blocks that were
// overwritten since. A block that was overwritten in part is omitted if its other bytes have this
// write's data, and is otherwise written, because this write has then not taken effect in it.
class RepeatedModification {
 public:
  // `data` is empty for zeroes. The references outlive this object.
  RepeatedModification(BlockVolume& volume, OverwriteTracker& overwrites, FetchCounter counter,
                       ByteRange range, Buffer data)
      : volume_(volume),
        overwrites_(overwrites),
        counter_(counter),
        range_(range),
        data_(std::move(data)) {}

  // After false, call it again after prepare_submission().
  bool is_prepared() const;
  Future<> prepare_submission();
  // Requires is_prepared(). The result may outlive this object.
  Future<Status> submit_parts(SubmitterId submitter_id) const;

 private:
  // The indexes of the blocks in which some bytes of `range_`, but not all, were overwritten.
  std::vector<std::uint64_t> list_partial_blocks() const;
  Future<> wait_for_overwrites(ByteRange range);
  // `contents` are those of `range`. Overwritten bytes are not compared.
  bool has_own_data(ByteRange range, const Buffer& contents) const;
  std::vector<ByteRange> list_written_parts() const;

  BlockVolume& volume_;
  OverwriteTracker& overwrites_;
  FetchCounter counter_;
  ByteRange range_;
  Buffer data_;
  std::map<std::uint64_t, bool> is_applied_;  // By the index of a partial block.
};

}  // namespace twinblk::vhost_user
