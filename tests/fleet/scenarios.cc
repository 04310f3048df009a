#include "fleet/scenarios.h"

namespace twinblk {

const std::map<std::string, std::function<void(Fleet&)>>& get_fleet_scenarios() {
  using std::placeholders::_1;
  static const std::map<std::string, std::function<void(Fleet&)>> scenarios{
      {"steady", run_steady_state},
      {"attach", std::bind(run_attach_burst, _1, ControlFault::kNone)},
      {"attach-manager-loss", std::bind(run_attach_burst, _1, ControlFault::kManager)},
      {"attach-etcd-loss", std::bind(run_attach_burst, _1, ControlFault::kEtcdLeader)},
      {"migrate", std::bind(run_migration_burst, _1, ControlFault::kNone)},
      {"migrate-manager-loss", std::bind(run_migration_burst, _1, ControlFault::kManager)},
      {"migrate-etcd-loss", std::bind(run_migration_burst, _1, ControlFault::kEtcdLeader)},
      {"restart", run_fleet_restart},
      {"rack-loss", run_rack_loss},
      {"storage-restart", run_storage_restart},
      {"rack-flap", run_rack_flapping},
      {"storage-loss", std::bind(run_storage_loss, _1, false)},
      {"storage-rack-loss", std::bind(run_storage_loss, _1, true)},
      {"boot-image", std::bind(run_boot_burst, _1, true)},
      {"boot-private", std::bind(run_boot_burst, _1, false)}};
  return scenarios;
}

}  // namespace twinblk
