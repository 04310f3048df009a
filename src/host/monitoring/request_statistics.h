#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/latency_histogram.h"

namespace twinblk {

// Zeroing and discard count as writes.
enum class RequestType : std::uint8_t { kRead, kWrite };
inline constexpr std::array<std::string_view, 2> kRequestTypeNames{"read", "write"};

// What a guest request waits for. docs/guide/monitoring.md describes each.
enum class RequestStage : std::uint8_t {
  kEventLoop,  // The request was never sampled, because the shard's thread did not run.
  kLimit,
  kDirtyBudget,
  kFairShare,
  kLease,
  kLocalCopy,
  kMirror,
  kBothCopies,
  kLogRead,
  kBackendRead,
};
inline constexpr std::array<std::string_view, 10> kRequestStageNames{
    "event_loop", "limit",  "dirty_budget", "fair_share", "lease",
    "local_copy", "mirror", "both_copies",  "log_read",   "backend_read"};

// The requests of one attachment.
struct VolumeRequestStatistics {
  struct Quantiles {
    std::uint64_t p50_us = 0;
    std::uint64_t p99_us = 0;
  };

  // Of the last one to two minutes, so that one scrape a minute covers every request.
  std::array<Quantiles, kRequestTypeNames.size()> latencies;
  // Sampled since the attachment, and summed over the oldest read and the oldest write.
  std::array<Duration, kRequestStageNames.size()> wait_durations{};
};

// The totals of one shard since its start.
struct RequestStatistics {
  std::array<LatencyHistogram<std::uint64_t>, kRequestTypeNames.size()> latencies;
  std::array<std::uint64_t, kRequestStageNames.size()> slow_request_counts{};
  // Sampled, and summed over each volume's oldest read and oldest write.
  std::array<Duration, kRequestStageNames.size()> wait_durations{};
};

}  // namespace twinblk
