#include "manager/nodes/host_capacity.h"

#include "metadata/lease/migration_transitions.h"
#include "metadata/transfer.h"

namespace twinblk {
namespace {

// Empty unless a volume that is not listed on `host` uses its capacity.
std::string describe_moved_volume(const MetadataCache& cache, const std::string& host) {
  for (const std::uint64_t volume_id : cache.get_host_volume_ids(host)) {
    const proto::VolumeRecord& volume = *cache.find_volume(volume_id);
    if (volume.migration().phase() == proto::Migration::MOVED &&
        volume.migration().source() == host) {
      return fmt::format(
          ". Volume {0} counts while its migration can return it; if its guest runs on {1}, end "
          "that with `twinblk volume attach {0} --host {1} --force`",
          volume.name(), volume.migration().destination());
    }
  }
  return {};
}

constexpr const char* kReservationValue = "1";

std::string make_reservation_key(const proto::NodeRecord& host) {
  return fmt::format("reservations/{}", host.name());
}

// `pending_iops` is that of volumes which the cache does not show on the host yet.
Status check_host_capacity(const MetadataCache& cache, const proto::NodeRecord& host,
                           const proto::VolumeRecord& volume, std::uint64_t pending_iops) {
  const std::uint64_t max_iops = get_max_paid_iops(host);
  const std::uint64_t attached_iops =
      sum_attached_paid_iops(cache, host.name(), volume.id()) + pending_iops;
  if (max_iops == 0 || attached_iops + volume.paid_iops() <= max_iops) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "host {} cannot serve paid_iops={} of volume {}: its other volumes have "
                    "paid_iops={} of max_paid_iops={}; choose another host or a lower rate{}",
                    host.name(), volume.paid_iops(), volume.name(), attached_iops, max_iops,
                    describe_moved_volume(cache, host.name()));
}

}  // namespace

std::uint64_t get_max_paid_iops(const proto::NodeRecord& node) {
  return node.shards().empty() ? 0 : node.shards(0).max_paid_iops();
}

bool uses_host_capacity(const proto::VolumeRecord& volume, const std::string& host) {
  // Either host of an open migration can come to serve the volume without another check.
  const proto::Migration& migration = volume.migration();
  return volume.attachment().host() == host ||
         (is_migration_open(migration) &&
          (migration.source() == host || migration.destination() == host));
}

std::uint64_t sum_attached_paid_iops(const MetadataCache& cache, const std::string& host,
                                     std::uint64_t excluded_id) {
  std::uint64_t paid_iops = 0;
  for (const std::uint64_t volume_id : cache.get_host_volume_ids(host)) {
    const proto::VolumeRecord& volume = *cache.find_volume(volume_id);
    if (volume_id != excluded_id && uses_host_capacity(volume, host)) {
      paid_iops += get_reserved_iops(volume);
    }
  }
  return paid_iops;
}

Result<Transaction> reserve_host_capacity(const MetadataCache& cache, const proto::NodeRecord& host,
                                          const proto::VolumeRecord& volume) {
  RETURN_IF_ERROR(check_host_capacity(cache, host, volume, /*pending_iops=*/0));
  if (get_max_paid_iops(host) == 0) {
    return Transaction();
  }
  const std::string key = make_reservation_key(host);
  return Transaction{{{key, cache.get_entry_revision(key)}}, {{key, kReservationValue}}};
}

Future<Result<Revision>> commit_host_admission(SharedKeyCommitter& committer,
                                               const MetadataCache& cache, proto::NodeRecord host,
                                               proto::VolumeRecord volume,
                                               Transaction transaction) {
  const std::string key = make_reservation_key(host);
  auto build = [&cache, host = std::move(host), volume = std::move(volume),
                transaction = std::move(transaction)](
                   SharedKeyCommitter::Batch& batch) -> Result<Transaction> {
    if (batch.entry.revision != cache.get_entry_revision(batch.entry.key)) {
      return make_error(ErrorCode::kConflict, "the manager's cache lacks an admission to host {}",
                        host.name());
    }
    RETURN_IF_ERROR(check_host_capacity(cache, host, volume, batch.reserved_amount));
    batch.reserved_amount += volume.paid_iops();
    batch.entry.value.emplace(kReservationValue);
    return transaction;
  };
  return committer.commit(key, std::move(build));
}

void mark_forced_admission(const proto::NodeRecord& host, Transaction& transaction) {
  if (get_max_paid_iops(host) != 0) {
    transaction.mutations.push_back({make_reservation_key(host), kReservationValue});
  }
}

}  // namespace twinblk
