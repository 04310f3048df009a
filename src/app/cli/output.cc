#include "app/cli/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

namespace twinblk {
namespace {

using Row = std::vector<std::string>;

std::string align_columns(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(row.size());
    for (std::size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      text += fmt::format("{:{}}  ", row[index], widths[index]);
    }
    text += row.back() + "\n";
  }
  return text;
}

// format_field() prints the unit, so the label omits it.
std::string make_label(const std::string& key) {
  return std::string(absl::StripSuffix(key, "_bytes"));
}

}  // namespace

Status print_result(const Invocation& invocation, const Json& value, std::string_view text) {
  if (invocation.is_json) {
    fmt::print("{}\n", value.dump(2, ' ', false, Json::error_handler_t::replace));
  } else {
    fmt::print("{}", text);
  }
  return {};
}

Json make_nullable(const std::string& text) { return text.empty() ? Json() : Json(text); }

std::string format_field(const Json& object, const std::string& key) {
  const Json& value = object.at(key);
  if (value.is_null()) {
    return "-";
  }
  if (value.is_number_float()) {
    return fmt::format("{:.1f}", value.get<double>());
  }
  if (key.ends_with("_bytes")) {
    return format_size(value.get<std::uint64_t>());
  }
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_fields(const Json& object) {
  std::vector<Row> rows;
  for (const auto& field : object.items()) {
    rows.push_back({make_label(field.key()), format_field(object, field.key())});
  }
  return align_columns(rows);
}

std::string format_table(const Json& objects, const std::vector<std::string>& keys) {
  std::vector<Row> rows(objects.size() + 1);
  for (const std::string& key : keys) {
    rows[0].push_back(absl::AsciiStrToUpper(make_label(key)));
    for (std::size_t index = 0; index < objects.size(); ++index) {
      rows[index + 1].push_back(format_field(objects[index], key));
    }
  }
  return align_columns(rows);
}

std::string quote_for_shell(std::string_view text) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(static_cast<unsigned char>(character)) ||
           std::string_view("+,-./:=@_").find(character) != std::string_view::npos;
  };
  if (!text.empty() && std::ranges::all_of(text, is_plain)) {
    return std::string(text);
  }
  return "'" + absl::StrReplaceAll(std::string(text), {{"'", "'\\''"}}) + "'";
}

ProgressLine::ProgressLine(std::string text) : text_(std::move(text)) {
  if (::isatty(STDERR_FILENO) != 0) {
    thread_ = std::jthread([this](const std::stop_token& token) { redraw_until_stopped(token); });
  }
}

void ProgressLine::set_text(std::string_view text) {
  const std::scoped_lock lock(mutex_);
  text_ = text;
}

void ProgressLine::redraw_until_stopped(const std::stop_token& stop_token) {
  constexpr const char* kEraseLine = "\r\033[K";
  const auto start_time = std::chrono::steady_clock::now();
  std::condition_variable_any timer;
  std::unique_lock lock(mutex_);
  while (!timer.wait_for(lock, stop_token, std::chrono::milliseconds(250),
                         [&] { return stop_token.stop_requested(); })) {
    // A line that wraps could not be erased.
    winsize window{};
    ::ioctl(STDERR_FILENO, TIOCGWINSZ, &window);
    const std::string line = fmt::format(
        "[{} s] {}", (std::chrono::steady_clock::now() - start_time) / std::chrono::seconds(1),
        text_);
    std::fputs((kEraseLine + line.substr(0, window.ws_col > 0 ? window.ws_col - 1 : 79)).c_str(),
               stderr);
  }
  std::fputs(kEraseLine, stderr);
}

}  // namespace twinblk
