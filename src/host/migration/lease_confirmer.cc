#include "host/migration/lease_confirmer.h"

namespace twinblk {
namespace {

// It limits the calls that one guest's reads send to the managers.
constexpr Duration kMinInterval = std::chrono::milliseconds(10);

}  // namespace

// An attached host of an earlier release would not drop the writes of its closed connections (I11).
bool may_lease_for_reads(const ShardContext& context, const VolumeMetadata& metadata) {
  return metadata.get_local_export_id() != 0 && metadata.get_local_generation() == 0 &&
         metadata.get_record().fragments().empty() &&
         context.loop.get_cluster_version().allows(Release::kVersion2);
}

Future<Status> LeaseConfirmer::refresh_record() {
  const std::uint64_t earlier_count = started_count_;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  if (finished_count_ <= earlier_count) {
    co_await loop_.sleep_until(next_start_time_);
    next_start_time_ = loop_.get_time() + kMinInterval;
    const std::uint64_t count = ++started_count_;
    latest_status_ = co_await metadata_.refresh_record();
    finished_count_ = count;
  }
  co_return latest_status_;
}

}  // namespace twinblk
