// Runs scenarios one after another on one simulated fleet, and prints each figure on a line.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "base/probe.h"
#include "fleet/meters.h"
#include "fleet/scenarios.h"

// Read by jemalloc. Huge pages make a run a third faster, because its time goes to cache misses.
extern "C" const char* const malloc_conf = "thp:always,metadata_thp:always";

namespace twinblk {
namespace {

void add_fleet_options(CLI::App& app, FleetOptions& options) {
  const auto add_count = [&](const char* name, auto& value, const char* description) {
    return app.add_option(name, value, description)->check(CLI::PositiveNumber)->take_last();
  };
  const auto add_size = [&](const char* name, std::uint64_t& value, const char* description) {
    add_count(name, value, description)->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  };
  app.add_option("--seed", options.seed, "Determines the run, unless CPU time is measured");
  app.add_flag("--small-destage-bursts", options.has_small_destage_bursts, "For rack-loss");
  add_count("--destage-delay-ms", options.destage_delay_ms, "rack-loss needs a long one");
  add_count("--hosts", options.host_count, "Hosts");
  add_count("--rack-hosts", options.rack_host_count, "Hosts in each rack");
  add_count("--storage-nodes", options.storage_count, "Storage nodes");
  add_count("--rack-storage-nodes", options.rack_storage_count, "Storage nodes in each rack");
  add_count("--drives", options.drive_count, "Drives of each storage node");
  add_count("--managers", options.manager_count, "Managers");
  add_count("--volumes", options.volume_count, "Attached volumes");
  add_count("--burst-volumes", options.burst_volume_count, "Volumes of a burst");
  add_count("--paid-iops", options.paid_iops, "Of each volume");
  app.add_option("--background-iops", options.background_iops, "The load of each volume")
      ->check(CLI::NonNegativeNumber)
      ->take_last();
  add_count("--observed-volumes", options.observed_volume_count, "Volumes at their paid rate");
  add_size("--cache-size", options.cache_size_bytes, "Of each host");
  add_size("--rack-dirty-size", options.rack_dirty_bytes, "Dirty data with a copy in one rack");
  add_count("--dirty-fraction", options.dirty_fraction, "As in a host's configuration");
  add_size("--storage-size", options.node_stored_bytes, "What fits on a storage node");
  add_size("--boot-size", options.boot_bytes, "What each VM reads to boot");
  add_size("--link-rate", options.link_bytes_per_second, "Bytes per second in each direction");
  add_size("--cache-rate", options.cache_bytes_per_second, "Bytes per second of a cache device");
  add_count("--storage-iops", options.storage_iops, "Of each storage device, at up to 16 KiB");
  add_count("--rate-divisor", options.rate_divisor, "Divides the link and device rates");
  add_count("--round-trip-us", options.round_trip_us, "Added to that of the network and of etcd");
  add_count("--manager-event-us", options.manager_event_us, "CPU time of each event");
  app.add_flag("!--model-setup", options.is_setup_free,
               "Model the control plane while the fleet is set up");
  app.add_flag("--measure-cpu", options.is_cpu_measured,
               "Add the managers' real CPU time to their modelled time");
}

int run_simulation(int argument_count, char** argument_values) {
  FleetOptions options{.is_printing = true};
  std::vector<std::string> scenarios;
  int verbosity = 0;
  CLI::App app(
      "Runs the production code at fleet size in virtual time. See docs/reference/scaling.md.");
  app.option_defaults()->always_capture_default();
  app.add_option("scenario", scenarios, "They run in this order")
      ->required()
      ->check(CLI::IsMember(get_fleet_scenarios()));
  add_fleet_options(app, options);
  app.add_flag("-v,--verbose", verbosity, "Log warnings; twice, all events");
  CLI11_PARSE(app, argument_count, argument_values);
  if (options.host_count < 3 * options.rack_host_count ||
      options.storage_count < 3 * options.rack_storage_count) {
    fmt::print(stderr, "the scenarios need at least 3 racks of hosts and 3 of storage nodes\n");
    return 2;
  }
  constexpr std::array kLevels{spdlog::level::off, spdlog::level::warn, spdlog::level::debug};
  spdlog::set_level(kLevels.at(static_cast<std::size_t>(std::clamp(verbosity, 0, 2))));

  Fleet fleet(options);
  std::map<std::string, std::uint64_t> probe_counts;
  const auto run_section = [&](const std::string& name, const std::function<void(Fleet&)>& run) {
    const auto start_time = std::chrono::steady_clock::now();
    fleet.start_section(name);
    run(fleet);
    for (const auto& [probe, count] : get_probe_counts()) {
      if (const std::uint64_t previous = std::exchange(probe_counts[probe], count);
          count > previous) {
        fleet.record_figure("probe." + probe, static_cast<double>(count - previous));
      }
    }
    fleet.record_figure("simulator.resident_bytes", static_cast<double>(read_resident_bytes()));
    fleet.record_figure("simulator.virtual_time_s", to_seconds(fleet.get_time()));
    fleet.record_figure("simulator.real_time_s",
                        to_seconds(std::chrono::steady_clock::now() - start_time));
  };
  run_section("setup", &Fleet::start_fleet);
  for (const std::string& name : scenarios) {
    run_section(name, get_fleet_scenarios().at(name));
  }
  fmt::print("failures={}\n", fleet.get_failures().size());
  std::fflush(stdout);
  // Destroying millions of objects would take longer than some scenarios.
  std::_Exit(fleet.get_failures().empty() ? 0 : 1);
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** argument_values) {
  return twinblk::run_simulation(argument_count, argument_values);
}
