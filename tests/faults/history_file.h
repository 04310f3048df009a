#pragma once

// The text files that a recorder or an operator's script writes; docs/reference/formats/history.md.

#include <cstdint>
#include <istream>
#include <string>
#include <vector>

#include "base/status.h"
#include "support/checkers/history/write_contents.h"

namespace twinblk {

enum class EventType : std::uint8_t {
  kOpen,
  kClose,
  kRead,
  kWrite,
  kZero,
  kSuccess,
  kError,
  kAttachBegin,
  kAttachEnd,
};

struct HistoryEvent {
  EventType type = EventType::kOpen;
  std::int64_t time_ns = 0;
  std::uint64_t request_id = 0;  // Unique among all files, and the ContentId of a write.
  ByteRange range;
  std::vector<ContentRun> runs;  // What a read returned.
  std::string host;              // The destination of an attach; "-" for a detach.
};

struct HistoryFile {
  std::string volume;
  std::string host;   // Whose export the recorder used.
  std::string clock;  // The times of files with equal names here are exactly comparable.
  std::vector<HistoryEvent> events;
};

// Both return one line with its newline.
std::string format_header(const HistoryFile& file);
std::string format_event(const HistoryEvent& event);

// Ignores a last line without a newline, which a killed writer can leave.
Result<HistoryFile> parse_history(std::istream& input);

}  // namespace twinblk
