#include "backup/region_index.h"

#include <algorithm>
#include <iterator>

#include "backup/repository_key.h"

namespace twinblk::backup {
namespace {

using Pack = proto::BackupIndex::Pack;

constexpr std::size_t kMaxNewExtentCount = kMaxPackBytes / kBlockSize;

bool is_valid_id(const std::string& id) {
  return id.size() == kIdLength && id.find_first_not_of("0123456789abcdef") == std::string::npos;
}

void add_extent(Pack& pack, std::uint64_t region_offset, std::uint64_t pack_offset,
                std::uint64_t size_bytes) {
  proto::BackupIndex::Extent& extent = *pack.add_extents();
  extent.set_region_offset(static_cast<std::uint32_t>(region_offset));
  extent.set_pack_offset(static_cast<std::uint32_t>(pack_offset));
  extent.set_size_bytes(static_cast<std::uint32_t>(size_bytes));
}

Pack subtract_changes(const Pack& pack, const std::vector<VolumeExtent>& changes) {
  Pack remainder;
  remainder.set_object_id(pack.object_id());
  remainder.set_size_bytes(pack.size_bytes());
  for (const proto::BackupIndex::Extent& extent : pack.extents()) {
    std::uint64_t start = extent.region_offset();
    const std::uint64_t end = start + extent.size_bytes();
    auto change = std::ranges::upper_bound(changes, start, {}, &VolumeExtent::get_end);
    while (start < end) {
      const VolumeExtent next = change != changes.end() ? *change++ : VolumeExtent{end};
      if (next.offset_bytes > start) {
        add_extent(remainder, start, extent.pack_offset() + (start - extent.region_offset()),
                   std::min(end, next.offset_bytes) - start);
      }
      start = next.get_end();
    }
  }
  return remainder;
}

}  // namespace

std::vector<std::vector<VolumeExtent>> split_into_packs(const std::vector<VolumeExtent>& extents) {
  std::vector<std::vector<VolumeExtent>> packs;
  std::uint64_t free_bytes = 0;
  for (const VolumeExtent& extent : extents) {
    for (std::uint64_t offset = extent.offset_bytes; offset < extent.get_end();) {
      if (free_bytes == 0 || packs.back().size() == kMaxNewExtentCount) {
        packs.emplace_back();
        free_bytes = kMaxPackBytes;
      }
      const std::uint64_t size_bytes = std::min(extent.get_end() - offset, free_bytes);
      packs.back().push_back({offset, size_bytes});
      free_bytes -= size_bytes;
      offset += size_bytes;
    }
  }
  return packs;
}

bool is_valid_message(const proto::BackupManifest& manifest) {
  std::uint64_t min_index = 0;
  for (const proto::BackupManifest::Region& region : manifest.regions()) {
    if (region.index() < min_index || region.index() > (manifest.size_bytes() - 1) / kRegionBytes ||
        !is_valid_id(region.object_id())) {
      return false;
    }
    min_index = region.index() + 1;
  }
  return manifest.size_bytes() != 0 && manifest.size_bytes() <= kMaxVolumeSizeBytes &&
         manifest.data_bytes() <= manifest.size_bytes();
}

bool is_valid_message(const proto::BackupIndex& index) {
  std::vector<VolumeExtent> extents{{kRegionBytes, 1}};
  for (const Pack& pack : index.packs()) {
    std::uint64_t pack_end = 0;
    for (const proto::BackupIndex::Extent& extent : pack.extents()) {
      if (extent.size_bytes() == 0 || extent.pack_offset() < pack_end ||
          extent.region_offset() >= kRegionBytes) {
        return false;
      }
      pack_end = std::uint64_t{extent.pack_offset()} + extent.size_bytes();
      extents.push_back({extent.region_offset(), extent.size_bytes()});
    }
    if (!is_valid_id(pack.object_id()) || pack_end > pack.size_bytes() ||
        pack.size_bytes() > kMaxPackBytes) {
      return false;
    }
  }
  std::ranges::sort(extents, {}, &VolumeExtent::offset_bytes);
  return std::ranges::adjacent_find(extents, [](const auto& left, const auto& right) {
           return left.get_end() > right.offset_bytes;
         }) == extents.end();
}

std::uint64_t get_live_bytes(const Pack& pack) {
  std::uint64_t live_bytes = 0;
  for (const proto::BackupIndex::Extent& extent : pack.extents()) {
    live_bytes += extent.size_bytes();
  }
  return live_bytes;
}

proto::BackupIndex apply_changes(const proto::BackupIndex& parent,
                                 const std::vector<VolumeExtent>& changes,
                                 const std::function<bool(const std::string&)>& is_usable) {
  std::vector<VolumeExtent> new_extents;
  std::ranges::remove_copy_if(changes, std::back_inserter(new_extents), &VolumeExtent::is_zero);
  proto::BackupIndex index;
  for (const Pack& pack : parent.packs()) {
    Pack remainder = subtract_changes(pack, changes);
    if (4 * get_live_bytes(remainder) >= pack.size_bytes() && is_usable(pack.object_id())) {
      *index.add_packs() = std::move(remainder);
      continue;
    }
    for (const proto::BackupIndex::Extent& extent : remainder.extents()) {
      new_extents.push_back({extent.region_offset(), extent.size_bytes()});
    }
  }
  std::ranges::sort(new_extents, {}, &VolumeExtent::offset_bytes);
  for (const std::vector<VolumeExtent>& extents : split_into_packs(new_extents)) {
    Pack& pack = *index.add_packs();
    for (const VolumeExtent& extent : extents) {
      add_extent(pack, extent.offset_bytes, pack.size_bytes(), extent.size_bytes);
      pack.set_size_bytes(pack.size_bytes() + static_cast<std::uint32_t>(extent.size_bytes));
    }
  }
  return index;
}

}  // namespace twinblk::backup
