#include "manager/placement/comparison_tracker.h"

namespace twinblk::stripe {

ComparisonTracker::Differences ComparisonTracker::record_poll(const GroupTable& table,
                                                              const FleetView& view,
                                                              TimePoint now) {
  constexpr Duration kListingDuration = std::chrono::milliseconds(200);
  auto previous_times = std::exchange(discovery_times_, {});
  Differences differences;
  for (const auto& [group_id, group] : table.get_groups()) {
    // Writes and deletions on all members do not change the differences of their digests.
    std::optional<std::uint64_t> first_digest;
    std::uint64_t hash = group.id();
    bool is_different = false;
    Duration interval{};
    for (const proto::GroupMember& member : group.members()) {
      const DriveView& drive = view.get_drive(member.drive_id());
      if (is_active_member(member) && drive.report != nullptr) {
        const std::uint64_t digest = drive.get_group_status(group).unit_digest();
        first_digest = first_digest.value_or(digest);
        is_different |= digest != *first_digest;
        hash = absl::HashOf(hash, digest - *first_digest);
        interval = std::max<Duration>(
            interval, std::chrono::milliseconds(drive.report->status.comparison_interval_ms()));
      }
    }
    if (is_different) {
      const TimePoint time = previous_times.try_emplace(hash, now).first->second;
      discovery_times_[hash] = time;
      if (now - time < kMinReportDelay) {
        ++differences.new_count;
      } else if (now - time < 2 * interval + kListingDuration) {
        ++differences.uncompared_count;
        differences.uncompared_group_ids.insert(group.id());
      }
    }
  }
  return differences;
}

}  // namespace twinblk::stripe
