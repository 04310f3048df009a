#include "faults/history_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "base/types.h"

namespace twinblk {
namespace {

using Fields = std::vector<absl::string_view>;

constexpr std::array kEventNames{"open",    "close", "read",         "write",     "zero",
                                 "success", "error", "attach-begin", "attach-end"};

bool parse_runs(const Fields& fields, std::size_t first_index, std::vector<ContentRun>& runs) {
  for (std::size_t index = first_index; index + 3 <= fields.size(); index += 3) {
    ContentRun& run = runs.emplace_back();
    if (!absl::SimpleAtoi(fields[index], &run.begin) ||
        !absl::SimpleAtoi(fields[index + 1], &run.end) ||
        !absl::SimpleAtoi(fields[index + 2], &run.content_id)) {
      return false;
    }
  }
  return (fields.size() - first_index) % 3 == 0;
}

bool parse_event(const Fields& fields, HistoryEvent& event) {
  if (fields.size() < 2 || !absl::SimpleAtoi(fields[0], &event.time_ns)) {
    return false;
  }
  const auto* const name = std::ranges::find(kEventNames, fields[1]);
  if (name == kEventNames.end()) {
    return false;
  }
  event.type = static_cast<EventType>(name - kEventNames.begin());
  switch (event.type) {
    case EventType::kOpen:
    case EventType::kClose:
      return fields.size() == 2;
    case EventType::kRead:
    case EventType::kWrite:
    case EventType::kZero:
      return fields.size() == 5 && absl::SimpleAtoi(fields[2], &event.request_id) &&
             absl::SimpleAtoi(fields[3], &event.range.offset) &&
             absl::SimpleAtoi(fields[4], &event.range.size_bytes) && event.range.size_bytes > 0 &&
             (event.range.offset | event.range.size_bytes) % kCellSize == 0;
    case EventType::kSuccess:
    case EventType::kError:
      return fields.size() >= 3 && absl::SimpleAtoi(fields[2], &event.request_id) &&
             parse_runs(fields, 3, event.runs);
    case EventType::kAttachBegin:
    case EventType::kAttachEnd:
      event.host = std::string(fields.back());
      return fields.size() == 3;
  }
  return false;
}

}  // namespace

std::string format_header(const HistoryFile& file) {
  return fmt::format("history 1 {} {} {}\n", file.volume, file.host, file.clock);
}

std::string format_event(const HistoryEvent& event) {
  std::string line = fmt::format("{} {}", event.time_ns, kEventNames.at(to_integer(event.type)));
  if (event.request_id != 0) {
    line += fmt::format(" {}", event.request_id);
  }
  if (event.range.size_bytes != 0) {
    line += fmt::format(" {} {}", event.range.offset, event.range.size_bytes);
  }
  for (const ContentRun& run : event.runs) {
    line += fmt::format(" {} {} {}", run.begin, run.end, run.content_id);
  }
  return line + (event.host.empty() ? "" : " ") + event.host + "\n";
}

Result<HistoryFile> parse_history(std::istream& input) {
  std::string line;
  std::getline(input, line);
  const std::vector<std::string> header = absl::StrSplit(line, ' ');
  if (header.size() != 5 || header[0] != "history" || header[1] != "1") {
    return make_error(ErrorCode::kInvalidArgument,
                      "line 1 is not 'history 1 VOLUME HOST CLOCK': '{}'", line);
  }
  HistoryFile file{header[2], header[3], header[4]};
  while (std::getline(input, line) && !input.eof()) {
    if (!parse_event(absl::StrSplit(line, ' '), file.events.emplace_back())) {
      return make_error(ErrorCode::kInvalidArgument, "line {} is not an event: '{}'",
                        file.events.size() + 1, line);
    }
  }
  return file;
}

}  // namespace twinblk
