#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "metadata/placement/group_table.h"

namespace twinblk::stripe {

// The guest bytes that fit into the open groups of one code (B8). It divides each drive's free
// space among the drive's groups, and a group holds what its smallest part holds. So the result
// can really be stored, and is zero if every group has a full member. It performs no I/O.
//
// Writers skip suspended members, so those limit no group, and a group with too few others holds
// nothing. If that is true of every group, the suspended members count.
class GroupSpace {
 public:
  // Returns nothing for a drive that has never reported its space.
  using SpaceLookup = absl::FunctionRef<std::optional<std::uint64_t>(DriveId)>;

  GroupSpace(const GroupTable& table, ErasureCode code, SpaceLookup find_free_bytes);

  // Keeps the fractions of the drive's space that its groups have.
  void set_free_bytes(DriveId drive_id, std::uint64_t free_bytes);

  bool has_groups() const { return !groups_.empty(); }
  std::uint64_t get_guest_bytes() const { return data_count_ * unit_bytes_; }

 private:
  struct DriveEntry {
    std::uint64_t free_bytes = 0;
    std::vector<std::size_t> group_indexes;
  };
  struct Part {
    std::size_t drive_index = 0;
    double fraction = 0;  // Of the drive's free space.
  };
  struct GroupEntry {
    absl::InlinedVector<Part, 3> parts;
    std::uint64_t unit_bytes = 0;  // That each member can store.
  };

  void add_groups(const GroupTable& table, ErasureCode code, SpaceLookup find_free_bytes,
                  bool includes_suspended_drives);
  void divide_drives();
  void update_group(GroupEntry& group);

  std::uint64_t data_count_ = 0;
  absl::flat_hash_map<DriveId, std::size_t> drive_indexes_;
  std::vector<DriveEntry> drives_;
  std::vector<GroupEntry> groups_;
  std::uint64_t unit_bytes_ = 0;  // The sum over groups_.
};

// Sets host_share_bytes and is_exhausted from the margin and the fraction of `space`.
// `guest_bytes` fit into the replicated groups.
void assign_host_share(proto::ClusterSpace& space, std::uint64_t guest_bytes);

// Returns ClusterSpace.max_garbage_allowance for the margin and the nonzero ramp of `space`.
double compute_garbage_allowance(const proto::ClusterSpace& space, std::uint64_t guest_bytes);

}  // namespace twinblk::stripe
