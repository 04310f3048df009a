#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/interval_map.h"
#include "host/volume/lease_scope.h"
#include "host/volume/volume_contents.h"

namespace twinblk {

// Collects the data that one destage round writes. Its records must not be trimmed meanwhile.
class RoundContents {
 public:
  RoundContents(LeaseScope& scope, VolumeContents& contents) : scope_(scope), contents_(contents) {}

  void reserve_extents(std::size_t extent_count) { sources_.reserve(extent_count); }
  // Replaces what earlier calls added for the same blocks. Calls in sequence order let neighbouring
  // records share a read of the log.
  void add_extent(const DirtyExtent& extent);

  // Returns sorted, disjoint extents. Call it once.
  Future<Result<std::vector<Extent>>> read_extents();

 private:
  struct LogSource {
    std::size_t source_index;
    DirtyExtent extent;
  };
  struct Owner {
    std::uint32_t first_block;
    std::uint32_t source_index;
  };

  Future<Status> read_log_sources();
  Future<Status> read_batch(std::span<const LogSource> batch);
  Future<Result<Extent>> read_backlog_extent(DirtyExtent extent);
  Future<> read_local_records(std::span<const LogSource> batch);

  LeaseScope& scope_;
  VolumeContents& contents_;
  std::vector<Extent> sources_;         // In call order.
  std::vector<LogSource> log_sources_;  // Those whose data is not in memory.
  IntervalMap<Owner> owners_;
};

}  // namespace twinblk
