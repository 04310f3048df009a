#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <tuple>

#include "base/synchronization.h"
#include "io/loop/event_loop.h"
#include "proto/storage.pb.h"
#include "rpc/message.h"

namespace twinblk::storage {

// The longest time that a replica waits for the data of a write from another replica.
inline constexpr Duration kFetchTimeout = std::chrono::milliseconds(200);

// The data of recent writes that other replicas are about to fetch. It may drop any: the host then
// sends the data to those replicas itself.
class ForwardedBlocks {
 public:
  explicit ForwardedBlocks(EventLoop& loop) : loop_(loop) {}

  // Keeps an extent of `request` until it was fetched `fetch_count` times, or for a short time.
  void add_extent(const proto::WriteBlocksRequest& request, std::uint64_t first_block, Buffer bytes,
                  std::uint32_t fetch_count);
  // Waits for extents that have not arrived yet. The caller checks the peer's access.
  Future<Result<Message<proto::FetchBlocksResponse>>> fetch_blocks(
      proto::FetchBlocksRequest request);

 private:
  // The volume id, the epoch, the batch number and the first block.
  using Key = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t, std::uint64_t>;
  struct Entry {
    Buffer bytes;
    std::uint32_t fetch_count = 0;
  };

  void erase_extent(const Key& key);
  Future<> erase_expired_extents();

  EventLoop& loop_;
  absl::flat_hash_map<Key, Entry> entries_;
  std::uint64_t size_bytes_ = 0;
  std::deque<std::pair<TimePoint, Key>> expirations_;
  Condition extent_added_;
  Future<> expiry_task_;
};

}  // namespace twinblk::storage
