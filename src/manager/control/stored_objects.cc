#include "manager/control/stored_objects.h"

#include <map>
#include <utility>

#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

// Returns an empty string if the cache has everything.
std::string find_lost_object(const MetadataCache& cache, const proto::StoredObjects& objects) {
  const auto cluster =
      parse_record<proto::ClusterRecord>(cache.get_entry(std::string(kClusterKey)));
  const auto is_unallocated = [&cluster](std::uint64_t volume_id) {
    return cluster.is_ok() && is_volume_id_ahead(*cluster, volume_id);
  };
  if (is_unallocated(objects.max_root_volume_id())) {
    return fmt::format("the root of volume_id={}", objects.max_root_volume_id());
  }
  // The order of a Protobuf map is unspecified.
  const std::map<std::uint64_t, std::uint64_t> epochs(objects.log_epochs().begin(),
                                                      objects.log_epochs().end());
  for (const auto& [volume_id, epoch] : epochs) {
    const proto::VolumeRecord* volume = cache.find_volume(volume_id);
    if (volume != nullptr ? epoch > volume->epoch() && !is_unverified(*volume)
                          : is_unallocated(volume_id)) {
      return fmt::format("the log of volume_id={} at epoch={}", volume_id, epoch);
    }
  }
  return {};
}

}  // namespace

Future<Status> verify_stored_objects(ManagerContext& context, std::string node_name,
                                     proto::StoredObjects objects) {
  if (find_lost_object(context.cache, objects).empty()) {
    co_return Status();
  }
  // The history is read first, so that a restore during the synchronization causes a conflict.
  Result<MetadataHistory> history = co_await context.store.read_history();
  CO_RETURN_IF_ERROR(history);
  Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  if (context.cache.get_revision() < history->revision) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the manager's cache at revision={} lags behind etcd at revision={}",
                         context.cache.get_revision(), history->revision);
  }
  if (std::string lost_object = find_lost_object(context.cache, objects); !lost_object.empty()) {
    status = co_await context.store.report_lost_object(*std::move(history), std::move(node_name),
                                                       std::move(lost_object));
    co_return make_error(ErrorCode::kUnavailable, "{}", status);
  }
  co_return Status();
}

}  // namespace twinblk
