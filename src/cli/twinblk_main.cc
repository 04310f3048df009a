#include "cli/command.h"
#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  twinblk::CommandLine command_line;
  twinblk::Command root = command_line.get_root();
  twinblk::add_cluster_commands(root);
  twinblk::add_volume_commands(root);
  twinblk::add_fleet_commands(root);
  twinblk::add_benchmark_command(root);
  twinblk::add_floor_command(root);
  twinblk::add_certificate_commands(root);
  twinblk::add_daemon_commands(root);
  return command_line.run(argument_count, arguments);
}
