#include "backend/node/repair/repair_service.h"

#include <deque>

#include "backend/node/repair/drive_repair.h"
#include "proto/stripe_repair.pb.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// A round asks each shard that shares a group once, so this limits a shard to 100 calls a second.
constexpr Duration kRoundIntervalPerShard = 10ms;
constexpr Duration kMinRoundInterval = 500ms;
// So that a server that has started reports soon, a round follows a change of a group early.
constexpr Duration kMinRoundGap = 50ms;
constexpr Duration kDigestTimeout = 2s;
// A lost drive stays a member until it is rebuilt, and the rebuild waits for up to two rounds.
constexpr Duration kSuspendedDigestTimeout = 500ms;
// A round that is this late shows that the process was paused.
constexpr Duration kMaxRoundDelay = 1s;
constexpr std::uint64_t kMaxConcurrentListingCount = 4;
constexpr int kMaxRequestedDigestCount = 65536;

class RepairService final : public ServerService {
 public:
  RepairService(ServerContext& context, ExclusionChecker& exclusions)
      : context_(context), exclusions_(exclusions) {
    for (const auto& [drive_id, drive] : context.drives) {
      drives_.try_emplace(drive_id, context, exclusions, listings_, *drive);
    }
    context.rpc_server
        .register_method<proto::GetGroupDigestsRequest, proto::GetGroupDigestsResponse>(
            {"storage"},
            [this](const PeerIdentity&, Message<proto::GetGroupDigestsRequest> request) {
              return Future<DigestResult>::make_ready(create_digests(request.body));
            });
    rounds_ = run_rounds();
  }

  void add_empty_drive(DriveStore& drive) override {
    drives_.try_emplace(drive.get_drive_id(), context_, exclusions_, listings_, drive);
  }

  void describe_drive(proto::DriveStatus& status) const override {
    const auto drive = drives_.find(DriveId{status.id()});
    if (drive == drives_.end()) {
      return;
    }
    status.set_comparison_interval_ms(
        static_cast<std::uint32_t>(std::max(kMinRoundInterval, get_min_round_gap()) / 1ms));
    const int first_index = status.groups_size();
    drive->second.describe_drive(status);
    for (int index = first_index; is_round_overdue() && index < status.groups_size(); ++index) {
      status.mutable_groups(index)->set_is_caught_up(false);
      status.mutable_groups(index)->set_lacks_only_lost_units(false);
    }
  }

 private:
  using DigestResult = Result<Message<proto::GetGroupDigestsResponse>>;

  struct Comparison {
    std::weak_ptr<MemberRepair> member;
    MemberRepair::Digests digests;
    std::size_t unanswered_count = 0;
  };
  struct DigestQuery {
    proto::GetGroupDigestsRequest request;
    std::vector<std::pair<Comparison*, std::size_t>> destinations;  // With the member's index.
    bool are_drives_suspended = true;
  };

  bool is_round_overdue() const { return context_.loop.get_time() > round_deadline_; }
  Duration get_min_round_gap() const {
    return std::max(kMinRoundGap, kRoundIntervalPerShard * static_cast<std::int64_t>(peer_count_));
  }
  DigestResult create_digests(const proto::GetGroupDigestsRequest& request) const;
  Future<> query_digests(Endpoint endpoint, const DigestQuery& query);
  Future<> compare_members();
  Future<> wait_for_step(TimePoint end_time, Future<> event);
  Future<> run_rounds();

  ServerContext& context_;
  ExclusionChecker& exclusions_;
  Semaphore listings_{kMaxConcurrentListingCount};
  std::map<DriveId, DriveRepair> drives_;
  std::size_t peer_count_ = 0;  // The shards that the latest round asked.
  TimePoint round_deadline_;
  Future<> rounds_;
};

RepairService::DigestResult RepairService::create_digests(
    const proto::GetGroupDigestsRequest& request) const {
  if (request.members_size() > kMaxRequestedDigestCount) {
    return make_error(ErrorCode::kInvalidArgument, "member_count={} exceeds {}",
                      request.members_size(), kMaxRequestedDigestCount);
  }
  Message<proto::GetGroupDigestsResponse> response;
  for (const auto& member : request.members()) {
    auto& digest = *response.body.add_digests();
    const auto drive = context_.drives.find(DriveId{member.drive_id()});
    if (drive != context_.drives.end() && drive->second->get_failure().is_ok()) {
      digest.set_is_available(true);
      digest.set_digest(get_group_summary(*drive->second, GroupId{member.group_id()}).digest);
    }
  }
  return response;
}

// A group is compared as soon as its own members have answered, so a silent shard delays no other.
Future<> RepairService::query_digests(Endpoint endpoint, const DigestQuery& query) {
  const CallOptions options{.timeout = query.are_drives_suspended ? kSuspendedDigestTimeout
                                                                  : kDigestTimeout};
  auto call =
      context_.rpc_client.call<proto::GetGroupDigestsResponse>(endpoint, query.request, options);
  const DigestResult response = co_await call;
  const bool is_valid =
      response.is_ok() && response->body.digests_size() == query.request.members_size();
  int index = 0;
  for (const auto& [comparison, member_index] : query.destinations) {
    if (is_valid && response->body.digests(index).is_available()) {
      comparison->digests[member_index] = response->body.digests(index).digest();
    }
    ++index;
    if (const auto member = comparison->member.lock();
        --comparison->unanswered_count == 0 && member != nullptr) {
      member->compare_digests(comparison->digests);
    }
  }
}

Future<> RepairService::compare_members() {
  std::deque<Comparison> comparisons;
  std::map<Endpoint, DigestQuery> queries;
  for (auto& [drive_id, drive] : drives_) {
    drive.update_members();
    for (const auto& [group_id, member] : drive.get_members()) {
      const UnitGroup& group = member->get_group();
      Comparison& comparison = comparisons.emplace_back();
      comparison.member = member;
      comparison.digests.resize(group.members.size());
      for (std::size_t index = 0; index < group.members.size(); ++index) {
        const DriveId peer_id = group.members[index].drive_id;
        if (peer_id == drive_id || context_.groups.find_drive(peer_id) == nullptr) {
          continue;
        }
        DigestQuery& query = queries[context_.groups.get_endpoint(peer_id)];
        query.are_drives_suspended &= context_.groups.find_drive(peer_id)->is_suspended();
        auto& requested = *query.request.add_members();
        requested.set_drive_id(to_integer(peer_id));
        requested.set_group_id(to_integer(group_id));
        query.destinations.emplace_back(&comparison, index);
        ++comparison.unanswered_count;
      }
    }
  }
  peer_count_ = queries.size();
  std::vector<Future<>> calls;
  calls.reserve(queries.size());
  for (const auto& [endpoint, query] : queries) {
    calls.push_back(query_digests(endpoint, query));
  }
  for (Future<>& call : calls) {
    co_await call;
  }
}

// Waits for `event`, which is due by `end_time`.
Future<> RepairService::wait_for_step(TimePoint end_time, Future<> event) {
  round_deadline_ = end_time + kMaxRoundDelay;
  co_await event;
  if (is_round_overdue()) {
    for (const auto& [drive_id, drive] : drives_) {
      for (const auto& [group_id, member] : drive.get_members()) {
        member->require_comparison();
      }
    }
  }
}

Future<> RepairService::run_rounds() {
  EventLoop& loop = context_.loop;
  while (true) {
    const TimePoint start_time = loop.get_time();
    Future<> change = context_.groups.wait_for_change();
    co_await wait_for_step(start_time + kDigestTimeout, compare_members());
    const Duration min_gap = get_min_round_gap();
    co_await wait_for_step(loop.get_time() + min_gap, loop.sleep_for(min_gap));
    const Duration rest = std::max(kMinRoundInterval - min_gap, Duration::zero());
    Future<> next_round = wait_at_most(loop, rest, std::move(change));
    co_await wait_for_step(loop.get_time() + rest, std::move(next_round));
  }
}

}  // namespace

std::unique_ptr<ServerService> start_repair_service(ServerContext& context,
                                                    ExclusionChecker& exclusions) {
  return std::make_unique<RepairService>(context, exclusions);
}

}  // namespace twinblk::stripe
