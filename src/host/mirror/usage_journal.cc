#include "host/mirror/usage_journal.h"

#include "metadata/replica/metadata_replica.h"
#include "proto/mirror.pb.h"

namespace twinblk {
namespace {

// Each write syncs the device of the metadata journal.
constexpr Duration kWriteInterval = std::chrono::seconds(10);
// The file omits older counts, which their owner has stored in etcd if a manager answered.
constexpr Duration kRetentionDuration = std::chrono::hours(24);

}  // namespace

UsageJournal::UsageJournal(EventLoop& loop, JournalFile* file) : loop_(loop) {
  if (file == nullptr) {
    return;
  }
  const std::string contents = file->take_contents();
  std::string_view remainder = contents;
  if (proto::StoredUsage stored; take_file_frame(remainder, stored).is_ok()) {
    for (const proto::StoredUsage::Volume& volume : stored.volumes()) {
      entries_[VolumeId{volume.id()}] = {volume.report(),
                                         loop.get_time() - std::chrono::seconds(volume.age_s())};
    }
  }
  task_ = store_changes(*file);
}

void UsageJournal::record_report(VolumeId volume_id, const proto::UsageReport& report) {
  // The first renewals of a new owner must not displace the counts that it is about to store.
  if (report.read_bytes() == 0 && report.write_bytes() == 0) {
    return;
  }
  Entry& entry = entries_[volume_id];
  if (entry.report.counter_id() != report.counter_id() ||
      entry.report.read_bytes() != report.read_bytes() ||
      entry.report.write_bytes() != report.write_bytes()) {
    entry = {report, loop_.get_time()};
    has_changed_ = true;
    changed_.notify_all();
  }
}

proto::UsageReport UsageJournal::find_report(VolumeId volume_id) const {
  const auto entry = entries_.find(volume_id);
  return entry != entries_.end() ? entry->second.report : proto::UsageReport();
}

Future<> UsageJournal::store_changes(JournalFile& file) {
  while (true) {
    while (!has_changed_) {
      co_await changed_.wait();
    }
    has_changed_ = false;
    const TimePoint now = loop_.get_time();
    std::erase_if(entries_, [&](const auto& entry) {
      return now - entry.second.change_time > kRetentionDuration;
    });
    proto::StoredUsage stored;
    for (const auto& [volume_id, entry] : entries_) {
      proto::StoredUsage::Volume& volume = *stored.add_volumes();
      volume.set_id(to_integer(volume_id));
      *volume.mutable_report() = entry.report;
      volume.set_age_s(
          static_cast<std::uint32_t>((now - entry.change_time) / std::chrono::seconds(1)));
    }
    std::string contents;
    append_file_frame(contents, stored);
    const Status status = co_await file.replace_contents(std::move(contents));
    has_changed_ = has_changed_ || !status.is_ok();
    co_await loop_.sleep_for(kWriteInterval);
  }
}

}  // namespace twinblk
