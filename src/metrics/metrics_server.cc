#include "metrics/metrics_server.h"

#include <absl/cleanup/cleanup.h>
#include <prometheus/text_serializer.h>

#include <condition_variable>
#include <mutex>
#include <vector>

#include "base/synchronization.h"
#include "io/net/tcp_socket.h"
#include "metrics/http_server.h"

namespace twinblk {

class MetricsServer::ShardTable {
 public:
  ShardTable(std::uint32_t shard_count, Duration timeout)
      : timeout_(timeout), slots_(shard_count) {}

  // An empty function removes the shard.
  void set_shard(std::uint32_t shard_index, std::function<void()> request_snapshot) {
    const std::scoped_lock lock(mutex_);
    slots_[shard_index] = {.request_snapshot = std::move(request_snapshot)};
    answered_.notify_all();
  }

  void store_snapshot(std::uint32_t shard_index, Snapshot snapshot) {
    const std::scoped_lock lock(mutex_);
    slots_[shard_index].snapshot = std::move(snapshot);
    slots_[shard_index].is_requested = false;
    answered_.notify_all();
  }

  // The server's thread makes one call at a time.
  std::string render_metrics() const {
    const std::vector<Snapshot> snapshots = collect_snapshots();
    MetricSet metrics;
    add_process_metrics(metrics, slots_.size() - snapshots.size());
    // A sum without one shard would look like a counter reset.
    if (snapshots.size() == slots_.size()) {
      for (const Snapshot& snapshot : snapshots) {
        snapshot(metrics);
      }
    }
    return prometheus::TextSerializer().Serialize(metrics.list_families());
  }

 private:
  struct Slot {
    std::function<void()> request_snapshot;
    bool is_requested = false;  // So a blocked shard has one request queued at most.
    Snapshot snapshot;
  };

  std::vector<Snapshot> collect_snapshots() const {
    std::unique_lock lock(mutex_);
    for (Slot& slot : slots_) {
      slot.snapshot = nullptr;
      if (slot.request_snapshot && !std::exchange(slot.is_requested, true)) {
        slot.request_snapshot();
      }
    }
    answered_.wait_for(lock, timeout_,
                       [this] { return std::ranges::none_of(slots_, &Slot::is_requested); });
    std::vector<Snapshot> snapshots;
    for (Slot& slot : slots_) {
      if (slot.snapshot) {
        snapshots.push_back(std::exchange(slot.snapshot, nullptr));
      }
    }
    return snapshots;
  }

  Duration timeout_;
  mutable std::mutex mutex_;
  mutable std::condition_variable answered_;
  mutable std::vector<Slot> slots_;
};

MetricsServer::MetricsServer(std::uint32_t shard_count, Duration timeout)
    : shards_(std::make_shared<ShardTable>(shard_count, timeout)) {}

MetricsServer::~MetricsServer() = default;

Status MetricsServer::listen(const std::string& address) {
  Result<FileDescriptor> socket = listen_on_tcp_socket(address);
  if (!socket.is_ok()) {
    return make_error(ErrorCode::kUnavailable, "metrics_address={}: {}", address,
                      socket.get_status());
  }
  Result<std::jthread> thread =
      start_http_thread(*std::move(socket), [this] { return shards_->render_metrics(); });
  RETURN_IF_ERROR(thread);
  thread_ = *std::move(thread);
  return {};
}

Future<> MetricsServer::serve_shard(UringEventLoop& loop, Network& network,
                                    std::uint32_t shard_index, Collector collect) {
  const auto requested = std::make_shared<Condition>();
  shards_->set_shard(shard_index, [&loop, reference = std::weak_ptr(requested)] {
    loop.post([reference] {
      if (const auto condition = reference.lock()) {
        condition->notify_all();
      }
    });
  });
  const absl::Cleanup remove_shard = [this, shard_index] { shards_->set_shard(shard_index, {}); };
  while (true) {
    co_await requested->wait();
    Snapshot snapshot = co_await collect();
    const auto lifetime = network.get_certificate_lifetime();
    if (snapshot && lifetime && shard_index == 0) {
      snapshot = [shard_snapshot = std::move(snapshot), lifetime](MetricSet& metrics) {
        shard_snapshot(metrics);
        add_certificate_metrics(metrics, *lifetime);
      };
    }
    shards_->store_snapshot(shard_index, std::move(snapshot));
  }
}

}  // namespace twinblk
