// The guests and the operator of bench/fleet.py; docs/design/testing.md. Both read a JSON array
// on standard input, and print it with each element's outcome added. `delay` is for storms.py.

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "app/daemon/daemons.h"
#include "fleet/client/bulk_operator.h"
#include "fleet/client/delay_proxy.h"
#include "fleet/client/light_guest.h"

namespace twinblk {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BulkOperation, type, volume, host, image,
                                                size_bytes, paid_iops, is_forced, begin_ns, end_ns,
                                                error)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HistoryFile, volume, host, clock)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GuestPlan, header, socket_pattern, history_path, writer_name,
                                   size_bytes, iops, should_scan, start_ns, end_ns, deadline_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GuestResult, first_write_end_ns, first_write_latency_ns,
                                   scan_end_ns, max_latency_ns, connection_count, error_count,
                                   reply_counts)

namespace {

using Json = nlohmann::json;

Result<Json> run_operator(const Json& input, const std::string& config_path,
                          std::size_t client_count, std::int64_t start_ns) {
  const Result<ClientConfig> config = load_client_config(config_path);
  RETURN_IF_ERROR(config);
  auto operations = input.get<std::vector<BulkOperation>>();
  RETURN_IF_ERROR(run_bulk_operations(*config, client_count, start_ns, operations));
  return Json(operations);
}

Json run_load(Json input) {
  LatencyHistograms write_latencies;
  std::list<LightGuest> guests;
  for (const Json& plan : input) {
    guests.emplace_back(plan.get<GuestPlan>(), write_latencies);
  }
  run_guests(guests);
  std::size_t index = 0;
  for (const LightGuest& guest : guests) {
    input[index++].update(Json(guest.get_result()));
  }
  return {{"guests", std::move(input)}, {"write_latencies", write_latencies}};
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Drives thousands of volumes from one process");
  app.require_subcommand(1);
  std::string config_path;
  std::size_t client_count = 1;
  std::int64_t start_ns = 0;
  CLI::App& operate = *app.add_subcommand("operate", "Call the operator API");
  operate.add_option("--config", config_path)->required();
  operate.add_option("--clients", client_count)->check(CLI::PositiveNumber);
  operate.add_option("--start-ns", start_ns);
  const CLI::App& load = *app.add_subcommand("load", "Run guests");
  std::string device_name;
  std::int64_t delay_us = 0;
  CLI::App& delay = *app.add_subcommand("delay", "Delay the packets of a TUN device");
  delay.add_option("--device", device_name)->required();
  delay.add_option("--delay-us", delay_us)->required()->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);

  if (delay.parsed()) {
    fmt::print(stderr, "fleet_client: {}\n",
               run_delay_proxy(device_name, std::chrono::microseconds(delay_us)));
    return 1;
  }
  raise_file_limit();
  const Json input = Json::parse(std::cin);
  const Result<Json> output = load.parsed()
                                  ? Result<Json>(run_load(input))
                                  : run_operator(input, config_path, client_count, start_ns);
  if (!output.is_ok()) {
    fmt::print(stderr, "fleet_client: {}\n", output.get_status());
    return 1;
  }
  fmt::print("{}\n", output->dump());
  return 0;
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  try {
    return twinblk::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "fleet_client: " << error.what() << "\n";
    return 2;
  }
}
