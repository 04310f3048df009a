#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "base/future.h"
#include "base/status.h"
#include "io/loop/uring_event_loop.h"
#include "io/net/network.h"
#include "metrics/node_metrics.h"

namespace twinblk {

// Serves /metrics over HTTP on a thread of its own. Each scrape posts to every shard's loop for a
// snapshot.
class MetricsServer {
 public:
  // Adds a snapshot to the response, on the server's thread.
  using Snapshot = std::function<void(MetricSet&)>;
  // Runs on the shard's thread. An empty Snapshot counts as no answer.
  using Collector = std::function<Future<Snapshot>()>;

  // A shard that takes longer than `timeout` counts as unresponsive.
  MetricsServer(std::uint32_t shard_count, Duration timeout);
  MetricsServer(const MetricsServer&) = delete;
  MetricsServer& operator=(const MetricsServer&) = delete;
  ~MetricsServer();

  // The thread inherits the caller's signal mask and CPUs.
  Status listen(const std::string& address);

  // Call on the shard's thread, which serves scrapes until it destroys the result.
  Future<> serve_shard(UringEventLoop& loop, Network& network, std::uint32_t shard_index,
                       Collector collect);

  template <typename T>
  static Future<Snapshot> make_snapshot(T value) {
    return Future<Snapshot>::make_ready(
        [value = std::move(value)](MetricSet& metrics) { add_metrics(metrics, value); });
  }

 private:
  class ShardTable;

  std::shared_ptr<ShardTable> shards_;
  std::jthread thread_;
};

}  // namespace twinblk
