#include "backend/chunk/client/write_router.h"

#include <algorithm>
#include <optional>

namespace twinblk::backend {
namespace {

using namespace std::chrono_literals;

// Up to 15 shards, a host then sends at most about 1,300 bursts a second. With more, a burst has
// too few extents to pay for a shard's wakeup, so the interval grows faster
// (journal/decisions/destage-pipeline.md).
constexpr Duration kSendIntervalPerShard = 750us;
constexpr int kMaxLinearShardCount = 15;
constexpr Duration kMaxSendInterval = 200ms;
// From this rate of destage on, sending three copies could itself cause a backlog.
constexpr double kMinHostBoundBytesPerSecond = 200e6;
// A pair that has worked was probably only overloaded, and sending more copies would prolong that.
constexpr Duration kAvoidanceAfterFirstFailure = 500ms;
constexpr Duration kAvoidanceAfterRepeatedFailure = 30s;

}  // namespace

WriteRouter::WriteRouter(EventLoop& loop, const placement::PlacementCache& placement,
                         BackendOptions options)
    : loop_(loop), placement_(placement), options_(options) {}

Future<> WriteRouter::wait_for_send_time() {
  const int shard_count = std::max(placement_.get_map().shards_size(), 1);
  const Duration interval =
      std::min(kSendIntervalPerShard * shard_count * std::max(shard_count, kMaxLinearShardCount) /
                   kMaxLinearShardCount,
               kMaxSendInterval);
  const TimePoint now = loop_.get_time();
  if (send_time_ <= now) {
    send_time_ = now + interval;
  }
  return loop_.sleep_until(send_time_);
}

bool WriteRouter::is_avoided(ShardPair pair, TimePoint now) const {
  const auto entry = avoidance_deadlines_.find(pair);
  return entry != avoidance_deadlines_.end() && now < entry->second;
}

void WriteRouter::record_failed_fetch(std::uint32_t source_id, std::uint32_t fetcher_id) {
  const TimePoint now = loop_.get_time();
  absl::erase_if(avoidance_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  auto has_worked = working_sources_[fetcher_id][source_id % kSourceBitCount];
  // The other fetches that were in flight fail too, and are not repetitions.
  avoidance_deadlines_.try_emplace(
      {source_id, fetcher_id},
      now + (has_worked ? kAvoidanceAfterFirstFailure : kAvoidanceAfterRepeatedFailure));
  has_worked = false;
}

void WriteRouter::record_fetches(std::span<const Delivery> deliveries, std::uint32_t fetcher_id) {
  std::uint32_t previous_source = 0;
  for (const Delivery& delivery : deliveries) {
    if (delivery.source != 0 &&
        delivery.source != std::exchange(previous_source, delivery.source)) {
      working_sources_[fetcher_id].set((delivery.source - 1) % kSourceBitCount);
    }
  }
}

void WriteRouter::choose_sources(std::span<Transfer> transfers, std::uint64_t salt,
                                 bool has_backlog) {
  const auto for_each_replica = [this](const Transfer& transfer, const auto& visit) {
    const proto::PlacementGroup& group = placement_.get_group(transfer.group_index);
    for (int position = 0; position < group.replicas_size(); ++position) {
      if (placement::is_active(group.replicas(position))) {
        visit(group.replicas(position).shard_id(), 1U << position);
      }
    }
  };
  std::uint64_t total_bytes = 0;
  for (const Transfer& transfer : transfers) {
    total_bytes += transfer.forwardable_bytes;
  }
  const TimePoint now = loop_.get_time();
  byte_meter_.record_amount(static_cast<double>(total_bytes), now);
  // Forwarding moves work to the shards, so it would lengthen a backlog that they cause.
  const bool are_shards_the_limit =
      has_backlog && byte_meter_.get_rate(now) < kMinHostBoundBytesPerSecond;
  if (total_bytes < options_.min_fetch_bytes || are_shards_the_limit) {
    return;
  }
  struct Shard {
    double cost = 0;
    bool is_prompt = false;  // Its messages leave at once.
    std::uint64_t rank = 0;
  };
  absl::flat_hash_map<std::uint32_t, Shard> shards;
  for (const Transfer& transfer : transfers) {
    for_each_replica(transfer, [&](std::uint32_t shard_id, std::uint32_t /*bit*/) {
      shards[shard_id].cost += transfer.cost;
    });
  }
  for (auto& [shard_id, shard] : shards) {
    shard.is_prompt = get_window(shard_id).has_room(shard.cost);
    shard.rank = placement::combine_hash(salt, shard_id);
  }
  absl::flat_hash_map<ShardPair, std::uint64_t> fetch_bytes;
  for (Transfer& transfer : transfers) {
    std::optional<std::uint64_t> best_rank;
    for_each_replica(transfer, [&](std::uint32_t shard_id, std::uint32_t bit) {
      const Shard& shard = shards[shard_id];
      if (shard.is_prompt && transfer.forwardable_bytes > 0) {
        transfer.fetcher_mask |= bit;
        if (!best_rank || shard.rank < *best_rank) {
          best_rank = shard.rank;
          transfer.source_id = shard_id;
        }
      }
    });
    for_each_replica(transfer, [&](std::uint32_t shard_id, std::uint32_t bit) {
      if ((transfer.fetcher_mask & bit) != 0 && shard_id != transfer.source_id) {
        fetch_bytes[{transfer.source_id, shard_id}] += transfer.forwardable_bytes;
      }
    });
  }
  for (Transfer& transfer : transfers) {
    for_each_replica(transfer, [&](std::uint32_t shard_id, std::uint32_t bit) {
      const ShardPair pair{transfer.source_id, shard_id};
      if ((transfer.fetcher_mask & bit) != 0 &&
          (shard_id == transfer.source_id || fetch_bytes[pair] < options_.min_fetch_bytes ||
           is_avoided(pair, now))) {
        transfer.fetcher_mask &= ~bit;
      }
    });
  }
}

}  // namespace twinblk::backend
