#include "metadata/placement/space_estimate.h"

#include <algorithm>
#include <utility>

namespace twinblk::stripe {
namespace {

// A report can be this much older than its arrival.
constexpr Duration kMaxReportAge = std::chrono::seconds(1);
// Each change of the share is a message to every volume of the host.
constexpr std::uint64_t kShareToleranceDivisor = 16;

bool is_fraction(double value) { return value >= 0 && value <= 1; }

}  // namespace

bool SpaceEstimate::apply_report(const proto::ClusterSpace& report, const GroupTable& table,
                                 TimePoint now) {
  reported_share_bytes_ = std::min(report.host_share_bytes(), kUnreportedShareBytes);
  table_ = &table;
  is_reported_exhausted_ = report.is_exhausted();
  const double allowance = report.max_garbage_allowance() > 0 ? report.max_garbage_allowance()
                                                              : report.garbage_allowance();
  if (is_fraction(allowance)) {
    reported_garbage_allowance_ = allowance;
  }
  if (report.drive_ids_size() == 0 || report.drive_ids_size() != report.available_bytes_size() ||
      !is_fraction(report.host_fraction())) {
    return update_share();
  }
  local_space_.set_host_fraction(report.host_fraction());
  local_space_.set_margin_bytes(report.margin_bytes());
  local_space_.set_garbage_ramp_bytes(report.garbage_ramp_bytes());
  listed_share_bytes_ = reported_share_bytes_;
  used_bytes_ = 0;
  groups_.reset();
  const auto previous_drives = std::exchange(drives_, {});
  for (int index = 0; index < report.drive_ids_size(); ++index) {
    const DriveId drive_id{report.drive_ids(index)};
    DriveSpace drive{report.available_bytes(index), report.available_bytes(index)};
    const auto previous = previous_drives.find(drive_id);
    if (previous != previous_drives.end() &&
        previous->second.observation_time > now - kMaxReportAge) {
      drive.observed_bytes = previous->second.observed_bytes;
      drive.observation_time = previous->second.observation_time;
    }
    if (drives_.try_emplace(drive_id, drive).second) {
      used_bytes_ += drive.get_used_bytes();
    }
  }
  return update_share();
}

bool SpaceEstimate::record_observation(DriveId drive_id, std::uint64_t available_bytes,
                                       TimePoint now) {
  const auto entry = drives_.find(drive_id);
  if (entry == drives_.end()) {
    return false;
  }
  DriveSpace& drive = entry->second;
  used_bytes_ -= drive.get_used_bytes();
  drive.observed_bytes = available_bytes;
  drive.observation_time = now;
  used_bytes_ += drive.get_used_bytes();
  if (groups_) {
    groups_->set_free_bytes(drive_id, available_bytes);
  }
  return update_share();
}

std::optional<std::uint64_t> SpaceEstimate::find_reported_bytes(DriveId drive_id) const {
  const auto entry = drives_.find(drive_id);
  return entry == drives_.end() ? std::nullopt : std::optional(entry->second.reported_bytes);
}

bool SpaceEstimate::update_share() {
  // A used byte takes at most one guest byte from the groups.
  const double max_loss_bytes = local_space_.host_fraction() * static_cast<double>(used_bytes_);
  if (!groups_ &&
      max_loss_bytes * kShareToleranceDivisor > static_cast<double>(listed_share_bytes_)) {
    groups_.emplace(*table_, kReplicatedCode, [this](DriveId drive_id) {
      const auto entry = drives_.find(drive_id);
      return entry == drives_.end() ? std::nullopt : std::optional(entry->second.observed_bytes);
    });
  }
  std::uint64_t share_bytes = reported_share_bytes_;
  bool is_exhausted = is_reported_exhausted_;
  space_.garbage_allowance = reported_garbage_allowance_;
  if (groups_ && groups_->has_groups()) {
    assign_host_share(local_space_, groups_->get_guest_bytes());
    share_bytes = std::min(share_bytes, local_space_.host_share_bytes());
    is_exhausted |= local_space_.is_exhausted();
    if (local_space_.garbage_ramp_bytes() > 0) {
      space_.garbage_allowance =
          std::min(space_.garbage_allowance,
                   compute_garbage_allowance(local_space_, groups_->get_guest_bytes()));
    }
  }
  const auto [low, high] = std::minmax(share_bytes, space_.host_share_bytes);
  if (high - low <= low / kShareToleranceDivisor && is_exhausted == space_.is_exhausted) {
    return false;
  }
  space_.host_share_bytes = share_bytes;
  space_.is_exhausted = is_exhausted;
  return true;
}

}  // namespace twinblk::stripe
