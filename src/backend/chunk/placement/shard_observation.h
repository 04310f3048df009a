#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "proto/placement.pb.h"

namespace twinblk::placement {

// What some data occupies of a shard's slots, and of the file system under a sparse file.
struct DataSize {
  double slot_bytes = 0;
  double stored_bytes = 0;

  static DataSize from_status(const proto::ReplicaStatus& status) {
    return {static_cast<double>(status.allocated_bytes()),
            static_cast<double>(status.stored_bytes())};
  }
  void add_size(DataSize other, double factor) {
    slot_bytes += factor * other.slot_bytes;
    stored_bytes += factor * other.stored_bytes;
  }
  DataSize compute_excess(DataSize other) const {
    return {std::max(slot_bytes - other.slot_bytes, 0.0),
            std::max(stored_bytes - other.stored_bytes, 0.0)};
  }
  auto operator<=>(const DataSize&) const = default;
};

// What a manager learned about one shard in one poll.
struct ShardObservation {
  std::string node_name;
  std::uint32_t shard_index = 0;
  std::string rack;
  std::string address;
  bool is_leaving = false;  // Its node is draining or removed.
  bool is_removed = false;
  bool is_overdue = false;  // Suspended for so long that its replicas are replaced.
  // The map was restored so recently that nodes which it lacks may not have registered yet.
  bool follows_restore = false;
  // Empty if the shard did not answer or its device failed; `error` then has the cause.
  std::optional<proto::ShardStatus> status;
  std::string error;
  bool has_timed_out = false;

  // The used part of the shard's fullest pool, with `extra_size` more data. Zero if it is unknown.
  double get_fill_fraction(DataSize extra_size = {}) const {
    const auto compute_fraction = [](std::uint64_t used_bytes, double extra_bytes,
                                     std::uint64_t capacity_bytes) {
      return capacity_bytes == 0 ? 0
                                 : (static_cast<double>(used_bytes) + extra_bytes) /
                                       static_cast<double>(capacity_bytes);
    };
    if (!status) {
      return 0;
    }
    return std::max({compute_fraction(status->allocated_bytes(), extra_size.slot_bytes,
                                      status->slot_capacity_bytes()),
                     compute_fraction(status->backing_used_bytes(), extra_size.stored_bytes,
                                      status->backing_capacity_bytes()),
                     status->other_fill_fraction()});
  }

  // Returns the default value if the shard did not report the group.
  const proto::ReplicaStatus& get_replica_status(std::uint32_t group_index) const {
    if (status) {
      const auto replica = std::ranges::lower_bound(status->replicas(), group_index, {},
                                                    &proto::ReplicaStatus::group_index);
      if (replica != status->replicas().end() && replica->group_index() == group_index) {
        return *replica;
      }
    }
    return proto::ReplicaStatus::default_instance();
  }
};

}  // namespace twinblk::placement
