#pragma once

#include <cstdint>

#include "host/volume/volume_metadata.h"

namespace twinblk {

// True if the other host of an open migration has the attachment, and the log is empty. This host
// may then hold the lease to serve its export's reads, while that host is silent.
bool may_lease_for_reads(const ShardContext& context, const VolumeMetadata& metadata);

// I6 for a lease without an open fragment, which no copy renews. A write needs a fragment of a
// later lease in etcd (I1), so data is current if the record still has that lease after the read.
class LeaseConfirmer {
 public:
  LeaseConfirmer(EventLoop& loop, VolumeMetadata& metadata) : loop_(loop), metadata_(metadata) {}

  // Succeeds once the record is at least as recent as this call. Concurrent calls share one read.
  Future<Status> refresh_record();

 private:
  EventLoop& loop_;
  VolumeMetadata& metadata_;
  Semaphore mutex_{1};
  std::uint64_t started_count_ = 0;  // Of the reads of the record.
  std::uint64_t finished_count_ = 0;
  Status latest_status_;
  TimePoint next_start_time_;
};

}  // namespace twinblk
