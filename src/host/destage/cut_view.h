#pragma once

#include <cstdint>
#include <vector>

#include "backend/api/read_only_volume.h"
#include "base/interval_map.h"
#include "host/volume/volume_contents.h"

namespace twinblk {

// A volume's contents as of one sequence, the cut (I18). A block is correct for as long as
//  - no backend write that began after the cut covers it, and
//  - destage lets no record beyond the cut stand in for one before it.
// The last record before the cut that covers the block is then either still in the log, or is what
// the backend holds.
class CutView final : public ReadOnlyVolume {
 public:
  // Takes the cut at the committed sequence. `stored` is the volume's destaged data.
  CutView(EventLoop& loop, VolumeContents& contents, BackendVolume& stored);

  Sequence get_cut() const { return cut_; }
  // It must complete before the first read.
  Future<> load_index();

  Future<Result<std::vector<Extent>>> read(BlockRange range) override;
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override;
  void set_rate(const VolumeRate& rate) override { stored_.set_rate(rate); }

 private:
  struct Entry {
    std::uint32_t first_block = 0;
    Sequence sequence{};
  };

  // The parts of `range` whose contents at the cut are not destaged yet.
  std::vector<DirtyExtent> find_dirty_extents(BlockRange range) const;
  Future<Result<std::vector<Extent>>> read_once(BlockRange range);

  EventLoop& loop_;
  VolumeContents& contents_;
  BackendVolume& stored_;
  Sequence cut_;
  IntervalMap<Entry> records_;
};

}  // namespace twinblk
