#include "backend/client/stripe_confirmation.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "backend/client/unit_requests.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGroupRefreshTimeout = 2s;
// The other members are asked if the first ones have not confirmed the stripe within this time.
constexpr Duration kHedgeDelay = 5ms;

// The answers of one version of a group. Calls that end after their query keep it alive.
struct UnitSurvey {
  UnitMask stored_units = 0;
  UnitMask unknown_units = 0;  // A member with that index did not answer.
  std::size_t pending_count = 0;
  Condition answered;
};

Future<> query_unit(StripeClientContext& client, StripeId stripe_id, UnitLocation member,
                    std::shared_ptr<UnitSurvey> survey) {
  auto call = call_drive<proto::ReadUnitResponse>(
      client.rpc_client, client.groups,
      make_unit_request<proto::ReadUnitRequest>(stripe_id, member),
      make_queued_call_options(Channel::kControl));
  co_await wait_for_any(call);
  if (call.get_value().is_ok()) {
    survey->stored_units |= 1U << member.unit_index;
  } else if (call.get_value().get_status().get_code() != ErrorCode::kNotFound) {
    survey->unknown_units |= 1U << member.unit_index;
  }
  --survey->pending_count;
  survey->answered.notify_all();
}

// Fails with kUnavailable if the result depends on members that did not answer.
Future<Status> query_members(StripeClientContext& client, StripeId stripe_id, UnitGroup group) {
  const auto is_decodable = [&group](UnitMask units) {
    return std::cmp_greater_equal(std::popcount(units), group.code.data_count);
  };
  const auto survey = std::make_shared<UnitSurvey>();
  const auto start_queries = [&](std::span<const UnitLocation> members) {
    survey->pending_count += members.size();
    for (const UnitLocation& member : members) {
      client.background_tasks.add_task(query_unit(client, stripe_id, member, survey));
    }
  };
  // All stripes of a commit prefer the same drives, so their queries share messages.
  std::ranges::sort(group.members, {}, [&client](const UnitLocation& member) {
    return std::tuple(member.state != proto::GroupMember::IN_SYNC ||
                          client.drives.is_suspect(member.drive_id) ||
                          client.drives.get_history(member.drive_id).straggler_bytes > 0,
                      member.drive_id);
  });
  const std::span<const UnitLocation> members = group.members;
  start_queries(members.first(group.code.data_count));
  for (Future<> timer = client.loop.sleep_for(kHedgeDelay);
       survey->pending_count > 0 && !timer.is_ready();) {
    Future<> answer = survey->answered.wait();
    co_await wait_for_any(answer, timer);
  }
  if (!is_decodable(survey->stored_units)) {
    start_queries(members.subspan(group.code.data_count));
  }
  while (!is_decodable(survey->stored_units) && survey->pending_count > 0) {
    Future<> answer = survey->answered.wait();
    Future<> timer = client.loop.sleep_for(kConnectivityCheckInterval);
    co_await wait_for_any(answer, timer);
    if (!answer.is_ready() && survey->stored_units == 0) {
      client.groups.check_connectivity(group.members.front().drive_id);
    }
  }
  if (is_decodable(survey->stored_units)) {
    co_return Status();
  }
  const bool may_exist = is_decodable(survey->stored_units | survey->unknown_units);
  co_return make_error(may_exist ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
                       "group_id={:x} has only unit_mask={:#x} of stripe_id={}",
                       to_integer(group.id), survey->stored_units, stripe_id);
}

}  // namespace

Future<Status> confirm_stripe_units(StripeClientContext& client, StripePointer stripe) {
  Backoff backoff(25ms, 500ms);
  std::uint64_t refreshed_version = 0;
  while (true) {
    const Result<UnitGroup> group = load_unit_group(client.groups, stripe.group_id);
    Status status = group.get_status();
    if (status.is_ok()) {
      Future<Status> query = query_members(client, stripe.id, *group);
      status = co_await query;
    }
    if (status.get_code() == ErrorCode::kUnavailable) {
      client.groups.request_refresh();
      co_await client.loop.sleep_for(backoff.take_delay());
    } else if (status.get_code() == ErrorCode::kNotFound && group->version != refreshed_version) {
      // The units may have moved to members that this copy of the group lacks.
      refreshed_version = group->version;
      co_await wait_at_most(client.loop, kGroupRefreshTimeout, client.groups.read_current_groups());
    } else {
      co_return status;
    }
  }
}

}  // namespace twinblk::stripe
