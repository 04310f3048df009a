#pragma once

#include <string>
#include <vector>

#include "manager/status/fleet_survey.h"
#include "metadata/placement/group_table.h"

namespace twinblk {

// Describes the faulty links to storage nodes that answered `survey` although a host has reported
// one of their drives. That host and two others test the link now, so a repaired one is not listed.
// `survey` and `table` are not used after the first suspension.
Future<std::vector<std::string>> diagnose_storage_links(ManagerContext& context,
                                                        const FleetSurvey& survey,
                                                        const stripe::GroupTable& table);

}  // namespace twinblk
