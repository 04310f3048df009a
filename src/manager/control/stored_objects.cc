#include "manager/control/stored_objects.h"

#include <map>
#include <utility>

#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

using LogEpochs = std::map<std::uint64_t, std::uint64_t>;  // By volume id.

// The order of a Protobuf map is unspecified.
LogEpochs sort_log_epochs(const proto::StoredObjects& objects) {
  return {objects.log_epochs().begin(), objects.log_epochs().end()};
}

bool is_log_ahead(const proto::VolumeRecord& volume, std::uint64_t log_epoch) {
  return log_epoch > volume.epoch() && !is_unverified(volume);
}

// Returns an empty string if the cache has everything.
std::string find_lost_object(const MetadataCache& cache, const proto::StoredObjects& objects) {
  const auto cluster =
      parse_record<proto::ClusterRecord>(cache.get_entry(std::string(kClusterKey)));
  const auto is_unallocated = [&cluster](std::uint64_t volume_id) {
    return cluster.is_ok() && is_volume_id_ahead(*cluster, volume_id);
  };
  const auto generation = parse_record<proto::GenerationRecord>(cache.get_entry(kGenerationKey));
  if (const Release release = decode_release(objects.cluster_release());
      generation.is_ok() && generation->revision() != 0 &&
      release > decode_release(generation->format_version())) {
    return fmt::format("the finalized upgrade to {}", get_release_name(release));
  }
  if (is_unallocated(objects.max_root_volume_id())) {
    return fmt::format("the root of volume_id={}", objects.max_root_volume_id());
  }
  for (const auto& [volume_id, epoch] : sort_log_epochs(objects)) {
    const proto::VolumeRecord* volume = cache.find_volume(volume_id);
    if (volume != nullptr ? is_log_ahead(*volume, epoch) : is_unallocated(volume_id)) {
      return fmt::format("the log of volume_id={} at epoch={}", volume_id, epoch);
    }
  }
  return {};
}

}  // namespace

Future<Status> verify_stored_objects(ManagerContext& context, std::string node_name,
                                     proto::StoredObjects objects) {
  // A read puts the record into the cache, so a watch that lags does not delay the host's start.
  const LogEpochs epochs = sort_log_epochs(objects);
  for (const auto& [volume_id, epoch] : epochs) {
    const proto::VolumeRecord* volume = context.cache.find_volume(volume_id);
    if (volume != nullptr && is_log_ahead(*volume, epoch)) {
      const Result<proto::VolumeRecord> current = co_await context.records.read_volume(volume_id);
      if (!current.is_ok() || is_log_ahead(*current, epoch)) {
        break;
      }
    }
  }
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
