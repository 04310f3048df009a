#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "backend/chunk/client/batch_writer.h"
#include "base/task_set.h"
#include "proto/storage.pb.h"

namespace twinblk::backend {

// Paces the block tables that one volume's allocation queries read. The pacer is not that of its
// data, so a query never delays the guest.
struct QueryPacing {
  explicit QueryPacing(EventLoop& loop) : pacer(loop) {}

  qos::VolumePacer pacer;
  Semaphore concurrency{1};  // A query's cost is known only from its response.
  std::uint64_t total_cost = 0;
  TimePoint throttling_end = TimePoint::min();
};

struct PacedVolume {
  VolumeId id;
  qos::VolumePacer& pacer;
  std::uint64_t replica_salt = 0;       // Changes which replica of each chunk is preferred.
  QueryPacing* query_pacing = nullptr;  // Null leaves queries unpaced.
};

// Reads from in-sync replicas, avoiding shards that recently failed, were late or are congested.
// The methods implement those of BackendVolume.
class ReplicaReader {
 public:
  explicit ReplicaReader(ClientContext context) : context_(context) {}

  Future<Result<std::vector<Extent>>> read(PacedVolume volume, BlockRange range);
  Future<Result<WrittenRanges>> find_ranges(PacedVolume volume, BlockRange range,
                                            bool includes_zeroed);
  Future<CommitEvidence> find_latest_commit(PacedVolume volume, std::vector<BlockRange> ranges);

 private:
  using ShardList = absl::InlinedVector<std::uint32_t, placement::kMaxReplicaCount>;
  using ReadResult = Result<std::vector<Extent>>;
  class HedgedRead;
  // Every host of a fleet spends it at the start of a burst, which adds to that burst.
  static constexpr double kMaxHedgeBudget = 8;
  struct ShardHistory {
    TimePoint avoidance_deadline;
    TimePoint last_response_time;
    TimePoint last_ping_response_time;
    std::optional<TimePoint> ping_start_time;  // Of the pending one.
    Duration average_latency{};
    Duration delay_backoff{};  // The latest avoidance for a late read; zero after a prompt one.
    int outstanding_count = 0;
  };

  // Returns the in-sync replicas of the chunk, best first.
  ShardList rank_replicas(PacedVolume volume, std::uint32_t chunk_index, double neutral_price,
                          TimePoint now) const;
  void avoid_shard(std::uint32_t shard_id, Duration duration);
  void ping_if_silent(std::uint32_t shard_id, TimePoint start_time);
  Future<> ping_shard(std::uint32_t shard_id);
  // Completes once the shard has answered neither a read nor a ping for too long.
  Future<> wait_for_silence(std::uint32_t shard_id);
  void avoid_node(std::uint32_t shard_id, Duration duration);
  void avoid_late_shard(std::uint32_t shard_id, TimePoint now);
  ShardHistory get_history(std::uint32_t shard_id) const;
  TimePoint get_hedge_time(std::uint32_t shard_id, TimePoint start_time,
                           const ShardList& replica_ids) const;

  Future<ReadResult> read_pieces(PacedVolume volume, BlockRange range,
                                 std::uint64_t max_block_count);
  Future<ReadResult> read_piece(PacedVolume volume, BlockRange range);
  Future<ReadResult> read_from_shard(std::uint32_t shard_id, PacedVolume volume, BlockRange range,
                                     qos::RequestTag tag, TimePoint start_time, bool is_first_call);
  // Sends requests with the flags of `query`. Returns the chunks whose replicas did not answer.
  Future<std::vector<std::uint32_t>> find_in_chunks(PacedVolume volume,
                                                    std::vector<std::uint32_t> chunk_indexes,
                                                    proto::FindAllocatedRequest query,
                                                    Duration timeout, WrittenRanges& ranges);

  ClientContext context_;
  absl::flat_hash_map<std::uint32_t, ShardHistory> histories_;  // By shard id.
  // The remaining number of hedges for reads whose shard still answers.
  double hedge_budget_ = kMaxHedgeBudget;
  Duration average_latency_{};  // Over all shards.
  TaskSet pings_;
};

}  // namespace twinblk::backend
