#include "backend/client/group_selection.h"

#include <bit>

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

// A choice among few keeps the hosts from all choosing the same group.
constexpr int kCandidateCount = 3;
constexpr std::size_t kMaxScannedGroupCount = 512;
constexpr Duration kObservationLifetime = 2s;
// Differences below these do not outweigh free space.
constexpr Duration kBaseLatency = 10ms;
constexpr double kBaseQueueBytes = 2 * kMiB;

// In order of preference.
enum class Fitness : std::uint8_t {
  kHealthy,
  kDegraded,
  kLacksSpace,  // By the reports, which leave out the reserves.
  kLastResort,
  kSkipsFullDrive,
  kFull,  // It would need a drive that has refused a write.
  kUnfit,
};

struct Candidate {
  Fitness fitness = Fitness::kUnfit;
  double cost = 0;
  UnitGroup group;
};

std::uint64_t get_available_bytes(StripeClientContext& client, DriveId drive_id) {
  const DriveHistory& history = client.drives.get_history(drive_id);
  return client.loop.get_time() < history.acknowledgement_time + kObservationLifetime
             ? history.available_bytes
             : client.groups.get_available_bytes(drive_id);
}

Candidate evaluate_group(StripeClientContext& client, UnitGroup group, GroupRequest request) {
  const TimePoint now = client.loop.get_time();
  const std::uint64_t unit_bytes = group.code.get_unit_page_count(request.page_count) * kBlockSize;
  UnitMask full_units = 0;
  UnitMask working_units = 0;
  UnitMask usable_units = 0;
  std::uint64_t min_available_bytes = UINT64_MAX;
  double max_delay = 0;
  for (const UnitLocation& member : group.get_current_members()) {
    const DriveHistory& history = client.drives.get_history(member.drive_id);
    if (now < history.full_deadlines[to_integer(request.space_class)]) {
      full_units |= 1U << member.unit_index;
      min_available_bytes = 0;
      continue;
    }
    if (client.drives.has_failed(member.drive_id) || !accepts_unit(client, history)) {
      continue;
    }
    usable_units |= 1U << member.unit_index;
    if (history.straggler_bytes > 0 || client.drives.is_suspect(member.drive_id)) {
      continue;
    }
    working_units |= 1U << member.unit_index;
    const bool is_recent = now < history.acknowledgement_time + kObservationLifetime;
    min_available_bytes =
        std::min(min_available_bytes, get_available_bytes(client, member.drive_id));
    max_delay =
        std::max(max_delay,
                 qos::to_seconds(kBaseLatency + (is_recent ? history.write_latency : 0s)) *
                     (1 + static_cast<double>(history.outstanding_write_bytes) / kBaseQueueBytes));
  }
  const bool has_space = min_available_bytes >= unit_bytes;
  Fitness fitness = Fitness::kHealthy;
  if (working_units != group.get_full_mask() || !has_space) {
    const DurabilityRule rule(client.groups, group);
    if (!rule.is_satisfied_by(usable_units)) {
      fitness = rule.is_satisfied_by(usable_units | full_units) ? Fitness::kFull : Fitness::kUnfit;
    } else if (full_units != 0) {
      fitness = Fitness::kSkipsFullDrive;
    } else if (!rule.is_satisfied_by(working_units)) {
      fitness = Fitness::kLastResort;
    } else {
      fitness = has_space ? Fitness::kDegraded : Fitness::kLacksSpace;
    }
  }
  return {fitness, max_delay / (static_cast<double>(min_available_bytes) + 1), std::move(group)};
}

Candidate evaluate_open_group(StripeClientContext& client, GroupId group_id, GroupRequest request) {
  Result<UnitGroup> group = load_unit_group(client.groups, group_id);
  if (!group.is_ok() || client.groups.find_group(group_id)->state() != proto::StripeGroup::OPEN) {
    return {};
  }
  return evaluate_group(client, *std::move(group), request);
}

Candidate find_best_group(StripeClientContext& client, ErasureCode code, GroupRequest request) {
  const std::vector<GroupId>& group_ids = client.groups.list_writable_groups(code);
  const std::uint64_t start = client.loop.generate_random() >> 1;
  Candidate best;
  int healthy_count = 0;
  for (std::size_t offset = 0; offset < std::min(group_ids.size(), kMaxScannedGroupCount) &&
                               healthy_count < kCandidateCount;
       ++offset) {
    Candidate candidate =
        evaluate_open_group(client, group_ids[(start + offset) % group_ids.size()], request);
    healthy_count += candidate.fitness == Fitness::kHealthy ? 1 : 0;
    if (std::pair(candidate.fitness, candidate.cost) < std::pair(best.fitness, best.cost)) {
      best = std::move(candidate);
    }
  }
  return best;
}

Candidate find_candidate(StripeClientContext& client, GroupRequest request) {
  const ErasureCode usual_code = client.groups.get_usual_code();
  const bool is_small = request.page_count < get_min_coded_page_count(usual_code);
  if (request.group_id != GroupId{} && !is_small) {
    return evaluate_open_group(client, request.group_id, request);
  }
  Candidate best = find_best_group(client, is_small ? kReplicatedCode : usual_code, request);
  if (best.fitness > Fitness::kDegraded && usual_code != kReplicatedCode) {
    Candidate other = find_best_group(client, is_small ? usual_code : kReplicatedCode, request);
    if (other.fitness < best.fitness) {
      best = std::move(other);
    }
  }
  return best;
}

std::optional<UnitGroup> choose_group(StripeClientContext& client, GroupRequest request,
                                      Fitness worst_fitness) {
  Candidate best = find_candidate(client, request);
  if (best.fitness > worst_fitness) {
    return std::nullopt;
  }
  return std::move(best.group);
}

// The group of the widest code that has enough working drives, with or without space.
Candidate find_present_group(StripeClientContext& client, std::uint32_t page_count) {
  const GroupRequest request{page_count, SpaceClass::kReserved};
  const ErasureCode usual_code = client.groups.get_usual_code();
  Candidate best = find_best_group(client, usual_code, request);
  if (best.fitness > Fitness::kLacksSpace && usual_code != kReplicatedCode) {
    Candidate other = find_best_group(client, kReplicatedCode, request);
    if (other.fitness < best.fitness) {
      best = std::move(other);
    }
  }
  return best;
}

}  // namespace

std::optional<UnitGroup> choose_working_group(StripeClientContext& client, GroupRequest request) {
  return choose_group(client, request, Fitness::kDegraded);
}

// Repair fills its reserve with the skipped units, so only writes that B8 depends on skip any.
std::optional<UnitGroup> choose_write_group(StripeClientContext& client, GroupRequest request) {
  const bool may_skip = request.is_admitted || request.space_class == SpaceClass::kReserved;
  return choose_group(client, request, may_skip ? Fitness::kSkipsFullDrive : Fitness::kLastResort);
}

bool is_write_out_of_space(StripeClientContext& client, GroupRequest request) {
  const Fitness fitness = find_candidate(client, request).fitness;
  return fitness == Fitness::kFull || (fitness == Fitness::kUnfit && request.group_id != GroupId{});
}

PresentCode find_present_code(StripeClientContext& client) {
  const Candidate best = find_present_group(client, kMaxStripePageCount);
  if (best.fitness == Fitness::kUnfit) {
    return {client.groups.get_usual_code()};
  }
  return {best.group.code,
          best.fitness > Fitness::kDegraded && best.fitness != Fitness::kLastResort};
}

std::optional<RelocationTarget> find_relocation_target(StripeClientContext& client,
                                                       GroupId group_id, std::uint32_t page_count) {
  const Candidate candidate =
      group_id == GroupId{}
          ? find_present_group(client, page_count)
          : evaluate_open_group(client, group_id, {page_count, SpaceClass::kReserved});
  if (candidate.fitness > Fitness::kSkipsFullDrive) {
    return std::nullopt;
  }
  const UnitGroup& group = candidate.group;
  RelocationTarget target{group.id, group.code};
  for (const UnitLocation& member : group.get_current_members()) {
    if (!client.drives.is_suspect(member.drive_id) &&
        get_available_bytes(client, member.drive_id) <
            group.code.get_unit_page_count(page_count) * kBlockSize) {
      const std::vector<GroupId> group_ids = client.groups.list_groups_of_drive(member.drive_id);
      target.full_member_groups.emplace_back(group_ids.begin(), group_ids.end());
    }
  }
  return target;
}

bool accepts_unit(const StripeClientContext& client, const DriveHistory& history) {
  return history.straggler_bytes == 0 || (history.straggler_bytes < kMaxDriveStragglerBytes &&
                                          client.straggler_bytes < kMaxStragglerBytes / 2);
}

}  // namespace twinblk::stripe
