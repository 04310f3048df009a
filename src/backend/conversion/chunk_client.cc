#include "backend/conversion/chunk_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"

namespace twinblk::conversion {
namespace {

using namespace std::chrono_literals;
using Record = proto::FreezeRecord;

constexpr Duration kFetchTimeout = 2s;
constexpr Duration kFetchInterval = 250ms;
constexpr Duration kAvoidanceDuration = 5s;

Geometry get_geometry(const Record& record) {
  return {record.chunk_block_count(),
          static_cast<std::uint32_t>(std::max(record.groups_size(), 1))};
}

Status validate_record(const Record& record) {
  bool is_valid = record.is_finished() || !record.groups().empty();
  for (const Record::Group& group : record.groups()) {
    for (const Record::Variant& variant : group.variants()) {
      is_valid &= std::ranges::all_of(variant.source_indexes(), [&](std::uint32_t index) {
        return std::cmp_less(index, record.sources_size());
      });
    }
  }
  return is_valid ? get_geometry(record).validate_limits()
                  : make_error(ErrorCode::kCorruption,
                               "the freeze record of map_id={:x} is invalid", record.map_id());
}

// True if the source has answered that it cannot supply the blocks.
bool is_final_error(const Status& error) {
  return error.get_code() == ErrorCode::kCorruption || error.get_code() == ErrorCode::kIoError ||
         error.get_code() == ErrorCode::kFailedPrecondition ||
         error.get_code() == ErrorCode::kInvalidArgument;
}

}  // namespace

struct ChunkClient::Attempt {
  std::shared_ptr<const Record> record;
  proto::ReadFrozenChunkRequest request;
  Duration timeout{};
  bool is_first = false;
  bool has_lost_blocks = false;    // The object is older than an accepted loss of the group.
  bool has_silent_source = false;  // That is not removed.
  bool has_weak_checksum = false;  // In any answer. Every source is then asked.
  std::vector<ReplicaAnswer> answers;
};

ChunkClient::ChunkClient(EventLoop& loop, RpcClient& rpc_client, ManagerClient& manager_client)
    : loop_(loop),
      rpc_client_(rpc_client),
      manager_client_(manager_client),
      first_fetch_(wait_for_record()) {}

Future<> ChunkClient::wait_for_record() {
  while (!record_) {
    const Status status = co_await record_read_.request_read();
    spdlog::debug("fetching the freeze record: {}", status);
  }
}

Future<Status> ChunkClient::fetch_record() {
  if (loop_.get_time() < next_fetch_time_) {
    co_await loop_.sleep_until(next_fetch_time_);
  }
  next_fetch_time_ = loop_.get_time() + kFetchInterval;
  const proto::GetFreezeRecordRequest request;
  Result<Record> record = co_await manager_client_.call<Record>(request, kFetchTimeout);
  CO_RETURN_IF_ERROR(record);
  CO_RETURN_IF_ERROR(validate_record(*record));
  record_ = std::make_shared<const Record>(*std::move(record));
  co_return Status();
}

Future<std::uint64_t> ChunkClient::get_chunk_block_count() {
  co_await wait_for_record();
  co_return record_->chunk_block_count();
}

Future<Result<std::vector<BlockCopy>>> ChunkClient::read_blocks(std::uint64_t object_id,
                                                                BlockRange range, bool omits_data) {
  co_await wait_for_record();
  Backoff timeouts(1s, 30s);
  for (int attempt_count = 1;; ++attempt_count) {
    Attempt attempt{
        .record = record_, .timeout = timeouts.take_delay(), .is_first = attempt_count == 1};
    attempt.request.set_map_id(record_->map_id());
    attempt.request.set_volume_id(object_id);
    attempt.request.set_first_block(range.first);
    attempt.request.set_block_count(static_cast<std::uint32_t>(range.count));
    attempt.request.set_omits_data(omits_data);
    Result<std::vector<BlockCopy>> blocks = co_await read_group(attempt);
    const ErrorCode code = blocks.get_status().get_code();
    if (blocks.is_ok() || code == ErrorCode::kNotFound) {
      co_return std::move(blocks);
    }
    if (!attempt.is_first && !attempt.has_silent_source) {
      co_return make_error(code, "object_id={} first_block={} block_count={}: {}", object_id,
                           range.first, range.count, blocks.get_status());
    }
    // A device may have returned, a node may have moved or been removed, or all is converted.
    if (!attempt.is_first || (attempt.answers.empty() && !attempt.has_silent_source)) {
      std::ignore = co_await record_read_.request_read();
    }
  }
}

Future<Result<std::vector<BlockCopy>>> ChunkClient::read_group(Attempt& attempt) {
  const Record& record = *attempt.record;
  if (record.is_finished()) {
    co_return make_error(ErrorCode::kNotFound, "every chunk was converted and freed");
  }
  const ChunkKey key =
      get_geometry(record).locate_block(attempt.request.volume_id(), attempt.request.first_block());
  const Record::Group& group = record.groups(static_cast<int>(key.group_index));
  attempt.has_lost_blocks = key.object_id < group.first_intact_volume_id();
  int confirmed_count = 0;  // Of the recorded replicas whose contents are known.
  bool has_unknown_variant = false;
  for (const Record::Variant& variant : group.variants()) {
    if (variant.is_complete()) {
      const std::size_t answer_count = attempt.answers.size();
      co_await read_variant(attempt, variant);
      const bool has_answered = attempt.answers.size() > answer_count;
      confirmed_count += has_answered ? variant.source_indexes_size() : 0;
      has_unknown_variant |= !has_answered;
    }
  }
  // A replica that differs from all others may have been rolled back before the freeze.
  const bool is_unconfirmed = confirmed_count < 2 && attempt.has_silent_source;
  if (attempt.answers.empty() ||
      (has_unknown_variant && (group.is_unverified() || is_unconfirmed))) {
    co_return make_error(ErrorCode::kCorruption, "group_index={} lacks a complete frozen replica",
                         key.group_index);
  }
  Result<std::vector<BlockCopy>> blocks = merge_replicas(attempt.answers, false);
  if (blocks.get_status().get_code() != ErrorCode::kCorruption && !attempt.has_weak_checksum) {
    co_return std::move(blocks);
  }
  for (const Record::Variant& variant : group.variants()) {
    if (!variant.is_complete()) {
      co_await read_variant(attempt, variant);
    }
  }
  blocks = merge_replicas(attempt.answers, !group.is_unverified() && !attempt.has_silent_source);
  // An earlier release may have rebuilt every other copy from one that had lost a write.
  if (blocks.is_ok() && attempt.has_silent_source &&
      std::ranges::any_of(*blocks, &BlockCopy::has_weak_checksum)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "group_index={} has an unreachable copy of a block with a CRC32C",
                         key.group_index);
  }
  co_return std::move(blocks);
}

Future<> ChunkClient::read_variant(Attempt& attempt, const Record::Variant& variant) {
  attempt.request.set_group_digest(variant.digest());
  const CallOptions options{.timeout = attempt.timeout, .channel = Channel::kBulk};
  // A chunk's reads prefer one source, which then has its block table in memory.
  const std::uint64_t rotation =
      mix_bits(attempt.request.volume_id() +
               attempt.request.first_block() / attempt.record->chunk_block_count());
  const auto source_count = static_cast<std::uint64_t>(variant.source_indexes_size());
  for (std::uint64_t count = 0; count < source_count; ++count) {
    const std::uint32_t source_index =
        variant.source_indexes(static_cast<int>((rotation % source_count + count) % source_count));
    const Record::Source& source = attempt.record->sources(static_cast<int>(source_index));
    if (const auto deadline = avoidance_deadlines_.find(source.node_name());
        attempt.is_first && deadline != avoidance_deadlines_.end() &&
        loop_.get_time() < deadline->second) {
      attempt.has_silent_source = true;
      continue;
    }
    const Endpoint endpoint{source.node_name(), source.address()};
    const Result<Message<proto::FrozenBlocks>> response =
        co_await rpc_client_.call<proto::FrozenBlocks>(endpoint, attempt.request, options);
    if (!response.is_ok()) {
      spdlog::debug("node={} returned no frozen chunk: {}", endpoint.name, response.get_status());
      if (!is_final_error(response.get_status())) {
        avoidance_deadlines_[source.node_name()] = loop_.get_time() + kAvoidanceDuration;
        attempt.has_silent_source |= !source.is_removed();
      }
      continue;
    }
    Result<std::vector<BlockCopy>> blocks = decode_frozen_blocks(attempt.request, *response);
    if (!blocks.is_ok()) {
      continue;
    }
    for (BlockCopy& block : *blocks) {
      attempt.has_weak_checksum |= block.has_weak_checksum;
      if (attempt.has_lost_blocks && block.is_unwritten()) {
        block.kind = proto::FrozenBlocks::BAD;
      }
    }
    attempt.answers.push_back({variant.is_complete(), *std::move(blocks)});
    if (!attempt.has_weak_checksum &&
        std::ranges::all_of(attempt.answers.back().blocks, &BlockCopy::is_valid)) {
      break;
    }
  }
}

}  // namespace twinblk::conversion
