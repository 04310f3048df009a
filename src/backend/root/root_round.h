#pragma once

#include <map>
#include <set>
#include <vector>

#include "backend/root/replica_calls.h"
#include "base/synchronization.h"
#include "base/task_set.h"

namespace twinblk::stripe {

// The interval at which a client that waits for a root group refreshes its directory.
inline constexpr Duration kRootRefreshInterval = std::chrono::milliseconds(250);

using RootResponses = std::vector<proto::RootSlotResponse>;

inline RootVersion get_response_version(const proto::RootSlotResponse& response) {
  return {Epoch{response.slot().root_epoch()}, response.slot().root_commit_number()};
}

// One request to every in-sync and joining member of one version of a group, repeated until that
// member answers. The group has such a member.
//
// A member that stays silent is also called through those that have answered. `relayed_ids` has the
// members whose latest answer came that way, which are called so at once. It outlives the round.
class RootRound {
 public:
  RootRound(ReplicaCaller caller, std::set<DriveId>& relayed_ids, const proto::StripeGroup& group,
            const proto::ReadRootRequest& request);
  RootRound(ReplicaCaller caller, std::set<DriveId>& relayed_ids, const proto::StripeGroup& group,
            const proto::UpdateRootRequest& request);
  RootRound(const RootRound&) = delete;
  RootRound& operator=(const RootRound&) = delete;

  // The responses of all members, or none if the group has a newer version first.
  Future<Result<RootResponses>>& get_result() { return result_; }
  // Those that have arrived.
  const RootResponses& get_responses() const { return responses_; }
  Future<> wait_for_response() { return response_arrived_.wait(); }

 private:
  template <typename Request>
  void start_calls(Request request);
  template <typename Request>
  Future<> repeat_call(Request request);
  template <typename Request>
  Future<> repeat_relayed_call(Request request);
  template <typename Request>
  Future<> call_member(Request request);
  Future<> watch_version();
  Future<> report_delay();

  ReplicaCaller caller_;
  std::set<DriveId>& relayed_ids_;
  const proto::StripeGroup group_;
  std::vector<DriveId> reachable_ids_;        // The members that have answered directly.
  std::map<DriveId, ErrorCode> last_errors_;  // Of the members that have not answered.
  DriveId witness_id_{};                      // The member that is most likely to answer a ping.
  Duration response_latency_{};               // Of the latest response.
  RootResponses responses_;
  bool has_failed_ = false;
  Condition response_arrived_;
  Promise<Result<RootResponses>> promise_;
  Future<Result<RootResponses>> result_ = promise_.get_future();
  TaskSet tasks_;
};

}  // namespace twinblk::stripe
