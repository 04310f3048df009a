#include "manager/store/volume_id_allocator.h"

namespace twinblk {
namespace {

// Ids stay below 2^63, for clients that have only signed integers.
constexpr std::uint64_t kMaxClusterPrefix = (std::uint64_t{1} << (63 - kVolumeCounterBits)) - 1;

}  // namespace

Future<Result<Revision>> VolumeIdAllocator::commit_creation(TransactionFactory make_transaction) {
  auto build = [this, make_transaction = std::move(make_transaction)](
                   SharedKeyCommitter::Batch& batch) -> Result<Transaction> {
    Result<proto::ClusterRecord> cluster = parse_record<proto::ClusterRecord>(batch.entry);
    RETURN_IF_ERROR(cluster);
    if (!batch.entry.value) {
      const std::uint64_t prefix = 1 + loop_.generate_random() % kMaxClusterPrefix;
      cluster->set_first_volume_id(prefix << kVolumeCounterBits);
      cluster->set_next_volume_id(cluster->first_volume_id());
    }
    const std::uint64_t volume_id = cluster->next_volume_id();
    cluster->set_next_volume_id(volume_id + 1);
    set_stored_fields(*cluster);
    batch.entry.value = cluster->SerializeAsString();
    return make_transaction(volume_id);
  };
  return committer_.commit(std::string(kClusterKey), std::move(build));
}

}  // namespace twinblk
