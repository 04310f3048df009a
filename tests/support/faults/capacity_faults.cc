// B8: a volume that takes all free space while the other faults go on, and frees it at their end.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/probe.h"
#include "support/faults/fault_injector.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kRequestBytes = 128 * kKiB;

// Writes the volume in a circle. Whenever a write waits for long, it discards a part of its data.
Future<> write_until_full(RandomSource& random, EventLoop& loop, BlockVolume& volume,
                          [[maybe_unused]] std::shared_ptr<bool> lifetime_token) {
  const std::uint64_t request_count = volume.get_size_bytes() / kRequestBytes;
  Buffer data = Buffer::allocate(kRequestBytes);
  std::ranges::fill(data.get_mutable_bytes(), std::byte{0xEE});
  co_await loop.yield();
  // The limit keeps the CPU time of a seed low if the cluster never fills.
  for (std::uint64_t index = 0; index < 2 * request_count; ++index) {
    Future<Status> write = volume.write(index % request_count * kRequestBytes, data);
    while (!write.is_ready()) {
      Future<> timer = loop.sleep_for(random.generate_duration(1s, 6s));
      co_await wait_for_any(write, timer);
      for (std::uint64_t count = random.generate_between(1, 16); count > 0 && !write.is_ready();
           --count) {
        const ByteRange range{random.generate_below(index + 1) % request_count * kRequestBytes,
                              random.generate_between(1, kRequestBytes / kBlockSize) * kBlockSize};
        std::ignore = co_await volume.write_zeroes(range);
      }
    }
    if (!write.get_value().is_ok()) {
      co_return;
    }
  }
}

}  // namespace

Future<> FaultInjector::fill_cluster() {
  COUNT_PROBE("fault.fill_cluster");
  VolumeWorkload& volume = filling_volume_;
  volume.get_options().size_bytes = 0;
  for (const SimulatedNode* node : cluster_.list_nodes(NodeType::kStorage)) {
    volume.get_options().size_bytes += node->devices.size() * node->devices[0]->get_size_bytes();
  }
  // A client on a paused host may start after this function has returned.
  const auto connection = std::make_shared<std::weak_ptr<bool>>();
  while (is_injecting_) {
    if (connection->expired()) {
      std::ignore = co_await volume.create_volume(10s);
      std::ignore = co_await volume.change_attachment(choose_node(NodeType::kHost).name, 10s);
      for (const auto& [path, host] : volume.get_export_hosts()) {
        cluster_.get_sockets().start_client(
            path, [this, connection](EventLoop& loop, BlockVolume& exported) {
              const auto token = std::make_shared<bool>();
              *connection = token;
              return write_until_full(random_, loop, exported, token);
            });
      }
    }
    co_await loop_.sleep_for(1s);
    const Result<admin::v1::Volume> report = co_await volume.show_volume(1s);
    if (report.is_ok() && std::ranges::count(report->throttle_reasons(), "backend_full") > 0) {
      COUNT_PROBE("fault.cluster_full");
    }
  }
  // The last faults may refuse the detach until they end.
  const TimePoint deadline = loop_.get_time() + Scenario::kProgressTimeout;
  Status status;
  do {
    co_await loop_.sleep_for(status.is_ok() ? 0s : 1s);
    status = co_await volume.delete_volume(10s);
  } while (!status.is_ok() && loop_.get_time() < deadline);
  if (data_loss_ == DataLoss::kNone) {
    cluster_.record_violation(status);
  }
}

}  // namespace twinblk
