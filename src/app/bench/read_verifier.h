#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"

namespace twinblk {

// Ordered by severity.
enum class ReadOutcome : std::uint8_t { kCorrect, kTorn, kWrong };

struct ReadVerdict {
  ReadOutcome outcome = ReadOutcome::kCorrect;
  std::string description;  // Of the first block with that outcome.
};

// Generates the data of one volume's writes, and verifies its reads. A block may return any write
// that started before the read ended, unless another write both started after that one ended and
// ended before the read started. It uses 8 bytes of memory per block.
class ReadVerifier {
 public:
  using WriteNumbers = std::vector<std::uint64_t>;

  // The state of one request. It keeps its address from start_*() through finish_*().
  struct Operation {
    // The last write to start among those that have completed, and the writes in flight then.
    struct BlockState {
      std::uint64_t write_number = 0;
      std::shared_ptr<const WriteNumbers> concurrent_writes;
    };

    BlockRange range;
    std::uint64_t write_number = 0;
    WriteNumbers concurrent_writes;
    absl::InlinedVector<BlockState, 4> initial_states;  // For a read.
  };

  // `volume_key` differs for each volume of each run.
  ReadVerifier(std::uint64_t volume_key, std::uint64_t block_count)
      : volume_key_(volume_key), write_numbers_(block_count) {}

  // Numbers a write. Writes must start in the order of these calls.
  void prepare_write(Operation& write, BlockRange range);
  void prepare_read(Operation& read, BlockRange range) const;
  // Fills in the block at `offset` of a prepared write.
  void generate_data(const Operation& write, std::uint64_t offset, std::span<std::byte> data) const;

  // Call start_*() before sending a request and finish_*() after receiving its reply.
  void start_write(Operation& write);
  void finish_write(Operation& write, bool is_acknowledged);
  void start_read(Operation& read);
  void finish_read(Operation& read);
  // Judges the block at `offset` of a finished read. Later operations do not change the verdict.
  ReadVerdict verify_block(const Operation& read, std::uint64_t offset,
                           std::span<const std::byte> data) const;

  bool is_any_block_written(BlockRange range) const;

 private:
  void start_operation(Operation& operation);

  std::uint64_t volume_key_;
  std::uint64_t last_write_number_ = 0;
  // Together these are the BlockState of each block. Write number zero is the initial contents.
  std::vector<std::uint64_t> write_numbers_;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<const WriteNumbers>> concurrent_writes_;
  std::vector<Operation*> active_writes_;
  std::vector<Operation*> active_reads_;
};

}  // namespace twinblk
