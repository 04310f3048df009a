#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstdint>
#include <string>
#include <utility>

#include "io/loop/event_loop.h"
#include "proto/host_poll.pb.h"

namespace twinblk {

// The summaries that host shards have sent to this manager. A summary's age counts from the
// response that asked for it, so no delay of a message or pause of this process makes one look
// recent.
class ShardSummaries {
 public:
  // A shard polls every second, so the age of its latest summary is from one to two seconds.
  static constexpr Duration kMaxAge = std::chrono::milliseconds(2500);
  // A smaller fleet answers within a few round trips, so `status` asks every shard.
  static constexpr std::size_t kMinNodeCount = 128;

  explicit ShardSummaries(EventLoop& loop) : loop_(loop), process_id_(loop.generate_random()) {}

  proto::ManagerTime get_request_time() const;
  // A request without a summary removes the shard's previous one. The shard must be registered.
  void record_poll(const proto::PollHostRequest& request);
  // Those of at most kMaxAge.
  proto::ShardSummaryList list_recent_summaries();

 private:
  struct Entry {
    TimePoint request_time;
    proto::ShardSummary summary;
  };

  EventLoop& loop_;
  const std::uint64_t process_id_;
  absl::flat_hash_map<std::pair<std::string, std::uint32_t>, Entry> entries_;  // By shard.
};

}  // namespace twinblk
