#include "backend/chunk/node/host_requests.h"

#include "backend/chunk/node/chunk_reader.h"

namespace twinblk::storage {
namespace {

constexpr std::size_t kMaxExactChunkCount = 256;
constexpr Duration kMaxFirstReadStall = std::chrono::milliseconds(900);

enum class BlockState : std::uint8_t { kUnwritten, kZeroed, kData };

// Appends blocks to the alternating zero and data runs.
void append_run(proto::ReadBlocksResponse& response, BlockState state, std::uint32_t block_count) {
  auto& lengths = *response.mutable_run_lengths();
  auto& unwritten_runs = *response.mutable_unwritten_runs();
  if (block_count == 0) {
    return;
  }
  const auto get_last_position = [&] { return static_cast<std::uint32_t>(lengths.size() - 1); };
  const bool is_unwritten = state == BlockState::kUnwritten;
  const bool is_last_unwritten =
      !unwritten_runs.empty() && *unwritten_runs.rbegin() == get_last_position();
  const bool is_other_run = lengths.empty() || is_unwritten != is_last_unwritten;
  if (is_other_run) {
    lengths.Add(0);
  }
  if ((lengths.size() % 2 == 0) != (state == BlockState::kData)) {
    lengths.Add(0);
  }
  if (is_other_run && is_unwritten) {
    unwritten_runs.Add(get_last_position());
  }
  lengths[lengths.size() - 1] += block_count;
}

void append_range(proto::FindAllocatedResponse& response, BlockState state, BlockRange range) {
  const bool has_data = state == BlockState::kData;
  auto& firsts =
      has_data ? *response.mutable_first_blocks() : *response.mutable_zeroed_first_blocks();
  auto& counts =
      has_data ? *response.mutable_block_counts() : *response.mutable_zeroed_block_counts();
  const int last = firsts.size() - 1;
  if (last >= 0 && range.count == 1 && firsts[last] + counts[last] == range.first) {
    ++counts[last];
  } else {
    firsts.Add(range.first);
    counts.Add(static_cast<std::uint32_t>(range.count));
  }
}

// The state of a block that has no entry of its own.
BlockState get_default_state(BlockVersion zero_version) {
  return zero_version == BlockVersion() ? BlockState::kUnwritten : BlockState::kZeroed;
}

// `contents` were read from `selection`.
Status validate_completed_runs(const proto::ReadBlocksRequest& request,
                               const ChunkSelection& selection, const ChunkContents& contents) {
  auto run = contents.runs.begin();
  std::uint32_t block = selection.first_block;
  for (const proto::VersionRun& completed : request.completed_runs()) {
    const std::uint64_t end_block =
        std::uint64_t{completed.first_block()} + completed.block_count();
    if (completed.first_block() < block || end_block > selection.end_block) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the completed run at first_block={} is out of order or outside the read",
                        completed.first_block());
    }
    for (block = completed.first_block(); block < end_block; ++block) {
      while (run != contents.runs.end() && run->get_end_block() <= block) {
        ++run;
      }
      const bool is_in_run = run != contents.runs.end() && run->first_block <= block;
      if ((is_in_run ? run->version : contents.zero_version) <
          BlockVersion{completed.epoch(), completed.batch_number()}) {
        return make_error(ErrorCode::kRefused,
                          "the replica was rolled back: it lacks the completed write with epoch={} "
                          "batch_number={}",
                          completed.epoch(), completed.batch_number());
      }
    }
  }
  return {};
}

}  // namespace

Result<ChunkKey> locate_range(const Geometry& geometry, std::uint64_t volume_id, BlockRange range) {
  if (VolumeId{volume_id} == kMarkerVolumeId || range.count == 0 ||
      range.first >= kMaxVolumeSizeBytes / kBlockSize ||
      geometry.clip_to_chunk(range, range.count) != range) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume_id={} first_block={} block_count={} is not within one chunk",
                      volume_id, range.first, range.count);
  }
  const std::uint32_t chunk_index = geometry.get_chunk_index(range.first);
  return ChunkKey{geometry.get_group_index(VolumeId{volume_id}, chunk_index), VolumeId{volume_id},
                  chunk_index};
}

Future<Result<Message<proto::ReadBlocksResponse>>> read_blocks(
    ChunkStore& store, ReplicaSet& replicas, Message<proto::ReadBlocksRequest> request) {
  const BlockRange range{request.body.first_block(), request.body.block_count()};
  const Result<ChunkKey> key = locate_range(store.get_geometry(), request.body.volume_id(), range);
  CO_RETURN_IF_ERROR(key);
  if (range.count > placement::kMaxMessageBlockCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "block_count={} exceeds {}", range.count,
                         placement::kMaxMessageBlockCount);
  }
  CO_RETURN_IF_ERROR(replicas.admit_read(key->group_index, request.body.map_version()));
  auto next_block =
      static_cast<std::uint32_t>(range.first % store.get_geometry().chunk_block_count);
  ChunkSelection selection{*key, next_block, next_block + request.body.block_count()};
  const qos::RequestTag tag = qos::RequestTag::decode(request.body);
  selection.deadline =
      store.get_scheduler().admit_request(count_paid_ios(range.get_size_bytes()), tag);
  const TimePoint arrival_time = selection.deadline - tag.slack;
  const std::uint64_t catch_up_id = replicas.get_catch_up_id(key->group_index);
  Future<Result<ChunkReadResult>> read = read_chunk(store, selection);
  if (request.body.fails_if_stalled() && !read.is_ready()) {
    Future<Status> stall = store.wait_for_stall(kMaxFirstReadStall);
    co_await wait_for_any(read, stall);
    if (!read.is_ready()) {
      co_return stall.take_value();
    }
  }
  Result<ChunkReadResult> result = co_await read;
  CO_RETURN_IF_ERROR(result);
  CO_RETURN_IF_ERROR(replicas.validate_catch_up_id(key->group_index, catch_up_id));
  if (replicas.get_missing_blocks(key->group_index)
          .is_outdated(key->volume_id, store.get_geometry().get_chunk_range(key->chunk_index),
                       range, result->contents)) {
    co_return make_error(
        ErrorCode::kUnavailable,
        "the device had no space for a write to volume_id={} first_block={} block_count={}",
        key->volume_id, range.first, range.count);
  }

  Message<proto::ReadBlocksResponse> response;
  const BlockState default_state = get_default_state(result->contents.zero_version);
  for (BlockRun& run : result->contents.runs) {
    if (run.kind == BlockRun::Kind::kBad) {
      // The host repeats a read after kNotFound, and divides or fails it after kCorruption.
      const bool may_be_repaired = range.count == 1 && replicas.has_untried_repair_source(*key);
      const ErrorCode code = may_be_repaired ? ErrorCode::kNotFound : ErrorCode::kCorruption;
      co_return make_error(code, "volume_id={} block={} fails its checksum", key->volume_id,
                           range.first - selection.first_block + run.first_block);
    }
    const bool has_data = run.kind == BlockRun::Kind::kData;
    append_run(response.body, default_state, run.first_block - next_block);
    append_run(response.body, has_data ? BlockState::kData : BlockState::kZeroed, run.block_count);
    next_block = run.get_end_block();
    if (has_data) {
      response.body.mutable_checksums()->Add(run.data.checksums.begin(), run.data.checksums.end());
      response.payload.push_back(std::move(run.data.bytes));
    }
  }
  append_run(response.body, default_state, selection.end_block - next_block);
  if (!response.body.unwritten_runs().empty() && replicas.has_lost_blocks(*key)) {
    co_return make_error(ErrorCode::kCorruption,
                         "volume_id={} first_block={} block_count={} was lost with group_index={}",
                         key->volume_id, range.first, range.count, key->group_index);
  }
  CO_RETURN_IF_ERROR(validate_completed_runs(request.body, selection, result->contents));
  store.get_scheduler().make_congestion(arrival_time).encode(response.body);
  co_return response;
}

Future<Result<Message<proto::FindAllocatedResponse>>> find_allocated_blocks(
    ChunkStore& store, ReplicaSet& replicas, Message<proto::FindAllocatedRequest> request) {
  if (request.body.chunk_indexes_size() > kMaxRequestElementCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "chunk_count={} exceeds {}",
                         request.body.chunk_indexes_size(), kMaxRequestElementCount);
  }
  struct TableRead {
    ChunkKey key;
    std::uint64_t catch_up_id;
    Future<Result<std::vector<BlockEntry>>> entries;
  };
  const Geometry& geometry = store.get_geometry();
  Message<proto::FindAllocatedResponse> response;
  std::vector<TableRead> reads;
  const TimePoint arrival_time = store.get_scheduler().update_price().get_time();
  const bool includes_zeroed = request.body.includes_zeroed();
  for (const std::uint32_t chunk_index : request.body.chunk_indexes()) {
    const BlockRange range = geometry.get_chunk_range(chunk_index);
    const Result<ChunkKey> key = locate_range(geometry, request.body.volume_id(), range);
    CO_RETURN_IF_ERROR(key);
    CO_RETURN_IF_ERROR(replicas.admit_read(key->group_index, request.body.map_version()));
    if (replicas.has_lost_blocks(*key) ||
        replicas.get_missing_blocks(key->group_index).find_max_version(key->volume_id, range) !=
            BlockVersion()) {
      append_range(response.body, BlockState::kData, range);
      continue;
    }
    const ChunkRecord* record = store.get_index().find_record(*key);
    const BlockVersion version = record != nullptr ? record->max_version.decode()
                                                   : store.get_index().find_range_version(*key);
    if (version > BlockVersion{response.body.max_epoch(), response.body.max_batch_number()}) {
      response.body.set_max_epoch(version.epoch);
      response.body.set_max_batch_number(version.batch_number);
    }
    if (record == nullptr && includes_zeroed && version != BlockVersion()) {
      append_range(response.body, BlockState::kZeroed, range);
    }
    if (record == nullptr || (!record->has_slot() && !includes_zeroed)) {
      continue;
    }
    if (!record->has_slot() && record->zero_version.decode() != BlockVersion()) {
      append_range(response.body, BlockState::kZeroed, range);
    } else if (record->data_block_count.value() == range.count || request.body.is_version_only() ||
               reads.size() == kMaxExactChunkCount) {
      append_range(response.body, BlockState::kData, range);
    } else {
      reads.push_back(
          {*key, replicas.get_catch_up_id(key->group_index), read_block_table(store, *key)});
    }
  }
  const auto load_count = static_cast<std::uint64_t>(
      std::ranges::count_if(reads, [](const TableRead& read) { return !read.entries.is_ready(); }));
  response.body.set_table_read_cost(static_cast<std::uint32_t>(
      load_count * count_paid_ios(store.get_index().get_layout().table_bytes)));
  for (TableRead& read : reads) {
    const Result<std::vector<BlockEntry>> entries = co_await read.entries;
    CO_RETURN_IF_ERROR(entries);
    CO_RETURN_IF_ERROR(replicas.validate_catch_up_id(read.key.group_index, read.catch_up_id));
    const BlockRange range = geometry.get_chunk_range(read.key.chunk_index);
    const ChunkRecord* record = store.get_index().find_record(read.key);
    const bool was_zeroed =
        (record != nullptr ? record->zero_version.decode()
                           : store.get_index().find_range_version(read.key)) != BlockVersion();
    for (std::size_t index = 0; index < range.count; ++index) {
      const BlockEntry entry = index < entries->size() ? (*entries)[index] : BlockEntry();
      if (entry.has_data()) {
        append_range(response.body, BlockState::kData, {range.first + index, 1});
      } else if (includes_zeroed && (was_zeroed || entry != BlockEntry())) {
        append_range(response.body, BlockState::kZeroed, {range.first + index, 1});
      }
    }
  }
  store.get_scheduler().make_congestion(arrival_time).encode(response.body);
  co_return response;
}

}  // namespace twinblk::storage
