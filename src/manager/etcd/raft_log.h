#pragma once

#include <cstdint>
#include <filesystem>

#include "base/status.h"

namespace twinblk {

// Identifies the last entry of a Raft log. The greater position belongs to the more current log.
struct RaftLogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  // Term 1 holds only the initial membership; the first leader has term 2.
  bool is_empty() const { return term <= 1; }
  auto operator<=>(const RaftLogPosition&) const = default;
};

// Reads the write-ahead log of a stopped member, up to the first damaged record. A directory
// without a log gives the default position.
Result<RaftLogPosition> read_raft_log_position(const std::filesystem::path& etcd_directory);

}  // namespace twinblk
