#pragma once

#include <map>

#include "base/synchronization.h"
#include "base/types.h"
#include "io/loop/event_loop.h"
#include "metadata/replica/journal_file.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// The usage counts that lease renewals have brought to one shard. A copy in a file outlasts a crash
// of both hosts of a log. Nothing waits for that file.
class UsageJournal {
 public:
  // `file` outlives this object. If it is null, the counts are only in memory.
  UsageJournal(EventLoop& loop, JournalFile* file);

  void record_report(VolumeId volume_id, const proto::UsageReport& report);
  // Empty if there is none.
  proto::UsageReport find_report(VolumeId volume_id) const;

 private:
  struct Entry {
    proto::UsageReport report;
    TimePoint change_time;
  };

  Future<> store_changes(JournalFile& file);

  EventLoop& loop_;
  std::map<VolumeId, Entry> entries_;
  bool has_changed_ = false;
  Condition changed_;
  Future<> task_;
};

}  // namespace twinblk
