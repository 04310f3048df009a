#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>

#include "manager/placement/fleet_view.h"

namespace twinblk::stripe {

// Computes the ClusterSpace from successive polls (B8). It performs no I/O.
class SpaceTracker {
 public:
  // Keeps the previous result if this manager has never reached a drive that is not suspended, or
  // if there is no group. The shares leave space for `waiting_bytes` of admitted data.
  void update_space(const GroupTable& table, const FleetView& view, std::size_t host_count,
                    std::size_t volume_count, std::uint64_t waiting_bytes = 0);
  // For a drive that the polls do not reach. It counts from the next update on.
  void record_drive(const proto::DriveStatus& status) {
    drives_[DriveId{status.id()}] = {status.available_bytes(), status.allocated_bytes()};
  }

  // For a manager that reaches no drive. Hosts then ask another one instead of trusting old values.
  void forget_space() { space_.reset(); }

  const std::optional<proto::ClusterSpace>& get_space() const { return space_; }
  // True above a fill of 60%, garbage included.
  bool is_space_scarce() const { return space_ && is_space_scarce_; }

 private:
  struct DriveSpace {
    std::uint64_t available_bytes = 0;
    std::uint64_t allocated_bytes = 0;
  };

  struct GuestSpace {
    std::uint64_t available_bytes = 0;
    std::uint64_t capacity_bytes = 0;
  };

  std::uint64_t compute_group_bytes(
      const GroupTable& table, ErasureCode code,
      absl::FunctionRef<std::uint64_t(const DriveSpace&)> get_drive_bytes) const;
  GuestSpace compute_guest_space(const GroupTable& table, ErasureCode code) const;
  // The part of `available_bytes` that the rebuild of a rack and a server would leave.
  std::uint64_t compute_bytes_after_rebuild(const GroupTable& table, const FleetView& view,
                                            std::uint64_t available_bytes) const;

  std::map<DriveId, DriveSpace> drives_;  // As last reported.
  std::optional<proto::ClusterSpace> space_;
  bool is_space_scarce_ = false;
};

// True if the stored data, taken to have the code `current`, fits on the drives that are not
// leaving under the code `next`, with space left for collection.
bool can_hold_recoded_data(const FleetView& view, ErasureCode current, ErasureCode next);

}  // namespace twinblk::stripe
