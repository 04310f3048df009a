#include "backend/chunk/node/host_writes.h"

#include <map>

#include "backend/chunk/node/host_requests.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

// The extents of a write whose data comes from one other replica.
struct Fetch {
  proto::FetchBlocksRequest request;
  // The indexes of each one's update and of its run in that.
  std::vector<std::pair<std::size_t, std::size_t>> run_indexes;
  Future<Result<Message<proto::FetchBlocksResponse>>> response;
};

struct DecodedWrite {
  std::vector<ChunkUpdate> updates;        // A fetched run has checksums, but no bytes yet.
  std::map<std::uint32_t, Fetch> fetches;  // By the source's shard id.
};

Status validate_write(const proto::WriteBlocksRequest& request) {
  const int extent_count = request.first_blocks_size();
  const auto is_complete_or_empty = [&](const auto& field) {
    return field.empty() || field.size() == extent_count;
  };
  if (request.block_counts_size() != extent_count || request.has_data_size() != extent_count ||
      !is_complete_or_empty(request.sources()) || !is_complete_or_empty(request.fetch_counts()) ||
      extent_count > kMaxRequestElementCount || request.batch_number() == 0 ||
      request.batch_number() > kMaxBatchNumber ||
      std::cmp_greater(request.fetched_checksums_size(), placement::kMaxMessageBlockCount)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the write with extent_count={} batch_number={} is malformed", extent_count,
                      request.batch_number());
  }
  return {};
}

// Also offers the extents that other replicas will fetch, even if this one then refuses the write.
Result<DecodedWrite> decode_write(const Geometry& geometry,
                                  const proto::WriteBlocksRequest& request, const BlockData& data,
                                  ForwardedBlocks& forwarded_blocks) {
  RETURN_IF_ERROR(validate_write(request));
  const BlockVersion version{request.epoch(), request.batch_number()};
  DecodedWrite write;
  std::vector<ChunkUpdate>& updates = write.updates;
  std::uint64_t end_block = 0;
  std::size_t data_block_count = 0;
  std::span fetched_checksums(request.fetched_checksums().data(),
                              static_cast<std::size_t>(request.fetched_checksums_size()));
  for (int index = 0; index < request.first_blocks_size(); ++index) {
    const BlockRange range{request.first_blocks(index), request.block_counts(index)};
    const Result<ChunkKey> key = locate_range(geometry, request.volume_id(), range);
    RETURN_IF_ERROR(key);
    const bool has_data = request.has_data(index);
    const std::uint32_t source = request.sources().empty() ? 0 : request.sources(index);
    const std::size_t available_count =
        source != 0 ? fetched_checksums.size() : data.checksums.size() - data_block_count;
    if (range.first < std::exchange(end_block, range.get_end()) ||
        (has_data && range.count > available_count)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the extent at first_block={} is out of order or lacks data", range.first);
    }
    if (updates.empty() || updates.back().key != *key) {
      updates.push_back({ChunkUpdate::Kind::kMergeUnlessFenced, *key});
    }
    ChunkContents& contents = updates.back().contents;
    if (!has_data && range.count == geometry.chunk_block_count) {
      contents.zero_version = version;
      continue;
    }
    contents.runs.push_back({static_cast<std::uint32_t>(range.first % geometry.chunk_block_count),
                             request.block_counts(index), version,
                             has_data ? BlockRun::Kind::kData : BlockRun::Kind::kZero});
    BlockData& run_data = contents.runs.back().data;
    if (has_data && source != 0) {
      run_data.checksums.assign(fetched_checksums.data(), fetched_checksums.data() + range.count);
      fetched_checksums = fetched_checksums.subspan(range.count);
      Fetch& fetch = write.fetches[source - 1];
      fetch.request.add_first_blocks(range.first);
      fetch.run_indexes.emplace_back(updates.size() - 1, contents.runs.size() - 1);
    } else if (has_data) {
      run_data = data.get_slice(data_block_count, range.count);
      data_block_count += range.count;
      if (!request.fetch_counts().empty() && request.fetch_counts(index) > 0) {
        forwarded_blocks.add_extent(request, range.first, run_data.bytes,
                                    request.fetch_counts(index));
      }
    }
  }
  return write;
}

// I23: a host cannot make this shard call one that is outside the extent's group.
Status validate_sources(const placement::PlacementCache& placement, const DecodedWrite& write) {
  for (const auto& [source_id, fetch] : write.fetches) {
    for (const auto& [update_index, run_index] : fetch.run_indexes) {
      const std::uint32_t group_index = write.updates[update_index].key.group_index;
      if (placement::find_replica(placement.get_group(group_index), source_id) == nullptr) {
        return make_error(ErrorCode::kUnavailable,
                          "source shard_id={} has no replica of group_index={} in map_version={}",
                          source_id, group_index, placement.get_version());
      }
    }
  }
  return {};
}

// The host's checksums verify the data. Returns false if it is missing or wrong.
bool insert_fetched_data(Fetch& fetch, std::vector<ChunkUpdate>& updates) {
  const Result<Message<proto::FetchBlocksResponse>>& response = fetch.response.get_value();
  if (!response.is_ok()) {
    return false;
  }
  const Buffer bytes = concatenate_buffers(response->payload);
  std::size_t offset = 0;
  for (const auto& [update_index, run_index] : fetch.run_indexes) {
    BlockData& data = updates[update_index].contents.runs[run_index].data;
    const std::size_t size_bytes = data.checksums.size() * kBlockSize;
    if (size_bytes > bytes.get_size() - offset) {
      return false;
    }
    data.bytes = bytes.get_slice(offset, size_bytes);
    offset += size_bytes;
    if (!data.verify_checksums().is_ok()) {
      return false;
    }
  }
  return true;
}

Future<> fetch_data(const ShardContext& context, const proto::WriteBlocksRequest& request,
                    DecodedWrite& write, proto::WriteBlocksResponse& response) {
  const TimePoint start_time = context.loop.get_time();
  for (auto& [source_id, fetch] : write.fetches) {
    fetch.request.set_volume_id(request.volume_id());
    fetch.request.set_epoch(request.epoch());
    fetch.request.set_batch_number(request.batch_number());
    fetch.response = context.rpc_client.call<proto::FetchBlocksResponse>(
        context.placement.get_endpoint(source_id), fetch.request,
        {.timeout = kFetchTimeout, .channel = Channel::kBulk});
  }
  for (auto& [source_id, fetch] : write.fetches) {
    co_await wait_for_any(fetch.response);
    if (!insert_fetched_data(fetch, write.updates)) {
      COUNT_PROBE("storage.fetch_failed");
      response.add_failed_source_ids(source_id);
    }
  }
  response.set_fetch_us(static_cast<std::uint32_t>((context.loop.get_time() - start_time) /
                                                   std::chrono::microseconds(1)));
}

// A hash selects the one in-sync replica of each chunk that pays for writing its blocks twice.
bool must_protect_chunk(const ShardContext& context, const ChunkKey& key) {
  const proto::PlacementGroup& group = context.placement.get_group(key.group_index);
  const std::uint64_t hash = placement::combine_hash(to_integer(key.volume_id), key.chunk_index);
  return std::ranges::none_of(group.replicas(), [&](const proto::Replica& replica) {
    return placement::is_in_sync(replica) && placement::combine_hash(hash, replica.shard_id()) >
                                                 placement::combine_hash(hash, context.shard_id);
  });
}

}  // namespace

Status HostWrites::admit_updates(const std::vector<ChunkUpdate>& updates,
                                 std::uint64_t map_version) {
  for (const ChunkUpdate& update : updates) {
    RETURN_IF_ERROR(replicas_.admit_write(update.key.group_index, map_version));
  }
  return {};
}

// I16: nothing suspends between the admission and the commit queue.
Future<Status> HostWrites::commit_updates(proto::WriteBlocksRequest request,
                                          std::vector<ChunkUpdate> updates) {
  if (Status status = admit_updates(updates, request.map_version()); !status.is_ok()) {
    return Future<Status>::make_ready(std::move(status));
  }
  for (const ChunkUpdate& update : updates) {
    if (Status status = replicas_.validate_loss_versions(update.key.group_index, request);
        !status.is_ok()) {
      return Future<Status>::make_ready(std::move(status));
    }
  }
  std::optional<Future<Status>> pending = pending_writes_.take_over_write(
      request, [&](std::uint64_t version) { return admit_updates(updates, version).is_ok(); });
  if (pending) {
    return *std::move(pending);
  }
  // A newer map may have evicted the replica that this one relies on.
  const bool is_map_outdated = request.map_version() > context_.placement.get_version();
  for (ChunkUpdate& update : updates) {
    update.is_protected = is_map_outdated || must_protect_chunk(context_, update.key);
  }
  ChunkStore& store = context_.store;
  store.get_compactor().add_compactions(replicas_, request, updates);
  Future<Status> commit =
      store.commit_cancellable_updates(std::move(updates), qos::RequestTag::decode(request));
  return pending_writes_.add_write(std::move(request), std::move(commit));
}

Future<Result<Message<proto::WriteBlocksResponse>>> HostWrites::write_blocks(
    Message<proto::WriteBlocksRequest> request) {
  const auto& checksums = request.body.checksums();
  const BlockData data{concatenate_buffers(request.payload), {checksums.begin(), checksums.end()}};
  CO_RETURN_IF_ERROR(data.verify_checksums());
  Result<DecodedWrite> write =
      decode_write(context_.store.get_geometry(), request.body, data, forwarded_blocks_);
  CO_RETURN_IF_ERROR(write);
  Message<proto::WriteBlocksResponse> response;
  if (!write->fetches.empty()) {
    CO_RETURN_IF_ERROR(admit_updates(write->updates, request.body.map_version()));
    CO_RETURN_IF_ERROR(validate_sources(context_.placement, *write));
    co_await fetch_data(context_, request.body, *write, response.body);
    if (!response.body.failed_source_ids().empty()) {
      co_return response;
    }
  }
  qos::DeviceScheduler& scheduler = context_.store.get_scheduler();
  const TimePoint arrival_time = scheduler.update_price().get_time();
  Future<Status> commit = commit_updates(std::move(request.body), std::move(write->updates));
  const Status status = co_await commit;
  CO_RETURN_IF_ERROR(status);
  scheduler.make_congestion(arrival_time).encode(response.body);
  response.body.set_session_id(session_id_);
  response.body.set_poll_age_ms(static_cast<std::uint64_t>((context_.loop.get_time() - poll_time_) /
                                                           std::chrono::milliseconds(1)));
  co_return response;
}

}  // namespace twinblk::storage
