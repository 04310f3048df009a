#include "backend/chunk/node/chunk_copy.h"

#include "backend/chunk/node/chunk_reader.h"
#include "backend/chunk/node/missing_blocks.h"
#include "base/block_ranges.h"

namespace twinblk::storage {
namespace {

constexpr Duration kCopyTimeout = std::chrono::seconds(10);

Status validate_run(const proto::VersionRun& run, std::uint32_t chunk_block_count) {
  if (run.block_count() == 0 || run.first_block() >= chunk_block_count ||
      run.block_count() > chunk_block_count - run.first_block() ||
      run.batch_number() > kMaxBatchNumber || !proto::RunKind_IsValid(run.kind())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid run with first_block={} block_count={} batch_number={}",
                      run.first_block(), run.block_count(), run.batch_number());
  }
  return {};
}

void set_run(proto::VersionRun& run, std::uint32_t first_block, std::uint32_t block_count,
             BlockVersion version) {
  run.set_first_block(first_block);
  run.set_block_count(block_count);
  run.set_epoch(version.epoch);
  run.set_batch_number(version.batch_number);
}

void add_known_runs(const std::vector<BlockEntry>& entries, proto::CopyChunkRequest& request) {
  for (std::uint32_t index = 0; index < entries.size();) {
    const std::uint32_t first_block = index;
    const BlockVersion version = entries[index].get_version();
    while (index < entries.size() && entries[index].get_version() == version) {
      ++index;
    }
    if (version != BlockVersion()) {
      set_run(*request.add_known_runs(), first_block, index - first_block, version);
    }
  }
}

Result<ChunkContents> decode_contents(const Message<proto::CopyChunkResponse>& response,
                                      std::uint32_t chunk_block_count, bool is_repair) {
  ChunkContents contents{{response.body.zero_epoch(), response.body.zero_batch_number()}};
  const Buffer payload = concatenate_buffers(response.payload);
  std::size_t offset = 0;
  std::uint32_t end_block = 0;
  for (const proto::VersionRun& encoded : response.body.runs()) {
    RETURN_IF_ERROR(validate_run(encoded, chunk_block_count));
    BlockRun run{encoded.first_block(),
                 encoded.block_count(),
                 {encoded.epoch(), encoded.batch_number()},
                 static_cast<BlockRun::Kind>(encoded.kind()),
                 {{}, {encoded.checksums().begin(), encoded.checksums().end()}}};
    const std::size_t size_bytes =
        run.kind == BlockRun::Kind::kData ? run.block_count * kBlockSize : 0;
    if (run.first_block < std::exchange(end_block, run.get_end_block()) ||
        size_bytes > payload.get_size() - offset ||
        run.data.checksums.size() != (run.kind == BlockRun::Kind::kZero ? 0 : run.block_count)) {
      return make_error(ErrorCode::kCorruption, "the run at first_block={} is malformed",
                        run.first_block);
    }
    if (run.kind == BlockRun::Kind::kData) {
      run.data.bytes = payload.get_slice(offset, size_bytes);
      offset += size_bytes;
      RETURN_IF_ERROR(run.data.verify_checksums());
    }
    // Catch-up must record that a newer version exists, so that it never serves the older one.
    if (!is_repair || run.kind != BlockRun::Kind::kBad) {
      contents.runs.push_back(std::move(run));
    }
  }
  return contents;
}

// The paid I/Os on each device. Adjacent runs share an operation, and scattered ones do not.
std::uint64_t compute_transfer_cost(const proto::CopyChunkResponse& response) {
  std::vector<BlockRange> ranges;
  for (const proto::VersionRun& run : response.runs()) {
    if (static_cast<BlockRun::Kind>(run.kind()) == BlockRun::Kind::kData) {
      ranges.push_back({run.first_block(), run.block_count()});
    }
  }
  std::uint64_t cost = 0;
  for (const BlockRange& range : merge_ranges(std::move(ranges))) {
    cost += count_paid_ios(range.get_size_bytes());
  }
  return cost;
}

bool repairs_any_block(const ChunkContents& contents, std::span<const BadBlock> blocks) {
  return std::ranges::any_of(contents.runs, [blocks](const BlockRun& run) {
    return run.kind == BlockRun::Kind::kData && std::ranges::any_of(blocks, [&run](BadBlock block) {
             return block.index >= run.first_block && block.index < run.get_end_block() &&
                    block.version <= run.version;
           });
  });
}

}  // namespace

Future<Status> copy_chunk(ChunkStore& store, RpcClient& rpc_client, CopySource source, ChunkKey key,
                          std::vector<std::uint32_t> bad_blocks) {
  Result<std::vector<BlockEntry>> entries = co_await read_block_table(store, key);
  CO_RETURN_IF_ERROR(entries);
  std::vector<BadBlock> bad_versions;
  for (const std::uint32_t block_index : bad_blocks) {
    if (block_index < entries->size()) {
      bad_versions.push_back({block_index, (*entries)[block_index].get_version()});
      (*entries)[block_index] = {};
    }
  }
  proto::CopyChunkRequest request;
  request.set_volume_id(to_integer(key.volume_id));
  request.set_chunk_index(key.chunk_index);
  request.set_group_version(source.group_version);
  request.set_loss_version(source.loss_version);
  add_known_runs(*entries, request);

  const bool is_repair = source.group_version == 0;
  const std::uint32_t chunk_block_count = store.get_geometry().chunk_block_count;
  // I28: urgent copies are not paced, so they queue at a slow source.
  const CallOptions options{.timeout = kCopyTimeout,
                            .channel = Channel::kBulk,
                            .waits_while_peer_answers = source.is_urgent};
  qos::BackgroundPacer& pacer = store.get_background_pacer();
  while (request.first_block() < chunk_block_count) {
    // A repair is small and has a timeout, so it only delays the other background traffic.
    qos::RequestTag tag{.slack = Duration::zero()};
    if (source.is_urgent) {
      tag.slack = qos::kMaxSlack;
    } else if (!is_repair) {
      tag = co_await pacer.admit_transfer();
    }
    request.set_slack_us(tag.encode_slack());
    request.set_is_congested(pacer.get_local_congestion().is_congested());
    const Result<Message<proto::CopyChunkResponse>> response =
        co_await rpc_client.call<proto::CopyChunkResponse>(source.endpoint, request, options);
    CO_RETURN_IF_ERROR(response);
    if ((!is_repair && response->body.session_id() != source.session_id) ||
        response->body.end_block() <= request.first_block()) {
      co_return make_error(ErrorCode::kUnavailable, "node={} restarted or made no progress",
                           source.endpoint.name);
    }
    if (source.is_outdated && source.is_outdated()) {
      co_return make_error(ErrorCode::kUnavailable, "group_index={} was reset during the copy",
                           key.group_index);
    }
    store.add_copied_bytes(get_total_size(response->payload));
    if (!source.is_urgent) {
      pacer.charge_transfer(compute_transfer_cost(response->body),
                            {1 - qos::clamp_signal(response->body.floor_fraction(), 0, 1)});
    }
    Result<ChunkContents> contents = decode_contents(*response, chunk_block_count, is_repair);
    CO_RETURN_IF_ERROR(contents);
    if (source.on_intact_copy && repairs_any_block(*contents, bad_versions)) {
      source.on_intact_copy();
    }
    if (!contents->runs.empty() || contents->zero_version != BlockVersion()) {
      // An in-sync replica may be the one that protects the chunk.
      Future<Status> commit = store.commit_update(
          {.key = key, .contents = *contents, .is_protected = source.missing_blocks != nullptr},
          tag);
      const Status status = co_await commit;
      if (status.get_code() == ErrorCode::kNoSpace && source.missing_blocks != nullptr) {
        source.missing_blocks->add_contents(
            key.volume_id, store.get_geometry().get_chunk_range(key.chunk_index), *contents);
      } else {
        CO_RETURN_IF_ERROR(status);
      }
    }
    request.set_first_block(response->body.end_block());
  }
  co_return Status();
}

Future<Result<Message<proto::CopyChunkResponse>>> serve_chunk_copy(
    ChunkStore& store, ChunkKey key, proto::CopyChunkRequest request) {
  const std::uint32_t chunk_block_count = store.get_geometry().chunk_block_count;
  if (request.first_block() >= chunk_block_count ||
      std::cmp_greater(request.known_runs_size(), chunk_block_count)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "first_block={} or run_count={} exceeds the chunk", request.first_block(),
                         request.known_runs_size());
  }
  std::vector<BlockVersion> known_versions(request.known_runs().empty() ? 0 : chunk_block_count);
  for (const proto::VersionRun& run : request.known_runs()) {
    CO_RETURN_IF_ERROR(validate_run(run, chunk_block_count));
    std::fill_n(known_versions.begin() + run.first_block(), run.block_count(),
                BlockVersion{run.epoch(), run.batch_number()});
  }
  const qos::BackgroundCongestion congestion = store.get_background_pacer().get_local_congestion();
  const ChunkSelection selection{
      key,
      request.first_block(),
      chunk_block_count,
      known_versions,
      get_transfer_block_count(request.is_congested() || congestion.is_congested()),
      store.get_scheduler().admit_request(0, {qos::RequestTag::decode_slack(request.slack_us())})};
  Result<ChunkReadResult> result = co_await read_chunk(store, selection);
  CO_RETURN_IF_ERROR(result);

  Message<proto::CopyChunkResponse> response;
  response.body.set_zero_epoch(result->contents.zero_version.epoch);
  response.body.set_zero_batch_number(result->contents.zero_version.batch_number);
  response.body.set_end_block(result->end_block);
  response.body.set_floor_fraction(static_cast<float>(1 - congestion.spare_fraction));
  for (BlockRun& run : result->contents.runs) {
    proto::VersionRun& encoded = *response.body.add_runs();
    set_run(encoded, run.first_block, run.block_count, run.version);
    encoded.set_kind(static_cast<proto::RunKind>(run.kind));
    encoded.mutable_checksums()->Add(run.data.checksums.begin(), run.data.checksums.end());
    if (run.kind == BlockRun::Kind::kData) {
      response.payload.push_back(std::move(run.data.bytes));
    }
  }
  co_return response;
}

}  // namespace twinblk::storage
