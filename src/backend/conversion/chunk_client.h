#pragma once

#include <map>
#include <memory>
#include <vector>

#include "backend/conversion/replica_merge.h"
#include "metadata/manager_client.h"

namespace twinblk::conversion {

// Reads frozen chunks from the replicas that the managers' freeze record lists, on one thread. The
// constructor's arguments outlive it, and it outlives its Futures.
class ChunkClient {
 public:
  // It fetches the record at once, so that later reads need no manager.
  ChunkClient(EventLoop& loop, RpcClient& rpc_client, ManagerClient& manager_client);

  Future<std::uint64_t> get_chunk_block_count();
  // `range` is within one chunk. It waits for as long as the result depends on a silent node that
  // is not removed. It fails like merge_replicas(), and with kCorruption if no replica is left.
  Future<Result<std::vector<BlockCopy>>> read_blocks(std::uint64_t object_id, BlockRange range,
                                                     bool omits_data);

 private:
  struct Attempt;

  Future<> wait_for_record();
  Future<Status> fetch_record();
  Future<Result<std::vector<BlockCopy>>> read_group(Attempt& attempt);
  // Asks the variant's sources in turn, until one has every block intact under a strong checksum.
  Future<> read_variant(Attempt& attempt, const proto::FreezeRecord::Variant& variant);

  EventLoop& loop_;
  RpcClient& rpc_client_;
  ManagerClient& manager_client_;
  std::shared_ptr<const proto::FreezeRecord> record_;
  TimePoint next_fetch_time_ = TimePoint::min();
  // By node name. A read's first attempt skips the node until then.
  std::map<std::string, TimePoint> avoidance_deadlines_;
  CoalescedRead record_read_{[this] { return fetch_record(); }};
  Future<> first_fetch_;
};

}  // namespace twinblk::conversion
