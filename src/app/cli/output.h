#pragma once

#include <condition_variable>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "app/cli/command.h"

namespace twinblk {

using Json = nlohmann::ordered_json;

// Prints `value` if --json was given, and `text` otherwise.
Status print_result(const Invocation& invocation, const Json& value, std::string_view text);

// Converts an empty string to null.
Json make_nullable(const std::string& text);

// Formats null as "-", and a number whose key ends in "_bytes" as a size.
std::string format_field(const Json& object, const std::string& key);
// One aligned line for each key of `object`.
std::string format_fields(const Json& object);
// One aligned column for each of `keys`, and one row for each object of `objects`.
std::string format_table(const Json& objects, const std::vector<std::string>& keys);

// Quotes `text` as one word for a POSIX shell, if necessary.
std::string quote_for_shell(std::string_view text);

// If standard error is a terminal, shows a line of text with the elapsed time until it is
// destroyed. Short operations show nothing.
class ProgressLine {
 public:
  explicit ProgressLine(std::string text);

  void set_text(std::string_view text);

 private:
  void redraw_until_stopped(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::string text_;
  std::jthread thread_;
};

}  // namespace twinblk
