#include <future>

#include "app/bench/floor/floor_probe.h"
#include "app/cli/commands.h"
#include "app/cli/output.h"

namespace twinblk {
namespace {

Json convert_to_json(const FloorLatency& latency) {
  return {{"p50_us", latency.p50_us},
          {"p90_us", latency.p90_us},
          {"p99_us", latency.p99_us},
          {"p999_us", latency.p999_us},
          {"max_us", latency.max_us}};
}

// The probe cannot be cancelled, so after a timeout its thread ends with the process.
Result<FloorResult> run_with_timeout(const FloorOptions& options, Duration timeout) {
  const ProgressLine progress("measuring");
  std::packaged_task probe([options] { return run_floor_probe(options); });
  std::future<Result<FloorResult>> result = probe.get_future();
  std::thread(std::move(probe)).detach();
  if (result.wait_for(timeout) == std::future_status::timeout) {
    return make_error(ErrorCode::kTimeout, "timed out; lower --writes or raise --timeout");
  }
  return result.get();
}

Status measure_floor(const Invocation& invocation, const FloorOptions& options) {
  const Result<FloorResult> result = run_with_timeout(options, invocation.timeout);
  RETURN_IF_ERROR(result);
  const char* medium = result->is_memory_backed ? "tmpfs" : "disk";
  Json value{{"medium", medium}, {"write_count", options.write_count}};
  Json rows = Json::array();
  for (const auto& [name, latency] :
       {std::pair("single_write", result->single_write), std::pair("sleeping", result->sleeping),
        std::pair("polling", result->polling)}) {
    value[name] = convert_to_json(latency);
    rows.push_back(value[name]);
    rows.back()["path"] = name;
  }
  return print_result(
      invocation, value,
      fmt::format("Durable 4 KiB writes at depth 1 on {}. single_write has one copy and no socket; "
                  "the others\nhave two copies and the client's socket, with threads that sleep or "
                  "poll.\n{}",
                  medium,
                  format_table(rows, {"path", "p50_us", "p90_us", "p99_us", "p999_us", "max_us"})));
}

}  // namespace

void add_floor_command(Command root) {
  const auto options = std::make_shared<FloorOptions>(FloorOptions{.directory = "."});
  const Command command = root.add_command(
      {"floor", "Measure the minimum latency of a two-copy durable write on this machine",
       "floor /var/tmp", std::chrono::minutes(5)},
      [=](const Invocation& invocation) { return measure_floor(invocation, *options); });
  command.add_value({"DIR", "", "Receives two temporary files of 16 MiB (default: .)"}, parse_text,
                    options->directory);
  command.add_value({"--writes", "N", "The writes of each measurement (default: 5000)"},
                    make_integer_parser(1, 10'000'000), options->write_count);
}

}  // namespace twinblk
