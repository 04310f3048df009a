#pragma once

#include <cstdint>

#include "manager/restore/plan_values.h"
#include "manager/restore/restore_sources.h"

namespace twinblk {

// Adds what the node records from before a refusal know to those of the unverified generation. The
// running hosts registered with the latter, so its device generations stay. It performs no I/O.
class NodeMerger {
 public:
  // The arguments outlive this object.
  NodeMerger(const PlanValues& former, const RestoreReports& reports, PlanValues& values)
      : former_(former), reports_(reports), values_(values) {}

  void merge_nodes();
  // Makes the copies in a former record name the same devices as before. Call merge_nodes() first.
  void translate_copies(proto::VolumeRecord& volume);
  // Clears the witness of the translated record, if that host was drained during the refusal.
  void release_drained_witness(proto::VolumeRecord& volume) const;

 private:
  void copy_node(const proto::NodeRecord& node);
  std::uint64_t translate_generation(const proto::VolumeRecord& volume, const proto::Copy& copy);
  // Returns the device's generation.
  std::uint64_t add_device(proto::NodeRecord& node, std::uint32_t shard_index,
                           proto::FormerDevice device, std::uint64_t former_incarnation);

  const PlanValues& former_;
  const RestoreReports& reports_;
  PlanValues& values_;
};

}  // namespace twinblk
