#include "backend/chunk/client/replica_reader.h"

#include <absl/cleanup/cleanup.h>

#include <array>
#include <deque>
#include <map>
#include <numeric>

#include "backend/api/extents.h"
#include "backend/chunk/client/batch_sequencer.h"
#include "base/backoff.h"
#include "base/block_ranges.h"
#include "base/probe.h"
#include "proto/storage.pb.h"

namespace twinblk::backend {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReadTimeout = 10s;
constexpr Duration kMinHedgeDelay = 40ms;
constexpr int kHedgeLatencyFactor = 4;
constexpr double kHedgeBudgetPerRead = 0.03;
// After two silent replicas, the third is asked within 240 ms.
constexpr Duration kMaxSilence = 120ms;
// Among hundreds of shards a host often has one read on each, so only a ping tells a queue from
// silence. It extends the wait by a bounded time, because a shard with a stalled device answers
// too.
constexpr Duration kPingDelay = kMaxSilence / 2;
constexpr Duration kMinQueueDelay = 1s;
// A replica loses its preference for each this many outstanding reads.
constexpr int kOutstandingCountStep = 8;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kMaxRepairRetryDelay = 1s;
constexpr Duration kAvoidanceAfterError = 500ms;
// Avoidance overrides the prices, so one short stall must not overload the other replicas for long.
constexpr Duration kMinAvoidanceAfterDelay = 30ms;
constexpr Duration kMaxAvoidanceAfterDelay = 2s;
constexpr int kAvoidanceFactor = 8;
constexpr Duration kInitialFindTimeout = 200ms;
constexpr Duration kMaxFindTimeout = 2s;
constexpr std::size_t kMaxConcurrentPieceCount = 32;
constexpr std::uint32_t kMaxFindChunkCount = 8192;
// The requests of a paced query grow from this size while they read no block table.
constexpr std::uint32_t kMinPacedFindChunkCount = 16;
constexpr Duration kQueryThrottlingMemory = 1s;
// A shard reads the tables of this many chunks for one request, and reports the rest as data.
constexpr std::uint32_t kMaxExactChunkCount = 256;
// Covers a guest's block status request of 4 GiB at any alignment.
constexpr std::uint64_t kMaxExactBlockCount = 4 * kGiB / kBlockSize + 1;

// Falls with the share of the volume's rate that the shard offers above the floor, and further once
// the shard cannot serve the floors. The constant bounds the loop gain at high prices.
double compute_replica_weight(qos::Congestion congestion, double neutral_price) {
  constexpr double kMinWeight = 0.03;
  return (kMinWeight + neutral_price / (neutral_price + congestion.price)) /
         congestion.floor_divisor;
}

Status validate_range(BlockRange range) {
  constexpr std::uint64_t kMaxBlockCount = kMaxVolumeSizeBytes / kBlockSize;
  if (range.first > kMaxBlockCount || range.count > kMaxBlockCount - range.first) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_block={} block_count={} exceed the largest volume", range.first,
                      range.count);
  }
  return {};
}

template <typename FirstBlocks, typename BlockCounts>
void append_ranges(const FirstBlocks& first_blocks, const BlockCounts& block_counts,
                   std::vector<BlockRange>& ranges) {
  for (int index = 0; index < first_blocks.size(); ++index) {
    ranges.push_back({first_blocks[index], block_counts[index]});
  }
}

void charge_table_reads(QueryPacing* pacing, const proto::FindAllocatedResponse& response,
                        TimePoint now) {
  if (pacing == nullptr || response.table_read_cost() == 0) {
    return;
  }
  const qos::Congestion congestion = qos::Congestion::decode(response);
  pacing->pacer.charge_request(qos::Traffic::kRead, response.table_read_cost(), congestion, now);
  pacing->total_cost += response.table_read_cost();
  if (congestion.price > 0) {
    pacing->throttling_end = now + kQueryThrottlingMemory;
  }
}

}  // namespace

// Reads one piece. It asks the next replica after an error or when a call is late, and takes the
// first valid response.
class ReplicaReader::HedgedRead {
 public:
  HedgedRead(ReplicaReader& reader, PacedVolume volume, BlockRange range)
      : reader_(reader), context_(reader.context_), volume_(volume), range_(range) {}

  // Returns kCorruption if no replica can serve the piece, or if it has several blocks and two
  // replicas cannot. It is kRefused if a replica reports that the data may still return, and
  // kNotFound if one has a repair source left.
  Future<ReadResult> read_any_replica() {
    const std::uint32_t chunk_index =
        context_.placement.get_geometry().get_chunk_index(range_.first);
    window_cost_ = count_paid_ios(range_.get_size_bytes());
    volume_.pacer.occupy_read_window(window_cost_);
    const absl::Cleanup end_read = [this] { release_window(); };
    while (true) {
      const TimePoint now = context_.loop.get_time();
      const ShardList shard_ids =
          reader_.rank_replicas(volume_, chunk_index, volume_.pacer.get_neutral_price(now), now);
      const auto corrupt_count = std::ranges::count_if(
          shard_ids, [this](std::uint32_t id) { return std::ranges::count(corrupt_ids_, id) > 0; });
      if (corrupt_count > 0 &&
          (corrupt_count == std::ssize(shard_ids) || (corrupt_count > 1 && range_.count > 1))) {
        co_return corruption_;
      }
      const bool is_exhausted =
          get_hedge_time(shard_ids) <= now && !start_next_call(shard_ids, now);
      if (is_exhausted) {
        // An unavailable group must not block the volume's reads of other groups.
        release_window();
      }
      Future<> timer = context_.loop.sleep_until(
          is_exhausted ? now + kRetryDelay : std::min(get_hedge_time(shard_ids), now + kPingDelay));
      co_await wait_for_any(calls_[0].result, calls_[1].result, calls_[2].result, timer);
      for (Call& call : calls_) {
        if (call.result.is_ready() && call.result.get_value().is_ok()) {
          record_success(call);
          co_return call.result.take_value();
        }
        if (call.result.is_ready()) {
          record_failure(call);
        }
      }
      for (const Call& call : calls_) {
        if (call.result.is_pending() && timer.is_ready()) {
          reader_.ping_if_silent(call.shard_id, call.start_time);
        }
      }
      if (timer.is_ready() && is_exhausted) {
        context_.placement.request_refresh();
        failed_ids_.clear();
        corrupt_ids_.clear();
      }
    }
  }

 private:
  struct Call {
    std::uint32_t shard_id = 0;
    TimePoint start_time;
    Future<ReadResult> result;
  };

  void release_window() { volume_.pacer.release_read_window(std::exchange(window_cost_, 0)); }

  // The time at which every outstanding call is late.
  TimePoint get_hedge_time(const ShardList& shard_ids) const {
    TimePoint time = TimePoint::min();
    for (const Call& call : calls_) {
      if (call.result.is_pending()) {
        time = std::max(time, reader_.get_hedge_time(call.shard_id, call.start_time, shard_ids));
      }
    }
    return time;
  }

  bool start_next_call(const ShardList& shard_ids, TimePoint now) {
    Call* free_call = nullptr;
    ShardList excluded_ids = failed_ids_;
    for (Call& call : calls_) {
      if (call.result.is_pending() && std::ranges::count(shard_ids, call.shard_id) > 0) {
        excluded_ids.push_back(call.shard_id);
      } else {
        free_call = &call;
      }
    }
    for (const std::uint32_t shard_id : shard_ids) {
      if (free_call != nullptr && std::ranges::count(excluded_ids, shard_id) == 0) {
        const bool is_hedge = excluded_ids.size() > failed_ids_.size();
        const bool is_first_call = !tag_;
        const bool is_charged = is_first_call || (is_hedge && reader_.hedge_budget_ < 1);
        reader_.hedge_budget_ = std::clamp(
            reader_.hedge_budget_ + (is_hedge ? -1 : kHedgeBudgetPerRead), 0.0, kMaxHedgeBudget);
        if (is_charged) {
          tag_ = volume_.pacer.charge_request(
              qos::Traffic::kRead, static_cast<double>(count_paid_ios(range_.get_size_bytes())),
              context_.congestion.get_congestion(shard_id, now), now);
        }
        *free_call = {
            shard_id, now,
            reader_.read_from_shard(shard_id, volume_, range_, *tag_, now, is_first_call)};
        return true;
      }
    }
    return false;
  }

  void record_success(const Call& winner) {
    const TimePoint now = context_.loop.get_time();
    ShardHistory& history = reader_.histories_[winner.shard_id];
    history.average_latency += (now - winner.start_time - history.average_latency) / 8;
    reader_.average_latency_ += (now - winner.start_time - reader_.average_latency_) / 8;
    history.last_response_time = now;
    if (now - winner.start_time < kMinHedgeDelay) {
      history.delay_backoff = {};
    }
    for (const Call& call : calls_) {
      if (call.result.is_pending() && call.start_time < winner.start_time) {
        COUNT_PROBE("backend.hedged_read_won");
        reader_.avoid_late_shard(call.shard_id, now);
      }
    }
  }

  void record_failure(Call& call) {
    COUNT_PROBE("backend.read_failover");
    const Status error = call.result.get_value().get_status();
    call.result = {};
    failed_ids_.push_back(call.shard_id);
    if (error.get_code() == ErrorCode::kCorruption || error.get_code() == ErrorCode::kRefused ||
        error.get_code() == ErrorCode::kNotFound) {
      corrupt_ids_.push_back(call.shard_id);
      if (corruption_.is_ok() || corruption_.get_code() == ErrorCode::kCorruption) {
        corruption_ = error;
      }
    } else if (error.get_code() == ErrorCode::kConflict) {
      context_.placement.request_refresh_from(call.shard_id);
    } else {
      reader_.avoid_shard(call.shard_id, kAvoidanceAfterError);
    }
  }

  ReplicaReader& reader_;
  const ClientContext& context_;
  PacedVolume volume_;
  // The first call is charged, and so is each hedge beyond the budget.
  std::optional<qos::RequestTag> tag_;
  std::uint64_t window_cost_ = 0;
  BlockRange range_;
  ShardList failed_ids_;
  ShardList corrupt_ids_;
  Status corruption_;
  std::array<Call, placement::kReplicaCount> calls_;
};

// Among equally loaded replicas a hash decides, so that a chunk's table stays cached on one. Under
// congestion the hash is weighted, and a replica's share of the chunks falls with its price.
ReplicaReader::ShardList ReplicaReader::rank_replicas(PacedVolume volume, std::uint32_t chunk_index,
                                                      double neutral_price, TimePoint now) const {
  const placement::PlacementCache& cache = context_.placement;
  ShardList shard_ids;
  bool is_congested = false;
  for (const proto::Replica& replica :
       cache.get_group(cache.get_geometry().get_group_index(volume.id, chunk_index)).replicas()) {
    if (placement::is_in_sync(replica)) {
      shard_ids.push_back(replica.shard_id());
      is_congested |= context_.congestion.get_congestion(replica.shard_id(), now).price > 0;
    }
  }
  std::ranges::sort(shard_ids, {}, [&](std::uint32_t shard_id) {
    const ShardHistory history = get_history(shard_id);
    const std::uint64_t hash = placement::combine_hash(
        placement::combine_hash(to_integer(volume.id) + volume.replica_salt, chunk_index),
        shard_id);
    double load = history.outstanding_count / kOutstandingCountStep;  // NOLINT(*-integer-division)
    if (is_congested) {
      const double exponential = -std::log(static_cast<double>(hash | 1) * 0x1p-64);
      load =
          exponential * (history.outstanding_count + kOutstandingCountStep) /
          compute_replica_weight(context_.congestion.get_congestion(shard_id, now), neutral_price);
    }
    const bool is_silent =
        history.ping_start_time && now >= *history.ping_start_time + kMinHedgeDelay;
    return std::tuple(is_silent, std::max(history.avoidance_deadline, now), load, hash);
  });
  return shard_ids;
}

void ReplicaReader::avoid_shard(std::uint32_t shard_id, Duration duration) {
  histories_[shard_id].avoidance_deadline = context_.loop.get_time() + duration;
  context_.placement.request_refresh();
}

void ReplicaReader::avoid_node(std::uint32_t shard_id, Duration duration) {
  const std::string name = context_.placement.get_endpoint(shard_id).name;
  for (const proto::PlacementShard& shard : context_.placement.get_map().shards()) {
    if (shard.node_name() == name) {
      avoid_shard(shard.id(), duration);
    }
  }
}

Future<> ReplicaReader::wait_for_silence(std::uint32_t shard_id) {
  const TimePoint start_time = context_.loop.get_time();
  // Counting the checks excludes the time for which this host did not run.
  for (int silent_count = 0; silent_count < kMaxSilence / (kPingDelay / 2);) {
    const TimePoint check_time = context_.loop.get_time();
    ping_if_silent(shard_id, start_time);
    co_await context_.loop.sleep_for(kPingDelay / 2);
    const ShardHistory history = get_history(shard_id);
    const bool has_answered =
        std::max(history.last_response_time, history.last_ping_response_time) >= check_time;
    silent_count = has_answered ? 0 : silent_count + 1;
  }
}

void ReplicaReader::avoid_late_shard(std::uint32_t shard_id, TimePoint now) {
  ShardHistory& history = histories_[shard_id];
  if (now >= history.avoidance_deadline) {
    history.delay_backoff = std::clamp(kAvoidanceFactor * history.delay_backoff,
                                       kMinAvoidanceAfterDelay, kMaxAvoidanceAfterDelay);
    avoid_shard(shard_id, history.delay_backoff);
  }
}

ReplicaReader::ShardHistory ReplicaReader::get_history(std::uint32_t shard_id) const {
  const auto entry = histories_.find(shard_id);
  return entry == histories_.end() ? ShardHistory() : entry->second;
}

void ReplicaReader::ping_if_silent(std::uint32_t shard_id, TimePoint start_time) {
  const ShardHistory history = get_history(shard_id);
  const TimePoint contact_time =
      std::max({start_time, history.last_response_time, history.last_ping_response_time});
  if (!history.ping_start_time && context_.loop.get_time() >= contact_time + kPingDelay / 2) {
    pings_.add_task(ping_shard(shard_id));
  }
}

Future<> ReplicaReader::ping_shard(std::uint32_t shard_id) {
  histories_[shard_id].ping_start_time = context_.loop.get_time();
  const CallOptions options{.timeout = kMaxSilence};
  const Result<Message<proto::EmptyResponse>> response =
      co_await context_.rpc_client.call<proto::EmptyResponse>(
          context_.placement.get_endpoint(shard_id), proto::PingRequest(), options);
  ShardHistory& history = histories_[shard_id];
  history.ping_start_time.reset();
  if (response.is_ok()) {
    history.last_ping_response_time = context_.loop.get_time();
  } else {
    avoid_shard(shard_id, kAvoidanceAfterError);
  }
}

// A read is late if its shard has stopped answering, or if it takes much longer than the fastest
// replica usually does. The second rule has a budget, because under overload it multiplies the
// load.
TimePoint ReplicaReader::get_hedge_time(std::uint32_t shard_id, TimePoint start_time,
                                        const ShardList& replica_ids) const {
  const ShardHistory history = get_history(shard_id);
  // If every shard has a long queue, a hedge would only wait in another one.
  const Duration queue_delay = std::max(kMinQueueDelay, kHedgeLatencyFactor * average_latency_);
  const TimePoint silence_time =
      std::max(
          {start_time,
           std::min(history.last_response_time, start_time + std::max(kReadTimeout, queue_delay)),
           std::min(history.last_ping_response_time, start_time + queue_delay)}) +
      kMaxSilence;
  if (hedge_budget_ < 1) {
    return silence_time;
  }
  Duration best_latency = kReadTimeout;
  for (const std::uint32_t replica_id : replica_ids) {
    best_latency = std::min(best_latency, get_history(replica_id).average_latency);
  }
  return std::min(start_time + std::max(kMinHedgeDelay, kHedgeLatencyFactor * best_latency),
                  silence_time);
}

Future<ReplicaReader::ReadResult> ReplicaReader::read(PacedVolume volume, BlockRange range) {
  if (Status status = validate_range(range); !status.is_ok()) {
    return Future<ReadResult>::make_ready(std::move(status));
  }
  const placement::Geometry& geometry = context_.placement.get_geometry();
  const std::uint64_t max_block_count = std::min<std::uint64_t>(
      placement::kMaxMessageBlockCount,
      volume.pacer.get_max_read_cost(context_.loop.get_time()) * kPaidIoBytes / kBlockSize);
  if (range.count > 0 && geometry.clip_to_chunk(range, max_block_count) == range) {
    return read_piece(volume, range);
  }
  return read_pieces(volume, range, max_block_count);
}

Future<ReplicaReader::ReadResult> ReplicaReader::read_pieces(PacedVolume volume, BlockRange range,
                                                             std::uint64_t max_block_count) {
  std::vector<Extent> extents;
  std::deque<Future<ReadResult>> reads;
  while (range.count > 0 || !reads.empty()) {
    while (range.count > 0 && reads.size() < kMaxConcurrentPieceCount) {
      const BlockRange piece =
          context_.placement.get_geometry().clip_to_chunk(range, max_block_count);
      reads.push_back(read_piece(volume, piece));
      range = {piece.get_end(), range.count - piece.count};
    }
    ReadResult result = co_await reads.front();
    CO_RETURN_IF_ERROR(result);
    reads.pop_front();
    std::ranges::move(*result, std::back_inserter(extents));
  }
  co_return extents;
}

Future<ReplicaReader::ReadResult> ReplicaReader::read_piece(PacedVolume volume, BlockRange range) {
  Status error;
  for (Backoff backoff(kRetryDelay, kMaxRepairRetryDelay);;) {
    HedgedRead hedged_read(*this, volume, range);
    Future<ReadResult> read;
    {
      const qos::VolumePacer::Turn turn = co_await volume.pacer.acquire_turn(qos::Traffic::kRead);
      read = hedged_read.read_any_replica();
    }
    ReadResult result = co_await read;
    if (result.is_ok()) {
      co_return result;
    }
    error = result.get_status();
    if (error.get_code() != ErrorCode::kNotFound) {
      break;
    }
    co_await context_.loop.sleep_for(backoff.take_delay());
  }
  if (range.count == 1) {
    COUNT_PROBE("backend.no_intact_replica");
    co_return make_error(error.get_code(),
                         "no storage node has an intact copy of volume_id={} block={}: {}",
                         volume.id, range.first, error);
  }
  // The replicas may have different bad blocks.
  COUNT_PROBE("backend.read_split");
  co_return co_await read_pieces(volume, range, divide_rounding_up(range.count, 4));
}

Future<ReplicaReader::ReadResult> ReplicaReader::read_from_shard(
    std::uint32_t shard_id, PacedVolume volume, BlockRange range, qos::RequestTag tag,
    TimePoint start_time, bool is_first_call) {
  const auto cost = static_cast<double>(count_paid_ios(range.get_size_bytes()));
  CongestionTable& congestion = context_.congestion;
  proto::ReadBlocksRequest request;
  congestion.complete_tag(shard_id, cost, tag, start_time).encode(request);
  request.set_map_version(context_.placement.get_version());
  request.set_volume_id(to_integer(volume.id));
  request.set_first_block(range.first);
  request.set_block_count(static_cast<std::uint32_t>(range.count));
  // A high mean latency delays the hedge. Later calls wait, since every device may be that slow.
  request.set_fails_if_stalled(is_first_call &&
                               kHedgeLatencyFactor * average_latency_ > kMinQueueDelay / 2);
  context_.completed_writes.add_completed_runs(context_.placement.get_geometry(), request);
  const CallOptions options{.timeout = kReadTimeout, .waits_while_peer_answers = true};
  ++histories_[shard_id].outstanding_count;
  volume.pacer.start_read();
  const absl::Cleanup end_read = [this, shard_id, &pacer = volume.pacer] {
    --histories_[shard_id].outstanding_count;
    pacer.finish_read();
  };
  const Result<Message<proto::ReadBlocksResponse>> response =
      co_await context_.rpc_client.call<proto::ReadBlocksResponse>(
          context_.placement.get_endpoint(shard_id), request, options);
  CO_RETURN_IF_ERROR(response);
  const TimePoint now = context_.loop.get_time();
  congestion.record_response({shard_id, qos::Congestion::decode(response->body),
                              qos::Traffic::kRead, cost, now - start_time},
                             volume.pacer, now);
  co_return decode_extents(range, response->body.run_lengths(), response->body.unwritten_runs(),
                           response->body.checksums(), response->payload);
}

Future<Result<WrittenRanges>> ReplicaReader::find_ranges(PacedVolume volume, BlockRange range,
                                                         bool includes_zeroed) {
  CO_RETURN_IF_ERROR(validate_range(range));
  WrittenRanges ranges;
  if (range.count == 0) {
    co_return ranges;
  }
  const placement::Geometry geometry = context_.placement.get_geometry();
  const std::uint32_t end_index = geometry.get_chunk_index(range.get_end() - 1) + 1;
  QueryPacing* const pacing = volume.query_pacing;
  const std::uint32_t max_step_count =
      range.count <= kMaxExactBlockCount ? kMaxExactChunkCount : kMaxFindChunkCount;
  std::uint32_t step_count = pacing != nullptr ? kMinPacedFindChunkCount : max_step_count;
  for (std::uint32_t index = geometry.get_chunk_index(range.first); index < end_index;) {
    std::vector<std::uint32_t> chunk_indexes(std::min(step_count, end_index - index));
    std::iota(chunk_indexes.begin(), chunk_indexes.end(), index);
    index = chunk_indexes.back() + 1;
    Semaphore::Permit permit;
    std::uint64_t initial_cost = 0;
    bool was_queued = false;
    if (pacing != nullptr) {
      Future<Semaphore::Permit> grant = pacing->concurrency.acquire();
      was_queued = !grant.is_ready();
      permit = co_await grant;
      const qos::VolumePacer::Turn turn = co_await pacing->pacer.acquire_turn(qos::Traffic::kRead);
      initial_cost = pacing->total_cost;
    }
    proto::FindAllocatedRequest query;
    query.set_includes_zeroed(includes_zeroed);
    auto search =
        find_in_chunks(volume, std::move(chunk_indexes), query, kInitialFindTimeout, ranges);
    const std::vector<std::uint32_t> unanswered = co_await search;
    if (pacing != nullptr) {
      step_count = pacing->total_cost > initial_cost ? kMinPacedFindChunkCount
                                                     : std::min(2 * step_count, max_step_count);
      if (was_queued && pacing->total_cost > initial_cost) {
        pacing->throttling_end = context_.loop.get_time() + kQueryThrottlingMemory;
      }
      ranges.is_throttled = context_.loop.get_time() < pacing->throttling_end;
    }
    // "May hold data" is always a correct answer.
    for (const std::uint32_t chunk_index : unanswered) {
      ranges.allocated.push_back(geometry.get_chunk_range(chunk_index));
    }
  }
  for (std::vector<BlockRange>* list : {&ranges.allocated, &ranges.zeroed}) {
    std::erase_if(*list,
                  [range](BlockRange part) { return part.count == 0 || !part.overlaps(range); });
    *list = clip_ranges(merge_ranges(std::move(*list)), range);
  }
  context_.completed_writes.add_missing_ranges(volume.id, range, includes_zeroed, ranges);
  co_return std::move(ranges);
}

Future<CommitEvidence> ReplicaReader::find_latest_commit(PacedVolume volume,
                                                         std::vector<BlockRange> ranges) {
  const placement::Geometry geometry = context_.placement.get_geometry();
  std::vector<std::uint32_t> remaining;
  for (const BlockRange& range : ranges) {
    for (std::uint32_t index = std::max(geometry.get_chunk_index(range.first),
                                        remaining.empty() ? 0 : remaining.back() + 1);
         geometry.get_chunk_range(index).first < range.get_end(); ++index) {
      remaining.push_back(index);
    }
  }
  proto::FindAllocatedRequest query;
  query.set_is_version_only(true);
  CommitEvidence latest_commit;
  for (Duration timeout = kInitialFindTimeout; !remaining.empty();) {
    const auto batch_begin =
        remaining.end() - std::min<std::ptrdiff_t>(std::ssize(remaining), kMaxFindChunkCount);
    WrittenRanges found;
    auto search = find_in_chunks(volume, {batch_begin, remaining.end()}, query, timeout, found);
    remaining.erase(batch_begin, remaining.end());
    const std::vector<std::uint32_t> unanswered = co_await search;
    latest_commit = std::max(latest_commit, found.latest_commit);
    if (unanswered.empty()) {
      continue;
    }
    remaining.insert(remaining.end(), unanswered.begin(), unanswered.end());
    timeout = std::min(2 * timeout, kMaxFindTimeout);
    // A read waits while a node is down, and is refused while an absent device may still return.
    Future<ReadResult> probe = read(volume, {geometry.get_chunk_range(unanswered.back()).first, 1});
    const ReadResult result = co_await probe;
    if (!result.is_ok() && result.get_status().get_code() != ErrorCode::kRefused) {
      remaining.pop_back();
    } else {
      co_await context_.loop.sleep_for(kInitialFindTimeout);
    }
  }
  co_return latest_commit;
}

Future<std::vector<std::uint32_t>> ReplicaReader::find_in_chunks(
    PacedVolume volume, std::vector<std::uint32_t> chunk_indexes, proto::FindAllocatedRequest query,
    Duration timeout, WrittenRanges& ranges) {
  CallOptions options{.timeout = timeout};
  for (int attempt = 0; attempt < placement::kReplicaCount && !chunk_indexes.empty(); ++attempt) {
    std::map<std::uint32_t, proto::FindAllocatedRequest> requests;
    const TimePoint now = context_.loop.get_time();
    for (const std::uint32_t chunk_index : std::exchange(chunk_indexes, {})) {
      const ShardList shard_ids = rank_replicas(volume, chunk_index, 1, now);
      if (shard_ids.empty()) {
        chunk_indexes.push_back(chunk_index);
      } else {
        requests[shard_ids.front()].add_chunk_indexes(chunk_index);
      }
    }
    std::map<std::uint32_t, Future<Result<Message<proto::FindAllocatedResponse>>>> calls;
    std::map<std::uint32_t, Future<>> silences;
    for (auto& [shard_id, request] : requests) {
      request.set_map_version(context_.placement.get_version());
      request.set_volume_id(to_integer(volume.id));
      request.MergeFrom(query);
      calls[shard_id] = context_.rpc_client.call<proto::FindAllocatedResponse>(
          context_.placement.get_endpoint(shard_id), request, options);
      // Later attempts wait for their timeout, since every shard may be that slow.
      silences[shard_id] = attempt == 0 ? wait_for_silence(shard_id) : Future<>();
    }
    for (auto& [shard_id, call] : calls) {
      co_await wait_for_any(call, silences[shard_id]);
      if (!call.is_ready()) {
        avoid_node(shard_id, kMaxAvoidanceAfterDelay);
        std::ranges::copy(requests[shard_id].chunk_indexes(), std::back_inserter(chunk_indexes));
        continue;
      }
      const Result<Message<proto::FindAllocatedResponse>> response = call.take_value();
      if (!response.is_ok() ||
          response->body.first_blocks_size() != response->body.block_counts_size() ||
          response->body.zeroed_first_blocks_size() != response->body.zeroed_block_counts_size()) {
        avoid_shard(shard_id, kAvoidanceAfterError + options.timeout);
        std::ranges::copy(requests[shard_id].chunk_indexes(), std::back_inserter(chunk_indexes));
        continue;
      }
      const proto::FindAllocatedResponse& body = response->body;
      charge_table_reads(volume.query_pacing, body, context_.loop.get_time());
      append_ranges(body.first_blocks(), body.block_counts(), ranges.allocated);
      append_ranges(body.zeroed_first_blocks(), body.zeroed_block_counts(), ranges.zeroed);
      ranges.latest_commit = std::max(
          ranges.latest_commit,
          {Epoch{body.max_epoch()}, Sequence{body.max_batch_number() >> kBatchCounterBits}});
    }
    options.timeout *= 2;
  }
  co_return std::move(chunk_indexes);
}

}  // namespace twinblk::backend
