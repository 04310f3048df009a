#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "host/log/format/log_format.h"
#include "host/log/format/slot_map.h"
#include "host/log/segment_table.h"
#include "host/log/write_log.h"

namespace twinblk::log_internal {

// The durable records and trim points. It keeps the live cost of `segments` current. Its memory
// depends on the number of records, not on their sizes or on the distances between their sequences.
class RecordIndex {
  struct Fragment {
    Epoch epoch{};
    SequenceRange last_range;  // The highest one, which an append in order extends.
    SlotMap slots;
    absl::btree_map<Sequence, Sequence> earlier_ranges;  // From the last sequence to the first.
    absl::btree_set<Sequence> damaged;
  };

 public:
  // The part of one volume, for callers that avoid a lookup for each operation.
  class Volume {
   public:
    Sequence get_trim_sequence() const { return trim_sequence_; }
    // Valid until the next modification.
    const RecordSlot* find_slot(const RecordKey& key) const {
      const Fragment* fragment = find_fragment(key.epoch);
      return fragment == nullptr || key.sequence > fragment->last_range.last
                 ? nullptr
                 : fragment->slots.find_slot(key.sequence);
    }

   private:
    friend class RecordIndex;

    bool is_empty() const { return fragments_.empty() && !has_trim_point() && !has_commit_mark(); }
    bool has_trim_point() const {
      return trim_sequence_ != Sequence{0} || anchor_ != RootVersion();
    }
    bool has_commit_mark() const { return commit_mark_.sequence > trim_sequence_; }
    const Fragment* find_fragment(Epoch epoch) const {
      if (recent_fragment_ != nullptr && recent_fragment_->epoch == epoch) {
        return recent_fragment_;
      }
      const auto fragment = fragments_.find(epoch);
      return fragment == fragments_.end() ? nullptr : &fragment->second;
    }

    Sequence trim_sequence_{};
    RootVersion anchor_;
    std::uint64_t cost_bytes_ = 0;
    Fragment* recent_fragment_ = nullptr;  // Of the last insertion.
    std::map<Epoch, Fragment> fragments_;  // None is empty.
    RecordKey commit_mark_;
    bool is_pinned_ = false;
  };

  explicit RecordIndex(SegmentTable& segments) : segments_(segments) {}

  // The result is valid until unpin_volume(). Pinning alone does not make a volume listed.
  Volume& pin_volume(VolumeId volume_id);
  void unpin_volume(VolumeId volume_id);

  // Valid until the next modification.
  const RecordSlot* find_slot(const RecordKey& key) const;
  bool is_damaged(const RecordKey& key) const;
  Sequence get_trim_sequence(VolumeId volume_id) const;
  RootVersion get_anchor(VolumeId volume_id) const;
  std::uint64_t get_cost_bytes(VolumeId volume_id) const;
  std::uint64_t get_total_cost_bytes() const { return total_cost_bytes_; }
  // At least the size of list_volumes().
  std::uint64_t get_volume_count() const { return volumes_.size(); }

  std::vector<VolumeId> list_volumes() const;
  // In no particular order.
  std::vector<TrimPoint> list_trim_points() const;
  std::vector<FragmentContents> list_fragments(VolumeId volume_id) const;
  // The time is proportional to the size of the whole index.
  std::vector<LogEntry> list_records(const SegmentIdentity& segment) const;

  // These ignore a mark at or below the trim point. The list is sorted.
  std::optional<RecordKey> find_commit_mark(VolumeId volume_id) const;
  std::vector<RecordKey> list_commit_marks() const;
  // Returns true if the volume's mark has changed.
  bool raise_commit_mark(const RecordKey& mark);

  // Return false if the key is present. They ignore a record at or below the trim point.
  bool insert_record(const LogEntry& entry);
  bool insert_record(Volume& volume, const LogEntry& entry);
  // These require that the key is present.
  void replace_record(const LogEntry& entry);
  void mark_damaged(const RecordKey& key);
  void mark_intact(const RecordKey& key);

  // Returns the highest trim point up to `sequence` that frees about `record_count` records at most
  // from each fragment. If it is below `sequence`, it frees at least one.
  Sequence limit_trim(VolumeId volume_id, Sequence sequence, std::uint64_t record_count) const;
  void trim_volume(VolumeId volume_id, Sequence sequence);
  void raise_anchor(VolumeId volume_id, RootVersion anchor);
  void discard_records(VolumeId volume_id, Epoch epoch, Sequence last_kept);
  void remove_volume(VolumeId volume_id);

 private:
  static void add_to_ranges(Fragment& fragment, Sequence sequence);
  Volume* find_volume(VolumeId volume_id) const;
  Volume& find_or_add_volume(VolumeId volume_id);
  void erase_if_unused(VolumeId volume_id);
  void add_cost(Volume& volume, const RecordSlot& slot);
  void remove_cost(Volume& volume, const RecordSlot& slot);
  void erase_slots(Volume& volume, Fragment& fragment, SequenceRange range);
  static void erase_empty_fragments(Volume& volume);

  SegmentTable& segments_;
  // Its order differs between processes, so no result depends on it.
  absl::flat_hash_map<VolumeId, std::unique_ptr<Volume>> volumes_;
  std::uint64_t total_cost_bytes_ = 0;
};

}  // namespace twinblk::log_internal
