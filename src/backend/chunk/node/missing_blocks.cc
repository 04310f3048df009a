#include "backend/chunk/node/missing_blocks.h"

namespace twinblk::storage {

void MissingBlocks::add_range(VolumeId volume_id, BlockRange range, BlockVersion version) {
  versions_[volume_id].add(
      std::pair(VersionMap::interval_type::right_open(range.first, range.get_end()), version));
}

void MissingBlocks::add_contents(VolumeId volume_id, BlockRange chunk,
                                 const ChunkContents& contents) {
  add_range(volume_id, chunk, contents.zero_version);
  for (const BlockRun& run : contents.runs) {
    add_range(volume_id, {chunk.first + run.first_block, run.block_count}, run.version);
  }
}

BlockVersion MissingBlocks::find_max_version(VolumeId volume_id, BlockRange range) const {
  BlockVersion version;
  if (const auto volume = versions_.find(volume_id); volume != versions_.end()) {
    auto [entry, end] = volume->second.equal_range(
        VersionMap::interval_type::right_open(range.first, range.get_end()));
    for (; entry != end; ++entry) {
      version = std::max(version, entry->second);
    }
  }
  return version;
}

bool MissingBlocks::is_outdated(VolumeId volume_id, BlockRange chunk, BlockRange range,
                                const ChunkContents& contents) const {
  if (find_max_version(volume_id, range) == BlockVersion()) {
    return false;
  }
  auto run = contents.runs.begin();
  for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
    while (run != contents.runs.end() && chunk.first + run->get_end_block() <= block) {
      ++run;
    }
    const BlockVersion version = find_max_version(volume_id, {block, 1});
    const bool is_in_run = run != contents.runs.end() && chunk.first + run->first_block <= block;
    if (is_in_run ? version > run->version
                  : survives_zeroing(version, /*has_data=*/true, contents.zero_version)) {
      return true;
    }
  }
  return false;
}

}  // namespace twinblk::storage
