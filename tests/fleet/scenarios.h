#pragma once

#include <functional>
#include <map>
#include <string>

#include "fleet/fleet.h"

// Each scenario takes a started, healthy fleet, records its figures and missed targets in it, and
// leaves it running. docs/reference/scaling.md describes them.

namespace twinblk {

// What fails while a burst of commands is in progress.
enum class ControlFault : std::uint8_t { kNone, kManager, kEtcdLeader };

void run_steady_state(Fleet& fleet);
void run_attach_burst(Fleet& fleet, ControlFault fault);
void run_migration_burst(Fleet& fleet, ControlFault fault);
void run_fleet_restart(Fleet& fleet);
void run_rack_loss(Fleet& fleet);
void run_rack_flapping(Fleet& fleet);
void run_storage_loss(Fleet& fleet, bool is_whole_rack);
// Fills the storage nodes with the records of units first. It needs exactly three of them.
void run_storage_restart(Fleet& fleet);
void run_boot_burst(Fleet& fleet, bool has_shared_image);

// By the name that the command line uses.
const std::map<std::string, std::function<void(Fleet&)>>& get_fleet_scenarios();

}  // namespace twinblk
