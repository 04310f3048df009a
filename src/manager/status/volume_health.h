#pragma once

#include <string>

#include "manager/context.h"
#include "manager/placement/redundancy_report.h"
#include "manager/status/fleet_survey.h"
#include "proto/control.pb.h"

namespace twinblk {

struct VolumeHealth {
  RedundancyLevel level = RedundancyLevel::kOk;
  std::string migration_nbd_socket_path;  // On the open migration's host that is not attached.
  std::string problem;                    // The worst one; empty if level is kOk.
  // The lease holder refuses I/O, or any host would have to (I10).
  bool is_refused = false;
  // The manager may be cut off from the volume's hosts, so is_refused covers only the record.
  bool has_partial_view = false;
  bool has_holder_report = false;
  proto::VolumeReport holder_report;
};

// The shards whose silence makes the volume appear to have lost its dirty data. Pass them to
// verify_visibility().
std::set<ShardId> list_decisive_shards(const MetadataCache& cache, const FleetSurvey& survey,
                                       const proto::VolumeRecord& volume);

// The level is kOk only if the survey shows that all dirty data has two verified copies. Silent
// hosts make a volume refused only if `visibility`, the result of verify_visibility(), is OK.
VolumeHealth assess_volume(const MetadataCache& cache, const FleetSurvey& survey,
                           const proto::VolumeRecord& volume, const Status& visibility);

// Surveys the hosts that the volume names, and assesses it. `probes_all_silent_hosts` also sets
// has_partial_view for a host that decides no refusal, which takes a second if it is down.
Future<VolumeHealth> check_volume_health(ManagerContext& context, proto::VolumeRecord volume,
                                         bool probes_all_silent_hosts = false);

}  // namespace twinblk
