#pragma once

// The part of a lift that concerns the conversion of released data. Either history may have
// converted an object that the other one shows unconverted. It performs no I/O.

#include <cstdint>
#include <set>
#include <string>

#include "manager/restore/plan_values.h"

namespace twinblk {

// The arguments are as for merge_histories(), and outlive it.
class ConversionMerger {
 public:
  ConversionMerger(const PlanValues& former, PlanValues& values);

  void merge_freeze();
  // True for the volume that holds an image's snapshot. It has no name, and a history that lacks it
  // may only not have created it yet.
  bool is_image_volume(std::uint64_t volume_id) const { return image_ids_.contains(volume_id); }
  // Call it before the erasure of an object that the former history has deleted.
  void release_image(const std::string& key);
  // Makes the converter add the references of the clones that the lift has returned. Call it last.
  void mark_pending_images();

 private:
  const PlanValues& former_;
  PlanValues& values_;
  std::set<std::uint64_t> image_ids_;
};

// Makes the converter search for the root of the lifted `volume`, if `current` may have got one.
void keep_converted_root(const proto::VolumeRecord& current, proto::VolumeRecord& volume);

}  // namespace twinblk
