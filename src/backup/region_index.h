#pragma once

// The validation of manifests and indexes, and the step from one backup's index to the next.

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/types.h"
#include "proto/backup_repository.pb.h"

namespace twinblk::backup {

inline constexpr std::uint64_t kRegionBytes = kGiB;
inline constexpr std::uint32_t kMaxPackBytes = 4 * kMiB;

struct VolumeExtent {
  std::uint64_t offset_bytes = 0;
  std::uint64_t size_bytes = 0;
  bool is_zero = false;

  std::uint64_t get_end() const { return offset_bytes + size_bytes; }
};

bool is_valid_message(const proto::BackupManifest& manifest);
bool is_valid_message(const proto::BackupIndex& index);
inline bool is_valid_message(const proto::BackupDeletion& /*deletion*/) { return true; }
inline bool is_valid_message(const proto::BackupRoster& /*roster*/) { return true; }
inline bool is_valid_message(const proto::BackupVerification& /*record*/) { return true; }

// Each result has at most kMaxPackBytes.
std::vector<std::vector<VolumeExtent>> split_into_packs(const std::vector<VolumeExtent>& extents);
std::uint64_t get_live_bytes(const proto::BackupIndex::Pack& pack);

// Applies `changes`, which are sorted, disjoint and relative to the region. The packs of the result
// that must be read from the snapshot have no object_id. They also take over the extents of a pack
// that is not usable or under a quarter live, which bounds the garbage that a backup retains.
proto::BackupIndex apply_changes(const proto::BackupIndex& parent,
                                 const std::vector<VolumeExtent>& changes,
                                 const std::function<bool(const std::string&)>& is_usable);

}  // namespace twinblk::backup
