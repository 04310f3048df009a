#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/status.h"
#include "faults/history_file.h"

namespace twinblk {

struct CheckOptions {
  // The largest difference between the readings of two clocks at one instant.
  std::int64_t clock_uncertainty_ns = 0;
  // Accepts error replies of the attached host, for histories in which the volume was refused.
  bool are_errors_allowed = false;
  // The same, only between the first and the last time_ns of each interval.
  std::vector<std::pair<std::int64_t, std::int64_t>> error_intervals;
};

struct CheckSummary {
  std::uint64_t session_count = 0;
  std::uint64_t attach_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t unacknowledged_write_count = 0;
  std::uint64_t fenced_write_count = 0;  // Sent to a host after it was fenced.
  std::uint64_t error_count = 0;
};

// Merges the files of one initially empty volume and checks what VolumeHistory does. It also fails
// if the attached host replied with an error, or if a block was not read after its last
// acknowledged write, since a loss would then be invisible. At most one recorder at a time may use
// each host, and the operator's commands must not overlap.
Result<CheckSummary> check_volume(const std::vector<HistoryFile>& files,
                                  const CheckOptions& options);

}  // namespace twinblk
