#pragma once

#include "cli/command.h"

namespace twinblk {

void add_benchmark_command(Command root);
void add_certificate_commands(Command root);
void add_cluster_commands(Command root);
void add_daemon_commands(Command root);
void add_fleet_commands(Command root);
void add_metadata_commands(Command root);
void add_floor_command(Command root);
void add_image_commands(Command root);
void add_top_command(Command root);
void add_volume_commands(Command root);

}  // namespace twinblk
