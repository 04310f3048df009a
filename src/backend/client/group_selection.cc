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
enum class Fitness : std::uint8_t { kHealthy, kDegraded, kLastResort, kUnfit };

struct Candidate {
  Fitness fitness = Fitness::kUnfit;
  double cost = 0;
  UnitGroup group;
};

Candidate evaluate_group(StripeClientContext& client, UnitGroup group, GroupRequest request) {
  const TimePoint now = client.loop.get_time();
  const std::uint64_t unit_bytes = group.code.get_unit_page_count(request.page_count) * kBlockSize;
  const bool is_reserved = request.space_class == SpaceClass::kReserved;
  UnitMask working_units = 0;
  UnitMask usable_units = 0;
  std::uint64_t min_available_bytes = UINT64_MAX;
  double max_delay = 0;
  for (const UnitLocation& member : group.get_current_members()) {
    const DriveHistory& history = client.drives.get_history(member.drive_id);
    const bool is_full = now < history.full_deadlines[to_integer(request.space_class)];
    // Repair would fill its reserve with the skipped units. Commits that free space may do that.
    if (is_full && !is_reserved) {
      return {};
    }
    min_available_bytes = is_full ? 0 : min_available_bytes;
    if (is_full || client.drives.has_failed(member.drive_id) || !accepts_unit(client, history)) {
      continue;
    }
    usable_units |= 1U << member.unit_index;
    if (history.straggler_bytes > 0 || client.drives.is_suspect(member.drive_id)) {
      continue;
    }
    working_units |= 1U << member.unit_index;
    const bool is_recent = now < history.acknowledgement_time + kObservationLifetime;
    min_available_bytes = std::min(
        min_available_bytes,
        is_recent ? history.available_bytes : client.groups.get_available_bytes(member.drive_id));
    max_delay =
        std::max(max_delay,
                 qos::to_seconds(kBaseLatency + (is_recent ? history.write_latency : 0s)) *
                     (1 + static_cast<double>(history.outstanding_write_bytes) / kBaseQueueBytes));
  }
  const bool has_space = min_available_bytes >= unit_bytes;
  Fitness fitness = Fitness::kHealthy;
  if (working_units != group.get_full_mask() || !has_space) {
    const DurabilityRule rule(client.groups, group);
    fitness = has_space && rule.is_satisfied_by(working_units) ? Fitness::kDegraded
              : rule.is_satisfied_by(usable_units)             ? Fitness::kLastResort
                                                               : Fitness::kUnfit;
  }
  return {fitness, max_delay / (static_cast<double>(min_available_bytes) + 1), std::move(group)};
}

Candidate find_best_group(StripeClientContext& client, ErasureCode code, GroupRequest request) {
  const std::vector<GroupId>& group_ids = client.groups.list_writable_groups(code);
  const std::uint64_t start = client.loop.generate_random() >> 1;
  Candidate best;
  int healthy_count = 0;
  for (std::size_t offset = 0; offset < std::min(group_ids.size(), kMaxScannedGroupCount) &&
                               healthy_count < kCandidateCount;
       ++offset) {
    Result<UnitGroup> group =
        load_unit_group(client.groups, group_ids[(start + offset) % group_ids.size()]);
    if (!group.is_ok()) {
      continue;
    }
    Candidate candidate = evaluate_group(client, *std::move(group), request);
    healthy_count += candidate.fitness == Fitness::kHealthy ? 1 : 0;
    if (std::pair(candidate.fitness, candidate.cost) < std::pair(best.fitness, best.cost)) {
      best = std::move(candidate);
    }
  }
  return best;
}

std::optional<UnitGroup> choose_group(StripeClientContext& client, GroupRequest request,
                                      Fitness worst_fitness) {
  const ErasureCode usual_code = client.groups.get_usual_code();
  const bool is_small = request.page_count < get_min_coded_page_count(usual_code);
  Candidate best = find_best_group(client, is_small ? kReplicatedCode : usual_code, request);
  if (best.fitness > Fitness::kDegraded && usual_code != kReplicatedCode) {
    Candidate other = find_best_group(client, is_small ? usual_code : kReplicatedCode, request);
    if (other.fitness < best.fitness) {
      best = std::move(other);
    }
  }
  if (best.fitness > worst_fitness) {
    return std::nullopt;
  }
  return std::move(best.group);
}

}  // namespace

std::optional<UnitGroup> choose_working_group(StripeClientContext& client, GroupRequest request) {
  return choose_group(client, request, Fitness::kDegraded);
}

std::optional<UnitGroup> choose_write_group(StripeClientContext& client, GroupRequest request) {
  return choose_group(client, request, Fitness::kLastResort);
}

bool accepts_unit(const StripeClientContext& client, const DriveHistory& history) {
  return history.straggler_bytes == 0 || (history.straggler_bytes < kMaxDriveStragglerBytes &&
                                          client.straggler_bytes < kMaxStragglerBytes / 2);
}

}  // namespace twinblk::stripe
