#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "manager/context.h"
#include "proto/control.pb.h"

namespace twinblk {

struct ShardId {
  std::string node_name;
  std::uint32_t shard_index = 0;

  auto operator<=>(const ShardId&) const = default;
};

// The answers of a set of shards at one time. A shard that is not a host has an empty report.
using FleetSurvey = std::map<ShardId, Result<proto::HostReport>>;

// The shards of the hosts that `volume` names.
std::set<ShardId> list_volume_shards(const MetadataCache& cache, const proto::VolumeRecord& volume);

// Asks hosts for their report of `volume_id` (zero selects all) and pings other nodes, in parallel.
// The result has an entry for each of `shards`. Meanwhile `unanswered_shards`, unless it is null,
// has those that were asked and have not answered.
Future<FleetSurvey> survey_shards(ManagerContext& context, std::set<ShardId> shards,
                                  std::uint64_t volume_id,
                                  std::set<ShardId>* unanswered_shards = nullptr);

// Lets the pages of one listing share the hosts' reports. A page of 1,000 volumes names most hosts
// of a fleet, so a survey for each page would be quadratic.
class PagedSurvey {
 public:
  // The result has an entry for each of `shards`. For a first page, all of them are new.
  Future<std::shared_ptr<const FleetSurvey>> survey_page(ManagerContext& context,
                                                         std::set<ShardId> shards,
                                                         bool is_first_page);

 private:
  std::shared_ptr<FleetSurvey> survey_;
  TimePoint expiry_;
};

}  // namespace twinblk
