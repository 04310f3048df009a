#include "backend/conversion/replica_merge.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>

#include "base/checksum.h"

namespace twinblk::conversion {
namespace {

using Blocks = proto::FrozenBlocks;
using Rank = std::pair<BlockVersion, bool>;

// A data block is newer than zeroes of the same version.
Rank get_rank(const BlockCopy& copy) { return {copy.version, !copy.is_zero()}; }

// Returns null if every copy of `rank` is bad.
Result<const BlockCopy*> find_valid_copy(std::span<const ReplicaAnswer> answers, std::size_t index,
                                         const Rank& rank) {
  const BlockCopy* valid = nullptr;
  bool is_freed = false;
  for (const ReplicaAnswer& answer : answers) {
    const BlockCopy& copy = answer.blocks[index];
    if (get_rank(copy) != rank) {
      continue;
    }
    is_freed |= copy.kind == Blocks::FREED;
    if (!copy.is_valid()) {
      continue;
    }
    if (valid != nullptr && !std::ranges::equal(valid->bytes.get_bytes(), copy.bytes.get_bytes())) {
      return make_error(ErrorCode::kCorruption, "two replicas differ at epoch={} batch_number={}",
                        copy.version.epoch, copy.version.batch_number);
    }
    valid = &copy;
  }
  if (valid == nullptr && is_freed) {
    return make_error(ErrorCode::kNotFound, "the chunk was converted and freed");
  }
  return valid;
}

Result<const BlockCopy*> choose_copy(std::span<const ReplicaAnswer> answers, std::size_t index,
                                     bool accepts_lower_version) {
  absl::InlinedVector<Rank, 4> ranks;
  for (const ReplicaAnswer& answer : answers) {
    if (answer.is_complete) {
      ranks.push_back(get_rank(answer.blocks[index]));
    }
  }
  std::ranges::sort(ranks, std::greater<>());
  for (const Rank& rank : ranks) {
    Result<const BlockCopy*> copy = find_valid_copy(answers, index, rank);
    if (!copy.is_ok() || *copy != nullptr) {
      return copy;
    }
    // A complete replica lacks the write, so it never completed and is still in the host's log.
    if (!accepts_lower_version) {
      break;
    }
  }
  return make_error(ErrorCode::kCorruption, "a block fails its checksum on every replica");
}

}  // namespace

Result<std::vector<BlockCopy>> decode_frozen_blocks(const proto::ReadFrozenChunkRequest& request,
                                                    const Message<Blocks>& response) {
  const auto make_malformed_error = [&request] {
    return make_error(ErrorCode::kCorruption, "the response for first_block={} is malformed",
                      request.first_block());
  };
  const BlockData data{concatenate_buffers(response.payload),
                       {response.body.checksums().begin(), response.body.checksums().end()}};
  RETURN_IF_ERROR(data.verify_checksums());
  std::vector<BlockCopy> blocks;
  blocks.reserve(request.block_count());
  std::size_t data_count = 0;
  for (const Blocks::Run& run : response.body.runs()) {
    const bool has_bytes = run.kind() == Blocks::DATA && !request.omits_data();
    if (run.block_count() > request.block_count() - blocks.size() ||
        (has_bytes && run.block_count() > data.checksums.size() - data_count)) {
      return make_malformed_error();
    }
    for (std::uint32_t index = 0; index < run.block_count(); ++index) {
      BlockCopy& block =
          blocks.emplace_back(BlockCopy{{run.epoch(), run.batch_number()}, run.kind()});
      if (has_bytes) {
        block.bytes = data.bytes.get_slice(data_count * kBlockSize, kBlockSize);
        block.has_weak_checksum =
            compute_block_checksum(block.bytes.get_bytes()) != data.checksums[data_count];
        ++data_count;
      }
    }
  }
  if (blocks.size() != request.block_count() || data_count != data.checksums.size()) {
    return make_malformed_error();
  }
  return blocks;
}

Result<std::vector<BlockCopy>> merge_replicas(std::span<const ReplicaAnswer> answers,
                                              bool accepts_lower_version) {
  std::vector<BlockCopy> blocks(answers.front().blocks.size());
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const Result<const BlockCopy*> copy = choose_copy(answers, index, accepts_lower_version);
    RETURN_IF_ERROR(copy);
    blocks[index] = **copy;
  }
  return blocks;
}

}  // namespace twinblk::conversion
