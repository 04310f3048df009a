#pragma once

#include "app/cli/command.h"

namespace twinblk {

// The default of a command that reads or copies a whole volume.
inline constexpr Duration kCopyTimeout = std::chrono::hours(1);

void add_backup_commands(Command root);
void add_benchmark_command(Command root);
void add_certificate_commands(Command root);
void add_cluster_commands(Command root);
void add_daemon_commands(Command root);
void add_drive_commands(Command root);
void add_fleet_commands(Command root);
void add_mapping_commands(Command volume_group);
void add_key_commands(Command root);
void add_metadata_commands(Command root);
void add_floor_command(Command root);
void add_image_commands(Command root);
void add_schedule_commands(Command root);
void add_snapshot_commands(Command root);
void add_stop_check_command(Command node_group);
void add_top_command(Command root);
void add_upgrade_commands(Command root);
void add_volume_check_command(Command volume_group);
void add_volume_commands(Command root);
void add_volume_transfer_commands(Command volume_group);

}  // namespace twinblk
