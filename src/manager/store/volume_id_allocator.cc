#include "manager/store/volume_id_allocator.h"

namespace twinblk {
namespace {

// Ids stay below 2^63, for clients that have only signed integers.
constexpr std::uint64_t kMaxClusterPrefix = (std::uint64_t{1} << (63 - kVolumeCounterBits)) - 1;

}  // namespace

Future<Result<Revision>> VolumeIdAllocator::commit_creation(TransactionFactory make_transaction) {
  queue_.push_back({std::move(make_transaction)});
  Future<Result<Revision>> result = queue_.back().result.get_future();
  if (!task_.is_pending()) {
    task_ = serve_requests();
  }
  return result;
}

Future<> VolumeIdAllocator::serve_requests() {
  while (!queue_.empty()) {
    Result<proto::ClusterRecord> cluster =
        co_await records_.read_record<proto::ClusterRecord>(std::string(kClusterKey));
    if (cluster.is_ok()) {
      co_await commit_batch(*std::move(cluster));
    } else {
      for (Request& request : std::exchange(queue_, {})) {
        request.result.set_value(cluster.get_status());
      }
    }
  }
}

Future<> VolumeIdAllocator::commit_batch(proto::ClusterRecord cluster) {
  if (cluster.revision() == 0) {
    const std::uint64_t prefix = 1 + loop_.generate_random() % kMaxClusterPrefix;
    cluster.set_first_volume_id(prefix << kVolumeCounterBits);
    cluster.set_next_volume_id(cluster.first_volume_id());
  }
  TransactionMerger merger;
  std::vector<Promise<Result<Revision>>> results;
  for (; !queue_.empty(); queue_.pop_front()) {
    Request& request = queue_.front();
    if (request.result.has_future()) {
      if (!merger.add_transaction(request.make_transaction(cluster.next_volume_id()))) {
        break;
      }
      cluster.set_next_volume_id(cluster.next_volume_id() + 1);
      results.push_back(std::move(request.result));
    }
  }
  if (results.empty()) {
    co_return;
  }
  Transaction transaction = merger.take_transaction();
  add_conditional_write(transaction, std::string(kClusterKey), cluster);
  const Result<Revision> revision = co_await records_.commit(std::move(transaction));
  for (Promise<Result<Revision>>& result : results) {
    result.set_value(revision);
  }
}

}  // namespace twinblk
