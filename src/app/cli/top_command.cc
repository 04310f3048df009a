#include <absl/strings/str_split.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"
#include "app/cli/volume_activity.h"

namespace twinblk {
namespace {

using namespace admin::v1;
using Request = ListBusiestVolumesRequest;
using Sample = ListBusiestVolumesResponse;

constexpr std::uint32_t kDefaultRowCount = 50;
constexpr std::size_t kHeaderLineCount = 4;
constexpr Duration kDefaultInterval = std::chrono::seconds(2);
// A sample asks every selected host, so a large fleet is sampled less often by default.
constexpr Duration kIntervalPerVolume = std::chrono::microseconds(200);

struct TopOptions {
  Request request;
  Duration interval{};
};

struct Column {
  std::string title;
  bool is_text = false;
  int drop_order = 0;  // A narrow terminal loses the highest first, and never zero.
  std::vector<std::string> cells;

  std::size_t get_width() const {
    std::size_t width = title.size();
    for (const std::string& cell : cells) {
      width = std::max(width, cell.size());
    }
    return width;
  }
};

Json convert_to_json(const Volume& volume) {
  Json result{{"name", volume.name()},
              {"host", volume.lease_holder()},
              {"delivered_iops", volume.delivered_iops()},
              {"paid_iops", volume.paid_iops()},
              {"dirty_bytes", volume.dirty_bytes()},
              {"throttle_reason", describe_throttling(volume)},
              {"problem", make_nullable(volume.problem())}};
  result.update(describe_activity(volume));
  return result;
}

std::string format_duration(std::uint64_t duration_us) {
  if (duration_us < 1000) {
    return duration_us == 0 ? "-" : fmt::format("{}us", duration_us);
  }
  const auto value = static_cast<double>(duration_us);
  return duration_us < 1'000'000 ? fmt::format("{:.1f}ms", value / 1e3)
                                 : fmt::format("{:.1f}s", value / 1e6);
}

std::vector<std::string> format_row(const Volume& volume) {
  const VolumeActivity& activity = volume.activity();
  const Json fields = convert_to_json(volume);
  const Json& hit_ratio = fields["hit_ratio"];
  return {volume.name(),
          volume.lease_holder(),
          std::to_string(volume.delivered_iops()),
          std::to_string(volume.paid_iops()),
          fmt::format("{}%", volume.delivered_iops() * 100 /
                                 std::max<std::uint64_t>(volume.paid_iops(), 1)),
          format_duration(activity.read_p50_us()),
          format_duration(activity.read_p99_us()),
          format_duration(activity.write_p50_us()),
          format_duration(activity.write_p99_us()),
          hit_ratio.is_null() ? "-" : fmt::format("{:.0f}%", 100 * hit_ratio.get<double>()),
          format_size(volume.dirty_bytes()),
          format_duration(activity.oldest_dirty_age_ms() * 1000),
          activity.slow_stage().empty() ? format_field(fields, "throttle_reason")
                                        : fmt::format("{} {}s", activity.slow_stage(),
                                                      activity.oldest_request_age_ms() / 1000)};
}

std::size_t get_table_width(const std::vector<Column>& columns) {
  std::size_t width = 0;
  for (const Column& column : columns) {
    width += column.get_width() + 2;
  }
  return width - 2;
}

// Drops the minor columns, and then shortens the names from the left, since they often differ only
// at the end.
void fit_columns(std::vector<Column>& columns, std::size_t max_width) {
  while (get_table_width(columns) > max_width) {
    const auto column = std::ranges::max_element(columns, {}, &Column::drop_order);
    if (column->drop_order == 0) {
      break;
    }
    columns.erase(column);
  }
  const std::size_t excess = std::max(get_table_width(columns), max_width) - max_width;
  const std::size_t name_width = std::max(columns[0].get_width(), excess + 8) - excess;
  for (std::string& name : columns[0].cells) {
    if (name.size() > name_width) {
      name = "<" + name.substr(name.size() - name_width + 1);
    }
  }
}

std::string format_sample(const Sample& sample, std::size_t max_width) {
  std::vector<Column> columns{{"VOLUME", true},  {"HOST", true, 1},   {"IOPS"},
                              {"PAID"},          {"USE", false, 2},   {"R_P50", false, 5},
                              {"R_P99"},         {"W_P50", false, 4}, {"W_P99"},
                              {"HIT"},           {"DIRTY"},           {"DIRTY_AGE", false, 3},
                              {"THROTTLE", true}};
  for (const Volume& volume : sample.volumes()) {
    std::vector<std::string> cells = format_row(volume);
    for (std::size_t index = 0; index < columns.size(); ++index) {
      columns[index].cells.push_back(std::move(cells[index]));
    }
  }
  fit_columns(columns, max_width);
  std::vector<std::string> lines(columns[0].cells.size() + 1);
  for (const Column& column : columns) {
    const std::size_t width = &column == &columns.back() ? 0 : column.get_width();
    for (std::size_t index = 0; index < lines.size(); ++index) {
      lines[index] += fmt::format(fmt::runtime(column.is_text ? "{}{:<{}}" : "{}{:>{}}"),
                                  lines[index].empty() ? "" : "  ",
                                  index == 0 ? column.title : column.cells[index - 1], width);
    }
  }
  return fmt::format("{} of {} active volumes; {} of {} paid IOPS; {} dirty\n{}{}\n{}\n",
                     sample.volumes_size(), sample.volume_count(), sample.delivered_iops(),
                     sample.paid_iops(), format_size(sample.dirty_bytes()),
                     sample.silent_hosts().empty() ? "" : "No answer from: ",
                     fmt::join(sample.silent_hosts(), ", "), fmt::join(lines, "\n"));
}

// Overwrites the screen in place, which does not flicker and needs no clean-up after Ctrl-C.
void draw_screen(const std::string& text, const winsize& window) {
  std::string screen = "\033[H";
  int line_count = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    if (++line_count < window.ws_row) {
      screen += "\033[K" + std::string(line.substr(0, window.ws_col)) + "\n";
    }
  }
  std::fputs((screen + "\033[J").c_str(), stdout);
  std::fflush(stdout);
}

Status show_live_samples(AdminClient& client, const TopOptions& options, Duration timeout) {
  for (bool is_first = true;; is_first = false) {
    winsize window{};
    if (::ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) != 0 || window.ws_col == 0) {
      window = {.ws_row = 24, .ws_col = 80};
    }
    Request request = options.request;
    const std::size_t row_count =
        std::max<std::size_t>(window.ws_row, kHeaderLineCount + 1) - kHeaderLineCount;
    if (request.limit() == 0 || request.limit() > row_count) {
      request.set_limit(static_cast<std::uint32_t>(row_count));
    }
    const Result<Sample> sample = client.call<Sample>(request, timeout);
    if (is_first) {
      RETURN_IF_ERROR(sample);
    }
    draw_screen(sample.is_ok() ? format_sample(*sample, window.ws_col)
                               : fmt::format("Retrying: {}", sample.get_status()),
                window);
    const auto volume_count =
        static_cast<Duration::rep>(sample.is_ok() ? sample->volume_count() : 0);
    const Duration interval = options.interval != Duration()
                                  ? options.interval
                                  : std::max(kDefaultInterval, volume_count * kIntervalPerVolume);
    std::this_thread::sleep_for(interval);
  }
}

Status run_top(const Invocation& invocation, TopOptions options) {
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  if (!invocation.is_json && ::isatty(STDOUT_FILENO) != 0) {
    return show_live_samples(*client, options, invocation.timeout);
  }
  if (options.request.limit() == 0) {
    options.request.set_limit(kDefaultRowCount);
  }
  const Result<Sample> sample = client->call<Sample>(options.request, invocation.timeout);
  RETURN_IF_ERROR(sample);
  Json volumes = Json::array();
  for (const Volume& volume : sample->volumes()) {
    volumes.push_back(convert_to_json(volume));
  }
  return print_result(invocation,
                      {{"volume_count", sample->volume_count()},
                       {"delivered_iops", sample->delivered_iops()},
                       {"paid_iops", sample->paid_iops()},
                       {"dirty_bytes", sample->dirty_bytes()},
                       {"silent_hosts", Json(sample->silent_hosts())},
                       {"volumes", volumes}},
                      format_sample(*sample, SIZE_MAX));
}

}  // namespace

void add_top_command(Command root) {
  const auto options = std::make_shared<TopOptions>();
  Request& request = options->request;
  const Command command = root.add_command(
      {"top", "Show the busiest volumes live until Ctrl-C, or once without a terminal",
       "top --host host0 --sort latency"},
      [options](const Invocation& invocation) { return run_top(invocation, *options); });
  command.add_value({"--host", "HOST", "Ask only this host"}, parse_name, *request.mutable_host());
  command.add_callback(
      {"--rows", "N", "Show at most this many volumes (default: a screenful, or 50)"},
      make_integer_parser(1, 1000),
      [&request](std::uint64_t count) { request.set_limit(static_cast<std::uint32_t>(count)); });
  command.add_callback({"--sort", "KEY", "iops (the default), latency or dirty"},
                       make_choice_parser({"iops", "latency", "dirty"}),
                       [&request](const std::string& key) {
                         request.set_order(key == "latency" ? Request::LATENCY
                                           : key == "dirty" ? Request::DIRTY
                                                            : Request::IOPS);
                       });
  command.add_value({"--interval", "SECONDS",
                     "The time between samples (default: 2, or 1 per 5,000 volumes if longer)"},
                    parse_seconds, options->interval);
}

}  // namespace twinblk
