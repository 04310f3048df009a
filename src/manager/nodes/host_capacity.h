#pragma once

#include <cstdint>

#include "manager/store/shared_key_committer.h"

namespace twinblk {

// The most that the paid rates attached to the node may add up to. Zero is unlimited.
std::uint64_t get_max_paid_iops(const proto::NodeRecord& node);

// True if the volume is attached to `host`, or a migration to it is prepared.
bool uses_host_capacity(const proto::VolumeRecord& volume, const std::string& host);

// Omits the volume with `excluded_id`.
std::uint64_t sum_attached_paid_iops(const MetadataCache& cache, const std::string& host,
                                     std::uint64_t excluded_id = 0);

// Fails with kFailedPrecondition if the host cannot serve the volume's paid rate besides those of
// its other volumes. Otherwise the result is the start of the transaction that stores the
// volume: it conflicts with every reservation on that host that the cache does not show yet.
Result<Transaction> reserve_host_capacity(const MetadataCache& cache, const proto::NodeRecord& host,
                                          const proto::VolumeRecord& volume);

// Commits `transaction`, which stores the volume, if the host can serve its paid rate. The
// admissions to one host share their commits.
Future<Result<Revision>> commit_host_admission(SharedKeyCommitter& committer,
                                               const MetadataCache& cache, proto::NodeRecord host,
                                               proto::VolumeRecord volume, Transaction transaction);

// For an admission without a check. It makes the concurrent ones repeat theirs.
void mark_forced_admission(const proto::NodeRecord& host, Transaction& transaction);

}  // namespace twinblk
