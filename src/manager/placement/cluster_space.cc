#include "manager/placement/cluster_space.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

#include "backend/node/store/space_policy.h"
#include "metadata/placement/group_space.h"

namespace twinblk::stripe {
namespace {

// The garbage allowance falls over this last part of the capacity above the margin.
constexpr double kGarbageRampFraction = 1.0 / 8;
// The range of the allowance for hosts that give the same one to all volumes.
constexpr double kMinUniformAllowance = 0.1;
constexpr double kMaxUniformAllowance = 0.5;
constexpr double kScarceFill = 0.6;
constexpr double kMaxRecodedFill = 0.85;
// The shares are zero while this much is still free. A host admits 1 MiB for each volume until it
// learns that. The partial blocks of discards may use half of it.
constexpr double kMarginFraction = 1.0 / 64;
constexpr double kMarginBytesPerVolume = 2 * kMiB;
constexpr double kMaxVolumeMarginFraction = 0.25;
// A host may destage its share and admit as much again before the next report.
constexpr double kShareFraction = 0.5;

// The raw bytes that fit into the domains, if each takes at most `max_fraction` of every stripe.
double compute_usable_bytes(std::vector<double> domain_bytes, double max_fraction) {
  std::erase_if(domain_bytes, [](double size_bytes) { return size_bytes < 0; });
  std::ranges::sort(domain_bytes, std::greater<>());
  // During an outage the stripes have fewer units.
  max_fraction = std::max(max_fraction, 1 / static_cast<double>(domain_bytes.size()));
  double remaining_bytes = std::accumulate(domain_bytes.begin(), domain_bytes.end(), 0.0);
  double usable_bytes = remaining_bytes;
  double remaining_fraction = 1;
  for (const double size_bytes : domain_bytes) {
    remaining_bytes -= size_bytes;
    remaining_fraction -= max_fraction;
    if (remaining_fraction > 1e-9) {
      usable_bytes = std::min(usable_bytes, remaining_bytes / remaining_fraction);
    }
  }
  return usable_bytes;
}

// Bytes by failure domain. A domain without a usable drive has a negative value.
class DomainBytes {
 public:
  explicit DomainBytes(const FleetView& view)
      : node_bytes_(view.get_node_count(), -1), rack_bytes_(view.get_rack_count(), -1) {}

  void add_bytes(const DriveView& drive, std::uint64_t size_bytes) {
    for (double* total : {&node_bytes_[drive.node_index], &rack_bytes_[drive.rack_index]}) {
      *total = std::max(*total, 0.0) + static_cast<double>(size_bytes);
    }
  }

  double compute_guest_bytes(ErasureCode code) const {
    const double unit_count = code.get_unit_count();
    return code.data_count / unit_count *
           std::min(compute_usable_bytes(node_bytes_, 1 / unit_count),
                    compute_usable_bytes(rack_bytes_,
                                         GroupSpread::get_max_rack_unit_count(code) / unit_count));
  }

 private:
  std::vector<double> node_bytes_;
  std::vector<double> rack_bytes_;
};

}  // namespace

bool can_hold_recoded_data(const FleetView& view, ErasureCode current, ErasureCode next) {
  DomainBytes capacity(view);
  double raw_bytes = 0;
  for (const DriveView& drive : view.get_drives()) {
    if (drive.report == nullptr) {
      continue;
    }
    const proto::DriveStatus& status = drive.report->status;
    raw_bytes += static_cast<double>(status.allocated_bytes());
    if (!drive.is_leaving()) {
      capacity.add_bytes(drive, status.allocated_bytes() + status.available_bytes());
    }
  }
  return raw_bytes * current.data_count / current.get_unit_count() <=
         kMaxRecodedFill * capacity.compute_guest_bytes(next);
}

void SpaceTracker::update_space(const GroupTable& table, const FleetView& view,
                                std::size_t host_count, std::size_t volume_count,
                                std::uint64_t waiting_bytes) {
  std::erase_if(drives_,
                [&](const auto& entry) { return !view.contains_drive(to_integer(entry.first)); });
  proto::ClusterSpace space;
  bool has_unknown_drive = false;
  for (const DriveView& drive : view.get_drives()) {
    if (drive.report != nullptr) {
      record_drive(drive.report->status);
    }
    const auto known = drives_.find(drive.get_id());
    if (known == drives_.end()) {
      has_unknown_drive |= !drive.record.is_suspended() && !drive.is_leaving();
      continue;
    }
    space.add_drive_ids(drive.record.id());
    space.add_available_bytes(known->second.available_bytes);
  }
  // What is admitted now may have to be replicated, in small stripes, during an outage, or
  // because too few drives have space for the usual code.
  const GuestSpace replicated = compute_guest_space(table, kReplicatedCode);
  if (replicated.capacity_bytes == 0 || has_unknown_drive) {
    return;
  }
  GuestSpace usual = replicated;
  if (table.get_usual_code() != kReplicatedCode) {
    const GuestSpace coded = compute_guest_space(table, table.get_usual_code());
    usual = coded.capacity_bytes > 0 ? coded : replicated;
  }
  const double fill =
      1 - static_cast<double>(usual.available_bytes) / static_cast<double>(usual.capacity_bytes);
  is_space_scarce_ = fill > kScarceFill;
  // Only a volume can use a share, so the margin of one applies before it exists.
  volume_count = std::max<std::size_t>(volume_count, 1);
  const auto capacity_bytes = static_cast<double>(replicated.capacity_bytes);
  space.set_margin_bytes(
      waiting_bytes +
      static_cast<std::uint64_t>(kMarginFraction * capacity_bytes +
                                 std::min(kMarginBytesPerVolume * static_cast<double>(volume_count),
                                          kMaxVolumeMarginFraction * capacity_bytes)));
  space.set_garbage_ramp_bytes(static_cast<std::uint64_t>(kGarbageRampFraction * capacity_bytes) +
                               1);
  space.set_max_garbage_allowance(compute_garbage_allowance(
      space, std::min(replicated.available_bytes,
                      static_cast<std::uint64_t>(std::max(1 - fill, 0.0) * capacity_bytes))));
  space.set_garbage_allowance(
      std::max(kMinUniformAllowance, kMaxUniformAllowance * space.max_garbage_allowance()));
  space.set_host_fraction(kShareFraction /
                          static_cast<double>(std::max<std::size_t>(host_count, 1)));
  assign_host_share(space, replicated.available_bytes);
  const auto safe_bytes =
      static_cast<double>(compute_bytes_after_rebuild(table, view, replicated.available_bytes));
  space.set_host_share_bytes(std::min(
      space.host_share_bytes(), static_cast<std::uint64_t>(space.host_fraction() * safe_bytes)));
  space_ = std::move(space);
}

std::uint64_t SpaceTracker::compute_group_bytes(
    const GroupTable& table, ErasureCode code,
    absl::FunctionRef<std::uint64_t(const DriveSpace&)> get_drive_bytes) const {
  const auto find_bytes = [&](DriveId drive_id) {
    const auto drive = drives_.find(drive_id);
    return drive == drives_.end() ? std::nullopt : std::optional(get_drive_bytes(drive->second));
  };
  return GroupSpace(table, code, find_bytes).get_guest_bytes();
}

SpaceTracker::GuestSpace SpaceTracker::compute_guest_space(const GroupTable& table,
                                                           ErasureCode code) const {
  return {compute_group_bytes(table, code, [](const auto& drive) { return drive.available_bytes; }),
          compute_group_bytes(table, code, [](const auto& drive) {
            return drive.available_bytes + drive.allocated_bytes;
          })};
}

std::uint64_t SpaceTracker::compute_bytes_after_rebuild(const GroupTable& table,
                                                        const FleetView& view,
                                                        std::uint64_t available_bytes) const {
  // With three racks a rebuild stays in its rack, and admitted stripes can skip one full rack.
  if (view.get_rack_count() <= kReplicatedCode.get_unit_count()) {
    return available_bytes;
  }
  // A lost server takes its free space with it, and its data moves to the others.
  std::vector<DriveSpace> nodes(view.get_node_count());
  std::vector<DriveSpace> racks(view.get_rack_count());
  for (const DriveView& drive : view.get_drives()) {
    if (const auto known = drives_.find(drive.get_id());
        known != drives_.end() && !drive.is_rebuilt) {
      for (DriveSpace* domain : {&nodes[drive.node_index], &racks[drive.rack_index]}) {
        domain->allocated_bytes += known->second.allocated_bytes;
        domain->available_bytes += known->second.available_bytes;
      }
    }
  }
  // A domain has at most one replica of a stripe, so the rest of its free space was never counted.
  const auto find_max_loss_bytes = [available_bytes](const std::vector<DriveSpace>& domains) {
    std::uint64_t loss_bytes = 0;
    for (const DriveSpace& domain : domains) {
      loss_bytes = std::max(
          loss_bytes, domain.allocated_bytes + std::min(domain.available_bytes, available_bytes));
    }
    return loss_bytes;
  };
  // The failure model has a rack and one more server, which counts if over three racks remain.
  const bool has_second_rebuild = view.get_rack_count() > kReplicatedCode.get_unit_count() + 1;
  const std::uint64_t rebuilt_bytes =
      (find_max_loss_bytes(racks) + (has_second_rebuild ? find_max_loss_bytes(nodes) : 0)) /
      kReplicatedCode.get_unit_count();
  const std::uint64_t margin_bytes =
      compute_group_bytes(table, kReplicatedCode, [](const DriveSpace& drive) {
        const std::uint64_t page_count =
            (drive.available_bytes + drive.allocated_bytes) / kBlockSize;
        return std::min<std::uint64_t>(drive.available_bytes,
                                       SpacePolicy::count_destage_margin(page_count) * kBlockSize);
      });
  return std::max(margin_bytes, available_bytes - std::min(available_bytes, rebuilt_bytes));
}

}  // namespace twinblk::stripe
