#pragma once

#include <csignal>
#include <cstdint>
#include <string>

#include "base/status.h"
#include "base/types.h"
#include "faults/history_file.h"

namespace twinblk {

struct RecordOptions {
  std::string nbd_uri;
  std::string vhost_user_socket;  // Replaces `nbd_uri`.
  std::string output_path;
  HistoryFile header;
  std::uint64_t size_bytes = 64 * kMiB;
  std::uint64_t seed = 0;
  std::uint32_t iops = 2000;
  std::uint32_t queue_depth = 16;
  std::uint32_t large_permille = 3;
  // Modifications pause for up to this long at random times and after some connects, so
  // that either host of a migration may have a client that only reads.
  std::uint32_t max_write_pause_ms = 0;
  std::string root_volume;  // For a clone, the volume whose writes its image holds.
  bool uses_wall_clock = false;
  bool is_scan_only = false;  // Reads the range once and returns.
};

// Sends requests until `is_stopped` is set, and prints its progress as JSON lines. It reconnects
// and repeats unanswered requests, and reads the whole range after each connect. A request is in
// the file before it is sent, so the process may be killed at any time.
Status record_history(const RecordOptions& options, const volatile std::sig_atomic_t& is_stopped);

}  // namespace twinblk
