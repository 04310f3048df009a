// The part of FaultInjector that rolls nodes back, upgrades them and finalizes the upgrade.

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "support/faults/fault_injector.h"

namespace twinblk {

using namespace std::chrono_literals;

// Each finalization races a rollback, and the other faults.
Future<> FaultInjector::run_upgrade() {
  co_await loop_.sleep_for(random_.generate_duration(0s, 5s));
  while (is_injecting_ && !is_finalization_confirmed_) {
    SimulatedNode& node = choose_node_with_devices();
    Future<> rollback = random_.generate_bool(0.6) ? install_release(node, kPreviousRelease)
                                                   : Future<>::make_ready();
    co_await loop_.sleep_for(random_.generate_duration(0s, random_.generate_bool(0.5) ? 20ms : 2s));
    co_await attempt_finalization();
    co_await rollback;
    co_await loop_.sleep_for(random_.generate_duration(0s, 2s));
    co_await install_release(node, kCurrentRelease);
  }
}

// An upgrade waits until the earlier program may be stopped, or the faults end.
Future<> FaultInjector::install_release(SimulatedNode& node, Release release) {
  spdlog::info("operator: installing {} on {}", get_release_name(release), node.name);
  node.installed_release = release;
  while (node.process && cluster_.get_cluster_version(node).get_program_release() != release) {
    // An earlier program in a finalized cluster has never served.
    const bool is_refused =
        release == kCurrentRelease && cluster_.read_cluster_release() == release;
    if (is_refused) {
      COUNT_PROBE("fault.rollback_raced_finalization");
      cluster_.crash_node(node, CrashMode::kProcessKill);
    } else {
      crash_if_permitted(node, CrashMode::kProcessKill);
    }
    if (!node.process) {
      co_await loop_.sleep_for(random_.generate_duration(1ms, 300ms));
      cluster_.start_node(node);
    } else if (release == kCurrentRelease && is_injecting_) {
      co_await loop_.sleep_for(200ms);
    } else {
      break;
    }
  }
}

Future<> FaultInjector::attempt_finalization() {
  spdlog::info("operator: finalizing the upgrade");
  const Result<admin::v1::UpgradeStatus> status = co_await cluster_.call_manager(
      &Manager::finalize_upgrade, admin::v1::FinalizeUpgradeRequest(), 3s);
  spdlog::info("operator: the finalization has ended: {}", status.get_status());
  is_finalization_confirmed_ = status.is_ok();
}

Status FaultInjector::check_cluster_version() {
  if (is_finalization_confirmed_ && cluster_.read_cluster_release() != kCurrentRelease) {
    return make_error(ErrorCode::kInternal, "a restore has lowered the cluster version");
  }
  return {};
}

}  // namespace twinblk
