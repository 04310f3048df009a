#pragma once

#include <cstdint>
#include <deque>

#include "host/migration/hot_set_sender.h"
#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"
#include "proto/migration.pb.h"

namespace twinblk {

// The source's end of a migration's stream of changes. It retains the header of each committed
// record until the destination has applied it, even if the record is trimmed meanwhile, because the
// destination needs all of them to invalidate its hot set (I20).
class MigrationFeed {
 public:
  MigrationFeed(LeaseScope& scope, VolumeContents& contents, HotSet hot_set,
                std::uint64_t stream_id);

  std::uint64_t get_stream_id() const { return stream_id_; }
  void record_read(BlockRange range) { sender_.record_read(range); }
  // Call after each record is added to the contents.
  void record_commit(const RecordHeader& header);
  // Sets all but lease_epoch and released_epoch. Returns true if the headers reach the last record.
  bool fill_response(const proto::PullChangesRequest& request,
                     Message<proto::PullChangesResponse>& response);

 private:
  Sequence get_first_retained_sequence() const;
  void add_hot_blocks(std::uint64_t destination_window_bytes,
                      Message<proto::PullChangesResponse>& response);

  LeaseScope& scope_;
  const DirtyIndex& index_;
  std::uint64_t stream_id_;
  std::deque<RecordHeader> retained_headers_;  // Through the committed sequence.
  TimePoint last_transfer_time_;
  HotSetSender sender_;
};

}  // namespace twinblk
