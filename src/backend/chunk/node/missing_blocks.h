#pragma once

#include <boost/icl/interval_map.hpp>
#include <cstdint>
#include <map>

#include "backend/chunk/node/chunk_update.h"

namespace twinblk::storage {

// The versions of blocks that other replicas have, and for which this one had no space.
class MissingBlocks {
 public:
  void add_range(VolumeId volume_id, BlockRange range, BlockVersion version);
  // `chunk` is the range of the chunk to which `contents` belongs.
  void add_contents(VolumeId volume_id, BlockRange chunk, const ChunkContents& contents);
  // Returns the default value if no block of the range is missing.
  BlockVersion find_max_version(VolumeId volume_id, BlockRange range) const;
  // True if `contents`, which were read from `range` of `chunk`, lack a missing version.
  bool is_outdated(VolumeId volume_id, BlockRange chunk, BlockRange range,
                   const ChunkContents& contents) const;
  bool is_empty() const { return versions_.empty(); }

 private:
  using VersionMap =
      boost::icl::interval_map<std::uint64_t, BlockVersion, boost::icl::partial_absorber, std::less,
                               boost::icl::inplace_max>;

  std::map<VolumeId, VersionMap> versions_;
};

}  // namespace twinblk::storage
