// The part of FaultInjector in which guests of ended exports keep reconnecting (I24).

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/probe.h"
#include "support/faults/fault_injector.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCommandTimeout = 10s;
constexpr Duration kMaxReconnectInterval = 200ms;
constexpr Duration kMaxConnectionDuration = 2s;

Future<Status> issue_random_request(RandomSource& random, BlockVolume& volume) {
  const ByteRange range{random.generate_below(volume.get_size_bytes() / kBlockSize) * kBlockSize,
                        kBlockSize};
  const std::uint64_t request_type = random.generate_below(4);
  if (request_type == 0) {
    co_return get_status(co_await volume.read(range));
  }
  if (request_type == 1) {
    co_return get_status(co_await volume.find_allocated_ranges(range));
  }
  if (request_type == 2) {
    co_return co_await volume.write_zeroes(range);
  }
  // The history checker rejects these bytes, also if the write is never acknowledged.
  Buffer data = Buffer::allocate(range.size_bytes);
  std::ranges::fill(data.get_mutable_bytes(), std::byte{0xEE});
  co_return co_await volume.write(range.offset, std::move(data));
}

// A host that has not learned of the end still listens, and its requests wait or fail.
Future<> use_ended_export(SimulatedCluster& cluster, std::string path, EventLoop& loop,
                          BlockVolume& volume) {
  RandomSource& random = cluster.get_simulator().get_random();
  const TimePoint end_time =
      loop.get_time() + random.generate_duration(1ms, kMaxConnectionDuration);
  while (loop.get_time() < end_time) {
    if (random.generate_bool(0.5)) {
      volume.notify_guest_start();
    }
    Future<Status> request = issue_random_request(random, volume);
    Future<> timer = loop.sleep_until(end_time);
    co_await wait_for_any(request, timer);
    if (request.is_ready() && request.get_value().is_ok()) {
      cluster.record_violation(
          make_error(ErrorCode::kInternal, "a request to the ended export {} succeeded", path));
    }
    co_await loop.sleep_for(random.generate_duration(0s, kMaxReconnectInterval));
  }
}

}  // namespace

// The export that ended last is the most likely to have a listener still.
Future<> FaultInjector::reconnect_to_ended_exports(VolumeWorkload& volume) {
  if (!volumes_with_returning_guests_.insert(volume.get_name()).second) {
    co_return;
  }
  while (is_injecting_) {
    const std::vector<std::string>& paths = volume.get_ended_export_paths();
    for (const std::string& path : paths) {
      if (&path != &paths.back() && random_.generate_bool(0.5)) {
        continue;
      }
      const auto client = std::bind_front(use_ended_export, std::ref(cluster_), path);
      if (cluster_.get_sockets().start_client(path, client)) {
        COUNT_PROBE("fault.returning_guest_connected");
        spdlog::info("guest: connected to the ended export {}", path);
      } else {
        COUNT_PROBE("fault.returning_guest_found_no_socket");
      }
    }
    co_await wait_at_most(loop_, random_.generate_duration(0s, kMaxReconnectInterval),
                          volume.wait_for_ended_export());
  }
}

// Moves the volume, so that exports end and later ones appear on the same hosts.
Future<> FaultInjector::return_fenced_guests() {
  COUNT_PROBE("fault.return_fenced_guests");
  for (const std::unique_ptr<VolumeWorkload>& volume : scenario_.get_volumes()) {
    tasks_.add_task(reconnect_to_ended_exports(*volume));
  }
  Future<> fencing = random_.generate_bool(0.5) ? fail_over() : change_attachment();
  co_await fencing;
  co_await migrate_volume();
}

// Each round deletes the volume of the previous one, and leaves a new one with its name attached.
Future<> FaultInjector::reuse_volume_name() {
  if (std::exchange(is_reusing_name_, true)) {
    co_return;
  }
  VolumeWorkload& volume = reused_name_volume_;
  tasks_.add_task(reconnect_to_ended_exports(volume));
  for (std::uint64_t count = random_.generate_between(1, 3); count > 0 && is_injecting_; --count) {
    std::ignore = co_await volume.change_attachment("", kCommandTimeout);
    admin::v1::DeleteVolumeRequest request;
    request.set_name(volume.get_name());
    auto call =
        cluster_.call_manager_with_retries(&Manager::delete_volume, request, kCommandTimeout);
    const auto deletion = co_await call;
    std::ignore = co_await volume.create_volume(kCommandTimeout);
    const Status status =
        co_await volume.change_attachment(choose_node(NodeType::kHost).name, kCommandTimeout);
    if (deletion.is_ok() && deletion->was_present() && status.is_ok()) {
      COUNT_PROBE("fault.volume_name_reused");
    }
    co_await sleep_for_fault_duration();
  }
  is_reusing_name_ = false;
}

}  // namespace twinblk
