#include "backend/conversion/legacy_client.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <optional>

#include "backend/api/read_only_volume.h"
#include "backend/conversion/chunk_client.h"
#include "backend/conversion/frozen_store.h"
#include "backend/conversion/image_layout.h"

namespace twinblk::conversion {
namespace {

constexpr std::size_t kMaxConcurrentReadCount = 32;

void append_range(std::vector<BlockRange>& ranges, BlockRange range) {
  if (ranges.empty() || ranges.back().get_end() != range.first) {
    ranges.push_back(range);
  } else {
    ranges.back().count += range.count;
  }
}

Extent make_extent(BlockRange range, std::span<const BlockCopy> blocks) {
  if (blocks.front().is_zero()) {
    return {.range = range, .is_unwritten = blocks.front().is_unwritten()};
  }
  BufferList buffers;
  std::ranges::transform(blocks, std::back_inserter(buffers), &BlockCopy::bytes);
  // The stored checksums may be CRCs, which stripes do not accept.
  return {range, BlockData::from_bytes(concatenate_buffers(buffers))};
}

class LegacyVolume final : public ReadOnlyVolume {
 public:
  LegacyVolume(ChunkClient& client, proto::LegacyLayer layer)
      : client_(client), layer_(std::move(layer)) {}

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    std::vector<Extent> extents;
    const RunHandler handle_run = [&extents](BlockRange run, std::span<const BlockCopy> blocks) {
      extents.push_back(make_extent(run, blocks));
    };
    const Status status = co_await visit_runs(range, /*omits_data=*/false, handle_run);
    CO_RETURN_IF_ERROR(status);
    if (const std::uint64_t first = std::max(range.first, layer_.block_count());
        first < range.get_end()) {
      extents.push_back({.range = {first, range.get_end() - first}, .is_unwritten = true});
    }
    co_return std::move(extents);
  }

  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range) override {
    WrittenRanges ranges;
    const RunHandler handle_run = [&ranges](BlockRange run, std::span<const BlockCopy> blocks) {
      if (!blocks.front().is_unwritten()) {
        append_range(blocks.front().is_zero() ? ranges.zeroed : ranges.allocated, run);
      }
    };
    const Status status = co_await visit_runs(range, /*omits_data=*/true, handle_run);
    CO_RETURN_IF_ERROR(status);
    co_return std::move(ranges);
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    Result<WrittenRanges> ranges = co_await find_written_ranges(range);
    CO_RETURN_IF_ERROR(ranges);
    co_return std::move(ranges->allocated);
  }

  void set_rate(const VolumeRate& /*rate*/) override {}

 private:
  // The blocks of a run are all unwritten, all zeroed or all data.
  using RunHandler = std::function<void(BlockRange, std::span<const BlockCopy>)>;
  struct PieceRead {
    BlockRange range;
    Future<Result<std::vector<BlockCopy>>> blocks;
  };

  static void split_into_runs(std::uint64_t first_block, std::span<const BlockCopy> blocks,
                              const RunHandler& handle_run) {
    for (std::size_t first = 0, end = 0; first < blocks.size(); first = end) {
      while (end < blocks.size() && blocks[end].kind == blocks[first].kind &&
             blocks[end].is_unwritten() == blocks[first].is_unwritten()) {
        ++end;
      }
      handle_run({first_block + first, end - first}, blocks.subspan(first, end - first));
    }
  }

  // Passes the part of `range` that is within the layer to `handle_run`, in order.
  Future<Status> visit_runs(BlockRange range, bool omits_data, const RunHandler& handle_run) {
    const std::uint64_t chunk_block_count = co_await client_.get_chunk_block_count();
    const std::uint64_t end = std::min(range.get_end(), layer_.block_count());
    std::deque<PieceRead> reads;
    for (std::uint64_t next = range.first; next < end || !reads.empty(); reads.pop_front()) {
      while (next < end && reads.size() < kMaxConcurrentReadCount) {
        BlockRange piece = map_to_object(layer_.stripe_exponents(), {next, end - next});
        piece.count = std::min({piece.count, chunk_block_count - piece.first % chunk_block_count,
                                omits_data ? chunk_block_count : kMaxReadBlockCount});
        reads.push_back(
            {{next, piece.count}, client_.read_blocks(layer_.object_id(), piece, omits_data)});
        next += piece.count;
      }
      const BlockRange piece = reads.front().range;
      Result<std::vector<BlockCopy>> blocks = co_await reads.front().blocks;
      if (omits_data && blocks.get_status().get_code() == ErrorCode::kCorruption) {
        // Lost blocks count as allocated, so that a copy of the volume notices them.
        blocks = std::vector<BlockCopy>(piece.count, {.kind = proto::FrozenBlocks::BAD});
      }
      CO_RETURN_IF_ERROR(blocks);
      split_into_runs(piece.first, *blocks, handle_run);
    }
    co_return Status();
  }

  ChunkClient& client_;
  proto::LegacyLayer layer_;
};

class LazyClient final : public LegacyClient {
 public:
  LazyClient(EventLoop& loop, RpcClient& rpc_client, ManagerClient& manager_client)
      : loop_(loop), rpc_client_(rpc_client), manager_client_(manager_client) {}

  std::unique_ptr<BackendVolume> open_legacy_layer(const proto::LegacyLayer& layer) override {
    if (!client_) {
      client_.emplace(loop_, rpc_client_, manager_client_);
    }
    return std::make_unique<LegacyVolume>(*client_, layer);
  }

 private:
  EventLoop& loop_;
  RpcClient& rpc_client_;
  ManagerClient& manager_client_;
  std::optional<ChunkClient> client_;
};

}  // namespace

std::unique_ptr<LegacyClient> create_legacy_client(EventLoop& loop, RpcClient& rpc_client,
                                                   ManagerClient& manager_client) {
  return std::make_unique<LazyClient>(loop, rpc_client, manager_client);
}

}  // namespace twinblk::conversion
