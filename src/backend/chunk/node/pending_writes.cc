#include "backend/chunk/node/pending_writes.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/probe.h"

namespace twinblk::storage {
namespace {

// A host repeats a write within this time after its timeout.
constexpr Duration kRepetitionDelay = std::chrono::seconds(2);

std::pair<std::uint64_t, std::uint64_t> get_version(const proto::WriteBlocksRequest& request) {
  return {request.epoch(), request.batch_number()};
}

bool has_same_extents(const proto::WriteBlocksRequest& first,
                      const proto::WriteBlocksRequest& second) {
  return std::ranges::equal(first.first_blocks(), second.first_blocks()) &&
         std::ranges::equal(first.block_counts(), second.block_counts()) &&
         std::ranges::equal(first.has_data(), second.has_data());
}

}  // namespace

TimePoint PendingWrites::compute_deadline(const proto::WriteBlocksRequest& request) const {
  return request.timeout_ms() == 0
             ? TimePoint::max()
             : loop_.get_time() + std::chrono::milliseconds(request.timeout_ms()) +
                   kRepetitionDelay;
}

std::optional<Future<Status>> PendingWrites::take_over_write(
    const proto::WriteBlocksRequest& request, const MapVersionCheck& is_admitted) {
  const auto entry = writes_.find(request.volume_id());
  if (entry == writes_.end()) {
    return std::nullopt;
  }
  for (Write* write : entry->second) {
    const bool is_repetition = get_version(write->request) == get_version(request) &&
                               has_same_extents(write->request, request);
    // I16: under a new version of its group, the write must follow that version's catch-up.
    if (is_repetition && write->cancellation.has_future() &&
        is_admitted(write->request.map_version())) {
      COUNT_PROBE("storage.repeated_write_merged");
      write->result.set_value(Status(ErrorCode::kUnavailable, "the host has repeated the write"));
      write->deadline = compute_deadline(request);
      return write->result.get_future();
    }
    if (get_version(write->request) < get_version(request) ||
        (is_repetition && write->request.map_version() <= request.map_version())) {
      write->cancellation.set_value();
    }
  }
  return std::nullopt;
}

Future<Status> PendingWrites::add_write(proto::WriteBlocksRequest request, Future<Status> commit) {
  const TimePoint deadline = compute_deadline(request);
  Write write{std::move(request), deadline};
  Future<Status> result = write.result.get_future();
  tasks_.add_task(track_write(std::move(write), std::move(commit)));
  return result;
}

Future<> PendingWrites::track_write(Write write, Future<Status> commit) {
  const std::uint64_t volume_id = write.request.volume_id();
  writes_[volume_id].push_back(&write);
  const absl::Cleanup remove_write = [&] {
    auto& writes = writes_[volume_id];
    writes.erase(std::ranges::find(writes, &write));
    if (writes.empty()) {
      writes_.erase(volume_id);
    }
  };
  Future<> cancellation = write.cancellation.get_future();
  while (!commit.is_ready() && !cancellation.is_ready() && loop_.get_time() < write.deadline) {
    Future<> timer =
        write.deadline == TimePoint::max() ? Future<>() : loop_.sleep_until(write.deadline);
    co_await wait_for_any(commit, cancellation, timer);
  }
  if (commit.is_ready()) {
    write.result.set_value(commit.take_value());
    co_return;
  }
  COUNT_PROBE("storage.abandoned_write_dropped");
  write.result.set_value(
      make_error(ErrorCode::kUnavailable,
                 "the write of volume_id={} batch_number={} was superseded or expired", volume_id,
                 write.request.batch_number()));
}

}  // namespace twinblk::storage
