#include <cstdlib>
#include <string_view>

#include "app/cli/command.h"
#include "app/cli/commands.h"
#include "host/frontend/vhost_user/holder/connection_holder.h"
#include "host/frontend/vhost_user/holder/holder_supervisor.h"

// Read by jemalloc. By default it returns each buffer of 8 MiB or more to the kernel when it is
// freed, so a large request faults in all of its pages (journal/decisions/partial-writes.md). Its
// default slab for 4 KiB holds one buffer, and its thread cache omits large ones. For huge pages,
// see reserve_thread_heap().
const char* malloc_conf = "oversize_threshold:0,slab_sizes:4096-14336:64,tcache_max:262144";

int main(int argument_count, char** arguments) {
  if (std::string_view(arguments[0]) == twinblk::vhost_user::kHolderProgramName) {
    twinblk::vhost_user::run_connection_holder();
    std::_Exit(0);
  }
  // gRPC's own resolver waits for DNS even if /etc/hosts has the name, and then exceeds every RPC
  // timeout while DNS is down. Only the environment selects getaddrinfo. No thread exists yet.
  setenv("GRPC_DNS_RESOLVER", "native", 0);  // NOLINT(concurrency-mt-unsafe)
  twinblk::CommandLine command_line;
  twinblk::Command root = command_line.get_root();
  twinblk::add_cluster_commands(root);
  twinblk::add_volume_commands(root);
  twinblk::add_snapshot_commands(root);
  twinblk::add_schedule_commands(root);
  twinblk::add_backup_commands(root);
  twinblk::add_image_commands(root);
  twinblk::add_fleet_commands(root);
  twinblk::add_drive_commands(root);
  twinblk::add_upgrade_commands(root);
  twinblk::add_top_command(root);
  twinblk::add_metadata_commands(root);
  twinblk::add_benchmark_command(root);
  twinblk::add_floor_command(root);
  twinblk::add_certificate_commands(root);
  twinblk::add_key_commands(root);
  twinblk::add_daemon_commands(root);
  return command_line.run(argument_count, arguments);
}
