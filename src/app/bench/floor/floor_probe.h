#pragma once

// Measures the minimum latency of a two-copy durable 4 KiB write at depth 1, without TLS, checksums
// or a log format. A client thread sends a block over a Unix socket to an owner thread, which
// writes it with a sync while a mirror thread receives it over loopback TCP and does the same.

#include <cstdint>
#include <filesystem>

#include "base/status.h"

namespace twinblk {

struct FloorOptions {
  // Receives two temporary files of 16 MiB.
  std::filesystem::path directory;
  // For each of the three measurements.
  std::uint64_t write_count = 5000;
};

struct FloorLatency {
  double p50_us = 0;
  double p90_us = 0;
  double p99_us = 0;
  double p999_us = 0;
  double max_us = 0;
};

struct FloorResult {
  bool is_memory_backed = false;
  FloorLatency single_write;  // One synced write, without sockets.
  FloorLatency sleeping;      // The whole path; threads block in system calls.
  FloorLatency polling;       // The whole path; threads poll.
};

// Blocks until the measurements are complete.
Result<FloorResult> run_floor_probe(const FloorOptions& options);

}  // namespace twinblk
