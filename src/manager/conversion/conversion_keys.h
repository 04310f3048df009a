#pragma once

// How the records show the progress of the conversion; see docs/reference/formats/conversion.md.

#include <fmt/format.h>

#include <cstdint>
#include <string>

#include "proto/metadata.pb.h"

namespace twinblk {

// The key of each image whose clones may lack their references holds its proto::ImageReference.
inline constexpr const char* kPendingImageKeyPrefix = "conversion/images/";
// It exists once an operator has given up the objects that a refusing restore did not list.
inline constexpr const char* kAbandonedObjectsKey = "conversion/abandoned";

inline std::string make_pending_image_key(std::uint64_t image_id) {
  return fmt::format("{}{:016x}", kPendingImageKeyPrefix, image_id);
}

// True for a released version's volume that cannot have a lease holder yet.
inline bool lacks_converted_root(const proto::VolumeRecord& volume) {
  return volume.root_group_id() == 0 ||
         (volume.has_legacy_layer() && volume.root_commit_number() == 0);
}

}  // namespace twinblk
