#pragma once

#include <optional>
#include <vector>

#include "host/volume/shard_context.h"
#include "proto/control.pb.h"

namespace twinblk {

class VolumeMetadata;

// This host's part of a volume's usage; see metadata/lease/usage_accounting.h.
class UsageCounter {
 public:
  // `statistics` starts at zero. Both arguments outlive this object.
  UsageCounter(const proto::Copy& process, const proto::VolumeRecord& record,
               const VolumeStatistics& statistics);

  // Of the latest root, which this host has read or committed under `lease_epoch`.
  void set_used_bytes(std::uint64_t used_bytes, Epoch lease_epoch);
  void fill_request(proto::UpdateLeaseRequest& request);
  proto::UsageRecord compute_totals() const;
  // True if a ReportUsage request would change the record's counters.
  bool has_unstored_counts() const;
  proto::UsageReport make_report() const;

  // Takes the counts of an earlier owner, as a copy of the log has received them.
  void add_recovered_report(const proto::UsageReport& report);
  // Returns one that the record lacks, if there is one.
  std::optional<proto::UsageReport> find_recovered_report() const;

 private:
  std::optional<std::uint64_t> find_used_bytes() const;

  const proto::VolumeRecord& record_;
  const VolumeStatistics& statistics_;
  proto::UsageReport sent_report_;
  std::vector<proto::UsageReport> recovered_reports_;
  std::uint64_t used_bytes_ = 0;
  Epoch used_bytes_epoch_{};
};

bool has_unstored_usage(VolumeMetadata& metadata);
// Makes one attempt, if there are such counts.
Future<> store_usage(VolumeMetadata& metadata);
// The same for the recovered reports, which only the lease holder may store.
Future<> store_recovered_usage(VolumeMetadata& metadata);
// Every lease update carries the usage. This adds one periodically, and one after the export ends
// or a report is recovered.
Future<> store_usage_continuously(EventLoop& loop, VolumeMetadata& metadata);

}  // namespace twinblk
