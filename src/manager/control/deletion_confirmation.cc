#include "manager/control/deletion_confirmation.h"

#include <absl/strings/numbers.h>

#include <set>
#include <vector>

#include "base/block_ranges.h"

namespace twinblk {
namespace {

// The ids at which is_volume_deleted() may change, except those of readable volume records.
std::set<std::uint64_t> list_other_bounds(const MetadataCache& cache,
                                          const proto::ClusterRecord& cluster) {
  std::set<std::uint64_t> bounds{cluster.first_volume_id(), cluster.next_volume_id()};
  for (const proto::ClusterRecord::IdRange& range : cluster.skipped_ranges()) {
    bounds.insert({range.first_id(), range.end_id()});
  }
  for (const auto& [name, record] : cache.get_image_table().get_images()) {
    bounds.insert({record.image().id(), record.image().id() + 1});
  }
  for (const auto& [key, cause] : cache.get_unreadable_keys()) {
    if (std::uint64_t id = 0; key.starts_with(kVolumeKeyPrefix) &&
                              absl::SimpleHexAtoi(key.substr(kVolumeKeyPrefix.size()), &id)) {
      bounds.insert({id, id + 1});
    }
  }
  return bounds;
}

}  // namespace

Result<proto::ConfirmDeletionsResponse> select_deleted_ranges(
    const MetadataCache& cache, const proto::ConfirmDeletionsRequest& request) {
  std::vector<BlockRange> claims;
  for (const proto::DeletedVolumeRange& range : request.ranges()) {
    if (range.first_volume_id() > range.last_volume_id() || range.last_volume_id() == UINT64_MAX) {
      return make_error(ErrorCode::kInvalidArgument,
                        "first_volume_id={} and last_volume_id={} are no range",
                        range.first_volume_id(), range.last_volume_id());
    }
    claims.push_back(
        {range.first_volume_id(), range.last_volume_id() - range.first_volume_id() + 1});
  }
  const auto cluster =
      parse_record<proto::ClusterRecord>(cache.get_entry(std::string(kClusterKey)));
  RETURN_IF_ERROR(cluster);
  const std::set<std::uint64_t> bounds = list_other_bounds(cache, *cluster);
  std::vector<BlockRange> deleted_ranges;
  for (const BlockRange& claim : merge_ranges(std::move(claims))) {
    for (std::uint64_t id = claim.first; id < claim.get_end();) {
      std::uint64_t end_id = claim.get_end();
      if (const auto bound = bounds.upper_bound(id); bound != bounds.end()) {
        end_id = std::min(end_id, *bound);
      }
      if (const auto volume = cache.get_volumes().lower_bound(id);
          volume != cache.get_volumes().end()) {
        end_id = std::min(end_id, std::max(volume->first, id + 1));
      }
      if (cache.is_volume_deleted(id)) {
        deleted_ranges.push_back({id, end_id - id});
      }
      id = end_id;
    }
  }
  proto::ConfirmDeletionsResponse response;
  for (const BlockRange& deleted : merge_ranges(std::move(deleted_ranges))) {
    proto::DeletedVolumeRange& range = *response.add_ranges();
    range.set_first_volume_id(deleted.first);
    range.set_last_volume_id(deleted.get_end() - 1);
  }
  return response;
}

}  // namespace twinblk
