#include "backend/chunk/placement/placement_cache.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "proto/control.pb.h"

namespace twinblk::placement {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFetchTimeout = 500ms;
constexpr Duration kMaxFetchTimeout = 4s;
constexpr Duration kRefreshInterval = 50ms;
// Every host with a stalled write refreshes, and the number of hosts grows with that of the shards.
constexpr Duration kRefreshDelayPerShard = 2ms;
constexpr Duration kMaxRefreshInterval = 500ms;
constexpr Duration kPingInterval = 200ms;

}  // namespace

PlacementCache::PlacementCache(EventLoop& loop, RpcClient& rpc_client,
                               ManagerClient& manager_client, std::function<void()> on_change)
    : loop_(loop),
      rpc_client_(rpc_client),
      manager_client_(manager_client),
      on_change_(std::move(on_change)),
      read_timeout_(kFetchTimeout) {}

Future<> PlacementCache::read_current_map() {
  while (true) {
    const Status status = co_await current_map_read_.request_read();
    if (status.is_ok()) {
      co_return;
    }
    co_await loop_.sleep_for(2 * kRefreshInterval);
  }
}

Future<Status> PlacementCache::fetch_current_map() {
  const Status status = co_await fetch_from_manager(read_timeout_);
  if (status.is_ok()) {
    read_timeout_ = kFetchTimeout;
  } else if (status.get_code() == ErrorCode::kTimeout) {
    read_timeout_ = std::min(read_timeout_ + kFetchTimeout, kMaxFetchTimeout);
  }
  co_return status;
}

void PlacementCache::request_refresh() {
  if (get_version() == 0) {
    return;
  }
  is_refresh_requested_ = true;
  if (!refresh_.is_pending()) {
    refresh_ = refresh_while_requested();
  }
}

void PlacementCache::request_refresh_from(std::uint32_t shard_id) {
  if (!shard_fetch_.is_pending()) {
    shard_fetch_ = fetch_from_shard(shard_id);
  }
}

void PlacementCache::request_ping(std::uint32_t shard_id) {
  if (!ping_.is_pending()) {
    ping_ = ping_shard(shard_id);
  }
}

// It uses the connection of the writes, which is open already.
Future<> PlacementCache::ping_shard(std::uint32_t shard_id) {
  const CallOptions options{.timeout = kFetchTimeout, .channel = Channel::kBulk};
  shard_outage_.start_call(loop_.get_time());
  const Result<Message<proto::EmptyResponse>> response =
      co_await rpc_client_.call<proto::EmptyResponse>(endpoints_[shard_id], proto::PingRequest(),
                                                      options);
  shard_outage_.finish_call(response.is_ok(), loop_.get_time());
  co_await loop_.sleep_for(kPingInterval);
}

bool PlacementCache::was_recently_cut_off() const {
  const TimePoint now = loop_.get_time();
  return manager_outage_.is_affected(now) || shard_outage_.is_affected(now);
}

Future<> PlacementCache::refresh_while_requested() {
  while (std::exchange(is_refresh_requested_, false)) {
    const std::uint64_t previous_version = get_version();
    manager_outage_.start_call(loop_.get_time());
    const Status status = co_await fetch_from_manager(2 * kFetchTimeout);
    manager_outage_.finish_call(status.is_ok(), loop_.get_time());
    if (!status.is_ok() && !endpoints_.empty()) {
      COUNT_PROBE("placement.refresh_without_manager");
      co_await fetch_from_shard(
          static_cast<std::uint32_t>(loop_.generate_random() % endpoints_.size()));
    }
    const Duration interval = get_version() != previous_version
                                  ? kRefreshInterval
                                  : std::clamp(kRefreshDelayPerShard * map_.shards_size(),
                                               kRefreshInterval, kMaxRefreshInterval);
    co_await loop_.sleep_for(interval);
  }
}

Future<Status> PlacementCache::fetch_from_manager(Duration timeout) {
  proto::GetPlacementRequest request;
  request.set_known_version(get_version());
  const Result<proto::PlacementMap> delta =
      co_await manager_client_.call<proto::PlacementMap>(request, timeout);
  CO_RETURN_IF_ERROR(delta);
  if (delta->encoded_delta().empty()) {
    co_return install_delta(*delta);
  }
  proto::PlacementMap decoded_delta;
  if (!decoded_delta.ParseFromString(delta->encoded_delta())) {
    co_return make_error(ErrorCode::kCorruption, "the placement map's encoded_delta is malformed");
  }
  co_return install_delta(decoded_delta);
}

Future<> PlacementCache::fetch_from_shard(std::uint32_t shard_id) {
  proto::GetPlacementRequest request;
  request.set_known_version(get_version());
  const CallOptions options{.timeout = kFetchTimeout};
  const Result<Message<proto::PlacementMap>> delta =
      co_await rpc_client_.call<proto::PlacementMap>(endpoints_[shard_id], request, options);
  if (delta.is_ok()) {
    static_cast<void>(install_delta(delta->body));
  }
}

Status PlacementCache::install_delta(const proto::PlacementMap& delta) {
  const std::uint64_t previous_version = get_version();
  if (Status status = apply_delta(map_, delta); !status.is_ok()) {
    spdlog::error("ignoring a placement map: {}", status);
    return status;
  }
  if (get_version() == 0) {
    return make_error(ErrorCode::kCorruption, "placement map has version=0");
  }
  if (get_version() == previous_version) {
    return {};
  }
  geometry_ = placement::get_geometry(map_);
  endpoints_.resize(static_cast<std::size_t>(map_.shards_size()));
  for (const proto::PlacementShard& shard : delta.shards()) {
    endpoints_[shard.id()] = {shard.node_name(), shard.address()};
  }
  if (on_change_) {
    on_change_();
  }
  changed_.notify_all();
  return {};
}

}  // namespace twinblk::placement
