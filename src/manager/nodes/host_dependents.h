#pragma once

// What depends on a host besides the volumes whose records list it as attachment, holder or copy.

#include <string>
#include <vector>

#include "manager/context.h"

namespace twinblk {

// Returns null unless `host` is the witness of the volume's open fragment.
const proto::Fragment* find_witnessed_fragment(const proto::VolumeRecord& volume,
                                               const std::string& host);

// Moves what the witness `host` knows into the record of `volume`, and ends its role. It is for a
// volume whose lease holder does not open another fragment. It fails unless `host` answers.
Future<Status> release_witness(ManagerContext& context, proto::VolumeRecord volume,
                               std::string host);

// Describes each attached snapshot of `host`, and each unreadable record that may name it. Only an
// operator ends these.
std::vector<std::string> list_record_blockers(const ManagerContext& context,
                                              const std::string& host);

// Ends the exports through which backups read. Each continues through another host.
Future<Status> end_transfer_exports(ManagerContext& context, std::string host);

// The sums are those of the shards that answer.
struct HostSurvey {
  std::uint64_t log_cost_bytes = 0;
  std::uint64_t unstored_usage_count = 0;
  std::uint64_t unverified_volume_count = 0;
  bool has_unknown_log = false;  // A shard does not answer, or its cache device has failed.
};

Future<HostSurvey> survey_host(ManagerContext& context, std::string host);

// Empty if the host has no unstored usage.
std::string describe_unstored_usage(const HostSurvey& survey);
// For a host that no record names. Empty unless its log may have the writes of a volume whose
// record is unverified or not listed, or the evidence of their commit.
std::string describe_unrecorded_log(const ManagerContext& context, const HostSurvey& survey);

}  // namespace twinblk
