#include "manager/conversion/conversion_merger.h"

#include "backend/conversion/freeze_record.h"
#include "manager/conversion/conversion_keys.h"
#include "manager/images/snapshot_references.h"

namespace twinblk {

using conversion::kChunkPlacementKey;
using conversion::kFreezeRecordKey;

ConversionMerger::ConversionMerger(const PlanValues& former, PlanValues& values)
    : former_(former), values_(values) {
  for (const PlanValues* history : {&former_, static_cast<const PlanValues*>(&values_)}) {
    for (const auto& record : list_records<proto::ImageRecord>(*history, kImageKeyPrefix)) {
      image_ids_.insert(record.image().id());
    }
    for (const auto& volume : list_records<proto::VolumeRecord>(*history, kVolumeKeyPrefix)) {
      if (volume.has_image()) {
        image_ids_.insert(volume.image().id());
      }
      if (history->contains(make_pending_image_key(volume.id()))) {
        image_ids_.insert(volume.id());
      }
    }
  }
}

// The refusal's own freeze takes every earlier id for a released version's, so the former one wins.
void ConversionMerger::merge_freeze() {
  const auto former = find_record<proto::FreezeRecord>(former_, kFreezeRecordKey);
  const auto current = find_record<proto::FreezeRecord>(values_, kFreezeRecordKey);
  const bool is_replaced = former && !(current && current->is_finished() && !former->is_finished());
  for (const char* key : {kChunkPlacementKey, kFreezeRecordKey}) {
    if (former_.contains(key) && (is_replaced || !values_.contains(key))) {
      values_[key] = former_.at(key);
    }
  }
}

// The conversion during the refusal may have added the reference after the former history's
// release.
void ConversionMerger::release_image(const std::string& key) {
  if (!key.starts_with(kImageKeyPrefix)) {
    return;
  }
  const auto record = find_record<proto::ImageRecord>(values_, key);
  if (record && record->source_volume_id() == record->image().id()) {
    Transaction release;
    add_image_release(*record, release);
    values_.emplace(release.mutations[0].key, *release.mutations[0].value);
  }
}

void ConversionMerger::mark_pending_images() {
  for (const auto& volume : list_records<proto::VolumeRecord>(values_, kVolumeKeyPrefix)) {
    if (volume.root_group_id() == 0 && volume.has_image() &&
        values_.contains(make_volume_key(volume.image().id()))) {
      values_.emplace(make_pending_image_key(volume.image().id()),
                      volume.image().SerializeAsString());
    }
  }
}

void keep_converted_root(const proto::VolumeRecord& current, proto::VolumeRecord& volume) {
  if (lacks_converted_root(volume) && current.root_group_id() != 0 &&
      current.root_group_id() != volume.root_group_id()) {
    volume.clear_root_group_id();
  }
}

}  // namespace twinblk
