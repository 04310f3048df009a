#include "manager/restore/history_merger.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/probe.h"
#include "manager/conversion/conversion_merger.h"
#include "manager/restore/command_merger.h"
#include "manager/restore/merge_rules.h"
#include "manager/restore/node_merger.h"
#include "manager/snapshots/snapshot_merger.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_deletion.h"

namespace twinblk {
namespace {

proto::ClusterRecord read_cluster(const PlanValues& values) {
  return find_record<proto::ClusterRecord>(values, std::string(kClusterKey))
      .value_or(proto::ClusterRecord());
}

// The two records have different prefixes if the refusal knew no id.
proto::ClusterRecord unite_id_ranges(const proto::ClusterRecord& former,
                                     const proto::ClusterRecord& current) {
  std::set<std::uint64_t> bounds;
  for (const proto::ClusterRecord* record : {&former, &current}) {
    bounds.insert({record->first_volume_id(), record->next_volume_id()});
    for (const proto::ClusterRecord::IdRange& range : record->skipped_ranges()) {
      bounds.insert({range.first_id(), range.end_id()});
    }
  }
  bounds.erase(0);
  proto::ClusterRecord united = current;
  united.set_abandon_count(std::max(former.abandon_count(), current.abandon_count()));
  united.clear_skipped_ranges();
  united.set_first_volume_id(*bounds.begin());
  united.set_next_volume_id(*bounds.rbegin());
  for (auto bound = bounds.begin(); *bound != united.next_volume_id(); ++bound) {
    if (!is_volume_id_allocated(former, *bound) && !is_volume_id_allocated(current, *bound)) {
      proto::ClusterRecord::IdRange& range = *united.add_skipped_ranges();
      range.set_first_id(*bound);
      range.set_end_id(*std::next(bound));
    }
  }
  return united;
}

// Applies to `volume` each update of `other` that is later than those of its own history, and
// than `min_revision`.
void merge_updates(const proto::VolumeRecord& other, const PlanValues& other_values,
                   const PlanValues& own_values, proto::VolumeRecord& volume,
                   Revision min_revision = 0) {
  const auto read_other_revision = [&](std::string_view field_name) {
    return read_update_revision(other_values, make_update_key(other.id(), field_name));
  };
  const auto is_later = [&](std::string_view field_name) {
    return read_other_revision(field_name) >
           std::max(min_revision,
                    read_update_revision(own_values, make_update_key(volume.id(), field_name)));
  };
  if (other.id() == volume.id() || is_later("size_bytes")) {
    volume.set_size_bytes(std::max(volume.size_bytes(), other.size_bytes()));
  }
  bool has_default_weight = volume.weight() == volume.paid_iops();
  if (is_later("paid_iops")) {
    volume.set_paid_iops(other.paid_iops());
  }
  if (is_later("weight")) {
    volume.set_weight(other.weight());
    has_default_weight = read_other_revision("default_weight") == read_other_revision("weight");
  }
  if (has_default_weight) {
    volume.set_weight(volume.paid_iops());
  }
  if (is_later("limit_iops")) {
    volume.set_limit_iops(other.limit_iops());
  }
  if (is_later("is_protected")) {
    volume.set_is_protected(other.is_protected());
  }
  if (is_later("labels")) {
    *volume.mutable_labels() = other.labels();
  }
  if (volume.limit_iops() != 0) {
    volume.set_limit_iops(std::max(volume.limit_iops(), volume.paid_iops()));
  }
}

// Returns null unless `keys` has that id under `prefix`.
const std::string* find_object_key(const std::multimap<std::uint64_t, std::string>& keys,
                                   std::uint64_t id, std::string_view prefix) {
  for (auto [entry, end] = keys.equal_range(id); entry != end; ++entry) {
    if (entry->second.starts_with(prefix)) {
      return &entry->second;
    }
  }
  return nullptr;
}

class HistoryMerger {
 public:
  HistoryMerger(const MergeInput& input, PlanValues& values)
      : input_(input),
        values_(values),
        former_cluster_(read_cluster(input.former)),
        cluster_(read_cluster(values)),
        keys_(list_object_keys(values)),
        nodes_(input.former, input.reports, values),
        conversion_(input.former, values) {}

  void merge_records() {
    conversion_.merge_freeze();
    erase_outdated_update_keys();
    merge_revocations(input_, values_);
    merge_drive_flags(input_, values_);
    nodes_.merge_nodes();
    const auto former_keys = list_object_keys(input_.former);
    for (const auto& [id, key] : keys_) {
      const std::string_view prefix =
          key.starts_with(kImageKeyPrefix) ? kImageKeyPrefix : kVolumeKeyPrefix;
      if (find_object_key(former_keys, id, prefix) == nullptr &&
          is_volume_id_allocated(former_cluster_, id) &&
          (prefix == kImageKeyPrefix || !conversion_.is_image_volume(id))) {
        if (const auto volume = find_record<proto::VolumeRecord>(values_, make_volume_key(id))) {
          obsolete_volumes_[volume->name()] = *volume;
        }
        conversion_.release_image(key);
        replay_deletion(values_, key, input_.generation);
      }
    }
    for (auto& record : list_records<proto::ImageRecord>(input_.former, kImageKeyPrefix)) {
      add_image(std::move(record));
    }
    auto volumes = list_records<proto::VolumeRecord>(input_.former, kVolumeKeyPrefix);
    erase_refused_names(volumes);
    for (proto::VolumeRecord& volume : volumes) {
      add_volume(std::move(volume));
    }
    replace_snapshot_records(input_.former, lifted_ids_, values_);
    merge_remaining_exports(input_.former, former_cluster_, values_);
    if (former_cluster_.first_volume_id() != 0) {
      store_record(values_, std::string(kClusterKey), unite_id_ranges(former_cluster_, cluster_));
    }
    copy_former_keys();
    conversion_.mark_pending_images();
  }

 private:
  // The former history may have given such a name to another volume.
  void erase_refused_names(const std::vector<proto::VolumeRecord>& former_volumes) {
    for (const proto::VolumeRecord& volume : former_volumes) {
      const auto current = find_record<proto::VolumeRecord>(values_, make_volume_key(volume.id()));
      if (current && is_unverified(*current)) {
        erase_name(values_, *current);
      }
    }
  }

  // The refusal's source can have those of an earlier refusal. A verified generation has no keys
  // that would show its updates to be later.
  void erase_outdated_update_keys() {
    const auto generation = find_record<proto::GenerationRecord>(input_.former, kGenerationKey);
    if (generation && !generation->is_unverified()) {
      std::erase_if(values_, [this](const auto& entry) {
        return entry.first.starts_with(kUpdateKeyPrefix) &&
               read_update_revision(values_, entry.first) <= input_.refused_revision;
      });
    }
  }

  void copy_former_keys() {
    for (const auto& [key, value] : input_.former) {
      if (key.starts_with(kUpdateKeyPrefix) &&
          read_update_revision(input_.former, key) > read_update_revision(values_, key)) {
        values_[key] = value;
      } else if (find_merge_rule(key) == MergeRule::kUnion) {
        values_.emplace(key, value);
      }
    }
  }

  bool was_deleted_since(std::uint64_t id, std::string_view prefix) const {
    return find_object_key(keys_, id, prefix) == nullptr && is_volume_id_allocated(cluster_, id);
  }

  // The former plan has the generation after that of its records.
  Revision find_former_end_revision() const {
    const auto record = find_record<proto::GenerationRecord>(input_.former, kGenerationKey);
    return record ? static_cast<Revision>(get_generation_base(record->generation())) : 0;
  }

  // The refusal may not have listed the object, so that a later one took its name, or a command
  // deleted the name. Such a command has not seen the object, whose data therefore remains.
  std::string choose_name(std::string name, std::uint64_t id,
                          std::string (*make_key)(std::string_view)) const {
    const auto is_unavailable = [this](const std::string& key) {
      return values_.contains(key) ||
             read_update_revision(values_, make_deleted_name_key(key)) > find_former_end_revision();
    };
    for (; is_unavailable(make_key(name)); ++id) {
      name = make_substitute_name(name, id);
    }
    return name;
  }

  void add_image(proto::ImageRecord record) {
    proto::ImageReference& image = *record.mutable_image();
    if (was_deleted_since(image.id(), kImageKeyPrefix)) {
      return;
    }
    if (const std::string* key = find_object_key(keys_, image.id(), kImageKeyPrefix)) {
      // The lift of an earlier refusal has completed it.
      if (!record.is_complete() && find_record<proto::ImageRecord>(values_, *key)->is_complete()) {
        return;
      }
      values_.erase(*key);
    }
    image.set_name(choose_name(image.name(), image.id(), make_image_key));
    image_names_[image.id()] = image.name();
    store_record(values_, make_image_key(image.name()), record);
  }

  void add_volume(proto::VolumeRecord volume) {
    const std::string key = make_volume_key(volume.id());
    auto current = find_record<proto::VolumeRecord>(values_, key);
    if (was_deleted_since(volume.id(), kVolumeKeyPrefix) &&
        !conversion_.is_image_volume(volume.id())) {
      return;
    }
    if (current && !is_unverified(*current)) {
      merge_updates(volume, input_.former, values_, *current);
      store_record(values_, key, *std::move(current));
      return;
    }
    lifted_ids_.insert(volume.id());
    auto name_record = find_record<proto::NameRecord>(input_.former, make_name_key(volume.name()))
                           .value_or(proto::NameRecord());
    if (current) {
      COUNT_PROBE("manager.restore_lifted_refusal");
      // A higher generation would mark the copy as complete.
      if (!is_salvage_in_progress(name_record, volume)) {
        end_exports(volume);
      }
      // A salvage may have added a reference since.
      volume.set_may_have_references(volume.may_have_references() ||
                                     current->may_have_references());
      merge_updates(*current, values_, input_.former, volume);
      keep_converted_root(*current, volume);
      erase_object(values_, key);
    } else if (const auto obsolete = obsolete_volumes_.find(volume.name());
               obsolete != obsolete_volumes_.end()) {
      merge_updates(obsolete->second, values_, input_.former, volume, find_former_end_revision());
    }
    if (const auto name = image_names_.find(volume.image().id()); name != image_names_.end()) {
      volume.mutable_image()->set_name(name->second);
    }
    if (!is_hidden(volume) && !conversion_.is_image_volume(volume.id())) {
      name_record.set_volume_id(volume.id());
      volume.set_name(choose_name(volume.name(), volume.id(), make_name_key));
      store_record(values_, make_name_key(volume.name()), std::move(name_record));
    }
    if (!is_unverified(volume)) {
      volume.set_epoch(get_generation_base(input_.generation));
      nodes_.translate_copies(volume);
      nodes_.release_drained_witness(volume);
    }
    store_record(values_, key, std::move(volume));
  }

  const MergeInput& input_;
  PlanValues& values_;
  const proto::ClusterRecord former_cluster_;
  // These describe the current history before the merge.
  const proto::ClusterRecord cluster_;
  const std::multimap<std::uint64_t, std::string> keys_;
  NodeMerger nodes_;
  ConversionMerger conversion_;
  std::set<std::uint64_t> lifted_ids_;
  std::map<std::uint64_t, std::string> image_names_;  // By id.
  // By name: the listed volumes that the former history had deleted.
  std::map<std::string, proto::VolumeRecord> obsolete_volumes_;
};

}  // namespace

void merge_histories(const MergeInput& input, PlanValues& values) {
  HistoryMerger(input, values).merge_records();
}

}  // namespace twinblk
