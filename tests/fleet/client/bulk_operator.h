#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "app/daemon/config/config.h"
#include "base/status.h"

namespace twinblk {

struct BulkOperation {
  std::string type;  // "create", "attach", "migrate" or "commit".
  std::string volume;
  std::string host;
  std::string image;
  std::uint64_t size_bytes = 0;
  std::uint64_t paid_iops = 0;
  bool is_forced = true;

  // The outcome.
  std::int64_t begin_ns = 0;
  std::int64_t end_ns = 0;
  std::string error;
};

// Runs the operations on `client_count` API clients, which are spread over the managers and connect
// before the wall-clock time `start_ns`.
Status run_bulk_operations(const ClientConfig& config, std::size_t client_count,
                           std::int64_t start_ns, std::vector<BulkOperation>& operations);

}  // namespace twinblk
