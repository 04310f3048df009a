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
// volume whose lease holder does not open another fragment. It fails if `host` does not answer.
Future<Status> release_witness(ManagerContext& context, proto::VolumeRecord volume,
                               std::string host);

// Describes each attached snapshot of `host`, and each unreadable record that may name it. Only an
// operator ends these.
std::vector<std::string> list_record_blockers(const ManagerContext& context,
                                              const std::string& host);

// Ends the exports through which backups read. Each continues through another host.
Future<Status> end_transfer_exports(ManagerContext& context, std::string host);

// Sums up the log costs and the unstored usage of the shards of `host` that answer.
Future<proto::HostReport> survey_host(ManagerContext& context, std::string host);

// Empty if the result of survey_host() has no unstored usage.
std::string describe_unstored_usage(const proto::HostReport& report);
// For a host that no record names. Empty unless its log may have the writes of a volume whose
// record is unverified or not listed.
std::string describe_unrecorded_log(const ManagerContext& context, const proto::HostReport& report);

}  // namespace twinblk
