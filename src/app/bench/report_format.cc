#include <nlohmann/json.hpp>

#include "app/bench/benchmark.h"

namespace twinblk {
namespace {

using Json = nlohmann::ordered_json;

std::string_view get_group_name(VolumeGroup group) {
  return group == VolumeGroup::kMeasured ? "measured" : "other_hosts";
}

std::string format_latency_row(std::string_view name, const LatencySummary& latency) {
  return fmt::format("  {:<16}{:>10}{:>11.1f}{:>11.1f}{:>11.1f}{:>11.1f}{:>11.1f}\n", name,
                     latency.count, latency.p50_us, latency.p90_us, latency.p99_us, latency.p999_us,
                     latency.max_us);
}

std::string format_volume_row(const VolumeReport& volume) {
  const bool has_paid_rate = volume.paid_iops > 0;
  return fmt::format(
      "  {:<24}{:>9}{:>10.0f}{:>10.0f}{:>13.1f}%{:>14}\n", volume.name,
      has_paid_rate ? fmt::format("{:.0f}", volume.paid_iops) : "-", volume.offered_paid_iops,
      volume.achieved_paid_iops, 100 * volume.worst_window_of_offered,
      has_paid_rate ? fmt::format("{:.1f}%", 100 * volume.worst_window_of_paid) : "-");
}

std::string format_group(const GroupReport& group) {
  std::string text = fmt::format("\nGroup {}\n", get_group_name(group.group));
  text += fmt::format("  offered   {:>9.0f} requests/s {:>9.0f} paid I/Os/s\n",
                      group.offered_requests_per_second, group.offered_paid_iops);
  text += fmt::format("  achieved  {:>9.0f} requests/s {:>9.0f} paid I/Os/s {:>9.1f} MiB/s\n",
                      group.achieved_requests_per_second, group.achieved_paid_iops,
                      group.achieved_bytes_per_second / kMiB);
  text += fmt::format(
      "  errors {}, verified reads {}, wrong reads {}, torn reads {}, unsent requests {}, ",
      group.error_count, group.verified_read_count, group.wrong_read_count, group.torn_read_count,
      group.unsent_request_count);
  text += fmt::format("verified at the end {} MiB\n\n", group.verified_bytes / kMiB);
  text += fmt::format("  {:<16}{:>10}{:>11}{:>11}{:>11}{:>11}{:>11}\n", "latency (us)", "count",
                      "p50", "p90", "p99", "p99.9", "max");
  text += format_latency_row("4 KiB writes", group.write_4k);
  text += format_latency_row("writes > 16 KiB", group.write_large);
  text += format_latency_row("all writes", group.write);
  text += format_latency_row("reads", group.read);
  text += format_latency_row("scheduling lag", group.scheduling_lag);
  text += fmt::format("\n  {:<24}{:>29}{:>28}\n", "", "paid I/Os/s", "worst one-second window");
  text += fmt::format("  {:<24}{:>9}{:>10}{:>10}{:>14}{:>14}\n", "volume", "paid", "offered",
                      "achieved", "of offered", "of paid");
  for (const VolumeReport& volume : group.volumes) {
    text += format_volume_row(volume);
  }
  return text;
}

Json convert_latency(const LatencySummary& latency) {
  return {{"count", latency.count},   {"p50_us", latency.p50_us},   {"p90_us", latency.p90_us},
          {"p99_us", latency.p99_us}, {"p999_us", latency.p999_us}, {"max_us", latency.max_us}};
}

// The scheduled, sent and completed time of each request follow each other.
Json convert_samples(const std::vector<RequestSample>& samples) {
  Json times = Json::array();
  for (const RequestSample& sample : samples) {
    for (const TimePoint time : {sample.scheduled_time, sample.sent_time, sample.completed_time}) {
      times.push_back(time.time_since_epoch() / std::chrono::microseconds(1));
    }
  }
  return times;
}

Json convert_group(const GroupReport& group) {
  Json volumes = Json::array();
  for (const VolumeReport& volume : group.volumes) {
    volumes.push_back({{"name", volume.name},
                       {"paid_iops", volume.paid_iops},
                       {"offered_paid_iops", volume.offered_paid_iops},
                       {"achieved_paid_iops", volume.achieved_paid_iops},
                       {"worst_window_of_offered", volume.worst_window_of_offered},
                       {"worst_window_of_paid",
                        volume.paid_iops > 0 ? Json(volume.worst_window_of_paid) : Json()},
                       {"write_backlog_us", volume.write_backlog_us},
                       {"write_4k", convert_latency(volume.write_4k)},
                       {"write", convert_latency(volume.write)},
                       {"read", convert_latency(volume.read)},
                       {"window_paid_iops", volume.window_paid_iops},
                       {"prefill_seconds", volume.prefill_seconds},
                       {"verification_seconds", volume.verification_seconds},
                       {"write_samples_us", convert_samples(volume.write_samples)}});
  }
  return {{"group", get_group_name(group.group)},
          {"offered_requests_per_second", group.offered_requests_per_second},
          {"achieved_requests_per_second", group.achieved_requests_per_second},
          {"offered_paid_iops", group.offered_paid_iops},
          {"achieved_paid_iops", group.achieved_paid_iops},
          {"achieved_bytes_per_second", group.achieved_bytes_per_second},
          {"error_count", group.error_count},
          {"verified_read_count", group.verified_read_count},
          {"wrong_read_count", group.wrong_read_count},
          {"torn_read_count", group.torn_read_count},
          {"unsent_request_count", group.unsent_request_count},
          {"verified_bytes", group.verified_bytes},
          {"write_4k", convert_latency(group.write_4k)},
          {"write_large", convert_latency(group.write_large)},
          {"write", convert_latency(group.write)},
          {"read", convert_latency(group.read)},
          {"scheduling_lag", convert_latency(group.scheduling_lag)},
          {"volumes", std::move(volumes)}};
}

}  // namespace

std::string format_report_as_text(const BenchmarkReport& report) {
  std::string text =
      fmt::format("Measured for {:g} s; generator threads: {}, {}\n", report.duration_seconds,
                  report.thread_count, report.is_polling ? "polling" : "sleeping");
  for (const GroupReport& group : report.groups) {
    text += format_group(group);
  }
  text += report.is_correct() ? "\nEvery read was correct.\n" : "\nFAILED. The first failures:\n";
  for (const std::string& failure : report.failures) {
    text += fmt::format("  {}\n", failure);
  }
  return text;
}

std::string format_report_as_json(const BenchmarkReport& report) {
  Json groups = Json::array();
  for (const GroupReport& group : report.groups) {
    groups.push_back(convert_group(group));
  }
  const Json json = {
      {"is_correct", report.is_correct()},   {"duration_seconds", report.duration_seconds},
      {"thread_count", report.thread_count}, {"is_polling", report.is_polling},
      {"groups", std::move(groups)},         {"failures", report.failures}};
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace twinblk
