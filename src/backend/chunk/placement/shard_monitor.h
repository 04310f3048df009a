#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "backend/chunk/placement/placement_controller.h"
#include "backend/chunk/placement/shard_observation.h"

namespace twinblk::placement {

// Asks every shard for its status. The result starts with the shards of `map` in their order, and
// continues with the registered shards that it lacks. `map` is not used after the first suspension.
// A call counts as timed out once the result of `wait_for_abandonment`, for its shard id, is ready.
Future<std::vector<ShardObservation>> poll_shards(
    RpcClient& rpc_client, const proto::PlacementMap& map, std::vector<proto::NodeRecord> nodes,
    Duration timeout, std::function<Future<>(std::uint32_t)> wait_for_abandonment = {},
    proto::GetShardStatusRequest request = {});

// Returns the summary without its age. `observations` is in the order of the shard ids.
proto::PollSummary summarize_poll(std::span<const ShardObservation> observations);

// Decides from successive polls which shards are suspended. It performs no I/O.
//
// One observation never suspends a shard: it needs a second observer, or must persist. Failed polls
// do not count while another manager reaches the shard.
class ShardMonitor {
 public:
  explicit ShardMonitor(const PlacementOptions& options) : options_(options) {}

  void record_slow_report(std::uint32_t shard_id, const std::string& reporter, TimePoint now);
  // True if the shard has failed exactly one poll, and a host has reported it as slow since.
  bool is_silent_and_slow(std::uint32_t shard_id) const;

  // Takes the other managers' polls from the responses to a poll that began at `poll_time`.
  void record_other_polls(std::span<const ShardObservation> observations, TimePoint poll_time);
  // Adds new shards to `map` and updates the others; a change gets the version map.version().
  // Leaves one element in `observations` for each shard of `map`, with is_overdue set.
  void update_shards(proto::PlacementMap& map, std::vector<ShardObservation>& observations,
                     TimePoint now);

 private:
  // Reports about one shard without a long gap between them.
  struct ReportSeries {
    std::string first_reporter;
    TimePoint first_time;
    TimePoint last_time;
    bool is_confirmed = false;  // By a second reporter or by its duration.
  };
  struct History {
    int failed_poll_count = 0;
    TimePoint first_failure_time;
    TimePoint other_contact_time = TimePoint::min();  // When another manager last reached it.
    bool is_reported_slow = false;                    // Since the previous poll.
    std::optional<ReportSeries> reports;
    // The first of the consecutive polls at which its device has limited the floors.
    std::optional<TimePoint> limiting_start_time;
    bool is_confirmed_slow = false;      // At the latest poll.
    std::optional<TimePoint> slow_time;  // The latest poll at which it seemed slow.
    // The suspension state in the last map, and when this manager first saw it.
    std::optional<std::pair<bool, std::uint32_t>> suspension;  // With its count.
    TimePoint transition_time;
    // Reports before this time concern writes to its previous process, or during its silence.
    TimePoint min_report_time = TimePoint::min();
  };

  // Returns false if so many nodes have seemed slow lately that none of them is an outlier.
  bool record_slow_shards(const proto::PlacementMap& map,
                          const std::vector<ShardObservation>& observations,
                          std::uint64_t typical_time_us, TimePoint now);
  void assess_slowness(History& history, const std::optional<proto::ShardStatus>& status,
                       std::uint64_t typical_time_us, TimePoint now) const;
  void update_suspension(proto::PlacementShard& shard, ShardObservation& observation, bool is_slow,
                         std::uint64_t typical_operation_time_us, TimePoint now);

  PlacementOptions options_;
  std::vector<History> histories_;  // By shard id.
};

}  // namespace twinblk::placement
