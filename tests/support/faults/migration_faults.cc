// The part of FaultInjector that migrates a volume, with cancels and faults in every phase.

#include <spdlog/spdlog.h>

#include <array>
#include <tuple>

#include "base/probe.h"
#include "support/cluster/simulated_migration.h"
#include "support/faults/fault_injector.h"

namespace twinblk {

using namespace std::chrono_literals;

// The first two ranges fall inside a move, and the others between the timers of a migration.
Future<> FaultInjector::sleep_between_migration_steps() {
  const std::array<Duration, 5> limits{1ms, 10ms, 300ms, 300ms, 3s};
  return loop_.sleep_for(random_.generate_duration(0s, random_.choose_element(limits)));
}

Future<> FaultInjector::disturb_migration(std::string source, std::string destination) {
  const std::array<std::string, 3> names{source, destination, choose_node(NodeType::kHost).name};
  SimulatedNode& node = cluster_.get_node(random_.choose_element(names));
  const std::uint64_t failure_type = random_.generate_below(4);
  co_await loop_.sleep_for(random_.generate_duration(0s, 3ms));
  COUNT_PROBE("fault.disturb_migration");
  if (failure_type < 2) {
    std::vector<SimulatedNode*> nodes{&node};
    co_await crash_and_restart(std::move(nodes), choose_crash_mode());
  } else if (failure_type == 2) {
    cluster_.set_paused(node, true);
    co_await sleep_for_fault_duration();
    cluster_.set_paused(node, false);
  } else {
    spdlog::info("fault: isolating {}", node.name);
    cluster_.get_fabric().set_isolated(node.name, true);
    co_await sleep_for_fault_duration();
    cluster_.get_fabric().set_isolated(node.name, false);
  }
}

Future<> FaultInjector::migrate_volume() {
  VolumeWorkload& volume = choose_volume();
  const std::string source = volume.get_attached_host();
  const std::string destination = choose_node(NodeType::kHost).name;
  if (source.empty() || source == destination) {
    co_return;
  }
  COUNT_PROBE("fault.migrate_volume");
  const auto begin_step = [&] {
    volume.start_burst();
    if (random_.generate_bool(0.12)) {
      tasks_.add_task(disturb_migration(source, destination));
    }
  };
  // A short timeout abandons a command midway.
  const auto choose_timeout = [&] {
    return random_.generate_bool(0.1) ? random_.generate_duration(1ms, 200ms) : 10s;
  };
  SimulatedMigration migration(volume, destination);
  begin_step();
  std::ignore = co_await migration.prepare_destination(choose_timeout());
  co_await sleep_between_migration_steps();
  migration.verify_not_moved();

  if (random_.generate_bool(0.85)) {
    // A source that keeps writing stands for two running copies of one virtual machine.
    if (random_.generate_bool(0.7)) {
      volume.set_writing(source, false);
      co_await sleep_between_migration_steps();
    }
    begin_step();
    const std::uint64_t trigger = random_.generate_below(4);
    if (trigger == 0) {
      std::ignore = co_await migration.commit_migration(choose_timeout());
    } else if (trigger == 1) {
      volume.start_ring(destination);
    } else {
      volume.set_writing(destination, true);
    }
    co_await sleep_between_migration_steps();
    if (random_.generate_bool(0.6)) {
      volume.set_writing(destination, true);
      begin_step();
      co_await sleep_between_migration_steps();
    }
    if (random_.generate_bool(0.5)) {
      begin_step();
      volume.set_writing(source, random_.generate_bool(0.6));
      volume.start_ring(source);
      co_await sleep_between_migration_steps();
    }
  }
  // An open migration is left for a later forced attach or detach.
  if (random_.generate_bool(0.9)) {
    begin_step();
    std::ignore = co_await migration.settle_migration(choose_timeout());
  }
}

}  // namespace twinblk
