#include "backend/chunk/client/batch_writer.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <map>
#include <ranges>
#include <span>

#include "backend/chunk/client/write_message.h"
#include "base/backoff.h"
#include "base/probe.h"
#include "base/task_set.h"
#include "proto/storage.pb.h"
#include "rpc/client_connection.h"

namespace twinblk::backend {
namespace {

using namespace std::chrono_literals;

// Bounds the memory and the uninterrupted CPU time of a large discard.
constexpr std::size_t kMaxPieceCount = 4096;
// A saturated shard may take long, and repeating its work would make that worse.
constexpr Duration kWriteTimeout = 30s;
constexpr Duration kInitialBackoff = 10ms;
constexpr Duration kMaxBackoff = 500ms;
constexpr Duration kProgressCheckInterval = 250ms;
constexpr Duration kMinSlowLatency = 1s;
// An unanswered ping then shows an outage before a report is due.
constexpr Duration kMinPingDelay = 400ms;
// Longer than a partition of 10 s and the recovery of TCP from it.
constexpr Duration kMinSlowLatencyAfterOutage = 25s;
// Between one and two times kMinSlowLatency an eviction is due, and the dirty budget is filling.
constexpr Duration kEvictionCheckInterval = 50ms;
constexpr Duration kProbeInterval = 2s;
constexpr int kSlowLatencyFactor = 4;
// The pacer releases pieces a few at a time, in amounts too small to forward. A periodic write
// collects them for this long.
constexpr Duration kMaxCollectionDuration = 50ms;
constexpr Duration kWarningDelay = 5s;
// Long enough for the managers to evict a replica that is the only full one of its group.
constexpr Duration kNoSpaceTimeout = 1500ms;

struct OutgoingMessage {
  std::vector<Delivery> deliveries;
  std::uint64_t data_block_count = 0;
};

class PieceWriter {
 public:
  PieceWriter(ClientContext context, WritePacing& pacing, BatchId batch_id,
              std::vector<Piece> pieces)
      : context_(context),
        pacer_(pacing.pacer),
        pacing_(pacing),
        batch_id_(batch_id),
        pieces_(std::move(pieces)),
        pending_piece_count_(pieces_.size()) {
    for (const Piece& piece : pieces_) {
      cost_ += piece.compute_cost();
    }
    ++pacing_.write_count;
    pacing_.cost += cost_;
  }
  PieceWriter(const PieceWriter&) = delete;
  PieceWriter& operator=(const PieceWriter&) = delete;
  ~PieceWriter() {
    --pacing_.write_count;
    pacing_.cost -= cost_;
  }

  Future<Status> write_pieces();

 private:
  struct ShardProgress {
    Duration max_latency{};
    Status last_error;
    TimePoint last_result_time;
    Future<> probe;
  };

  bool is_outdated(const Piece& piece, std::uint64_t group_version) const {
    return context_.placement.get_group(piece.group_index).version() != group_version;
  }
  void charge_piece(const Piece& piece, TimePoint now);
  Future<> release_pieces();
  void send_released_pieces() { send_outdated_pieces(std::exchange(sent_count_, released_count_)); }
  Future<> send_released_pieces_later();
  void send_outdated_pieces(std::size_t first_index);
  void send_pieces(std::span<Piece* const> pieces,
                   std::span<const WriteRouter::Transfer> transfers);
  Future<> deliver_message(std::uint32_t shard_id, std::vector<Delivery> deliveries);
  Future<Status> attempt_delivery(std::uint32_t shard_id, std::vector<Delivery>& deliveries);
  Future<Result<Message<proto::WriteBlocksResponse>>> send_message(
      std::uint32_t shard_id, const std::vector<Delivery>& deliveries);
  void erase_outdated_deliveries(std::vector<Delivery>& deliveries) const {
    std::erase_if(deliveries, [this](const Delivery& delivery) {
      return is_outdated(*delivery.piece, delivery.group_version);
    });
  }
  void record_acknowledgement(const std::vector<Delivery>& deliveries, std::uint32_t session_index);
  bool has_untried_discard() const;
  Future<> probe_if_unreachable(Endpoint endpoint);
  void report_slow_shards();

  ClientContext context_;
  qos::VolumePacer& pacer_;
  WritePacing& pacing_;
  BatchId batch_id_;
  std::vector<Piece> pieces_;
  std::size_t pending_piece_count_;
  std::size_t released_count_ = 0;  // The pacer has let this many pieces pass.
  std::size_t sent_count_ = 0;      // The released pieces that were sent at least once.
  double cost_ = 0;                 // Of all pieces.
  qos::RequestTag tag_;
  std::map<std::uint32_t, ShardProgress> progress_;
  Promise<Status> result_;
  TimePoint next_report_time_;
  Future<Result<proto::EmptyResponse>> report_;
  Condition all_released_;
  TaskSet messages_;
  Future<> delayed_send_;
};

Future<Status> PieceWriter::write_pieces() {
  Future<Status> result = result_.get_future();
  TimePoint warning_time = context_.loop.get_time() + kWarningDelay;
  const TimePoint slow_time = context_.loop.get_time() + kMinSlowLatency;
  TimePoint check_time = context_.loop.get_time() + kProgressCheckInterval;
  Future<> timer = context_.loop.sleep_until(check_time);
  pacer_.start_batch(context_.loop.get_time());
  const Future<> release = release_pieces();
  while (!result.is_ready()) {
    send_outdated_pieces(0);
    Future<> map_change = context_.placement.wait_for_change();
    co_await wait_for_any(result, map_change, timer);
    if (!timer.is_ready() || result.is_ready()) {
      continue;
    }
    const TimePoint now = context_.loop.get_time();
    const bool is_eviction_due = now >= slow_time && now < slow_time + kMinSlowLatency;
    // The timer is late by the time for which this host did not run, which is no shard's delay.
    for (Piece& piece : pieces_) {
      piece.send_time = std::min(piece.send_time + (now - check_time), now);
    }
    check_time = now + (is_eviction_due ? kEvictionCheckInterval : kProgressCheckInterval);
    timer = context_.loop.sleep_until(check_time);
    context_.placement.request_refresh();
    report_slow_shards();
    for (const auto& [shard_id, progress] : progress_) {
      if (!progress.last_error.is_ok() && context_.loop.get_time() >= warning_time) {
        warning_time = context_.loop.get_time() + 6 * kWarningDelay;
        spdlog::warn("destage of volume_id={} waits for storage node={}: {}", batch_id_.volume_id,
                     context_.placement.get_endpoint(shard_id).name, progress.last_error);
      }
    }
  }
  if (pacing_.write_count == 1) {
    pacer_.finish_batch(context_.loop.get_time());
  }
  co_return result.take_value();
}

void PieceWriter::charge_piece(const Piece& piece, TimePoint now) {
  qos::Congestion total;
  for (const proto::Replica& replica : context_.placement.get_group(piece.group_index).replicas()) {
    if (placement::is_active(replica)) {
      const qos::Congestion congestion =
          context_.congestion.get_congestion(replica.shard_id(), now);
      total.price += congestion.price;
      total.floor_divisor += (congestion.floor_divisor - 1) / placement::kReplicaCount;
    }
  }
  tag_ = pacer_.charge_request(qos::Traffic::kWrite, piece.compute_cost(), total, now);
}

Future<> PieceWriter::release_pieces() {
  const Semaphore::Permit permit = co_await pacing_.release_order.acquire();
  while (released_count_ < pieces_.size()) {
    const qos::VolumePacer::Turn turn = co_await pacer_.acquire_turn(qos::Traffic::kWrite);
    const TimePoint now = context_.loop.get_time();
    do {
      charge_piece(pieces_[released_count_++], now);
    } while (released_count_ < pieces_.size() && pacer_.has_credit(now));
    if (batch_id_.has_backlog) {
      send_released_pieces();
    } else if (!delayed_send_.is_pending()) {
      delayed_send_ = send_released_pieces_later();
    }
  }
  all_released_.notify_all();
}

Future<> PieceWriter::send_released_pieces_later() {
  if (batch_id_.is_periodic && released_count_ < pieces_.size()) {
    co_await wait_at_most(context_.loop, kMaxCollectionDuration, all_released_.wait());
  }
  co_await context_.router.wait_for_send_time();
  send_released_pieces();
}

void PieceWriter::send_outdated_pieces(std::size_t first_index) {
  std::vector<Piece*> pieces;
  std::vector<WriteRouter::Transfer> transfers;
  for (Piece& piece : std::span(pieces_).first(sent_count_).subspan(first_index)) {
    if (piece.pending_mask == 0 || !is_outdated(piece, piece.group_version)) {
      continue;
    }
    const bool is_repeated = piece.group_version != 0;
    if (is_repeated) {
      COUNT_PROBE("backend.write_repeated_for_new_placement");
    }
    const bool is_direct = is_repeated || piece.extent->is_zero();
    pieces.push_back(&piece);
    transfers.push_back(
        {piece.group_index, piece.compute_cost(), is_direct ? 0 : piece.range.get_size_bytes()});
  }
  context_.router.choose_sources(
      transfers, placement::combine_hash(to_integer(batch_id_.volume_id), batch_id_.write_number),
      batch_id_.has_backlog);
  send_pieces(pieces, transfers);
}

void PieceWriter::send_pieces(std::span<Piece* const> pieces,
                              std::span<const WriteRouter::Transfer> transfers) {
  const TimePoint now = context_.loop.get_time();
  std::map<std::uint32_t, OutgoingMessage> messages;
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    Piece& piece = *pieces[index];
    const WriteRouter::Transfer& transfer = transfers[index];
    const proto::PlacementGroup& group = context_.placement.get_group(piece.group_index);
    piece.group_version = group.version();
    piece.send_time = now;
    piece.session_indexes = {};
    const auto in_sync_count = std::ranges::count_if(group.replicas(), placement::is_in_sync);
    piece.pending_mask = in_sync_count < placement::kMinInSyncCount ? kTooFewReplicasBit : 0;
    const std::uint64_t data_block_count = piece.extent->is_zero() ? 0 : piece.range.count;
    for (int position = 0; position < group.replicas_size(); ++position) {
      const proto::Replica& replica = group.replicas(position);
      if (!placement::is_active(replica)) {
        continue;
      }
      OutgoingMessage& message = messages[replica.shard_id()];
      if (message.data_block_count + data_block_count > placement::kMaxMessageBlockCount) {
        messages_.add_task(
            deliver_message(replica.shard_id(), std::exchange(message, {}).deliveries));
      }
      piece.pending_mask |= 1U << position;
      Delivery delivery{&piece, group.version(), 1U << position};
      if ((transfer.fetcher_mask & delivery.replica_bit) != 0) {
        delivery.source = transfer.source_id + 1;
      } else if (replica.shard_id() == transfer.source_id) {
        delivery.fetch_count = static_cast<std::uint32_t>(std::popcount(transfer.fetcher_mask));
      }
      message.deliveries.push_back(delivery);
      message.data_block_count += data_block_count;
    }
  }
  for (auto& [shard_id, message] : messages) {
    messages_.add_task(deliver_message(shard_id, std::move(message.deliveries)));
  }
}

// Repeats the message until it is acknowledged or all of its groups have new versions.
Future<> PieceWriter::deliver_message(std::uint32_t shard_id, std::vector<Delivery> deliveries) {
  ShardProgress& progress = progress_[shard_id];
  Backoff backoff(kInitialBackoff, kMaxBackoff);
  const TimePoint no_space_deadline = context_.loop.get_time() + kNoSpaceTimeout;
  while (!deliveries.empty()) {
    const TimePoint start_time = context_.loop.get_time();
    progress.last_error = co_await attempt_delivery(shard_id, deliveries);
    progress.last_result_time = context_.loop.get_time();
    const ErrorCode code = progress.last_error.get_code();
    if (code == ErrorCode::kOk) {
      co_return;
    }
    for (Delivery& delivery : deliveries) {
      delivery.source = delivery.fetch_count = 0;
    }
    if (code == ErrorCode::kFenced || code == ErrorCode::kInvalidArgument ||
        (code == ErrorCode::kCorruption && !verify_deliveries(deliveries).is_ok())) {
      result_.set_value(progress.last_error);
      co_return;
    }
    if (code == ErrorCode::kNoSpace && batch_id_.reports_no_space &&
        start_time >= no_space_deadline && !has_untried_discard()) {
      COUNT_PROBE("backend.write_found_no_space");
      result_.set_value(make_error(code, "the backend is full: storage node {}: {}",
                                   context_.placement.get_endpoint(shard_id).name,
                                   progress.last_error));
      co_return;
    }
    COUNT_PROBE("backend.write_retried");
    if (code == ErrorCode::kConflict) {
      context_.placement.request_refresh_from(shard_id);
    }
    co_await wait_at_most(context_.loop, backoff.take_delay(),
                          context_.placement.wait_for_change());
    erase_outdated_deliveries(deliveries);
  }
}

// A refusal ends the write only after each discard has had kNoSpaceTimeout to free space.
bool PieceWriter::has_untried_discard() const {
  const TimePoint now = context_.loop.get_time();
  return std::ranges::any_of(pieces_, [now](const Piece& piece) {
    return piece.extent->is_zero() && piece.pending_mask != 0 &&
           (piece.group_version == 0 || now < piece.send_time + kNoSpaceTimeout);
  });
}

Future<Status> PieceWriter::attempt_delivery(std::uint32_t shard_id,
                                             std::vector<Delivery>& deliveries) {
  double cost = 0;
  for (const Delivery& delivery : deliveries) {
    cost += delivery.piece->compute_cost();
  }
  SendWindow& window = context_.router.get_window(shard_id);
  const TimePoint start_time = context_.loop.get_time();
  const SendWindow::Permit permit = co_await window.acquire_permit(cost, start_time);
  // I16: the request carries the present map version.
  erase_outdated_deliveries(deliveries);
  if (deliveries.empty()) {
    co_return Status();
  }
  const TimePoint send_time = context_.loop.get_time();
  const Result<Message<proto::WriteBlocksResponse>> response =
      co_await send_message(shard_id, deliveries);
  const ErrorCode code = response.get_status().get_code();
  if (code == ErrorCode::kTimeout || code == ErrorCode::kUnavailable) {
    window.record_loss();
  }
  CO_RETURN_IF_ERROR(response);
  if (!response->body.failed_source_ids().empty()) {
    for (const std::uint32_t source_id : response->body.failed_source_ids()) {
      context_.router.record_failed_fetch(source_id, shard_id);
    }
    co_return make_error(ErrorCode::kUnavailable, "it could not fetch the data from shard_id={}",
                         response->body.failed_source_ids(0));
  }
  context_.router.record_fetches(deliveries, shard_id);
  const TimePoint now = context_.loop.get_time();
  window.record_success(cost, send_time, now);
  // The wait for the window is this shard's queue, and the wait for a source is not.
  const Duration fetch_time = std::chrono::microseconds(response->body.fetch_us());
  const Duration latency = std::max<Duration>(now - start_time - fetch_time, 1us);
  qos::Congestion congestion = qos::Congestion::decode(response->body);
  congestion.residence += send_time - start_time;
  Duration& max_latency = progress_[shard_id].max_latency;
  max_latency = std::max(max_latency, latency);
  context_.congestion.record_response(
      {shard_id, congestion, qos::Traffic::kWrite, pacing_.cost, latency}, pacer_, now);
  record_acknowledgement(deliveries,
                         context_.completed_writes.record_response(response->body, send_time));
  co_return Status();
}

Future<Result<Message<proto::WriteBlocksResponse>>> PieceWriter::send_message(
    std::uint32_t shard_id, const std::vector<Delivery>& deliveries) {
  proto::WriteBlocksRequest request;
  request.set_map_version(context_.placement.get_version());
  request.set_volume_id(to_integer(batch_id_.volume_id));
  request.set_epoch(to_integer(batch_id_.epoch));
  request.set_batch_number(batch_id_.batch_number);
  if (batch_id_.image_block_count) {
    request.set_image_block_count(*batch_id_.image_block_count);
  }
  context_.congestion
      .complete_tag(shard_id, static_cast<double>(deliveries.size()), tag_,
                    context_.loop.get_time())
      .encode(request);
  request.set_timeout_ms(kWriteTimeout / 1ms);
  for (const Delivery& delivery : deliveries) {
    if (const std::uint64_t version =
            context_.placement.get_group(delivery.piece->group_index).loss_version();
        version > request.max_loss_version()) {
      request.set_max_loss_version(version);
      request.set_opening_map_version(batch_id_.opening_map_version);
    }
  }
  BufferList payload = encode_deliveries(deliveries, request);
  return context_.rpc_client.call<proto::WriteBlocksResponse>(
      context_.placement.get_endpoint(shard_id), request,
      {.timeout = kWriteTimeout, .channel = Channel::kBulk}, std::move(payload));
}

void PieceWriter::record_acknowledgement(const std::vector<Delivery>& deliveries,
                                         std::uint32_t session_index) {
  const TimePoint now = context_.loop.get_time();
  for (const Delivery& delivery : deliveries) {
    Piece& piece = *delivery.piece;
    if (piece.group_version != delivery.group_version) {
      continue;
    }
    piece.pending_mask &= ~delivery.replica_bit;
    piece.session_indexes.at(static_cast<std::size_t>(std::countr_zero(delivery.replica_bit))) =
        session_index;
    if (piece.pending_mask == 0) {
      --pending_piece_count_;
      context_.completed_writes.add_write(batch_id_.volume_id, piece.range,
                                          {batch_id_.epoch, batch_id_.batch_number, now,
                                           piece.session_indexes, !piece.extent->is_zero()});
    }
  }
  if (pending_piece_count_ == 0) {
    result_.set_value(Status());
  }
}

// TCP would retransmit to a shard that cannot be evicted long after the end of a partition.
// On a slow link, a ping behind the writes would fail too, so another connection is tried first.
Future<> PieceWriter::probe_if_unreachable(Endpoint endpoint) {
  const CallOptions options{.timeout = kProbeInterval, .waits_while_peer_answers = true};
  const Result<Message<proto::EmptyResponse>> response =
      co_await context_.rpc_client.call<proto::EmptyResponse>(endpoint, proto::PingRequest(),
                                                              options);
  if (!response.is_ok()) {
    context_.rpc_client.get_connection(endpoint, Channel::kBulk)->request_probe();
  }
  co_await context_.loop.sleep_for(kProbeInterval);
}

void PieceWriter::report_slow_shards() {
  std::map<std::uint32_t, Duration> delays;
  const TimePoint now = context_.loop.get_time();
  for (const Piece& piece : pieces_) {
    const proto::PlacementGroup& group = context_.placement.get_group(piece.group_index);
    for (int position = 0; position < group.replicas_size(); ++position) {
      if ((piece.pending_mask >> position & 1) != 0 && group.version() == piece.group_version) {
        Duration& delay = delays[group.replicas(position).shard_id()];
        delay = std::max(delay, now - piece.send_time);
      }
    }
  }
  // Without a finished shard to compare with, the cause may be this host.
  std::optional<Duration> threshold;
  std::vector<std::uint32_t> witness_ids;
  for (const auto& [shard_id, progress] : progress_) {
    if (!delays.contains(shard_id) && progress.max_latency > Duration::zero()) {
      threshold =
          std::max(threshold.value_or(kMinSlowLatency), kSlowLatencyFactor * progress.max_latency);
      witness_ids.push_back(shard_id);
    }
  }
  if (!threshold) {
    std::ranges::copy(std::views::keys(delays), std::back_inserter(witness_ids));
  }
  if (!delays.empty() && std::ranges::max(std::views::values(delays)) >= kMinPingDelay) {
    context_.placement.request_ping(
        witness_ids[context_.loop.generate_random() % witness_ids.size()]);
  }
  if (threshold && context_.placement.was_recently_cut_off()) {
    COUNT_PROBE("backend.slow_report_withheld");
    threshold = std::max(*threshold, kMinSlowLatencyAfterOutage);
  }
  proto::ReportSlowShardsRequest request;
  for (const auto& [shard_id, delay] : delays) {
    ShardProgress& progress = progress_[shard_id];
    if (delay >= kMinSlowLatency && !progress.probe.is_pending()) {
      progress.probe = probe_if_unreachable(context_.placement.get_endpoint(shard_id));
    }
    const ErrorCode code = progress.last_error.get_code();
    // A refusal explains only the delay before it.
    const bool has_refused =
        code == ErrorCode::kNoSpace || code == ErrorCode::kConflict || code == ErrorCode::kRefused;
    if (threshold && delay >= *threshold &&
        (!has_refused || now - progress.last_result_time >= *threshold + kMaxBackoff)) {
      request.add_shard_ids(shard_id);
    }
  }
  if (request.shard_ids_size() > 0 && !report_.is_pending() && now >= next_report_time_) {
    next_report_time_ = now + kProgressCheckInterval;
    report_ = context_.manager_client.call<proto::EmptyResponse>(request, kMinSlowLatency);
  }
}

Future<Status> write_pieces(ClientContext context, WritePacing& pacing, BatchId batch_id,
                            std::vector<Piece> pieces) {
  PieceWriter writer(context, pacing, batch_id, std::move(pieces));
  co_return co_await writer.write_pieces();
}

}  // namespace

Future<Status> write_batch(ClientContext context, WritePacing& pacing, BatchId batch_id,
                           std::vector<Extent> extents) {
  const placement::Geometry geometry = context.placement.get_geometry();
  std::vector<Piece> pieces;
  Status refusal;
  pieces.reserve(std::min(extents.size(), kMaxPieceCount));
  for (const Extent& extent : extents) {
    const std::uint64_t max_block_count =
        extent.is_zero() ? geometry.chunk_block_count : placement::kMaxMessageBlockCount;
    for (BlockRange rest = extent.range; rest.count > 0;) {
      if (pieces.size() == kMaxPieceCount) {
        Future<Status> write = write_pieces(context, pacing, batch_id, std::exchange(pieces, {}));
        const Status status = co_await write;
        // A later piece may be a discard that frees space.
        if (status.get_code() == ErrorCode::kNoSpace) {
          refusal = status;
        } else {
          CO_RETURN_IF_ERROR(status);
        }
      }
      const BlockRange range = geometry.clip_to_chunk(rest, max_block_count);
      const std::uint32_t chunk_index = geometry.get_chunk_index(range.first);
      pieces.push_back({&extent, range, geometry.get_group_index(batch_id.volume_id, chunk_index),
                        range.count == geometry.chunk_block_count});
      rest = {range.get_end(), rest.count - range.count};
    }
  }
  if (pieces.empty()) {
    co_return Status();
  }
  Future<Status> write = write_pieces(context, pacing, batch_id, std::move(pieces));
  const Status status = co_await write;
  co_return status.is_ok() ? refusal : status;
}

}  // namespace twinblk::backend
